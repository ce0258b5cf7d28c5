//! An operator who replaces the fleet secret by the runbook.

use std::collections::VecDeque;
use std::time::Duration;

use homing_fleet::replacement::Replacement;
use rand::Rng;
use rand::seq::SliceRandom;

use super::fleet::Fleet;
use super::machine::{Machine, node_at};
use super::operator::{ASK_AGAIN, reachable};
use crate::check::Node;
use crate::scenario::SecretChange;

pub(super) struct Runbook {
    change: SecretChange,
    /// The machines that have yet to take the operator's file.
    to_visit: VecDeque<Node>,
}

impl Runbook {
    pub fn begin(change: SecretChange, fleet: &mut Fleet) -> Self {
        let both = fleet.installed.secrets.with_new(fleet.random.random());
        fleet.installed.secrets = both.expect("the last replacement has ended");
        let to_visit = every_machine(fleet);
        Self { change, to_visit }
    }

    /// Says how long to wait before the next step, if there is one.
    pub fn step(&mut self, fleet: &mut Fleet) -> Option<Duration> {
        let secrets = fleet.installed.secrets.clone();
        let remaining = secrets.using_new().or(secrets.without_old());
        if let Some(node) = self.to_visit.pop_front() {
            let skips = self.change.skips_the_down;
            if install(fleet, node, skips) || skips && remaining.is_some() {
                return Some(self.change.stagger);
            }
            self.to_visit.push_back(node);
            return Some(ASK_AGAIN / self.to_visit.len() as u32);
        }
        let remaining = remaining?;
        let progress = reachable(fleet).next().map(|(_, now, balancer)| {
            Replacement::new(&secrets, balancer.status(now), &balancer.nodes(now))
        });
        if progress.as_ref().is_some_and(|it| it.waits().is_none()) {
            (fleet.installed.secrets, self.to_visit) = (remaining, every_machine(fleet));
            return Some(self.change.wait);
        }
        self.to_visit = match progress {
            Some(progress) => (progress.lack_newest.into_iter().chain(progress.use_another))
                .filter_map(node_at)
                .collect(),
            None => every_machine(fleet),
        };
        Some(ASK_AGAIN)
    }
}

fn every_machine(fleet: &mut Fleet) -> VecDeque<Node> {
    let mut nodes: Vec<_> = fleet.machines().map(|machine| machine.node).collect();
    nodes.shuffle(&mut fleet.random);
    nodes.into()
}

/// Copies the operator's file to a machine, and says whether it will run by that file from now on.
fn install(fleet: &mut Fleet, node: Node, skips_the_down: bool) -> bool {
    let (secrets, clock) = (fleet.installed.secrets.clone(), fleet.clock);
    let can_be_reached =
        |it: &&mut Machine| it.answers() || it.process.is_none() && !skips_the_down;
    let Some(machine) = fleet.machine(node).filter(can_be_reached) else {
        return false;
    };
    machine.secret_file = secrets.clone();
    let now = machine.time(clock);
    let is_taken = (machine.process.as_mut()).is_none_or(|it| it.reload(now, secrets));
    fleet.changed(node);
    is_taken
}
