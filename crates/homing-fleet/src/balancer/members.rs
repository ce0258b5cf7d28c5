//! What a balancer knows of the workers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_quic::Time;
use homing_route::Owner;

use crate::message::Stamp;
use crate::node::Contact;
use crate::timing::{SUSPECT_AFTER, UNANSWERED};
use crate::{Note, Report, Role, SecretUse, Secrets, State};

/// Workers that are known only from phones' IDs stop being added at this many members.
const MAX_MEMBERS: usize = 1 << 17;

/// Earlier lives of one worker that can be in doubt together.
const MAX_DOUBTED: usize = 16;
/// Any before these are found when a phone uses their IDs.
const MAX_FORMER: usize = 4;

#[derive(Default)]
pub(super) struct Members {
    pub by_address: BTreeMap<SocketAddrV4, Member>,
    /// When each death was learnt.
    pub deaths: BTreeMap<Owner, Time>,
    /// Those that closed their own sessions first.
    pub goodbyes: BTreeSet<Owner>,
    /// How many others there have been, forgotten ones too.
    pub deaths_ever: u64,
}

#[derive(Default)]
pub(super) struct Member {
    pub contact: Contact,
    /// `None` before its first heartbeat, and after its death.
    pub report: Option<Report>,
    /// Its process's earlier incarnations, whose sessions it may have kept. They end with it.
    pub former: VecDeque<u32>,
    /// Its last sign of life, by heartbeat or tunnel.
    pub heard: Option<Time>,
    /// When a heartbeat last showed that it does not hear this balancer. Its signs of life then
    /// settle no doubt, since packets sent straight to it would be lost.
    pub deaf: Option<Time>,
    /// The stamp on its last sign of life that came by way of another balancer.
    last_sign: Stamp,
    pub doubt: Option<Doubt>,
    pub note: Option<Note>,
}

/// Evidence is gathered by address, but a verdict names an incarnation, and one that was known
/// before the evidence was gathered: a worker that starts meanwhile is never taken for dead.
pub(super) struct Doubt {
    /// For how long no balancer has heard it, counted only while this one was fit to judge.
    pub silence: BTreeMap<u32, Duration>,
    /// When its port was first reported closed, if no balancer has heard it since.
    pub port_closed: Option<Time>,
    /// When its heartbeat became overdue, if that was lately and no balancer has heard it since.
    pub overdue: Option<Time>,
    /// The first two inquiries since either of those. The first has the others prod the worker, and
    /// only the answers to the second can show the result.
    pub asked: [Option<Time>; 2],
    /// A balancer that hears it, and when that one last did.
    pub relay: Option<(SocketAddr, Time)>,
    /// When another balancer last said that it hears it. Probes pass even through one that does not.
    pub testified: Option<Time>,
    /// That was lately, and the relay's heartbeats arrive, so the keys that it uses are told of.
    pub spoken_for: bool,
    /// The nodes through which a probe last reached it.
    pub detour: Option<Vec<SocketAddr>>,
    /// How many balancers probes have been sent through.
    pub tried: usize,
    pub next_inquiry: Time,
}

/// Figures over all the members.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Census {
    pub heard: u32,
    pub oldest_epoch: Option<u32>,
    pub secret_missing: bool,
}

impl Doubt {
    /// Nothing has come back through its relay for long enough to look for another.
    pub fn relay_is_quiet(&self, now: Time) -> bool {
        self.relay
            .is_some_and(|(_, heard)| now - heard >= UNANSWERED)
    }
}

impl Member {
    pub fn incarnation(&self) -> Option<u32> {
        match self.report?.role {
            Role::Worker { incarnation, .. } => Some(incarnation),
            Role::Balancer { .. } => None,
        }
    }

    /// Those of its process that it is known to have had, the present one last.
    pub fn incarnations(&self) -> Vec<u32> {
        self.former
            .iter()
            .copied()
            .chain(self.incarnation())
            .collect()
    }

    /// Gives the report that this one replaces.
    pub fn take_report(&mut self, report: Report) -> Option<Report> {
        let (earlier, before) = (self.incarnation(), self.report.replace(report));
        if earlier != self.incarnation() {
            self.former.extend(earlier);
            if self.former.len() > MAX_FORMER {
                self.former.pop_front();
            }
        }
        before
    }

    /// Packets can go straight to it.
    pub fn is_heard(&self) -> bool {
        self.heard.is_some() && self.doubt.is_none()
    }

    /// It has missed one heartbeat at the most.
    pub fn was_heard_lately(&self, now: Time) -> bool {
        self.heard.is_some_and(|heard| now - heard < SUSPECT_AFTER)
    }

    pub fn is_deaf(&self, now: Time) -> bool {
        self.deaf.is_some_and(|deaf| now - deaf < SUSPECT_AFTER)
    }

    pub fn port_closed(&self) -> Option<Time> {
        self.doubt.as_ref()?.port_closed
    }

