//! What only a run on many machines has: its control, and where each machine's time went.

use std::collections::BTreeMap;

use derive_more::AddAssign;
use serde::{Deserialize, Serialize};

use super::Percentiles;

/// Handovers beside their twins, the bare datagrams that crossed the same machines at the same instants.
#[derive(Debug, Serialize)]
pub struct ControlFigures {
    pub excess_ms: Percentiles,
    /// The excess of a transport that loses nothing and wastes no time: what the phone's network
    /// forced, and what the twins took.
    pub twin_excess_ms: Percentiles,
    /// What a handover's twins took.
    pub twin_ms: Percentiles,
    /// How much longer each handover took than that transport's. It includes losses on the radio.
    pub beyond_twin_ms: Percentiles,
    /// Handovers with a twin that never returned. They count as the product's.
    pub lost: u64,
    /// The handovers that broke P8.
    pub late: Causes,
    /// Those with an excess over 200 ms. A loss on the radio counts as the product's.
    pub over_bound: Causes,
}

#[derive(Clone, Copy, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct Causes {
    /// The twins were as late.
    pub machines: u64,
    /// They were late by 40 ms or more, and the product was later still.
    pub both: u64,
    /// They were on time.
    pub product: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    pub host: String,
    pub roles: Vec<String>,
    pub cores: usize,
    /// The least time of one fixed computation, before the run.
    pub trial_ms: f32,
    /// When its command began, and when its nodes and phones were ready. Both are before time 0.
    pub launched_s: f32,
    pub ready_s: f32,
    /// The sessions that its phones held, every 100 ms.
    pub sessions: Vec<i64>,
    /// How many of them came back in each 100 ms, having lost their only session.
    pub reconnections: Vec<u64>,
    /// By the second in which they began.
    pub passed: Vec<Passed>,
    pub samples: Vec<Sample>,
}

/// The handovers that crossed one machine.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Passed {
    pub handovers: u32,
    pub over_bound: u32,
    pub last_ended_s: f32,
    /// Summed over them.
    pub beyond_network_s: f32,
    pub twins_s: f32,
}

/// What a machine did since the sample before. Times are summed over its cores.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at_s: f32,
    /// By what the kernel counts: `user`, `system`, `interrupts`, `disk_wait`, `stolen` and `idle`.
    pub cpu_s: BTreeMap<String, f32>,
    /// By a node's role, by the simulator's threads, and by the names of other programs.
    pub programs: BTreeMap<String, Spent>,
    /// Of all network cards, UDP sockets and disks.
    pub counts: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spent {
    pub ran_s: f32,
    /// The part of it that was in the kernel.
    pub system_s: f32,
    /// How long its threads were ready and had no core.
    pub queued_s: f32,
    pub busiest_thread_s: f32,
}

impl Passed {
    pub fn merge(&mut self, other: &Self) {
        self.handovers += other.handovers;
        self.over_bound += other.over_bound;
        self.last_ended_s = self.last_ended_s.max(other.last_ended_s);
        self.beyond_network_s += other.beyond_network_s;
        self.twins_s += other.twins_s;
    }
}

impl ControlFigures {
    /// The lines of the summary.
    pub(super) fn facts(&self) -> [(&'static str, String); 2] {
        let (ours, theirs, late) = (&self.excess_ms, &self.twin_excess_ms, self.late);
        let excess = format!(
            "excess p50 {:.0}, p99 {:.0} and p99.9 {:.0} ms, where the product's is {:.0}, {:.0} and {:.0}",
            theirs.p50, theirs.p99, theirs.p999, ours.p50, ours.p99, ours.p999
        );
        let causes = format!(
            "as late for {}, late but less so for {}, and on time for {}",
            late.machines, late.both, late.product
        );
        [("Bare twins", excess), ("Late ones' twins", causes)]
    }
}
