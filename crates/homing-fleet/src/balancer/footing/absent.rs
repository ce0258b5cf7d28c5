//! The votes of nodes that were lost in silence. They may be running beyond a cut, where they count,
//! so they count as silent here. They lapse after ten minutes, but never while a balancer is lost too.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use homing_quic::Time;

use crate::balancer::members::Members;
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
    /// The votes in that count. As the fleet grows back to it, these are taken to have come.
    of: u64,
    /// One is a balancer whose address this one does not know.
    has_a_balancer: bool,
    since: Time,
}

impl Absent {
    pub fn give_up(&mut self, now: Time, worker: SocketAddrV4, vote: u64) {
        self.given_up.insert(worker, (vote, now));
    }

    /// The fleet was `counted` at this many votes, and only `known` of them have shown themselves.
    pub fn inherit(&mut self, now: Time, known: u64, counted: u64, has_a_balancer: bool) {
        self.unseen = Some(Unseen {
            votes: counted.saturating_sub(known),
            of: counted,
            has_a_balancer,
            since: now,
        });
    }

    pub fn has_a_balancer(&self) -> bool {
        self.unseen.as_ref().is_some_and(|it| it.has_a_balancer)
    }

    pub fn includes(&self, worker: SocketAddrV4) -> bool {
        self.given_up.contains_key(&worker)
    }

    pub fn votes(&self) -> u64 {
        let given_up: u64 = self.given_up.values().map(|(vote, _)| vote).sum();
        given_up + self.unseen.as_ref().map_or(0, |it| it.votes)
    }

    /// `known` is all the votes, these included.
    pub fn tick(&mut self, now: Time, members: &Members, known: u64, may_lapse: bool) {
        let (has_lapsed, before) = (|since| may_lapse && now - since >= MEMORY, self.votes());
        self.given_up.retain(|worker, (_, since)| {
            let is_back = (members.by_address.get(worker)).is_some_and(|it| it.report.is_some());
            !is_back && !has_lapsed(*since)
        });
        let known = known + self.votes() - before;
        self.unseen.take_if(|it| {
            it.votes = it.votes.saturating_sub(known.saturating_sub(it.of));
            it.votes == 0 || has_lapsed(it.since)
        });
    }
}
