//! Structured logs on standard error, which can neither flood a disk nor block a packet loop.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use prometheus_client::metrics::{counter::Counter, family::Family};
use tracing::callsite::Identifier;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber};
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{Layer, Registry, fmt, reload};

use crate::config::{Log, LogFormat};
use crate::node::Metrics;

const QUEUED_LINES: usize = 2048;

pub struct Logger {
    level: reload::Handle<LevelFilter, Registry>,
    limit: RateLimit,
    queue_overflows: ErrorCounter,
}

impl Logger {
    /// Dropping the guard writes out what is still queued.
    pub fn install(settings: &Log) -> (Self, WorkerGuard) {
        let queue = NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINES);
        let (queue, writer) = queue.finish(std::io::stderr());
        let queue_overflows = queue.error_counter();
        let output = fmt::layer().with_writer(queue).with_target(false);
        let output = match settings.format {
            LogFormat::Json => output
                .json()
                .flatten_event(true)
                .with_span_list(false)
                .boxed(),
            LogFormat::Text => output.boxed(),
        };
        let (filter, level) = reload::Layer::new(LevelFilter::OFF);
        let limit = RateLimit::default();
        Registry::default()
            .with(filter)
            .with(limit.clone())
            .with(output)
            .init();
        let logger = Self {
            level,
            limit,
            queue_overflows,
        };
        logger.apply(settings);
        (logger, writer)
    }

    pub fn apply(&self, settings: &Log) {
        self.level
            .reload(settings.level)
            .expect("the subscriber lives as long as the process");
        self.limit
            .0
            .per_second
            .store(settings.lines_per_second.get().into(), Ordering::Relaxed);
    }

    pub fn add_metrics(&self, metrics: &mut Metrics) {
        let (budgets, unwritten) = (&self.limit.0, self.queue_overflows.dropped_lines());
        let dropped = budgets.dropped.load(Ordering::Relaxed) + unwritten as u64;
        metrics.counter("log_lines_dropped", "Log lines lost", dropped);
        let errors = budgets.errors.load(Ordering::Relaxed);
        metrics.counter("log_errors", "Errors logged", errors);
        metrics.add("log_warnings", "Warnings logged", budgets.warnings.clone());
    }
}

/// Prints what the store's commands leave undone. No line is dropped, since each may name a photo.
pub fn print_store_warnings() {
    let output = fmt::layer().with_writer(std::io::stderr);
    Registry::default()
        .with(Targets::new().with_target("homing_store::tools", LevelFilter::WARN))
        .with(output.with_target(false).without_time())
        .init();
}

/// Limits each logging statement apart, so that a storm of one kind of line hides no other.
#[derive(Clone, Default)]
struct RateLimit(Arc<Budgets>);

#[derive(Default)]
struct Budgets {
    per_second: AtomicU64,
    dropped: AtomicU64,
    errors: AtomicU64,
    warnings: Family<[(&'static str, &'static str); 1], Counter>,
    /// When each statement's current second began, and its lines since.
    spent: Mutex<HashMap<Identifier, (Instant, u64)>>,
}

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let (now, module) = (Instant::now(), event.metadata().target());
        match *event.metadata().level() {
            tracing::Level::ERROR => _ = self.0.errors.fetch_add(1, Ordering::Relaxed),
            tracing::Level::WARN => _ = self.0.warnings.get_or_create(&[("module", module)]).inc(),
            // It reports each retry, and names no request. Homing logs those that fail in the end.
            _ if module.starts_with("object_store")
                && LevelFilter::current() < LevelFilter::DEBUG =>
            {
                return false;
            }
            _ => {}
        }
        let mut spent = self.0.spent.lock().expect("nothing panics under this lock");
        let (since, lines) = spent.entry(event.metadata().callsite()).or_insert((now, 0));
        if now - *since >= Duration::from_secs(1) {
            (*since, *lines) = (now, 0);
        }
        *lines += 1;
        let allowed = *lines <= self.0.per_second.load(Ordering::Relaxed);
        self.0
            .dropped
            .fetch_add(u64::from(!allowed), Ordering::Relaxed);
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_of_one_line_leaves_room_for_another() {
        let limit = RateLimit::default();
        limit.0.per_second.store(10, Ordering::Relaxed);
        let _guard = Registry::default().with(limit.clone()).set_default();
        (0..25).for_each(|_| tracing::info!("session closed"));
        tracing::info!("draining");
        assert_eq!(limit.0.dropped.load(Ordering::Relaxed), 15);
    }
}
