//! What a balancer knows of the workers.

mod outsiders;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{SocketAddr, SocketAddrV4};

use homing_quic::Time;
use homing_route::Owner;

use self::outsiders::Outsiders;
use crate::message::{Known, Message};
use crate::node::Contact;
use crate::timing::{NEXT_BEAT, UNHEARD};
use crate::{Note, Report, Role, State};

/// Workers that are known only from phones' IDs stop being added at this many members.
const MAX_MEMBERS: usize = 1 << 17;

/// The most incarnations of one worker that are remembered, or in doubt together.
const MAX_INCARNATIONS: usize = 16;

#[derive(Default)]
pub(super) struct Members {
    pub by_address: BTreeMap<SocketAddrV4, Member>,
    /// When each death was learnt.
    pub deaths: BTreeMap<Owner, Time>,
    /// The owners that IDs name by another range than this balancer's, and where each really is.
    /// In IPv6, which bits of an address an ID holds depends on the length of the network's prefix.
    pub aliases: BTreeMap<Owner, SocketAddrV4>,
    pub outsiders: Outsiders,
}

/// One worker's address, and whatever process is there.
#[derive(Default)]
pub(super) struct Member {
    pub contact: Contact,
    /// `None` before its first heartbeat, and after its death.
    pub report: Option<Report>,
    pub note: Option<Note>,
    pub is_impaired: bool,
    /// It may have joined since the fleet was last counted.
    pub is_uncounted: bool,
    /// The workers in the last count that it has had firsthand. A worker of release 0.2 cannot say,
    /// and is taken to be in any count, unless it has been seen to start since the last.
    pub counted_among: Option<Known>,
    /// The same, from the last heartbeat in which that count was recent.
    pub witnessed: Option<Known>,
    /// The incarnations that its process has reported, the present one last. A process may keep
    /// sessions from one to the next, so they all end with it.
    pub incarnations: VecDeque<u32>,
    /// The incarnations that phones' IDs have named, while it is heard only through the tunnel.
    pub named: BTreeSet<u32>,
    /// Its last sign of life here, by heartbeat or tunnel.
    pub heard: Option<Time>,
    /// When a heartbeat last showed that it does not hear this balancer. Its signs of life then do
    /// not count, since packets sent straight to it would be lost.
    pub deaf: Option<Time>,
    /// When a heartbeat last showed that it had heard something new from this balancer.
    pub echo_moved: Time,
    /// When a probe was last sent straight to it, and when the last was that came home.
    pub probed: Option<Time>,
    pub answered_probe: Option<Time>,
    /// When it was last asked for a heartbeat.
    pub prodded: Time,
    /// The run and serial of its process's latest message, whether or not that showed that it hears.
    voice: Option<(u64, u64)>,
    /// A report of a closed port brings no verdict before then, since its process may speak again.
    pub speaks_by: Time,
    pub doubt: Option<Doubt>,
}

/// The case against a worker that has missed a heartbeat, or whose port was reported closed.
///
/// Evidence is gathered by address, but a verdict names an incarnation that was known before the
/// evidence. A worker that starts meanwhile is therefore never taken for dead.
pub(super) struct Doubt {
    /// Each incarnation in doubt, and since when no balancer has heard it.
    pub silent_since: BTreeMap<u32, Time>,
    /// Since when the other balancers have been asked in vain.
    pub asking_since: Time,
    /// When its port was first reported closed, if no balancer has heard it since.
    pub port_closed: Option<Time>,
    /// A balancer that hears it, and when that one last did.
    pub relay: Option<(SocketAddr, Time)>,
    /// It has had one.
    pub had_relay: bool,
    /// When the first and the latest of a run of probes left that came home by way of a worker.
    roundabout: Option<(Time, Time)>,
    pub next_inquiry: Time,
}

impl Doubt {
    /// Takes a probe that was `sent` then, and came home by a way that phones' packets cannot take.
    pub fn note_roundabout(&mut self, sent: Time) {
        let run = self.roundabout.filter(|(_, last)| sent - *last < UNHEARD);
        let (first, last) = run.unwrap_or((sent, sent));
        self.roundabout = self.relay.is_none().then_some((first, last.max(sent)));
    }

    /// Since when its worker has been known to live, with no way to it.
    pub fn astray_since(&self, now: Time) -> Option<Time> {
        let (first, last) = self.roundabout?;
        (self.relay.is_none() && now - last < UNHEARD).then_some(first)
    }
}

/// Figures over all the members.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Census {
    pub heard: u32,
    pub oldest_epoch: Option<u32>,
    pub known: Known,
}

impl Member {
    pub fn incarnation(&self) -> Option<u32> {
        match self.report?.role {
            Role::Worker { incarnation, .. } => Some(incarnation),
            Role::Balancer { .. } => None,
        }
    }

    /// Gives the report that this one replaces.
    pub fn take_report(&mut self, report: Report) -> Option<Report> {
        let before = self.report.replace(report);
        self.named.clear();
        if self.incarnations.back().copied() != self.incarnation() {
            self.incarnations.extend(self.incarnation());
            if self.incarnations.len() > MAX_INCARNATIONS {
                self.incarnations.pop_front();
            }
        }
        before
    }

