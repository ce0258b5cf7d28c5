//! Tells when a worker or a packet thread has spent a container's CPU quota.
//!
//! Such a thread runs at full speed, rests when its socket is empty, and then stands still for the
//! rest of the quota's cycle. Those rests are no spare room, so only the pauses show its shortage.
//! See `journal/a-governor-for-balancers.md`.

use std::time::Duration;

use crate::Time;

/// A wait that grows by this much from one batch to the next shows a pause.
const LEAST_PAUSE: Duration = Duration::from_millis(20);
/// A quota's pauses end this far apart. Linux's cycle is 100 ms, which Docker and Kubernetes keep.
const CYCLE: Duration = Duration::from_millis(100);
const SLACK: Duration = Duration::from_millis(15);
/// So many cycles in a row are a quota's. Other stalls seldom keep such time.
const CYCLES: u8 = 2;
/// Once that is known, it holds for this long after the last such cycle.
const REMEMBERED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Quota {
    last_wait: Duration,
    /// When the last pause ended, and how long datagrams had then waited.
    pause: (Time, Duration),
    cycles: u8,
    known_until: Time,
}

impl Quota {
    /// Gives whether a pause has just ended one cycle after the last.
    #[inline]
    pub fn on_batch(&mut self, now: Time, wait: Duration) -> bool {
        if wait < std::mem::replace(&mut self.last_wait, wait) + LEAST_PAUSE {
            return false;
        }
        let apart = now - std::mem::replace(&mut self.pause, (now, wait)).0;
        let is_cycle = apart.abs_diff(CYCLE) <= SLACK;
        self.cycles = u8::from(is_cycle) * self.cycles.saturating_add(1);
        // A thread that has overdrawn its quota stands still for several cycles.
        let is_in_step = (apart + SLACK).as_micros() % CYCLE.as_micros() <= 2 * SLACK.as_micros();
        if self.cycles >= CYCLES || (is_in_step && now < self.known_until) {
            self.known_until = now + REMEMBERED;
        }
        is_cycle
    }

    /// How long datagrams had waited when this cycle began, if a quota had paused it.
    #[inline]
    pub fn wait(&self, now: Time) -> Duration {
        let (ended, wait) = self.pause;
        wait * u32::from(now < self.known_until && now - ended <= CYCLE + SLACK)
    }
}
