//! Replies that come to a balancer which lacks their public address.
//!
//! A worker answers through the balancer that delivered, and that may be a relay. A phone discards a
//! reply from any other address than the one that it sent to, so the relay passes the reply back.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use homing_quic::Time;
use rustc_hash::FxHashMap;

use super::Balancer;
use crate::timing::MEMORY;

/// Anyone inside the network can replay a relayed packet, so few are believed.
pub(super) const MAX_RELAYED: usize = 256;

/// What a packet shows of the public address that it was sent to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Public {
    /// It was taken for other balancers' alone, and a phone has reached this one there.
    Own(SocketAddr),
    /// The balancer that has asked this one to relay the packet has it.
    Relayed { public: SocketAddr, by: SocketAddr },
}

#[derive(Default)]
pub(super) struct WaysOut {
    /// The public addresses that only other balancers have, and one balancer for each.
    pub elsewhere: FxHashMap<SocketAddr, SocketAddr>,
    /// Other balancers' addresses that phones have reached this one at too, as when an address moves.
    gained: BTreeSet<SocketAddr>,
    /// For whom it has relayed packets to each address, and at which tick it last did. A balancer
    /// that exchanges no heartbeats has no other way to say which addresses are its own.
    relayed: BTreeMap<SocketAddr, (SocketAddr, Time)>,
    last_tick: Time,
}

impl WaysOut {
    /// True if the view is now out of date.
    pub fn gain(&mut self, sighting: Public) -> bool {
        match sighting {
            Public::Own(public) => {
                self.elsewhere.remove(&public).is_some() && self.gained.insert(public)
            }
            Public::Relayed { public, by } => {
                if self.relayed.len() < MAX_RELAYED || self.relayed.contains_key(&public) {
                    self.relayed.insert(public, (by, self.last_tick));
                }
                false
            }
        }
    }
}

impl Balancer {
    pub(super) fn find_ways_out(&mut self, now: Time) {
        let ways = &mut self.ways_out;
        ways.last_tick = now;
        ways.relayed.retain(|_, (_, at)| now - *at < MEMORY);
        let own = &self.config.publics;
        // One that names no address is taken to have all.
        if own.is_empty() {
            return;
        }
        // The last of several wins. One that is not heard may still forward.
        let mut peers: Vec<_> = self.peers.iter().collect();
        peers.sort_by_key(|(_, peer)| (peer.is_heard(now), !peer.has_drained(now)));
        let declared = (peers.into_iter())
            .flat_map(|(address, peer)| peer.publics.iter().map(move |it| (*it, address)));
        let relayed = ways.relayed.iter().map(|(public, (by, _))| (*public, *by));
        let mut elsewhere: FxHashMap<_, _> = (relayed.chain(declared))
            .filter(|(public, _)| !own.contains(public))
            .collect();
        ways.gained.retain(|it| elsewhere.remove(it).is_some());
        self.changed |= elsewhere != ways.elsewhere;
        ways.elsewhere = elsewhere;
    }
}
