//! Whether a backend may give receipts from its store, and if not, why not.

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, timeout, timeout_at};

use crate::StoreError;
use crate::pace::{Pace, SLOW};
use crate::shelf::Identity;
use crate::trail::step::Step;

/// How long a photo waits for a store in trouble. Then it is refused, and waits on the phone.
const PATIENCE: Duration = Duration::from_secs(5);
/// The same for a store that is only stalled, where sending the photo again would add to the load.
const STALL_PATIENCE: Duration = Duration::from_secs(30);
/// The same where phones are being sent away, since a phone leaves only once its photos are answered.
const LEAVING_PATIENCE: Duration = Duration::from_secs(1);
/// A write that takes this long has the store tested, unless others are getting through.
const SUSPECT: Duration = Duration::from_secs(2);
/// The places in a slow store share this out, and any number of them divides it.
const ROOM: u32 = 840;
/// A write gives up its place after this long, since it may have been lost.
const PLACE_LASTS: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct Trouble {
    pub cause: Cause,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The backend has not shown that its store is the fleet's.
    Unproven,
    Missing,
    Full,
    Stalled,
    Failed,
}

impl Cause {
    pub fn name(self) -> &'static str {
        match self {
            Self::Unproven => "unproven",
            Self::Missing => "missing",
            Self::Full => "full",
            Self::Stalled => "stalled",
            Self::Failed => "failed",
        }
    }

    pub(crate) fn of(error: &io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::Full,
            ErrorKind::NotFound => Self::Missing,
            _ => Self::Failed,
        }
    }

    pub(crate) fn because(self, detail: impl ToString) -> Trouble {
        Trouble {
            cause: self,
            detail: detail.to_string(),
        }
    }
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Self {
        Cause::of(&error).because(error)
    }
}

impl From<Trouble> for io::Error {
    fn from(trouble: Trouble) -> Self {
        let kind = match trouble.cause {
            Cause::Full => ErrorKind::StorageFull,
            _ => ErrorKind::Other,
        };
        Self::new(kind, trouble)
    }
}

/// Counts of uploads since the store was opened, and the memory that they hold now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub stored: u64,
    pub conflicts: u64,
    pub failures: u64,
    pub buffered_bytes: u64,
}

#[derive(Debug)]
pub(crate) struct Health {
    /// The store that photos may go to.
    pub proven: watch::Sender<Option<Identity>>,
    /// What is wrong with the store. A failed trial shows here, and holds no photo back.
    pub trouble: watch::Sender<Option<Trouble>>,
    /// Asks the watch to test the store now, since a write has failed or is slow.
    pub suspicion: Notify,
    pub pace: Mutex<Pace>,
    /// The backend is sending its phones to others, so no photo should wait here.
    pub is_emptying: AtomicBool,
    pub has_seemed_right: AtomicBool,
    /// The store takes no write, but has every step that this backend knows of, such as this one.
    pub readable: Mutex<Option<Step>>,
    room: Arc<Semaphore>,
    /// Held by the next photo to get a place, so that the size of its place is up to date.
    queue: tokio::sync::Mutex<()>,
    pub stored: AtomicU64,
    pub conflicts: AtomicU64,
    pub failures: AtomicU64,
}

impl Health {
    pub fn new() -> Self {
        let unchecked = Cause::Unproven.because("the store has not been checked yet");
        Self {
            proven: watch::Sender::new(None),
            trouble: watch::Sender::new(Some(unchecked)),
            suspicion: Notify::new(),
            pace: Mutex::default(),
            is_emptying: false.into(),
            has_seemed_right: false.into(),
            readable: Mutex::default(),
            room: Arc::new(Semaphore::new(ROOM as usize)),
            queue: Default::default(),
            stored: AtomicU64::new(0),
            conflicts: AtomicU64::new(0),
            failures: AtomicU64::new(0),
        }
    }

    pub fn count(&self, outcome: &Result<(), StoreError>) {
        let counter = match outcome {
            Ok(()) => &self.stored,
            Err(StoreError::Conflict) => &self.conflicts,
            Err(StoreError::Io(_)) => &self.failures,
        };
        counter.fetch_add(1, Relaxed);
    }

    /// The first part of a photo may go no further than a local disk, so only the `last` needs a place.
    pub async fn place_in_a_slow_store(&self, last: bool) -> Option<OwnedSemaphorePermit> {
        if !last || !self.pace.lock().is_slow() {
            return None;
        }
        let _turn = self.queue.lock().await;
        let share = ROOM / self.pace.lock().places();
        self.room.clone().acquire_many_owned(share).await.ok()
    }

