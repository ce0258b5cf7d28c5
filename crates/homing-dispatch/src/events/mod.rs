//! The events that a dispatcher can follow. Each stays with its source until its next owner has
//! acknowledged it: a ping on its phone, a photo's event in the ledger, and any other here.
//!
//! [`queue`] has the rules, and `docs/events.md` says what they promise.

mod allowance;
mod check;
mod holds;
mod jetstream;
mod message;
mod photos;
mod publisher;
mod queue;
mod streams;
mod survey;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use homing_courier::{
    Activity, ActivityKind, Courier, Mark, Name, Ping, PingOutcome, PingOwner, PingTicket,
    Presence, Visit,
};
use homing_ledger::{Announced, EventCursor, Lease};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

pub use self::check::StreamReport;
use self::holds::Holds;
use self::message::{Class, Kind, Message};
use self::photos::Standstill;
use self::queue::{Fate, Queue};
pub use self::streams::Streams;
use self::survey::Survey;
use crate::message::BackendId;
use crate::nats::Client;
use crate::subject::Prefix;

pub struct Events {
    pub backend: BackendId,
    pub prefix: Prefix,
    streams: Streams,
    client: Client,
    started: Instant,
    state: Mutex<State>,
    added: Notify,
    /// Events that had to wait for others may now go.
    unblocked: Notify,
    /// This backend has given a receipt, so the ledger has an event.
    receipted: Notify,
    /// The backend is about to exit. A receiver is held until its relays have done.
    finishing: watch::Sender<bool>,
}

struct State {
    queue: Queue<Source>,
    holds: Holds,
    survey: Survey,
    /// The last number that this backend gave to each kind.
    numbers: [u64; Kind::ALL.len()],
    /// How many events have had each fate.
    fates: [u64; 3],
    declined_pings: u64,
    /// The photos' events that have been settled, by part and number, until their relay takes them.
    published: Vec<(usize, u64)>,
    standstills: HashMap<usize, Standstill>,
    /// The ends of leases that have been settled, until the agent takes them.
    announced: Vec<Announced>,
    /// The number of this backend's latest lease, or 0.
    lease: u64,
    /// When each session's arrival was last sent with no stream to save it, until its departure is.
    sent_arrivals: HashMap<Visit, Duration>,
}

