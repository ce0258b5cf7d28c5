//! One backend's part in dispatch, with no I/O and no clock.
//!
//! An update comes to any backend, goes to the driver's keeper, and from there to the backend that
//! has the driver. A keeper holds only hints. Where it has none it calls the roll, and it answers
//! `offline` only once every backend has denied having the driver, twice. `read` is the phone's own word, and
//! so is `superseded`, once every backend has denied that another phone holds the update.
//! So a lost message, or two backends that disagree on a keeper, can cost time but not the truth.

mod barred;
mod calls;
mod clock;
mod counter;
mod estates;
mod floors;
mod footing;
mod hints;
mod numbering;
mod ranks;
mod revocations;
mod revoking;
mod roster;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use homing_courier::Presence;

use self::barred::Barred;
use self::calls::{Call, Calls};
use self::clock::Clock;
use self::counter::Counter;
use self::estates::Estates;
use self::floors::Floors;
use self::footing::Footing;
use self::hints::Hints;
use self::numbering::Numbering;
use self::ranks::Outranked;
pub use self::revocations::Revocations;
use self::revoking::Readings;
pub use self::revoking::{REREAD, RETRY};
use self::roster::{Roster, SHARDS, shard};
use crate::message::{BackendId, Heartbeat, Message, Overtaken, Push, Revocation, Since, Verdict};

/// The most drivers in one message, which keeps it far under NATS's limit of 1 MiB.
pub const PAGE: usize = 2000;
const HEARTBEAT: Duration = Duration::from_secs(1);
/// Heartbeats slow down past this many backends, so that each backend hears 200 a second at most.
const BACKENDS_PER_HEARTBEAT: usize = 200;
const SWEEP: Duration = Duration::from_secs(60);
pub const MAX_MISSES: u8 = 4;

/// The backend that an agent runs in.
pub trait Host {
    /// The driver's session here that updates go on.
    fn session(&self, driver: &str) -> Option<Since>;
    fn sessions(&self) -> Vec<(String, Since)>;
    /// The balancers' word, unless they may have taken this backend for dead.
    fn presence(&self) -> Option<Presence>;
    fn unix_micros(&self) -> u64;
    /// Sends to one other backend, or to all. The message may be lost.
    fn send(&mut self, to: Option<BackendId>, message: &Message);
    fn answer(&mut self, reply: Option<&str>, verdict: Verdict, sequence: Option<u64>);
    /// Hands the update to the phone, and later calls [`Agent::delivered`].
    fn deliver(&mut self, push: Push);
    /// Whether a phone other than the one that refused it was sent this update, and has not answered.
    fn holds(&self, update: &Overtaken) -> bool;
    fn enforce(&mut self, revocation: &Revocation);
}

pub struct Agent<H> {
    pub host: H,
    id: BackendId,
    roster: Roster,
    hints: Hints,
    calls: Calls,
    barred: Barred,
    revocations: Revocations,
    footing: Footing,
    clock: Clock,
    counter: Counter,
    estates: Estates,
    numbering: Numbering,
    floors: Floors,
    outranked: Outranked,
    readings: Readings,
    leaving: bool,
    /// The keeper of each shard that was last told of all our drivers in it.
    told: [Option<BackendId>; SHARDS],
    /// Messages to itself, which need no NATS.
    own_mail: VecDeque<Message>,
    heartbeat_at: Duration,
    sweep_at: Duration,
    may_ask_at: Duration,
    review_at: Duration,
}

impl<H: Host> Agent<H> {
    pub fn new(id: BackendId, host: H) -> Self {
        Self {
            host,
            id,
            roster: Roster::new(id),
            hints: Hints::default(),
            calls: Calls::default(),
            barred: Barred::default(),
            revocations: Revocations::default(),
            footing: Footing::default(),
            clock: Clock::default(),
            counter: Counter::default(),
            estates: Estates::default(),
            numbering: Numbering::default(),
            floors: Floors::default(),
            outranked: Outranked::default(),
            readings: Readings::default(),
            leaving: false,
            told: [None; SHARDS],
            own_mail: VecDeque::new(),
            heartbeat_at: Duration::ZERO,
            sweep_at: SWEEP,
            may_ask_at: Duration::ZERO,
            review_at: Duration::ZERO,
        }
    }

