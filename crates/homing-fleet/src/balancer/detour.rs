//! Probes: looking behind other balancers for a worker in doubt, and testing the way to one whose
//! heartbeats are lost.

use std::net::{SocketAddr, SocketAddrV4};

use homing_quic::Time;
use homing_route::tunnel::{Header, Kind};
use rand_chacha::rand_core::RngCore;

use super::{Balancer, TICK};
use crate::probe::Probe;
use crate::timing::{OVERDUE, UNHEARD};

/// How many balancers are tried at each inquiry.
const TRIED: usize = 3;

impl Balancer {
    /// Probes `worker` through balancers that may reach it and cannot say so. Each is tried directly
    /// and by way of one of the `helpers`, since the fault may lie between the two balancers.
    pub(super) fn probe(&mut self, now: Time, worker: SocketAddrV4, helpers: &[SocketAddrV4]) {
        let closed = self.members.by_address[&worker].port_closed().is_some();
        let mut peers: Vec<_> = (self.peers.iter())
            .filter(|(_, it)| closed || !it.is_heard(now))
            .collect();
        let random = self.node.rng.next_u32() as usize;
        if closed {
            // The verdict would come before a balancer that has just fallen silent counts as unheard.
            peers.sort_by_key(|(_, peer)| (peer.has_left(now), peer.contact.reached));
        } else if let Some(first) = random.checked_rem(peers.len()) {
            peers.rotate_left(first);
        }
        let expand = |worker| self.config.range.expand(worker);
        let helper = (random >> 12).checked_rem(helpers.len());
        for &(peer, _) in peers.iter().take(TRIED) {
            let round_about = helper.map(|it| vec![expand(helpers[it]), peer]);
            for way in std::iter::once(vec![peer]).chain(round_about) {
                let path = [&[self.node.address], &way[..], &[expand(worker)]].concat();
                let probe = Probe::new(self.node.stamp(now), path).seal(&self.node.keys);
                self.node.queue(way[0], probe);
            }
        }
    }

    /// A packet that was `seen` then shows that `worker` runs, but not that packets reach it. Without
    /// heartbeats, only a probe shows that.
    pub(super) fn take_sign_of_life(&mut self, now: Time, worker: SocketAddrV4, seen: Time) {
        let member = self.members.by_address.entry(worker).or_default();
        // A worker's last packets are collected after its goodbye.
        let has_left = member.report.is_none() && member.contact.heard >= Some(seen);
        if has_left || member.is_deaf(now) || member.port_closed() >= Some(seen) {
            return;
        }
        let reached = member.contact.heard.max(member.answered_probe);
        if reached.is_some_and(|at| now - at < UNHEARD) {
            self.changed |= member.hear(seen);
        } else if let Some(doubt) = &mut member.doubt {
            doubt.ran_at(seen);
        }
        if reached.is_none_or(|at| now - at >= OVERDUE)
            && member.probed.is_none_or(|at| now - at >= TICK)
        {
            member.probed = Some(now);
            let to = self.config.range.expand(worker);
            let probe = Probe::new(self.node.stamp(now), vec![self.node.address, to]);
            self.node.queue(to, probe.seal(&self.node.keys));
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
        {
            let sent = Time::from_micros(probe.stamp.micros);
            if way.is_empty() {
                let member = self.members.by_address.entry(worker).or_default();
                // A replay is no news.
                if now - sent < UNHEARD && member.answered_probe < Some(sent) {
                    member.answered_probe = Some(sent);
                    self.take_sign_of_life(now, worker, sent);
                }
            } else {
                self.hear_detour(now, worker, way, sent);
            }
        }
    }

    fn hear_detour(&mut self, now: Time, worker: SocketAddrV4, way: &[SocketAddr], sent: Time) {
        if let Some(member) = self.members.by_address.get_mut(&worker)
            && let Some(doubt) = &mut member.doubt
        {
            // Phones' packets are relayed through one balancer, and never through a worker.
            match way {
                [relay] => self.changed |= doubt.heard_by(now, *relay, sent),
                _ => {
                    doubt.ran_at(sent);
                    doubt.note_roundabout(sent);
                }
            }
            // No balancer may be hearing which keys this worker needs.
            if let Some(report) = member.report {
                self.hold_key(report, sent);
            }
        }
    }
}
