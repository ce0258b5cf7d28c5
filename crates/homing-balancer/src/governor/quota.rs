//! Tells when a packet thread has spent a container's CPU quota.
//!
//! Such a thread runs at full speed, rests when its socket is empty, and then stands still for the
//! rest of the quota's cycle. Those rests are no spare room, so only the pauses show its shortage.
//! See `journal/a-governor-for-balancers.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use homing_fleet::Time;

/// A wait that grows by this much from one batch to the next shows a pause.
const LEAST_PAUSE: Duration = Duration::from_millis(20);
/// A quota's pauses end this far apart. Linux's cycle is 100 ms, which Docker and Kubernetes keep.
const APART: RangeInclusive<Duration> = Duration::from_millis(85)..=Duration::from_millis(115);
/// So many cycles in a row are a quota's. Other stalls seldom keep such time.
const CYCLES: u8 = 2;
/// Once that is known, it holds for this long after the last such cycle.
const REMEMBERED: Duration = Duration::from_secs(1);
/// A thread does most when it serves long bursts, so only a wait this long shows that it has too much.
const SPENT: Duration = Duration::from_millis(60);

#[derive(Default)]
pub(super) struct Quota {
    last_wait: Duration,
    /// When the last pause ended, and how long datagrams had then waited.
    pause: (Time, Duration),
    cycles: u8,
    known_until: Time,
    is_spent: bool,
}

impl Quota {
    #[inline]
    pub fn on_batch(&mut self, now: Time, wait: Duration) {
        if wait >= std::mem::replace(&mut self.last_wait, wait) + LEAST_PAUSE {
            let (ended, _) = std::mem::replace(&mut self.pause, (now, wait));
            self.cycles = u8::from(APART.contains(&(now - ended))) * self.cycles.saturating_add(1);
            if self.cycles >= CYCLES {
                self.known_until = now + REMEMBERED;
            }
        }
    }

    pub fn end_turn(&mut self, now: Time) {
        let (ended, wait) = self.pause;
        self.is_spent = wait >= SPENT && now < self.known_until && now - ended <= *APART.end();
    }

    /// Whether it ran out early in the last cycle.
    pub fn is_spent(&self) -> bool {
        self.is_spent
    }
}
