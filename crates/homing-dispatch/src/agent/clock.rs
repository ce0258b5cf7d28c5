//! The fleet's clock, which stamps a revocation that comes without a sequence, and times an
//! update's way between backends.
//!
//! It follows whichever backend's wall clock is furthest ahead. A backend takes even its own wall
//! clock only when NATS brings that back, so it draws no stamp that the others could fail to pass.

use std::time::Duration;

/// A reading that is further ahead of the wall clock than this is taken for no time at all.
const MAX_LEAD_US: u64 = 24 * 3600 * 1_000_000;

pub fn is_credible(reading_us: u64, wall_us: u64) -> bool {
    reading_us <= wall_us.saturating_add(MAX_LEAD_US)
}

#[derive(Default)]
pub struct Clock {
    /// Unix time in microseconds when the agent's own time was zero.
    origin_us: u64,
}

impl Clock {
    pub fn read(&self, now: Duration) -> u64 {
        self.origin_us + now.as_micros() as u64
    }

    pub fn witness(&mut self, now: Duration, reading_us: u64, wall_us: u64) {
        if is_credible(reading_us, wall_us) {
            self.origin_us += reading_us.saturating_sub(self.read(now));
        }
    }
}
