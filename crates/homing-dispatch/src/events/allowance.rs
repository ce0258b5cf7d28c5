//! How many bytes of events may be on their way to NATS at once.
//!
//! Everything else waits behind them, and the client gives up a server that is slow to answer its
//! ping. So a batch holds only what the link has just been seen to carry promptly.

use std::time::Duration;

const LEAST_BYTES: usize = 16 << 10;
pub const MOST_BYTES: usize = 512 << 10;
/// A batch may add this much to the round trip.
const DELAY: Duration = Duration::from_millis(200);

pub struct Allowance {
    pub bytes: usize,
    fastest: Duration,
}

impl Default for Allowance {
    fn default() -> Self {
        Self {
            bytes: LEAST_BYTES,
            fastest: Duration::MAX,
        }
    }
}

impl Allowance {
    /// A batch of `bytes` has been confirmed after this time.
    pub fn carried(&mut self, bytes: usize, took: Duration) {
        self.fastest = self.fastest.min(took);
        let delay = took - self.fastest;
        if delay > DELAY {
            self.bytes = (self.bytes / 2).max(LEAST_BYTES);
        } else if delay < DELAY / 2 && bytes >= self.bytes {
            self.bytes = (self.bytes * 2).min(MOST_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_fill_a_fast_link_however_long_and_never_clog_a_slow_one() {
        for (bytes_per_ms, round_trip_ms, fills) in
            [(100_000, 1, true), (100_000, 300, true), (100, 1, false)]
        {
            let mut allowance = Allowance::default();
            for _ in 0..20 {
                let took_ms = round_trip_ms + allowance.bytes as u64 / bytes_per_ms;
                assert!(took_ms < 700);
                allowance.carried(allowance.bytes, Duration::from_millis(took_ms));
            }
            assert_eq!(allowance.bytes == MOST_BYTES, fills);
        }
    }
}
