//! Notices that a thread runs under a container's CPU quota.
//!
//! Such a thread works at full speed, and then stands still for the rest of the quota's cycle. What
//! it does within a cycle says nothing of its capacity, and a wait of one cycle is no queue.
//! See `journal/a-balancer-under-a-quota.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Linux's default, which Docker and Kubernetes keep.
const CYCLE: Duration = Duration::from_millis(100);
/// A quota stands a thread still for about so long, again and again.
pub const QUOTA_PAUSES: RangeInclusive<Duration> =
    Duration::from_millis(30)..=Duration::from_millis(110);
/// Pauses that end this far apart are a quota's.
const APART: RangeInclusive<Duration> = Duration::from_millis(85)..=Duration::from_millis(115);
/// A thread does most when it serves long bursts, so only a wait this long shows that it has too much.
const SPENT: Duration = Duration::from_millis(60);
const REMEMBERED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Quota {
    last_turn: Duration,
    last_pause_ended: Duration,
    wait_after_pause: Duration,
    until: Duration,
}

impl Quota {
    /// `wait` is how long the last datagram taken had waited, which tells a pause from a lull.
    pub fn on_turn(&mut self, now: Duration, wait: impl FnOnce() -> Duration) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_turn, now));
        if QUOTA_PAUSES.contains(&gap)
            && let wait = wait()
            && wait >= gap / 2
        {
            if APART.contains(&now.saturating_sub(self.last_pause_ended)) {
                self.until = now + REMEMBERED;
            }
            (self.last_pause_ended, self.wait_after_pause) = (now, wait);
        }
    }

    pub fn applies(&self) -> bool {
        self.last_turn < self.until
    }

    /// Whether it ran out early in the last cycle.
    pub fn is_spent(&self) -> bool {
        let is_fresh = self.last_turn <= self.last_pause_ended + *APART.end();
        self.applies() && is_fresh && self.wait_after_pause >= SPENT
    }

    /// The wait that it explains.
    pub fn wait(&self) -> Duration {
        CYCLE * u32::from(self.applies())
    }

    /// Whether this turn ends the cycle that `began` then.
    pub fn ends_cycle(&self, began: Duration) -> bool {
        let is_after_pause = self.last_turn == self.last_pause_ended;
        let least = if is_after_pause {
            CYCLE / 2
        } else {
            *APART.end()
        };
        self.last_turn >= began + least
    }
}
