//! A test of the way that sessions' packets would take to a node, and back. It needs only the packet
//! path of each node on its way, and no state there.
//!
//! A balancer probes a worker whose heartbeat is late, directly and through other balancers. A worker
//! probes a balancer to time the queues between them.

use std::net::SocketAddr;

use homing_quic::Admitted;
use homing_route::tunnel::{HEADER_LEN, Header, Kind};
use serde::{Deserialize, Serialize};

use crate::Shed;
use crate::keys::Keys;
use crate::message::Stamp;

/// Spare bytes in a relayed probe, for eight more relays' addresses.
const ROOM: usize = 8 * 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// How many nodes have passed it on.
    passed: u8,
    /// Its sender's clock. A probe that returns shows that the worker has run since then.
    pub stamp: Stamp,
    /// Its sender, the nodes between, and the node that it is for.
    pub path: Vec<SocketAddr>,
}

/// What a node does with a probe.
pub(crate) enum Hop {
    /// The datagram has been made ready for this address.
    To(SocketAddr),
    /// It has come back to its sender.
    Home,
}

impl Probe {
    pub fn new(stamp: Stamp, path: Vec<SocketAddr>) -> Self {
        Self {
            passed: 0,
            stamp,
            path,
        }
    }

    pub fn seal(&self, keys: &Keys) -> Vec<u8> {
        self.seal_with(keys, Admitted::ALL)
    }

    /// A worker's probe tells its balancer whom it admits, in two bytes, unless that is everyone.
    pub fn seal_with(&self, keys: &Keys, admitted: Admitted) -> Vec<u8> {
        let mut datagram =
            postcard::to_extend(self, vec![0; HEADER_LEN]).expect("plain data always encodes");
        datagram.resize(datagram.len() + ROOM * usize::from(self.path.len() > 2), 0);
        if admitted != Admitted::ALL {
            datagram.extend([admitted.sessions, admitted.newcomers].map(|it| (it * 255.0) as u8));
        }
        datagram.push(Shed::Nothing.code());
        seal_in_place(keys, &mut datagram);
        datagram
    }

    /// `payload` is what follows an authentic probe's header.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        postcard::from_bytes(payload).ok()
    }

    /// A worker's probe on its way to the balancer at `own`, and whom it admits, if that is not everyone.
    pub fn admitted(payload: &[u8], own: SocketAddr) -> Option<(Self, Admitted)> {
        let (probe, &[sessions, newcomers, _]) = postcard::take_from_bytes::<Self>(payload).ok()?
        else {
            return None;
        };
        let [sessions, newcomers] = [sessions, newcomers].map(|it| f32::from(it.max(1)) / 255.0);
        let admitted = Admitted {
            sessions,
            newcomers,
        };
        (probe.passed == 0 && probe.path.get(1..) == Some(&[own])).then_some((probe, admitted))
    }

    /// What the balancer that turned a worker's probe round is shedding.
    pub fn shed(datagram: &[u8]) -> Shed {
        Shed::from_code(datagram.last().copied().unwrap_or_default())
    }

    pub fn is_home(&self) -> bool {
        usize::from(self.passed) + 3 == 2 * self.path.len()
    }

    /// Takes an authentic probe. Only the node that it names turns it round, so a copy sent to another
    /// vouches for nobody. A balancer then writes what it is shedding in the last byte.
    ///
    /// A balancer that has a relay for the probe's node adds that to the path, so no path has a loop.
    pub fn pass_on(
        keys: &Keys,
        own: SocketAddr,
        shed: Option<Shed>,
        relay_for: impl Fn(SocketAddr) -> Option<SocketAddr>,
        datagram: &mut [u8],
    ) -> Option<Hop> {
        let mut probe = Self::parse(&datagram[HEADER_LEN..])?;
        if probe.is_home() {
            return Some(Hop::Home);
        }
        let (turn, reached) = (
            probe.path.len().checked_sub(1)?,
            usize::from(probe.passed) + 1,
        );
        if reached == turn {
            if own != probe.path[turn] {
                return None;
            }
            if let Some(shed) = shed {
                *datagram.last_mut()? = shed.code();
            }
        }
        let next = turn.checked_sub(turn.abs_diff(reached + 1))?;
        if reached + 1 == turn
            && let Some(relay) = relay_for(probe.path[turn]).filter(|it| !probe.path.contains(it))
        {
            probe.path.insert(turn, relay);
        }
        probe.passed = probe.passed.checked_add(1)?;
        postcard::to_slice(&probe, datagram[HEADER_LEN..].split_last_mut()?.1).ok()?;
        seal_in_place(keys, datagram);
        Some(Hop::To(probe.path[next]))
    }
}

fn seal_in_place(keys: &Keys, datagram: &mut [u8]) {
    let header = Header {
        kind: Kind::Probe,
        ..Header::control(keys.epoch())
    };
    header.seal_in_place(&keys.tunnel.current, datagram);
}
