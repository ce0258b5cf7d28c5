//! Tells a crowd's traffic from a few phones'.
//!
//! Waking a thread costs several times what forwarding a datagram does, so a thread that a crowd
//! keeps waking lets datagrams gather instead. With few phones that would only slow their round trips.
//! The heartbeats of a few hundred backends make a crowd too.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use homing_fleet::Time;
use homing_udp::{Beat, STEP};

const PERIOD: Duration = Duration::from_millis(16);

/// How many of the 64 bits make a crowd, how many runs of datagrams a thread then waits for, and for how
/// long at most. The first takes some 150 phones in a period, and the second 18.
const LARGE_CROWD: (u32, u32, Duration) = (58, 512, STEP);
const CROWD: (u32, u32, Duration) = (16, 90, STEP.checked_div(2).unwrap());

#[derive(Default)]
pub(crate) struct Crowd {
    /// A bit for each phone of this period, by a hash of its address.
    seen: u64,
    /// How often in this period a datagram was of another phone than the last.
    runs: u32,
    last: u32,
    period_ends: Time,
    gather: Beat,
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
    /// A small socket buffer could not hold what gathers for a large one.
    pub fn gather(&mut self, now: Time, has_large_buffers: bool) -> Beat {
        if now >= self.period_ends {
            let phones = std::mem::take(&mut self.seen).count_ones();
            let runs = std::mem::take(&mut self.runs);
            let (least, wanted, longest) = match has_large_buffers && phones >= LARGE_CROWD.0 {
                true => LARGE_CROWD,
                false => CROWD,
            };
            self.gather = match phones >= least && now < self.period_ends + PERIOD {
                true => Beat::within(longest.min(PERIOD * wanted / runs.max(1)), Duration::ZERO),
                false => Beat::default(),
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
        crowd.gather(Time::ZERO, true);
        (0..packets).for_each(|packet| crowd.note(([192, 0, 2, 1], phone(packet)).into()));
        crowd.gather(Time::ZERO + silence, true).length
    }

    #[test]
    fn only_many_phones_lately_are_a_crowd() {
        assert!(!gather_after(1000, |packet| packet % 100, PERIOD).is_zero());
        assert!(gather_after(1000, |packet| packet % 4, PERIOD).is_zero());
        assert!(gather_after(1000, |packet| packet % 100, 2 * PERIOD).is_zero());
    }

    #[test]
    fn the_busier_the_crowd_the_shorter_the_wait() {
        let micros = |packets, phones| gather_after(packets, |it| it % phones, PERIOD).as_micros();
        assert_eq!([micros(100, 50), micros(2000, 50)], [1000, 500]);
        assert_eq!([micros(2000, 2000), micros(5000, 5000)], [2000, 1000]);
        let uploads = gather_after(2000, |packet| packet / 40, PERIOD);
        assert_eq!(uploads.as_micros(), 1000);
    }
}
