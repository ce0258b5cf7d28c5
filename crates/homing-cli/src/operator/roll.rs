//! The whole fleet, from every balancer's list. One list lacks the nodes that its balancer is cut from.

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::future::join_all;
use homing_fleet::Role;
use homing_fleet::admin::NodeStatus;

use super::link::Link;

pub struct Roll {
    /// The freshest account of each node, by address.
    pub nodes: Vec<NodeStatus>,
    /// Why some may be missing.
    pub gaps: Vec<String>,
}

impl Roll {
    pub async fn call(link: &Link) -> Result<Self> {
        let mut nodes = link.nodes_of(link.balancer.address).await?;
        let others = (nodes.iter().copied())
            .filter(|it| is_balancer(it) && it.address != link.balancer.address);
        let lists = join_all(others.map(async |it| (it, link.nodes_of(it.address).await))).await;
        let mut faults = Vec::new();
        for (balancer, list) in lists {
            match list {
                Ok(list) => nodes.extend(believed(&balancer, list)),
                Err(fault) => faults.push((balancer.address, fault)),
            }
        }
        if !faults.is_empty() {
            // One that the fleet no longer hears either is missing, and is listed so.
            let fresh = link.nodes_of(link.balancer.address).await?;
            faults.retain(|(at, _)| fresh.iter().any(|it| it.address == *at && !it.suspect));
            nodes.retain(|it| !is_balancer(it));
            nodes.extend(fresh);
        }
        let gap = |(_, fault)| {
            format!("{fault}. That balancer may know more nodes, so let this machine reach it")
        };
        Ok(Self {
            nodes: freshest(nodes),
            gaps: faults.into_iter().map(gap).collect(),
        })
    }
}

fn is_balancer(node: &NodeStatus) -> bool {
    matches!(node.report.role, Role::Balancer { .. })
}

/// A balancer that is cut off forgets no node, so only a fit one's word counts for those that are silent.
fn believed(balancer: &NodeStatus, mut list: Vec<NodeStatus>) -> Vec<NodeStatus> {
    let is_fit = (list.iter()).any(|it| it.address == balancer.address && it.report.state.is_fit());
    list.retain(|it| !is_balancer(it) && (is_fit || !it.suspect));
    list
}

/// A backend is listed at its first worker's address, on which balancers can differ while it drains.
fn freshest(mut nodes: Vec<NodeStatus>) -> Vec<NodeStatus> {
    let (mut addresses, mut backends) = (BTreeSet::new(), BTreeSet::new());
    nodes.sort_by_key(|it| (it.suspect, it.silent_millis));
    nodes.retain(|it| {
        addresses.insert(it.address)
            && match it.report.role {
                Role::Worker { backend, .. } => backends.insert((it.address.ip(), backend)),
                _ => true,
            }
    });
    nodes.sort_by_key(|it| it.address);
    nodes
}
