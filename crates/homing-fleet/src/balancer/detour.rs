//! Looking for a worker behind other balancers, which may forward for it and be unable to say so.

use std::net::{SocketAddr, SocketAddrV4};

use homing_quic::Time;
use rand_chacha::rand_core::RngCore;

use super::Balancer;
use crate::probe::Probe;
use crate::timing::SUSPECT_AFTER;

/// Balancers tried at each inquiry. Over 60 have had a turn before silence brings a verdict.
const TRIED_AT_ONCE: usize = 3;

impl Balancer {
    /// Probes each suspect through some other balancers: directly, and by way of a worker that is
    /// heard, since the fault may lie between the two balancers.
    pub(super) fn probe(&mut self, now: Time, suspects: &[SocketAddrV4]) {
        let (heard, balancers) = (self.heard_workers(), self.peers.silent_first(now));
        for &worker in suspects {
            let member = self.members.by_address.get_mut(&worker);
            let Some(doubt) = member.and_then(|member| member.doubt.as_mut()) else {
                continue;
            };
            // Straight there too: a worker that gets no heartbeats may still get phones' packets.
            let mut ways = vec![Vec::new()];
            ways.extend(doubt.relay.map(|(relay, _)| vec![relay]));
            ways.extend(doubt.detour.clone());
            ways.dedup();
            let searching =
                doubt.relay.is_none() || doubt.relay_is_quiet(now) || doubt.port_closed.is_some();
            for _ in 0..TRIED_AT_ONCE.min(balancers.len() * usize::from(searching)) {
                let balancer = balancers[doubt.tried % balancers.len()];
                doubt.tried += 1;
                let pick = self.node.rng.next_u32() as usize % heard.len().max(1);
                let helper = heard.get(pick).map(|&it| self.config.range.expand(it));
                ways.push(vec![balancer]);
                ways.extend(helper.map(|helper| vec![helper, balancer]));
            }
            for way in ways {
                self.send_probe(now, &way, worker);
            }
        }
    }

    pub(super) fn send_probe(&mut self, now: Time, way: &[SocketAddr], worker: SocketAddrV4) {
        let ends = [self.node.address, self.config.range.expand(worker)];
        let probe = Probe::new(self.node.stamp(now), [&ends[..1], way, &ends[1..]].concat());
        self.node.queue(probe.path[1], probe.seal(&self.node.keys));
    }

    pub(super) fn hear_probe(&mut self, now: Time, probe: &Probe) {
        let (Some(sent), [_, way @ .., worker]) = (self.node.read(probe.stamp), &probe.path[..])
        else {
            return;
        };
        let (Some(worker), true) = (self.config.range.compress(*worker), probe.is_home()) else {
            return;
        };
        // Phones' packets are relayed through one balancer, and never through a worker.
        let relay = match way {
            [balancer] => Some(*balancer),
            _ => None,
        };
        self.heard_elsewhere(now, worker, relay, now - sent);
        let member = self.members.by_address.get_mut(&worker);
        if let Some(doubt) = member.and_then(|member| member.doubt.as_mut())
            && !way.is_empty()
            && (relay.is_some() || doubt.relay.is_none())
            && now - sent < SUSPECT_AFTER
        {
            doubt.detour = Some(way.to_vec());
        }
    }

    pub(super) fn heard_workers(&self) -> Vec<SocketAddrV4> {
        let members = self.members.by_address.iter();
        let heard = members.filter(|(_, member)| member.is_heard());
        heard.map(|(worker, _)| *worker).collect()
    }
}
