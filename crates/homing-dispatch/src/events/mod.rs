//! The events that a dispatcher can follow. Each stays with its source until its next owner has
//! acknowledged it: a ping on its phone, a photo's event in the ledger, and any other here.
//!
//! [`queue`] has the rules, and `docs/events.md` says what they promise.

mod allowance;
mod check;
mod message;
mod publisher;
mod queue;
mod streams;

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use homing_courier::{
    Activity, ActivityKind, Courier, Name, Ping, PingOutcome, PingOwner, PingTicket, Visit,
};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::Notify;
use tokio::time::Instant;

pub use self::check::StreamReport;
use self::message::{Class, Kind, Message};
use self::queue::{Fate, Queue};
pub use self::streams::Streams;
use crate::message::BackendId;
use crate::nats::Client;
use crate::subject::{Prefix, escape};

pub struct Events {
    pub backend: BackendId,
    pub prefix: Prefix,
    streams: Streams,
    client: Client,
    started: Instant,
    state: Mutex<State>,
    added: Notify,
    /// A stream's answer has let another event go.
    unblocked: Notify,
}

struct State {
    queue: Queue<Source>,
    /// The last number that this backend gave to each kind.
    numbers: [u64; Kind::ALL.len()],
    /// How many events have had each fate.
    fates: [u64; 3],
    declined_pings: u64,
}

/// Who is told of an event's fate.
enum Source {
    Phone(PingTicket),
    Backend,
}

