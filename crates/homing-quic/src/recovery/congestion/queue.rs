//! The newest round trip, beside what it would be with no queue. All are in microseconds.

use super::PACKET;
use super::delay::Delay;

/// The queue that may stand. A long path or a slow link gets a little more.
const TARGET: u64 = 12_000;
const MAX_PACKET_TIME: u64 = 120_000;
const MAX_SLOW_TARGET: u64 = 30_000;

#[derive(Clone, Copy)]
pub(super) struct Queue {
    pub rtt: u64,
    /// It includes the time that the link takes over the packet itself. So a slower flow
    /// tolerates more, and catches up with a faster one.
    pub unqueued: u64,
    pub target: u64,
    /// About how long the link takes over one packet, as judged by the window.
    pub packet_time: u64,
}

impl Queue {
    /// `legs` is how many of the round trip's two packets were full.
    pub fn new(delay: &Delay, window: u64, legs: u64) -> Self {
        let packet_time = (delay.base() * PACKET / window).min(MAX_PACKET_TIME);
        // A slow link idles unless one packet may wait behind another.
        let slow = (2 * packet_time).min(MAX_SLOW_TARGET);
        Self {
            rtt: delay.latest(),
            packet_time,
            unqueued: delay.unqueued() + legs * packet_time,
            target: (slow.saturating_sub(delay.jitter())).max(TARGET.max(delay.base() / 24)),
        }
    }

    pub fn wait(self) -> u64 {
        self.rtt.saturating_sub(self.unqueued)
    }

    pub fn stands(self) -> bool {
        self.wait() > self.target
    }

    /// A wait that our own search for the link's rate seldom causes.
    pub fn crowded(self) -> u64 {
        4 * self.target
    }

    pub fn is_crowded(self) -> bool {
        self.wait() > self.crowded()
    }
}
