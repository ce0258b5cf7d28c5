//! The other balancers. Their addresses are places to try, and never make or stand for a quorum.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use homing_quic::Time;

use super::offer::PeerOffers;
use crate::node::Contact;
use crate::timing::{MEMORY, UNHEARD};
use crate::{Event, Region, Report, Role, State};

const MAX_PEERS: usize = 1024;

pub(super) struct Peers {
    own: SocketAddr,
    peers: BTreeMap<SocketAddr, Peer>,
    /// Those heard as of the last tick, in order.
    pub heard: Vec<SocketAddr>,
    /// The others that may be running, and so may forward a probe. A closed port may be a firewall.
    pub unheard: Vec<SocketAddr>,
}

#[derive(Default)]
pub(super) struct Peer {
    pub contact: Contact,
    pub report: Option<Report>,
    /// Some public addresses that it can send from.
    pub publics: Vec<SocketAddr>,
    pub offers: PeerOffers,
    pub region: Option<Region>,
    /// The latest report of its closed port, if it has not been heard since.
    pub closed: Option<Time>,
    /// It has been reported missing.
    is_missing: bool,
    added: Time,
}

impl Peer {
    pub fn is_heard(&self, now: Time) -> bool {
        self.contact.is_heard(now)
            && self.closed.is_none()
            && self.report.is_none_or(|it| it.state != State::Stopped)
    }

    /// It said that it was stopping, and is no longer heard.
    pub fn has_drained(&self, now: Time) -> bool {
        self.report.is_some_and(|it| it.state.is_leaving()) && !self.is_heard(now)
    }
}

impl Peers {
    pub fn new(own: SocketAddr) -> Self {
        Self {
            own,
            peers: BTreeMap::new(),
            heard: Vec::new(),
            unheard: Vec::new(),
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

    /// The reports of those that are heard and fit.
    pub fn fit_reports(&self) -> impl Iterator<Item = Report> {
        let heard = self.heard.iter().filter_map(|it| self.get(*it)?.report);
        heard.filter(|it| it.state.is_fit())
    }

    /// The most workers that any of those hears.
    pub fn most_workers(&self) -> Option<u32> {
        let workers = |it: Report| match it.role {
            Role::Balancer { workers, .. } => Some(workers),
            _ => None,
        };
        self.fit_reports().filter_map(workers).max()
    }

    /// Up to `count` of those heard, from a place that `random` picks.
    pub fn sample(&self, count: usize, random: u32) -> Vec<SocketAddr> {
        in_turn(&self.heard, random).take(count).collect()
    }

    /// Those that have answered, and have not drained.
    pub fn to_remember(&self, now: Time) -> Vec<SocketAddr> {
        let kept = self
            .iter()
            .filter(|(_, it)| it.report.is_some() && !it.has_drained(now));
        kept.map(|(address, _)| address).collect()
    }

    /// Gives whether `heard` has changed. One is not missed until this balancer has been awake for a while.
    /// A silent one is forgotten unless it `is_kept`.
    pub fn tick(
        &mut self,
        now: Time,
        woke: Time,
        is_kept: impl Fn(&SocketAddr) -> bool,
        mut emit: impl FnMut(Event),
    ) -> bool {
        let before = std::mem::take(&mut self.heard);
        self.unheard.clear();
        self.peers.retain(|&address, peer| {
            if peer.is_heard(now) {
                self.heard.push(address);
                if std::mem::take(&mut peer.is_missing) {
                    emit(Event::BalancerBack(address));
                }
                return true;
            }
            if peer.report.is_some()
                && !peer.has_drained(now)
                && now - woke >= UNHEARD
                && !std::mem::replace(&mut peer.is_missing, true)
            {
                emit(Event::BalancerMissing(address));
            }
            let stays =
                now - peer.contact.heard.unwrap_or(peer.added) < MEMORY || is_kept(&address);
            self.unheard.extend(
                (stays && !(peer.closed.is_some() && peer.has_drained(now))).then_some(address),
            );
            stays
        });
        before != self.heard
    }
}

/// All of `list`, from a place that `random` picks.
pub(super) fn in_turn<T: Copy>(list: &[T], random: u32) -> impl Iterator<Item = T> {
    let (before, after) = list.split_at(random as usize % list.len().max(1));
    after.iter().chain(before).copied()
}
