//! The verdict of death. A wrong one ends living sessions, so every doubt goes to the worker.

use std::net::{SocketAddr, SocketAddrV4};

use homing_quic::Time;
use homing_route::Owner;

use super::members::{Doubt, Member};
use super::{Balancer, TICK};
use crate::message::{Body, Finding, PAGE};
use crate::timing::{CLOSED_VERDICT, FRESH, MEMORY, NEXT_BEAT, OVERDUE, SILENT_VERDICT, UNHEARD};
use crate::{Cause, Event};

/// This many deaths are kept however old they are. An ID routes for days, and one whose owner is
/// forgotten counts as a silent node, so replaying a few would leave no majority.
const KEPT_DEATHS: usize = 4096;

impl Balancer {
    /// The network reported that nothing listens at `address`.
    pub fn port_closed(&mut self, now: Time, address: SocketAddr) {
        if let Some(peer) = self.peers.get_mut(address) {
            peer.port_closed = Some(now);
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
        // With a relay, this is a firewall that refuses only this balancer, and will again.
        let news = doubt.relay.is_none();
        if news {
            (doubt.next_inquiry, self.next_tick, self.changed) = (now, now, true);
        }
        news
    }

    /// Runs every tick: opens doubts, reaches verdicts, and asks about the rest.
    pub(super) fn judge(&mut self, now: Time) {
        let mut late = Vec::new();
        for (&worker, member) in &mut self.members.by_address {
            let silence = member.heard.map(|heard| now - heard);
            if member.doubt.is_none() && silence >= Some(OVERDUE) {
                member.doubt(now);
                self.changed = true;
            } else if member.doubt.is_none() && silence >= Some(OVERDUE - TICK) {
                late.push(worker);
            }
            let Some(doubt) = &mut member.doubt else {
                continue;
            };
            let lapsed = doubt.relay.take_if(|(_, heard)| now - *heard >= OVERDUE);
            self.changed |=
                lapsed.is_some() || silence >= Some(UNHEARD) && self.view.is_direct(worker);
        }
        let members = self.members.by_address.iter();
        let verdicts = members.flat_map(|(worker, member)| self.verdicts(now, *worker, member));
        self.announce(now, verdicts.collect());
        // Most often only a heartbeat was lost, which need trouble no other balancer.
        late.into_iter().for_each(|worker| self.prod(now, worker));
        self.inquire(now);
        self.forget(now);
    }

    /// Tells the other balancers too, so that a worker that any of them hears again is told.
    fn announce(&mut self, now: Time, verdicts: Vec<(Owner, Cause)>) {
        for page in verdicts.chunks(PAGE) {
            let findings = page.iter().map(|(owner, _)| Finding::Dead {
                worker: self.config.range.expand(owner.worker),
                incarnation: owner.incarnation,
            });
            self.tell_peers(now, &Body::Testimony(findings.collect()));
        }
        for (owner, cause) in verdicts {
            self.declare_dead(now, owner, cause);
        }
    }

    pub(super) fn declare_process_dead(&mut self, now: Time, worker: SocketAddrV4, cause: Cause) {
        let member = self.members.by_address.get(&worker);
        for incarnation in member.map(|it| it.incarnations.clone()).unwrap_or_default() {
            let owner = Owner {
                worker,
                incarnation,
            };
            self.declare_dead(now, owner, cause);
        }
    }

    pub(super) fn declare_dead(&mut self, now: Time, owner: Owner, cause: Cause) {
        if self.members.deaths.insert(owner, now).is_some() {
            return;
        }
        self.changed = true;
        self.node.emit(Event::Died {
            worker: self.config.range.expand(owner.worker),
            incarnation: owner.incarnation,
            cause,
        });
        let Some(member) = self.members.by_address.get_mut(&owner.worker) else {
            return;
        };
        if let Some(doubt) = &mut member.doubt {
            doubt.silent_since.remove(&owner.incarnation);
        }
        member.named.remove(&owner.incarnation);
        member.incarnations.retain(|it| *it != owner.incarnation);
        let present = member.incarnation() == Some(owner.incarnation);
        let report = member.report.take_if(|_| present);
        let is_silence =
            matches!(cause, Cause::Silence | Cause::Reported) && member.is_only_silent();
        if let Some((report, heard)) = report.zip(member.heard)
            && is_silence
            && now - heard >= UNHEARD
        {
            self.footing.give_up(now, owner.worker, report, heard);
        } else if report.is_some() && cause != Cause::Replaced {
            (self.footing.turnover).leave(now, *owner.worker.ip(), cause == Cause::Goodbye);
        }
        let settled = member.doubt.take_if(|doubt| doubt.silent_since.is_empty());
        if present || settled.is_some() {
            member.heard = None;
        }
        if let Some(report) = report {
            self.hold_key(report, now);
        }
    }

    fn forget(&mut self, now: Time) {
        self.members.outsiders.forget(now);
        let deaths = &mut self.members.deaths;
        if let Some(excess) = deaths.len().checked_sub(KEPT_DEATHS + 1) {
            let mut times: Vec<_> = deaths.values().copied().collect();
            let last_to_go = *times.select_nth_unstable(excess).1;
            deaths.retain(|_, learnt| *learnt > last_to_go || now - *learnt < MEMORY);
            self.changed |= deaths.len() != times.len();
        }
        let members = &self.members.by_address;
        self.members.aliases.retain(|&named, &mut worker| {
            members.get(&worker).is_some_and(Member::may_be_alive)
                || deaths.contains_key(&Owner { worker, ..named })
        });
        // A contact outlasts its worker for as long as a recorded heartbeat could pass as fresh.
        let may_lapse = self
            .footing
            .judging_since
            .and(self.footing.sees_workers_since);
        self.members.by_address.retain(|_, member| {
            // No verdict is coming on a stranger that has had none for so long.
            let has_lapsed = |doubt: &Doubt| {
                !member.is_identified()
                    && may_lapse.is_some_and(|since| now - since.max(doubt.asking_since) >= MEMORY)
            };
            member.is_heard()
                || member.is_deaf(now)
                || (member.doubt.as_ref())
                    .is_some_and(|doubt| !doubt.silent_since.is_empty() && !has_lapsed(doubt))
                || (member.contact.heard).is_some_and(|heard| now - heard <= FRESH)
        });
    }

    /// The incarnations of `worker` that are dead beyond doubt.
    fn verdicts(
        &self,
        now: Time,
        worker: SocketAddrV4,
        member: &Member,
    ) -> impl Iterator<Item = (Owner, Cause)> {
        let footing = &self.footing;
        member.doubt.iter().flat_map(move |doubt| {
            // An answer from another node tells a dead process from a firewall that refuses all.
            let closed = doubt.port_closed.is_some()
                && footing.reached >= Some(doubt.asking_since + TICK / 2)
                && doubt.relay.is_none()
                && now >= member.speaks_by.max(self.started + NEXT_BEAT)
                && now - doubt.asking_since.max(footing.woke) >= CLOSED_VERDICT;
            let cause = if closed {
                Cause::PortClosed
            } else {
                Cause::Silence
            };
            let watched = move |incarnation: u32, mut since: Time| {
                if footing.may_be_stale && !member.incarnations.contains(&incarnation) {
                    return None;
                }
                if !member.has_heard(incarnation) {
                    since = since.max(self.expected_since(now, incarnation)?);
                }
                Some(now - since.max(footing.judging_since?))
            };
            (doubt.silent_since.iter()).filter_map(move |(&incarnation, &since)| {
                let owner = Owner {
                    worker,
                    incarnation,
                };
                let is_dead = closed || watched(incarnation, since) >= Some(SILENT_VERDICT);
                (is_dead && !self.members.outsiders.includes(now, incarnation))
                    .then_some((owner, cause))
            })
        })
    }
}
