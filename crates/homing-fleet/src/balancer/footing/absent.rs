//! The votes of nodes that were lost in silence. They may be running beyond a cut, where they count,
//! so they count as silent here. They lapse after ten minutes, but never while a balancer is lost too.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use homing_quic::Time;

use super::{ROUNDING, VOTE, share};
use crate::balancer::members::Members;
use crate::balancer::peers::Peers;
use crate::roll::Names;
use crate::timing::MEMORY;

#[derive(Default)]
pub struct Absent {
    /// The votes of the workers that were declared dead, and when.
    given_up: BTreeMap<SocketAddrV4, (u64, Time)>,
    unseen: Option<Unseen>,
}

/// The nodes that were in the count when this balancer started, and that it has never heard.
/// Backends and balancers are kept apart, so that neither passes for the other.
struct Unseen {
    backends: Shortfall,
    balancers: Shortfall,
    /// Some of their workers, which are known when they come.
    workers: BTreeSet<SocketAddrV4>,
    /// The balancers in that count whose addresses were not known here.
    names: Option<Names>,
    since: Time,
}

/// The votes that the nodes of one role lack, `of` those that they had in a count.
pub struct Shortfall {
    votes: u64,
    of: u64,
}

impl Shortfall {
    pub fn new(known: u64, of: u64) -> Self {
        let mut all = Self { votes: of, of };
        all.reduce(known);
        all
    }

    fn reduce(&mut self, votes: u64) {
        let left = self.votes.saturating_sub(votes);
        self.votes = if left < ROUNDING { 0 } else { left };
    }

    /// As the `known` votes grow back to the count, the missing ones are taken to have come.
    fn fill(&mut self, known: u64) {
        self.reduce((known + self.votes).saturating_sub(self.of));
    }
}

impl Absent {
    pub fn give_up(&mut self, now: Time, worker: SocketAddrV4, vote: u64) {
        self.given_up.insert(worker, (vote, now));
    }

    /// These votes of the count that this balancer was told have not shown themselves.
    pub fn inherit(
        &mut self,
        now: Time,
        backends: Shortfall,
        balancers: Shortfall,
        workers: BTreeSet<SocketAddrV4>,
        names: Option<Names>,
    ) {
        self.unseen = Some(Unseen {
            backends,
            balancers,
            workers,
            names,
            since: now,
        });
    }

    pub fn has_a_balancer(&self) -> bool {
        self.unseen.as_ref().is_some_and(|it| it.names.is_some())
    }

    pub fn has_a_backend(&self) -> bool {
        self.backend_votes() > 0
    }

    pub fn includes(&self, worker: SocketAddrV4) -> bool {
        self.given_up.contains_key(&worker)
    }

    pub fn votes(&self) -> u64 {
        self.backend_votes() + self.unseen.as_ref().map_or(0, |it| it.balancers.votes)
    }

    pub fn backend_votes(&self) -> u64 {
        self.given_up_votes() + self.unseen.as_ref().map_or(0, |it| it.backends.votes)
    }

    /// The votes of the balancers that are unknown here, and their names. They stay in the count
    /// while they may be serving an absent backend, so that a successor misses them too.
    pub fn balancers_to_pass_on(&self) -> Option<(u64, Names)> {
        let unseen = self.unseen.as_ref().filter(|_| self.has_a_backend())?;
        Some((unseen.balancers.votes, unseen.names?)).filter(|(votes, _)| *votes > 0)
    }

    fn given_up_votes(&self) -> u64 {
        self.given_up.values().map(|(vote, _)| vote).sum()
    }

    /// `backends` is the votes of the workers that are not absent.
    pub fn tick(&mut self, now: Time, members: &Members, peers: &Peers, backends: u64) {
        let misses_a_balancer = peers.any_lost(now);
        let may_lapse = members.any_reporting(now) && !misses_a_balancer;
        let has_lapsed = |since| may_lapse && now - since >= MEMORY;
        let report = |worker: &SocketAddrV4| members.by_address.get(worker)?.report;
        (self.given_up)
            .retain(|worker, (_, since)| report(worker).is_none() && !has_lapsed(*since));
        let backends = backends + self.given_up_votes();
        self.unseen.take_if(|it| {
            let back = it.workers.extract_if(.., |worker| report(worker).is_some());
            let votes = back.filter_map(|worker| report(&worker)).map(share).sum();
            it.backends.reduce(votes);
            if !misses_a_balancer && it.names.is_none_or(|it| peers.all().covers(it)) {
                it.backends.fill(backends);
                it.balancers.fill(VOTE * u64::from(peers.votes(now)));
            }
            it.backends.votes + it.balancers.votes == 0 || has_lapsed(it.since)
        });
    }
}
