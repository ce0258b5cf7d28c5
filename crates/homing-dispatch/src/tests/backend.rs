//! A simulated backend: a real agent, in a host that only notes what the agent asks of it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use homing_courier::UpdateOutcome;
use homing_ledger::{Announced, Lease, Revocation, Revoke};

use super::Planted;
use crate::agent::{Agent, Host, Reached};
use crate::lease::{Outcome, Query};
use crate::message::{Answer, BackendId, KeptTry, Message, Push, Sighting, Since, Verdict, mix};

/// Every token expires then, so a revocation with an earlier limit refuses nothing.
pub const TOKEN_EXPIRY_S: u64 = 1000;

/// This driver's phones cannot always tell whether a kept update was read, and then never show that ID.
/// They doubt none that has a key, whose next try would have no place in the order of that key.
pub const DOUBTER: &str = "d1";

/// Each backend has a term of its own, from 10 to 39 s.
pub fn term(id: BackendId) -> Duration {
    Duration::from_secs(10 + mix(id.0) % 30)
}

/// There is one topic, which has all but one of the drivers.
pub fn is_member(driver: &str) -> bool {
    driver != "d2"
}

pub struct Backend {
    pub id: BackendId,
    pub agent: Agent<SimulatedHost>,
    pub started_at: Duration,
    pub due_at: Duration,
    pub inbox: VecDeque<Input>,
    /// Since when it has been paused, and until when.
    pub pause: Option<(Duration, Duration)>,
    /// Which part of a split NATS it is in. Dispatchers are in part 0.
    pub nats_part: u8,
    pub has_ledger: bool,
    /// NATS has dropped it during its pause.
    pub is_dropped: bool,
}

pub enum Input {
    Mail(Vec<u8>),
    NoResponders(BackendId, Push),
    Update(Push),
    /// An update at the door, and whether NATS has room for it.
    Knock(Push, bool),
    Topic(Push),
    Revoke(Revoke, String),
    Delivered(Push, Verdict),
    KeptAnswered(String, KeptTry, UpdateOutcome),
    /// With the time at which the ledger ran the query.
    Outcome(Outcome, Duration),
}

pub enum Output {
    Send(Option<BackendId>, Message),
    Answer(String, Answer),
    AnswerTopic(Reached),
    Deliver(Push),
    SendKept(String, KeptTry),
    Query(Query),
    AnnounceAgain,
}

#[derive(Clone, Copy)]
pub struct Session {
    pub phone: usize,
    pub since: Since,
    /// When `arrived` was last published for it.
    pub announced_at: Duration,
    /// When the last update to be kept that went on it reaches the phone.
    pub carries_until: Duration,
}

#[derive(Default)]
pub struct SimulatedHost {
    pub sessions: BTreeMap<String, Session>,
    pub revoked: BTreeMap<String, u64>,
    pub is_connected: bool,
    pub is_closed: bool,
    pub unix_micros: u64,
    pub outputs: Vec<Output>,
    /// The ends of leases that wait for NATS.
    pub unpublished: Vec<Announced>,
    pub planted: Option<Planted>,
    /// No session lacks room.
    pub is_roomy: bool,
    /// Its workers say that they are full.
    pub is_full: bool,
}

impl Backend {
    /// The agent's own time.
    pub fn clock(&self, now: Duration) -> Duration {
        let age = now - self.started_at;
        match self.agent.host.planted {
            Some(Planted::FastClock) if self.id.0.is_multiple_of(2) => age * 3,
            Some(Planted::SlowClock) => age / 2,
            _ => age,
        }
    }

    pub fn admits(&self) -> bool {
        self.agent.lease().term().is_some()
    }

    pub fn passes_traffic(&self, now: Duration) -> bool {
        (self.agent.lease().term()).is_some_and(|it| self.clock(now) < it.ends)
    }

