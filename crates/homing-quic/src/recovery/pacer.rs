//! Spreads a window over its round trip (RFC 9002 §7.7).

use crate::{MAX_DATAGRAM, Time};

/// This much sending may happen at once, in microseconds. Timers are half as coarse, and packets
/// that travel together cost every node less.
const QUANTUM: u64 = 4_000;
/// Data waits no longer for earlier bytes, unless two packets take longer.
const LONGEST_WAIT: u64 = 500_000;
const LONGEST_IDLE_WAIT: u64 = 180_000;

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
    ahead: u32,
    /// Of those, the bytes that did not wait for the present pause to end, as small messages do not.
    unpaced: u32,
    updated: Time,
}

impl Pacer {
    pub fn on_sent(&mut self, now: Time, size: u64, rate: Rate) {
        if now >= self.next_send(rate) {
            self.unpaced = 0;
        } else if u64::from(self.unpaced) < rate.burst {
            self.unpaced = self.unpaced.saturating_add(size as u32);
        } else {
            // Messages that outrun the rate would otherwise put bulk data off for ever.
            return;
        }
        let drained = rate.bytes_in(now.micros_since(self.updated));
        let ahead = self.ahead(rate).saturating_sub(drained) + size;
        self.ahead = ahead.try_into().unwrap_or(u32::MAX);
        self.updated = now;
    }

    /// A burst that has arrived holds nothing back, but for the gap that follows any packet.
    pub fn on_acked(&mut self, in_flight: u64) {
        let most = in_flight + 2 * MAX_DATAGRAM as u64;
        self.ahead = u64::from(self.ahead).min(most) as u32;
    }

    /// Once a burst is spent, the next waits until half of one may go.
    pub fn next_send(&self, rate: Rate) -> Time {
        let ahead = self.ahead(rate);
        if ahead < rate.burst {
            return Time::ZERO;
        }
        let excess = ahead - rate.burst / 2;
        self.updated.after(excess * rate.period / rate.bytes + 1)
    }

    /// One packet builds no queue, and a rate that a fade has left behind must not stop a transfer (P8).
    pub fn next_on_empty_link(&self) -> Time {
        self.updated.after(LONGEST_IDLE_WAIT)
    }

    /// A burst that a high rate allowed would hold data back for long once the rate has been cut.
    fn ahead(&self, rate: Rate) -> u64 {
        let most = 2 * (rate.burst + MAX_DATAGRAM as u64);
        match u64::from(self.ahead) {
            ahead if ahead <= most => ahead,
            ahead => ahead.min(most.max(rate.bytes_in(LONGEST_WAIT))),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_burst_at_a_high_rate_is_not_paid_for_at_a_low_one() {
        let (mut pacer, fast) = (Pacer::default(), Rate::new(10_000_000, 1_000_000, 1));
        while pacer.next_send(fast) == Time::ZERO {
            pacer.on_sent(Time::ZERO, 1400, fast);
        }
        let wait = pacer.next_send(Rate::new(8000, 1_000_000, 1)).as_micros();
        assert!((175_000..=LONGEST_WAIT).contains(&wait), "{wait} µs");
    }

    #[test]
    fn bulk_data_gets_a_part_of_the_rate_however_many_messages_pass_it() {
        for seed in 0..50 {
            let mut random = StdRng::seed_from_u64(seed);
            let bytes_a_second = random.random_range(600..20_000);
            let rate = Rate::new(bytes_a_second, 1_000_000, 2400);
            let (every_ms, size) = (random.random_range(1..300), random.random_range(40..1200));
            let (mut pacer, mut bulk) = (Pacer::default(), 0);
            for ms in 1..=100_000 {
                let now = Time::from_micros(ms * 1000);
                while pacer.next_send(rate) <= now {
                    pacer.on_sent(now, 1200, rate);
                    bulk += 1200;
                }
                if ms % every_ms == 0 {
                    pacer.on_sent(now, size, rate);
                }
            }
            let allowed = 100 * bytes_a_second;
            assert!((allowed / 5..allowed + 4800).contains(&bulk), "seed {seed}");
        }
    }
}
