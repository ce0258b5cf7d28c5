//! The control of a run on many machines. Each round trip of a handover has a *twin*: a bare
//! datagram that leaves at the same instant, and crosses the same machines by the same means.
//! [Relays](super::relay) stand in for the balancer and the backend, so what a twin takes is what
//! the machines would have cost any transport.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::Ipv4Addr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::control::Control;
use super::layout::Layout;
use crate::check::{Crossing, HandoverId, Timed};

/// Twins come from this IP, which is no phone's.
pub const TWIN_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 255, 254);
/// As long as a move's packets.
const LEN: usize = 80;
/// A twin with no answer is sent again after this long, or after half of its age if that is more.
const REPEAT_AFTER: Duration = Duration::from_millis(100);
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twin {
    pub bound: Bound,
    pub shard: u16,
    pub owner: u32,
    pub serial: u32,
}

/// Whom a twin is on its way to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bound {
    Balancer,
    Backend,
    Phone,
}

impl Twin {
    pub fn read(datagram: &[u8]) -> Option<Self> {
        postcard::from_bytes(datagram).ok()
    }

    pub fn to_bytes(self) -> [u8; LEN] {
        let mut bytes = [0; LEN];
        postcard::to_slice(&self, &mut bytes).expect("four numbers fit");
        bytes
    }
}

/// One shard's twins. It does no I/O.
pub struct Twins {
    shard: u16,
    /// By serial.
    flights: Vec<Flight>,
    repeats: BinaryHeap<Reverse<(Duration, u32)>>,
    timed: Vec<Timed>,
}

struct Flight {
    crossing: Crossing,
    left: Duration,
    returned: Option<Duration>,
}

impl Twins {
    pub fn new(shard: u32) -> Self {
        Self {
            shard: shard as u16,
            flights: Vec::new(),
            repeats: BinaryHeap::new(),
            timed: Vec::new(),
        }
    }

    pub fn launch(&mut self, now: Duration, crossing: Crossing) {
        self.repeats.push(Reverse((now, self.flights.len() as u32)));
        self.flights.push(Flight {
            crossing,
            left: now,
            returned: None,
        });
    }

    /// Gives `send` each twin that is due, with its balancer.
    pub fn send_due(&mut self, now: Duration, mut send: impl FnMut(u32, &[u8])) {
        while let Some(&Reverse((_, serial))) = self.repeats.peek().filter(|it| it.0.0 <= now) {
            self.repeats.pop();
            let flight = &self.flights[serial as usize];
            let age = now - flight.left;
            if flight.returned.is_none() && age < GIVE_UP_AFTER {
                let twin = Twin {
                    bound: Bound::Balancer,
                    shard: self.shard,
                    owner: flight.crossing.owner,
                    serial,
                };
                send(flight.crossing.balancer, &twin.to_bytes());
                (self.repeats).push(Reverse((now + REPEAT_AFTER.max(age / 2), serial)));
            }
        }
    }

    pub fn receive(&mut self, now: Duration, datagram: &[u8]) {
        let flight = Twin::read(datagram).and_then(|it| self.flights.get_mut(it.serial as usize));
        if let Some(flight) = flight {
            flight.returned.get_or_insert(now);
        }
    }

    pub fn keep(&mut self, timed: impl IntoIterator<Item = Timed>) {
        self.timed.extend(timed);
    }

    /// Sets each handover beside its twins. One that has not returned counts as lost, and excuses nothing.
    pub fn finish(self, layout: &Layout) -> Control {
        let mut flights = FxHashMap::<HandoverId, Vec<&Flight>>::default();
        for flight in &self.flights {
            (flights.entry(flight.crossing.handover).or_default()).push(flight);
        }
        let phones = layout.phone_hosts[layout.shard_host(self.shard.into())];
        let mut control = Control::default();
        for timed in &self.timed {
            let its = flights.get(&timed.handover).into_iter().flatten();
            let its: Vec<_> = its.filter(|it| it.crossing.round < timed.rounds).collect();
            let took = its.iter().map(|it| Some(it.returned? - it.left)).sum();
            let ways = its.iter().map(|it| &it.crossing);
            control.add(timed, took, layout.hosts_on(phones, ways));
        }
        control
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::three_roles;
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A handover that stalls for 600 ms where its network forces 100. The answer to each round's
    /// twin comes that many milliseconds after it left. Returns the figures and when twins were sent.
    fn play(answers: [Option<u32>; 2], rounds: usize) -> (Control, Vec<u32>) {
        let handover = HandoverId {
            phone: 3,
            began: Duration::ZERO,
        };
        let (mut twins, mut sent, mut last) = (Twins::new(0), Vec::new(), Vec::new());
        for (round, answer) in answers.into_iter().enumerate() {
            let start = 1000 * round as u32;
            let crossing = Crossing {
                handover,
                round,
                balancer: 1,
                owner: 0,
            };
            twins.launch(MS * start, crossing);
            for now in start..start + 1000 {
                if answer == Some(now - start) {
                    twins.receive(MS * now, &last);
                }
                twins.send_due(MS * now, |_, bytes| {
                    sent.push(now);
                    last = bytes.to_vec();
                });
            }
        }
        twins.keep([Timed {
            handover,
            stall: Some(MS * 600),
            base_rtt: MS * 50,
            forced: MS * 100,
            rounds,
            broke_p8: true,
        }]);
        (twins.finish(&three_roles()), sent)
    }

    #[test]
    fn a_late_handover_is_the_machines_only_if_its_own_twins_were_as_late() {
        let blame = |answers, rounds| {
            let late = play(answers, rounds).0.figures().late;
            [late.machines, late.both, late.product]
        };
        assert_eq!(blame([Some(5), Some(490)], 2), [1, 0, 0]);
        assert_eq!(blame([Some(250), Some(250)], 2), [1, 0, 0]);
        assert_eq!(blame([Some(5), Some(300)], 2), [0, 1, 0]);
        assert_eq!(blame([Some(5), Some(5)], 2), [0, 0, 1]);
        // It needed no second round trip, so that one's delay is not its own.
        assert_eq!(blame([Some(5), Some(490)], 1), [0, 0, 1]);
        assert_eq!(blame([Some(5), None], 2), [0, 0, 1]);
    }

    #[test]
    fn a_twin_is_repeated_ever_more_seldom_until_it_returns() {
        let (control, sent) = play([Some(500), Some(5)], 2);
        assert_eq!(sent, [0, 100, 200, 300, 450, 1000]);
        assert_eq!(control.figures().twin_excess_ms.max, 555.0);
    }

    #[test]
    fn no_datagram_makes_a_shard_panic() {
        use rand::{Rng, SeedableRng};
        let (mut dice, mut twins) = (rand::rngs::StdRng::seed_from_u64(1), Twins::new(0));
        for _ in 0..10_000 {
            let bytes: [u8; 16] = dice.random();
            twins.receive(MS, &bytes.map(|it| it % 131)[..dice.random_range(0..16)]);
        }
        assert_eq!(twins.finish(&three_roles()).figures().twin_ms.count, 0);
    }
}
