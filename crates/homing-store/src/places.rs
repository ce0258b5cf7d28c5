//! Times each write, and has photos take turns at a store that is slow.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Mutex, Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::StoreError;
use crate::client::PROGRESS;
use crate::health::Health;
use crate::pace::SLOW;

/// A write that takes this long has the store tested, unless others are getting through.
const SUSPECT: Duration = Duration::from_secs(2);
/// The places in a slow store share this out, and any number of them divides it.
const ROOM: u32 = 840;
/// The store is jammed if it answers no request of a write for this long, and stores no photo meanwhile.
const JAM: Duration = Duration::from_secs(8);
/// A request that takes this long is in danger of timing out, or has been lost.
const LATE: Duration = Duration::from_secs(15);

type Place = Option<OwnedSemaphorePermit>;

#[derive(Debug)]
pub(crate) struct Places {
    room: Arc<Semaphore>,
    /// Held by the next photo to get a place, so that the size of its place is up to date.
    queue: Mutex<()>,
    /// How many photos' writes have ended well.
    written: AtomicU64,
    /// Tells the writes with no place of a jam, in which they would only delay the one that goes on.
    jam: Notify,
}

impl Default for Places {
    fn default() -> Self {
        Self {
            room: Arc::new(Semaphore::new(ROOM as usize)),
            queue: Mutex::default(),
            written: AtomicU64::new(0),
            jam: Notify::new(),
        }
    }
}

impl Places {
    pub fn written(&self) -> u64 {
        self.written.load(Relaxed)
    }
}

impl Health {
    pub async fn place_in_a_slow_store(&self) -> Place {
        if !self.pace.lock().is_slow() {
            return None;
        }
        let _turn = self.places.queue.lock().await;
        let (room, share) = (self.places.room.clone(), ROOM / self.pace.lock().places());
        room.acquire_many_owned(share).await.ok()
    }

    /// Runs a write to its end, and has the store tested if it fails or hangs.
    pub async fn suspect<T>(
        &self,
        write: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let (mut write, written) = (pin!(write), self.places.written());
        let outcome = match timeout(SUSPECT, &mut write).await {
            Ok(outcome) => outcome,
            Err(_) => {
                if self.places.written() == written {
                    self.suspicion.notify_one();
                }
                write.await
            }
        };
        if has_failed(&outcome) {
            self.suspicion.notify_one();
        }
        outcome
    }

    /// Runs the write that ends a photo, and learns from it how the store does. If it `can_repeat`,
    /// and the store jams before it has a place, it is dropped and gives `None`.
    pub async fn time<T>(
        &self,
        write: impl Future<Output = Result<T, StoreError>>,
        can_repeat: bool,
        mut place: Place,
    ) -> Option<Result<T, StoreError>> {
        let (progress, pace) = (Arc::new(Notify::new()), &self.pace);
        let mut write = pin!(PROGRESS.scope(progress.clone(), self.suspect(write)));
        let mut slow = pin!(sleep(SLOW));
        let (mut is_slow, mut is_late, mut longest) = (false, false, Duration::ZERO);
        // Each turn waits for one request.
        let outcome = loop {
            let (asked, written) = (Instant::now(), self.places.written());
            let [jam, late] = [JAM, LATE].map(|it| pace.lock().patience(it));
            let lost = LATE.max(2 * pace.lock().patience(Duration::ZERO));
            let mut may_give_way = can_repeat && place.is_none() && !is_late;
            let outcome = loop {
                tokio::select! {
                    biased;
                    outcome = &mut write => break Some(outcome),
                    () = progress.notified() => break None,
                    () = &mut slow, if !is_slow => {
                        is_slow = true;
                        pace.lock().count(false);
                    }
                    () = sleep_until(asked + jam), if may_give_way => {
                        may_give_way = false;
                        if self.places.written() == written && pace.lock().is_slow() {
                            place = Some(self.place_in_a_jam()?);
                            self.places.jam.notify_waiters();
                        }
                    }
                    () = self.places.jam.notified(), if may_give_way => {
                        may_give_way = false;
                        place = Some(self.place_in_a_jam()?);
                    }
                    () = sleep_until(asked + late), if !is_late => {
                        is_late = true;
                        pace.lock().halve_places();
                        if self.places.written() == written {
                            pace.lock().count_silence(late);
                        }
                    }
                    () = sleep_until(asked + lost), if place.is_some() => place = None,
                }
            };
            longest = longest.max(asked.elapsed());
            if let Some(outcome) = outcome {
                break outcome;
            }
        };
        if !is_slow {
            pace.lock().count(!has_failed(&outcome));
        }
        if !has_failed(&outcome) {
            self.places.written.fetch_add(1, Relaxed);
            pace.lock().count_stored(longest, is_late);
        }
        Some(outcome)
    }

