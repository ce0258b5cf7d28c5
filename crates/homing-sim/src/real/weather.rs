//! Times the links between a run's machines, and notes when each was slow or lost packets.
//!
//! Every bundle of phones' datagrams carries a [`Stamp`]. The tunnel between balancers and backends
//! is the product's, so its links are timed by [soundings](super::sounder) beside it.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::delays::Delays;
use crate::check::evidence::millis;

/// A packet that takes this much longer than its link's best has met trouble.
pub const SLOW: Duration = Duration::from_millis(40);
/// A link's best is that of the last one or two such periods, since clocks drift.
const PERIOD: Duration = Duration::from_secs(10);

/// A packet's number on its link, and when it was due to leave, by its sender's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub number: u32,
    pub sent: Duration,
}

impl Stamp {
    pub const LEN: usize = 12;

    pub fn to_bytes(self) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        bytes[..4].copy_from_slice(&self.number.to_be_bytes());
        bytes[4..].copy_from_slice(&(self.sent.as_micros() as u64).to_be_bytes());
        bytes
    }

    /// The stamp at the start of a packet, and what follows it.
    fn split(packet: &[u8]) -> Option<(Self, &[u8])> {
        let (number, rest) = packet.split_first_chunk()?;
        let (micros, rest) = rest.split_first_chunk()?;
        let stamp = Self {
            number: u32::from_be_bytes(*number),
            sent: Duration::from_micros(u64::from_be_bytes(*micros)),
        };
        Some((stamp, rest))
    }
}

/// A time in which a link was slow or lost packets. With one machine at both ends, it is a time in
/// which that machine's host withheld a core, or its network card's queue overflowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trouble {
    pub from: Ipv4Addr,
    pub to: Ipv4Addr,
    pub began: Duration,
    pub ended: Duration,
}

/// What the links that end at one machine did.
#[derive(Default, Serialize, Deserialize)]
pub struct Weather {
    pub troubles: Vec<Trouble>,
    /// By the machines at their start and at their end.
    pub links: Vec<((Ipv4Addr, Ipv4Addr), Delays)>,
}

impl Weather {
    pub fn merge(&mut self, other: Self) {
        self.troubles.extend(other.troubles);
        self.links.extend(other.links);
    }
}

/// When what a thread finds now may have begun to wait for it, given when it last looked.
/// Only a stall counts, so that a bundle still waits its time for company.
pub fn waiting_since(last_looked: Duration, now: Duration) -> Duration {
    match now - last_looked >= SLOW && !last_looked.is_zero() {
        true => last_looked,
        false => now,
    }
}

/// Watches the links that end at one socket.
pub struct Watch {
    host: Ipv4Addr,
    links: FxHashMap<Ipv4Addr, Link>,
}

struct Link {
    next_number: u32,
    last_arrival: Duration,
    /// The least transit in the last period and in this one, in microseconds. It includes the
    /// difference between the two clocks.
    best: [i64; 2],
    period_ends: Duration,
    troubles: Vec<(Duration, Duration)>,
    /// The highest number that has come, and when it was sent, by our clock.
    newest: (u32, u32),
    delays: Delays,
}

impl Watch {
    pub fn new(host: Ipv4Addr) -> Self {
        Self {
            host,
            links: FxHashMap::default(),
        }
    }

    /// Times one packet, and returns what follows its stamp.
    pub fn time<'a>(&mut self, now: Duration, from: SocketAddr, packet: &'a [u8]) -> &'a [u8] {
        let (SocketAddr::V4(from), Some((stamp, rest))) = (from, Stamp::split(packet)) else {
            return &[];
        };
        self.arrived(now, *from.ip(), stamp);
        rest
    }

    /// Packets from before time 0 carry no time.
    fn arrived(&mut self, now: Duration, from: Ipv4Addr, stamp: Stamp) {
        if now.is_zero() || stamp.sent.is_zero() {
            return;
        }
        let transit = now.as_micros() as i64 - stamp.sent.as_micros() as i64;
        let link = self.links.entry(from).or_insert_with(|| Link {
            next_number: stamp.number,
            last_arrival: now,
            best: [transit; 2],
            period_ends: now + PERIOD,
            troubles: Vec::new(),
            newest: (stamp.number, millis(now)),
            delays: Delays::default(),
        });
        if now >= link.period_ends {
            (link.best, link.period_ends) = ([link.best[1], transit], now + PERIOD);
        }
        link.best[1] = link.best[1].min(transit);
        let delay = Duration::from_micros((transit - link.best[0].min(link.best[1])) as u64);
        link.record(stamp.number, millis(now.saturating_sub(delay)), millis(now));
        if stamp.number > link.next_number {
            link.note(link.last_arrival, now);
        }
        if delay >= SLOW {
            link.note(now.saturating_sub(delay), now);
        }
        (link.next_number, link.last_arrival) = (stamp.number.wrapping_add(1), now);
    }

    pub fn finish(self) -> Weather {
        let (to, mut weather) = (self.host, Weather::default());
        for (from, link) in self.links {
            let troubles = link.troubles.into_iter().map(|(began, ended)| Trouble {
                from,
                to,
                began,
                ended,
            });
            weather.troubles.extend(troubles);
            weather.links.push(((from, to), link.delays));
        }
        weather
    }
}

impl Link {
    fn record(&mut self, number: u32, sent: u32, arrived: u32) {
        self.delays.record(sent, arrived);
        let (newest, then) = self.newest;
        if number <= newest {
            return self.delays.record_straggler(number);
        }
        if number - newest > 1 {
            self.delays.record_gap(newest + 1..number, (then, sent));
        }
        self.newest = (number, sent);
    }

    fn note(&mut self, began: Duration, ended: Duration) {
        match self.troubles.last_mut() {
            Some(last) if began <= last.1 => *last = (last.0.min(began), ended),
            _ => self.troubles.push((began, ended)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Packets leave every 10 ms by a clock that is 3 s ahead, and take 5 ms and what `fate` adds.
    fn troubles(fate: impl Fn(u64) -> Option<u64>) -> Vec<(u128, u128)> {
        let mut watch = Watch::new(Ipv4Addr::LOCALHOST);
        for number in 1..3000 {
            let sent = Duration::from_millis(3000 + 10 * u64::from(number));
            let (stamp, _) = Stamp::split(&Stamp { number, sent }.to_bytes()).unwrap();
            let left = 10 * u64::from(number);
            if let Some(delay) = fate(left) {
                let now = Duration::from_millis(left + 5 + delay);
                watch.arrived(now, Ipv4Addr::BROADCAST, stamp);
            }
        }
        let millis = |it: &Trouble| (it.began.as_millis(), it.ended.as_millis());
        watch.finish().troubles.iter().map(millis).collect()
    }

    #[test]
    fn a_stall_and_a_loss_are_trouble_and_jitter_is_not() {
        assert_eq!(troubles(|left| Some(left % 39)), []);
        let stall = |left: u64| {
            Some(if (15_000..15_500).contains(&left) {
                15_500 - left
            } else {
                0
            })
        };
        assert_eq!(troubles(stall), [(15_005, 15_505)]);
        assert_eq!(troubles(|left| (left != 700).then_some(0)), [(695, 715)]);
    }
}
