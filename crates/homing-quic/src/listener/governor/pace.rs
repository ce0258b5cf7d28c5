//! Tells whether a worker or a packet thread keeps up, by a clock that stops while it is kept from running.
//!
//! Datagrams wait behind a stall as they do behind too much work. But a worker with room to spare
//! gains on its queue whenever it runs, and soon rests. See `journal/one-governor.md`.

use std::collections::VecDeque;
use std::time::Duration;

use super::quota::Quota;
use crate::Time;

/// No step of the loop takes longer. The rest of a longer gap was a stall.
const LONGEST_STEP: Duration = Duration::from_millis(15);
/// Stalls that end closer together than this are how the CPU runs, as under a quota.
const HABIT: Duration = Duration::from_millis(150);
/// So are stalls that each find a longer queue than the last did, from this many in a row on.
const WORSE_STALLS: u8 = 3;
/// A queue that shrinks by this part of the time worked will clear by itself.
const GAIN_DIVISOR: u32 = 8;
/// How long the worker must work with no rest and no gain, and how long that is remembered. Holding
/// uploads back costs little and must come early, so it needs less proof than refusing.
const STRAINED: (Duration, Duration) = (Duration::from_millis(40), Duration::from_millis(250));
const BEHIND: (Duration, Duration) = (Duration::from_millis(90), Duration::from_secs(1));
/// A queue of this age is dropped unread, down to the second figure.
const STALE: (Duration, Duration) = (Duration::from_millis(200), Duration::from_millis(60));
/// Older stalls are forgotten.
const MOST_STALLS: usize = 64;

#[derive(Default)]
pub struct Pace {
    /// `None` during a rest.
    last_step: Option<Time>,
    /// Since the last rest.
    worked: Duration,
    rest_ended: Option<Time>,
    /// When each stall ended that the oldest datagram has waited through, and how long it was.
    stalls: VecDeque<(Time, Duration)>,
    last_stall: Option<Time>,
    /// The last turn's wait, that before the last stall, and how many stalls in a row found a longer one.
    waits: (Duration, Duration),
    worse_stalls: u8,
    quota: Quota,
    /// How long it had worked when it last gained on its queue, and the wait then.
    gained: Option<(Duration, Duration)>,
    strained_until: Time,
    behind_until: Time,
    age: Duration,
    is_skipping: bool,
}

impl Pace {
    pub fn on_rest(&mut self) {
        (self.last_step, self.worked, self.gained) = (None, Duration::ZERO, None);
        (self.rest_ended, self.waits, self.worse_stalls) = Default::default();
        self.stalls.clear();
    }

    pub fn on_step(&mut self, now: Time) {
        let gap = now - self.last_step.replace(now).unwrap_or(now);
        self.worked += gap.min(LONGEST_STEP);
        if gap > LONGEST_STEP {
            if self.stalls.len() == MOST_STALLS {
                self.stalls.pop_front();
            }
            self.stalls.push_back((now, gap - LONGEST_STEP));
            let is_worse = self.waits.0 > std::mem::replace(&mut self.waits.1, self.waits.0);
            self.worse_stalls = u8::from(is_worse) * self.worse_stalls.saturating_add(1);
            let is_alone = (self.last_stall.replace(now)).is_none_or(|last| now - last > HABIT);
            if is_alone && self.worse_stalls < WORSE_STALLS {
                self.gained = None;
            }
        }
    }

    /// The next datagrams have waited for `wait`.
    pub fn on_turn(&mut self, now: Time, wait: Duration) {
        self.on_step(now);
        self.waits.0 = wait;
        while (self.stalls.pop_front_if(|it| now - it.0 > wait)).is_some() {}
        // Only one stall is left out. Under a quota, a datagram that has met two was passed over between them.
        let stalled = self.stalls.iter().map(|it| it.1).max().unwrap_or_default();
        let since_rest = now - *self.rest_ended.get_or_insert(now);
        // A quota's pause is the price of the work before it, if that took the whole cycle.
        if self.quota.on_batch(now, wait) && since_rest > stalled {
            self.worked += self.stalls.back().map_or(Duration::ZERO, |it| it.1);
        }
        self.age = wait.min(since_rest).saturating_sub(stalled);
        (self.gained).take_if(|(at, then)| wait + (self.worked - *at) / GAIN_DIVISOR < *then);
        let losing = self.worked - self.gained.get_or_insert((self.worked, wait)).0;
        if losing >= STRAINED.0 {
            self.strained_until = now + STRAINED.1;
        }
        if losing >= BEHIND.0 {
            self.on_refusal(now);
        }
        let most = if self.is_skipping { STALE.1 } else { STALE.0 };
        self.is_skipping = self.is_behind(now) && self.age > most;
    }

