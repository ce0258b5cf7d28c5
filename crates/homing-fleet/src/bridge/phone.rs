//! One TCP connection of a bridge.
//!
//! A bridge cannot read a session, but it sees whether a backend answers. That alone tells a phone
//! from a client that is silent or sends junk, and a working balancer from one that loses datagrams.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::Time;
use homing_route::tunnel::{HEADER_LEN, Header, Kind};
use rustc_hash::FxBuildHasher;

use super::{Reply, View};

/// A connection has this long from its accept until a backend's first answer.
pub const OPENING: Duration = Duration::from_secs(10);
/// The same between answers. A phone asks for one at least every 25 s.
const IDLE: Duration = Duration::from_secs(75);
/// The messages that may go unanswered at first: more than a phone's handshakes repeat in `OPENING`.
const FIRST_CREDIT: u32 = 256;
/// The same after each answer: more than a session's largest window.
const CREDIT: u32 = 16_384;
/// Datagrams that have gone unanswered for this long are followed through the next balancer.
const PATIENCE: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub struct Phone {
    header: Header,
    /// The balancer in use, and its place in the view.
    balancer: (Option<SocketAddr>, usize),
    unanswered_since: Time,
    credit: u32,
    expires: Time,
    is_told_to_move: bool,
}

/// What a connection's time has come for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    /// Send the text `drain`.
    Drain,
    Close,
}

/// The client has sent too much that nothing answers. Close its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flooding;

impl Phone {
    /// `socket` is the bridge's address that replies come to. No two of its connections may have one `client`.
    pub fn new(accepted: Time, client: SocketAddr, socket: SocketAddr) -> Self {
        Self {
            header: Header {
                kind: Kind::FromBridge,
                bridged: true,
                client,
                public: socket,
                ..Header::control(0)
            },
            balancer: (None, 0),
            unanswered_since: Time::NEVER,
            credit: FIRST_CREDIT,
            expires: accepted + OPENING,
            is_told_to_move: false,
        }
    }

    pub fn client(&self) -> SocketAddr {
        self.header.client
    }

    /// Call for every message from the phone, whether or not it is a datagram.
    #[inline]
    pub fn on_message(&mut self) -> Result<(), Flooding> {
        self.credit = self.credit.checked_sub(1).ok_or(Flooding)?;
        Ok(())
    }

    /// The balancer to send a datagram to, and the bytes to put in front of it. `None` until one has answered the bridge,
    /// and for a handshake while none can be trusted with it.
    #[inline]
    pub fn forward(
        &mut self,
        now: Time,
        view: &View,
        datagram: &[u8],
    ) -> Option<(SocketAddr, [u8; HEADER_LEN])> {
        if !view.may_place && matches!(datagram, [0x80..=0xff, ..]) {
            return None;
        }
        let (current, place) = &mut self.balancer;
        if view.balancers.get(*place) != current.as_ref() || current.is_none() {
            let kept = view.balancers.iter().position(|it| Some(*it) == *current);
            *place =
                kept.or(usize::from(lot(self.header.client)).checked_rem(view.balancers.len()))?;
        }
        if now - self.unanswered_since >= PATIENCE {
            (*place, self.unanswered_since) = ((*place + 1) % view.balancers.len(), now);
        }
        self.unanswered_since = self.unanswered_since.min(now);
        let to = *current.insert(view.balancers[*place]);
        Some((to, self.header.seal(&view.keys.current, datagram)))
    }

    #[inline]
    pub fn on_reply(&mut self, now: Time, reply: &Reply<'_>) {
        if reply.is_from_backend {
            (self.unanswered_since, self.credit, self.expires) = (Time::NEVER, CREDIT, now + IDLE);
        }
    }

    /// Call about once a second.
    pub fn poll(&mut self, now: Time, view: &View) -> Option<Due> {
        if now >= self.expires {
            return Some(Due::Close);
        }
        let drain = view.drain.filter(|_| !self.is_told_to_move)?;
        let turn = drain.third / (1 << u16::BITS) * lot(self.header.client).into();
        self.is_told_to_move = now >= drain.closes + turn;
        self.is_told_to_move.then_some(Due::Drain)
    }
}

/// Spreads phones evenly.
fn lot(client: SocketAddr) -> u16 {
    FxBuildHasher.hash_one(client) as u16
}
