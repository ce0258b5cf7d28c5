//! Sets handovers beside their [twins](super::twins), and says whose each late one was.
//!
//! It excuses nothing. Every late handover stays a violation, and stays in the percentiles.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::weather::SLOW;
use crate::check::{ALLOWANCE, Distribution, Timed};
use crate::report::{Causes, ControlFigures, Passed};

/// A twin counts as being as late as its handover if it falls short by no more than this and a tenth.
const MARGIN: Duration = Duration::from_millis(20);

#[derive(Default, Serialize, Deserialize)]
pub struct Control {
    excess: Distribution,
    twin_excess: Distribution,
    twin: Distribution,
    beyond_twin: Distribution,
    lost: u64,
    late: Causes,
    over_bound: Causes,
    /// The handovers that crossed each machine, by the second in which they began.
    pub passed: BTreeMap<Ipv4Addr, Vec<Passed>>,
}

impl Control {
    /// Its twins `took` this long in all, unless one was lost.
    pub fn add(&mut self, timed: &Timed, took: Option<Duration>, hosts: BTreeSet<Ipv4Addr>) {
        let excess = |stall: Duration| stall.saturating_sub(timed.base_rtt);
        let beyond = timed.stall.map(|it| it.saturating_sub(timed.forced));
        self.excess.record_wait(timed.stall.map(excess));
        match took {
            Some(took) => {
                self.twin.record(took);
                self.twin_excess.record(excess(timed.forced + took));
                (self.beyond_twin).record_wait(beyond.map(|it| it.saturating_sub(took)));
            }
            None => self.lost += 1,
        }
        let took = took.unwrap_or_default();
        let is_as_late = beyond.is_some_and(|it| it <= took + took / 10 + MARGIN);
        let cause = Causes {
            machines: u64::from(took >= SLOW && is_as_late),
            both: u64::from(took >= SLOW && !is_as_late),
            product: u64::from(took < SLOW),
        };
        let is_over_bound = timed.stall.is_none_or(|it| excess(it) > ALLOWANCE);
        if timed.broke_p8 {
            self.late += cause;
        }
        if is_over_bound {
            self.over_bound += cause;
        }
        let began = timed.handover.began;
        let passed = Passed {
            handovers: 1,
            over_bound: is_over_bound.into(),
            last_ended_s: (began + timed.stall.unwrap_or_default()).as_secs_f32(),
            beyond_network_s: beyond.unwrap_or_default().as_secs_f32(),
            twins_s: took.as_secs_f32(),
        };
        for host in hosts {
            self.second(host, began.as_secs() as usize).merge(&passed);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.excess.merge(&other.excess);
        self.twin_excess.merge(&other.twin_excess);
        self.twin.merge(&other.twin);
        self.beyond_twin.merge(&other.beyond_twin);
        self.lost += other.lost;
        self.late += other.late;
        self.over_bound += other.over_bound;
        for (host, seconds) in &other.passed {
            for (second, passed) in seconds.iter().enumerate() {
                self.second(*host, second).merge(passed);
            }
        }
    }

    pub fn figures(&self) -> ControlFigures {
        ControlFigures {
            excess_ms: (&self.excess).into(),
            twin_excess_ms: (&self.twin_excess).into(),
            twin_ms: (&self.twin).into(),
            beyond_twin_ms: (&self.beyond_twin).into(),
            lost: self.lost,
            late: self.late,
            over_bound: self.over_bound,
        }
    }

    fn second(&mut self, host: Ipv4Addr, second: usize) -> &mut Passed {
        let seconds = self.passed.entry(host).or_default();
        seconds.resize(seconds.len().max(second + 1), Passed::default());
        &mut seconds[second]
    }
}