    /// Refusals shorten the queue, which is no sign that the worker keeps up.
    pub fn on_refusal(&mut self, now: Time) {
        (self.strained_until, self.behind_until) = (now + STRAINED.1, now + BEHIND.1);
    }

    /// The part of this turn's wait that the worker spent on work.
    pub fn age(&self) -> Duration {
        self.age
    }

    /// The same, if less load would mend it, and otherwise zero.
    pub fn queue(&self, now: Time) -> Duration {
        self.age * u32::from(now < self.strained_until)
    }

    /// How long datagrams had waited at the end of this cycle's pause, if it runs under a CPU quota.
    pub fn wait_for_quota(&self, now: Time) -> Duration {
        self.quota.wait(now)
    }

    /// Whether it has lately had more to do than it could.
    #[inline]
    pub fn is_behind(&self, now: Time) -> bool {
        now < self.behind_until
    }

    /// It cannot even refuse as fast as datagrams come, so it skips to newer ones.
    #[inline]
    pub fn is_skipping(&self) -> bool {
        self.is_skipping
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Whether a worker is behind in each millisecond. It can serve 100 datagrams in one, in those
    /// in which it `runs`.
    fn behind(offered: impl Fn(u32) -> usize, runs: impl Fn(u32) -> bool) -> Vec<bool> {
        let (mut pace, mut socket) = (Pace::default(), VecDeque::new());
        let step = |ms| {
            let now = Time::ZERO + MS * ms;
            socket.extend(std::iter::repeat_n(now, offered(ms)));
            if runs(ms) {
                let first = socket.drain(..socket.len().min(100)).next();
                pace.on_turn(now, now - first.unwrap_or(now));
                if socket.is_empty() {
                    pace.on_rest();
                }
            }
            pace.is_behind(now)
        };
        (0..10_000).map(step).collect()
    }

    #[test]
    fn stalls_and_bursts_that_clear_by_themselves_are_no_overload() {
        for (stall, every) in [(9, 10), (50, 60), (90, 100), (200, 400), (500, 2000)] {
            let load = 80 * (every - stall) / every;
            let seen = behind(|_| load as usize, |ms| ms % every >= stall);
            assert!(!seen.contains(&true), "{stall} of {every} ms");
        }
        let bursts = |ms| if ms % 1000 < 8 { 600 } else { 40 };
        assert!(!behind(bursts, |_| true).contains(&true));
    }

    #[test]
    fn a_load_that_fits_only_between_long_stalls_is_seen() {
        for (stall, every) in [(100, 300), (200, 400)] {
            let offered = |_| (115 * (every - stall) / every) as usize;
            let seen = behind(offered, |ms| ms % every >= stall);
            assert!(!seen[2500..].contains(&false), "{stall} ms");
        }
    }

    #[test]
    fn a_small_quota_does_not_put_off_the_proof() {
        let seen = behind(|_| 20, |ms| ms % 100 >= 95);
        assert!(seen[300]);
    }

    #[test]
    fn a_load_past_capacity_is_seen_under_any_quota_until_it_has_been_served() {
        for (stall, every) in [(0, 10), (9, 10), (20, 100), (50, 100), (80, 100), (90, 100)] {
            let capacity = (100 * (every - stall) / every) as usize;
            let offered = |ms| capacity * if ms < 2000 { 13 } else { 2 } / 10;
            let seen = behind(offered, |ms| ms % every >= stall);
            assert!(!seen[800..2000].contains(&false), "{stall} ms");
            assert!(!seen[5000..].contains(&true), "{stall} ms");
        }
    }
}