/// Who is told of an event's fate.
enum Source {
    Phone(PingTicket),
    /// It is a copy of a ping that another backend has too.
    Backend,
    Session(Kind, Visit),
    /// A part of the ledger, and the event's number there.
    Ledger(usize, u64),
    Roll(Announced),
    #[cfg(test)]
    Simulated(tokio::sync::oneshot::Sender<Fate>),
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
            holds: Holds::default(),
            survey: Survey::of(streams.kinds_by_name().into_keys().flatten()),
            numbers: Default::default(),
            fates: Default::default(),
            declined_pings: 0,
            published: Vec::new(),
            standstills: HashMap::new(),
            announced: Vec::new(),
            lease: 0,
            sent_arrivals: HashMap::new(),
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
            receipted: Notify::new(),
            finishing: watch::Sender::new(false),
        })
    }

    /// Takes the courier's pings from now on, and turns away a driver whose arrival has no room.
    pub fn serve(self: &Arc<Self>, courier: &Courier) {
        courier.set_ping_owner(self.clone());
        let events = Arc::clone(self);
        courier.set_admission(move |driver| events.admits(driver));
    }

    fn admits(&self, driver: &Name) -> bool {
        self.has_room_for(Class::Sessions, driver)
    }

    fn has_room_for(&self, class: Class, driver: &Name) -> bool {
        self.state.lock().queue.has_room_for(class, driver)
    }

    /// Runs on a session's own thread, and never waits for NATS.
    pub fn observe(&self, activity: &Activity) {
        let (kind, body) = match &activity.kind {
            ActivityKind::Arrived => (Kind::Arrived, json!({})),
            ActivityKind::Departed { cause, .. } => {
                (Kind::Departed, json!({"cause": cause.to_string()}))
            }
            ActivityKind::Photo { .. } | ActivityKind::Item { .. } => {
                return self.receipted.notify_waiters();
            }
            _ => return,
        };
        let state = &mut self.state.lock();
        self.announce(state, kind, (&activity.driver, &activity.visit), body);
    }

    /// Announces each session's arrival once more.
    pub fn announce_again(&self, courier: &Courier, lease: u64) {
        // While this is held, no session that is present can announce its departure.
        let state = &mut self.state.lock();
        state.lease = lease;
        self.repeat(state, courier.present());
    }

    /// The same for those that NATS may have lost within this time.
    pub fn repeat_arrivals(&self, courier: &Courier, within: Duration) {
        let (state, since) = (&mut self.state.lock(), self.now().saturating_sub(within));
        let mut sessions = courier.present();
        sessions.retain(|(_, visit)| state.sent_arrivals.get(visit) >= Some(&since));
        self.repeat(state, sessions);
    }

    fn repeat(&self, state: &mut State, sessions: Vec<(Name, Visit)>) {
        for (driver, visit) in sessions {
            let is_coming = state.queue.has_untried(Kind::Arrived, &driver);
            if !is_coming || state.queue.has_room_for(Class::Sessions, &driver) {
                state.sent_arrivals.remove(&visit);
                let body = json!({"again": true});
                self.announce(state, Kind::Arrived, (&driver, &visit), body);
            }
        }
    }

    /// Announces each silence of a driver's phone once, if there is room.
    pub fn announce_silence(&self, courier: &Courier, driver: &Name) {
        if self.has_room_for(Class::Silences, driver)
            && let Some(presence) = courier.take_new_silence(driver)
        {
            let (state, body) = (&mut self.state.lock(), self.describe(&presence));
            self.announce(state, Kind::Quiet, (driver, &presence.visit), body);
        }
    }

    pub fn describe(&self, presence: &Presence) -> Value {
        json!({
            "backend": self.backend.to_string(),
            "session": session(&presence.visit),
            "network": presence.network.as_ref().map(Name::as_str),
            "address": presence.address.to_string(),
            "heard_ms_ago": presence.heard_ago.as_millis() as u64,
        })
    }

    /// Announces that a lease has ended with events unpublished. Other backends may do the same.
    pub fn gone(&self, lease: &Lease) {
        let backend = BackendId(lease.backend).to_string();
        tracing::warn!(backend, name = lease.name, "a backend is gone");
        let body = json!({
            "backend": backend,
            "name": lease.name,
            "lease": lease.joined,
            "time_ms": unix_micros() / 1000,
        });
        let name = backend.parse().expect("an ID is a short name");
        let id = format_args!("{backend}-gone-{}", lease.joined);
        let message = Message::new(Kind::Gone, name, id, body.to_string().as_bytes().into());
        self.add(message, Source::Roll(lease.into()));
    }

    pub fn take_announced(&self) -> Vec<Announced> {
        std::mem::take(&mut self.state.lock().announced)
    }

    /// Whether it holds an event that has no other source.
    pub fn owes_any(&self) -> bool {
        self.state.lock().queue.count(Class::Sessions) > 0
    }

    /// The lock is held from the numbering to the queueing, which keeps the numbers in order.
    fn announce(&self, state: &mut State, kind: Kind, of: (&Name, &Visit), mut body: Value) {
        let (driver, visit) = of;
        body["driver"] = driver.as_str().into();
        body["session"] = session(visit);
        body["backend"] = self.backend.to_string().into();
        body["lease"] = state.lease.into();
        body["time_ms"] = (unix_micros() / 1000).into();
        let number = state.next_number(kind);
        body["number"] = number.into();
        let id = format_args!("{}-{}-{number}", self.backend, kind.name());
        let message = Message::new(kind, driver.clone(), id, body.to_string().as_bytes().into());
        state
            .queue
            .add(self.now(), message, Source::Session(kind, *visit));
        self.added.notify_one();
    }

    /// Whether every event so far has been settled.
    pub fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.queue.oldest().is_none() && state.holds.bytes == 0
    }

    /// Waits until every event so far has been settled, however long that takes. Photos' events
    /// are left to other backends from then on.
    pub async fn finish(&self) {
        self.finishing.send_replace(true);
        self.finishing.closed().await;
        while !self.is_empty() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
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
        let queued = queue.oldest().map(|it| self.now().saturating_sub(it.1));
        let waits = state.standstills.values().map(|it| it.length).chain(queued);
        EventStats {
            queued_bytes: Class::ALL.map(|it| queue.bytes(it)).iter().sum::<usize>()
                + state.holds.bytes,
            oldest: waits.max().unwrap_or_default(),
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

    fn room(&self, class: Class) -> usize {
        self.state.lock().queue.room(class)
    }

    fn add(&self, message: Message, source: Source) {
        self.state.lock().queue.add(self.now(), message, source);
        self.added.notify_one();
    }

    fn show(&self, message: Message) {
        self.state.lock().queue.show(message);
        self.added.notify_one();
    }

    fn see_cursor(&self, part: usize, cursor: &EventCursor) {
        let standstills = &mut self.state.lock().standstills;
        standstills.entry(part).or_default().see(self.now(), cursor);
    }

    /// A ping that finds no room stays on its phone, which is asked for it later.
    fn offer_ping(&self, driver: Name, mark: Option<Mark>, bytes: Arc<[u8]>, source: Source) {
        let name = mark.ok_or_else(|| {
            let number = self.state.lock().next_number(Kind::Ping);
            format!("{}-ping-{number}", self.backend)
        });
        let ping = Message::ping(driver.clone(), name, unix_micros() / 1000, bytes);
        let mut state = self.state.lock();
        if !state.has_room_for_ping(&driver) {
            state.declined_pings += 1;
            return;
        }
        // Once a run's first ping is settled, so are those of the runs before it.
        if let (
            Some(Mark {
                instance,
                sequence: 0,
            }),
            Source::Phone(_),
        ) = (mark, &source)
            && self.streams.of(Kind::Ping).is_some()
        {
            state.holds.begin(driver, instance);
        }
        if let Some((ping, source)) = state.holds.add(self.now(), ping, source) {
            state.queue.add(self.now(), ping, source);
            self.added.notify_one();
        }
    }

    fn take_published(&self, part: usize) -> Vec<u64> {
        let published = &mut self.state.lock().published;
        Vec::from_iter(published.extract_if(.., |it| it.0 == part).map(|it| it.1))
    }

    /// Leaves a part's events to its next relay.
    fn withdraw_photos(&self, part: usize) {
        let mut state = self.state.lock();
        (state.queue).withdraw(|source| matches!(source, Source::Ledger(own, _) if *own == part));
        state.published.retain(|it| it.0 != part);
    }

    /// Acts on the queue, and tells the sources of what that has settled.
    fn change<T>(&self, act: impl FnOnce(&mut Queue<Source>) -> T) -> T {
        let mut state = self.state.lock();
        let outcome = act(&mut state.queue);
        let settled = state.queue.take_settled();
        for (source, fate) in &settled {
            state.fates[*fate as usize] += 1;
            match *source {
                Source::Ledger(part, number) => state.published.push((part, number)),
                Source::Roll(end) => state.announced.push(end),
                Source::Session(Kind::Arrived, visit) if *fate == Fate::Sent => {
                    state.sent_arrivals.insert(visit, self.now());
                }
                Source::Session(Kind::Departed, visit) => _ = state.sent_arrivals.remove(&visit),
                _ => {}
            }
        }
        // A ticket locks its session, which may be waiting to add a ping.
        drop(state);
        for (source, fate) in settled {
            match source {
                Source::Phone(ticket) => ticket.settle(match fate {
                    Fate::Saved => PingOutcome::Saved,
                    Fate::Sent => PingOutcome::Sent,
                    Fate::Refused => PingOutcome::Refused,
                }),
                Source::Backend | Source::Session(..) | Source::Ledger(..) | Source::Roll(_) => {}
                #[cfg(test)]
                Source::Simulated(phone) => drop(phone.send(fate)),
            }
        }
        outcome
    }
}

impl PingOwner for Events {
    fn take(&self, ping: Ping) {
        self.offer_ping(
            ping.driver,
            ping.mark,
            ping.bytes,
            Source::Phone(ping.ticket),
        );
    }

    fn has_room(&self) -> bool {
        self.room(Class::Pings) > Class::Pings.limit_bytes() / 2
    }
}

impl State {
    fn has_room_for_ping(&self, driver: &Name) -> bool {
        let (own, all) = (self.holds.bytes_of(driver), self.holds.bytes);
        self.queue.has_room_beside(Class::Pings, driver, own, all)
    }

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