    /// Does what is due, and says when to call again. Call it after any other method too.
    pub fn poll(&mut self, now: Duration) -> Duration {
        self.review(now);
        self.notice_hang(now);
        if now >= self.heartbeat_at {
            self.beat(now);
        }
        loop {
            if let Some(message) = self.own_mail.pop_front() {
                self.receive(now, self.id, message);
            } else if let Some(call) = self.calls.make(now, &self.roster) {
                self.broadcast(call);
            } else if let Some(call) = self.calls.overdue(now) {
                self.conclude(call);
            } else {
                let calls = self.calls.deadline();
                let routine = self.heartbeat_at.min(self.review_at);
                return calls.map_or(routine, |due| due.min(routine));
            }
        }
    }

    /// Takes an update from a dispatcher.
    pub fn push(&mut self, push: Push) {
        self.send(self.roster.keeper(&push.driver), Message::Route(push));
    }

    /// Takes what became of an update here. `Offline` means only that there was no session.
    pub fn delivered(&mut self, now: Duration, push: Push, verdict: Verdict) {
        let Some(mut push) = self.renumber(now, push) else {
            return;
        };
        if verdict == Verdict::Superseded && !push.sent {
            push.body = Default::default();
            if let Some(refused) = self.calls.check(push) {
                self.answer(&refused, Verdict::Unknown);
            }
            return;
        }
        if !matches!(
            verdict,
            Verdict::Offline | Verdict::BackedUp | Verdict::Unknown
        ) {
            return self.answer(&push, verdict);
        }
        // Only a session's end removes its hint, since a phone that is slow is still the driver's.
        let news = match verdict {
            Verdict::Offline => Some(Message::Gone(push.driver.clone())),
            _ => (push.others.is_empty()).then(|| Message::Unanswered(push.driver.clone())),
        };
        if let Some(news) = news {
            self.send(self.roster.keeper(&push.driver), news);
        }
        push.sent |= verdict == Verdict::Unknown;
        if std::mem::take(&mut push.direct) {
            self.push(push);
        } else if let Some(next) = push.others.pop() {
            self.send(next, Message::Deliver(push));
        } else if verdict != Verdict::Offline {
            self.answer(&push, verdict);
        } else if push.sent || push.misses >= MAX_MISSES {
            self.answer(&push, Verdict::Unknown);
        } else {
            push.misses += 1;
            self.push(push);
        }
    }

    /// Tells the keeper that a session of the driver's has begun or ended here.
    pub fn moved(&mut self, driver: String) {
        let keeper = self.roster.keeper(&driver);
        let message = match self.host.session(&driver) {
            Some(since) => Message::Here(vec![(driver, since)]),
            None => Message::Gone(driver),
        };
        self.send(keeper, message);
    }

    /// NATS has a new connection, and whatever was sent before may have been lost.
    pub fn reconnected(&mut self) {
        (self.told, self.heartbeat_at) = ([None; SHARDS], Duration::ZERO);
    }

    /// NATS has said that nobody listens for this backend.
    pub fn unreachable(&mut self, backend: BackendId) {
        self.roster.remove(backend);
    }

    pub fn leave(&mut self) {
        (self.leaving, self.heartbeat_at) = (true, Duration::ZERO);
    }

