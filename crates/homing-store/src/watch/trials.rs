//! Tries a store with writes as large as a photo, beside the checks that prove it.
//!
//! A trial decides only whether the backend is impaired. A receipt rests on the proof and on the
//! photo's own write, so photos go on while a trial is slow, and after one has failed.
//! Only a store that confirms a write and gives back other bytes is given none.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{Fleet, LOOK_EVERY, ROUND, stall};
use crate::client::PROGRESS;
use crate::health::{Cause, Trouble};
use crate::layout::{self, CHECKS};
use crate::pace::SLOW;
use crate::store::Inner;
use crate::{PhotoStore, trial};

/// A slow store needs no trial for this long after it has taken a photo.
const PHOTO_SPEAKS: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Trials {
    /// The last check found a store that takes small writes.
    has_store: AtomicBool,
    /// It stands until a trial passes.
    trouble: Mutex<Option<Trouble>>,
    /// So does this.
    has_garbled: AtomicBool,
}

impl Trials {
    /// Takes the end of a check, and the store's failure if it had one.
    pub fn follow(&self, failure: Option<&Trouble>) {
        self.has_store.store(failure.is_none(), Relaxed);
        if let Some(failure) = failure {
            *self.trouble.lock() = Some(failure.clone());
        }
    }

    /// No trial begins until a check has ended.
    pub fn pause(&self) {
        self.has_store.store(false, Relaxed);
    }

    pub fn outcome(&self) -> Result<(), Trouble> {
        self.trouble.lock().clone().map_or(Ok(()), Err)
    }

    pub fn has_garbled(&self) -> bool {
        self.has_garbled.load(Relaxed)
    }

    pub async fn keep_trying(self: Arc<Self>, store: PhotoStore, fleet: Arc<impl Fleet>) {
        let (health, directory) = (&store.0.health, layout::fresh_name());
        let [key, second] = ["trial", "second"].map(|it| format!("{CHECKS}/{directory}/{it}"));
        let (mut stats, mut last_stored) = (store.stats(), None);
        while !fleet.is_gone() {
            sleep(ROUND).await;
            let before = std::mem::replace(&mut stats, store.stats());
            if stats.failures != before.failures {
                last_stored = None;
            } else if stats.stored != before.stored {
                last_stored = Some(Instant::now());
            }
            let is_tried_by_photos = health.pace.lock().is_slow()
                && last_stored.is_some_and(|at| at.elapsed() < PHOTO_SPEAKS)
                && self.outcome().is_ok();
            if is_tried_by_photos || !self.has_store.load(Relaxed) {
                continue;
            }
            let is_suspect = health.suspicion.notified().now_or_never().is_some()
                || self.outcome().is_err()
                || self.has_garbled();
            let is_untried = !health.pace.lock().has_kept_up_within(LOOK_EVERY / 2);
            if !(is_suspect || (is_untried && fleet.is_any_impaired())) {
                continue;
            }
            let (progress, began) = (Arc::new(Notify::new()), Instant::now());
            let is_lost = async {
                sleep(stall::STALL).await;
                stall::until_request_is_lost(&store.0.shelf, &second, began).await
            };
            let tried = tokio::select! {
                tried = PROGRESS.scope(progress.clone(), run(&store.0, &key, is_suspect)) => tried,
                () = self.report_stalls(&store, &progress) => continue,
                () = is_lost => Ok(()),
            };
            match tried.as_ref().map_err(io::Error::get_ref) {
                Ok(()) => self.has_garbled.store(false, Relaxed),
                Err(Some(it)) if it.is::<trial::Garbled>() => self.has_garbled.store(true, Relaxed),
                Err(_) => {}
            }
            *self.trouble.lock() = tried.err().map(Trouble::from);
            sleep(LOOK_EVERY).await;
        }
    }

    async fn report_stalls(&self, store: &PhotoStore, progress: &Notify) {
        loop {
            let is_quiet = stall::next_sign(store, progress).await == stall::Sign::None;
            let mut trouble = self.trouble.lock();
            if is_quiet
                || trouble
                    .as_ref()
                    .is_some_and(|it| it.cause == Cause::Stalled)
            {
                *trouble = is_quiet.then(stall::trouble);
            }
        }
    }
}

async fn run(Inner { shelf, health, .. }: &Inner, key: &str, is_suspect: bool) -> io::Result<()> {
    if is_suspect {
        shelf.sweep().await?;
    }
    trial::try_spool(shelf).await?;
    let took = trial::run(shelf, key).await?;
    health.pace.lock().count(took < SLOW);
    Ok(())
}
