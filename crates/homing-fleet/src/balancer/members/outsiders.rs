//! Workers that serve, and whose addresses this balancer's range leaves out.
//!
//! It cannot route to them, so it stands aside for a balancer that can. Their IDs may open here and
//! name other addresses, whose silence says nothing of them.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV4};

use homing_quic::Time;
use homing_route::Owner;

use crate::balancer::Balancer;
use crate::message::{Body, MAX_NAMESAKES, Message};
use crate::node::Contact;
use crate::timing::{FRESH, SILENT_VERDICT};
use crate::{Event, Role, State};

const MAX_INCARNATIONS: usize = 1 << 17;

#[derive(Default)]
pub struct Outsiders {
    /// When each of their incarnations was last reported.
    heard: BTreeMap<u32, Time>,
    /// The same, by the addresses that their IDs hold.
    named: BTreeMap<Owner, Time>,
    /// The first and the latest of an unbroken run of their heartbeats.
    run: Option<(Time, Time)>,
}

impl Outsiders {
    /// Whether one has reported this incarnation within a verdict's time.
    pub fn includes(&self, now: Time, incarnation: u32) -> bool {
        (self.heard.get(&incarnation)).is_some_and(|at| now - *at < SILENT_VERDICT)
    }

    /// The incarnations whose IDs name `worker` here, and which it would take for its earlier lives.
    pub fn namesakes(&self, worker: SocketAddrV4) -> Vec<u32> {
        let [first, last] = [0, u32::MAX].map(|incarnation| Owner {
            worker,
            incarnation,
        });
        let named = self.named.range(first..=last).take(MAX_NAMESAKES);
        named.map(|(owner, _)| owner.incarnation).collect()
    }

    /// Since when there has been one.
    pub fn since(&self, now: Time) -> Option<Time> {
        let (first, last) = self.run?;
        (now - last < FRESH).then_some(first)
    }

    pub fn forget(&mut self, now: Time) {
        self.heard.retain(|_, at| now - *at < SILENT_VERDICT);
        self.named.retain(|_, at| now - *at < SILENT_VERDICT);
    }
}

impl Balancer {
    /// It gets no heartbeat in answer, so it sends no reply this way.
    pub(in crate::balancer) fn hear_outsider(
        &mut self,
        now: Time,
        worker: SocketAddr,
        message: &Message,
    ) {
        if let Body::Beat(beat) = &message.body
            && let Role::Worker { incarnation, .. } = beat.report.role
            && !matches!(beat.report.state, State::Starting | State::Stopped)
            && (self.node).admit(now, worker, message, &mut Contact::default())
        {
            let outsiders = &mut self.members.outsiders;
            let since = outsiders.since(now);
            outsiders.run = Some((since.unwrap_or(now), now));
            let formers = beat.tail.iter().flat_map(|it| &it.formers);
            let (named, mut is_news) = (beat.tail.as_ref().and_then(|it| it.named), false);
            for &incarnation in formers.chain([&incarnation]) {
                if outsiders.heard.len() < MAX_INCARNATIONS {
                    outsiders.heard.insert(incarnation, now);
                }
                if let Some(worker) = named.filter(|_| outsiders.named.len() < MAX_INCARNATIONS) {
                    is_news |= outsiders
                        .named
                        .insert(
                            Owner {
                                worker,
                                incarnation,
                            },
                            now,
                        )
                        .is_none();
                }
            }
            if let Some(namesake) =
                named.filter(|it| is_news && self.members.by_address.contains_key(it))
            {
                self.prod(now, namesake);
            }
            if since.is_none() {
                self.node.emit(Event::OutsideRange(worker));
            }
        }
    }
}
