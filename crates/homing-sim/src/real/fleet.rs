//! This machine's nodes, and the faults that the scenario deals them.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Context, bail};
use nix::sys::signal::Signal;

use super::delay_line::DelayLine;
use super::firewall::Firewall;
use super::install::Install;
use super::process::{Group, Process};
use super::schedule::{self, Hit, Notice};
use super::{Faults, Part, Plan};
use crate::check::{Fault, Node};
use crate::scenario::{CutFrom, Degradation, Disk, FaultKind};

pub struct Fleet<'a> {
    plan: &'a Plan,
    firewall: Option<&'a Firewall>,
    members: Vec<Member>,
    /// By time; then ends before beginnings; then in the order of scheduling.
    agenda: BTreeMap<(Duration, bool, usize), Step>,
    scheduled: usize,
    cuts: Vec<(Node, CutFrom)>,
    degraded: Vec<(Node, Degradation)>,
    delay_line: Option<DelayLine>,
    /// They are told of each fault before it is dealt.
    pub checkers: Vec<Sender<Notice>>,
    /// What has happened since the caller last emptied this.
    pub notices: Vec<Notice>,
    /// Nodes that ended when nobody had asked them to.
    pub crashes: Vec<String>,
}

struct Member {
    node: Node,
    process: Process,
    /// Kills and stops that wait for the process to end.
    ending: Vec<Hit>,
    /// Faults may overlap, so a node starts or wakes only when the last is over.
    kept_down: u32,
    kept_paused: u32,
}

#[derive(Clone, Copy)]
enum Step {
    Add(Node),
    Begin(Hit),
    GraceOver(Hit),
    End(Hit),
}

impl<'a> Fleet<'a> {
    /// Starts this machine's share of the nodes that exist at time 0.
    pub fn start(
        plan: &'a Plan,
        install: &Install,
        group: &Group,
        firewall: Option<&'a Firewall>,
    ) -> anyhow::Result<Self> {
        let mut fleet = Self {
            plan,
            firewall,
            members: Vec::new(),
            agenda: BTreeMap::new(),
            scheduled: 0,
            cuts: Vec::new(),
            degraded: Vec::new(),
            delay_line: (firewall.map(|_| DelayLine::start(&plan.layout, plan.scenario.seed)))
                .transpose()?,
            checkers: Vec::new(),
            notices: Vec::new(),
            crashes: Vec::new(),
        };
        let additions = schedule::additions(&plan.scenario);
        let mut hits = schedule::hits(&plan.scenario);
        hits.retain(|hit| plan.runs(hit.node) && plan.faults == Faults::Ours);
        for node in plan.layout.nodes().filter(|node| plan.runs(*node)) {
            let dir = plan.dir.join(node.to_string().replace(' ', "-"));
            let mut command = command(plan, install, node, &hits);
            group.admit(&mut command);
            let mut process = Process::new(command, &dir)?;
            match additions.iter().find(|(_, added)| *added == node) {
                Some(&(at, _)) => fleet.schedule(at, Step::Add(node)),
                None => process
                    .start()
                    .with_context(|| format!("cannot start {node}"))?,
            }
            let ending = Vec::new();
            fleet.members.push(Member {
                node,
                process,
                ending,
                kept_down: 0,
                kept_paused: 0,
            });
        }
        for hit in hits {
            fleet.schedule(hit.at, Step::Begin(hit));
        }
        Ok(fleet)
    }

    /// The nodes that are running, with their process IDs.
    pub fn running(&self) -> Vec<(Node, u32)> {
        let running = |member: &Member| Some((member.node, member.process.id()?));
        self.members.iter().filter_map(running).collect()
    }

    /// Notes the nodes that have ended unasked.
    pub fn look_for_crashes(&mut self, now: Duration) {
        for member in self
            .members
            .iter_mut()
            .filter(|member| member.ending.is_empty())
        {
            if let Some(status) = member.process.poll_exit() {
                let (node, words) = (member.node, member.process.last_words());
                self.crashes
                    .push(format!("{node} crashed by {now:.1?} ({status}): {words}"));
            }
        }
    }

