//! Which fleet secret a balancer uses, which it must keep, and when it stands aside for lack of one.

use std::collections::{BTreeMap, BTreeSet};

use homing_quic::Time;

use super::Balancer;
use super::members::Member;
use crate::timing::{OVERDUE, SILENT_VERDICT, UNHEARD};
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
    /// Some node has moved to a secret that it lacks, and may retire the one that they share.
    pub is_behind: bool,
    /// The new secret, once no node needed the old. An operator may have retired that since, so the
    /// balancer gives no session to a worker that lacks this one.
    pub settled_on: Option<Fingerprint>,
    /// Workers must not move to the new secret, since another balancer may lack it.
    pub awaits_a_peer: bool,
    /// Its newest secret, and since when it has held that one.
    newest: Option<(Fingerprint, Time)>,
    /// When a worker whose heartbeats go unanswered last gave a sign of life under each secret.
    seen: BTreeMap<Fingerprint, Time>,
}

impl Needs {
    pub fn new(settled_on: Option<Fingerprint>) -> Self {
        Self {
            settled_on,
            ..Self::default()
        }
    }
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
        let mut moved = self.reports(|_| true).filter(|it| it.secrets.uses_new);
        let is_behind = missed.is_some() || moved.any(|it| !holds(it.secrets.newest()));
        drop(moved);
        // A worker whose heartbeats are lost cannot say what it needs. Whatever other signs of life
        // it gives, it may have started again where nothing tells it that the fleet has moved on.
        let mut members = self.members.by_address.values();
        let may_go_back = |it: &Member, report: Report| {
            let is_stale = (it.contact.heard).is_none_or(|at| now - at >= OVERDUE);
            is_stale && it.port_closed().is_none() && report.secrets.holds(secrets.old.fingerprint)
        };
        let is_unsure =
            members.any(|it| is_recent(it) && it.report.is_none_or(|last| may_go_back(it, last)));
        let unsure = is_unsure.then_some(secrets.old.fingerprint);
        let own = own.chain(held).chain(unsure).collect();

        let needs = &mut self.needs;
        if !needs.own.is_subset(&own) {
            // An operator may retire that secret at once, and no balancer must then refuse the file.
            self.next_beat = now;
        }
        needs.own = own;
        needs.stands_aside =
            missed.is_some() || lacks_one && (a_peer_does_better || !serves_a_worker);
        (needs.missed, needs.is_behind) = (missed, is_behind);
        needs.newest.take_if(|(secret, _)| *secret != newest);
        let (_, since) = *needs.newest.get_or_insert((newest, now));
        // One that has stopped may be restarting, and may be back before its new file is there.
        let mut stopped = self.peers.iter().filter(|(_, it)| !it.is_gone());
        let may_return = now - since < SILENT_VERDICT
            && stopped.any(|(_, it)| it.report.is_none_or(|it| !it.secrets.holds(newest)));
        needs.awaits_a_peer =
            secrets.new.is_some() && (may_return || self.peers.may_lack(now, newest));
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

    /// New sessions go to workers that hold the secret in use. Until the old one can be retired, a
    /// balancer therefore goes back to it for workers that lack the new, unless they are few and idle.
    pub(super) fn choose_secret(&mut self, now: Time) {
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
        // A balancer of release 0.2 may use the new secret before any worker does.
        let mut peers = self.ready_peers(now).filter(|_| !self.footing.among_older);
        let settles = self.is_ready() && !self.report().secrets.needs_old
            || peers.any(|it| it.in_use() == new && !it.needed().any(|it| it == old));
        drop(peers);
        if settles {
            self.needs.settled_on = Some(new);
        }
        let is_settled = self.needs.settled_on == Some(new);
        (self.node).use_new_secret(is_settled || is_forced || has_begun && is_free);
    }

    fn reports(&self, which: impl Fn(&Member) -> bool) -> impl Iterator<Item = Report> {
        let members = self.members.by_address.values();
        members.filter_map(move |it| it.report.filter(|_| which(it)))
    }
}