    /// Runs a write to its end, and learns from it how the store does.
    pub async fn time<T>(
        &self,
        write: impl Future<Output = Result<T, StoreError>>,
        last: bool,
        place: Option<OwnedSemaphorePermit>,
    ) -> Result<T, StoreError> {
        let (mut write, began) = (pin!(write), Instant::now());
        let (stored, has_failed) = (self.stored.load(Relaxed), |it: &_| {
            matches!(it, Err(StoreError::Io(_)))
        });
        let mut outcome = timeout_at(began + SUSPECT, &mut write).await;
        if outcome.is_err() {
            if self.stored.load(Relaxed) == stored {
                self.suspicion.notify_one();
            }
            outcome = timeout_at(began + SLOW, &mut write).await;
        }
        if last {
            self.pace
                .lock()
                .count(outcome.as_ref().is_ok_and(|it| !has_failed(it)));
        }
        if outcome.is_err() {
            outcome = timeout_at(began + PLACE_LASTS, &mut write).await;
        }
        if last && !outcome.as_ref().is_ok_and(has_failed) {
            self.pace.lock().adjust_places(outcome.is_ok());
        }
        drop(place);
        let outcome = match outcome {
            Ok(outcome) => outcome,
            Err(_) => write.await,
        };
        if has_failed(&outcome) {
            self.suspicion.notify_one();
        }
        outcome
    }

    /// Waits until photos may go to the store.
    pub async fn usable(&self) -> Identity {
        let mut proven = self.proven.subscribe();
        loop {
            if let Some(identity) = *proven.borrow_and_update() {
                return identity;
            }
            _ = proven.changed().await;
        }
    }

    pub async fn until_well(&self) {
        _ = self.trouble.subscribe().wait_for(Option::is_none).await;
    }

    /// Gives up on `work` once the store has been in trouble for as long as a photo waits.
    pub async fn patiently<T, E: From<io::Error>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        tokio::select! {
            biased;
            outcome = work => outcome,
            trouble = self.lasting_trouble() => Err(io::Error::from(trouble).into()),
        }
    }

    async fn lasting_trouble(&self) -> Trouble {
        loop {
            _ = self.trouble.subscribe().wait_for(Option::is_some).await;
            let began = Instant::now();
            while timeout(LEAVING_PATIENCE, self.until_well()).await.is_err() {
                if let Some(trouble) = &*self.trouble.borrow() {
                    let patience = match trouble.cause {
                        _ if self.is_emptying.load(Relaxed) => LEAVING_PATIENCE,
                        Cause::Stalled => STALL_PATIENCE,
                        _ => PATIENCE,
                    };
                    if began.elapsed() >= patience {
                        return trouble.clone();
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// The store serves two writes a second in turn, and is offered five. A request times out after 30 s.
    #[tokio::test(start_paused = true)]
    async fn a_slow_store_is_given_no_more_than_it_can_finish_in_time() {
        let (health, store) = (Health::new(), Semaphore::new(1));
        let photos = (0..200).map(async |number| {
            sleep(Duration::from_millis(200) * number).await;
            let (place, began) = (health.place_in_a_slow_store(true).await, Instant::now());
            let write = async {
                let _turn = store.acquire().await;
                sleep(Duration::from_millis(500)).await;
                Ok(began.elapsed())
            };
            health.time(write, true, place).await.unwrap()
        });
        let longest = join_all(photos).await.into_iter().max().unwrap();
        assert!(longest < Duration::from_secs(30), "{longest:?}");
    }

    /// The link carries one photo in 4 s, in pieces that take turns, and is offered 100 at once.
    #[tokio::test(start_paused = true)]
    async fn photos_that_share_a_narrow_link_do_not_all_time_out_together() {
        let (health, link) = (Health::new(), Semaphore::new(1));
        (0..8).for_each(|_| health.pace.lock().count(false));
        let photos = (0..100).map(async |_| {
            let place = health.place_in_a_slow_store(true).await;
            let write = timeout(Duration::from_secs(30), async {
                for _ in 0..40 {
                    let _turn = link.acquire().await;
                    sleep(Duration::from_millis(100)).await;
                }
            });
            let write = async { Ok(write.await.map_err(io::Error::from)?) };
            health.time(write, true, place).await.is_ok()
        });
        let stored = join_all(photos).await.into_iter().filter(|&it| it).count();
        assert!(stored >= 80, "{stored}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_photo_waits_longer_for_a_stalled_store_unless_its_phone_can_go_elsewhere() {
        for (cause, is_emptying, patience) in [
            (Cause::Stalled, false, STALL_PATIENCE),
            (Cause::Stalled, true, LEAVING_PATIENCE),
            (Cause::Full, false, PATIENCE),
        ] {
            let (health, began) = (Health::new(), Instant::now());
            _ = health.trouble.send_replace(Some(cause.because("")));
            health.is_emptying.store(is_emptying, Relaxed);
            health.lasting_trouble().await;
            assert_eq!(began.elapsed(), patience);
        }
    }
}
