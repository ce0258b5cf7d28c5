//! Whether a worker is getting new sessions too fast to ask for more than its share.

use std::time::Duration;

use homing_quic::Time;

/// Sessions a second. Their handshakes take about a tenth of a core.
const BUSY_RATE: u128 = 500;

const PERIOD: Duration = Duration::from_millis(400);
/// Losing its extra share may bring a worker under the rate, so it waits before it asks again.
const REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Intake {
    counted_at: Time,
    started: u64,
    busy_until: Time,
}

impl Intake {
    /// `started` is how many sessions the worker has ever started.
    pub fn count(&mut self, now: Time, started: u64) {
        // A shorter count would take every burst for a rate.
        if now - self.counted_at < PERIOD {
            return;
        }
        let new = u128::from(started - self.started);
        if new * 1000 > BUSY_RATE * (now - self.counted_at).as_millis() {
            self.busy_until = now + REST;
        }
        (self.counted_at, self.started) = (now, started);
    }

    pub fn is_busy(&self) -> bool {
        self.counted_at < self.busy_until
    }
}
