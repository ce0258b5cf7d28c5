//! Looking behind other balancers for a worker whose port was reported closed.

use std::net::{SocketAddr, SocketAddrV4};

use homing_quic::Time;
use homing_route::tunnel::{Header, Kind};

use super::Balancer;
use crate::probe::Probe;

/// How many balancers are tried at each inquiry.
const TRIED: usize = 3;

impl Balancer {
    /// Probes each of `closed` through the balancers that have gone longest without answering:
    /// directly, and by way of a `helper`, since the fault may lie between the two balancers.
    pub(super) fn probe(
        &mut self,
        now: Time,
        closed: &[SocketAddrV4],
        helper: Option<SocketAddrV4>,
    ) {
        let mut peers: Vec<_> = self
            .peers
            .iter()
            .filter(|(_, it)| !it.has_drained(now))
            .collect();
        peers.sort_by_key(|(_, peer)| (peer.has_left(now), peer.contact.reached));
        let expand = |worker| self.config.range.expand(worker);
        let ways = peers.iter().take(TRIED).flat_map(|&(peer, _)| {
            std::iter::once(vec![peer]).chain(helper.map(|helper| vec![expand(helper), peer]))
        });
        for way in ways {
            for &worker in closed {
                let path: Vec<SocketAddr> =
                    [&[self.node.address], &way[..], &[expand(worker)]].concat();
                let probe = Probe::new(self.node.stamp(now), path).seal(&self.node.keys);
                self.node.queue(way[0], probe);
            }
        }
    }

    /// A probe that has come home shows that its worker has run since it left.
    pub(super) fn hear_probe(&mut self, now: Time, datagram: &[u8]) {
        if let Ok((header, payload)) = Header::open(&self.node.keys.tunnel, datagram)
            && let (Kind::Probe, Some(probe)) = (header.kind, Probe::parse(payload))
            && probe.is_home()
            && probe.stamp.run == self.node.stamp(now).run
            && let [_, way @ .., worker] = &probe.path[..]
            && let Some(worker) = self.config.range.compress(*worker)
            && let Some(doubt) =
                (self.members.by_address.get_mut(&worker)).and_then(|it| it.doubt.as_mut())
        {
            let sent = Time::from_micros(probe.stamp.micros);
            // Phones' packets are relayed through one balancer, and never through a worker.
            match way {
                [relay] => self.changed |= doubt.heard_by(now, *relay, sent),
                _ => doubt.ran_at(sent),
            }
        }
    }
}
