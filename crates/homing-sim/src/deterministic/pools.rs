//! Several pools behind the one router, each on a port of its own.
//!
//! Which pool a packet comes to depends on its source, so most moves also take a session to another pool's address.

use std::net::{Ipv6Addr, SocketAddr};

use homing_fleet::Serves;
use homing_quic::SERVER_ID_LEN;
use homing_route::tunnel::{Header, Kind};

use super::machine::{PUBLIC, node_at};
use crate::check::Node;

/// How many there are. With one, no node names an address.
#[derive(Clone, Copy)]
pub(super) struct Pools(pub u16);

impl Pools {
    /// Nodes of each kind are dealt to the pools in turn.
    fn port(self, number: u32) -> u16 {
        PUBLIC.port() + (number % u32::from(self.0.max(1))) as u16
    }

    /// The address that this bridge stands for, or that this backend serves.
    pub fn address(self, number: u32) -> Option<SocketAddr> {
        (self.0 > 1).then(|| (Ipv6Addr::UNSPECIFIED, self.port(number)).into())
    }

    pub fn serves(self, backend: u32) -> Serves {
        Serves::new(self.address(backend)).expect("it is one address, with a port")
    }

    /// Where a packet from `client` reaches a balancer that has the address `public`.
    pub fn dialled(self, public: SocketAddr, client: SocketAddr) -> SocketAddr {
        match client {
            SocketAddr::V4(it) if self.0 > 1 => (
                public.ip(),
                self.port(it.ip().to_bits() ^ u32::from(it.port())),
            )
                .into(),
            _ => public,
        }
    }

    /// If a datagram for this node is a session's first, whether it is for that node's pool.
    pub fn judge(self, receiver: Node, datagram: &[u8]) -> Option<Result<(), String>> {
        let (Node::Backend(backend), 2..) = (receiver, self.0) else {
            return None;
        };
        let (header, packet) = datagram.split_first_chunk()?;
        let header = Header::read_unchecked(header).filter(|it| it.kind == Kind::ToBackend)?;
        if !matches!(packet, [0x80..=0xff, _, _, _, _, len, ..] if usize::from(*len) != SERVER_ID_LEN)
        {
            return None;
        }
        let public = SocketAddr::from(header.public);
        let port = match node_at(public) {
            Some(Node::Bridge(number)) if header.bridged => self.port(number),
            _ => public.port(),
        };
        Some(match port == self.port(backend) {
            true => Ok(()),
            false => Err(format!(
                "{receiver} got a new session for the pool at port {port}"
            )),
        })
    }
}
