//! Runs many random scenarios on all cores.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use super::{Settings, Simulation, scenario_text};
use crate::check::{Promise, Results};
use crate::scenario::Scenario;

/// What a range of seeds came to.
#[derive(Debug, Default)]
pub struct Sweep {
    /// Each seed that failed and why, in order.
    pub failures: Vec<(u64, String)>,
    pub sessions: u64,
    pub handovers: u64,
    /// How many things were judged, indexed by `Promise as usize`.
    pub checks: [u64; Promise::ALL.len()],
}

/// Runs every seed of a range, and calls `on_failure` as each failure is found.
pub fn sweep(
    seeds: Range<u64>,
    threads: usize,
    settings: &Settings,
    on_failure: impl Fn(u64, &str) + Sync,
) -> Sweep {
    let next = AtomicU64::new(seeds.start);
    let sweep = std::sync::Mutex::new(Sweep::default());
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            let outcome = catch_unwind(AssertUnwindSafe(|| run_seed(seed, settings)));
            let outcome = outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("it panicked")));
            let failure = outcome
                .as_ref()
                .map_or_else(|error| Some(format!("{error:#}")), failure);
            let mut sweep = sweep.lock().expect("nothing panics under this lock");
            if let Ok(results) = &outcome {
                sweep.add(results);
            }
            if let Some(why) = failure {
                on_failure(seed, &why);
                sweep.failures.push((seed, why));
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut sweep = sweep.into_inner().expect("nothing panics under this lock");
    sweep.failures.sort();
    sweep
}

/// Why a random scenario's results are a failure, if they are. Besides keeping every promise, a
/// run must finish its work, since its faults end and it has long to settle.
pub fn failure(results: &Results) -> Option<String> {
    let first = |promise| {
        Some(format!(
            "{promise:?} at {:.3?}: {}",
            results.verdict(promise).first.first()?.at,
            results.verdict(promise).first[0].what
        ))
    };
    let stuck = results
        .slowest_handovers
        .0
        .first()
        .filter(|(wait, _)| *wait == Duration::MAX);
    // A phone that runs out of IDs, as P9 allows, cannot finish the handover that it was in.
    let stuck = stuck.filter(|_| results.sessions.broken == 0);
    let photos = results.photos.unfinished();
    (Promise::ALL.into_iter().find_map(first))
        .or_else(|| {
            stuck.map(|(_, case)| {
                format!(
                    "a handover at {:.3?} never finished: {}",
                    case.at, case.what
                )
            })
        })
        .or_else(|| (photos > 0).then(|| format!("photos never confirmed: {photos}")))
}

fn run_seed(seed: u64, settings: &Settings) -> anyhow::Result<Results> {
    let text = scenario_text(seed, settings.dense);
    let scenario = Scenario::parse("the seed's scenario", &text)?;
    let (mut results, _) = Simulation::new(Arc::new(scenario), settings)?.run()?;
    results.keep_only_used_ids();
    Ok(results)
}

impl Sweep {
    fn add(&mut self, results: &Results) {
        self.sessions += results.sessions.started;
        self.handovers += results.handovers();
        for (sum, verdict) in self.checks.iter_mut().zip(&results.verdicts) {
            *sum += verdict.checked;
        }
    }
}
