//! Looking for a way to a worker whose heartbeat is late, or that only IDs name.
//!
//! Probes go straight to it, and through other balancers. One that comes back through a balancer
//! makes that the relay, which may have a relay of its own. A fixed number leave at each tick, however many workers are late.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_quic::{Doubt, Time};
use homing_route::tunnel::{Header, Kind};
use rand_chacha::rand_core::RngCore;
use rustc_hash::FxHashMap;

use super::members::Member;
use super::peers::in_turn;
use super::turns::Turn;
use super::verdict::Ballot;
use super::{Balancer, TICK};
use crate::message::PAGE;
use crate::probe::Probe;
use crate::timing::{
    BEAT, CATCH_UP, FRESH, LONG_DOUBT, NEXT_BEAT, PROBE_WAIT, UNANSWERED, UNHEARD,
};

/// Each takes a few probes, so this bounds the work that lateness makes.
const WORKERS_A_TICK: usize = 48;
/// Of the balancers that are heard, and of those that are not.
const TRIED: usize = 2;
/// Between the probes of a worker that no balancer has reached for a while.
const SLOW_PROBE: Duration = Duration::from_millis(500);

pub(super) struct Search {
    pub since: Time,
    /// No probe has come back in time.
    pub is_lost: bool,
    /// What its phones are told, if it is lost and that says something.
    pub doubt: Option<Doubt>,
    /// When this balancer was last so cut off that it may have missed the worker's waking.
    out_of_touch: Time,
    /// A balancer that reaches it, and when the last probe left that has shown so.
    pub relay: Option<(SocketAddr, Time)>,
    /// When the first probe through the relay left that has yet to come back.
    relay_asked: Option<Time>,
    /// When some other balancer last reached it, and one that has said so.
    pub vouched: Option<Time>,
    pub witness: Option<SocketAddr>,
    pub port_closed: Option<Time>,
    /// When it has had its last chance to answer, once the report is known not to be this balancer's fault.
    pub witnessed: Option<Time>,
    /// The balancers that do not hear it either, since its port was reported closed.
    pub closed_ballot: Ballot,
    /// When its verdict of silence was put to the vote again, while that is yet to be decided.
    pub retried: Option<Time>,
    pub next_probe: Time,
    pub next_inquiry: Time,
    /// Its silence has been logged.
    pub is_logged: bool,
}

impl Search {
    pub fn new(now: Time) -> Box<Self> {
        Box::new(Self {
            since: now,
            is_lost: false,
            doubt: None,
            out_of_touch: Time::ZERO,
            witnessed: None,
            relay: None,
            relay_asked: None,
            vouched: None,
            witness: None,
            port_closed: None,
            closed_ballot: Ballot::default(),
            retried: None,
            next_probe: now,
            next_inquiry: now,
            is_logged: false,
        })
    }

    pub fn is_only_late(&self) -> bool {
        !self.is_lost && self.relay.is_none() && self.port_closed.is_none()
    }

    /// Whether a probe may well come back. `reached` is when any balancer last reached the worker.
    fn is_urgent(&self, now: Time, reached: Time) -> bool {
        let latest = self.port_closed.unwrap_or(self.since).max(reached);
        self.relay.is_some() || now - latest < UNHEARD
    }

    /// For a new incarnation. An earlier report of a closed port may be from before it began.
    pub fn begin_again(&mut self, now: Time) {
        (self.port_closed, self.next_probe, self.next_inquiry) = (None, now, now);
    }

    /// Some balancer reached the worker then. True if that undoes a report of its closed port.
    pub fn vouch(&mut self, at: Time) -> bool {
        self.vouched = self.vouched.max(Some(at));
        self.port_closed.take_if(|closed| *closed <= at).is_some()
    }

    /// A probe that was `sent` then has come back through `peer`. True if that is the new relay.
    fn take_relay(&mut self, now: Time, peer: SocketAddr, sent: Time) -> bool {
        // A relay stays until another is clearly ahead of it.
        let is_better = |(relay, last)| sent > last + PROBE_WAIT * u32::from(relay != peer);
        if self.port_closed.is_some() || !self.relay.is_none_or(is_better) {
            return false;
        }
        (self.is_lost, self.doubt, self.relay_asked) = (false, None, None);
        self.next_probe = self.next_probe.min(now + PROBE_WAIT);
        (self.relay.replace((peer, sent))).is_none_or(|(relay, _)| relay != peer)
    }

