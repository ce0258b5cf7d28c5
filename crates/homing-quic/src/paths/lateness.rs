//! When either end copies late data to the path that the client holds in reserve.
//!
//! A phone that has nothing to send cannot notice that its path has died. Its standby path has
//! answered a challenge, so it may be sent data (P7), and a PING there calls the phone over.
//! See `journal/copies-by-the-standby.md`.

use std::time::Duration;

use crate::Time;

/// A quick path's probe timeout mends a single loss sooner than this.
pub(super) const SHORTEST_WAIT: Duration = Duration::from_millis(150);
/// What an acknowledgement may be held for, twice.
const ACK_DELAYS: Duration = Duration::from_millis(50);
/// Copies that go while nothing is acknowledged.
const MAX_COPIES: u8 = 5;
/// A server's copy holds this much, and the rest follows the move.
pub(crate) const COPY_BYTES: u64 = 4400;

/// How long an acknowledgement may take before its path is in doubt. It goes by the path's least round
/// trip, since a path that is failing grows slow, and must not be given longer for that.
pub(super) fn wait_for(least_rtt: Duration) -> Duration {
    SHORTEST_WAIT.max(2 * least_rtt + ACK_DELAYS)
}

/// The oldest data that awaits its acknowledgement.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Awaited {
    /// When it first left, or never.
    pub since: Time,
    /// Both are the active path's.
    pub least_rtt: Duration,
    pub ack_wait: Duration,
}

/// The copies of that data by one standby path.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lateness {
    pub due: Time,
    since: Time,
    /// From then on, a single loss does not explain the wait.
    pub overdue: Time,
    pub copies: u8,
}

impl Lateness {
    pub const NONE: Self = Self {
        due: Time::NEVER,
        since: Time::NEVER,
        overdue: Time::NEVER,
        copies: 0,
    };

    /// A quick standby gets its first copy as soon as the acknowledgement is later than usual.
    pub fn follow(&mut self, awaited: Awaited, standby_rtt: Duration) {
        if self.since == awaited.since {
            return;
        }
        let wait = wait_for(awaited.least_rtt);
        let first = match standby_rtt < wait {
            true => wait.min(awaited.ack_wait),
            false => wait,
        };
        *self = Self {
            due: awaited.since + first,
            since: awaited.since,
            overdue: awaited.since + wait,
            copies: 0,
        };
    }

    /// A copy has left by a path with this round trip. Once overdue, each waits twice as long as the last.
    pub fn on_copy(&mut self, now: Time, rtt: Duration) {
        let wait = SHORTEST_WAIT.max(rtt * 3 / 2) * (1 << self.copies);
        self.copies += 1;
        self.due = match self.copies {
            MAX_COPIES.. => Time::NEVER,
            _ if now < self.overdue => self.overdue,
            _ => now + wait,
        };
    }
}
