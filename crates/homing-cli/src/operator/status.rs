//! `homing status`: each node's state, load, epoch and version.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::StreamExt;
use homing_fleet::admin::{NodeStatus, Request, Response};
use homing_fleet::{Role, Serves, State};
use serde::Serialize;
use tokio::time::timeout;

use super::NotYet;
use super::census::{Census, heard_balancers};
use super::link::Link;
use super::pools::{self, Pool};
use crate::config::ConfigArgs;
use crate::node;

/// The state of a balancer that should be running and is not heard.
const MISSING: &str = "missing";
/// No more versions are awaited once no node has answered for this long.
const LONGEST_LULL: Duration = Duration::from_secs(1);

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
    /// The balancer that was asked first.
    seen_by: SocketAddr,
    epoch: u32,
    sessions: u64,
    nodes: Vec<Process>,
    pools: Vec<Pool>,
}

/// A balancer, or a backend with its workers summed. Where they differ, the laggard shows.
#[derive(Serialize)]
struct Process {
    role: node::Role,
    address: SocketAddr,
    state: &'static str,
    weight: u16,
    /// Of a bridge, its connections.
    sessions: u64,
    /// A backend's own workers, or those that a balancer hears.
    workers: u32,
    epoch: u32,
    secret: String,
    silent_ms: u32,
    /// With its commit, if the node itself has answered.
    version: Option<String>,
    /// A backend's addresses, which are none if it serves all, or the one that a bridge stands for.
    serves: Serves,
}

/// Fails, after printing, if a balancer is missing or does not answer, less than the stated quorum is heard,
/// a node is too old, a pool has no backend, or ready backends refuse phones.
pub async fn run(args: StatusArgs) -> Result<()> {
    let config = args.config.load()?;
    let link = Link::open(&config).await?;
    let (seeds, unresolved) = config.look_up_seeds().await?;
    let Census { nodes, gaps, .. } = Census::take(&link).await?;
    let [outdated, pools] = link.outdated_and_pools(heard_balancers(&nodes)).await;
    let pools = pools::list(&nodes, pools);
    let refusals = pools::faults(&nodes, &pools);
    let (seen_by, nodes) = (link.balancer.address, processes(&link, &nodes, seeds).await);
    let backends = nodes.iter().filter(|it| it.role == node::Role::Backend);
    let status = FleetStatus {
        seen_by,
        epoch: link.balancer.report.epoch,
        sessions: backends.map(|it| it.sessions).sum(),
        nodes,
        pools,
    };
    crate::print(match args.json {
        true => serde_json::to_string_pretty(&status)?,
        false => status.table(),
    })?;
    let Role::Balancer {
        balancers, quorum, ..
    } = link.balancer.report.role
    else {
        bail!("{seen_by} is not a balancer");
    };
    let quorum = quorum.map_or(0, u16::from);
    if quorum <= balancers / 2 {
        crate::report(format_args!(
            "{seen_by} hears {balancers} balancers; set its `fleet.quorum` to over half of those that may run at once"
        ));
    }
    let missing = status.nodes.iter().filter(|node| node.state == MISSING);
    let missing = Vec::from_iter(missing.map(|it| it.address.to_string())).join(", ");
    if !outdated.is_empty() {
        let outdated = Vec::from_iter(outdated.iter().map(SocketAddr::to_string)).join(", ");
        bail!(NotYet(format!(
            "nodes that are older than release cf46680e: {outdated}; the fleet leaves them out, so stop or upgrade them"
        )));
    } else if !missing.is_empty() {
        bail!(NotYet(format!(
            "missing balancers: {missing}; one that is gone for good is listed for ten minutes, and while it is in `fleet.balancers`"
        )));
    } else if balancers < quorum {
        bail!(NotYet(format!(
            "{seen_by} hears {balancers} of the {quorum} balancers that `fleet.quorum` asks for"
        )));
    } else if !gaps.is_empty() {
        bail!(NotYet(gaps.join("\n  ")));
    } else if !refusals.is_empty() {
        bail!(NotYet(refusals.join("\n  ")));
    }
    unresolved.map_or(Ok(()), |fault| Err(fault.into()))
}

