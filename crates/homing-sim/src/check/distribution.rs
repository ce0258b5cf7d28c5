//! A mergeable distribution of durations.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Durations, to the microsecond and three significant figures.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Counts", into = "Counts")]
pub struct Distribution {
    finite: Histogram<u64>,
    infinite: u64,
    /// The exact longest finite one, in microseconds. No figure is rounded up past it.
    longest: u64,
}

/// The stored form: each value in microseconds with its count, the count of infinite ones, and the longest.
#[derive(Serialize, Deserialize)]
struct Counts(Vec<(u64, u64)>, u64, u64);

impl Distribution {
    /// How reports write a wait that never ended.
    pub const INFINITE_MS: f64 = 1e9;

    pub fn record(&mut self, value: Duration) {
        self.longest = self.longest.max(value.as_micros() as u64);
        self.record_micros(value.as_micros() as u64, 1);
    }

    pub fn record_infinite(&mut self) {
        self.infinite += 1;
    }

    /// Records a wait, which is `None` if it never ended.
    pub fn record_wait(&mut self, wait: Option<Duration>) {
        match wait {
            Some(wait) => self.record(wait),
            None => self.record_infinite(),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other
            .micros()
            .for_each(|(value, count)| self.record_micros(value, count));
        self.infinite += other.infinite;
        self.longest = self.longest.max(other.longest);
    }

    pub fn count(&self) -> u64 {
        self.finite.len() + self.infinite
    }

    /// The least value, in milliseconds, that `share` of all do not exceed; 0 if there are none.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        let rank = (share * self.count() as f64).ceil() as u64;
        if rank > self.finite.len() {
            return Self::INFINITE_MS;
        }
        let mut seen = 0;
        let reached = self.micros().find(|(_, count)| {
            seen += count;
            seen >= rank
        });
        reached.map_or(0.0, |(value, _)| value as f64 / 1e3)
    }

    /// Each finite value in microseconds with its count, least first.
    pub fn micros(&self) -> impl Iterator<Item = (u64, u64)> {
        let steps = self.finite.iter_recorded();
        steps.map(|step| {
            (
                step.value_iterated_to().min(self.longest),
                step.count_at_value(),
            )
        })
    }

    fn record_micros(&mut self, value: u64, count: u64) {
        if self.finite.record_n(value, count).is_err() {
            self.infinite += count;
        }
    }
}

impl Default for Distribution {
    fn default() -> Self {
        let finite = Histogram::new(3).expect("3 significant figures are allowed");
        Self {
            finite,
            infinite: 0,
            longest: 0,
        }
    }
}

impl From<Counts> for Distribution {
    fn from(Counts(finite, infinite, longest): Counts) -> Self {
        let mut all = Self {
            infinite,
            longest,
            ..Self::default()
        };
        finite
            .into_iter()
            .for_each(|(value, count)| all.record_micros(value, count));
        all
    }
}

impl From<Distribution> for Counts {
    fn from(all: Distribution) -> Self {
        Self(all.micros().collect(), all.infinite, all.longest)
    }
}
