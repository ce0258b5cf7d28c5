//! Replies that come to a balancer which lacks their public address.
//!
//! A worker answers through the balancer that delivered, and that may be a relay. A phone discards a
//! reply from any other address than the one that it sent to, so the relay passes the reply back.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use homing_quic::Time;
use rustc_hash::FxHashMap;

use super::Balancer;

#[derive(Default)]
pub(super) struct WaysOut {
    /// The public addresses that only other balancers have, and one balancer for each.
    pub elsewhere: FxHashMap<SocketAddr, SocketAddr>,
    /// Other balancers' addresses that phones have reached this one at too, as when an address moves.
    gained: BTreeSet<SocketAddr>,
}

impl WaysOut {
    /// True if that is news.
    pub fn gain(&mut self, public: SocketAddr) -> bool {
        self.elsewhere.remove(&public).is_some() && self.gained.insert(public)
    }
}

impl Balancer {
    /// Runs every tick.
    pub(super) fn find_ways_out(&mut self, now: Time) {
        let own = &self.config.publics;
        // One that names no address is taken to have all.
        if own.is_empty() {
            return;
        }
        // The last of several wins. One that is not heard may still forward.
        let mut peers: Vec<_> = self.peers.iter().collect();
        peers.sort_by_key(|(_, peer)| (peer.is_heard(now), !peer.has_left(now)));
        let mut elsewhere: FxHashMap<_, _> = (peers.into_iter())
            .flat_map(|(address, peer)| peer.publics.iter().map(move |it| (*it, address)))
            .filter(|(public, _)| !own.contains(public))
            .collect();
        let ways = &mut self.ways_out;
        ways.gained.retain(|it| elsewhere.remove(it).is_some());
        self.changed |= elsewhere != ways.elsewhere;
        ways.elsewhere = elsewhere;
    }
}
