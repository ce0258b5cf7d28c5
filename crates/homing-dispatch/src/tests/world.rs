//! Backends, NATS, the ledger and phones on one virtual clock.
//!
//! NATS keeps the order of what it gives one backend, and loses what crosses a split. The ledger runs
//! its real rules, and a query may be lost, run late or have its answer lost. Phones have their real memory.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use homing_courier::UpdateOutcome;
use homing_courier::protocol::{HandedOver, Memory};
use homing_ledger::{
    ClearExpired, Goodbye, Kept, Lapse, LedgerId, Model, Renew, Revoke, RollChanges,
};

use super::Planted;
use super::backend::{Backend, DOUBTER, Input, Output, Session, SimulatedHost, term};
use super::checker::{Checker, Request};
use super::kept::KeptUpdates;
use super::topics::{SENDER, TopicUpdates};
use crate::agent::Agent;
use crate::budget::READ_BY;
use crate::lease::{Outcome, Query, RENEWAL_LIMIT};
use crate::message::{BackendId, KeptTry, Message, Push, Since, Verdict, mix};

pub const STEP: Duration = Duration::from_millis(10);
/// With `deploy/nats.conf`, NATS drops a client at most this long after it last answered a ping.
const STALE: Duration = Duration::from_secs(6);

pub struct World {
    pub now: Duration,
    pub rng: Rng,
    pub backends: BTreeMap<BackendId, Backend>,
    pub ledger: Model,
    pub is_ledger_up: bool,
    /// The share of messages, queries and updates that are lost or late.
    pub loss: f64,
    /// What a statement takes the ledger, which runs one at a time.
    pub statement_time: Duration,
    /// The queries and the answers, by kind.
    pub counts: BTreeMap<&'static str, u32>,
    ledger_free_at: Duration,
    pub checker: Checker,
    pub kept: KeptUpdates,
    pub topics: TopicUpdates,
    planted: Option<Planted>,
    /// What each phone of each driver remembers.
    phones: BTreeMap<(String, usize), Memory>,
    /// By time, and then in order.
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    /// When NATS's latest message to each backend arrives.
    mail_at: BTreeMap<BackendId, Duration>,
}

enum Event {
    Input(BackendId, Input),
    /// A dispatcher's request reaches NATS.
    Request(Input, Option<BackendId>),
    /// A query reaches the ledger, and its backend may still be waiting.
    Query(BackendId, Query, bool),
    /// An update reaches a phone, and its backend may still be waiting.
    Show(BackendId, usize, Push, bool),
    /// The same for one that is to be kept. If it came from a mailbox, there is no request.
    ShowKept(BackendId, (String, usize), KeptTry, Option<Push>),
}

impl World {
    pub fn new(seed: u64, backends: usize, planted: Option<Planted>) -> Self {
        let mut world = Self {
            now: Duration::ZERO,
            rng: Rng::with_seed(seed),
            backends: BTreeMap::new(),
            ledger: Model::open(LedgerId([1; 16]), "label"),
            is_ledger_up: true,
            loss: 0.0,
            statement_time: Duration::ZERO,
            counts: BTreeMap::new(),
            ledger_free_at: Duration::ZERO,
            checker: Checker::default(),
            kept: KeptUpdates::default(),
            topics: TopicUpdates::default(),
            planted,
            phones: BTreeMap::new(),
            events: BTreeMap::new(),
            scheduled: 0,
            mail_at: BTreeMap::new(),
        };
        (0..backends).for_each(|_| _ = world.start());
        world.run(2);
        world
    }

    /// Starts a backend whose wall clock is wrong by up to a day.
    pub fn start(&mut self) -> BackendId {
        let id = BackendId(self.rng.u64(..));
        let unix_micros = 1_800_000_000_000_000 + self.rng.u64(..86_400_000_000);
        self.start_at(id, unix_micros)
    }

    pub fn start_at(&mut self, id: BackendId, unix_micros: u64) -> BackendId {
        let host = SimulatedHost {
            is_connected: true,
            unix_micros,
            planted: self.planted,
            ..SimulatedHost::default()
        };
        let backend = Backend {
            id,
            agent: Agent::new(id, id.to_string(), term(id), host),
            started_at: self.now,
            due_at: Duration::ZERO,
            inbox: Default::default(),
            pause: None,
            nats_part: 0,
            has_ledger: true,
            is_dropped: false,
        };
        self.backends.insert(id, backend);
        id
    }

