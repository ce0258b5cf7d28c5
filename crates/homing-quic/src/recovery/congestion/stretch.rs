//! The measure of a link's rate. Acknowledgements show it only while the link is full.

use super::{Loss, PACKET, Queue, SECOND};
use crate::Time;

/// The packets since the link began to look full.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stretch {
    /// When its first sample came, less the peer's delay.
    began: Time,
    arrived: u64,
    lost: u64,
    /// A queue began it, and not only a loss.
    is_of_queue: bool,
}

impl Stretch {
    /// The stretch that a sample belongs to, if any.
    pub fn follow(last: Option<Self>, came: Time, queue: Queue, loss: Loss) -> Option<Self> {
        let new = Self {
            began: came,
            arrived: 0,
            lost: 0,
            is_of_queue: queue.may_stand(),
        };
        let goes_on = |last: &Self| last.is_of_queue == new.is_of_queue || loss.is_doubtful();
        (new.is_of_queue || loss.is_recent()).then(|| last.filter(goes_on).unwrap_or(new))
    }

    pub fn on_arrived(&mut self, size: u16) {
        self.arrived += u64::from(size);
    }

    pub fn on_lost(&mut self) {
        self.lost += PACKET;
    }

    pub fn has_span(self, came: Time) -> bool {
        came > self.began
    }

    /// A queue has lasted for longer than jitter would.
    pub fn shows_queue(self, came: Time, queue: Queue) -> bool {
        let needed = (queue.jitter * 11 / 10).max(queue.target * 4 / 3);
        queue.stands() && came.micros_since(self.began) > needed
    }

    /// As large a part of `rate` as the link has carried of what was sent.
    pub fn share_of(self, rate: u64, loss: Loss) -> u64 {
        rate.saturating_mul(loss.carried(self.arrived)) / (self.arrived + self.lost + 1)
    }

    /// A packet that the radio loses has used the link, and one that a full queue drops has not.
    pub fn rate(self, came: Time, loss: Loss) -> u64 {
        let carried = match loss.is_rising() {
            true => loss.carried(self.arrived),
            false => self.arrived + self.lost,
        };
        carried.saturating_mul(SECOND) / came.micros_since(self.began)
    }
}
