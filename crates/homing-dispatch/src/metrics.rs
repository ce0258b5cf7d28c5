//! The metrics of a backend's link to dispatch.

use std::sync::atomic::Ordering::Relaxed;

use homing_host::metrics::Metrics;

use crate::Dispatch;
use crate::message::Verdict;

impl Dispatch {
    pub fn add_metrics(&self, metrics: &mut Metrics) {
        self.add_fleet(metrics);
        self.add_messages(metrics);
    }

    fn add_fleet(&self, metrics: &mut Metrics) {
        let figures = *self.0.figures.lock();
        let help = "1 while NATS joins this backend to at least half of the roll";
        metrics.gauge("dispatch_connected", help, self.is_connected());
        let help = "Backends heard over NATS, this one included";
        metrics.gauge("dispatch_backends", help, figures.heard);
        let help = "Backends that hold a lease, or 0 while the ledger does not answer";
        metrics.gauge("dispatch_roll", help, figures.roll.unwrap_or(0));
        let help = "Backends whose leases lapsed in the last hour, and that have not returned";
        metrics.gauge("dispatch_lapsed", help, figures.lapsed);
        let help = "Drivers whose backend this one keeps a note of";
        metrics.gauge("dispatch_kept_drivers", help, figures.hints);
        let help = "Drivers who have ever been revoked";
        metrics.gauge("dispatch_revocations", help, figures.revocations);
        if self.0.door_address.is_some() {
            let help = "1 while the door takes updates, which needs recent word of revocations";
            metrics.gauge("dispatch_door_open", help, figures.has_word);
            let help = "Dispatchers' calls at the door";
            metrics.gauge("dispatch_door_calls", help, self.0.porch.open_calls());
        }
        let help = "Questions put to every backend";
        metrics.counter("dispatch_roll_calls", help, figures.roll_calls);
    }

    fn add_messages(&self, metrics: &mut Metrics) {
        let (shared, events) = (&self.0, self.0.events.stats());
        let help = "What NATS has refused for lack of a permission";
        metrics.counter("dispatch_denied", help, shared.client.denied());
        let help = "How long the oldest event has waited for NATS or its stream";
        metrics.gauge("dispatch_event_wait_seconds", help, events.oldest.as_secs());
        let help = "Events that were published again";
        metrics.counter("dispatch_event_repeats", help, events.repeats);
        let help = "Events, by what became of them";
        metrics.counters("dispatch_events", help, "outcome", events.outcomes);
        let help = "Pings that their stream has saved";
        metrics.counters("dispatch_saved_pings", help, "form", events.pings);
        let answers = Verdict::ALL.map(|it| (it.name(), shared.answers[it as usize].load(Relaxed)));
        let help = "Answers to dispatchers";
        metrics.counters("dispatch_answers", help, "result", answers);
        let queued_bytes = shared.outbox.bytes() + events.queued_bytes;
        let help = "What waits to be published";
        metrics.gauge("dispatch_queued_bytes", help, queued_bytes);
        let dropped = [
            ("request", shared.outbox.dropped()),
            ("oversized", shared.client.oversized()),
            ("incoming", shared.overruns.load(Relaxed)),
        ];
        let help = "Messages dropped for lack of room";
        metrics.counters("dispatch_dropped", help, "kind", dropped);
    }
}