    /// Ends a backend as a drain does.
    pub fn stop(&mut self, id: BackendId) {
        let backend = self.backend(id);
        backend.agent.host.sessions.clear();
        backend.agent.leave();
        backend.due_at = Duration::ZERO;
        if backend.has_ledger && self.is_ledger_up {
            let goodbye = Goodbye {
                backend: id.0,
                owes_events: false,
            };
            self.ledger.run(self.now.as_micros() as u64, &goodbye);
            self.checker.lapses.remove(&id);
        }
        self.step();
        self.backends.remove(&id);
    }

    pub fn backend(&mut self, id: BackendId) -> &mut Backend {
        self.backends.get_mut(&id).expect("it runs")
    }

    pub fn ids(&self) -> Vec<BackendId> {
        self.backends.keys().copied().collect()
    }

    pub fn pause(&mut self, id: BackendId, time: Duration) {
        let now = self.now;
        self.backend(id).pause.get_or_insert((now, now + time));
    }

    /// Says whether the backend admits the driver.
    pub fn connect(&mut self, driver: &str, phone: usize, id: BackendId) -> bool {
        let now = self.now;
        let backend = self.backend(id);
        if backend.pause.is_some()
            || !backend.admits()
            || backend.agent.host.is_closed
            || backend.agent.host.refuses(driver)
        {
            return false;
        }
        let session = Session {
            phone,
            since: Since {
                micros: now.as_micros() as u64,
                origin: None,
            },
            announced_at: now,
            carries_until: now,
        };
        backend.agent.host.sessions.insert(driver.into(), session);
        backend.agent.moved(backend.clock(now), driver.into());
        backend.due_at = Duration::ZERO;
        true
    }

    pub fn disconnect(&mut self, driver: &str, id: BackendId) {
        let (now, backend) = (self.now, self.backend(id));
        if backend.pause.is_none() && backend.agent.host.sessions.remove(driver).is_some() {
            backend.agent.moved(backend.clock(now), driver.into());
            backend.due_at = Duration::ZERO;
        }
    }

    /// Requests an update, and gives the request's number. Tries of one `update` have one body.
    pub fn push(
        &mut self,
        driver: &str,
        update: u64,
        sequence: Option<u64>,
        via: Option<BackendId>,
    ) -> usize {
        let push = Push {
            driver: driver.into(),
            sequence,
            body: update.to_string().into(),
            reply: Some(self.checker.requests.len().to_string()),
            direct: via.is_some(),
            ..Push::default()
        };
        self.request(Request::update(self.now, &push), Input::Update(push), via)
    }

    /// As [`Self::push`], but straight to a backend's door.
    pub fn knock(&mut self, driver: &str, update: u64, sequence: u64, door: BackendId) -> usize {
        let number = self.checker.requests.len();
        let push = Push {
            driver: driver.into(),
            sequence: Some(sequence),
            body: update.to_string().into(),
            reply: Some(number.to_string()),
            ..Push::default()
        };
        self.checker.requests.push(Request::update(self.now, &push));
        let (delay, may_pass_on) = (self.delay(Duration::from_secs(20)), !self.is_unlucky());
        self.schedule(delay, Event::Input(door, Input::Knock(push, may_pass_on)));
        number
    }

    /// Gives its sequence.
    pub fn push_to_topic(&mut self, via: Option<BackendId>) -> u64 {
        let push = self.topics.next(&self.backends, &self.checker.lapses);
        let (sequence, delay) = (push.sequence, self.delay(Duration::from_secs(20)));
        self.schedule(delay, Event::Request(Input::Topic(push), via));
        sequence.expect("it has one")
    }

    pub fn keep(&mut self, driver: &str, via: Option<BackendId>) {
        if let Some(mut push) = self.kept.next(self.now, driver) {
            push.direct = via.is_some();
            let delay = self.delay(Duration::from_secs(20));
            self.schedule(delay, Event::Request(Input::Update(push), via));
        }
    }

