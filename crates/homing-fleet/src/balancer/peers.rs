//! The other balancers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::Time;

use super::footing::Footing;
use crate::node::Contact;
use crate::timing::{FRESH, MEMORY, MISSING, SILENT_VERDICT};
use crate::{Event, Fingerprint, Report, Role, State};

const MAX_PEERS: usize = 1024;

pub(super) struct Peers {
    own: SocketAddr,
    peers: BTreeMap<SocketAddr, Peer>,
    /// Those heard as of the last tick, which heartbeats pass on.
    heard: Vec<SocketAddr>,
}

#[derive(Default)]
pub(super) struct Peer {
    pub contact: Contact,
    pub report: Option<Report>,
    /// Some public addresses that it can send from.
    pub publics: Vec<SocketAddr>,
    /// When its port was last reported closed, if it has not been heard since.
    pub port_closed: Option<Time>,
    /// It has been reported missing.
    missing: bool,
    /// A worker was silent too when it went missing, so the two may be cut off together.
    with_a_backend: bool,
    /// It has been silent for as long as a dead worker, and has lost its vote.
    written_off: bool,
    added: Time,
}

impl Peer {
    pub fn hear(&mut self, contact: Contact) {
        (self.contact, self.port_closed, self.written_off) = (contact, None, false);
    }

    pub fn is_heard(&self, now: Time) -> bool {
        self.contact.is_heard(now) && !self.has_stopped(now) && !self.has_drained(now)
    }

    /// It said that it was stopping, and has.
    pub fn has_drained(&self, now: Time) -> bool {
        self.report.is_some_and(|report| match report.state {
            State::Draining => !self.contact.is_heard(now) || self.port_closed.is_some(),
            state => state == State::Stopped,
        })
    }

    /// Its port is closed, so it is not running.
    fn has_stopped(&self, now: Time) -> bool {
        self.port_closed.is_some_and(|at| now - at < FRESH)
    }

    /// It no longer counts as part of the fleet, though it is still sent heartbeats for a while.
    pub fn has_left(&self, now: Time) -> bool {
        self.written_off || self.has_drained(now)
    }

    fn last_heard(&self) -> Time {
        self.contact.heard.unwrap_or(self.added)
    }
}

impl Peers {
    pub fn new(own: SocketAddr) -> Self {
        Self {
            own,
            peers: BTreeMap::new(),
            heard: Vec::new(),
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
        (self.peers.values()).all(|peer| peer.contact.is_heard(now) || peer.has_stopped(now))
    }

    /// Whether one that may be running is not known to hold `secret`. A silent one may be forwarding.
    pub fn may_lack(&self, now: Time, secret: Fingerprint) -> bool {
        let mut running =
            (self.peers.values()).filter(|it| !it.has_stopped(now) && !it.has_drained(now));
        running.any(|peer| {
            now - peer.last_heard() < MEMORY
                && peer.report.is_none_or(|it| !it.secrets.holds(secret))
        })
    }

    /// Whether no other is part of the fleet. A seed that has never answered, and is not running
    /// now, is not.
    pub fn is_only_balancer(&self, now: Time) -> bool {
        let never_ran = |peer: &Peer| peer.contact.heard.is_none() && peer.has_stopped(now);
        (self.peers.values()).all(|peer| peer.has_left(now) || never_ran(peer))
    }

    /// Whether the balancer with the lowest address is this one, or is heard.
    pub fn hears_lowest(&self, now: Time) -> bool {
        let lowest = self.iter().find(|(_, peer)| !peer.has_left(now));
        lowest.is_none_or(|(address, peer)| self.own < address || peer.is_heard(now))
    }

    /// The shortest silence of a balancer that may be cut off with a backend.
    pub fn lost_with_a_backend(&self, now: Time) -> Option<Duration> {
        let lost = (self.peers.values())
            .filter(|it| it.missing && it.with_a_backend && !it.has_stopped(now));
        let silences = lost.map(|peer| now - peer.last_heard());
        silences.filter(|it| (MISSING..MEMORY).contains(it)).min()
    }

    /// Those that have ever answered.
    pub fn proven(&self) -> Vec<SocketAddr> {
        let proven = self.iter().filter(|(_, peer)| peer.report.is_some());
        proven.map(|(address, _)| address).collect()
    }

    pub fn any_ever_heard(&self, now: Time) -> bool {
        self.peers
            .values()
            .any(|peer| peer.report.is_some() && !peer.has_left(now))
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

    /// Gives an event for each that has just gone missing or come back.
    pub fn tick(
        &mut self,
        now: Time,
        footing: &Footing,
        a_worker_is_silent: bool,
        seeds: &[SocketAddr],
    ) -> Vec<Event> {
        let mut events = Vec::new();
        self.peers.retain(|&address, peer| {
            let last = peer.last_heard();
            let watched = footing.judging_since.map(|since| now - since.max(last));
            peer.written_off |= watched >= Some(SILENT_VERDICT);
            if peer.is_heard(now) && std::mem::take(&mut peer.missing) {
                events.push(Event::BalancerBack(address));
            } else if !peer.missing
                && peer.report.is_some()
                && !peer.has_drained(now)
                && (now - last.max(footing.woke) >= MISSING || peer.has_stopped(now))
            {
                (peer.missing, peer.with_a_backend) = (true, a_worker_is_silent);
                events.push(Event::BalancerMissing(address));
            }
            !peer.has_left(now) || now - last < MEMORY || seeds.contains(&address)
        });
        let heard = self.iter().filter(|(_, peer)| peer.is_heard(now));
        self.heard = heard.map(|(address, _)| address).collect();
        events
    }
}