    /// True if the worker's packets now take another way.
    fn tick(&mut self, now: Time) -> bool {
        let has_lapsed = self
            .relay_asked
            .take_if(|at| now - *at >= UNANSWERED)
            .is_some();
        if has_lapsed {
            self.relay = None;
        }
        let is_lost = self.relay.is_none() && now - self.since >= PROBE_WAIT;
        has_lapsed | (std::mem::replace(&mut self.is_lost, is_lost) != is_lost)
    }
}

impl Balancer {
    /// Runs every tick. A balancer that is behind with its own work takes nobody for late.
    /// Gives the workers that it is looking for.
    pub(super) fn search(&mut self, now: Time) -> Vec<SocketAddrV4> {
        let is_behind = self.is_behind(now);
        // Lateness says something only to a balancer that keeps up, and has since reached another worker.
        let keeps_up = self.keeps_up(now);
        let reached_another = (self.reached_a_backend)
            .filter(|at| keeps_up && now - *at < UNHEARD && now - self.reaching_since >= CATCH_UP);
        let is_survivor =
            keeps_up && now - self.woke >= UNHEARD && self.has_outlived_the_backends(now);
        let is_in_touch = self.hears_a_backend(now) || self.has_outlived_the_backends(now);
        // A worker in doubt is routed outside the kernel, which under overload would lose more heartbeats.
        let late = if self.shedding().lets_all_in() {
            NEXT_BEAT
        } else {
            UNHEARD
        };
        let (mut sought, mut due) = (Vec::new(), Vec::new());
        let mut urgent_by_machine = FxHashMap::<_, u32>::default();
        for (&worker, member) in &mut self.members.by_address {
            if !is_behind
                && member.search.is_none()
                && member.direct.is_none_or(|at| now - at >= late)
            {
                member.search = Some(Search::new(now));
            }
            let last_reached = member.reached();
            let reached = last_reached.unwrap_or_default();
            let Some(search) = &mut member.search else {
                continue;
            };
            sought.push(worker);
            if !is_behind {
                self.changed |= search.tick(now);
                let is_routine = !search.is_urgent(now, reached);
                if !is_routine {
                    *urgent_by_machine.entry(*worker.ip()).or_default() += 1;
                }
                due.extend((now >= search.next_probe).then_some(Turn {
                    worker,
                    due: search.next_probe,
                    is_routine,
                }));
            }
            if !is_in_touch {
                search.out_of_touch = now;
            }
            let watched_since = search.out_of_touch.max(self.woke);
            let is_long =
                now - last_reached.unwrap_or(search.since).max(watched_since) >= LONG_DOUBT;
            let is_plain = is_survivor || reached_another > Some(reached + BEAT);
            let doubt = (is_long.then_some(Doubt::Long))
                .or(is_plain.then_some(Doubt::Plain))
                .filter(|_| search.is_lost);
            self.changed |= std::mem::replace(&mut search.doubt, doubt) != doubt;
        }
        let salt = self.node.stamp(now).run;
        let mut helpers = None;
        // So many may be late because links or machines are full, so each gets fewer probes.
        let is_crowd = urgent_by_machine.values().sum::<u32>() > WORKERS_A_TICK as u32;
        for turn in self.probes.take(now, due, WORKERS_A_TICK, salt) {
            let gap = match turn.is_routine || is_crowd {
                true => SLOW_PROBE,
                false => PROBE_WAIT - TICK / 2,
            };
            // Every balancer probes a slow machine, which must not keep it slow.
            let neighbours = urgent_by_machine.get(turn.worker.ip()).unwrap_or(&0);
            let gap = gap.max(BEAT * *neighbours / PAGE as u32);
            let tried = if is_crowd { 1 } else { TRIED };
            self.probe(now, turn.worker, gap, tried, &mut helpers);
        }
        sought
    }