    pub fn revoke(&mut self, driver: &str, until_s: u64, sequence: Option<u64>) -> usize {
        self.revoke_via(None, driver, until_s, sequence)
    }

    pub fn revoke_via(
        &mut self,
        via: Option<BackendId>,
        driver: &str,
        until_s: u64,
        sequence: Option<u64>,
    ) -> usize {
        let request = Revoke {
            driver: driver.into(),
            until_s,
            sequence,
        };
        let reply = self.checker.requests.len().to_string();
        self.request(
            Request::revoke(self.now, &request),
            Input::Revoke(request, reply),
            via,
        )
    }

    /// Whether a dead backend's renewal is still held up on its way to the ledger.
    pub fn delays_a_last_renewal(&self) -> bool {
        self.events.values().any(|it| {
            matches!(it, Event::Query(from, Query::Renew(_), _) if !self.backends.contains_key(from))
        })
    }

    pub fn run(&mut self, seconds: u32) {
        (0..seconds * 100).for_each(|_| self.step());
    }

    pub fn step(&mut self) {
        self.now += STEP;
        while let Some(first) = self
            .events
            .first_entry()
            .filter(|it| it.key().0 <= self.now)
        {
            let event = first.remove();
            self.happen(event);
        }
        for id in self.ids() {
            self.run_backend(id);
        }
        self.checker
            .look(self.now, self.is_ledger_up, &self.backends);
    }

    fn request(&mut self, record: Request, input: Input, via: Option<BackendId>) -> usize {
        self.checker.requests.push(record);
        let delay = self.delay(Duration::from_secs(20));
        self.schedule(delay, Event::Request(input, via));
        self.checker.requests.len() - 1
    }

    fn run_backend(&mut self, id: BackendId) {
        let now = self.now;
        let backend = self.backends.get_mut(&id).expect("it runs");
        backend.agent.host.unix_micros += STEP.as_micros() as u64;
        if backend.pause.is_some_and(|(at, _)| now >= at + STALE) {
            backend.is_dropped |= std::mem::take(&mut backend.agent.host.is_connected);
        }
        if backend.pause.is_some_and(|(_, until)| now < until) {
            return;
        }
        if backend.pause.take().is_some() && std::mem::take(&mut backend.is_dropped) {
            backend.agent.host.is_connected = true;
            backend.agent.reconnected();
        }
        if backend.inbox.is_empty() && backend.clock(now) < backend.due_at {
            return;
        }
        while let Some(input) = backend.inbox.pop_front() {
            if let Input::Outcome(Outcome::Renewed(Some(renewed)), ran_at) = &input {
                self.checker.hears_ledger(id, *ran_at, renewed);
            }
            let (is_knock, outputs) = (
                matches!(input, Input::Knock(..)),
                backend.agent.host.outputs.len(),
            );
            backend.take(now, input);
            if is_knock && !matches!(backend.agent.host.outputs[outputs..], [Output::Answer(..)]) {
                self.checker.let_in(now, id);
            }
        }
        if backend.agent.host.is_connected && backend.nats_part == 0 {
            for end in std::mem::take(&mut backend.agent.host.unpublished) {
                self.checker.announced_lapses.insert(BackendId(end.backend));
                backend.agent.announced(end);
            }
        }
        backend.due_at = backend.agent.poll(backend.clock(now));
        while backend.agent.may_spread() {
            backend.agent.spread(backend.clock(now));
            backend.due_at = backend.agent.poll(backend.clock(now));
        }
        for output in std::mem::take(&mut backend.agent.host.outputs) {
            self.output(id, output);
        }
    }

