//! The other balancers.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use homing_quic::Time;

use super::footing::Footing;
use crate::message::Known;
use crate::node::Contact;
use crate::roll::{Names, Roll};
use crate::timing::{FRESH, MEMORY, MISSING, SILENT_VERDICT, UNHEARD};
use crate::{Event, Fingerprint, Report, Role, State};

const MAX_PEERS: usize = 1024;

pub(super) struct Peers {
    own: SocketAddr,
    peers: BTreeMap<SocketAddr, Peer>,
    /// Those heard as of the last tick, and not leaving, which heartbeats pass on.
    heard: Vec<SocketAddr>,
}

#[derive(Default)]
pub(super) struct Peer {
    pub contact: Contact,
    pub report: Option<Report>,
    /// The workers of its last heartbeat, if this balancer lacked one, and has not known the same since.
    pub knows_more: Option<Known>,
    /// By its last heartbeat, it has run for longer than any phone keeps a dead worker's IDs.
    pub is_veteran: bool,
    /// By its last heartbeat, how many balancers it has seen drain that may be starting again.
    pub restarting: u32,
    /// Some public addresses that it can send from.
    pub publics: Vec<SocketAddr>,
    /// By its last heartbeat, some addresses that it has lost its route to.
    pub lost_routes: Vec<IpAddr>,
    /// When its port was last reported closed, if it has not been heard since.
    pub port_closed: Option<Time>,
    /// It has been reported missing.
    missing: bool,
    /// It has been silent for as long as a dead worker.
    written_off: bool,
    /// This balancer has heard it, or heard of it.
    was_heard: bool,
    /// It is in the count that this balancer was told when it started.
    was_counted: bool,
    /// It had drained when this balancer last ran.
    had_drained: bool,
    /// By that count, it had lately begun to drain.
    was_restarting: bool,
    /// Another node has heard it since this one last did.
    heard_by_others: bool,
    /// It has drained, stayed away, and is not listed, so it is no likelier to run than a new one.
    retired: bool,
    /// An operator has said that it is not running.
    dismissed: bool,
    added: Time,
}

impl Peer {
    pub fn hear(&mut self, contact: Contact) {
        (self.contact, self.port_closed, self.written_off) = (contact, None, false);
        (self.heard_by_others, self.retired, self.dismissed) = (false, false, false);
        (self.was_heard, self.had_drained) = (true, false);
    }

    /// It is not running, though its machine may not say so.
    pub fn is_gone(&self) -> bool {
        (self.retired || self.dismissed) && !self.heard_by_others
    }

    pub fn is_heard(&self, now: Time) -> bool {
        self.contact.is_heard(now) && !self.has_stopped(now) && !self.has_drained(now)
    }

    /// It said that it was stopping, and has.
    pub fn has_drained(&self, now: Time) -> bool {
        self.report
            .map_or(self.drained_earlier(), |report| match report.state {
                State::Draining => !self.contact.is_heard(now) || self.port_closed.is_some(),
                state => state == State::Stopped,
            })
    }

    /// It drained before this balancer started.
    fn drained_earlier(&self) -> bool {
        self.had_drained || self.was_restarting && !self.was_heard && !self.was_counted
    }

    /// Its port is closed, so it is not running.
    fn has_stopped(&self, now: Time) -> bool {
        self.port_closed.is_some_and(|at| now - at < FRESH)
    }

    /// It no longer counts as part of the fleet, though it is still sent heartbeats for a while.
    pub fn has_left(&self, now: Time) -> bool {
        self.written_off || self.has_drained(now)
    }

    /// One that was heard and fell silent may be running beyond a cut, so it votes however long that lasts.
    pub fn has_vote(&self, now: Time) -> bool {
        !self.has_left(now) || self.may_be_running(now)
    }

    /// It has run, and this balancer has waited in vain to hear it for the first time.
    pub fn is_lost_unheard(&self, now: Time) -> bool {
        self.contact.heard.is_none() && self.may_be_running(now) && now - self.added >= UNHEARD
    }

    fn may_be_running(&self, now: Time) -> bool {
        self.is_counted() && !self.has_stopped(now)
    }

    /// It has run, and is not known to be leaving or to have left.
    fn is_counted(&self) -> bool {
        (self.was_heard || self.was_counted) && !self.is_leaving() && !self.is_gone()
    }

