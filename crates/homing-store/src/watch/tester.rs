//! Sees that a store takes a write, and that a bucket's service does what its label says.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::layout::{self, CHECKS};
use crate::shelf::{Identity, Shelf};
use crate::threads::RUNTIME;
use crate::trail::step;
use crate::trial::{self, PROBE_BYTES};

/// How often a store that has not failed is tested.
const TEST_EVERY: Duration = Duration::from_secs(300);

pub struct Tester {
    /// Where this process makes its writes.
    pub directory: String,
    /// When the store last passed, unless it has failed since.
    pub passed: Option<Instant>,
    has_failed_races: bool,
}

impl Tester {
    pub fn new() -> Self {
        Self {
            directory: format!("{CHECKS}/{}", layout::fresh_name()),
            passed: None,
            has_failed_races: false,
        }
    }

    pub async fn test_if_due(&mut self, shelf: &Shelf, identity: Identity) -> io::Result<()> {
        self.has_failed_races |= shelf.has_overwritten.swap(false, Relaxed);
        if !self.has_failed_races && self.passed.is_some_and(|at| at.elapsed() < TEST_EVERY) {
            return Ok(());
        }
        if self.passed.is_some() {
            shelf.sweep().await?;
        }
        let key = format!("{}/probe", self.directory);
        let (probed, raced) =
            tokio::join!(trial::write_and_read(shelf, &key, PROBE_BYTES), async {
                match identity {
                    Identity::Bucket(races, _) => {
                        let deletion = races.trial(&shelf.objects, self.has_failed_races).await?;
                        if let Err(error) = deletion.0 {
                            tracing::warn!(%error, "the photo store keeps what should be deleted");
                        }
                        Ok(())
                    }
                    Identity::Folder { .. } => Ok(()),
                }
            });
        let is_fault = |error: &io::Error| error.kind() == io::ErrorKind::Unsupported;
        self.has_failed_races |= raced.as_ref().is_err_and(is_fault);
        probed.and(raced)?;
        self.has_failed_races = false;
        // Every backend does this, so each does it seldom.
        if fastrand::u16(..300) == 0 && self.passed.is_some() {
            RUNTIME.spawn(step::forget_the_dead(shelf.objects.clone(), key));
        }
        self.passed = Some(Instant::now());
        Ok(())
    }
}