    fn output(&mut self, from: BackendId, output: Output) {
        let now = self.now;
        match output {
            Output::Send(to, message) => self.send(from, to, &message),
            Output::Answer(reply, answer) => match reply.parse() {
                Ok(request) => (self.checker).answered(now, request, answer, &mut self.ledger),
                Err(_) => {
                    *self.counts.entry(answer.verdict.name()).or_default() += 1;
                    let broken = self.kept.answered(&reply, answer.verdict, &mut self.ledger);
                    self.checker.note(broken, now, (reply, answer));
                }
            },
            Output::AnswerTopic(reached) => {
                let broken =
                    (self.topics).answered(reached.clone(), &self.backends, &self.checker.lapses);
                self.checker.note(broken, now, reached);
            }
            Output::SendKept(driver, attempt) => self.carry(from, driver, attempt, None),
            Output::Deliver(push) => self.deliver(from, push),
            Output::Query(query) => {
                let is_reached = self.backend(from).has_ledger;
                let (kind, statements) = cost(&query);
                *self.counts.entry(kind).or_default() += 1;
                *self.counts.entry("statements").or_default() += statements;
                self.ledger_free_at =
                    self.ledger_free_at.max(now) + self.statement_time * statements;
                let delay = self.delay(2 * RENEWAL_LIMIT) + (self.ledger_free_at - now);
                let is_awaited = is_reached && delay < RENEWAL_LIMIT && !self.is_unlucky();
                if !is_awaited {
                    let failure = Input::Outcome(failure(query.clone()), now);
                    self.schedule(RENEWAL_LIMIT, Event::Input(from, failure));
                }
                if is_reached {
                    self.schedule(delay, Event::Query(from, query, is_awaited));
                }
            }
            Output::AnnounceAgain => {
                let sessions = self.backend(from).agent.host.sessions.values_mut();
                sessions.for_each(|it| it.announced_at = now);
            }
        }
    }

    fn send(&mut self, from: BackendId, to: Option<BackendId>, message: &Message) {
        let sender = &self.backends[&from];
        if !sender.agent.host.is_connected {
            return;
        }
        let listeners = self.listeners(sender.nats_part);
        if let Some(absent) = to.filter(|it| !listeners.contains(it)) {
            let lost = match message {
                Message::Route(push) | Message::Deliver(push) => push.clone(),
                _ => Push::default(),
            };
            return self.post(from, Input::NoResponders(absent, lost));
        }
        let bytes = match message {
            &Message::Call {
                number,
                ref drivers,
                ref revocations,
                ..
            } if self.planted == Some(Planted::CallsCarryNoNews) => {
                let (drivers, revocations, mailboxes) =
                    (drivers.clone(), revocations.clone(), Vec::new());
                Message::Call {
                    number,
                    drivers,
                    revocations,
                    mailboxes,
                }
                .encode(from)
            }
            _ => message.encode(from),
        };
        for id in to.map_or(listeners, |to| vec![to]) {
            if !self.is_unlucky() {
                self.post(id, Input::Mail(bytes.clone()));
            }
        }
    }

    fn listeners(&self, part: u8) -> Vec<BackendId> {
        let listens = |it: &&Backend| it.agent.host.is_connected && it.nats_part == part;
        self.backends
            .values()
            .filter(listens)
            .map(|it| it.id)
            .collect()
    }

    fn post(&mut self, to: BackendId, input: Input) {
        let (now, delay) = (self.now, STEP * self.rng.u32(0..4));
        let at = self.mail_at.entry(to).or_default();
        *at = (now + delay).max(*at);
        let delay = *at - now;
        self.schedule(delay, Event::Input(to, input));
    }

    fn deliver(&mut self, from: BackendId, push: Push) {
        let backend = &self.backends[&from];
        let session = backend.agent.host.sessions.get(&push.driver);
        let Some(&Session { phone, since, .. }) = session.filter(|_| push.label().is_some()) else {
            return self.settle(STEP, from, push, Verdict::Offline);
        };
        if let Some(keep) = push.to_keep() {
            let attempt = KeptTry {
                id: keep.id,
                session: since,
                doubts: 0,
            };
            return self.carry(from, keep.driver, attempt, Some(push));
        }
        match push.sender {
            SENDER => self.checker.note(self.topics.sent(&push), self.now, &push),
            _ => self.checker.sent(self.now, &push),
        }
        let delay = self.delay(2 * READ_BY);
        let is_awaited = delay < READ_BY && !self.is_unlucky();
        if !is_awaited {
            let verdict = match self.planted {
                Some(Planted::TimerSaysRead) => Verdict::Read,
                Some(Planted::SilenceSaysBackedUp) => Verdict::BackedUp,
                _ => Verdict::Unknown,
            };
            self.settle(READ_BY, from, push.clone(), verdict);
        }
        self.schedule(delay, Event::Show(from, phone, push, is_awaited));
    }

