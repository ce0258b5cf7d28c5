//! The backends of each public address, for `homing status`.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use homing_fleet::admin::NodeStatus;
use homing_fleet::{Role, Serves, State};
use serde::Serialize;

use super::refusals;

#[derive(Serialize)]
pub struct Pool {
    address: SocketAddr,
    backends: usize,
    /// Those that are ready, and not cordoned.
    ready: usize,
    /// A backend that is in several pools counts all of its sessions in each.
    sessions: u64,
}

/// One for each address that a backend names, or that a balancer `remembers` one to have named.
pub fn list(nodes: &[NodeStatus], mut remembered: BTreeSet<SocketAddr>) -> Vec<Pool> {
    let backends = nodes.iter().filter(|it| is_backend(it));
    remembered.extend(backends.flat_map(|it| it.details.serves.named()));
    let pool = |address| {
        let members = members(nodes, Some(address));
        let is_ready = |it: &&&NodeStatus| {
            !it.suspect && it.report.state == State::Ready && it.report.weight > 0
        };
        Pool {
            address,
            backends: members.len(),
            ready: members.iter().filter(is_ready).count(),
            sessions: members.iter().map(|it| u64::from(it.report.sessions)).sum(),
        }
    };
    remembered.into_iter().map(pool).collect()
}

/// A sentence for each reason why an address's phones are refused, or get no answer.
pub fn faults(nodes: &[NodeStatus], pools: &[Pool]) -> Vec<String> {
    let is_served = |public| {
        let serves = |it: &&NodeStatus| {
            !it.suspect && it.report.state.is_serving() && !it.details.is_holding
        };
        members(nodes, public).iter().any(serves)
    };
    let mut faults = refusals::find(&members(nodes, None));
    let general = faults.clone();
    if pools.len() > Serves::MOST_IN_A_FLEET {
        faults.push(format!(
            "backends have named {} addresses in ten minutes, and balancers keep pools for {} of them",
            pools.len(),
            Serves::MOST_IN_A_FLEET
        ));
    }
    for &Pool { address, .. } in pools {
        let own = refusals::find(&members(nodes, Some(address)));
        let own = own.into_iter().filter(|it| !general.contains(it));
        faults.extend(own.map(|it| format!("at {address}, {it}")));
        if !is_served(Some(address)) {
            faults.push(format!(
                "no backend takes sessions at {address}; an address that is given up is listed for ten minutes"
            ));
        }
    }
    let is_bridge = |it: &&NodeStatus| matches!(it.report.role, Role::Bridge { .. });
    for bridge in nodes.iter().filter(is_bridge).filter(|it| !it.suspect) {
        let public = bridge.details.serves.named().first().copied();
        if !pools.is_empty()
            && !is_served(public)
            && pools.iter().all(|it| Some(it.address) != public)
        {
            faults.push(format!(
                "the bridge {} stands for no pool, so its phones get no session: set its `bridge.serves`",
                bridge.address
            ));
        }
    }
    faults
}

pub fn table(pools: &[Pool]) -> String {
    let addresses = pools.iter().map(|it| it.address.to_string().len());
    let width = addresses.fold(4, usize::max);
    let mut text = format!("{:width$}  BACKENDS  READY  SESSIONS\n", "POOL");
    for it in pools {
        text += &format!(
            "{:width$}  {:8}  {:5}  {:8}\n",
            it.address, it.backends, it.ready, it.sessions
        );
    }
    text
}

fn is_backend(node: &NodeStatus) -> bool {
    matches!(node.report.role, Role::Worker { .. })
}

fn members(nodes: &[NodeStatus], public: Option<SocketAddr>) -> Vec<&NodeStatus> {
    let backends = nodes.iter().filter(|it| is_backend(it));
    backends
        .filter(|it| it.details.serves.has(public))
        .collect()
}
