//! How the ledger answers this process.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

const BUCKETS_S: [f64; 11] = [
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5,
];

#[derive(Debug)]
pub(crate) struct Metrics {
    waits: Histogram,
    failures: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            waits: Histogram::new(BUCKETS_S),
            failures: Counter::default(),
        }
    }
}

impl Metrics {
    pub fn count(&self, wait: Duration, has_failed: bool) {
        self.waits.observe(wait.as_secs_f64());
        self.failures.inc_by(has_failed.into());
    }

    pub fn register(&self, registry: &mut Registry) {
        let help = "From a request to the ledger until its answer or failure";
        registry.register("ledger_seconds", help, self.waits.clone());
        let help = "Requests that the ledger refused or did not answer";
        registry.register("ledger_failures", help, self.failures.clone());
    }
}