    /// Each write that is caught in a jam halves the places. The first takes most of the room, so only it keeps going.
    fn place_in_a_jam(&self) -> Place {
        let mut pace = self.pace.lock();
        pace.halve_places();
        let room = self.places.room.clone();
        let share = (ROOM / pace.places()).max(ROOM / 2 + 1);
        room.try_acquire_many_owned(share).ok()
    }
}

fn has_failed<T>(outcome: &Result<T, StoreError>) -> bool {
    matches!(outcome, Err(StoreError::Io(_)))
}

#[cfg(test)]
mod tests {
    use std::io;

    use futures_util::future::join_all;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Offers `count` photos at once, and gives the times at which they were stored, in order.
    async fn burst<F>(health: &Health, count: usize, write: impl Fn() -> F) -> Vec<Duration>
    where
        F: Future<Output = Result<(), StoreError>>,
    {
        let began = Instant::now();
        let photos = (0..count).map(async |_| {
            loop {
                let place = health.place_in_a_slow_store().await;
                if let Some(outcome) = health.time(write(), true, place).await {
                    break outcome.ok().map(|()| began.elapsed());
                }
            }
        });
        let mut times = Vec::from_iter(join_all(photos).await.into_iter().flatten());
        times.sort();
        times
    }

    fn slow() -> Health {
        let health = Health::new();
        (0..8).for_each(|_| health.pace.lock().count(false));
        health
    }

    /// A photo needs the link for `seconds`, in pieces that take turns.
    async fn carry(link: &Semaphore, seconds: u32, limit: Duration) -> Result<(), StoreError> {
        let carried = timeout(limit, async {
            for _ in 0..10 * seconds {
                let _turn = link.acquire().await;
                sleep(SECOND / 10).await;
            }
        });
        Ok(carried.await.map_err(io::Error::from)?)
    }

    /// The store serves two writes a second in turn, and is offered five. A request times out after 30 s.
    #[tokio::test(start_paused = true)]
    async fn a_slow_store_is_given_no_more_than_it_can_finish_in_time() {
        for can_repeat in [false, true] {
            let (health, store) = (Health::new(), Semaphore::new(1));
            let photos = (0..200).map(async |number| {
                sleep(Duration::from_millis(200) * number).await;
                let mut longest = Duration::ZERO;
                loop {
                    let (place, began) = (health.place_in_a_slow_store().await, Instant::now());
                    let write = async {
                        let _turn = store.acquire().await;
                        sleep(Duration::from_millis(500)).await;
                        Ok(())
                    };
                    let outcome = health.time(write, can_repeat, place).await;
                    longest = longest.max(began.elapsed());
                    if let Some(outcome) = outcome {
                        break outcome.map(|()| longest).unwrap();
                    }
                }
            });
            let longest = join_all(photos).await.into_iter().max().unwrap();
            assert!(longest < Duration::from_secs(30), "{longest:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn photos_that_share_a_narrow_link_do_not_all_time_out_together() {
        for (seconds, health) in (1..=14).flat_map(|it| [(it, slow()), (it, Health::new())]) {
            let link = Semaphore::new(1);
            let stored = burst(&health, 100, || carry(&link, seconds, 30 * SECOND)).await;
            assert!(stored.len() >= 80, "{seconds}: {}", stored.len());
        }
    }

    /// A large photo's request never times out while it moves.
    #[tokio::test(start_paused = true)]
    async fn large_photos_that_start_together_on_a_narrow_link_are_stored_in_turn() {
        for seconds in [3, 8, 17, 25] {
            let (link, each) = (Semaphore::new(1), seconds * SECOND);
            let times = burst(&Health::new(), 20, || carry(&link, seconds, 3600 * SECOND)).await;
            let is_in_turn = times[0] < 8 * each && times[9] < 16 * each && times[19] < 24 * each;
            assert!(is_in_turn, "{seconds}: {times:?}");
        }
    }

    /// Each write takes 17 s, however many there are, in one request or in seven.
    #[tokio::test(start_paused = true)]
    async fn a_distant_store_is_given_many_photos_at_once() {
        for (requests, health) in [(1, slow()), (1, Health::new()), (7, slow())] {
            let write = || async move {
                for _ in 0..requests {
                    sleep(17 * SECOND / requests).await;
                    PROGRESS.with(|it| it.notify_one());
                }
                Ok(())
            };
            let took = burst(&health, 100, write).await[99];
            assert!(took < 300 * SECOND, "{requests}: {took:?}");
        }
    }
}