    /// Keeps a copy of each disk that a fault will put back.
    pub fn snapshot_disks(&self) -> anyhow::Result<()> {
        let old = |hit: &Hit| hit.disk() == Some(Disk::Old);
        let hits = schedule::hits(&self.plan.scenario);
        for member in &self.members {
            if hits.iter().any(|hit| hit.node == member.node && old(hit)) {
                member.process.snapshot()?;
            }
        }
        Ok(())
    }

    /// Does all that is due.
    pub fn advance(&mut self, now: Duration) -> anyhow::Result<()> {
        let before = (self.cuts.clone(), self.degraded.clone());
        while let Some(entry) = self.agenda.first_entry()
            && entry.key().0 <= now
        {
            let step = entry.remove();
            self.take(now, step)?;
        }
        self.collect_exits(now);
        if self.cuts != before.0 || self.degraded != before.1 {
            let (Some(firewall), Some(delay_line)) = (self.firewall, &self.delay_line) else {
                bail!("a `cut` or a `degrade` is made only in a run on one machine");
            };
            delay_line.set(self.degraded.clone());
            let degraded = self.degraded.iter().map(|(node, _)| *node);
            firewall.set(&self.plan.layout, &self.cuts, degraded)?;
        }
        Ok(())
    }

    fn take(&mut self, now: Duration, step: Step) -> anyhow::Result<()> {
        match step {
            Step::Add(node) => self.member(node).process.start()?,
            Step::Begin(hit) => self.begin(now, hit),
            Step::GraceOver(hit) => {
                if self.member(hit.node).ending.contains(&hit) {
                    self.member(hit.node).process.signal(Signal::SIGKILL);
                }
            }
            Step::End(hit) => self.end(now, hit)?,
        }
        Ok(())
    }

    fn begin(&mut self, now: Duration, hit: Hit) {
        self.tell(now, hit.node, hit.fault(), true);
        let member = self.member(hit.node);
        match hit.kind {
            FaultKind::Kill { .. } => member.process.signal(Signal::SIGKILL),
            FaultKind::Stop { grace, .. } => {
                member.process.signal(Signal::SIGTERM);
                self.schedule(hit.at + grace, Step::GraceOver(hit));
            }
            FaultKind::Pause => {
                member.kept_paused += 1;
                member.process.signal(Signal::SIGSTOP);
            }
            FaultKind::Cut { from } => self.cuts.push((hit.node, from)),
            FaultKind::Degrade(degradation) => self.degraded.push((hit.node, degradation)),
        }
        if hit.disk().is_some() {
            let member = self.member(hit.node);
            member.kept_down += 1;
            member.ending.push(hit);
        } else if let Some(lasts) = hit.lasts {
            self.schedule(hit.at + lasts, Step::End(hit));
        }
    }

    /// Starts the downtime of each node that has ended as it was told to.
    fn collect_exits(&mut self, now: Duration) {
        let mut ended = Vec::new();
        for member in self
            .members
            .iter_mut()
            .filter(|member| !member.ending.is_empty())
        {
            member.process.poll_exit();
            if member.process.id().is_none() {
                ended.append(&mut member.ending);
            }
        }
        for hit in ended {
            let mut down_since = now;
            if let FaultKind::Stop { grace, .. } = hit.kind {
                self.tell(now, hit.node, Fault::Stopping, false);
                self.tell(now, hit.node, Fault::Dead, true);
                // Phones on other machines cannot see the exit, and go by the schedule.
                if matches!(self.plan.part, Part::Host { .. }) {
                    down_since = hit.at + grace;
                }
            }
            if let Some(lasts) = hit.lasts {
                self.schedule(down_since + lasts, Step::End(hit));
            }
        }
    }

