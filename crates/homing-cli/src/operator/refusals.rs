//! Why phones are refused although the backends are ready.

use std::collections::BTreeMap;

use homing_fleet::admin::NodeStatus;
use homing_fleet::{Role, State};

/// A fault names no more backends of one kind than this.
const NAMED: usize = 8;

/// A sentence for each cause, which names those of one pool's backends.
pub fn find(nodes: &[&NodeStatus]) -> Vec<String> {
    let takers = takers(nodes);
    let mut kinds: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for &node in &takers {
        if let Some(applications) = node.details.applications {
            kinds.entry(applications).or_default().push(node);
        }
    }
    let mut faults = Vec::new();
    if kinds.len() > 1 {
        let mut kinds = Vec::from_iter(kinds.into_values());
        kinds.sort_by_key(|it| (it.len(), it[0].address));
        let kinds = Vec::from_iter(kinds.iter().map(|it| format!("({})", names(it))));
        faults.push(format!(
            "these groups of backends serve different applications: {}. A handshake may go to any of them, and is refused if that one lacks its application. Give them all the same, as `homing check` lists them, or give each group its own address by `backend.serves`",
            kinds.join(" and ")
        ));
    }
    if !takers.is_empty() && takers.iter().all(|it| it.details.refuses_some) {
        faults.push(format!(
            "on every backend that takes sessions ({}), one address has its whole share, and its next phone is refused. If that is a proxy, have it keep phones' addresses. Otherwise raise `backend.max_sessions`, or add backends",
            names(&takers)
        ));
    }
    faults
}

/// The backends that get new sessions: the ready ones, or else the impaired, or else the cordoned.
fn takers<'a>(nodes: &[&'a NodeStatus]) -> Vec<&'a NodeStatus> {
    let rank = |it: &NodeStatus| match (it.report.role, it.report.state) {
        (Role::Worker { .. }, State::Ready | State::Impaired) if !it.suspect => {
            Some((it.report.weight > 0, it.report.state == State::Ready))
        }
        _ => None,
    };
    let best = nodes.iter().copied().filter_map(rank).max();
    Vec::from_iter(
        nodes
            .iter()
            .copied()
            .filter(|it| best.is_some() && rank(it) == best),
    )
}

fn names(nodes: &[&NodeStatus]) -> String {
    let named = Vec::from_iter(nodes.iter().take(NAMED).map(|it| it.address.to_string()));
    match nodes.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
