//! Spreads a window over its round trip (RFC 9002 §7.7).

use crate::Time;

/// This much sending may happen at once, in microseconds. Timers are half as coarse, and packets
/// that travel together cost every node less.
const QUANTUM: u64 = 4_000;

#[derive(Clone, Copy)]
pub(super) struct Rate {
    /// Bytes in each `period`, which is in microseconds.
    bytes: u64,
    period: u64,
    burst: u64,
}

impl Rate {
    pub fn new(bytes: u64, period: u64, least_burst: u64) -> Self {
        let period = period.max(1);
        let burst = least_burst.max(bytes * QUANTUM / period);
        Self {
            bytes,
            period,
            burst,
        }
    }

    /// What may be sent in `time`.
    pub fn bytes_in(self, time: u64) -> u64 {
        time.saturating_mul(self.bytes) / self.period
    }
}

#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// Bytes sent ahead of the rate, as of `updated`.
    ahead: u64,
    updated: Time,
}

impl Pacer {
    pub fn on_sent(&mut self, now: Time, size: u64, rate: Rate) {
        let drained = rate.bytes_in(now.micros_since(self.updated));
        self.ahead = self.ahead.saturating_sub(drained) + size;
        self.updated = now;
    }

    /// Once a burst is spent, the next waits until half of one may go.
    pub fn next_send(&self, rate: Rate) -> Time {
        if self.ahead < rate.burst {
            return Time::ZERO;
        }
        let excess = self.ahead - rate.burst / 2;
        self.updated.after(excess * rate.period / rate.bytes + 1)
    }
}
