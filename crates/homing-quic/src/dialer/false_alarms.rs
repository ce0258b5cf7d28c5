//! How readily a silent session is taken for a dead backend's.

use std::time::Duration;

use crate::Time;

/// A false alarm is remembered for this long.
const MEMORY: Duration = Duration::from_secs(60);
/// Each puts off a second session by this much. The limit keeps a dead backend's close within P2's 15 s.
const DELAY: Duration = Duration::from_secs(1);
const MOST_ALARMS: u8 = 2;

/// Silences that ended with the session being heard again. They come from poor coverage or a full
/// fleet, where a handshake is wasted and does harm.
#[derive(Default)]
pub(super) struct FalseAlarms {
    count: u8,
    latest: Time,
}

impl FalseAlarms {
    pub fn record(&mut self, now: Time) {
        (self.count, self.latest) = ((self.recent(now) + 1).min(MOST_ALARMS), now);
    }

    pub fn any(&self, now: Time) -> bool {
        self.recent(now) > 0
    }

    /// How much longer a silence must last before a second session is dialled.
    pub fn delay(&self, now: Time) -> Duration {
        DELAY * u32::from(self.recent(now))
    }

    fn recent(&self, now: Time) -> u8 {
        if now < self.latest + MEMORY {
            self.count
        } else {
            0
        }
    }
}
