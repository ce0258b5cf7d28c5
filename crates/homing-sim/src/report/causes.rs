//! What a run on real processes found out about its late updates and its broken promises.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Incident;
use crate::check::Promise;

#[derive(Debug, Serialize)]
pub struct Inquest {
    pub updates: UpdateWaits,
    pub breaches: BTreeMap<Promise, Breaches>,
    /// What the nodes counted, by role and reason.
    pub dropped: BTreeMap<String, u64>,
    /// In each second, how many backends were full, and how many balancers had slowed their watches.
    pub full_backends: Vec<u32>,
    pub slowing_balancers: Vec<u32>,
}

#[derive(Debug, Serialize)]
pub struct UpdateWaits {
    /// All updates, the slowest 1% and the slowest 0.1%.
    pub bands: Vec<Band>,
    /// Those whose session ended first, until the phone had another. They are in no other figure.
    pub stranded: Band,
    /// Percentiles of a bare packet that left on each update's hops as it was written. It has no radio to cross.
    pub bare_one_way_ms: BTreeMap<&'static str, u32>,
    pub bare_round_trip_ms: BTreeMap<&'static str, u32>,
    /// From the slowest 0.1%.
    pub examples: Vec<Incident>,
}

#[derive(Debug, Default, Serialize)]
pub struct Band {
    pub share: f64,
    pub count: u64,
    pub least_ms: u32,
    pub mean_ms: f64,
    /// The share that had not been read when the run ended.
    pub unread: f64,
    pub bare_one_way_mean_ms: f64,
    pub bare_round_trip_mean_ms: f64,
    /// Their means add up to the band's.
    pub causes: BTreeMap<&'static str, Part>,
    /// Backends' machines, each with its share of these updates.
    pub worst_machines: Vec<(String, f64)>,
}

#[derive(Debug, Default, Serialize)]
pub struct Part {
    pub mean_ms: f64,
    /// The share of the band's updates whose largest part it was.
    pub largest_in: f64,
}

#[derive(Debug, Default, Serialize)]
pub struct Breaches {
    pub raw: u64,
    pub excused: u64,
    pub standing: u64,
    pub causes: BTreeMap<String, BreachCause>,
}

#[derive(Debug, Default, Serialize)]
pub struct BreachCause {
    pub count: u64,
    pub is_excused: bool,
    pub examples: Vec<Incident>,
}

impl Inquest {
    /// The lines of the summary.
    pub(super) fn facts(&self) -> impl Iterator<Item = (&'static str, String)> {
        let slowest = self.updates.bands.last().and_then(|band| {
            let parts = band.causes.iter();
            let (cause, part) = parts.max_by(|a, b| a.1.mean_ms.total_cmp(&b.1.mean_ms))?;
            let (all, ms) = (band.mean_ms, part.mean_ms);
            let words = format!("{all:.0} ms in the mean, most of all \"{cause}\" with {ms:.0}");
            Some(("Slowest 0.1% of updates", words))
        });
        let excused = self.breaches.iter().filter(|it| it.1.excused > 0);
        let excused = excused.map(|(promise, it)| {
            let words = format!("{} of {} breaches of {promise:?}", it.excused, it.raw);
            ("Probes explain", words)
        });
        slowest.into_iter().chain(excused)
    }
}