/// The nodes that the fleet knows, and the `seeds` that it does not know.
async fn processes(link: &Link, nodes: &[NodeStatus], mut seeds: Vec<SocketAddr>) -> Vec<Process> {
    // A name may have addresses of both families, and a fleet uses one.
    seeds.retain(|seed| seed.is_ipv4() == link.balancer.address.is_ipv4());
    seeds.retain(|seed| nodes.iter().all(|node| node.address != *seed));
    let heard = nodes.iter().filter(|it| !it.suspect).map(|it| it.address);
    let mut versions = versions(link, heard).await;
    let known = nodes
        .iter()
        .map(|it| Process::new(it, versions.remove(&it.address)));
    let mut all = Vec::from_iter(known.chain(seeds.into_iter().map(Process::unheard)));
    all.sort_by_key(|process| (process.role, process.address));
    all
}

/// Of those that answer. A firewall may keep an operator from thousands of backends.
async fn versions(
    link: &Link,
    nodes: impl Iterator<Item = SocketAddr>,
) -> BTreeMap<SocketAddr, String> {
    let mut answers = pin!(link.answers(nodes, &Request::Version));
    let mut versions = BTreeMap::new();
    while let Ok(Some((node, answer))) = timeout(LONGEST_LULL, answers.next()).await {
        if let Ok(Response::Version(Some(version))) = answer {
            versions.insert(node, version);
        }
    }
    versions
}

impl Process {
    /// A balancer of which only the address is known.
    fn unheard(address: SocketAddr) -> Self {
        Self {
            role: node::Role::Balancer,
            address,
            state: MISSING,
            weight: 0,
            sessions: 0,
            workers: 0,
            epoch: 0,
            secret: "-".into(),
            silent_ms: 0,
            version: None,
            serves: Serves::default(),
        }
    }

    fn new(node: &NodeStatus, version: Option<String>) -> Self {
        let report = node.report;
        let (role, workers, silent) = match report.role {
            Role::Balancer { workers, .. } => (node::Role::Balancer, workers, MISSING),
            Role::Worker { workers, .. } => (node::Role::Backend, workers.into(), "silent"),
            Role::Bridge { .. } => (node::Role::Bridge, 0, "silent"),
        };
        Self {
            role,
            address: node.address,
            state: match (role, report.state, report.weight) {
                _ if node.suspect => silent,
                (node::Role::Backend, State::Ready, 0) => "cordoned",
                (_, state, _) => state.name(),
            },
            weight: report.weight,
            sessions: report.sessions.into(),
            workers,
            epoch: report.epoch,
            secret: report.secrets.in_use().to_string(),
            silent_ms: node.silent_millis,
            version,
            serves: node.details.serves.clone(),
        }
    }
}

impl FleetStatus {
    fn table(&self) -> String {
        let addresses = self.nodes.iter().map(|it| it.address.to_string().len());
        let width = addresses.fold(7, usize::max);
        let mut text = format!("ROLE      {:width$}  ", "ADDRESS");
        text += "STATE         SESSIONS  WORKERS  EPOCH  SECRET    VERSION";
        let has_pools = !self.pools.is_empty();
        let versions = self.nodes.iter().filter_map(|it| it.version.as_ref());
        let version_width = versions.map(String::len).fold(7, usize::max);
        if has_pools {
            text += &format!("{:1$}  SERVES", "", version_width - 7);
        }
        text += "\n";
        for it in &self.nodes {
            let sessions = match it.role {
                node::Role::Balancer => "-".into(),
                _ => it.sessions.to_string(),
            };
            let (role, version) = (it.role.name(), it.version.as_deref().unwrap_or("-"));
            text += &format!(
                "{role:8}  {:width$}  {:12}  {sessions:>8}  {:7}  {:5}  {:8}  ",
                it.address, it.state, it.workers, it.epoch, it.secret
            );
            let serves = match (it.role, it.serves.named()) {
                (node::Role::Backend, []) => "all".into(),
                (_, []) => "-".into(),
                (_, named) => Vec::from_iter(named.iter().map(SocketAddr::to_string)).join(","),
            };
            text += &match has_pools {
                true => format!("{version:version_width$}  {serves}\n"),
                false => format!("{version}\n"),
            };
        }
        if has_pools {
            text += &format!("\n{}", pools::table(&self.pools));
        }
        let (sessions, epoch, seen_by) = (self.sessions, self.epoch, self.seen_by);
        format!("{text}\n{sessions} sessions in epoch {epoch}, as {seen_by} sees it")
    }
}
