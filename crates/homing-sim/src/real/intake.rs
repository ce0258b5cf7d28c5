//! Counts the phones' datagrams that this machine's backends read, by asking them.

use std::time::Duration;

use super::Plan;
use super::clock::Clock;
use super::health::Prober;
use super::schedule::{self, Hit};
use crate::check::Node;
use crate::scenario::FaultKind;

const METRIC: &str = "homing_received_packets_total";
/// A process that ends takes what it read in its last such time with it.
const ASK_EVERY: Duration = Duration::from_millis(100);

/// Follows each backend that the scenario ends, until it has. Returns what they had read.
pub fn of_ended(plan: &Plan, clock: &Clock) -> u64 {
    let mut hits = schedule::hits(&plan.scenario);
    hits.retain(|it| it.disk().is_some() && is_ours(plan, it.node));
    let (prober, mut counts) = (Prober::new(), vec![0; hits.len()]);
    let last_moment = |hit: &Hit| match hit.kind {
        FaultKind::Stop { grace, .. } => hit.at + grace,
        _ => hit.at,
    };
    let mut has_ended = vec![false; hits.len()];
    while has_ended.contains(&false) && clock.sleep_until(clock.now() + ASK_EVERY) {
        for ((hit, count), has_ended) in hits.iter().zip(&mut counts).zip(&mut has_ended) {
            *has_ended |= clock.now() > last_moment(hit);
            if !*has_ended && clock.now() + 2 * ASK_EVERY >= hit.at {
                let read = read(&prober, plan, hit.node).filter(|it| it >= count);
                (*count, *has_ended) = (read.unwrap_or(*count), read.is_none());
            }
        }
    }
    counts.iter().sum()
}

/// What those that are running have read.
pub fn of_running(plan: &Plan, running: &[(Node, u32)]) -> u64 {
    let prober = Prober::new();
    let backends = running.iter().filter(|it| is_ours(plan, it.0));
    backends.filter_map(|it| read(&prober, plan, it.0)).sum()
}

fn is_ours(plan: &Plan, node: Node) -> bool {
    matches!(node, Node::Backend(_)) && plan.runs(node)
}

fn read(prober: &Prober, plan: &Plan, node: Node) -> Option<u64> {
    let metrics = prober.get(plan.layout.admin(node), "metrics")?;
    let lines = metrics.lines().filter(|it| it.starts_with(METRIC));
    lines
        .map(|it| it.rsplit(' ').next()?.parse::<u64>().ok())
        .sum()
}
