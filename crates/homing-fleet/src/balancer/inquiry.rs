//! Balancers asking each other about a worker that one of them does not hear.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_quic::Time;
use homing_route::Owner;
use rand_chacha::rand_core::RngCore;

use super::Balancer;
use crate::Cause;
use crate::epoch::whole_millis;
use crate::message::{Body, Finding, PAGE, Suspect};
use crate::timing::{CLOSED_INQUIRY, SUSPECT_AFTER, UNANSWERED, before};

/// Workers asked to answer at each inquiry about a closed port.
const PRODDED: usize = 4;

impl Balancer {
    /// Asks each worker itself and every balancer that is heard, and probes through the others.
    pub(super) fn inquire(&mut self, now: Time, workers: &[SocketAddrV4]) {
        let mut suspects = Vec::new();
        for &worker in workers {
            let member = self.members.by_address.get(&worker);
            let Some(doubt) = member.and_then(|member| member.doubt.as_ref()) else {
                continue;
            };
            suspects.extend(doubt.silence.keys().map(|&incarnation| Suspect {
                worker: self.config.range.expand(worker),
                incarnation,
                port_closed: doubt.port_closed.or(doubt.overdue).is_some(),
            }));
            self.beat_worker(now, worker, |beat| beat.urgent = true);
        }
        for page in suspects.chunks(PAGE) {
            self.tell_peers(now, &Body::Inquiry(page.to_vec()));
        }
        if !suspects.is_empty() {
            self.probe(now, workers);
        }
        if suspects.iter().any(|suspect| suspect.port_closed) {
            self.prod_some_workers(now);
        }
    }

    /// An answer shows that what this balancer sends gets through, even if no other is running.
    fn prod_some_workers(&mut self, now: Time) {
        let heard = self.heard_workers();
        let first = self.node.rng.next_u32() as usize % heard.len().max(1);
        let workers = heard.iter().cycle().skip(first);
        for &worker in workers.take(PRODDED.min(heard.len())) {
            self.beat_worker(now, worker, |beat| beat.urgent = true);
        }
    }

    pub(super) fn testify(&mut self, now: Time, asker: SocketAddr, suspects: &[Suspect]) {
        let mut findings = Vec::new();
        for suspect in suspects.iter().take(PAGE) {
            let Suspect {
                worker: address,
                incarnation,
                port_closed,
            } = *suspect;
            let Some(worker) = self.config.range.compress(address) else {
                continue;
            };
            let owner = Owner {
                worker,
                incarnation,
            };
            if self.members.deaths.contains_key(&owner) {
                findings.push(Finding::Dead {
                    worker: address,
                    incarnation,
                });
            } else if let Some(member) = self.members.by_address.get(&worker)
                && let Some(heard) = member.heard.filter(|_| member.is_heard())
            {
                let millis_ago = whole_millis(now - heard);
                findings.push(Finding::Heard {
                    worker: address,
                    millis_ago,
                });
                // The asker cannot wait for the next heartbeat.
                if port_closed && now - heard >= CLOSED_INQUIRY / 2 {
                    self.beat_worker(now, worker, |beat| beat.urgent = true);
                }
            }
        }
        let awaited = suspects.iter().any(|suspect| suspect.port_closed);
        if let Some(peer) = self
            .peers
            .get(asker)
            .filter(|_| awaited || !findings.is_empty())
        {
            self.node
                .send(now, asker, peer.contact.stamp, Body::Testimony(findings));
        }
    }

    pub(super) fn weigh(&mut self, now: Time, witness: SocketAddr, findings: &[Finding]) {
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
                    let ago = Duration::from_millis(millis_ago.into());
                    self.heard_elsewhere(now, worker, Some(witness), ago);
                    let member = self.members.by_address.get_mut(&worker);
                    if let Some(doubt) = member.and_then(|member| member.doubt.as_mut()) {
                        doubt.testified = Some(now);
                    }
                }
            }
        }
    }

    /// `witness` can relay to it.
    pub(super) fn heard_elsewhere(
        &mut self,
        now: Time,
        worker: SocketAddrV4,
        witness: Option<SocketAddr>,
        ago: Duration,
    ) {
        let member = self.members.by_address.get_mut(&worker);
        let Some(doubt) = member.and_then(|member| member.doubt.as_mut()) else {
            return;
        };
        doubt
            .silence
            .values_mut()
            .for_each(|silence| *silence = ago.min(*silence));
        doubt.port_closed.take_if(|closed| ago < now - *closed);
        if doubt.overdue.take_if(|since| ago <= now - *since).is_some() {
            doubt.asked = [None; 2];
        }
        if let Some(witness) = witness
            && doubt.port_closed.or(doubt.overdue).is_none()
            && ago < SUSPECT_AFTER
        {
            let heard = before(now, ago);
            // It keeps its witness until that one falls behind.
            if doubt
                .relay
                .is_none_or(|(relay, last)| relay == witness || heard >= last + UNANSWERED)
            {
                self.changed |= doubt.relay.is_none_or(|(relay, _)| relay != witness);
                // Testimony can be older than the last probe through the same witness.
                doubt.relay = Some((witness, doubt.relay.map_or(heard, |it| heard.max(it.1))));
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
