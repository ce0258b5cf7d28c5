//! The verdict of death. A wrong one ends living sessions, so every doubt goes to the worker.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_quic::Time;
use homing_route::Owner;

use super::members::{Doubt, Member};
use super::{Balancer, LONGEST_TICK, TICK};
use crate::message::{Body, Finding, PAGE};
use crate::timing::{
    BEAT, CLOSED_INQUIRY, CLOSED_VERDICT, CLOSED_VERDICT_UNANSWERED, FRESH, MEMORY, OVERDUE,
    SILENT_VERDICT, SUSPECT_AFTER,
};
use crate::{Cause, Event};

const RECENT_DEATH_PAGES: usize = 4;
/// Deaths kept however old they are. An ID routes for days, and one whose owner is forgotten adds
/// a silent voter, so replaying a few would leave no majority to judge or to rotate keys.
const KEPT_DEATHS: usize = 4096;

/// How well placed a balancer is to judge, at one tick.
#[derive(Clone, Copy)]
struct Footing {
    now: Time,
    /// For how much of the time since the last tick it was running.
    ran: Duration,
    /// The rest of that time.
    paused: Duration,
    is_fit: bool,
    reached_anyone: Option<Time>,
    reached_witnesses: Option<Time>,
}

impl Balancer {
    /// The network reported that nothing listens at `address`.
    pub fn port_closed(&mut self, now: Time, address: SocketAddr) {
        if let Some(peer) = self.peers.get_mut(address) {
            peer.port_closed = true;
        }
        // A machine sends few reports, and one worker's packets can use them all up.
        if let Some(worker) = self.config.range.compress(address)
            && self.doubt_port(now, worker)
        {
            for sibling in self.members.siblings(worker) {
                self.doubt_port(now, sibling);
            }
        }
    }

    /// True if that is news.
    fn doubt_port(&mut self, now: Time, worker: SocketAddrV4) -> bool {
        let member = self.members.by_address.get_mut(&worker);
        let Some(member) = member.filter(|it| it.may_be_alive() && it.port_closed().is_none())
        else {
            return false;
        };
        let doubt = member.doubt(now);
        doubt.port_closed = Some(now);
        if doubt.overdue.is_none() {
            doubt.asked = [None; 2];
        }
        // A firewall that refuses this balancer alone would keep it asking without pause.
        let news = doubt.relay.is_none() && doubt.detour.is_none();
        if news {
            (doubt.next_inquiry, self.next_tick, self.changed) = (now, now, true);
        }
        doubt.next_inquiry = doubt.next_inquiry.min(now + CLOSED_INQUIRY);
        news
    }

    /// Runs every tick: opens doubts, asks about them, and reaches verdicts.
    pub(super) fn judge(&mut self, now: Time) {
        let footing = Footing {
            now,
            ran: LONGEST_TICK.min(now - self.last_tick),
            paused: (now - self.last_tick).saturating_sub(LONGEST_TICK),
            is_fit: self.is_fit_to_judge(now),
            reached_anyone: self.reached_anyone(now),
            reached_witnesses: self.reached_witnesses(now),
        };
        self.peers
            .tick(now, footing.ran * footing.is_fit.into(), &self.config.seeds);
        let (mut late, mut due, mut verdicts) = (Vec::new(), Vec::new(), Vec::new());
        let mut relayed = Vec::new();
        for (&worker, member) in &mut self.members.by_address {
            if let Some(doubt) = &mut member.doubt {
                doubt.age(footing);
            } else if member.heard.is_some_and(|heard| now - heard >= OVERDUE) {
                member.doubt(now).overdue = Some(now);
                self.changed = true;
            } else if member
                .heard
                .is_some_and(|heard| now - heard >= OVERDUE - TICK)
            {
                late.push(worker);
            }
            let Some(doubt) = &mut member.doubt else {
                continue;
            };
            doubt.overdue.take_if(|since| now - *since >= SUSPECT_AFTER);
            let lapsed = doubt
                .relay
                .take_if(|(_, heard)| now - *heard >= SUSPECT_AFTER);
            self.changed |= lapsed.is_some();
            let relay = doubt.relay.and_then(|(relay, _)| self.peers.get(relay));
            doubt.spoken_for = relay.is_some_and(|relay| relay.is_heard(now))
                && doubt.testified.is_some_and(|at| now - at < SUSPECT_AFTER);
            for (&incarnation, &silence) in &doubt.silence {
                let owner = Owner {
                    worker,
                    incarnation,
                };
                verdicts.extend(doubt.verdict(footing, silence).map(|cause| (owner, cause)));
            }
            if doubt.take_turn(now) {
                due.push(worker);
            } else if let Some((relay, _)) = doubt.relay {
                relayed.push((worker, relay));
            }
        }
        if footing.is_fit {
            self.hold_suspects_keys(now, &due);
            self.hold_silent_peers_keys(now);
        }
        self.announce(now, verdicts);
        // Most often only a heartbeat was lost, which need trouble no other balancer.
        for worker in late {
            self.beat_worker(now, worker, |beat| beat.urgent = true);
        }
        self.inquire(now, &due);
        // Phones' packets are lost for as long as a relay's failure goes unnoticed.
        for (worker, relay) in relayed {
            self.send_probe(now, &[relay], worker);
        }
        self.forget(now);
    }

    /// Tells the other balancers too, so that a worker that any of them hears again is told.
    fn announce(&mut self, now: Time, verdicts: Vec<(Owner, Cause)>) {
        for page in verdicts.chunks(PAGE) {
            let findings = page.iter().map(|(owner, _)| self.finding(*owner)).collect();
            self.tell_peers(now, &Body::Testimony(findings));
        }
        for (owner, cause) in verdicts {
            self.declare_dead(now, owner, cause);
        }
    }

