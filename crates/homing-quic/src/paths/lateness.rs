//! When either end copies late data to the path that the client holds in reserve.
//!
//! A phone that has nothing to send cannot notice that its path has died. Its standby path has
//! answered a challenge, so it may be sent data (P7), and that tells the phone to move there.
//! See `journal/copies-by-the-standby.md`.

use std::time::Duration;

use crate::Time;

/// A quick path's probe timeout mends a single loss sooner than this.
const SHORTEST_WAIT: Duration = Duration::from_millis(150);
/// What an acknowledgement may be held for, twice.
const ACK_DELAYS: Duration = Duration::from_millis(50);
/// Copies that go while nothing is acknowledged. Each waits twice as long as the last.
const MAX_COPIES: u8 = 5;
/// A server's copy takes this many packets at most, each with so many bytes. The rest follows the move.
#[cfg(feature = "server")]
const PARTS: (u8, u64) = (4, 1100);

/// How long an acknowledgement may take. It goes by the path's least round trip, since a path that is
/// failing grows slow, and must not be given longer for that.
pub(super) fn wait_for(least_rtt: Duration) -> Duration {
    SHORTEST_WAIT.max(2 * least_rtt + ACK_DELAYS)
}

/// When data counts as late.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lateness {
    pub due: Time,
    copies: u8,
    /// The packets of the present copy that have left.
    #[cfg(feature = "server")]
    parts: u8,
}

impl Lateness {
    pub const NONE: Self = Self {
        due: Time::NEVER,
        copies: 0,
        #[cfg(feature = "server")]
        parts: 0,
    };

    /// Starts the wait, unless one is running.
    pub fn await_acknowledgement(&mut self, now: Time, least_rtt: Duration) {
        if self.copies == 0 {
            self.due = self.due.min(now + wait_for(least_rtt));
        }
    }

    /// Which of the `late` bytes the next packet of a server's copy takes.
    #[cfg(feature = "server")]
    pub fn take_part(&mut self, now: Time, rtt: Duration, late: u64) -> std::ops::Range<u64> {
        let start = u64::from(self.parts) * PARTS.1;
        self.parts += 1;
        if self.parts == PARTS.0 || start + PARTS.1 >= late {
            self.parts = 0;
            self.on_copy(now, rtt);
        }
        start..start + PARTS.1
    }

    /// A copy is leaving by a path with this round trip.
    pub fn on_copy(&mut self, now: Time, rtt: Duration) {
        let wait = SHORTEST_WAIT.max(rtt * 3 / 2) * (1 << self.copies);
        self.copies += 1;
        self.due = if self.copies < MAX_COPIES {
            now + wait
        } else {
            Time::NEVER
        };
    }
}