    fn probe(
        &mut self,
        now: Time,
        worker: SocketAddrV4,
        gap: Duration,
        tried: usize,
        helpers: &mut Option<Vec<SocketAddr>>,
    ) {
        let random = self.node.rng.next_u32();
        let member = self.members.by_address.get_mut(&worker);
        let Some(search) = member.and_then(|it| it.search.as_mut()) else {
            return;
        };
        let is_closed = search.port_closed.is_some();
        search.next_probe = now + gap;
        let mut ways = vec![Vec::new()];
        ways.extend(search.relay.map(|(relay, _)| vec![relay]));
        if search.relay.is_none() || search.relay_asked.is_some() {
            let heard = (search.witness.into_iter()).chain(in_turn(&self.peers.heard, random));
            let others = heard
                .take(tried)
                .chain(in_turn(&self.peers.unheard, random).take(tried));
            ways.extend(others.map(|it| vec![it]));
        }
        if search.relay.is_some() {
            search.relay_asked.get_or_insert(now);
        }
        let to = self.config.range.expand(worker);
        let mut paths: Vec<_> = ways.into_iter().map(|it| [it, vec![to]].concat()).collect();
        if is_closed {
            // Another worker can show that what this balancer sends gets through. It can also take a
            // probe to a balancer that this one is cut from, which may well reach the port.
            let helpers = helpers.get_or_insert_with(|| self.helpers());
            if let Some(helper) = in_turn(helpers, random >> 8).next() {
                paths.push(vec![helper]);
                let peers = [&self.peers.unheard, &self.peers.heard];
                let peers = peers
                    .into_iter()
                    .flat_map(|it| in_turn(it, random).take(tried));
                paths.extend(peers.map(|peer| vec![helper, peer, to]));
            }
        }
        for path in paths {
            let probe = Probe::new(
                self.node.stamp(now),
                [&[self.node.address], &path[..]].concat(),
            );
            self.node.queue(path[0], probe.seal(&self.node.keys));
        }
    }

    /// The workers that are the most likely to answer.
    fn helpers(&self) -> Vec<SocketAddr> {
        let which = |is_fit: fn(&Member) -> bool| -> Vec<_> {
            let fit = self.members.by_address.iter().filter(|(_, it)| is_fit(it));
            fit.map(|(worker, _)| self.config.range.expand(*worker))
                .collect()
        };
        let direct = which(Member::is_direct);
        if direct.is_empty() {
            which(|it| it.port_closed().is_none())
        } else {
            direct
        }
    }

    /// A probe that has come home shows that its worker has run since it left. Only a prompt one shows a way to it.
    pub(super) fn hear_probe(&mut self, now: Time, datagram: &[u8]) {
        if let Ok((header, payload)) = Header::open(&self.node.keys.tunnel, datagram)
            && let (Kind::Probe, Some(probe)) = (header.kind, Probe::parse(payload))
            && probe.is_home()
            && probe.stamp.run == self.node.stamp(now).run
            && let [_, way @ .., worker] = &probe.path[..]
            && let Some(worker) = self.config.range.compress(*worker)
        {
            let sent = Time::from_micros(probe.stamp.micros);
            if now - sent <= FRESH {
                self.hear_by(now, worker, way, sent);
            } else if let Some(member) = self.members.by_address.get_mut(&worker)
                && let Some(search) = &mut member.search
            {
                self.changed |= search.vouch(sent);
            }
        }
    }

    fn hear_by(&mut self, now: Time, worker: SocketAddrV4, way: &[SocketAddr], sent: Time) {
        self.node.reached = self.node.reached.max(Some(sent));
        let Some(member) = self.members.by_address.get_mut(&worker) else {
            return;
        };
        // Reaching a worker that it cannot give sessions to does not make a balancer fit.
        let can_place = member.report.is_some() || !way.is_empty();
        let is_news = sent > member.probed && member.port_closed() <= Some(sent);
        match (way, &mut member.search) {
            ([], _) if is_news => {
                member.probed = sent;
                member.speaks_by = member.speaks_by.min(now + NEXT_BEAT);
                self.changed |= member.reach_directly(now);
            }
            ([], _) | (_, None) => return,
            // Phones' packets are never relayed through a worker.
            ([relay, ..], Some(search)) if self.peers.get(*relay).is_some() => {
                self.changed |= search.vouch(sent) | search.take_relay(now, *relay, sent)
            }
            (_, Some(search)) => return self.changed |= search.vouch(sent),
        }
        if can_place {
            self.note_reach(now);
        }
    }
}