    /// A firewall that rejects packets looks like a dead process, but it may let heartbeats out.
    /// False if the message is an old one.
    pub fn note_voice(&mut self, now: Time, message: &Message) -> bool {
        let (run, serial) = (message.stamp.run, message.serial);
        let is_new = self.voice.is_none_or(|last| match last.0 == run {
            true => serial > last.1,
            false => run == self.contact.stamp.run,
        });
        if is_new {
            // A dead process's last heartbeats may come late.
            let outlived_report = self.port_closed().is_some_and(|at| now - at >= NEXT_BEAT);
            let wait = if outlived_report { UNHEARD } else { NEXT_BEAT };
            self.voice = Some((run, serial));
            self.speaks_by = self.speaks_by.max(now + wait);
        }
        is_new
    }

    /// It and this balancer hear each other.
    pub fn is_heard(&self) -> bool {
        self.heard.is_some() && self.doubt.is_none()
    }

    pub fn is_deaf(&self, now: Time) -> bool {
        self.deaf.is_some_and(|deaf| now - deaf < UNHEARD)
    }

    pub fn port_closed(&self) -> Option<Time> {
        self.doubt.as_ref()?.port_closed
    }

    pub fn relay(&self) -> Option<SocketAddr> {
        self.doubt.as_ref()?.relay.map(|(relay, _)| relay)
    }

    /// It is in doubt, and nothing shows whether it is dead or out of reach.
    pub fn is_only_silent(&self) -> bool {
        (self.doubt.as_ref()).is_some_and(|it| it.port_closed.is_none() && it.relay.is_none())
    }

    /// It has reported and is not known dead, or phones hold IDs that name it.
    pub fn may_be_alive(&self) -> bool {
        self.is_identified() || self.doubt.is_some()
    }

    /// There is an incarnation for a verdict to name.
    pub fn is_identified(&self) -> bool {
        self.report.is_some() || !self.named.is_empty()
    }

    /// Whether this balancer has heard that incarnation, or has relayed to this worker.
    pub fn has_heard(&self, incarnation: u32) -> bool {
        self.incarnations.contains(&incarnation)
            || self.named.contains(&incarnation)
            || self.doubt.as_ref().is_some_and(|it| it.had_relay)
    }

    /// Whether that settles a doubt, or is its first sign of life.
    pub fn hear(&mut self, at: Time) -> bool {
        let news = !self.is_heard();
        (self.heard, self.doubt) = (self.heard.max(Some(at)), None);
        news
    }

    /// Its doubt, opened if there was none.
    pub fn doubt(&mut self, now: Time) -> &mut Doubt {
        let since = self.heard.unwrap_or(now);
        let known = self.incarnations.iter().chain(&self.named);
        self.doubt.get_or_insert_with(|| Doubt {
            silent_since: known.map(|it| (*it, since)).collect(),
            asking_since: now,
            port_closed: None,
            relay: None,
            had_relay: false,
            roundabout: None,
            next_inquiry: now,
        })
    }
}

impl Members {
    /// A phone used an ID whose owner is neither heard by name nor known dead. True if that is news.
    pub fn note_stranger(&mut self, now: Time, owner: Owner) -> bool {
        if self.deaths.contains_key(&owner)
            || self.by_address.len() >= MAX_MEMBERS && !self.by_address.contains_key(&owner.worker)
        {
            return false;
        }
        let member = self.by_address.entry(owner.worker).or_default();
        if member.is_heard() {
            return member.report.is_none()
                && member.named.len() < MAX_INCARNATIONS
                && member.named.insert(owner.incarnation);
        }
        let doubt = member.doubt(now);
        let news = doubt.silent_since.len() < 2 * MAX_INCARNATIONS
            && !doubt.silent_since.contains_key(&owner.incarnation);
        if news {
            doubt.silent_since.insert(owner.incarnation, now);
            // An earlier report of a closed port may be from before this incarnation began.
            (doubt.port_closed, doubt.asking_since, doubt.next_inquiry) = (None, now, now);
        }
        news
    }

    /// The IDs that name `named` belong to the worker at `worker`. True if that is news.
    pub fn note_alias(&mut self, named: Owner, worker: SocketAddrV4) -> bool {
        let member = self.by_address.get_mut(&named.worker);
        if let Some(doubt) = member.and_then(|it| it.doubt.as_mut()) {
            doubt.silent_since.remove(&named.incarnation);
        }
        self.aliases.insert(named, worker) != Some(worker)
    }

    /// The owner of the IDs that name this one.
    pub fn resolve(&self, named: Owner) -> Owner {
        let worker = self.aliases.get(&named).copied().unwrap_or(named.worker);
        Owner { worker, ..named }
    }

    /// Whether it hears some worker's heartbeats.
    pub fn any_reporting(&self, now: Time) -> bool {
        (self.by_address.values()).any(|it| it.report.is_some() && it.contact.is_heard(now))
    }

    pub fn heard(&self) -> Vec<SocketAddrV4> {
        let heard = self.by_address.iter().filter(|(_, it)| it.is_heard());
        heard.map(|(worker, _)| *worker).collect()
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

    /// The oldest epoch is that of the workers heard `since` then.
    pub fn census(&self, since: Time) -> Census {
        let mut census = Census::default();
        for (worker, member) in &self.by_address {
            if member.report.is_some() {
                census.known.add(*worker);
            }
            let oldest = member
                .report
                .filter(|_| member.heard >= Some(since))
                .and_then(|it| it.oldest_epoch);
            census.oldest_epoch = census.oldest_epoch.into_iter().chain(oldest).min();
            census.heard += u32::from(member.report.is_some() && member.is_heard());
        }
        census
    }
}
