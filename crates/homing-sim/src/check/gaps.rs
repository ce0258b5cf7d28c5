//! Whether a phone that a planned stop left without a session could have been spared that.

use std::ops::Range;
use std::time::Duration;

/// What P8 allows the fleet, beyond the network's own delays.
pub(super) const ALLOWANCE: Duration = Duration::from_millis(200);

/// From a hidden phone's first packet at the fleet: one round trip for the challenge, half for the
/// request, two for a confirmed handshake and one for the greeting, rounded up.
const ROUND_TRIPS_TO_MOVE: u32 = 5;

/// Why a stop left a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Gap {
    /// The phone had lost its address, and sent nothing until the grace period was over.
    OutOfReach,
    /// It first sent when there was no time left for a handshake.
    TooLate,
    Avoidable,
}

/// When the fleet has had an address at which a session's phone hears.
pub(super) struct Reach {
    /// Since when it has, or else since when it has not.
    since: Duration,
    is_hidden: bool,
    /// The start of the first spell within a stop that was long enough to bring the phone news.
    chance: Option<Duration>,
}

impl Reach {
    pub fn new(at: Duration) -> Self {
        Self {
            since: at,
            is_hidden: false,
            chance: None,
        }
    }

    /// The phone lost its address. `stop` is its owner's grace period, if one has begun.
    pub fn hide(&mut self, at: Duration, stop: Option<Range<Duration>>, rtt: Duration) {
        if let Some(from) = self.spell(stop)
            && at >= from + rtt + ALLOWANCE
        {
            self.chance.get_or_insert(from);
        }
        (self.since, self.is_hidden) = (at, true);
    }

    /// A packet that the phone sent at `sent` has reached the fleet.
    pub fn show(&mut self, at: Duration, sent: Duration) {
        if self.is_hidden && sent >= self.since {
            (self.since, self.is_hidden) = (at, false);
        }
    }

    /// The session has ended with no other in its place. Also gives how much of the grace period
    /// was left at the phone's first chance, whether or not the backend used it.
    pub fn judge(&self, stop: Range<Duration>, rtt: Duration) -> (Gap, Duration) {
        let chance = self.chance.or(self.spell(Some(stop.clone())));
        let left = chance.and_then(|chance| stop.end.checked_sub(chance));
        let gap = match left {
            None => Gap::OutOfReach,
            Some(left) if left < ROUND_TRIPS_TO_MOVE * rtt + ALLOWANCE => Gap::TooLate,
            Some(_) => Gap::Avoidable,
        };
        (gap, left.unwrap_or_default())
    }

    fn spell(&self, stop: Option<Range<Duration>>) -> Option<Duration> {
        (!self.is_hidden).then_some(self.since.max(stop?.start))
    }
}
