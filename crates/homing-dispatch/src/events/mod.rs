//! The events that a dispatcher can follow. Each stays with its source until its next owner has
//! acknowledged it: a ping on its phone, a photo's event in the ledger, and any other here. An arrival
//! or departure that has to wait also gets a copy in the ledger.
//!
//! [`queue`] has the rules, and `docs/events.md` says what they promise.

mod allowance;
mod check;
mod create;
mod deposits;
mod fence;
mod jetstream;
mod message;
mod packer;
mod packs;
mod photos;
mod publisher;
mod queue;
mod silences;
mod streams;
mod survey;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use homing_courier::{
    Activity, ActivityKind, Courier, Mark, Name, Ping, PingOutcome, PingOwner, PingTicket,
    Presence, Visit,
};
use homing_ledger::{Announced, EventCursor, Lease};
use homing_quic::ConnectionId;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

pub use self::check::StreamReport;
pub use self::create::StreamShape;
use self::deposits::Owed;
use self::fence::{Fence, Progress};
use self::message::{Class, Kind, Message, SharedFence};
use self::packer::{Pack, Packer};
use self::photos::Standstill;
use self::queue::{Fate, Queue};
use self::silences::Silences;
pub use self::streams::Streams;
use self::survey::Survey;
use self::turns::Turns;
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
    /// A pack has its first ping.
    opened: Notify,
    /// Events that had to wait for others may now go.
    unblocked: Notify,
    /// This backend has given a receipt, so the ledger has an event.
    receipted: Notify,
    /// A lease has ended, or a batch of abandoned events has been settled.
    relayed: Notify,
    /// The backend is about to exit. A receiver is held until its relays have done.
    finishing: watch::Sender<bool>,
}

struct State {
    queue: Queue<Source>,
    packer: Packer<Source>,
    /// Of the sessions that have sent a ping, until they depart.
    fences: HashMap<ConnectionId, SharedFence>,
    progress: Progress,
    turns: Turns,
    silences: Silences,
    survey: Survey,
    /// The last number that this backend gave to each kind.
    numbers: [u64; Kind::ALL.len()],
    /// How many events have had each fate.
    fates: [u64; 4],
    saved_pings: u64,
    declined_pings: u64,
    /// The photos' events that have been settled, by part and number, until their relay takes them.
    published: Vec<(usize, u64)>,
    standstills: HashMap<usize, Standstill>,
    owed: Owed,
    /// How many of other backends' deposits are in the queue.
    relaying: usize,
    /// The ends of leases that wait for their deposits to be published.
    ends: Vec<Lease>,
    /// The ends of leases that have been settled, until the agent takes them.
    announced: Vec<Announced>,
    /// The number of this backend's latest lease, or 0.
    lease: u64,
}

/// Who is told of an event's fate.
enum Source {
    Phone(PingTicket),
    Pack(Pack<Source>),
    /// An arrival or departure, and its number among those that are owed.
    Session(u64),
    Silence,
    Deposit,
    /// A part of the ledger, and the event's number there.
    Ledger(usize, u64),
    Roll(Announced),
    #[cfg(test)]
    Simulated(tokio::sync::oneshot::Sender<Fate>),
}

/// Where a ping stands, if its phone would send it again.
struct Place {
    session: ConnectionId,
    /// No earlier ping of that session awaits an outcome.
    leads: bool,
    /// A moment at which its app is known to have run.
    ran_at: Option<Instant>,
}

