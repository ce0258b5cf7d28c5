//! Plays a scenario's fleet events: faults, new machines, key rotations and new secrets.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_fleet::State;

use super::fleet::Fleet;
use super::process::Process;
use super::replacement::Runbook;
use crate::check::{Fault, Judge, Node};
use crate::real::schedule::{self, Hit};
use crate::report::Rotation;
use crate::scenario::{Disk, EventKind, FaultKind, Scenario, SecretChange};

/// A refused rotation is asked for again this often.
pub(super) const ASK_AGAIN: Duration = Duration::from_secs(1);
/// How often the operator looks whether a rotation has reached every node.
const LOOK_AGAIN: Duration = Duration::from_millis(100);

pub(super) struct Operator {
    /// By time since time 0; then what ends before what starts; then in the order of planning.
    agenda: BTreeMap<(Duration, bool, usize), Task>,
    planned: usize,
    /// Nodes that were asked to stop, and have not yet.
    stopping: Vec<Hit>,
    /// Nodes that have started again, and are not yet ready.
    starting: Vec<Node>,
    pub rotations: Vec<Rotation>,
    /// The replacement of the secret that is under way.
    runbook: Option<Runbook>,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Task {
    Begin(Hit),
    End(Hit),
    /// A stop's grace has run out.
    Kill(Hit),
    Add(Node),
    Rotate {
        request: usize,
    },
    AwaitEpoch {
        request: usize,
        epoch: u32,
    },
    ReplaceSecret(SecretChange),
    FollowRunbook,
}

impl Operator {
    pub fn new(scenario: &Scenario) -> Self {
        let mut operator = Self {
            agenda: BTreeMap::new(),
            planned: 0,
            stopping: Vec::new(),
            starting: Vec::new(),
            rotations: Vec::new(),
            runbook: None,
        };
        for (at, node) in schedule::additions(scenario) {
            operator.plan(at, Task::Add(node));
        }
        for hit in schedule::hits(scenario) {
            operator.plan(hit.at, Task::Begin(hit));
        }
        let rotations = scenario
            .events
            .iter()
            .filter(|event| event.kind == EventKind::RotateKey);
        for (request, event) in rotations.enumerate() {
            operator.rotations.push(Rotation {
                asked: event.at,
                took_effect: None,
            });
            operator.plan(event.at, Task::Rotate { request });
        }
        for event in &scenario.events {
            if let EventKind::ReplaceSecret(change) = event.kind {
                operator.plan(event.at, Task::ReplaceSecret(change));
            }
        }
        operator
    }

    pub fn next_deadline(&self) -> Duration {
        self.agenda
            .first_key_value()
            .map_or(Duration::MAX, |(key, _)| key.0)
    }

    /// Does one task that is due, if there is one, and says which.
    pub fn act(&mut self, now: Duration, fleet: &mut Fleet, judge: &mut Judge) -> Option<Task> {
        let task = self
            .agenda
            .first_entry()
            .filter(|entry| entry.key().0 <= now)?
            .remove();
        match task {
            Task::Begin(hit) => self.begin(now, hit, fleet, judge),
            Task::End(hit) => self.end(now, hit, fleet, judge),
            Task::Kill(hit) if self.stopping.contains(&hit) => self.exit(now, hit, fleet, judge),
            Task::Kill(_) => {}
            Task::Add(node) => fleet.add(node),
            Task::Rotate { request } => match rotate(fleet) {
                Some(epoch) => self.plan(now, Task::AwaitEpoch { request, epoch }),
                None => self.plan(now + ASK_AGAIN, task),
            },
            Task::AwaitEpoch { request, epoch } if has_reached(fleet, epoch) => {
                self.rotations[request].took_effect = Some(now)
            }
            Task::AwaitEpoch { .. } => self.plan(now + LOOK_AGAIN, task),
            Task::ReplaceSecret(_) if self.runbook.is_some() => self.plan(now + ASK_AGAIN, task),
            Task::ReplaceSecret(change) => {
                self.runbook = Some(Runbook::begin(change, fleet));
                self.plan(now, Task::FollowRunbook);
            }
            Task::FollowRunbook => match self.runbook.as_mut().and_then(|it| it.step(fleet)) {
                Some(wait) => self.plan(now + wait, task),
                None => self.runbook = None,
            },
        }
        Some(task)
    }

    /// Notices processes that have exited by themselves, or become ready.
    pub fn watch(&mut self, now: Duration, fleet: &mut Fleet, judge: &mut Judge) {
        while let Some(&hit) = self
            .stopping
            .iter()
            .find(|hit| state(fleet, hit.node) == Some(State::Stopped))
        {
            self.exit(now, hit, fleet, judge);
        }
        let started =
            |node: &mut Node| state(fleet, *node).is_some_and(|state| state != State::Starting);
        for node in self.starting.extract_if(.., started) {
            judge.fault_ended(now, node, Fault::Dead);
        }
    }

