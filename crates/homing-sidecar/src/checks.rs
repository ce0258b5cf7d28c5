//! Whether the server runs. It is sent a packet of an unknown version, which any QUIC server
//! answers and keeps nothing for (RFC 9000 §6.1).
//!
//! Two more are sent joined, and phones' datagrams are joined only while both of those are answered.
//! Envoy asks the kernel for joined datagrams, but by default does not take them apart.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use homing_fleet::Time;
use homing_fleet::worker::Leg;
use homing_route::MIN_INITIAL_LEN;

const PORT: u16 = 49152;
const GAP: Duration = Duration::from_millis(100);
/// The server is down once so many are unanswered. A pause of the sidecar itself sends none.
const PATIENCE: u8 = 5;

/// A version that is kept for this use, and two IDs of eight bytes.
pub const PACKET: [u8; MIN_INITIAL_LEN] = {
    let mut packet = [8; MIN_INITIAL_LEN];
    (packet[0], packet[1], packet[2], packet[3], packet[4]) = (0xc0, 0x1a, 0x2a, 0x3a, 0x4a);
    packet
};

/// Where the checks of this address seem to come from. No phone has it (RFC 7600, RFC 6666).
pub fn checker(public: SocketAddr) -> IpAddr {
    match public {
        SocketAddr::V4(_) => Ipv4Addr::new(192, 0, 0, 8).into(),
        SocketAddr::V6(_) => Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 8).into(),
    }
}

pub struct Checks {
    addresses: Vec<Address>,
    /// Each pair comes from another port, so that two late answers cannot pass for a pair's.
    round: u8,
    pub next: Time,
}

struct Address {
    public: SocketAddr,
    /// How many checks it has had since it last answered, and since it last answered both of a pair.
    unanswered: u8,
    unpaired: u8,
    /// To this round's pair.
    answers: usize,
}

impl Checks {
    pub fn new(publics: &[SocketAddr]) -> Self {
        Self {
            addresses: publics.iter().map(|it| Address::down(*it)).collect(),
            round: 0,
            next: Time::ZERO,
        }
    }

    /// Gives `send` the checks that are due, each with how many packets to send joined.
    pub fn run(&mut self, now: Time, mut send: impl FnMut(Leg, usize)) {
        if now < self.next {
            return;
        }
        (self.next, self.round) = (now + GAP, self.round.wrapping_add(1));
        for it in &mut self.addresses {
            it.unanswered = it.unanswered.saturating_add(1);
            (it.unpaired, it.answers) = (it.unpaired.saturating_add(1), 0);
            for (port, count) in [(PORT, 1), (pair_port(self.round), 2)] {
                let (client, public) = ((checker(it.public), port).into(), it.public);
                send(
                    Leg {
                        client,
                        public,
                        ecn: 0,
                    },
                    count,
                );
            }
        }
    }

    /// The server has sent this many answers to the checker.
    pub fn hear(&mut self, leg: Leg, answers: usize) {
        for it in self
            .addresses
            .iter_mut()
            .filter(|it| it.public == leg.public)
        {
            it.unanswered = 0;
            it.answers += answers * usize::from(leg.client.port() == pair_port(self.round));
            it.unpaired *= u8::from(it.answers < 2);
        }
    }

    pub fn hear_of_closed_port(&mut self, public: SocketAddr) {
        for it in self.addresses.iter_mut().filter(|it| it.public == public) {
            *it = Address::down(public);
        }
    }

    pub fn is_down(&self) -> bool {
        self.addresses.iter().any(|it| it.unanswered >= PATIENCE)
    }

    pub fn takes_runs(&self) -> bool {
        self.addresses.iter().all(|it| it.unpaired < PATIENCE)
    }
}

impl Address {
    fn down(public: SocketAddr) -> Self {
        Self {
            public,
            unanswered: PATIENCE,
            unpaired: PATIENCE,
            answers: 0,
        }
    }
}

fn pair_port(round: u8) -> u16 {
    PORT + 1 + u16::from(round)
}

#[test]
fn a_server_is_up_and_takes_runs_as_far_as_each_of_its_addresses_answers() {
    let publics = ["203.0.113.7:443", "[2001:db8::7]:443"].map(|it| it.parse().unwrap());
    let (mut checks, mut now) = (Checks::new(&publics), Time::ZERO);
    assert!(checks.is_down() && !checks.takes_runs());
    // How many packets of each check the second address answers, and for how many rounds.
    for (most, rounds, expected) in [
        (1, 9, (false, false)),
        (2, 1, (false, true)),
        (0, PATIENCE - 1, (false, true)),
        (1, 1, (false, false)),
        (0, PATIENCE, (true, false)),
    ] {
        for _ in 0..rounds {
            let mut sent = Vec::new();
            now += 100 * GAP;
            checks.run(now, |leg, count| sent.push((leg, count)));
            for (leg, count) in sent {
                let answers = if leg.public == publics[0] {
                    count
                } else {
                    count.min(most)
                };
                (0..answers).for_each(|_| checks.hear(leg, 1));
            }
        }
        assert_eq!((checks.is_down(), checks.takes_runs()), expected);
    }
}
