//! `homing status`: each node's state, load and epoch.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use homing_fleet::Role;
use homing_fleet::admin::{NodeStatus, Request};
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
    /// Of a bridge, its connections.
    sessions: u64,
    /// A backend's own workers, or those that a balancer hears.
    workers: u32,
    epoch: u32,
    secret: String,
    silent_ms: u32,
}

/// Fails, after printing, if a balancer is missing or less than the stated quorum is heard.
pub async fn run(args: StatusArgs) -> Result<()> {
    let config = args.config.load()?;
    let link = Link::open(&config).await?;
    let mut nodes = Vec::from_iter(link.nodes().await?.iter().map(Process::new));
    let (seeds, unresolved) = config.look_up_seeds().await?;
    nodes.extend(absent_seeds(&link, seeds, &nodes).await);
    nodes.sort_by_key(|process| (process.role, process.address));
    let status = FleetStatus {
        seen_by: link.balancer.address,
        epoch: link.balancer.report.epoch,
        sessions: nodes
            .iter()
            .filter(|it| it.role == node::Role::Backend)
            .map(|node| node.sessions)
            .sum(),
        nodes,
    };
    crate::print(if args.json {
        serde_json::to_string_pretty(&status)?
    } else {
        status.table()
    })?;
    if let Role::Balancer {
        balancers, quorum, ..
    } = link.balancer.report.role
        && quorum.is_none_or(|it| it.get() <= balancers / 2)
    {
        eprintln!(
            "homing: {} hears {balancers} balancers; set its `fleet.quorum` to over half of those that may run at once",
            status.seen_by
        );
    }
    let missing = status.nodes.iter().filter(|node| node.state == MISSING);
    let missing: Vec<_> = missing.map(|node| node.address.to_string()).collect();
    ensure!(
        missing.is_empty(),
        NotYet(format!(
            "missing balancers: {}; one that is gone for good is listed for ten minutes, and while it is in `fleet.balancers`",
            missing.join(", ")
        ))
    );
    if let Role::Balancer {
        balancers,
        quorum: Some(quorum),
        ..
    } = link.balancer.report.role
    {
        ensure!(
            balancers >= quorum.get(),
            NotYet(format!(
                "{} hears {balancers} of the {quorum} balancers that `fleet.quorum` asks for",
                status.seen_by
            ))
        );
    }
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

    fn new(node: &NodeStatus) -> Self {
        let report = node.report;
        let (role, workers, silent) = match report.role {
            Role::Balancer { workers, .. } => (node::Role::Balancer, workers, MISSING),
            Role::Worker { workers, .. } => (node::Role::Backend, workers.into(), "silent"),
            Role::Bridge { .. } => (node::Role::Bridge, 0, "silent"),
        };
        Self {
            role,
            address: node.address,
            state: if node.suspect {
                silent
            } else {
                report.state.name()
            },
            sessions: report.sessions.into(),
            workers,
            epoch: report.epoch,
            secret: report.secrets.in_use().to_string(),
            silent_ms: node.silent_millis,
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
                _ => sessions.to_string(),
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