    pub fn receive(&mut self, now: Duration, from: BackendId, message: Message) {
        self.review(now);
        match message {
            Message::Heartbeat(heartbeat) => self.hear(now, from, &heartbeat),
            Message::Route(push) => self.route(push),
            Message::Deliver(push) => self.deliver(now, push),
            Message::Unanswered(driver) => self.calls.ask(driver),
            Message::Estates(gone) => self.estates.learn(&gone),
            Message::Outranked(drivers) => self.yield_to_newer(now, from, drivers),
            Message::Here(drivers) => self.found(from, drivers),
            Message::Gone(driver) => self.hints.forget(&driver, from),
            Message::Call {
                number,
                drivers,
                revocations,
                overtaken: mut holds,
            } => {
                self.merge(now, &revocations);
                for denied in holds.extract_if(.., |it| !self.host.holds(it)) {
                    self.barred.add(&denied);
                }
                let here = |driver: String| self.host.session(&driver).map(|since| (driver, since));
                let drivers = drivers.into_iter().filter_map(here).collect();
                let fleet = self.host.presence().and_then(|it| it.backends);
                let answer = match self.contrary(&revocations) {
                    contrary if contrary.is_empty() && holds.is_empty() => Message::Present {
                        number,
                        drivers,
                        fleet,
                    },
                    contrary => Message::Dissent {
                        number,
                        drivers,
                        fleet,
                        contrary,
                        holds,
                    },
                };
                self.send(from, answer);
            }
            Message::Present {
                number,
                drivers,
                fleet,
            } => self.count(from, number, drivers, fleet),
            Message::Dissent {
                number,
                drivers,
                fleet,
                contrary,
                holds,
            } => {
                for push in self.calls.doubt(number, &holds) {
                    self.answer(&push, Verdict::Unknown);
                }
                self.merge(now, &contrary);
                for reply in self.calls.withdraw(number, &contrary) {
                    self.host.answer(Some(&reply), Verdict::Unknown, None);
                }
                self.count(from, number, drivers, fleet);
            }
            Message::WantRevocations => {
                for page in self.revocations.all().chunks(PAGE) {
                    self.send(from, Message::Revocations(page.to_vec()));
                }
                self.send(from, self.heartbeat());
            }
            Message::Revocations(revocations) => self.merge(now, &revocations),
            Message::Tick(tick) => self.hear_tick(now, from, &tick),
            Message::Vouch {
                asked,
                revocations,
                clock_us,
            } => {
                self.clock.witness(now, clock_us, self.host.unix_micros());
                if revocations == self.revocations.digest() {
                    self.footing.learnt(asked);
                }
            }
        }
    }

    pub fn figures(&self) -> Figures {
        Figures {
            backends: self.roster.ids().len(),
            hints: self.hints.len(),
            revocations: self.revocations.len(),
            roll_calls: self.calls.made(),
            is_minority: self.footing.is_minority(self.roster.ids().len()),
        }
    }

    /// Takes an update whose driver this backend keeps.
    pub fn route(&mut self, mut push: Push) {
        push.denied = false;
        let places = self.hints.places(&push.driver);
        push.others = places.filter(|&id| self.roster.contains(id)).collect();
        if let Some(newest) = push.others.pop() {
            self.send(newest, Message::Deliver(push));
        } else {
            self.hold(push);
        }
    }

    /// The backends whose `via` subjects this one should answer.
    pub fn gone(&mut self) -> Vec<BackendId> {
        let staying = BTreeSet::from_iter(self.roster.staying().chain([self.id]));
        self.estates.review(&staying)
    }

    fn hold(&mut self, push: Push) {
        if let Some(refused) = self.calls.hold(push) {
            self.answer(&refused, Verdict::Unknown);
        }
    }

    fn found(&mut self, backend: BackendId, drivers: Vec<(String, Since)>) {
        for (driver, since) in drivers {
            self.hints.note(&driver, backend, since);
            self.tell_outranked([driver.as_str()]);
            for push in self.calls.release(&driver) {
                self.send(backend, Message::Deliver(push));
            }
        }
    }

    fn count(
        &mut self,
        from: BackendId,
        number: u64,
        drivers: Vec<(String, Since)>,
        fleet: Option<u32>,
    ) {
        self.found(from, drivers);
        if let Some(call) = self.calls.answer(number, from, fleet) {
            self.conclude(call);
        }
        let is_everyone = |answers| self.footing.is_everyone(answers);
        for push in self.calls.undisputed(number, is_everyone) {
            self.answer(&push, Verdict::Superseded);
        }
    }

    fn conclude(&mut self, call: Call) {
        let [absent, revoked, superseded] = match call.reached_everyone() {
            true => [Verdict::Offline, Verdict::Revoked, Verdict::Superseded],
            false => [Verdict::Unknown; 3],
        };
        for push in &call.overtaken {
            self.answer(push, superseded);
        }
        for mut push in call.pushes.into_values().flatten() {
            // The backends answer at different times, so one call can miss a driver who is moving.
            if absent == Verdict::Offline && !std::mem::replace(&mut push.denied, true) {
                self.hold(push);
            } else {
                self.answer(&push, absent);
            }
        }
        for (revocation, reply) in &call.revocations {
            let stands = self.contrary(std::slice::from_ref(revocation)).is_empty();
            let verdict = if stands { revoked } else { Verdict::Unknown };
            self.host.answer(Some(reply), verdict, None);
        }
    }

