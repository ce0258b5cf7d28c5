//! Balancers asking each other about a worker that one of them does not hear.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_quic::Time;
use homing_route::Owner;
use rand_chacha::rand_core::RngCore;

use super::footing::PAUSE;
use super::members::Doubt;
use super::{Balancer, TICK};
use crate::Cause;
use crate::epoch::whole_millis;
use crate::message::{Body, Finding, PAGE, Suspect};
use crate::timing::{BEAT, NEXT_BEAT, OVERDUE, UNHEARD, before};

/// How many other workers are asked to answer at each inquiry about a closed port.
const BYSTANDERS: usize = 4;

/// While at most this many workers are in doubt, each is asked about at every tick. That finds one
/// that is only just reachable.
const FEW: usize = 16;

impl Balancer {
    /// Asks the workers in doubt for heartbeats, and the other balancers when they last heard them.
    pub(super) fn inquire(&mut self, now: Time) {
        let (mut workers, mut suspects, mut any_closed) = (Vec::new(), Vec::new(), false);
        let members = self.members.by_address.values();
        let few = members.filter(|it| it.doubt.is_some()).nth(FEW).is_none();
        for (&worker, member) in &mut self.members.by_address {
            // A deaf worker may only be overloaded, so it gets many chances to hear.
            let deaf = member.is_deaf(now);
            let Some(doubt) = member.doubt.as_mut().filter(|it| now >= it.next_inquiry) else {
                continue;
            };
            // Phones wait on a relay and on a closed port. A long silence can take its time.
            let urgent = doubt.port_closed.is_some() || now - doubt.asking_since < UNHEARD;
            doubt.next_inquiry = now + if urgent || deaf || few { TICK } else { BEAT };
            any_closed |= doubt.port_closed.is_some();
            workers.push(worker);
            suspects.extend(doubt.silent_since.keys().map(|&incarnation| Suspect {
                worker: self.config.range.expand(worker),
                incarnation,
                urgent,
            }));
        }
        if workers.is_empty() {
            return;
        }
        let mut heard = self.members.heard();
        if heard.is_empty() {
            // One that was declared dead may have woken since, and not know of this balancer.
            heard.extend(self.members.deaths.keys().map(|it| it.worker));
        }
        for &worker in &workers {
            self.probe(now, worker, &heard);
        }
        // An answer shows that what this balancer sends gets through, even if no other is running.
        if any_closed {
            let first = self.node.rng.next_u32() as usize % heard.len().max(1);
            let bystanders = heard.iter().cycle().skip(first);
            workers.extend(bystanders.take(BYSTANDERS.min(heard.len())));
        }
        workers
            .into_iter()
            .for_each(|worker| self.prod(now, worker));
        for page in suspects.chunks(PAGE) {
            self.tell_peers(now, &Body::Inquiry(page.to_vec()));
        }
    }

    /// Asks a worker for a heartbeat at once.
    pub(super) fn prod(&mut self, now: Time, worker: SocketAddrV4) {
        if let Some(member) = self.members.by_address.get_mut(&worker) {
            member.prodded = now;
        }
        self.beat_worker(now, worker, |beat| beat.urgent = true);
    }

    pub(super) fn testify(&mut self, now: Time, asker: SocketAddr, suspects: &[Suspect]) {
        let suspects = suspects.iter().take(PAGE);
        let speaking = suspects.clone();
        let speaking: Vec<_> = speaking
            .filter_map(|it| self.speaking(now, it.worker))
            .collect();
        let findings = suspects.filter_map(|it| self.finding(now, it)).collect();
        if let Some(peer) = self.peers.get(asker) {
            let echo = peer.contact.stamp;
            if !speaking.is_empty() {
                self.node.send(now, asker, echo, Body::Speaking(speaking));
            }
            self.node.send(now, asker, echo, Body::Testimony(findings));
        }
    }

    /// How long a report of this worker's closed port must still wait, if at all.
    pub(super) fn speaking(&self, now: Time, worker: SocketAddr) -> Option<(SocketAddr, u32)> {
        let member = (self.members.by_address).get(&self.config.range.compress(worker)?)?;
        // What lay in the socket during a pause may be the last words of a dead process.
        let is_awake = now - self.last_tick <= PAUSE && now - self.footing.woke >= UNHEARD;
        let left = member.speaks_by - now;
        (left > NEXT_BEAT || is_awake && !left.is_zero()).then(|| (worker, whole_millis(left)))
    }

