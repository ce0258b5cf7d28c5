//! The whole fleet, from the list of every balancer that the settings or another list names.
//! One list lacks the nodes that its balancer is cut from.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Instant;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::future::join_all;
use homing_fleet::admin::{NodeStatus, Request, Response};
use homing_fleet::{FRESH, Role};

use super::link::{Link, NotRunning};

pub struct Census {
    /// The freshest account of each node, by address.
    pub nodes: Vec<NodeStatus>,
    /// Why some may be missing.
    pub gaps: Vec<String>,
    /// Balancers of the settings that may be running, but that neither answer nor are known to the fleet.
    pub strangers: Vec<SocketAddr>,
}

impl Census {
    pub async fn take(link: &Link) -> Result<Self> {
        let first = link.balancer.address;
        let mut nodes = link.nodes_of(first).await?;
        let (mut asked, mut faults, mut apart) = (BTreeSet::from([first]), Vec::new(), Vec::new());
        let mut heard = BTreeSet::from_iter(heard_balancers(&nodes));
        loop {
            let named = nodes.iter().filter(|it| is_balancer(it));
            let all = named.map(|it| it.address).chain(link.seeds.iter().copied());
            let next = Vec::from_iter(all.filter(|it| asked.insert(*it)));
            if next.is_empty() {
                break;
            }
            let lists = next
                .into_iter()
                .map(async |it| (it, link.nodes_of(it).await));
            for (balancer, list) in join_all(lists).await {
                match list {
                    Ok(list) => {
                        if heard.contains(&balancer) {
                            heard.extend(heard_balancers(&list));
                        } else {
                            apart.push(balancer);
                        }
                        nodes.extend(believed(balancer, list));
                    }
                    Err(fault) => faults.push((balancer, fault)),
                }
            }
        }
        let is_stranger = |(at, fault): &&(SocketAddr, anyhow::Error)| {
            // A name may have addresses of both families, and a fleet uses one.
            at.is_ipv4() == first.is_ipv4()
                && !fault.is::<NotRunning>()
                && nodes.iter().all(|it| it.address != *at)
        };
        let strangers = Vec::from_iter(faults.iter().filter(is_stranger).map(|it| it.0));
        if !faults.is_empty() {
            // One that the fleet no longer hears either is missing, and is listed so.
            let has_failed = |at: &SocketAddr| faults.iter().any(|it| it.0 == *at);
            let witnesses = heard.iter().filter(|it| **it != first && !has_failed(it));
            let lists = join_all(witnesses.map(|it| link.nodes_of(*it))).await;
            nodes.retain(|it| !has_failed(&it.address));
            let fresh = lists
                .into_iter()
                .flatten()
                .flatten()
                .chain(link.nodes_of(first).await?);
            nodes.extend(fresh.filter(|it| has_failed(&it.address)));
            faults.retain(|(at, _)| heard_balancers(&nodes).any(|it| it == *at));
        }
        let mut nodes = freshest(nodes);
        let drained = have_drained(link, &nodes).await;
        nodes.retain(|it| !drained.contains(&it.address));
        // A balancer's own word does not show that the fleet hears it.
        apart.retain(|it| !heard.contains(it));
        for node in &mut nodes {
            node.suspect |= apart.contains(&node.address);
        }
        let gap = |(_, fault)| {
            format!("{fault}. That balancer may know more nodes, so let this machine reach it")
        };
        Ok(Self {
            nodes,
            gaps: faults.into_iter().map(gap).collect(),
            strangers,
        })
    }
}

/// The silent balancers whose last word to the fleet was a goodbye, which some balancer has missed.
async fn have_drained(link: &Link, nodes: &[NodeStatus]) -> Vec<SocketAddr> {
    let listed = Instant::now();
    let ask = async |node: &NodeStatus| {
        let request = Request::Goodbye { of: node.address };
        let is_last_word = async |(_, answer)| {
            let Ok(Response::Goodbye {
                millis_ago: Some(ago),
                run,
            }) = answer
            else {
                return false;
            };
            let silent_millis = u128::from(node.silent_millis) + listed.elapsed().as_millis();
            let ago = u128::from(ago);
            match run.zip(node.details.run) {
                Some((leaver, listed)) if leaver == listed => true,
                // Runs have no order, so another process's goodbye counts only if it came surely later.
                Some(_) => ago + FRESH.as_millis() <= u128::from(node.silent_millis),
                // Release cf46680e names no runs. A paused balancer dates a heartbeat up to `FRESH` late.
                None => ago <= silent_millis + FRESH.as_millis(),
            }
        };
        let answers = link.answers(heard_balancers(nodes), &request);
        answers.any(is_last_word).await.then_some(node.address)
    };
    let silent = nodes.iter().filter(|it| is_balancer(it) && it.suspect);
    Vec::from_iter(join_all(silent.map(ask)).await.into_iter().flatten())
}

pub fn heard_balancers(list: &[NodeStatus]) -> impl Iterator<Item = SocketAddr> {
    let heard = list.iter().filter(|it| is_balancer(it) && !it.suspect);
    heard.map(|it| it.address)
}

fn is_balancer(node: &NodeStatus) -> bool {
    matches!(node.report.role, Role::Balancer { .. })
}

/// A balancer that is cut off forgets no node, so only a fit one's word counts for those that are silent.
fn believed(balancer: SocketAddr, mut list: Vec<NodeStatus>) -> Vec<NodeStatus> {
    let is_fit = (list.iter()).any(|it| it.address == balancer && it.report.state.is_fit());
    list.retain(|it| is_fit || !it.suspect);
    list
}

/// A backend is listed at its first worker's address, on which balancers can differ while it drains.
fn freshest(mut nodes: Vec<NodeStatus>) -> Vec<NodeStatus> {
    let (mut addresses, mut backends) = (BTreeSet::new(), BTreeSet::new());
    // A balancer of cf46680e knows no details, and takes a backend that names addresses for full.
    nodes.sort_by_key(|it| (it.suspect, it.details.serves.is_all(), it.silent_millis));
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
