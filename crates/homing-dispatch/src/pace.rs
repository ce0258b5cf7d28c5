//! A rate with a burst, for the work that only lateness causes. It must not grow when all are late.

use std::time::Duration;

/// So many go at once after a quiet time.
pub const BURST: u32 = 200;

#[derive(Default)]
pub struct Pace {
    /// When all that has been taken is paid off.
    paid_at: Duration,
}

impl Pace {
    pub fn has_room(&self, now: Duration, gap: Duration) -> bool {
        self.paid_at < now + gap * BURST
    }

    /// Says whether there was room.
    pub fn take(&mut self, now: Duration, gap: Duration) -> bool {
        let has_room = self.has_room(now, gap);
        if has_room {
            self.paid_at = self.paid_at.max(now) + gap;
        }
        has_room
    }
}
