//! The other balancers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::Time;

use crate::node::Contact;
use crate::timing::{MEMORY, SILENT_VERDICT, SUSPECT_AFTER};
use crate::{Report, Role, State};

const MAX_PEERS: usize = 1024;
/// A worker knows of any address that a tunnel packet came from, and those can be replayed.
const MAX_RUMOURED: usize = 64;

pub(super) struct Peers {
    own: SocketAddr,
    peers: BTreeMap<SocketAddr, Peer>,
    /// Those heard as of the last tick, which heartbeats pass on.
    heard: Vec<SocketAddr>,
    /// Those that only workers have named, and when one last did. They have no vote.
    rumoured: BTreeMap<SocketAddr, Time>,
}

#[derive(Default)]
pub(super) struct Peer {
    pub contact: Contact,
    pub report: Option<Report>,
    /// Its port was reported closed since it was last heard.
    pub port_closed: bool,
    /// Counted only while this balancer was fit to judge.
    silence: Duration,
    added: Time,
}

impl Peer {
    pub fn hear(&mut self, contact: Contact) {
        (self.contact, self.port_closed, self.silence) = (contact, false, Duration::ZERO);
    }

    pub fn is_heard(&self, now: Time) -> bool {
        let recent = self
            .contact
            .heard
            .is_some_and(|heard| now - heard < SUSPECT_AFTER);
        recent && !self.has_left()
    }

    /// It no longer counts as part of the fleet, though it is still sent heartbeats for a while.
    pub fn has_left(&self) -> bool {
        self.silence >= SILENT_VERDICT
            || self
                .report
                .is_some_and(|report| report.state == State::Stopped)
    }
}

impl Peers {
    pub fn new(own: SocketAddr) -> Self {
        Self {
            own,
            peers: BTreeMap::new(),
            heard: Vec::new(),
            rumoured: BTreeMap::new(),
        }
    }

    /// Whether it is new.
    pub fn add(&mut self, now: Time, address: SocketAddr) -> bool {
        let new = address != self.own
            && self.peers.len() < MAX_PEERS
            && !self.peers.contains_key(&address);
        if new {
            self.peers.entry(address).or_default().added = now;
        }
        new
    }

    pub fn add_rumour(&mut self, now: Time, address: SocketAddr) {
        let has_room = self.rumoured.len() < MAX_RUMOURED || self.rumoured.contains_key(&address);
        if has_room && address != self.own && !self.peers.contains_key(&address) {
            self.rumoured.insert(address, now);
        }
    }

    /// Every balancer that it knows of. Those that are heard come last.
    pub fn silent_first(&self, now: Time) -> Vec<SocketAddr> {
        let mut all: Vec<_> = self
            .peers
            .keys()
            .chain(self.rumoured.keys())
            .copied()
            .collect();
        all.sort_by_key(|address| self.get(*address).is_some_and(|peer| peer.is_heard(now)));
        all
    }

    pub fn get(&self, address: SocketAddr) -> Option<&Peer> {
        self.peers.get(&address)
    }

    pub fn get_mut(&mut self, address: SocketAddr) -> Option<&mut Peer> {
        self.peers.get_mut(&address)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SocketAddr, &Peer)> {
        self.peers.iter().map(|(address, peer)| (*address, peer))
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.peers.keys().copied().collect()
    }

    /// Whether each is heard, or is known not to be running.
    pub fn are_all_accounted_for(&self, now: Time) -> bool {
        let stopped = |peer: &Peer| peer.report.is_some_and(|it| it.state == State::Stopped);
        let mut peers = self.peers.values();
        self.rumoured.is_empty()
            && peers.all(|peer| peer.is_heard(now) || peer.port_closed || stopped(peer))
    }

    /// Those that have ever answered.
    pub fn proven(&self) -> Vec<SocketAddr> {
        let proven = self.iter().filter(|(_, peer)| peer.report.is_some());
        proven.map(|(address, _)| address).collect()
    }

    pub fn any_ever_heard(&self) -> bool {
        self.peers
            .values()
            .any(|peer| peer.report.is_some() && !peer.has_left())
    }

    /// The most workers that any ready balancer hears.
    pub fn most_workers(&self) -> Option<u32> {
        let reports = self.peers.values().filter_map(|peer| peer.report);
        reports
            .filter_map(|report| match (report.state, report.role) {
                (State::Ready, Role::Balancer { workers }) => Some(workers),
                _ => None,
            })
            .max()
    }

    /// Up to `count` of those heard, from a place that `random` picks.
    pub fn sample(&self, count: usize, random: u32) -> Vec<SocketAddr> {
        let (before, after) = self
            .heard
            .split_at(random as usize % self.heard.len().max(1));
        after.iter().chain(before).take(count).copied().collect()
    }

    /// `judged` is the time since the last tick for which this balancer was fit to judge.
    pub fn tick(&mut self, now: Time, judged: Duration, seeds: &[SocketAddr]) {
        self.peers.retain(|address, peer| {
            peer.silence += judged;
            let last = peer.contact.heard.unwrap_or(peer.added);
            !peer.has_left() || now - last < MEMORY || seeds.contains(address)
        });
        (self.rumoured)
            .retain(|address, named| now - *named < MEMORY && !self.peers.contains_key(address));
        let heard = self.iter().filter(|(_, peer)| peer.is_heard(now));
        self.heard = heard.map(|(address, _)| address).collect();
    }
}
