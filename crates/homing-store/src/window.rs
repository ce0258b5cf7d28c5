//! How many photos a backend writes at once, and when a write is taken for lost. It does no I/O.
//!
//! Writes that share a narrow link all time out together, and one that has been sent cannot be
//! called back. So the window starts small, and grows only while it is used and writes are prompt.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// A write that takes this long is slow.
pub(crate) const SLOW: Duration = Duration::from_secs(4);
/// The window of a backend that has been idle.
const INITIAL: f32 = 3.0;
/// The window is cut down to twice what was used in the last period of this length.
const PERIOD: Duration = Duration::from_secs(2);
/// The store is jammed if it finishes no write for this long.
const JAM: Duration = Duration::from_secs(8);
/// Two writes of this length would time out if they shared a link, so that is tried less often.
const RISKY: Duration = Duration::from_secs(14);
/// A write is lost if it has taken this many times as long as one that began later.
const OVERTAKEN: f32 = 8.0;
const LEAST_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct Window {
    limit: f32,
    writes: BTreeMap<u64, Write>,
    begun: u64,
    /// The most writes at once since this time.
    busiest: (usize, Instant),
    last_end: Instant,
    /// About the shortest time that a write has lately taken. Fewer at once would not shorten it.
    quickest: Option<Duration>,
}

