//! Which fleet secret a balancer uses, which it must keep, and when it stands aside for lack of one.

use std::collections::{BTreeMap, BTreeSet};

use homing_quic::Time;

use super::Balancer;
use super::members::Member;
use crate::timing::UNHEARD;
use crate::{Fingerprint, Report, SecretUse, State};

/// As of the last tick.
#[derive(Default)]
pub(super) struct Needs {
    /// What its workers need, and the phones of lost ones. Only this goes into heartbeats, since a
    /// need that balancers echoed to each other would never end.
    pub own: BTreeSet<Fingerprint>,
    /// It lacks a secret, and phones are no worse off without it.
    pub stands_aside: bool,
    /// A newer secret than its own, which a ready balancer has needed. Losing touch with that one
    /// does not make it fit again.
    missed: Option<Fingerprint>,
    /// Workers must not move to the new secret, since another balancer may lack it.
    pub awaits_a_peer: bool,
    /// When a worker whose heartbeats go unanswered last gave a sign of life under each secret.
    seen: BTreeMap<Fingerprint, Time>,
}

impl Balancer {
    pub(super) fn count_needs(&mut self, now: Time) {
        let is_recent =
            |it: &Member| (it.heard).is_some_and(|heard| now - heard < self.config.phone_memory);
        let held = self.node.secret_holds.news(now).into_iter().map(|it| it.0);
        let own = self.reports(is_recent).flat_map(|it| it.secrets.needed());
        let peers: Vec<_> = self.ready_peers(now).collect();

        let secrets = &self.node.keys.secrets;
        let (holds, newest) = (
            |it| secrets.find(it).is_some(),
            secrets.newest().fingerprint,
        );
        let workers = || self.reports(is_recent).map(|it| it.secrets);
        let needed: BTreeSet<_> = workers().flat_map(|it| it.needed()).collect();
        let a_peer_does_better = (peers.iter()).any(|peer| needed.iter().all(|it| peer.holds(*it)));
        let serves_a_worker =
            workers().any(|it| it.needed().next().is_some() && holds(it.in_use()));
        let lacks_one = !needed.iter().all(|it| holds(*it));
        let ahead = peers.iter().find(|it| it.old == newest && it.needs_new);
        let still_missed = (self.needs.missed).filter(|it| !holds(*it) && !serves_a_worker);
        let missed = ahead.and_then(|it| it.new).or(still_missed);
        let own = own.chain(held).collect();

        let needs = &mut self.needs;
        if !needs.own.is_subset(&own) {
            // An operator may retire that secret at once, and no balancer must then refuse the file.
            self.next_beat = now;
        }
        needs.own = own;
        needs.stands_aside =
            missed.is_some() || lacks_one && (a_peer_does_better || !serves_a_worker);
        needs.missed = missed;
        needs.awaits_a_peer = secrets.new.is_some() && self.peers.may_lack(now, newest);
        needs.seen.retain(|_, at| now - *at < UNHEARD);
    }

    /// The secrets of the ready balancers that it hears, whose needs cover workers that it does not.
    pub(super) fn ready_peers(&self, now: Time) -> impl Iterator<Item = SecretUse> {
        let peers = self.peers.iter().filter(move |(_, it)| it.is_heard(now));
        (peers.filter_map(|(_, peer)| peer.report))
            .filter_map(|it| (it.state == State::Ready).then_some(it.secrets))
    }

    pub(super) fn note_secrets(&mut self, now: Time, seen: impl IntoIterator<Item = Fingerprint>) {
        self.needs.seen.extend(seen.into_iter().map(|it| (it, now)));
    }

    /// A worker opens only what is sealed under a secret that it holds, so a balancer goes back to the
    /// old one for a worker that has sessions and lacks the new. A few that have none get none.
    pub(super) fn choose_secret(&mut self) {
        let keys = &self.node.keys;
        let (old, Some(new)) = (keys.secrets.old.fingerprint, &keys.secrets.new) else {
            return;
        };
        let new = new.fingerprint;
        let is_own = |it: &Member| it.doubt.as_ref().is_none_or(|it| it.relay.is_none());
        let (holding, lacking): (Vec<_>, Vec<_>) =
            self.reports(is_own).partition(|it| it.secrets.holds(new));
        let is_forced = holding.iter().any(|it| !it.secrets.holds(old));
        // Workers take a balancer's use of the new secret as a sign that one of them has moved.
        let has_begun = keys.uses_new || self.needs.own.contains(&new);
        // With no heartbeats to go by, it follows the workers' signs of life.
        let seen = &self.needs.seen;
        if holding.is_empty() && lacking.is_empty() && !seen.is_empty() {
            return self.node.use_new_secret(!seen.contains_key(&old));
        }
        let is_free = lacking.len() <= holding.len() && lacking.iter().all(|it| it.sessions == 0);
        self.node.use_new_secret(is_forced || has_begun && is_free);
    }

    fn reports(&self, which: impl Fn(&Member) -> bool) -> impl Iterator<Item = Report> {
        let members = self.members.by_address.values();
        members.filter_map(move |it| it.report.filter(|_| which(it)))
    }
}
