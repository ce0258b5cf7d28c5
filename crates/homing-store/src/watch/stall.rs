//! Tells a store that is slow from one that has stalled, and both from a request that was lost.

use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::LOOK_EVERY;
use crate::PhotoStore;
use crate::health::{Cause, Trouble};
use crate::shelf::Shelf;
use crate::trial::{self, PROBE_BYTES};

/// A store is stalled if a check gets no further for this long and no photo is stored meanwhile.
pub const STALL: Duration = Duration::from_secs(4);
/// No check is as much work as this many trials.
const TRIALS_IN_A_CHECK: u32 = 32;

pub fn trouble() -> Trouble {
    Cause::Stalled.because("the store does not answer")
}

/// What shows that the store works.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sign {
    Answer,
    /// The work has had no answer for [`STALL`], but photos were written meanwhile.
    Photos,
    /// The store has stalled.
    None,
}

/// Waits for `progress`, but no longer than [`STALL`].
pub async fn next_sign(store: &PhotoStore, progress: &Notify) -> Sign {
    let places = &store.0.health.places;
    let written = places.written();
    match timeout(STALL, progress.notified()).await {
        Ok(()) => Sign::Answer,
        Err(_) if places.written() != written => Sign::Photos,
        Err(_) => Sign::None,
    }
}

/// Returns if a bucket answers a new request so quickly that the work which `began` then must have
/// been lost. Work in a folder is never abandoned, or that of a stalled disk would pile up.
pub async fn until_request_is_lost(shelf: &Shelf, key: &str, began: Instant) {
    let is_quick = |took: Duration| took * TRIALS_IN_A_CHECK < began.elapsed();
    let mut pause = LOOK_EVERY;
    loop {
        // A store that is only slow must not be loaded with trials, so a few bytes go first.
        let asked = Instant::now();
        if shelf.folder.is_none()
            && let Ok(Ok(())) = timeout(STALL, trial::write_and_read(shelf, key, PROBE_BYTES)).await
            && is_quick(asked.elapsed())
        {
            match timeout(STALL, trial::run(shelf, key)).await {
                Ok(Ok(took)) if is_quick(took) => return,
                _ => pause *= 2,
            }
        }
        sleep(pause).await;
    }
}