    /// It has reported and is not known dead, or phones hold IDs that name it.
    pub fn may_be_alive(&self) -> bool {
        self.report.is_some() || self.doubt.is_some()
    }

    /// Whether that settles a doubt, or is its first sign of life.
    pub fn hear(&mut self, at: Time) -> bool {
        let news = !self.is_heard();
        (self.heard, self.doubt) = (self.heard.max(Some(at)), None);
        news
    }

    /// It has run at some time since the last tick, though it may be out of reach now.
    pub fn break_silence(&mut self) {
        let counts = self.doubt.iter_mut().flat_map(|it| it.silence.values_mut());
        counts.for_each(|silence| *silence = Duration::ZERO);
    }

    /// A sign counts once, and only if it is later than all else that has come from that process.
    /// Only the first of a series breaks a silence: a worker that can send and not receive makes
    /// them without end, and a paused balancer passes the last of them on late.
    pub fn hear_sign(&mut self, now: Time, stamp: Stamp) {
        let is_later =
            |last: Stamp| last.run == 0 || last.run == stamp.run && last.micros < stamp.micros;
        if self.last_sign.run != self.contact.stamp.run && self.contact.heard.is_some() {
            self.last_sign = self.contact.stamp;
        }
        if is_later(self.contact.stamp) && is_later(self.last_sign) {
            let last = std::mem::replace(&mut self.last_sign, stamp);
            let apart = Duration::from_micros(stamp.micros.saturating_sub(last.micros));
            if (last.run == 0 || apart >= SUSPECT_AFTER) && !self.is_deaf(now) {
                self.break_silence();
            }
        }
    }

    /// Its doubt, opened if there was none.
    pub fn doubt(&mut self, now: Time) -> &mut Doubt {
        let silence = self
            .heard
            .map_or(Duration::ZERO, |heard| SUSPECT_AFTER.min(now - heard));
        let known = self.incarnations();
        self.doubt.get_or_insert_with(|| Doubt {
            silence: known.into_iter().map(|it| (it, silence)).collect(),
            port_closed: None,
            overdue: None,
            asked: [None; 2],
            relay: None,
            testified: None,
            spoken_for: false,
            detour: None,
            tried: 0,
            next_inquiry: now,
        })
    }

    /// Its last report, unless another balancer hears it better and speaks for it.
    pub fn own_report(&self) -> Option<Report> {
        self.report
            .filter(|_| self.doubt.as_ref().is_none_or(|doubt| !doubt.spoken_for))
    }
}

impl Members {
    /// A phone used an ID whose owner is neither heard nor known dead. True if that is news.
    pub fn note_stranger(&mut self, now: Time, owner: Owner) -> bool {
        if self.deaths.contains_key(&owner)
            || self.by_address.len() >= MAX_MEMBERS && !self.by_address.contains_key(&owner.worker)
        {
            return false;
        }
        let member = self.by_address.entry(owner.worker).or_default();
        if member.is_heard() {
            return false;
        }
        let doubt = member.doubt(now);
        let news =
            doubt.silence.len() < MAX_DOUBTED && !doubt.silence.contains_key(&owner.incarnation);
        if news {
            doubt.silence.insert(owner.incarnation, Duration::ZERO);
            // An earlier report of a closed port may be from before this incarnation began.
            (doubt.port_closed, doubt.overdue, doubt.next_inquiry) = (None, None, now);
        }
        news
    }

    /// The other workers of the process that this one belongs to.
    pub fn siblings(&self, worker: SocketAddrV4) -> Vec<SocketAddrV4> {
        let process = |member: &Member| match member.report?.role {
            Role::Worker {
                backend,
                workers: 2..,
                ..
            } => Some(backend),
            _ => None,
        };
        let member = self.by_address.get(&worker);
        // A draining worker closes its port as soon as it is empty, ahead of the others.
        let running = member.filter(|it| it.report.is_some_and(|it| it.state != State::Draining));
        let Some(own) = running.and_then(process) else {
            return Vec::new();
        };
        let [first, last] = [0, u16::MAX].map(|port| SocketAddrV4::new(*worker.ip(), port));
        (self.by_address.range(first..=last))
            .filter(|(other, member)| **other != worker && process(member) == Some(own))
            .map(|(other, _)| *other)
            .collect()
    }

    pub fn census(&self, secrets: &Secrets) -> Census {
        let mut census = Census::default();
        for member in self.by_address.values() {
            let Some(report) = member.own_report() else {
                continue;
            };
            census.oldest_epoch = census
                .oldest_epoch
                .into_iter()
                .chain(report.oldest_epoch)
                .min();
            if member.is_heard() {
                census.heard += 1;
                let mut needed = report.secrets.needed();
                census.secret_missing |= needed.any(|secret| secrets.find(secret).is_none());
            }
        }
        census
    }

    pub fn secrets(&self) -> impl Iterator<Item = Option<SecretUse>> {
        let reports = self.by_address.values().filter_map(Member::own_report);
        reports.map(|report| Some(report.secrets))
    }
}
