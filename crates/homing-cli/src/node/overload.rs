//! A backend's memory, and the metrics of what it holds back.

use std::time::Duration;

use homing::ServerStats;

use super::metrics::Metrics;
use crate::config::Config;

/// A worker with less could not hold one driver's photos in that driver's part.
const LEAST_FOR_A_WORKER: usize = 32 << 20;
const RETURN_MEMORY_EVERY: Duration = Duration::from_secs(15);

/// One worker's share of `backend.memory_mib`, in bytes.
pub fn worker_memory(config: &Config) -> usize {
    let total = (config.backend.memory_mib.get() as usize) << 20;
    (total / usize::from(config.workers().get())).max(LEAST_FOR_A_WORKER)
}

/// Runs for ever. Without it the process would keep the size of its worst overload.
pub async fn return_free_memory() {
    loop {
        tokio::time::sleep(RETURN_MEMORY_EVERY).await;
        _ = tokio::task::spawn_blocking(homing_host::return_free_memory).await;
    }
}

pub fn add_metrics(metrics: &mut Metrics, server: &ServerStats) {
    let stats = &server.listener.overload;
    let shed =
        "The largest share of phones that a worker has its balancers, or its socket, turn away";
    metrics.gauge(
        "shed_percent",
        shed,
        server.shed_percent.max(stats.withheld_percent),
    );
    let refusals = stats.refusals;
    metrics.counters(
        "refused",
        "What workers have refused for lack of CPU",
        "kind",
        [
            ("message", refusals.messages),
            ("move", refusals.moves),
            ("handshake", refusals.newcomers),
            ("upload", refusals.uploads),
            ("unread", refusals.unread),
        ],
    );
    let deferred = "Times that a session waited before it sent anything";
    metrics.counter("sessions_deferred", deferred, stats.sessions_deferred);
    let load = "The most loaded worker's state: 0 normal, 1 uploads take turns, 2 full";
    let delay_us = stats.queue_delay.as_micros() as u64;
    for (name, help, value) in [
        ("load", load, stats.load as u64),
        (
            "queue_delay_microseconds",
            "The longest that a worker's packets queue on their way",
            delay_us,
        ),
        (
            "buffered_bytes",
            "What sessions hold in buffers",
            stats.buffered_bytes,
        ),
        (
            "buffer_budget_bytes",
            "The most that they may hold",
            stats.memory_budget,
        ),
        (
            "uploads_waiting",
            "Uploads that wait for a turn",
            stats.uploads_waiting,
        ),
    ] {
        metrics.gauge(name, help, value);
    }
    let delayed = "Turns that an upload had to wait for";
    metrics.counter("uploads_delayed", delayed, stats.uploads_delayed);
    let evicted = "Sessions closed to keep a memory limit";
    metrics.counter("sessions_evicted", evicted, stats.evictions);
}