#[derive(Clone, Debug)]
pub struct EventStats {
    pub queued_bytes: usize,
    /// How long the oldest event has waited.
    pub oldest: Duration,
    /// Events by what became of them.
    pub outcomes: [(&'static str, u64); 5],
    pub repeats: u64,
    /// Saved pings, by how they went.
    pub pings: [(&'static str, u64); 1],
}

impl Events {
    pub fn new(backend: BackendId, prefix: Prefix, streams: Streams, client: Client) -> Arc<Self> {
        let state = State {
            queue: Queue::new(streams.of(Kind::Ping).is_some()),
            packer: Packer::new(streams.pack_parts()),
            fences: HashMap::new(),
            progress: Progress::default(),
            turns: Turns::default(),
            silences: Silences::default(),
            survey: Survey::of(streams.feeds_by_name().into_keys()),
            numbers: Default::default(),
            fates: Default::default(),
            saved_pings: 0,
            declined_pings: 0,
            published: Vec::new(),
            standstills: HashMap::new(),
            owed: Owed::default(),
            relaying: 0,
            ends: Vec::new(),
            announced: Vec::new(),
            lease: 0,
        };
        Arc::new(Self {
            backend,
            prefix,
            streams,
            client,
            started: Instant::now(),
            state: Mutex::new(state),
            added: Notify::new(),
            opened: Notify::new(),
            unblocked: Notify::new(),
            receipted: Notify::new(),
            relayed: Notify::new(),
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
            ActivityKind::Arrived => {
                self.state.lock().silences.sessions += 1;
                (Kind::Arrived, json!({}))
            }
            ActivityKind::Departed { cause, .. } => {
                let state = &mut *self.state.lock();
                state.fences.remove(&activity.visit.session);
                state.silences.sessions = state.silences.sessions.saturating_sub(1);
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
        for (driver, visit) in courier.present() {
            let is_coming = state.queue.has_untried(Kind::Arrived, &driver);
            if !is_coming || state.queue.has_room_for(Class::Sessions, &driver) {
                let body = json!({"again": true});
                self.announce(state, Kind::Arrived, (&driver, &visit), body);
            }
        }
    }

    /// Announces each silence of a driver's phone once, in its turn and if there is room.
    pub fn announce_silence(&self, courier: &Courier, driver: &Name) {
        self.state.lock().silences.add(driver);
        self.announce_silences(courier);
    }

    /// Announces those whose turn has come.
    pub fn announce_silences(&self, courier: &Courier) {
        let next = || self.state.lock().silences.next(self.now());
        while let Some(driver) = next() {
            if self.has_room_for(Class::Silences, &driver)
                && let Some(presence) = courier.take_new_silence(&driver)
            {
                let (state, body) = (&mut self.state.lock(), self.describe(&presence));
                state.silences.announced(self.now());
                self.announce(state, Kind::Quiet, (&driver, &presence.visit), body);
            }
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

    /// Announces that a lease has ended with events unpublished, after those that it has deposited. Other
    /// backends may do the same.
    pub fn gone(&self, lease: &Lease) {
        self.state.lock().ends.push(lease.clone());
        self.relayed.notify_one();
    }

    fn announce_gone(&self, lease: &Lease) {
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

    /// Whether NATS has yet to take one of its arrivals or departures.
    pub fn owes_any(&self) -> bool {
        self.state.lock().owed.count() > 0
    }

    /// Whether the ledger lacks one of those too.
    pub fn has_an_only_copy(&self) -> bool {
        self.state.lock().owed.uncopied() > 0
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
        let id = event_id(self.backend, kind, number);
        let message = Message::new(kind, driver.clone(), id, body.to_string().as_bytes().into());
        let source = match kind {
            Kind::Quiet => Source::Silence,
            _ => Source::Session(state.owed.add(self.now(), &message)),
        };
        state.queue.add(self.now(), message, source);
        self.added.notify_one();
    }

    /// Whether every event so far has been settled.
    pub fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.queue.oldest().is_none() && !state.packer.has_open()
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
        let state = self.state.lock();
        let (pings, arrivals_and_departures) =
            (state.queue.count(Class::Pings), state.owed.uncopied());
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
        let (queue, [saved, sent, refused, overtaken]) = (&state.queue, state.fates);
        let queued = queue.oldest().map(|it| self.now().saturating_sub(it.1));
        let waits = state.standstills.values().map(|it| it.length).chain(queued);
        let form = if self.streams.pack_parts() > 0 {
            "packed"
        } else {
            "single"
        };
        EventStats {
            queued_bytes: Class::ALL.map(|it| state.bytes(it)).iter().sum(),
            oldest: waits.max().unwrap_or_default(),
            outcomes: [
                ("saved", saved),
                ("sent", sent),
                ("refused", refused),
                ("overtaken", overtaken),
                ("declined", state.declined_pings),
            ],
            repeats: queue.repeats,
            pings: [(form, state.saved_pings)],
        }
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn room(&self, class: Class) -> usize {
        class
            .limit_bytes()
            .saturating_sub(self.state.lock().bytes(class))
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
    fn offer_ping(
        &self,
        driver: Name,
        (mark, place): (Option<Mark>, Option<Place>),
        bytes: Arc<[u8]>,
        source: Source,
    ) {
        if self.streams.pack_parts() > 0 {
            return self.pack_ping(driver, mark.zip(place), bytes, source);
        }
        let name = mark.ok_or_else(|| {
            let number = self.state.lock().next_number(Kind::Ping);
            format!("{}-ping-{number}", self.backend)
        });
        let mut ping = Message::ping(driver.clone(), name, unix_micros() / 1000, bytes);
        let mut state = self.state.lock();
        if !state.queue.has_room_for(Class::Pings, &driver) {
            state.declined_pings += 1;
            return;
        }
        if let Some(place) = place.filter(|_| self.streams.of(Kind::Ping).is_some()) {
            let State {
                fences,
                progress,
                turns,
                ..
            } = &mut *state;
            let fence = fences.entry(place.session).or_insert_with(|| {
                let ran_at = place
                    .ran_at
                    .and_then(|it| it.checked_duration_since(self.started));
                let floor = ran_at.map_or(0, |it| progress.at(it));
                Arc::new(Fence::new(place.session, floor).into())
            });
            let holder = turns.holder(self.now(), &driver);
            if holder.is_some_and(|it| it != session_name(place.session)) {
                return fence.lock().give_way();
            }
            if !fence.lock().admits(place.leads) {
                return;
            }
            ping.fence = Some(Arc::clone(fence));
        }
        state.queue.add(self.now(), ping, source);
        self.added.notify_one();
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
        let mut settled = Vec::new();
        for (source, fate) in state.queue.take_settled() {
            match source {
                Source::Pack(pack) => {
                    settled.extend(state.packer.unpack(pack).map(|it| (it, fate)))
                }
                source => settled.push((source, fate)),
            }
        }
        for (source, fate) in &settled {
            state.fates[*fate as usize] += 1;
            match *source {
                Source::Phone(_) => state.saved_pings += u64::from(*fate == Fate::Saved),
                Source::Ledger(part, number) => state.published.push((part, number)),
                Source::Roll(end) => state.announced.push(end),
                Source::Session(number) => state.owed.settle(number),
                Source::Deposit => {
                    state.relaying -= 1;
                    if state.relaying == 0 {
                        self.relayed.notify_one();
                    }
                }
                _ => {}
            }
        }
        // A ticket locks its session, which may be waiting to add a ping.
        drop(state);
        for (source, fate) in settled {
            match source {
                Source::Phone(ticket) => match fate {
                    Fate::Saved => ticket.settle(PingOutcome::Saved),
                    Fate::Sent => ticket.settle(PingOutcome::Sent),
                    Fate::Refused => ticket.settle(PingOutcome::Refused),
                    Fate::Overtaken => ticket.ask_again(),
                },
                Source::Pack(_)
                | Source::Session(_)
                | Source::Silence
                | Source::Deposit
                | Source::Ledger(..)
                | Source::Roll(_) => {}
                #[cfg(test)]
                Source::Simulated(phone) => drop(phone.send(fate)),
            }
        }
        outcome
    }
}

impl PingOwner for Events {
    fn take(&self, ping: Ping) {
        let ran_at = ping.ticket.ran_at();
        let place = ping.ticket.place().map(|(session, leads)| Place {
            session,
            leads,
            ran_at,
        });
        self.offer_ping(
            ping.driver,
            (ping.mark, place),
            ping.bytes,
            Source::Phone(ping.ticket),
        );
    }

    fn has_room(&self) -> bool {
        self.room(Class::Pings) > Class::Pings.limit_bytes() / 2
    }
}

impl State {
    /// The packer weighs pings until they are saved, also while their pack is in the queue.
    fn bytes(&self, class: Class) -> usize {
        let packed = self.packer.weight() * usize::from(class == Class::Pings);
        self.queue.bytes(class).max(packed)
    }

    fn next_number(&mut self, kind: Kind) -> u64 {
        self.numbers[kind as usize] += 1;
        self.numbers[kind as usize]
    }
}

fn event_id(backend: BackendId, kind: Kind, number: u64) -> String {
    format!("{backend}-{}-{number}", kind.name())
}

pub fn session(visit: &Visit) -> Value {
    session_name(visit.session).into()
}

fn session_name(session: ConnectionId) -> String {
    format!("{session:?}")
}

pub fn unix_micros() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