    /// A session keeps the order of its updates, however late they are.
    fn carry(&mut self, from: BackendId, driver: String, attempt: KeptTry, mut push: Option<Push>) {
        let (now, delay) = (self.now, self.delay(2 * READ_BY));
        let sessions = &mut self.backend(from).agent.host.sessions;
        let session = sessions
            .get_mut(&driver)
            .expect("the agent has just seen it");
        session.carries_until = session.carries_until.max(now + delay);
        let (phone, delay) = (session.phone, session.carries_until - now);
        if let Some(push) = push.take_if(|_| delay >= READ_BY) {
            self.settle(READ_BY, from, push, Verdict::Unknown);
        }
        self.schedule(delay, Event::ShowKept(from, (driver, phone), attempt, push));
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Input(to, input) => {
                if let Some(backend) = self.backends.get_mut(&to) {
                    backend.inbox.push_back(input);
                }
            }
            Event::Request(input, via) => {
                let mut takers = self.listeners(0);
                takers.retain(|&id| via.is_none_or(|via| via == id));
                if let Some(taker) = self.rng.choice(takers) {
                    self.checker.taken(self.now, &input, &self.backends[&taker]);
                    self.post(taker, input);
                }
            }
            Event::Query(from, query, is_awaited) => {
                let outcome = match self.is_ledger_up {
                    true => self.run_query(query),
                    false => failure(query),
                };
                if is_awaited {
                    self.schedule(STEP, Event::Input(from, Input::Outcome(outcome, self.now)));
                }
            }
            Event::ShowKept(from, phone, attempt, push) => {
                let (memory, label) = (
                    self.phones.entry(phone.clone()).or_default(),
                    attempt.label(),
                );
                let outcome = memory.recall(label).unwrap_or_else(|| {
                    if phone.0 == DOUBTER
                        && !attempt.id.has_key
                        && mix(label.id.sender ^ label.id.sequence).is_multiple_of(3)
                    {
                        return UpdateOutcome::Unknown;
                    }
                    memory.remember(HandedOver::confirmed(label));
                    let broken = self.kept.shown(&phone.0, phone.1, attempt.id.sequence);
                    self.checker.note(broken, self.now, (&phone, attempt));
                    UpdateOutcome::Read
                });
                let answer = push.map_or(Input::KeptAnswered(phone.0, attempt, outcome), |it| {
                    Input::Delivered(it, outcome.into())
                });
                self.schedule(STEP, Event::Input(from, answer));
            }
            Event::Show(from, phone, push, is_awaited) => {
                let verdict = self.show(phone, &push);
                if is_awaited {
                    self.settle(STEP, from, push, verdict);
                }
            }
        }
    }

    fn run_query(&mut self, query: Query) -> Outcome {
        let now_us = self.now.as_micros() as u64;
        match query {
            Query::Renew(mut renew) => {
                if self.planted == Some(Planted::RecordsAShortTerm) {
                    renew.term_us /= 8;
                }
                self.checker.renewed(BackendId(renew.backend));
                let mut renewed = self.ledger.run(now_us, &renew);
                match self.planted {
                    Some(Planted::StaleRoll) => renewed.roll.leases.clear(),
                    Some(Planted::HidesLapses) => renewed.roll = self.without_lapses(&renew),
                    Some(Planted::ConfirmsForAll) => renewed.roll.least_applied = u64::MAX,
                    _ => {}
                }
                Outcome::Renewed(Some(renewed))
            }
            Query::Lapse(quiet) => {
                if self.ledger.run(now_us, &Lapse(quiet)) {
                    self.checker.lapsed(self.now, BackendId(quiet.backend));
                }
                Outcome::Changed
            }
            Query::Announced(end) => {
                self.ledger.run(now_us, &end);
                Outcome::Changed
            }
            Query::ClearExpired => {
                self.ledger.run(now_us, &ClearExpired);
                Outcome::Changed
            }
            Query::Keep(_, push) if self.planted == Some(Planted::UpdateIsNotKept) => {
                Outcome::Kept(Some(Kept::Yes), push)
            }
            Query::Keep(keep, push) => Outcome::Kept(Some(self.ledger.run(now_us, &keep)), push),
            Query::Check(check, push) => {
                Outcome::Checked(Some(self.ledger.run(now_us, &check)), push)
            }
            Query::Retire(retire, push) => {
                self.ledger.run(now_us, &retire);
                Outcome::Retired(Some(()), push)
            }
            Query::Collect(part, mailboxes) => {
                Outcome::Collected(part, Some(self.ledger.run(now_us, &mailboxes)))
            }
            Query::Mend(_) if self.planted == Some(Planted::RevocationIsNotKept) => failure(query),
            Query::Mend(revocation) => {
                Outcome::Mended(Some(self.ledger.run(now_us, &Revoke::from(revocation))))
            }
            Query::Revoke(first, revoke, reply) => {
                if let Some(first) = first {
                    self.run_query(Query::Mend(first));
                }
                let revoked = match self.planted {
                    Some(Planted::RevocationIsNotKept) => self.ledger.clone().run(now_us, &revoke),
                    _ => self.ledger.run(now_us, &revoke),
                };
                Outcome::Revoked(Some(revoked), reply)
            }
        }
    }

    /// The roll's changes, as if every backend that has lapsed had said goodbye.
    fn without_lapses(&self, renew: &Renew) -> RollChanges {
        let (mut copy, now_us) = (self.ledger.clone(), self.now.as_micros() as u64);
        let renew = Renew {
            roll_version: 0,
            ..renew.clone()
        };
        let leases = copy.run(now_us, &renew).roll.leases;
        for lease in leases.iter().filter(|it| it.has_lapsed()) {
            copy.run(
                now_us,
                &Goodbye {
                    backend: lease.backend,
                    owes_events: false,
                },
            );
        }
        copy.run(now_us, &renew).roll
    }

    fn show(&mut self, phone: usize, push: &Push) -> Verdict {
        let mut id = push.label().expect("it has been given a sequence").id;
        if self.planted == Some(Planted::OrdersPickedSequences) {
            id.sender = push.sender;
        }
        let memory = self.phones.entry((push.driver.clone(), phone)).or_default();
        match memory
            .recall(id.into())
            .filter(|_| self.planted != Some(Planted::PhoneForgets))
        {
            Some(outcome) => outcome.into(),
            None => {
                memory.remember(HandedOver::confirmed(id.into()));
                match push.sender {
                    SENDER => (self.checker).note(self.topics.shown(phone, push), self.now, push),
                    _ => self.checker.shown(self.now, phone, push),
                }
                Verdict::Read
            }
        }
    }

    fn settle(&mut self, delay: Duration, at: BackendId, push: Push, verdict: Verdict) {
        self.schedule(delay, Event::Input(at, Input::Delivered(push, verdict)));
    }

    fn is_unlucky(&mut self) -> bool {
        self.rng.f64() < self.loss
    }

    fn delay(&mut self, longest: Duration) -> Duration {
        match self.is_unlucky() {
            true => longest.mul_f64(self.rng.f64().powi(2)),
            false => STEP * self.rng.u32(0..3),
        }
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        self.scheduled += 1;
        self.events
            .insert((self.now + delay, self.scheduled), event);
    }
}

/// Its kind, and about how many statements it has.
fn cost(query: &Query) -> (&'static str, u32) {
    match query {
        Query::Renew(_) => ("renewals", 10),
        Query::Keep(..) => ("commits", 4),
        Query::Retire(..) => ("retirements", 4),
        Query::Collect(_, mailboxes) => {
            let statements = mailboxes.iter().map(|it| 1 + it.answered.len() as u32);
            ("readings", statements.sum())
        }
        _ => ("other queries", 1),
    }
}

fn failure(query: Query) -> Outcome {
    match query {
        Query::Renew(_) => Outcome::Renewed(None),
        Query::Lapse(_) | Query::Announced(_) | Query::ClearExpired => Outcome::Changed,
        Query::Keep(_, push) => Outcome::Kept(None, push),
        Query::Check(_, push) => Outcome::Checked(None, push),
        Query::Retire(_, push) => Outcome::Retired(None, push),
        Query::Collect(part, _) => Outcome::Collected(part, None),
        Query::Mend(_) => Outcome::Mended(None),
        Query::Revoke(.., reply) => Outcome::Revoked(None, reply),
    }
}
