//! The goals for uploads, and a verdict on each. A goal is judged only if its senders were run.

use std::collections::BTreeMap;

use crate::cell::{self, Cell, Spread};
use crate::link::Link;
use crate::stacks::Stack;

const LARGE_PHOTO: &str = "Grid: a large photo's median is at most 1.25 times the floor";
const SMALL_PHOTO: &str =
    "Grid: a small photo's median, used before, is at most 1.05 times the best peer's";
const SMALL_TAIL: &str =
    "Grid: on lossy links of 350 ms or more, its p99 is at most 0.75 times the best peer's";
const BYTES: &str = "Grid: the bytes sent are at most 1.25 times the photo's";
const ECHO_MEDIAN: &str = "Grid: an echo's median is at most the release's, in ms";
const ECHO_TAIL: &str = "Grid: an echo's p99 is at most the release's, in ms";
const OTHER_BYTES: &str = "Other links: the bytes sent are at most 1.25 times the photo's";
const SHARE: &str = "Shared links: an equal share is at most twice any flow's";
const FADE: &str = "Fades: with a warm standby, each p99 is at most half of noq's at any settings";
const FRUGAL_FADE: &str = "Fades: the same, against settings that a phone could afford";

struct Check {
    case: String,
    figure: f64,
    limit: f64,
}

impl Check {
    fn is_met(&self) -> bool {
        self.figure <= self.limit
    }
}

#[derive(Default)]
pub struct Goals(BTreeMap<&'static str, Vec<Check>>);

impl Goals {
    pub fn judge_grid(&mut self, cell: &Cell) {
        let Some(ours) = cell.sender(Stack::Homing) else {
            return;
        };
        let (case, [cold, warm]) = (case(cell), ours.times);
        let best = |pick: fn(Spread) -> f64| {
            let peers = cell.senders.iter().filter(|it| it.stack.is_peer());
            peers.flat_map(|it| it.times.map(pick)).reduce(f64::min)
        };
        if cell::is_large(cell.bytes) {
            let slower = cold.p50.max(warm.p50);
            self.check(LARGE_PHOTO, &case, slower / cell.floor.p50, 1.25);
        } else if let Some((p50, p99)) = best(|it| it.p50).zip(best(|it| it.p99)) {
            self.check(SMALL_PHOTO, &case, warm.p50 / p50, 1.05);
            if cell.link.rtt_ms >= 350 && cell.link.loss_percent > 0.0 {
                self.check(SMALL_TAIL, &case, warm.p99 / p99, 0.75);
            }
        }
        self.check(BYTES, &case, ours.cost(), 1.25);
        if let Some(release) = cell.sender(Stack::Release) {
            let (ours, then, floor) = (ours.echoes, release.echoes, cell.echo_floor);
            for (goal, ours, then, floor) in [
                (ECHO_MEDIAN, ours.p50, then.p50, floor.p50),
                (ECHO_TAIL, ours.p99, then.p99, floor.p99),
            ] {
                let case = format!("{case} (a full link's floor is {:.0})", floor / 1e3);
                self.check(goal, &case, ours / 1e3, then / 1e3);
            }
        }
    }

    pub fn judge_elsewhere(&mut self, cell: &Cell) {
        if let Some(ours) = cell.sender(Stack::Homing) {
            self.check(OTHER_BYTES, &case(cell), ours.cost(), 1.25);
        }
    }

    /// `least` is the least part of an equal share that a flow got in any run.
    pub fn judge_share(&mut self, link: Link, stacks: &[Stack], least: f64) {
        if stacks.contains(&Stack::Homing) {
            let case = format!("{stacks:?} on {}", link.name());
            self.check(SHARE, &case, least.recip(), 2.0);
        }
    }

    /// Takes our p99 as a share of noq's.
    pub fn judge_fade(&mut self, case: &str, of_fastest: f64, of_frugal: f64) {
        self.check(FADE, case, of_fastest, 0.5);
        self.check(FRUGAL_FADE, case, of_frugal, 0.5);
    }

    pub fn are_met(&self) -> bool {
        self.0.values().flatten().all(Check::is_met)
    }

    /// Lists each goal with its misses, or else with its closest case.
    pub fn print(&self) {
        println!("\n## Goals\n");
        for (goal, checks) in &self.0 {
            let mut shown: Vec<_> = checks.iter().filter(|it| !it.is_met()).collect();
            if shown.is_empty() {
                println!("- Met in all {} cases. {goal}. The closest:", checks.len());
                let share = |it: &Check| it.figure / it.limit;
                shown.extend(checks.iter().max_by(|a, b| share(a).total_cmp(&share(b))));
            } else {
                println!("- MISSED in {} of {}. {goal}.", shown.len(), checks.len());
            }
            for it in shown {
                println!("  - {:.3} against {:.3}: {}", it.figure, it.limit, it.case);
            }
        }
    }

    fn check(&mut self, goal: &'static str, case: &str, figure: f64, limit: f64) {
        self.0.entry(goal).or_default().push(Check {
            case: case.into(),
            figure,
            limit,
        });
    }
}

fn case(cell: &Cell) -> String {
    format!("{} kB on {}", cell.bytes / 1000, cell.link.name())
}
