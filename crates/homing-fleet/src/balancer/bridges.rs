//! The bridges that a balancer hears. It answers their heartbeats and lists them for the operator.
//! They count towards nothing, and their phones' datagrams are routed whether or not they are listed.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use homing_quic::Time;

use crate::admin::NodeStatus;
use crate::epoch::whole_millis;
use crate::message::Message;
use crate::node::{Contact, Node};
use crate::timing::PHONE_MEMORY;
use crate::{Report, State};

const MAX_BRIDGES: usize = 1024;

#[derive(Default)]
pub(super) struct Bridges(BTreeMap<SocketAddr, (Contact, Report)>);

impl Bridges {
    /// Whether the heartbeat is fresh.
    pub fn hear(
        &mut self,
        now: Time,
        node: &mut Node,
        sender: SocketAddr,
        message: &Message,
        report: Report,
    ) -> bool {
        let known = self.0.get(&sender).map(|it| it.0);
        let mut contact = known.unwrap_or_default();
        if !node.admit(now, sender, message, &mut contact) {
            return false;
        }
        if known.is_none() {
            self.0.retain(|_, it| may_run(now, it));
        }
        if known.is_some() || self.0.len() < MAX_BRIDGES {
            self.0.insert(sender, (contact, report));
        }
        true
    }

    pub fn statuses(&self, now: Time) -> impl Iterator<Item = NodeStatus> {
        let listed = self.0.iter().filter(move |(_, it)| may_run(now, it));
        listed.map(move |(&address, &(contact, report))| NodeStatus {
            address,
            report,
            silent_millis: whole_millis(now - contact.heard.unwrap_or_default()),
            suspect: !contact.is_heard(now),
        })
    }
}

fn may_run(now: Time, (contact, report): &(Contact, Report)) -> bool {
    report.state != State::Stopped && contact.heard.is_some_and(|at| now - at < PHONE_MEMORY)
}
