//! `homing status`: each node's state, load and epoch.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use homing_fleet::admin::{NodeStatus, Request, Status};
use homing_fleet::{Role, State, Wait};
use serde::Serialize;

use super::NotYet;
use super::link::{Link, ask};
use crate::config::ConfigArgs;
use crate::node;

/// The state of a balancer that should be running and is not heard.
const MISSING: &str = "missing";

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    config: ConfigArgs,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct FleetStatus {
    /// The balancer whose view this is.
    seen_by: SocketAddr,
    epoch: u32,
    sessions: u64,
    nodes: Vec<Process>,
}

/// A balancer, or a backend with its workers summed. Where they differ, the laggard shows.
#[derive(Serialize)]
struct Process {
    role: node::Role,
    address: SocketAddr,
    state: &'static str,
    sessions: u64,
    /// A backend's own workers, or those that a balancer hears.
    workers: u32,
    epoch: u32,
    secret: String,
    silent_ms: u32,
}

/// Fails, after printing, if a balancer is missing or the fleet has no majority.
pub async fn run(args: StatusArgs) -> Result<()> {
    let config = args.config.load()?;
    let link = Link::open(&config).await?;
    let mut nodes = processes(&link.nodes().await?);
    let (seeds, unresolved) = config.look_up_seeds().await?;
    nodes.extend(absent_seeds(&link, seeds, &nodes).await);
    nodes.sort_by_key(|process| (process.role, process.address));
    let status = FleetStatus {
        seen_by: link.balancer.address,
        epoch: link.balancer.report.epoch,
        sessions: nodes.iter().map(|node| node.sessions).sum(),
        nodes,
    };
    crate::print(if args.json {
        serde_json::to_string_pretty(&status)?
    } else {
        status.table()
    })?;
    let missing = status.nodes.iter().filter(|node| node.state == MISSING);
    let missing: Vec<_> = missing.map(|node| node.address.to_string()).collect();
    ensure!(
        missing.is_empty(),
        NotYet(format!(
            "missing balancers: {}; if they are gone for good, run `homing forget-absent`",
            missing.join(", ")
        ))
    );
    let Status {
        report,
        rotation_waits,
        ..
    } = link.balancer;
    ensure!(
        report.state != State::Ready
            || status.nodes.len() == 1
            || rotation_waits != Some(Wait::OutOfTouch),
        NotYet(format!("{}: {}", status.seen_by, Wait::OutOfTouch))
    );
    unresolved.map_or(Ok(()), |fault| Err(fault.into()))
}

/// The balancers of `fleet.balancers` that the fleet does not know, and that do not answer.
async fn absent_seeds(link: &Link, mut seeds: Vec<SocketAddr>, known: &[Process]) -> Vec<Process> {
    // A name may have addresses of both families, and a fleet uses one.
    seeds.retain(|seed| {
        seed.is_ipv4() == link.balancer.address.is_ipv4()
            && known.iter().all(|node| node.address != *seed)
    });
    let answers = join_all(
        seeds
            .iter()
            .map(|&it| ask(&link.secrets, it, Request::Status)),
    )
    .await;
    let absent = seeds.into_iter().zip(answers).filter(|it| it.1.is_err());
    absent.map(|(it, _)| Process::unheard(it)).collect()
}

fn processes(nodes: &[NodeStatus]) -> Vec<Process> {
    let mut groups: BTreeMap<_, Vec<&NodeStatus>> = BTreeMap::new();
    for node in nodes {
        let (role, id) = match node.report.role {
            Role::Balancer { .. } => (node::Role::Balancer, node.address.port().into()),
            Role::Worker { backend, .. } => (node::Role::Backend, backend),
        };
        groups
            .entry((role, node.address.ip(), id))
            .or_default()
            .push(node);
    }
    groups
        .iter()
        .map(|((role, ..), parts)| Process::new(*role, parts))
        .collect()
}

impl Process {
    /// A balancer of which only the address is known.
    fn unheard(address: SocketAddr) -> Self {
        Self {
            role: node::Role::Balancer,
            address,
            state: MISSING,
            sessions: 0,
            workers: 0,
            epoch: 0,
            secret: "-".into(),
            silent_ms: 0,
        }
    }

    /// `parts` is in order of address, and not empty.
    fn new(role: node::Role, parts: &[&NodeStatus]) -> Self {
        let first = parts[0];
        if role == node::Role::Balancer && first.suspect && first.report.state == State::Stopped {
            return Self::unheard(first.address);
        }
        let reports = || parts.iter().map(|part| part.report);
        let state = reports()
            .map(|report| report.state)
            .find(|&state| state != State::Ready);
        let state = state.unwrap_or(State::Ready);
        let silent = state != State::Stopped && parts.iter().any(|part| part.suspect);
        let secrets = reports()
            .map(|report| report.secrets)
            .find(|secrets| !secrets.uses_new);
        Self {
            role,
            address: first.address,
            state: match role {
                _ if !silent => state.name(),
                node::Role::Balancer => MISSING,
                node::Role::Backend => "silent",
            },
            sessions: reports().map(|report| u64::from(report.sessions)).sum(),
            workers: match first.report.role {
                Role::Balancer { workers } => workers,
                Role::Worker { workers, .. } => workers.into(),
            },
            epoch: reports()
                .map(|report| report.epoch)
                .fold(u32::MAX, u32::min),
            secret: secrets.unwrap_or(first.report.secrets).in_use().to_string(),
            silent_ms: parts
                .iter()
                .map(|part| part.silent_millis)
                .fold(0, u32::max),
        }
    }
}

impl FleetStatus {
    fn table(&self) -> String {
        let width = self
            .nodes
            .iter()
            .map(|node| node.address.to_string().len())
            .fold(7, usize::max);
        let mut lines = vec![format!(
            "ROLE      {:width$}  STATE         SESSIONS  WORKERS  EPOCH  SECRET",
            "ADDRESS"
        )];
        for Process {
            role,
            address,
            state,
            sessions,
            workers,
            epoch,
            secret,
            ..
        } in &self.nodes
        {
            let sessions = match role {
                node::Role::Balancer => "-".into(),
                node::Role::Backend => sessions.to_string(),
            };
            let role = role.name();
            lines.push(format!("{role:8}  {address:width$}  {state:12}  {sessions:>8}  {workers:7}  {epoch:5}  {secret}"));
        }
        lines.push(format!(
            "\n{} sessions in epoch {}, as {} sees it",
            self.sessions, self.epoch, self.seen_by
        ));
        lines.join("\n")
    }
}