    /// `offline` and `backed-up` promise that this request sent nothing, and `superseded` that no
    /// phone will show it.
    fn answer(&mut self, push: &Push, verdict: Verdict) {
        let verdict = match verdict {
            Verdict::Offline | Verdict::BackedUp | Verdict::Superseded if push.sent => {
                Verdict::Unknown
            }
            other => other,
        };
        let reply = push.reply.as_deref();
        self.host.answer(reply, verdict, push.number());
    }

    fn hear(&mut self, now: Duration, from: BackendId, heartbeat: &Heartbeat) {
        let is_new = self.roster.hear(now, from, heartbeat);
        if from == self.id {
            return;
        }
        if is_new {
            self.send(from, self.tick(now));
            self.send(from, self.heartbeat());
            let gone = self.gone();
            self.send(from, Message::Estates(gone));
        }
        if heartbeat.leaving {
            self.estates.left(from);
            // A keeper that has heard of only a driver's dead session would send updates there.
            self.tell_new_keepers();
        }
        let differs = heartbeat.revocations != self.revocations.digest();
        let has_any = heartbeat.caught_up || heartbeat.revocations != 0;
        if differs && has_any && now >= self.may_ask_at {
            self.may_ask_at = now + HEARTBEAT;
            self.send(from, Message::WantRevocations);
        }
    }

    fn heartbeat_interval(&self) -> Duration {
        HEARTBEAT * (1 + self.roster.ids().len() / BACKENDS_PER_HEARTBEAT) as u32
    }

    fn heartbeat(&self) -> Message {
        Message::Heartbeat(Heartbeat {
            every_ms: self.heartbeat_interval().as_millis() as u32,
            leaving: self.leaving,
            revocations: self.revocations.digest(),
            caught_up: self.is_caught_up(),
        })
    }

    fn beat(&mut self, now: Duration) {
        self.heartbeat_at = now + self.heartbeat_interval();
        self.broadcast(self.heartbeat());
        self.host.send(None, &self.tick(now));
        self.roster.expire(now);
        self.counter.expire(now, self.host.unix_micros());
        self.tell_new_keepers();
        self.review_ranks(now);
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP;
            let (roster, own) = (&self.roster, self.id);
            self.hints
                .retain(|driver, place| roster.keeper(driver) == own && roster.contains(place));
            let (host, count) = (&self.host, self.counter.read(now, self.host.unix_micros()));
            (self.floors).sweep(count, |driver| host.session(driver).is_some());
        }
    }

    fn tell_new_keepers(&mut self) {
        let keepers = self.roster.keepers().map(Some);
        let told = std::mem::replace(&mut self.told, keepers);
        if told == keepers {
            return;
        }
        let mut news = BTreeMap::<_, Vec<_>>::new();
        for (driver, since) in self.host.sessions() {
            if told[shard(&driver)] != keepers[shard(&driver)] {
                let keeper = self.roster.keeper(&driver);
                news.entry(keeper).or_default().push((driver, since));
            }
        }
        for (keeper, drivers) in news {
            for page in drivers.chunks(PAGE) {
                self.send(keeper, Message::Here(page.to_vec()));
            }
        }
    }

    fn send(&mut self, to: BackendId, message: Message) {
        if to == self.id {
            self.own_mail.push_back(message);
        } else {
            self.host.send(Some(to), &message);
        }
    }

    fn broadcast(&mut self, message: Message) {
        self.host.send(None, &message);
        self.own_mail.push_back(message);
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    /// Backends heard over NATS, this one included.
    pub backends: usize,
    /// Drivers whose place this backend keeps.
    pub hints: usize,
    pub revocations: usize,
    pub roll_calls: u64,
    /// It hears fewer than half of the backends over NATS.
    pub is_minority: bool,
}
