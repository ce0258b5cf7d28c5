//! The nodes whose heartbeats are too old to read. A balancer gives them nothing, and lists them for the operator.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use homing_quic::Time;

use crate::message::{Message, PAGE};
use crate::node::{Contact, Node};

/// By their runs, since a backend speaks from any of its workers' addresses.
#[derive(Default)]
pub(super) struct Outdated(BTreeMap<u64, (SocketAddr, Contact)>);

impl Outdated {
    /// Only a fresh heartbeat counts, so a recording of a node that has since been upgraded does not.
    pub fn hear(&mut self, now: Time, node: &mut Node, sender: SocketAddr, message: &Message) {
        let run = message.stamp.run;
        let mut contact = self.0.get(&run).map(|it| it.1).unwrap_or_default();
        if node.admit(now, sender, message, &mut contact) {
            self.0.retain(|at, it| *at != run && runs(now, it.1));
            if self.0.len() < PAGE {
                self.0.insert(run, (sender, contact));
            }
        }
    }

    pub fn addresses(&self, now: Time) -> Vec<SocketAddr> {
        let running = self.0.values().filter(|it| runs(now, it.1));
        running.map(|it| it.0).collect()
    }
}

fn runs(now: Time, contact: Contact) -> bool {
    (contact.heard).is_some_and(|at| now - at < crate::timing::UNHEARD)
}