    /// Waits for these workers as long as a witness does, since it may hear what this balancer cannot.
    /// The wait runs from when the witness was `asked`, so passing it to and fro never lengthens it.
    pub(super) fn spare(&mut self, asked: Time, workers: &[(SocketAddr, u32)]) {
        for &(worker, millis) in workers {
            let worker = self.config.range.compress(worker);
            if let Some(member) = worker.and_then(|it| self.members.by_address.get_mut(&it)) {
                let left = Duration::from_millis(millis.into()).min(UNHEARD);
                member.speaks_by = member.speaks_by.max(asked + left);
            }
        }
    }

    fn finding(&mut self, now: Time, suspect: &Suspect) -> Option<Finding> {
        let owner = self.members.resolve(Owner {
            worker: self.config.range.compress(suspect.worker)?,
            incarnation: suspect.incarnation,
        });
        if self.members.deaths.contains_key(&owner) {
            return Some(Finding::Dead {
                worker: suspect.worker,
                incarnation: suspect.incarnation,
            });
        }
        let Some(member) = self.members.by_address.get(&owner.worker) else {
            // A worker that fell silent before this balancer started may not know of it, and will
            // need it if the others are gone when it returns.
            self.members.note_stranger(now, owner);
            return None;
        };
        let heard = member.heard.filter(|_| member.port_closed().is_none())?;
        if suspect.urgent && member.is_heard() && now - heard.max(member.prodded) >= TICK / 2 {
            self.prod(now, owner.worker);
        }
        Some(Finding::Heard {
            worker: suspect.worker,
            millis_ago: whole_millis(now - heard),
        })
    }

    /// `asked` is when the witness last heard from this balancer, which bounds its testimony's age.
    pub(super) fn weigh(
        &mut self,
        now: Time,
        witness: SocketAddr,
        asked: Time,
        findings: &[Finding],
    ) {
        for finding in findings {
            let (Finding::Heard { worker, .. } | Finding::Dead { worker, .. }) = *finding;
            let Some(worker) = self.config.range.compress(worker) else {
                continue;
            };
            match *finding {
                Finding::Dead { incarnation, .. } => {
                    let owner = Owner {
                        worker,
                        incarnation,
                    };
                    self.declare_dead(now, owner, Cause::Reported);
                }
                Finding::Heard { millis_ago, .. } => {
                    let heard = before(asked, Duration::from_millis(millis_ago.into()));
                    let member = self.members.by_address.get_mut(&worker);
                    if let Some(doubt) = member.and_then(|member| member.doubt.as_mut()) {
                        self.changed |= doubt.heard_by(now, witness, heard);
                    }
                }
            }
        }
    }

    pub(super) fn tell_peers(&mut self, now: Time, body: &Body) {
        for (address, peer) in self.peers.iter().filter(|(_, peer)| peer.is_heard(now)) {
            self.node
                .send(now, address, peer.contact.stamp, body.clone());
        }
    }
}

impl Doubt {
    /// Takes evidence that the worker was running at this time.
    pub fn ran_at(&mut self, time: Time) {
        for since in self.silent_since.values_mut() {
            *since = time.max(*since);
        }
        self.asking_since = self.asking_since.max(time);
        self.port_closed.take_if(|closed| *closed < time);
    }

    /// Takes the word of a `witness` that it `heard` the worker then. True if it is the new relay.
    pub fn heard_by(&mut self, now: Time, witness: SocketAddr, heard: Time) -> bool {
        self.ran_at(heard);
        // A relay stays until another witness is clearly ahead of it.
        let is_better = |(relay, last)| {
            heard
                >= if relay == witness {
                    last
                } else {
                    last + TICK * 3 / 2
                }
        };
        if self.port_closed.is_some() || now - heard >= OVERDUE || !self.relay.is_none_or(is_better)
        {
            return false;
        }
        (self.next_inquiry, self.had_relay) = (self.next_inquiry.min(now + TICK), true);
        (self.relay.replace((witness, heard))).is_none_or(|(relay, _)| relay != witness)
    }
}
