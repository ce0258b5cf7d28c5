//! The newest round trip, beside what it would be with no queue. All are in microseconds.

use super::{MIN_WINDOW, PACKET, SECOND, Signs, ack_interval};

/// The queue that may stand. A long path or a slow link gets a little more.
pub(super) const TARGET: u64 = 8000;
const MAX_PACKET_TIME: u64 = 120_000;
/// A packet's time at 700 kbit/s.
const SLOW_PACKET_TIME: u64 = 16_000;
const MAX_SLOW_TARGET: u64 = 30_000;
/// A wait that our own search for the link's rate seldom causes, unless the path is long or slow.
const CROWDED: u64 = 48_000;
/// The queue that a round of a start may add, on a path of up to `SHORT_PATH`.
const OVERSHOOT: u64 = 16_000;
const SHORT_PATH: u64 = 90_000;

#[derive(Clone, Copy)]
pub(super) struct Queue {
    pub rtt: u64,
    pub base: u64,
    /// It includes the time that the link takes over the packet itself. So a slower flow
    /// tolerates more, and catches up with a faster one.
    pub unqueued: u64,
    /// The part of that which allows for jitter.
    pub jitter: u64,
    /// The same as `unqueued`, with the jitter's mean.
    pub usual: u64,
    /// The wait that may stand.
    pub target: u64,
    /// About how long the link takes over one packet.
    pub packet_time: u64,
    /// The link's rate, if it has been shown to be narrow.
    pub narrow: Option<u64>,
}

impl Queue {
    pub fn of_rate(signs: &Signs, rate: u64) -> Self {
        Self::new(signs, PACKET * SECOND / rate)
    }

    pub fn of_window(signs: &Signs, window: u64) -> Self {
        Self::new(signs, signs.delay.base() * PACKET / window)
    }

    fn new(signs: &Signs, packet_time: u64) -> Self {
        let narrow = signs.narrow_rate();
        let longest = narrow
            .map_or(0, |rate| PACKET * SECOND / rate)
            .max(MAX_PACKET_TIME);
        let (delay, packet_time) = (&signs.delay, packet_time.min(longest));
        // A busy fleet's queues come and go, and would pass for jitter.
        let share = if signs.is_pressed { 4 } else { 1 };
        let (base, jitter) = (delay.base(), delay.jitter() / share);
        // With bulk data both ways, each direction has its packet's time and its queue.
        let legs = 1 + u64::from(signs.is_answered_in_full);
        let bare = base + legs * packet_time;
        let slow = (packet_time / 2).min(MAX_SLOW_TARGET);
        Self {
            rtt: delay.latest(),
            base,
            unqueued: bare + jitter,
            jitter,
            usual: bare + jitter.min(delay.mean_excess()),
            target: (slow.saturating_sub(jitter)).max((legs * TARGET).max(base / 24)),
            packet_time,
            narrow,
        }
    }

    /// From a packet's sending to its acknowledgement, on average.
    pub fn round(self) -> u64 {
        cycle(self.usual)
    }

    /// A lower rate would leave even the least window unused, unless the link is narrower still.
    pub fn least_rate(self) -> u64 {
        let least = MIN_WINDOW * SECOND / (self.round() + self.target);
        self.narrow.map_or(least, |rate| least.min(rate * 3 / 4))
    }

    /// What a round of a start sends beyond the link's rate is queued before that can be seen. This
    /// much is accepted. A long path gets more, since its rounds cost more and it notices less.
    pub fn overshoot(self) -> u64 {
        let long = self.base.saturating_sub(SHORT_PATH + self.jitter) * 7 / 10;
        (OVERSHOOT + long).max(self.jitter / 4)
    }

    /// The jitter that our own packets may make: one packet's time, and several on a slow link.
    pub fn own_jitter(self) -> u64 {
        match self.packet_time > SLOW_PACKET_TIME {
            true => 4 * self.packet_time,
            false => self.packet_time,
        }
    }

    pub fn wait(self) -> u64 {
        self.rtt.saturating_sub(self.unqueued)
    }

    pub fn is_empty(self) -> bool {
        self.wait() <= self.target / 12
    }

    /// What is left is at most half of the target, or the half packet by which a window may be out.
    pub fn is_drained(self) -> bool {
        !self.stands() && 2 * self.wait() <= self.target.max(self.packet_time)
    }

    /// The round trip is in the upper part of its jitter, or above it.
    pub fn may_stand(self) -> bool {
        self.rtt + self.jitter / 4 > self.unqueued + self.target / 5
    }

    pub fn stands(self) -> bool {
        self.wait() > self.target
    }

    pub fn crowded(self) -> u64 {
        CROWDED.max(4 * self.target)
    }

    pub fn is_crowded(self) -> bool {
        self.wait() > self.crowded()
    }
}

/// A round trip with the mean wait for an acknowledgement of bulk data.
pub(super) fn cycle(rtt: u64) -> u64 {
    rtt + ack_interval(rtt) / 2 + 1
}