    /// It is draining, or has drained. Whoever is told of it now may never see the end of that.
    fn is_leaving(&self) -> bool {
        (self.report).map_or(self.drained_earlier(), |it| it.state.is_leaving())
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

    /// Another node hears the balancer at `address`. Gives whether it is new.
    pub fn hear_of(&mut self, now: Time, address: SocketAddr) -> bool {
        let is_new = self.add(now, address);
        if let Some(peer) = self.peers.get_mut(&address) {
            peer.heard_by_others |= now - peer.last_heard() >= MISSING;
            peer.was_heard = true;
        }
        is_new
    }

    /// One that the count leaves out and nobody hears has no vote, unless it is among those that
    /// `may_be_newer` than the count. One that had lately drained counts as if this balancer had seen that.
    pub fn take_count(&mut self, roll: Roll, may_be_newer: &[SocketAddr]) {
        for (address, peer) in &mut self.peers {
            peer.was_counted = roll.names.contains(*address);
            let restarts = roll.restarting.contains(*address) && !may_be_newer.contains(address);
            if restarts && !peer.was_restarting && peer.report.is_none() {
                peer.written_off = peer.dismissed;
            }
            peer.was_restarting = restarts;
            peer.written_off |=
                !(peer.is_counted() || peer.is_leaving() || may_be_newer.contains(address));
        }
    }

    pub fn add_drained(&mut self, now: Time, address: SocketAddr) {
        self.add(now, address);
        if let Some(peer) = self.peers.get_mut(&address) {
            peer.had_drained = true;
        }
    }

    /// Those that have drained, and may yet start again.
    pub fn drained(&self) -> Vec<SocketAddr> {
        let drained = (self.iter()).filter(|(_, it)| it.is_leaving() && !it.is_gone());
        drained.map(|(address, _)| address).collect()
    }

    /// Whether its side had a lower address than every silent balancer, before those fell silent.
    pub fn outranks_silent(&self, now: Time) -> bool {
        let mut silent = (self.iter()).filter(|(_, it)| it.has_vote(now) && !it.is_heard(now));
        silent.all(|(address, lost)| {
            let was_here = |it: &Peer| it.is_heard(now) && it.added <= lost.last_heard();
            lost.report.is_some()
                && (self.own < address
                    || self
                        .iter()
                        .any(|(other, it)| other < address && was_here(it)))
        })
    }

    pub fn dismiss_unheard(&mut self, now: Time) {
        for peer in self.peers.values_mut().filter(|it| !it.is_heard(now)) {
            (peer.dismissed, peer.written_off) = (true, true);
            (peer.report, peer.missing, peer.heard_by_others) = (None, false, false);
        }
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
    pub fn are_all_accounted_for(&self, now: Time, is_heard: impl Fn(&Contact) -> bool) -> bool {
        (self.peers.values()).all(|it| is_heard(&it.contact) || it.has_stopped(now) || it.is_gone())
    }

    /// Whether one that has run is silent, and may be serving workers beyond a cut.
    pub fn any_lost(&self, now: Time) -> bool {
        (self.peers.values()).any(|it| it.may_be_running(now) && !it.is_heard(now))
    }

    /// This balancer now knows these workers.
    pub fn compare_workers(&mut self, known: Known) {
        for peer in self.peers.values_mut() {
            peer.knows_more.take_if(|it| *it == known);
        }
    }

    pub fn hears_a_veteran(&self, now: Time) -> bool {
        (self.peers.values()).any(|it| it.is_veteran && it.is_heard(now))
    }

    /// How many belong in a count of the fleet, and which. This one does if it `stays`.
    pub fn count(&self, stays: bool) -> (u32, Names) {
        self.name(stays, Peer::is_counted)
    }

    /// How many belong in a count or are still draining, this one included, that `roll` leaves out,
    /// and that have not taken the place of one that it names and that has `drained`.
    pub fn joined_since(&self, now: Time, roll: Roll, drained: Names) -> u32 {
        // One that is draining has a vote, which must not pass for that of a node beyond a cut.
        let belongs = |it: &Peer| it.is_counted() || it.is_leaving() && it.has_vote(now);
        let counted = self.iter().filter(|(_, it)| belongs(it));
        let all = counted.map(|(address, _)| address).chain([self.own]);
        let unnamed = all.filter(|it| !roll.names.contains(*it)).count() as u32;
        let (count, names) = self.name(true, belongs);
        (unnamed.saturating_sub(names.lacks(drained))).max(count.saturating_sub(roll.balancers))
    }

    /// Those of `roll` that have told it of their drains, and this one unless it `stays`.
    pub fn drained_since(&self, roll: Roll, stays: bool) -> Names {
        let others = (self.iter()).filter(|(_, it)| it.report.is_some() && it.is_leaving());
        let all = others.map(|(it, _)| it).chain((!stays).then_some(self.own));
        all.filter(|it| roll.names.contains(*it))
            .fold(Names::default(), Names::with)
    }

    /// Those that have begun to drain and may start again. This one is among them unless it `stays`.
    pub fn restarting(&self, stays: bool) -> Names {
        self.name(!stays, |it| it.is_leaving() && !it.written_off).1
    }

    fn name(&self, with_own: bool, belongs: impl Fn(&Peer) -> bool) -> (u32, Names) {
        let others = self.iter().filter(|(_, it)| belongs(it));
        let all = others.map(|(it, _)| it).chain(with_own.then_some(self.own));
        all.fold(Default::default(), |(count, names), it| {
            (count + 1, Names::with(names, it))
        })
    }

    /// Whether it knows as many as `roll` counts. One that is not running stands in for no other.
    /// If it must be `exact`, a new one does not either, since that other may run beyond a cut.
    pub fn make_up(&self, now: Time, roll: Roll, exact: bool) -> bool {
        let known = (self.iter()).filter(|(at, it)| it.is_heard(now) || roll.names.contains(*at));
        known.count() + 1 >= roll.balancers as usize && (!exact || self.all().covers(roll.names))
    }

    /// Every balancer whose address it knows, itself included.
    pub fn all(&self) -> Names {
        self.name(true, |_| true).1
    }

    /// Whether one that may be running is not known to hold `secret`. A silent one may be forwarding.
    pub fn may_lack(&self, now: Time, secret: Fingerprint) -> bool {
        let mut running = (self.peers.values())
            .filter(|it| !it.has_stopped(now) && !it.has_drained(now) && !it.is_gone());
        running.any(|peer| {
            now - peer.last_heard() < MEMORY
                && peer.report.is_none_or(|it| !it.secrets.holds(secret))
        })
    }

    /// How many have drained, and have not yet been seen to stay away.
    pub fn seen_restarting(&self, now: Time) -> u32 {
        let drained = (self.peers.values()).filter(|it| it.has_drained(now) && !it.written_off);
        drained.filter(|it| !it.has_stopped(now)).count() as u32
    }

    /// How many have a vote, this one included.
    pub fn votes(&self, now: Time) -> u32 {
        1 + self.peers.values().filter(|it| it.has_vote(now)).count() as u32
    }

    /// How many are still draining.
    pub fn draining(&self, now: Time) -> u32 {
        let draining = (self.peers.values()).filter(|it| it.is_leaving() && it.is_heard(now));
        draining.count() as u32
    }

    /// How many more of both sorts another balancer knows, which began to drain before this one started.
    pub fn unseen_restarting(&self, now: Time) -> u32 {
        let heard = self.peers.values().filter(|it| it.is_heard(now));
        let known = self.peers.values().filter(|it| it.is_leaving());
        let most = heard.map(|it| it.restarting).max().unwrap_or(0);
        most.saturating_sub(known.count() as u32)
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

    /// The shortest silence of a balancer that may be running beyond a cut.
    pub fn lost_for(&self, now: Time) -> Option<Duration> {
        let lost = (self.peers.values()).filter(|it| it.missing && !it.has_stopped(now));
        let silences = lost.map(|peer| now - peer.last_heard());
        silences.filter(|it| (MISSING..MEMORY).contains(it)).min()
    }

    /// Those that have run, and have not drained. After a restart each has a vote.
    pub fn to_remember(&self) -> Vec<SocketAddr> {
        let kept = (self.iter()).filter(|(_, it)| it.is_counted());
        kept.map(|(address, _)| address).collect()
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
    pub fn tick(&mut self, now: Time, footing: &Footing, seeds: &[SocketAddr]) -> Vec<Event> {
        let mut events = Vec::new();
        self.peers.retain(|&address, peer| {
            let last = peer.last_heard();
            // A cut that began as a drained one started again would have silenced some other node.
            let calm_since = footing.calm_since.filter(|_| peer.has_drained(now));
            let since = footing.judging_since.into_iter().chain(calm_since).min();
            let watched = since.map(|since| now - since.max(last));
            peer.written_off |= watched >= Some(SILENT_VERDICT);
            peer.retired = peer.written_off && peer.has_drained(now) && !seeds.contains(&address);
            if peer.is_heard(now) && std::mem::take(&mut peer.missing) {
                events.push(Event::BalancerBack(address));
            } else if !peer.missing
                && peer.report.is_some()
                && !peer.has_drained(now)
                && (now - last.max(footing.woke) >= MISSING || peer.has_stopped(now))
            {
                peer.missing = true;
                events.push(Event::BalancerMissing(address));
            }
            peer.has_vote(now) || now - last < MEMORY || seeds.contains(&address)
        });
        let stays = |peer: &Peer| peer.report.is_none_or(|it| !it.state.is_leaving());
        let heard = self
            .iter()
            .filter(|(_, peer)| peer.is_heard(now) && stays(peer));
        self.heard = heard.map(|(address, _)| address).collect();
        events
    }
}