    pub fn take(&mut self, now: Duration, input: Input) {
        let now = self.clock(now);
        match input {
            Input::Mail(bytes) => {
                let (from, message) = Message::decode(&bytes).expect("an agent wrote it");
                self.agent.hear(now, from, message);
            }
            Input::NoResponders(backend, lost) => {
                self.agent
                    .unreachable(backend, lost.reply.as_deref(), lost.sequence)
            }
            Input::Update(push) if push.direct => self.agent.deliver(now, push),
            Input::Update(push) => self.agent.push(now, push),
            Input::Knock(push, may_pass_on) => self.agent.knock(now, push, may_pass_on),
            Input::Topic(push) => self.agent.push_to_topic(now, "depot".into(), push),
            Input::Revoke(revoke, reply) => self.agent.revoke(now, revoke, Some(reply)),
            Input::Delivered(push, verdict) => self.agent.delivered(now, push, verdict),
            Input::KeptAnswered(driver, attempt, outcome) => {
                self.agent.kept_answered(now, &driver, attempt, outcome)
            }
            Input::Outcome(outcome, _) => self.agent.outcome(now, outcome),
        }
    }
}

impl SimulatedHost {
    pub fn refuses(&self, driver: &str) -> bool {
        self.revoked.get(driver) >= Some(&TOKEN_EXPIRY_S)
    }
}

impl Host for SimulatedHost {
    fn session(&self, driver: &str) -> Option<Since> {
        let is_hidden = self.planted == Some(Planted::DeniesADriver) && driver == "d0";
        self.sessions
            .get(driver)
            .filter(|_| !is_hidden)
            .map(|it| it.since)
    }

    fn sessions(&self) -> Vec<(String, Since)> {
        let sessions = self.sessions.iter();
        sessions
            .map(|(driver, it)| (driver.clone(), it.since))
            .collect()
    }

    fn members(&self, _: &str) -> Vec<String> {
        let is_hidden = |it: &str| self.planted == Some(Planted::DeniesADriver) && it == "d0";
        let members = self
            .sessions
            .keys()
            .filter(|it| is_member(it) && !is_hidden(it));
        members.cloned().collect()
    }

    fn answer_topic(&mut self, _: &str, reached: Reached) {
        self.outputs.push(Output::AnswerTopic(reached));
    }

    fn presence(&self, _: &str) -> Option<Sighting> {
        None
    }

    fn repeats_kept(&self, driver: &str) -> bool {
        driver != DOUBTER
    }

    fn is_held_back(&self, driver: &str) -> bool {
        self.is_full && self.sessions.contains_key(driver)
    }

    fn ledger_parts(&self) -> usize {
        2
    }

    fn unix_micros(&self) -> u64 {
        self.unix_micros
    }

    fn is_connected(&self) -> bool {
        self.is_connected
    }

    fn has_stand_in(&self) -> bool {
        true
    }

    fn close_if_empty(&mut self) -> bool {
        self.is_closed =
            self.sessions.is_empty() && self.planted != Some(Planted::AdmitsWhileVacant);
        self.sessions.is_empty()
    }

    fn reopen(&mut self) {
        self.is_closed = false;
    }

    fn send(&mut self, to: Option<BackendId>, message: &Message) {
        self.outputs.push(Output::Send(to, message.clone()));
    }

    fn answer(&mut self, reply: Option<&str>, answer: Answer) {
        (self.outputs).extend(reply.map(|reply| Output::Answer(reply.to_owned(), answer)));
    }

    fn deliver(&mut self, push: Push) {
        self.outputs.push(Output::Deliver(push));
    }

    /// A session has no room for one in seven.
    fn send_kept(&mut self, driver: &str, attempt: KeptTry, _: &[u8]) -> bool {
        if self.sessions.get(driver).map(|it| it.since) != Some(attempt.session) {
            return false;
        }
        let has_room = self.is_roomy || !mix(self.unix_micros ^ attempt.id.slot).is_multiple_of(7);
        (self.outputs).extend(has_room.then(|| Output::SendKept(driver.into(), attempt)));
        has_room || self.planted == Some(Planted::HidesAFullSession)
    }

    fn query(&mut self, query: Query) {
        self.outputs.push(Output::Query(query));
    }

    fn enforce(&mut self, revocation: &Revocation) {
        self.revoked
            .insert(revocation.driver.clone(), revocation.until_s);
        if self.refuses(&revocation.driver) && self.planted != Some(Planted::ClosesNoSession) {
            self.sessions.remove(&revocation.driver);
        }
    }

    fn announce_again(&mut self, _: u64) {
        if self.planted != Some(Planted::NeverAnnouncesAgain) {
            self.outputs.push(Output::AnnounceAgain);
        }
    }

    fn announce_end(&mut self, lease: &Lease) {
        if self.planted != Some(Planted::AnnouncesNoEnd) {
            self.unpublished.push(lease.into());
        }
    }
}