    /// For a balancer that has just started. It asks about older deaths as phones bring them up.
    pub(super) fn tell_recent_deaths(&mut self, now: Time, newcomer: SocketAddr) {
        let Some(peer) = self.peers.get(newcomer) else {
            return;
        };
        let mut deaths: Vec<_> = self.members.deaths.iter().collect();
        deaths.sort_by_key(|(_, learnt)| now - **learnt);
        for page in deaths.chunks(PAGE).take(RECENT_DEATH_PAGES) {
            let findings = page
                .iter()
                .map(|(owner, _)| self.finding(**owner))
                .collect();
            self.node
                .send(now, newcomer, peer.contact.stamp, Body::Testimony(findings));
        }
    }

    /// A starting worker has minted no ID, so any that phones have used at its address is an earlier
    /// process's. Hearing it settles the doubt, and those phones' packets would go unanswered.
    pub(super) fn bury_predecessors(&mut self, now: Time, starting: Owner) {
        let member = self.members.by_address.get(&starting.worker);
        let doubted = member.and_then(|member| member.doubt.as_ref());
        let doubted = doubted.into_iter().flat_map(|doubt| doubt.silence.keys());
        let earlier = doubted.filter(|it| **it != starting.incarnation);
        for incarnation in earlier.copied().collect::<Vec<_>>() {
            let owner = Owner {
                incarnation,
                ..starting
            };
            self.declare_dead(now, owner, Cause::Replaced);
        }
    }

    fn finding(&self, dead: Owner) -> Finding {
        Finding::Dead {
            worker: self.config.range.expand(dead.worker),
            incarnation: dead.incarnation,
        }
    }

    pub(super) fn declare_process_dead(&mut self, now: Time, worker: SocketAddrV4, cause: Cause) {
        let member = self.members.by_address.get(&worker);
        for incarnation in member.map(Member::incarnations).unwrap_or_default() {
            self.declare_dead(
                now,
                Owner {
                    worker,
                    incarnation,
                },
                cause,
            );
        }
    }

    pub(super) fn declare_dead(&mut self, now: Time, owner: Owner, cause: Cause) {
        if self.members.deaths.insert(owner, now).is_some() {
            return;
        }
        self.changed = true;
        if cause == Cause::Goodbye {
            self.members.goodbyes.insert(owner);
        } else {
            self.members.deaths_ever += 1;
        }
        self.node.emit(Event::Died {
            worker: self.config.range.expand(owner.worker),
            incarnation: owner.incarnation,
            cause,
        });
        let Some(member) = self.members.by_address.get_mut(&owner.worker) else {
            return;
        };
        if let Some(doubt) = &mut member.doubt {
            doubt.silence.remove(&owner.incarnation);
        }
        member.former.retain(|it| *it != owner.incarnation);
        let present = member.incarnation() == Some(owner.incarnation);
        let report = member.report.take_if(|_| present);
        let settled = member.doubt.take_if(|doubt| doubt.silence.is_empty());
        if present || settled.is_some() {
            member.heard = None;
        }
        self.hold_key(now, report);
    }

    fn forget(&mut self, now: Time) {
        let deaths = &mut self.members.deaths;
        if let Some(excess) = deaths.len().checked_sub(KEPT_DEATHS + 1) {
            let mut times: Vec<_> = deaths.values().copied().collect();
            let last_to_go = *times.select_nth_unstable(excess).1;
            deaths.retain(|_, learnt| *learnt > last_to_go || now - *learnt < MEMORY);
            self.changed |= deaths.len() != times.len();
            (self.members.goodbyes).retain(|owner| deaths.contains_key(owner));
        }
        // A contact outlasts its worker for as long as a recorded heartbeat could pass as fresh.
        self.members.by_address.retain(|_, member| {
            member.is_heard()
                || member.is_deaf(now)
                || member
                    .doubt
                    .as_ref()
                    .is_some_and(|doubt| !doubt.silence.is_empty())
                || member
                    .contact
                    .heard
                    .is_some_and(|heard| now - heard <= FRESH)
        });
    }
}

impl Doubt {
    /// Out of touch, the count runs back: it began before the balancer knew that it was the one
    /// cut off. So it does in a pause, when a full socket may have lost the worker's signs of life.
    fn age(&mut self, footing: Footing) {
        for silence in self.silence.values_mut() {
            *silence = if footing.is_fit {
                *silence + footing.ran
            } else {
                silence.saturating_sub(footing.ran)
            }
            .saturating_sub(footing.paused);
        }
    }

    fn verdict(&self, footing: Footing, silence: Duration) -> Option<Cause> {
        if let (Some(_), [_, Some(asked)]) = (self.port_closed, self.asked)
            && footing.reached_anyone >= Some(asked)
        {
            let wait = if footing.reached_witnesses >= Some(asked) {
                CLOSED_VERDICT
            } else {
                CLOSED_VERDICT_UNANSWERED
            };
            if footing.now - asked >= wait - CLOSED_INQUIRY {
                return Some(Cause::PortClosed);
            }
        }
        (footing.is_fit && silence >= SILENT_VERDICT).then_some(Cause::Silence)
    }

    /// Whether it is time to ask again.
    fn take_turn(&mut self, now: Time) -> bool {
        if now < self.next_inquiry && !self.relay_is_quiet(now) {
            return false;
        }
        if let Some(turn) = self.asked.iter_mut().find(|asked| asked.is_none()) {
            *turn = Some(now);
        }
        let hurried = self
            .overdue
            .is_some_and(|since| now - since < CLOSED_VERDICT)
            || (self.port_closed).is_some_and(|closed| now - closed < SUSPECT_AFTER);
        self.next_inquiry = now + if hurried { CLOSED_INQUIRY } else { BEAT - TICK };
        true
    }
}