#[derive(Clone, Debug)]
pub struct EventStats {
    pub queued_bytes: usize,
    /// How long the oldest event has waited.
    pub oldest: Duration,
    /// Events by what became of them.
    pub outcomes: [(&'static str, u64); 4],
    pub repeats: u64,
}

impl Events {
    pub fn new(backend: BackendId, prefix: Prefix, streams: Streams, client: Client) -> Arc<Self> {
        let state = State {
            queue: Queue::new(|kind| streams.of(kind).is_some()),
            numbers: Default::default(),
            fates: Default::default(),
            declined_pings: 0,
        };
        Arc::new(Self {
            backend,
            prefix,
            streams,
            client,
            started: Instant::now(),
            state: Mutex::new(state),
            added: Notify::new(),
            unblocked: Notify::new(),
        })
    }

    /// Takes the courier's pings from now on, and turns away a driver whose arrival has no room.
    pub fn serve(self: &Arc<Self>, courier: &Courier) {
        courier.set_ping_owner(self.clone());
        let events = Arc::clone(self);
        courier.set_admission(move |driver| {
            let state = events.state.lock();
            state.queue.has_room_for(Class::Sessions, driver)
        });
    }

    /// Runs on a session's own thread, and never waits for NATS.
    pub fn observe(&self, activity: &Activity) {
        let (kind, body) = match &activity.kind {
            ActivityKind::Arrived => (Kind::Arrived, json!({})),
            ActivityKind::Departed { cause, .. } => {
                (Kind::Departed, json!({"cause": cause.to_string()}))
            }
            ActivityKind::Photo { delivery, bytes } => (
                Kind::Photo,
                json!({"delivery": delivery.as_str(), "bytes": bytes}),
            ),
            _ => return,
        };
        let state = &mut self.state.lock();
        self.announce(state, kind, (&activity.driver, &activity.visit), body);
    }

    /// Announces each session's arrival once more.
    pub fn announce_again(&self, courier: &Courier) {
        // While this is held, no session that is present can announce its departure.
        let state = &mut self.state.lock();
        for (driver, visit) in courier.present() {
            let is_coming = state.queue.has_untried(Kind::Arrived, &driver);
            if !is_coming || state.queue.has_room_for(Class::Sessions, &driver) {
                let body = json!({"again": true});
                self.announce(state, Kind::Arrived, (&driver, &visit), body);
            }
        }
    }

    /// Announces that a backend's lease has lapsed. Other backends may announce the same lapse.
    pub fn gone(&self, backend: BackendId, lease: u64, body: &Value) {
        let name = backend.to_string().parse().expect("an ID is a short name");
        let id = format_args!("{backend}-gone-{lease}");
        let message = Message::new(Kind::Gone, name, id, body.to_string().as_bytes().into());
        (self.state.lock().queue).add(self.now(), message, Source::Backend);
        self.added.notify_one();
    }

    /// The lock is held from the numbering to the queueing, which keeps the numbers in order.
    fn announce(&self, state: &mut State, kind: Kind, of: (&Name, &Visit), mut body: Value) {
        let (driver, visit) = of;
        body["driver"] = driver.as_str().into();
        body["session"] = session(visit);
        body["backend"] = self.backend.to_string().into();
        body["time_ms"] = (unix_micros() / 1000).into();
        let number = state.next_number(kind);
        body["number"] = number.into();
        let id = format_args!("{}-{}-{number}", self.backend, kind.name());
        let message = Message::new(kind, driver.clone(), id, body.to_string().as_bytes().into());
        state.queue.add(self.now(), message, Source::Backend);
        self.added.notify_one();
    }

    /// Whether every event so far has been settled.
    pub fn is_empty(&self) -> bool {
        self.state.lock().queue.waiting_since().is_none()
    }

    /// For a backend that is about to exit.
    pub fn log_unsettled(&self) {
        let count = |class| self.state.lock().queue.count(class);
        let (pings, arrivals_and_departures) = (count(Class::Pings), count(Class::Sessions));
        if pings + arrivals_and_departures > 0 {
            tracing::error!(
                pings,
                arrivals_and_departures,
                "stopping with events that NATS has not taken; phones send their pings again"
            );
        }
    }

    pub fn stats(&self) -> EventStats {
        let state = self.state.lock();
        let (queue, [saved, sent, refused]) = (&state.queue, state.fates);
        let since = queue.waiting_since();
        EventStats {
            queued_bytes: Class::ALL.map(|it| queue.bytes(it)).iter().sum(),
            oldest: since.map_or(Duration::ZERO, |it| self.now().saturating_sub(it)),
            outcomes: [
                ("saved", saved),
                ("sent", sent),
                ("refused", refused),
                ("declined", state.declined_pings),
            ],
            repeats: queue.repeats,
        }
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Acts on the queue, and tells the sources of what that has settled.
    fn change<T>(&self, act: impl FnOnce(&mut Queue<Source>) -> T) -> T {
        let mut state = self.state.lock();
        let outcome = act(&mut state.queue);
        let settled = state.queue.take_settled();
        (settled.iter()).for_each(|&(_, fate)| state.fates[fate as usize] += 1);
        drop(state);
        for (source, fate) in settled {
            match source {
                Source::Phone(ticket) => ticket.settle(match fate {
                    Fate::Saved => PingOutcome::Saved,
                    Fate::Sent => PingOutcome::Sent,
                    Fate::Refused => PingOutcome::Refused,
                }),
                Source::Backend => {}
            }
        }
        outcome
    }
}

impl PingOwner for Events {
    /// A ping that finds no room stays on its phone, which is asked for it later.
    fn take(&self, ping: Ping) {
        let (driver, mark) = (escape(ping.driver.as_str()), ping.mark);
        let id = match mark {
            Some(mark) => format!("{driver}.{:x}.{}", mark.instance, mark.sequence),
            None => format!(
                "{}-ping-{}",
                self.backend,
                self.state.lock().next_number(Kind::Ping)
            ),
        };
        let mut message = Message::new(Kind::Ping, ping.driver.clone(), id, ping.bytes);
        message.headers.add("Homing-Time-Ms", unix_micros() / 1000);
        let mut state = self.state.lock();
        if state.queue.has_room_for(Class::Pings, &message.driver) {
            (state.queue).add(self.now(), message, Source::Phone(ping.ticket));
            self.added.notify_one();
        } else {
            state.declined_pings += 1;
        }
    }

    fn has_room(&self) -> bool {
        self.state.lock().queue.room(Class::Pings) > Class::Pings.limit_bytes() / 2
    }
}

impl State {
    fn next_number(&mut self, kind: Kind) -> u64 {
        self.numbers[kind as usize] += 1;
        self.numbers[kind as usize]
    }
}

pub fn session(visit: &Visit) -> Value {
    format!("{:?}", visit.session).into()
}

pub fn unix_micros() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
