//! A scenario's fleet events, spelt out node by node.

use std::num::NonZeroU16;
use std::sync::mpsc::Sender;
use std::time::Duration;

use crate::check::{Fault, Node};
use crate::scenario::{CutFrom, Disk, EventKind, FaultKind, Role, Scenario, Target};

/// One fault on one node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hit {
    pub at: Duration,
    pub node: Node,
    pub kind: FaultKind,
    pub lasts: Option<Duration>,
}

/// What the checkers are told of a fault.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Notice {
    pub at: Duration,
    pub node: Node,
    pub fault: Fault,
    pub began: bool,
}

impl Notice {
    pub fn send_to(&self, checkers: &[Sender<Self>]) {
        for checker in checkers {
            // A shard that is done has nothing left to judge.
            let _ = checker.send(*self);
        }
    }
}

impl Hit {
    /// The state that the hit first puts its node in.
    pub fn fault(&self) -> Fault {
        match self.kind {
            FaultKind::Kill { .. } => Fault::Dead,
            FaultKind::Stop { .. } => Fault::Stopping,
            FaultKind::Pause => Fault::Paused,
            FaultKind::Cut { from: CutFrom::All } => Fault::Cut,
            FaultKind::Cut {
                from: CutFrom::Config,
            } => Fault::CutFromConfig,
            FaultKind::Cut {
                from: CutFrom::Balancer(n),
            } => Fault::CutFromBalancer(n),
            FaultKind::Cut { .. } => Fault::Apart,
            FaultKind::Degrade(_) => Fault::Degraded,
        }
    }

    /// The disk that the node comes back with, if the hit ends its process.
    pub fn disk(&self) -> Option<Disk> {
        match self.kind {
            FaultKind::Kill { disk } | FaultKind::Stop { disk, .. } => Some(disk),
            FaultKind::Pause | FaultKind::Cut { .. } | FaultKind::Degrade(_) => None,
        }
    }

    /// What a machine that cannot see the node knows from the schedule alone, if the fault may be
    /// made and undone up to `slack` late. A stop takes its whole grace.
    pub fn foretold(&self, slack: Duration) -> Vec<Notice> {
        let notice = |at, fault, began| Notice {
            at,
            node: self.node,
            fault,
            began,
        };
        let (mut at, mut fault) = (self.at, self.fault());
        let mut notices = vec![notice(at, fault, true)];
        if let FaultKind::Stop { grace, .. } = self.kind {
            at += grace;
            notices.extend([notice(at, fault, false), notice(at, Fault::Dead, true)]);
            fault = Fault::Dead;
        }
        notices.extend(
            self.lasts
                .map(|lasts| notice(at + lasts + slack, fault, false)),
        );
        notices
    }
}

/// Ends one of the faults in force. Another like it may overlap, and stays.
pub fn lift<T: PartialEq>(in_force: &mut Vec<T>, fault: &T) {
    let place = in_force.iter().position(|it| it == fault);
    in_force.remove(place.expect("a fault ends only after it began"));
}

/// What an operator sets a node's drain to, so that it says goodbye before its supervisor kills it.
pub fn drain_within(grace: Duration) -> Duration {
    grace - (grace / 10).min(Duration::from_millis(100))
}

/// Every fault that starts before the load ends, in the file's order.
pub fn hits(scenario: &Scenario) -> Vec<Hit> {
    let mut hits = Vec::new();
    for event in &scenario.events {
        if let EventKind::Fault(fault) = &event.kind
            && let Target::Nodes(role) = fault.target
        {
            hits.extend((0..fault.count).map(|nth| Hit {
                at: event.at + fault.stagger * nth,
                node: node(role, fault.first + nth),
                kind: fault.kind,
                lasts: fault.lasts,
            }));
        }
    }
    hits.retain(|hit| hit.at < scenario.duration);
    hits
}

/// The nodes that join after time 0, and when.
pub fn additions(scenario: &Scenario) -> Vec<(Duration, Node)> {
    let mut counts =
        [Role::Balancer, Role::Backend, Role::Bridge].map(|it| scenario.fleet.count(it));
    let mut additions = Vec::new();
    for event in &scenario.events {
        if let EventKind::Add { role, count } = event.kind {
            let next = &mut counts[role as usize];
            additions.extend((*next..*next + count).map(|number| (event.at, node(role, number))));
            *next += count;
        }
    }
    additions
}

/// The `fleet.quorum` that an operator states: over half of the most balancers that may run at once.
pub fn quorum(scenario: &Scenario) -> NonZeroU16 {
    let (hits, additions) = (hits(scenario), additions(scenario));
    let is_gone = |node: Node, at: Duration| {
        hits.iter().any(|hit| {
            let ended = match hit.kind {
                FaultKind::Kill { .. } => hit.at,
                FaultKind::Stop { grace, .. } => hit.at + grace,
                _ => return false,
            };
            // An earlier fault's end may start it again.
            let mut own = hits
                .iter()
                .filter(|it| it.node == node && it.disk().is_some());
            hit.node == node && ended < at && own.all(|it| it.lasts.is_none())
        })
    };
    let first = (0..scenario.fleet.balancers).map(|it| (Duration::ZERO, Node::Balancer(it)));
    let all: Vec<_> = first
        .chain(additions)
        .filter(|it| matches!(it.1, Node::Balancer(_)))
        .collect();
    let running = |at| {
        all.iter()
            .filter(|it| it.0 <= at && !is_gone(it.1, at))
            .count()
    };
    homing_fleet::quorum_of(all.iter().map(|it| running(it.0)).max().unwrap_or(0) as u32)
}

fn node(role: Role, number: u32) -> Node {
    match role {
        Role::Balancer => Node::Balancer(number),
        Role::Backend => Node::Backend(number),
        Role::Bridge => Node::Bridge(number),
    }
}
