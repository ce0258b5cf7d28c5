//! Workers that serve, and whose addresses this balancer's range leaves out.
//!
//! It cannot route to them, so it stands aside for a balancer that can. Their IDs may open here and
//! name other addresses, whose silence says nothing of them.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use homing_quic::Time;

use crate::balancer::Balancer;
use crate::message::{Body, Message};
use crate::node::Contact;
use crate::timing::{FRESH, SILENT_VERDICT};
use crate::{Event, Role, State};

const MAX_INCARNATIONS: usize = 1 << 17;

#[derive(Default)]
pub struct Outsiders {
    /// When each of their incarnations was last reported.
    heard: BTreeMap<u32, Time>,
    /// The first and the latest of an unbroken run of their heartbeats.
    run: Option<(Time, Time)>,
}

impl Outsiders {
    /// Whether one has reported this incarnation within a verdict's time.
    pub fn includes(&self, now: Time, incarnation: u32) -> bool {
        (self.heard.get(&incarnation)).is_some_and(|at| now - *at < SILENT_VERDICT)
    }

    /// Since when there has been one.
    pub fn since(&self, now: Time) -> Option<Time> {
        let (first, last) = self.run?;
        (now - last < FRESH).then_some(first)
    }

    pub fn forget(&mut self, now: Time) {
        self.heard.retain(|_, at| now - *at < SILENT_VERDICT);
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
            for &incarnation in formers.chain([&incarnation]) {
                if outsiders.heard.len() < MAX_INCARNATIONS {
                    outsiders.heard.insert(incarnation, now);
                }
            }
            if since.is_none() {
                self.node.emit(Event::OutsideRange(worker));
            }
        }
    }
}
