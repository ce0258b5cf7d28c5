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
/// A pause of several cycles must keep better time, since there are more ends that it could fit by chance.
const LONG_SLACK: Duration = Duration::from_millis(5);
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
        let is_overdraft = apart > CYCLE + SLACK
            && wait + CYCLE >= apart
            && (apart + LONG_SLACK).as_micros() % CYCLE.as_micros() <= 2 * LONG_SLACK.as_micros();
        if self.cycles >= CYCLES || (is_overdraft && now < self.known_until) {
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

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Whether a quota that has just been seen is still known after ten more such pauses.
    fn is_known_after(apart_ms: u32, wait_ms: u32) -> bool {
        let (mut quota, mut now) = (Quota::default(), Time::ZERO);
        for (apart, wait) in [(100, 95); 3].into_iter().chain([(apart_ms, wait_ms); 10]) {
            now += apart * MS;
            quota.on_batch(now, Duration::ZERO);
            quota.on_batch(now, wait * MS);
        }
        !quota.wait(now).is_zero()
    }

    #[test]
    fn overdrafts_keep_a_quota_known_and_other_stalls_do_not() {
        assert!(is_known_after(200, 190) && is_known_after(302, 280));
        assert!(!is_known_after(300, 80));
        assert!(!is_known_after(212, 200));
    }
}
