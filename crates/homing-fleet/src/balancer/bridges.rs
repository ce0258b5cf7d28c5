//! The bridges that a balancer hears. It answers their heartbeats and lists them for the operator.
//! They count towards nothing, and their phones' datagrams are routed whether or not they are listed.
//! But a new session goes to a named pool only if its bridge is.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use homing_quic::Time;
use rustc_hash::FxHashMap;

use crate::admin::{Details, NodeStatus};
use crate::epoch::whole_millis;
use crate::message::{BridgeBeat, Message};
use crate::node::{Contact, Node};
use crate::timing::PHONE_MEMORY;
use crate::{Serves, State};

const MAX_BRIDGES: usize = 1024;

#[derive(Default)]
pub(super) struct Bridges(BTreeMap<SocketAddr, (Contact, BridgeBeat)>);

impl Bridges {
    /// `None` unless the heartbeat is fresh. Otherwise, whether [`Self::entrances`] has changed.
    pub fn hear(
        &mut self,
        now: Time,
        node: &mut Node,
        sender: SocketAddr,
        message: &Message,
        beat: &BridgeBeat,
    ) -> Option<bool> {
        let known = self.0.get(&sender).map(|it| it.0);
        let mut contact = known.unwrap_or_default();
        if !node.admit(now, sender, message, &mut contact) {
            return None;
        }
        if known.is_none() {
            self.0.retain(|_, it| may_run(now, it));
        }
        if known.is_none() && self.0.len() == MAX_BRIDGES {
            return Some(false);
        }
        let before = self.0.insert(sender, (contact, beat.clone()));
        Some(before.and_then(|it| it.1.entrance) != beat.entrance)
    }

    /// The public address that each of their sockets stands for.
    pub fn entrances(&self) -> FxHashMap<SocketAddr, SocketAddr> {
        // A port may have passed from a dead bridge to another on its machine, so the latest comes last.
        let mut bridges = Vec::from_iter(&self.0);
        bridges.sort_by_key(|(_, (contact, _))| contact.heard);
        let named =
            (bridges.into_iter()).filter_map(|(at, it)| Some((at.ip(), it.1.entrance.as_ref()?)));
        let sockets = named.flat_map(|(ip, it)| {
            it.ports
                .iter()
                .map(move |port| ((ip, *port).into(), it.public))
        });
        sockets.collect()
    }

    pub fn statuses(&self, now: Time) -> impl Iterator<Item = NodeStatus> {
        let listed = self.0.iter().filter(move |(_, it)| may_run(now, it));
        listed.map(move |(&address, (contact, beat))| NodeStatus {
            address,
            report: beat.report,
            silent_millis: whole_millis(now - contact.heard.unwrap_or_default()),
            suspect: !contact.is_heard(now),
            details: Details {
                serves: Serves::new(beat.entrance.iter().map(|it| it.public)).unwrap_or_default(),
                ..Details::default()
            },
        })
    }
}

fn may_run(now: Time, (contact, beat): &(Contact, BridgeBeat)) -> bool {
    beat.report.state != State::Stopped && contact.heard.is_some_and(|at| now - at < PHONE_MEMORY)
}
