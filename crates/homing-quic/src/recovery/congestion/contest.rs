//! A queue that others keep filled. Draining it would only give them our share.
//!
//! The window grows about as fast as Cubic's, and loss cuts it. The delay may also be the path's
//! own, so until a packet is lost our part of the queue stays smaller than theirs.

use super::{Loss, PACKET, Queue, SECOND};
use crate::Time;

/// After this long, and this many rounds, a drain shows whether the others are still there.
const LASTS: u64 = 20 * SECOND;
const LEAST_ROUNDS: u64 = 30;

/// This many rounds with no queue, and a second at least, show that they have gone.
const CLEAR_ROUNDS: u64 = 4;

/// A delay up to this may be that of our own packet, or of our session's other direction.
const MARGIN: u64 = 40_000;

/// A small window may triple in a round, by up to this much. A deep queue makes rounds long.
const CATCH_UP: u64 = 32 * PACKET;

const LONG_ROUND: u64 = 400_000;

/// A longer wait does not speed the growth further.
const MAX_WAIT: u64 = 4 * SECOND;

#[derive(Clone, Copy, Debug)]
pub(super) struct Contest {
    began: Time,
    /// The round trip without our own part of the queue.
    floor: u32,
    pub has_lost: bool,
    /// How long no queue has stood.
    clear: u64,
    /// The least growth toward the ceiling. It is small if the window before the cuts was.
    step: u64,
}

impl Contest {
    pub fn new(now: Time, queue: Queue, window: u64) -> Self {
        Self {
            began: now,
            floor: queue.rtt as u32,
            clear: 0,
            step: window.clamp(7 * PACKET, 12 * PACKET),
            has_lost: false,
        }
    }

    pub fn is_over(&self, now: Time, queue: Queue) -> bool {
        now.micros_since(self.began) > LASTS.max(LEAST_ROUNDS * queue.rtt)
            || self.clear > (CLEAR_ROUNDS * queue.round()).max(SECOND)
    }

    pub fn follow(&mut self, queue: Queue, elapsed: u64) {
        self.clear = u64::from(!queue.stands()) * (self.clear + elapsed);
        self.floor = self.floor.min(queue.rtt as u32);
        // We stop growing at the ceiling, so what lies well above it is the others' doing.
        let excess = queue.rtt.saturating_sub(self.ceiling(queue));
        if excess > MARGIN {
            self.floor += excess as u32;
        }
    }

    /// The bytes to add in one round trip, `since_cut` after the last cut.
    pub fn growth(&self, window: u64, queue: Queue, loss: Loss, since_cut: u64) -> u64 {
        // Where loss is frequent, Cubic too grows by one packet at most. It grows by the clock, so
        // that does not hold for long rounds.
        if !queue.stands() || (loss.is_frequent() && queue.rtt < LONG_ROUND) {
            return PACKET.min(window / 4);
        }
        let per_second = PACKET * (12 * SECOND + 4 * since_cut.min(10 * SECOND)) / SECOND;
        // Cubic wins a cut back in a few seconds, however much the queue holds.
        let per_second = per_second + 2 * per_second * queue.wait().min(MAX_WAIT) / SECOND;
        let most = (window / 2).max((2 * window).min(CATCH_UP));
        let like_cubic = (per_second * queue.rtt / SECOND).min(most);
        let room = self.ceiling(queue).saturating_sub(queue.rtt);
        // The round trip lags the window, so a whole step would overshoot and pass for the others'.
        let to_ceiling = (window * room / queue.rtt / 2).min(window);
        match self.has_lost {
            true => like_cubic,
            false if room > queue.target => to_ceiling.max(window.min(self.step)),
            false => to_ceiling,
        }
    }

    /// The round trip at which our part of the queue is large enough.
    fn ceiling(&self, queue: Queue) -> u64 {
        let floor = u64::from(self.floor);
        let ours = MARGIN.saturating_sub(queue.packet_time);
        let theirs = floor.saturating_sub(queue.unqueued + ours);
        floor + theirs * 3 / 4 + queue.target
    }
}