#[derive(Debug)]
struct Write {
    began: Instant,
    bytes: u64,
    was_alone: bool,
    /// Set once a later write has ended.
    lost_at: Option<Instant>,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: INITIAL,
            writes: BTreeMap::new(),
            begun: 0,
            busiest: (0, now),
            last_end: now,
            quickest: None,
        }
    }

    /// Gives the write a number, if there is room for it.
    pub fn begin(&mut self, now: Instant, bytes: u64) -> Option<u64> {
        let (busiest, since) = self.busiest;
        if now - since >= PERIOD {
            let used = match now - since >= 2 * PERIOD {
                true => self.writes.len(),
                false => busiest,
            };
            self.limit = self.limit.min(INITIAL.max(2.0 * used as f32));
            self.busiest = (self.writes.len(), now);
        }
        if self.writes.len() >= self.limit as usize {
            return None;
        }
        let was_alone = self.writes.is_empty();
        if let Some(mut last) = self.writes.last_entry() {
            last.get_mut().was_alone = false;
        }
        let write = Write {
            began: now,
            bytes,
            was_alone,
            lost_at: None,
        };
        self.begun += 1;
        self.writes.insert(self.begun, write);
        self.busiest.0 = self.busiest.0.max(self.writes.len());
        Some(self.begun)
    }

    pub fn confirm(&mut self, now: Instant, number: u64) {
        let Some(write) = self.writes.remove(&number) else {
            return;
        };
        let took = now - write.began;
        let quickest = match self.quickest.filter(|_| !write.was_alone) {
            Some(before) => took.min(before.mul_f32(1.02) + Duration::from_millis(50)),
            None => took,
        };
        self.quickest = Some(quickest);
        self.limit = if took < SLOW {
            (self.limit + 1.0).min(INITIAL.max(2.0 * self.busiest.0 as f32))
        } else if took > quickest.mul_f32(1.2) {
            (self.limit - 0.5).max(1.0)
        } else if write.was_alone && took >= RISKY {
            self.limit + 0.5
        } else {
            self.limit + 1.0 / self.limit
        };
        self.overtake(now, write.began, write.bytes);
    }

    /// Takes the end of a write that began at `began`, such as a trial's, as a sign for earlier ones.
    pub fn overtake(&mut self, now: Instant, began: Instant, bytes: u64) {
        self.last_end = now;
        for write in self.writes.values_mut().take_while(|it| it.began < began) {
            let larger_by = (write.bytes as f32 / bytes.max(1 << 16) as f32).max(1.0);
            let patience = LEAST_PATIENCE.max((now - began).mul_f32(OVERTAKEN * larger_by));
            write.lost_at = Some(write.began + patience);
        }
    }

    /// Ends a write that has failed or been given up.
    pub fn cancel(&mut self, now: Instant, number: u64) {
        let write = self.writes.remove(&number);
        if write.is_some_and(|it| now - it.began >= JAM && it.lost_at.is_none()) {
            self.limit = (self.limit / 2.0).max(1.0);
        }
    }

    /// Whether to give the write up, and to send its photo again in turn.
    pub fn should_repeat(&self, now: Instant, number: u64) -> bool {
        let Some(write) = self.writes.get(&number) else {
            return false;
        };
        let patience = JAM.max(self.quickest.unwrap_or_default().mul_f32(1.5));
        let is_jammed = now - self.last_end.max(write.began) >= patience;
        let is_among_the_first = self.writes.range(..number).count() < INITIAL as usize;
        write.lost_at.is_some_and(|at| now >= at) || (is_jammed && !is_among_the_first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);
    const SECOND: Duration = Duration::from_secs(1);

    /// Offers `count` photos at once, and gives the times at which they were stored. A write takes
    /// `distance`, and needs a shared link for `each`. It times out after `limit`.
    fn burst(
        window: &mut Window,
        start: Instant,
        count: usize,
        [distance, each, limit]: [Duration; 3],
    ) -> Vec<Duration> {
        let (mut now, mut waiting, mut stored) = (start, count, Vec::new());
        let mut writes = Vec::new();
        while stored.len() < count {
            assert!(now - start < 5000 * SECOND, "{} stored", stored.len());
            while waiting > 0
                && let Some(number) = window.begin(now, 1000)
            {
                writes.push((number, now, each));
                waiting -= 1;
            }
            now += TICK;
            let share = TICK / writes.len() as u32;
            writes.retain_mut(|(number, began, left)| {
                *left = left.saturating_sub(share);
                if left.is_zero() && now - *began >= distance {
                    window.confirm(now, *number);
                    stored.push(now - start);
                } else if now - *began >= limit || window.should_repeat(now, *number) {
                    window.cancel(now, *number);
                    waiting += 1;
                } else {
                    return true;
                }
                false
            });
        }
        stored
    }

    /// A window that was idle, and one that has just grown on a prompt store.
    fn windows() -> [(Window, Instant); 2] {
        let start = Instant::now();
        let mut grown = Window::new(start);
        let times = burst(&mut grown, start, 1000, [TICK, Duration::ZERO, SECOND]);
        assert!(times[999] <= 10 * TICK, "{:?}", times[999]);
        [(Window::new(start), start), (grown, start + times[999])]
    }

    #[test]
    fn photos_that_share_a_narrow_link_keep_it_busy_and_do_not_all_time_out_together() {
        for each in (1..=14).map(|seconds| seconds * SECOND) {
            for (mut window, start) in windows() {
                let times = burst(&mut window, start, 100, [TICK, each, 30 * SECOND]);
                assert!(times[99] < 125 * each, "{each:?}: {:?}", times[99]);
            }
        }
    }

    /// A large photo's request never times out while it moves.
    #[test]
    fn large_photos_that_start_together_on_a_narrow_link_are_stored_in_turn() {
        for each in [3, 8, 17, 25].map(|seconds| seconds * SECOND) {
            for (mut window, start) in windows() {
                let times = burst(&mut window, start, 20, [TICK, each, Duration::MAX]);
                let is_in_turn =
                    times[0] < 8 * each && times[9] < 16 * each && times[19] < 24 * each;
                assert!(is_in_turn, "{each:?}: {times:?}");
            }
        }
    }

    #[test]
    fn a_distant_store_is_given_many_photos_at_once() {
        for (mut window, start) in windows() {
            let store = [17 * SECOND, Duration::ZERO, 30 * SECOND];
            let took = burst(&mut window, start, 100, store)[99];
            assert!(took < 300 * SECOND, "{took:?}");
        }
    }

    #[test]
    fn a_write_is_lost_once_a_later_one_has_ended_and_its_size_does_not_explain_that() {
        let start = Instant::now();
        let mut window = Window::new(start);
        let [small, large] = [5000, 30_000_000].map(|it| window.begin(start, it).unwrap());
        assert!(!window.should_repeat(start + 20 * SECOND, small));
        let later = window.begin(start + SECOND, 200_000).unwrap();
        window.confirm(start + SECOND + TICK, later);
        assert!(!window.should_repeat(start + SECOND + TICK, small));
        assert!(window.should_repeat(start + LEAST_PATIENCE, small));
        assert!(!window.should_repeat(start + 20 * SECOND, large));
    }
}
