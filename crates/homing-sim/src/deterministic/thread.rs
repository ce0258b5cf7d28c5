//! A balancer's packet thread that is short of CPU, with the product's own rules for shedding.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use homing_route::tunnel::{HEADER_LEN, Header, Kind};
use homing_udp::Shedding;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::machine::Arrival;

/// What comes from other nodes has a socket of its own, which is read first in every turn.
pub(super) const TURN: Duration = Duration::from_millis(10);

pub(super) struct Thread {
    pub shedding: Shedding,
    queue: VecDeque<Queued>,
    random: SmallRng,
}

/// A phone's datagram in the socket.
struct Queued {
    came: Duration,
    leaves: Duration,
    sender: SocketAddr,
    bytes: Vec<u8>,
}

impl Default for Thread {
    fn default() -> Self {
        Self {
            shedding: Shedding::of_balancer(),
            queue: VecDeque::new(),
            random: SmallRng::seed_from_u64(0),
        }
    }
}

impl Thread {
    /// Whether the sieve lets in a datagram that would be forwarded at `leaves`.
    pub fn takes(&mut self, now: Duration, leaves: Duration, arrival: &Arrival) -> bool {
        while let Some(next) = self.queue.pop_front_if(|it| it.leaves <= now) {
            self.shedding.took(&next.bytes, || next.sender.into());
            (self.shedding).review(next.leaves, || next.leaves - next.came);
        }
        if self.queue.is_empty() {
            self.shedding.review(now, Duration::default);
        }
        let (sender, buffer) = match arrival {
            Arrival::FromPhone(sender, buffer) => (*sender, buffer),
            Arrival::FromNode(_, buffer) => match buffer
                .first_chunk()
                .and_then(Header::read_unchecked)
            {
                Some(header) if header.kind == Kind::FromBridge => (header.client.into(), buffer),
                _ => return true,
            },
            _ => return true,
        };
        let bytes = &buffer[HEADER_LEN..];
        let random = self.random.random();
        let is_let_in = self.shedding.lets_in(sender, bytes, random)
            && (matches!(arrival, Arrival::FromPhone(..))
                || !(self.shedding.sieve()).is_some_and(|it| it.tells(sender.into(), bytes)));
        if is_let_in {
            let (came, bytes) = (now, bytes.to_vec());
            self.queue.push_back(Queued {
                came,
                leaves,
                sender,
                bytes,
            });
        }
        is_let_in
    }
}
