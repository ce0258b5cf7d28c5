//! Whether a balancer can route. Hearing some node is not enough: it must reach the workers, and the phones.
//!
//! It stands aside only where another may do better. When the workers are simply dead, it stays to
//! reset their phones.

use std::net::IpAddr;

use homing_quic::Time;

use super::Balancer;
use super::members::Member;
use super::peers::Peer;
use crate::timing::{BEAT, MISSING, UNHEARD};
use crate::{Role, State};

/// How many addresses a heartbeat names.
pub(super) const MAX_LOST_ROUTES: usize = 4;
/// How many of those are looked up at a time.
const MAX_COMPARED: usize = 32;

#[derive(Default)]
pub(super) struct Readiness {
    /// When it last had no reason to stand aside.
    able: Option<Time>,
    /// When a worker last told of a ready balancer that misses no worker, and can reply.
    pub better_known: Option<Time>,
    /// As of the last tick, some worker is known to live, and phones' packets have no way to it.
    pub misses_a_worker: bool,
    /// Since when it has had no route to phones.
    pub cannot_reply: Option<Time>,
    /// Some addresses that it has lost its route to.
    pub lost_routes: Vec<IpAddr>,
    /// Other balancers have lost routes, and it has none of them either.
    pub is_no_better: bool,
    next_comparison: Time,
}

impl Readiness {
    pub fn hear_of_losses(&mut self, peer: &mut Peer, lost: &[IpAddr]) {
        if peer.lost_routes != lost {
            (peer.lost_routes, self.next_comparison) = (lost.to_vec(), Time::ZERO);
        }
    }
}

impl Balancer {
    /// Names addresses that show that the machine has lost its way to phones, or none if it has not.
    pub fn set_lost_routes(&mut self, now: Time, lost: impl IntoIterator<Item = IpAddr>) {
        let readiness = &mut self.readiness;
        readiness.lost_routes = lost.into_iter().take(MAX_LOST_ROUTES).collect();
        let is_lost = !readiness.lost_routes.is_empty();
        readiness.cannot_reply = is_lost.then(|| readiness.cannot_reply.unwrap_or(now));
    }

    /// Call ahead of each [`Balancer::handle_timeout`]. A balancer that started after a route went
    /// has seen no loss, and the others must not stand aside for it if it `lacks_route` too.
    pub fn compare_routes(&mut self, now: Time, lacks_route: impl Fn(IpAddr) -> bool) {
        if now < self.readiness.next_comparison {
            return;
        }
        let heard = self.peers.iter().filter(|(_, it)| it.is_heard(now));
        let lost = heard.flat_map(|(_, it)| it.lost_routes.iter().copied());
        let mut lost = lost.take(MAX_COMPARED).peekable();
        self.readiness.is_no_better = lost.peek().is_some() && lost.all(lacks_route);
        self.readiness.next_comparison = now + BEAT;
    }

    /// A short fault is waited out, since the router is slower to bring a balancer back.
    pub(super) fn cannot_route(&mut self, now: Time) -> bool {
        let members = self.members.by_address.values();
        let doubts = members.filter_map(|it| it.doubt.as_ref());
        let astray = doubts.filter_map(|it| it.astray_since(now));
        let astray = astray.chain(self.members.outsiders.since(now)).min();
        self.readiness.misses_a_worker = astray.is_some();
        let flawed = astray.into_iter().chain(self.readiness.cannot_reply).min();
        if !self.is_blind(now) {
            let is_running = self.state() != State::Starting || self.has_caught_up(now);
            self.readiness.able = is_running.then_some(now);
        }
        let Readiness {
            able, better_known, ..
        } = self.readiness;
        able.is_none_or(|at| now - at >= MISSING)
            || flawed.is_some_and(|since| now - since >= MISSING)
                && better_known.is_some_and(|at| now - at < UNHEARD)
    }

    /// It reaches no worker, and another balancer does or may.
    fn is_blind(&self, now: Time) -> bool {
        let mut members = self.members.by_address.values();
        if members
            .clone()
            .any(|it| it.is_heard() || it.relay().is_some())
        {
            return false;
        }
        let is_cut_off = self.state() != State::Starting
            && self.footing.fit_since.is_none()
            && !self.peers.is_only_balancer(now)
            && (self.members.deaths.is_empty() || members.any(Member::is_only_silent));
        let heard = self.peers.iter().filter(|(_, it)| it.is_heard(now));
        let mut reports = heard.filter_map(|(_, it)| it.report.map(|it| (it.state, it.role)));
        // A silent worker may be running beside a balancer that is silent too, and no verdict is coming.
        let is_spared = |it: &&Member| !it.is_identified() || self.footing.judging_since.is_none();
        let mut spared = self.members.by_address.values().filter(is_spared);
        let may_miss_them_all =
            self.footing.may_miss_every_worker && spared.any(Member::is_only_silent);
        is_cut_off
            || may_miss_them_all
            || reports.any(|it| matches!(it, (State::Ready, Role::Balancer { workers: 1.. })))
    }
}
