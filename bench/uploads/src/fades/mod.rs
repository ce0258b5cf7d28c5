//! Compares Homing with noq's multipath when Wi-Fi fails unannounced.
//!
//! noq runs at each of many settings, and each wait is compared with the setting that is best for
//! that wait alone: among all of them, and among those that leave cellular idle and send a keep-alive
//! at most once a second.

mod ends;
mod noq;
mod walk;

use rayon::prelude::*;

use self::ends::{CELL, Roamer, WIFI};
use self::walk::{CALM_SECONDS, Trouble, walk};
use crate::goals::Goals;

const KINDS: [&str; 3] = ["update", "ping", "photo"];

struct Row {
    name: String,
    /// Sorted, for each kind.
    waits: [Vec<u64>; 3],
    megabytes_an_hour: [f64; 2],
}

impl Row {
    fn measure(
        (trouble, seeds): (Trouble, u64),
        name: String,
        ends: impl Fn([u8; 32]) -> [Box<dyn Roamer>; 2] + Sync,
    ) -> Self {
        let key = |seed: u64| std::array::from_fn(|at| seed.to_le_bytes()[at % 8]);
        let run = |seed| walk(trouble, ends(key(seed)), seed);
        let runs: Vec<_> = (0..seeds).into_par_iter().map(run).collect();
        let waits = std::array::from_fn(|kind| {
            let mut all = Vec::from_iter(runs.iter().flat_map(|run| run.waits[kind].clone()));
            all.sort();
            all
        });
        let megabytes_an_hour = [WIFI, CELL].map(|network| {
            let bytes: u64 = runs.iter().map(|run| run.calm_bytes[network]).sum();
            (bytes * 3600 / CALM_SECONDS / seeds) as f64 / 1e6
        });
        Self {
            name,
            waits,
            megabytes_an_hour,
        }
    }

    fn percentile_ms(&self, kind: usize, percent: usize) -> u64 {
        self.waits[kind][self.waits[kind].len() * percent / 100] / 1000
    }

    fn print(&self, kind: usize) {
        let [median, tail] = [50, 99].map(|percent| self.percentile_ms(kind, percent));
        let ([wifi, cell], what, name) = (self.megabytes_an_hour, KINDS[kind], &self.name);
        println!("| {what} | {name} | {median} | {tail} | {wifi:.1} | {cell:.2} |");
    }
}

pub fn compare(seeds: u64, only: &str, goals: &mut Goals) {
    let troubles = [
        Trouble::Fade,
        Trouble::Edge,
        Trouble::Death,
        Trouble::Rebind,
    ];
    for trouble in troubles
        .into_iter()
        .filter(|it| format!("{it:?}").contains(only))
    {
        println!(
            "\n## {trouble:?}\n\n| Wait | Stack | p50, ms | p99, ms | Calm Wi-Fi, MB an hour | Calm cellular |\n{}|",
            "|---".repeat(6)
        );
        let case = (trouble, seeds);
        let homing = [("warm", true), ("cold", false)].map(|(name, is_warm)| {
            Row::measure(case, format!("Homing, {name}"), |seed| {
                ends::homing(is_warm, seed)
            })
        });
        let measure = |it: noq::Settings| (it, Row::measure(case, it.name(), |seed| it.ends(seed)));
        let peers = Vec::from_iter(noq::Settings::all().into_iter().map(measure));
        for kind in (0..KINDS.len()).filter(|&kind| !homing[0].waits[kind].is_empty()) {
            let tail = |row: &Row| row.percentile_ms(kind, 99);
            let best = |is_allowed: fn(&noq::Settings) -> bool| {
                let allowed = peers.iter().filter(|(it, _)| is_allowed(it));
                allowed
                    .map(|(_, row)| row)
                    .min_by_key(|row| tail(row))
                    .unwrap()
            };
            let (fastest, frugal) = (
                best(|_| true),
                best(|it| !it.uses_both && it.timers_ms.0 >= 1000),
            );
            (homing.iter().chain([fastest, frugal])).for_each(|row| row.print(kind));
            let share_of = |peer| tail(&homing[0]) as f64 / tail(peer) as f64;
            let place = format!("{trouble:?}, {}", KINDS[kind]);
            goals.judge_fade(&place, share_of(fastest), share_of(frugal));
        }
    }
}