    fn end(&mut self, now: Duration, hit: Hit) -> anyhow::Result<()> {
        let member = self.member(hit.node);
        match hit.kind {
            FaultKind::Kill { disk } | FaultKind::Stop { disk, .. } => {
                member.process.swap_disk(disk)?;
                member.kept_down -= 1;
                if member.kept_down == 0 {
                    member.process.start()?;
                }
            }
            FaultKind::Pause => member.kept_paused -= 1,
            FaultKind::Cut { from } => schedule::lift(&mut self.cuts, &(hit.node, from)),
            FaultKind::Degrade(it) => schedule::lift(&mut self.degraded, &(hit.node, it)),
        }
        let member = self.member(hit.node);
        member.process.signal(match member.kept_paused {
            0 => Signal::SIGCONT,
            _ => Signal::SIGSTOP,
        });
        let fault = hit.disk().map_or(hit.fault(), |_| Fault::Dead);
        self.tell(now, hit.node, fault, false);
        Ok(())
    }

    fn member(&mut self, node: Node) -> &mut Member {
        let member = self.members.iter_mut().find(|member| member.node == node);
        member.expect("only this machine's nodes are scheduled")
    }

    fn schedule(&mut self, at: Duration, step: Step) {
        let begins = matches!(step, Step::Add(_) | Step::Begin(_));
        self.agenda.insert((at, begins, self.scheduled), step);
        self.scheduled += 1;
    }

    fn tell(&mut self, at: Duration, node: Node, fault: Fault, began: bool) {
        let notice = Notice {
            at,
            node,
            fault,
            began,
        };
        notice.send_to(&self.checkers);
        self.notices.push(notice);
    }
}

fn command(plan: &Plan, install: &Install, node: Node, hits: &[Hit]) -> Command {
    let layout = &plan.layout;
    let mut settings = Vec::new();
    let mut command;
    match node {
        Node::Balancer(number) => {
            command = install.command(["balancer"]);
            command.args(["--listen", &layout.public(number).to_string()]);
            command.args(["--threads", &plan.balancer_threads.to_string()]);
            if plan.hides_own_addresses() {
                settings.push(format!("balancer.known_as={}", layout.public(0)));
            }
        }
        Node::Bridge(number) => {
            command = install.command(["bridge"]);
            command.args(["--listen", &layout.bridge(number).to_string()]);
            command.args(["--threads", "1"]);
        }
        Node::Backend(number) => {
            let hot_factor = plan.scenario.fleet.heat(number);
            command = install.command(["backend"]);
            command.args(["--threads", &layout.workers.to_string()]);
            settings.extend([
                format!("courier.load.backend={number}"),
                format!("courier.load.hot_factor={hot_factor:?}"),
                format!("courier.discard={}", !plan.store_photos),
            ]);
            if plan.direct_return {
                let publics = (0..layout.balancers).map(|n| layout.public(n).to_string());
                let publics = Vec::from_iter(publics.collect::<BTreeSet<_>>());
                settings.push(format!("backend.direct_return={publics:?}"));
            }
        }
    }
    // An operator sets the drain to end within the time that the supervisor allows.
    let graces = hits.iter().filter_map(|hit| match hit.kind {
        FaultKind::Stop { grace, .. } if hit.node == node => Some(grace),
        _ => None,
    });
    let drain = graces
        .min()
        .map(|grace| super::schedule::drain_within(grace).as_millis());
    for key in ["backend.drain", "backend.drain_limit", "bridge.drain"] {
        settings.extend(drain.map(|millis| format!("{key}={millis}ms")));
    }
    command.args(["--tunnel", &layout.tunnel(node).to_string()]);
    command.args(["--admin", &layout.admin(node).to_string()]);
    for setting in settings.into_iter().chain(plan.all_settings()) {
        command.args(["--set", &setting]);
    }
    command
}