    fn plan(&mut self, at: Duration, task: Task) {
        self.planned += 1;
        self.agenda
            .insert((at, !matches!(task, Task::End(_)), self.planned), task);
    }

    fn begin(&mut self, now: Duration, hit: Hit, fleet: &mut Fleet, judge: &mut Judge) {
        let clock = fleet.clock;
        let Some(machine) = fleet.machine(hit.node) else {
            return;
        };
        let time = machine.time(clock);
        match (hit.kind, &mut machine.process) {
            (FaultKind::Kill { .. } | FaultKind::Stop { .. }, None) => return,
            (FaultKind::Kill { .. }, Some(_)) => return self.exit(now, hit, fleet, judge),
            (FaultKind::Stop { grace, .. }, Some(process)) => {
                process.drain(time, schedule::drain_within(grace));
                self.stopping.push(hit);
                self.plan(now + grace, Task::Kill(hit));
            }
            (FaultKind::Pause, _) => machine.pauses += 1,
            (FaultKind::Cut { from }, _) => machine.cuts.push(from),
            (FaultKind::Degrade(degradation), _) => machine.degradations.push(degradation),
        }
        if let (None, Some(lasts)) = (hit.disk(), hit.lasts) {
            self.plan(now + lasts, Task::End(hit));
        }
        judge.fault_began(now, hit.node, hit.fault());
        fleet.changed(hit.node);
    }

    fn exit(&mut self, now: Duration, hit: Hit, fleet: &mut Fleet, judge: &mut Judge) {
        let Some(machine) = fleet.machine(hit.node) else {
            return;
        };
        machine.process = None;
        machine.backlog.clear();
        for stop in self.stopping.extract_if(.., |stop| stop.node == hit.node) {
            judge.fault_ended(now, stop.node, Fault::Stopping);
        }
        for node in self.starting.extract_if(.., |node| *node == hit.node) {
            judge.fault_ended(now, node, Fault::Dead);
        }
        judge.fault_began(now, hit.node, Fault::Dead);
        fleet.changed(hit.node);
        if let Some(lasts) = hit.lasts {
            self.plan(now + lasts, Task::End(hit));
        }
    }

    fn end(&mut self, now: Duration, hit: Hit, fleet: &mut Fleet, judge: &mut Judge) {
        let Some(machine) = fleet.machine(hit.node) else {
            return;
        };
        match hit.kind {
            FaultKind::Kill { disk } | FaultKind::Stop { disk, .. } => {
                match disk {
                    Disk::Kept => {}
                    Disk::Empty => machine.disk = None,
                    Disk::Old => machine.disk = machine.disk_at_time_zero.clone(),
                }
                self.starting.push(hit.node);
                return fleet.start(hit.node);
            }
            FaultKind::Pause => machine.pauses -= 1,
            FaultKind::Cut { from } => schedule::lift(&mut machine.cuts, &from),
            FaultKind::Degrade(it) => schedule::lift(&mut machine.degradations, &it),
        }
        judge.fault_ended(now, hit.node, hit.fault());
        fleet.changed(hit.node);
    }
}

fn state(fleet: &mut Fleet, node: Node) -> Option<State> {
    Some(fleet.machine(node)?.process.as_ref()?.state())
}

/// The balancers that an operator can talk to.
pub(super) fn reachable(
    fleet: &mut Fleet,
) -> impl Iterator<Item = (Node, homing_quic::Time, &mut homing_fleet::Balancer)> {
    let clock = fleet.clock;
    let ready = fleet
        .machines()
        .filter(|machine| machine.answers() && machine.cuts.is_empty() && machine.is_ready());
    ready.filter_map(move |machine| {
        match (machine.node, machine.time(clock), &mut machine.process) {
            (node, now, Some(Process::Balancer(balancer))) => {
                Some((node, now, &mut balancer.control))
            }
            _ => None,
        }
    })
}

fn rotate(fleet: &mut Fleet) -> Option<u32> {
    let (node, now, balancer) = reachable(fleet).next()?;
    let epoch = balancer.rotate(now).ok()?;
    fleet.changed(node);
    Some(epoch)
}

/// Whether every node that one balancer hears is in this epoch or a later one.
fn has_reached(fleet: &mut Fleet, epoch: u32) -> bool {
    reachable(fleet).next().is_some_and(|(_, now, balancer)| {
        let nodes = balancer.nodes(now);
        nodes
            .iter()
            .all(|node| node.suspect || node.report.epoch >= epoch)
    })
}
