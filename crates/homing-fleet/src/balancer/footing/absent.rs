//! The votes of nodes that were lost in silence. They may be running beyond a cut, where they count,
//! so they count as silent here. They lapse after ten minutes, but never while a balancer is lost too.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use homing_quic::Time;

use super::{ROUNDING, share};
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
struct Unseen {
    votes: u64,
    /// The votes in that count. As the fleet grows back to it, these are taken to have come, but not
    /// while a balancer is missed, since that one may be serving them.
    of: u64,
    /// Some of their workers, which are known when they come.
    workers: BTreeSet<SocketAddrV4>,
    /// The balancers in that count, if one's address was not known here.
    balancers: Option<Names>,
    since: Time,
}

impl Absent {
    pub fn give_up(&mut self, now: Time, worker: SocketAddrV4, vote: u64) {
        self.given_up.insert(worker, (vote, now));
    }

    /// The fleet was `counted` at this many votes, and only `known` of them have shown themselves.
    pub fn inherit(
        &mut self,
        now: Time,
        known: u64,
        counted: u64,
        workers: BTreeSet<SocketAddrV4>,
        balancers: Option<Names>,
    ) {
        self.unseen = Some(Unseen {
            votes: counted.saturating_sub(known),
            of: counted,
            workers,
            balancers,
            since: now,
        });
    }

    pub fn has_a_balancer(&self) -> bool {
        (self.unseen.as_ref()).is_some_and(|it| it.balancers.is_some())
    }

    pub fn includes(&self, worker: SocketAddrV4) -> bool {
        self.given_up.contains_key(&worker)
    }

    pub fn votes(&self) -> u64 {
        let given_up: u64 = self.given_up.values().map(|(vote, _)| vote).sum();
        given_up + self.unseen.as_ref().map_or(0, |it| it.votes)
    }

    /// `known` is all the votes, these included.
    pub fn tick(&mut self, now: Time, members: &Members, peers: &Peers, known: u64) {
        let misses_a_balancer = peers.any_lost(now);
        let may_lapse = members.any_reporting(now) && !misses_a_balancer;
        let has_lapsed = |since| may_lapse && now - since >= MEMORY;
        let report = |worker: &SocketAddrV4| members.by_address.get(worker)?.report;
        let before = self.votes();
        (self.given_up)
            .retain(|worker, (_, since)| report(worker).is_none() && !has_lapsed(*since));
        if let Some(it) = &mut self.unseen {
            let back = it.workers.extract_if(.., |worker| report(worker).is_some());
            let votes = back.filter_map(|worker| report(&worker)).map(share).sum();
            it.votes = it.votes.saturating_sub(votes);
        }
        let known = known + self.votes() - before;
        self.unseen.take_if(|it| {
            if !misses_a_balancer && it.balancers.is_none_or(|it| peers.all().covers(it)) {
                it.votes = it.votes.saturating_sub(known.saturating_sub(it.of));
            }
            it.votes < ROUNDING || has_lapsed(it.since)
        });
    }
}
