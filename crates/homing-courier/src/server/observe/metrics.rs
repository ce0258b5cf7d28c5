//! The courier's histograms.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use super::uploads::Party;
use crate::protocol::{WAIT_BUCKETS_MS, Wait, WaitKind};

/// A longer wait counts as this, so that one phone's word cannot swamp a sum.
const LONGEST_WAIT_MS: u32 = 600_000;

type Label = [(&'static str, &'static str); 1];

pub(super) struct Metrics {
    phone_waits: Family<Label, Histogram>,
    phone_connects: Family<Label, Counter>,
    photos: Family<Label, Histogram>,
    pub updates: Histogram,
    pub left_out: Counter,
}

impl Metrics {
    /// Every series exists from the start, since a rate misses the step that creates one.
    pub fn new() -> Self {
        let histogram: fn() -> _ =
            || Histogram::new(WAIT_BUCKETS_MS.map(|it| f64::from(it) / 1000.0));
        let metrics = Self {
            phone_waits: Family::new_with_constructor(histogram),
            phone_connects: Family::default(),
            photos: Family::new_with_constructor(histogram),
            updates: histogram(),
            left_out: Counter::default(),
        };
        for kind in WaitKind::ALL {
            metrics.count_wait(&Wait {
                kind,
                count: 0,
                millis: 0,
                ago_s: 0,
                rtt_ms: 0,
            });
        }
        Party::ALL
            .into_iter()
            .for_each(|it| drop(metrics.photos(it)));
        metrics
    }

    pub fn count_wait(&self, wait: &Wait) {
        if let Some(reason) = wait.kind.reason() {
            (self.phone_connects.get_or_create(&[("reason", reason)])).inc_by(wait.count.into());
        }
        let histogram = self
            .phone_waits
            .get_or_create(&[("kind", wait.kind.name())]);
        let seconds = f64::from(wait.millis.min(LONGEST_WAIT_MS)) / 1000.0;
        (0..wait.count).for_each(|_| histogram.observe(seconds));
    }

    pub fn photos(&self, party: Party) -> Histogram {
        self.photos
            .get_or_create_owned(&[("waiting_for", party.name())])
    }

    pub fn register(&self, registry: &mut Registry) {
        let help = "Waits that phones say they felt";
        registry.register("phone_wait_seconds", help, self.phone_waits.clone());
        let help = "Why phones say they opened sessions";
        registry.register("phone_connects", help, self.phone_connects.clone());
        let help = "The parts of a stored item's time on this backend";
        registry.register("photo_seconds", help, self.photos.clone());
        let help = "From sending an update to the phone's answer";
        registry.register("update_seconds", help, self.updates.clone());
        let help = "Log lines and reported waits past a driver's allowance";
        registry.register("driver_records_dropped", help, self.left_out.clone());
    }
}
