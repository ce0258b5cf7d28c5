//! Asks this machine's nodes each second what they dropped, and what they were holding back.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Plan;
use super::clock::Clock;
use super::health::Prober;
use crate::check::Node;
use crate::check::evidence::millis;

/// Each node's readings, in order.
pub type Vitals = BTreeMap<Node, Vec<Reading>>;

/// One node, since the reading before.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// In milliseconds since time 0.
    pub at: u32,
    /// A worker was full, or made a session wait.
    pub is_full: bool,
    pub slows_watches: bool,
    /// By reason.
    pub dropped: BTreeMap<String, u64>,
}

/// A node's metrics, by their names with their labels.
#[derive(Default)]
struct Metrics(BTreeMap<String, f64>);

pub fn run(plan: &Plan, clock: &Clock) -> Vitals {
    let nodes = plan.layout.nodes().filter(|it| plan.runs(*it));
    let mut nodes = Vec::from_iter(nodes.map(|it| (it, Metrics::default())));
    let (prober, mut vitals) = (Prober::new(), Vitals::new());
    while clock.sleep_until(Duration::from_secs(clock.now().as_secs() + 1)) {
        for (node, before) in &mut nodes {
            if let Some(page) = prober.get(plan.layout.admin(*node), "metrics") {
                let now = Metrics::read(&page);
                let reading = now.since(before, millis(clock.now()));
                vitals.entry(*node).or_default().push(reading);
                *before = now;
            }
        }
    }
    vitals
}

/// The readings that cover some of this span.
pub fn during(vitals: &Vitals, node: Node, from: u32, until: u32) -> &[Reading] {
    let all = vitals.get(&node).map_or(&[][..], Vec::as_slice);
    let [first, last] = [from, until].map(|at| all.partition_point(|it| it.at < at));
    &all[first..all.len().min(last.max(first) + 1)]
}

impl Metrics {
    fn read(page: &str) -> Self {
        let metric = |line: &str| {
            let (name, value) = line.strip_prefix("homing_")?.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        };
        Self(page.lines().filter_map(metric).collect())
    }

    fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or_default()
    }

    fn since(&self, before: &Self, at: u32) -> Reading {
        // A count that has fallen is a new process's.
        let growth = |name: &str| match self.get(name) - before.get(name) {
            ..0.0 => self.get(name) as u64,
            more => more as u64,
        };
        let dropped = self.0.keys().filter_map(|name| {
            let reason = name.strip_prefix("dropped_packets_total{reason=\"")?;
            Some((reason.split('"').next()?.to_owned(), growth(name)))
        });
        Reading {
            at,
            is_full: self.get("load") >= f64::from(homing_quic::Load::Full as u8)
                || growth("sessions_deferred_total") > 0,
            slows_watches: self.get("watch_slowdown") > 1.0,
            dropped: dropped.filter(|it| it.1 > 0).collect(),
        }
    }
}
