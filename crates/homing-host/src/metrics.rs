//! One scrape's figures. Packet loops keep plain counters, which are copied here when asked for.

use std::fmt;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::{Metric, Registry};

pub struct Metrics(pub Registry);

impl Default for Metrics {
    fn default() -> Self {
        Self(Registry::with_prefix("homing"))
    }
}

impl Metrics {
    pub fn gauge(&mut self, name: &str, help: &str, value: impl TryInto<i64>) {
        self.0.register(
            name,
            help,
            ConstGauge::new(value.try_into().unwrap_or(i64::MAX)),
        );
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    /// One counter for each value of `label`.
    pub fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (&'static str, u64)>,
    ) {
        let family = Family::<[(&str, &str); 1], Counter>::default();
        for (kind, value) in values {
            family.get_or_create(&[(label, kind)]).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    /// All roles count drops under one name.
    pub fn dropped(&mut self, reasons: impl IntoIterator<Item = (&'static str, u64)>) {
        self.counters("dropped_packets", "Packets dropped", "reason", reasons);
    }

    /// As a gauge, since parsers of the older text format refuse the `info` type.
    pub fn info(&mut self, name: &str, help: &str, labels: [(&'static str, &'static str); 3]) {
        let family = Family::<_, Gauge>::default();
        family.get_or_create(&labels).set(1);
        self.0.register(name, help, family);
    }

    pub fn add(&mut self, name: &str, help: &str, metric: impl Metric) {
        self.0.register(name, help, metric);
    }

    pub fn into_text(self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0)
            .expect("a String takes any write");
        text
    }
}

#[derive(Debug)]
pub struct Histogram {
    pub sum: f64,
    /// Each bucket's upper bound and its own count. The last bound is `f64::INFINITY`.
    pub buckets: Vec<(f64, u64)>,
}

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder<'_>) -> fmt::Result {
        let count = self.buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(self.sum, count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
