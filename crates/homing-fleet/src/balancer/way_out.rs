//! Replies that come to a balancer which lacks their public address.
//!
//! A worker answers through the balancer that delivered, and that may be a relay. A phone discards a
//! reply from any other address than the one that it sent to, so the relay passes the reply back.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use homing_quic::Time;
use rustc_hash::FxHashMap;

use super::Balancer;
use crate::timing::{MEMORY, UNHEARD};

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

/// The balancer that has a public address, or is one relay nearer to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct WayOut {
    pub by: SocketAddr,
    /// It has lately said so, or sent a packet for that address.
    pub is_fresh: bool,
}

#[derive(Default)]
pub(super) struct WaysOut {
    /// The public addresses that only other balancers have, and one balancer for each.
    pub elsewhere: FxHashMap<SocketAddr, WayOut>,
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
                // The first to relay is nearest to the address, so following each one's first leads there.
                let gives_way =
                    |&(first, at): &(_, Time)| first == by || self.last_tick - at >= UNHEARD;
                if (self.relayed.get(&public)).map_or(self.relayed.len() < MAX_RELAYED, gives_way) {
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
        let relayed = (ways.relayed.iter())
            .map(|(public, &(by, at))| (now - at < UNHEARD, false, *public, by));
        let declared = self.peers.iter().flat_map(|(by, peer)| {
            (peer.publics.iter())
                .map(move |it| (peer.is_heard(now), !peer.has_drained(now), *it, by))
        });
        let mut all: Vec<_> = relayed
            .chain(declared)
            .filter(|it| !own.contains(&it.2))
            .collect();
        all.sort_by_key(|&(is_fresh, is_owner, ..)| (is_fresh, is_owner));
        let mut elsewhere: FxHashMap<_, _> = (all.into_iter())
            .map(|(is_fresh, _, public, by)| (public, WayOut { by, is_fresh }))
            .collect();
        ways.gained.retain(|it| elsewhere.remove(it).is_some());
        self.changed |= elsewhere != ways.elsewhere;
        ways.elsewhere = elsewhere;
    }
}
