//! Has the kernel turn phones away from a worker that is past its capacity.
//!
//! The governor stops uploads well before this acts. What is left to shed is first packets that the
//! lobby has no time for, and at last some phones' moves and messages, so that the others' are
//! answered while their senders still wait.

use std::time::Duration;

use homing_quic::Time;
use homing_udp::{Class, Framing, Shedding, Sieve, Socket};

/// The wait in the socket that it aims at. The governor has stopped uploads by then.
const TARGET: Duration = Duration::from_millis(40);
/// Past its capacity, a worker drops what has waited this long. Its sender has repeated it already.
const STALE: Duration = Duration::from_millis(150);
const PERIOD: Duration = Duration::from_millis(50);
/// What the share of newcomers is multiplied by in each period: while the lobby is backed up, and
/// while it is not.
const NARROWING: f32 = 0.8;
const WIDENING: f32 = 1.15;
/// The share must fall by this factor before it counts, so that a short rush changes nothing.
const SLACK: f32 = 2.0;
const LEAST_NEWCOMERS: f32 = 1.0 / 512.0;

pub(super) struct Shedder {
    shedding: Shedding,
    framing: Framing,
    newcomers: f32,
    next_period: Time,
}

impl Shedder {
    pub fn new(framing: Framing) -> Self {
        Self {
            shedding: Shedding::new(TARGET),
            framing,
            newcomers: 1.0,
            next_period: Time::ZERO,
        }
    }

    /// Whether to serve a datagram that has waited as long as `backlog`.
    #[inline]
    pub fn takes(&mut self, datagram: &[u8], backlog: Duration) -> bool {
        if self.is_stale(backlog) {
            return self.framing.is_between_nodes(datagram);
        }
        let packet = datagram.get(self.framing.packet_at()..);
        self.shedding.took(packet.unwrap_or_default());
        true
    }

    #[inline]
    fn is_stale(&self, backlog: Duration) -> bool {
        backlog > STALE && self.is_sieving()
    }

    /// The least share of senders that the socket takes, of any class.
    pub fn least_share(&self) -> f32 {
        self.shedding.sieve().map_or(1.0, |it| it.least_share())
    }

    pub fn is_sieving(&self) -> bool {
        self.shedding.sieve().is_some()
    }

    /// When to call `review` if no datagram comes.
    pub fn deadline(&self) -> Time {
        self.shedding
            .sieve()
            .map_or(Time::NEVER, |_| self.next_period)
    }

    pub fn review(
        &mut self,
        now: Time,
        socket: &Socket,
        backlog: Duration,
        is_lobby_backed_up: bool,
    ) {
        if now >= self.next_period {
            self.next_period = now + PERIOD;
            let factor = if is_lobby_backed_up {
                NARROWING
            } else {
                WIDENING
            };
            self.newcomers = (self.newcomers * factor).clamp(LEAST_NEWCOMERS, 1.0);
            self.shedding
                .limit_newcomers((self.newcomers * SLACK).min(1.0));
        }
        if !self.is_stale(backlog) && self.shedding.review(now - Time::ZERO, || backlog) {
            // A sieve sees datagrams that arrive joined as one, so they must come singly.
            let sieve = self.shedding.sieve().map(let_backlogs_in);
            // Without its sieve the worker still serves, from a longer queue.
            let _ = socket.set_joining(sieve.is_none());
            let _ = match sieve {
                Some(sieve) => socket.set_sieve(&sieve, self.framing),
                None => socket.remove_sieve(),
            };
        }
    }
}

/// Uploads have stopped, so most full packets hold small messages that have piled up. Shutting
/// those out would leave their senders probing for ever.
fn let_backlogs_in(mut sieve: Sieve) -> Sieve {
    let small = sieve.shares[Class::Small as usize];
    let bulk = &mut sieve.shares[Class::Bulk as usize];
    *bulk = bulk.max(small / 2.0);
    sieve
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use homing_quic::SERVER_ID_LEN;
    use homing_route::tunnel::{Header, Kind, TunnelKey};
    use homing_udp::Options;

    use super::*;

    /// How many of 200 phones get this packet through a sieve, all by way of one balancer.
    fn let_in(shares: [f32; 3], newcomers: f32, kind: Kind, packet: &[u8]) -> u32 {
        let socket = Socket::bind(([127, 0, 0, 1], 0).into(), Options::default()).unwrap();
        let sieve = Sieve {
            shares,
            start: 0.0,
            newcomers,
        };
        socket.set_sieve(&sieve, Framing::Tunnel).unwrap();
        let balancer = UdpSocket::bind("127.0.0.1:0").unwrap();
        for phone in 0..200 {
            let client = ([198, 51, 100, phone % 20], 5000 + u16::from(phone / 20)).into();
            let header = Header {
                kind,
                client,
                ..Header::control(0)
            };
            let header = header.seal(&TunnelKey::new([1; 16]), packet);
            let datagram = [&header, packet].concat();
            balancer.send_to(&datagram, socket.local_addr()).unwrap();
        }
        200 - socket.kernel_drops().unwrap()
    }

    #[test]
    fn the_sieve_reads_the_tunnels_header() {
        let first = |id_len: usize| [&[0xc0, 0, 0, 0, 1, id_len as u8][..], &[0; 1194]].concat();
        let (small, phone) = ([0x40; 999], Kind::ToBackend);
        assert!((60..140).contains(&let_in([0.5, 0.0, 0.0], 1.0, phone, &small)));
        assert_eq!(let_in([0.0; 3], 0.0, Kind::Control, &small), 200);
        assert_eq!(let_in([1.0, 1.0, 0.0], 1.0, phone, &[0x40; 1000]), 0);
        assert_eq!(let_in([1.0; 3], 0.0, phone, &first(16)), 0);
        assert_eq!(let_in([1.0; 3], 0.0, phone, &first(SERVER_ID_LEN)), 200);
    }
}
