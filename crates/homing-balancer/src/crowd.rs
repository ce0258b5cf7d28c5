//! Tells a crowd's traffic from a few phones'.
//!
//! Waking a thread costs several times what forwarding a datagram does, so a thread that a crowd
//! keeps waking lets datagrams gather instead. With few phones that would only slow their round trips.
//! The heartbeats of a few hundred backends make a crowd too.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use homing_fleet::Time;

const PERIOD: Duration = Duration::from_millis(16);

/// About how many phones in one period make a crowd.
const CROWD: u32 = 16;

/// A thread waits for about this many runs of datagrams, which share the cost of waking it, but no
/// longer than this.
const GATHER_RUNS: u32 = 64;
const LONGEST_GATHER: Duration = Duration::from_micros(1200);

#[derive(Default)]
pub(crate) struct Crowd {
    /// A bit for each phone of this period, by a hash of its address.
    seen: u64,
    /// How often in this period a datagram was of another phone than the last.
    runs: u32,
    last: u32,
    period_ends: Time,
    gather: Duration,
}

impl Crowd {
    pub fn note(&mut self, phone: SocketAddr) {
        let ip = match phone.ip() {
            IpAddr::V4(v4) => v4.to_bits(),
            IpAddr::V6(v6) => v6.to_bits() as u32,
        };
        let key = ip ^ u32::from(phone.port()) << 16;
        self.seen |= 1 << (key.wrapping_mul(0x9e37_79b9) >> 26);
        self.runs += u32::from(std::mem::replace(&mut self.last, key) != key);
    }

    /// How long to let datagrams gather, going by the period before this one. It is zero without a crowd.
    pub fn gather(&mut self, now: Time) -> Duration {
        if now >= self.period_ends {
            let phones = std::mem::take(&mut self.seen).count_ones();
            let runs = std::mem::take(&mut self.runs);
            self.gather = match phones >= CROWD && now < self.period_ends + PERIOD {
                true => LONGEST_GATHER.min(PERIOD * GATHER_RUNS / runs.max(1)),
                false => Duration::ZERO,
            };
            self.period_ends = now + PERIOD;
        }
        self.gather
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gather_after(packets: u16, phone: impl Fn(u16) -> u16, silence: Duration) -> Duration {
        let mut crowd = Crowd::default();
        crowd.gather(Time::ZERO);
        (0..packets).for_each(|packet| crowd.note(([192, 0, 2, 1], phone(packet)).into()));
        crowd.gather(Time::ZERO + silence)
    }

    #[test]
    fn only_many_phones_lately_are_a_crowd() {
        assert!(!gather_after(1000, |packet| packet % 100, PERIOD).is_zero());
        assert!(gather_after(1000, |packet| packet % 4, PERIOD).is_zero());
        assert!(gather_after(1000, |packet| packet % 100, 2 * PERIOD).is_zero());
    }

    #[test]
    fn the_busier_the_crowd_the_shorter_the_wait() {
        assert_eq!(gather_after(100, |packet| packet, PERIOD), LONGEST_GATHER);
        assert_eq!(gather_after(2000, |packet| packet, PERIOD).as_micros(), 512);
        let uploads = gather_after(2000, |packet| packet / 20, PERIOD);
        assert_eq!(uploads, LONGEST_GATHER);
    }
}
