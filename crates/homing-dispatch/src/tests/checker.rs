//! Judges each answer by the contract in `docs/dispatch.md`, from what the phones, the sessions and
//! the ledger really did. Of an agent's state it reads only what its backend may serve, and its roll.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use homing_ledger::{Model, ReadRevocations, Renewed, Revocation, Revoke, State};

use super::backend::{Backend, Input, TOKEN_EXPIRY_S, term};
use crate::lease::couriers;
use crate::message::{Answer, BackendId, Purpose, Push, Verdict};

type Backends = BTreeMap<BackendId, Backend>;

/// A lease must go unrenewed for this long, with the ledger up, before it lapses.
const LAPSE: Duration = Duration::from_secs(8);
/// A shorter outage may look like one slow answer.
const SLOW_ANSWER: Duration = Duration::from_secs(3);
/// The longest that NATS takes over a message.
const IN_FLIGHT: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    OneAnswer,
    ReadWasShown,
    ShownOnceAndInOrder,
    SupersededByALaterOne,
    NothingWasSent,
    NoUnorderedUpdateOutlastsAPause,
    ArrivedFollowsOffline,
    RevokedIsCommitted,
    RevokedIsClosed,
    LeaseOutlastsAShortSilence,
    ServesThroughAnOutage,
    ServesOnlyOnALease,
    TermsEndAsAnswered,
    ExactOnceHealed,
    LossIsAnnounced,
    KeptIsCommitted,
    KeptOnceAndInOrder,
    KeptIsShown,
    DoorNeedsWord,
    TopicNamesItsMembers,
}

pub struct Request {
    pub at: Duration,
    pub driver: String,
    pub sequence: Option<u64>,
    pub asks: Ask,
    pub answer: Option<Answer>,
    is_sent: bool,
    /// It waited for a second or more in a backend that was paused.
    is_held_up: bool,
}

pub enum Ask {
    Update { body: Bytes, is_ordered: bool },
    Revoke { until_s: u64 },
}

#[derive(Default)]
pub struct Checker {
    pub requests: Vec<Request>,
    /// Each rule that was broken, and how it first was.
    pub violations: BTreeMap<Rule, String>,
    pub lapses: BTreeSet<BackendId>,
    pub announced_lapses: BTreeSet<BackendId>,
    /// The bodies that each phone of each driver has shown, and its highest sequence.
    shown: BTreeMap<(String, usize), (BTreeSet<Bytes>, u64)>,
    /// For each driver, when the latest request was made that got `offline`, and when it got that.
    offline: BTreeMap<String, (Duration, Duration)>,
    revoked: BTreeMap<String, Confirmed>,
    /// When the ledger ran the latest renewal whose answer each backend has had.
    heard_ledger: BTreeMap<BackendId, Duration>,
    /// When NATS last joined two backends, and since when it has joined each to half of its roll, if not all at once.
    met: BTreeMap<(BackendId, BackendId), Duration>,
    joined: BTreeMap<BackendId, Duration>,
    /// For how long the ledger has been up, in all and at each backend's latest renewal.
    uptime: Duration,
    up_at: Duration,
    renewed: BTreeMap<BackendId, Duration>,
    /// The same as `heard_ledger`, for those that brought the whole list and may be trusted.
    leased: BTreeMap<BackendId, Duration>,
}

struct Confirmed {
    sequence: u64,
    at: Duration,
    lapsed: Vec<BackendId>,
    terms_end: Duration,
}

impl Request {
    pub fn update(at: Duration, push: &Push) -> Self {
        let (body, is_ordered) = (
            push.body.clone(),
            push.sequence.is_some_and(|it| it < 1 << 52),
        );
        Self::new(
            at,
            &push.driver,
            push.sequence,
            Ask::Update { body, is_ordered },
        )
    }

    pub fn revoke(at: Duration, request: &Revoke) -> Self {
        let until_s = request.until_s;
        Self::new(
            at,
            &request.driver,
            request.sequence,
            Ask::Revoke { until_s },
        )
    }

    pub fn verdict(&self) -> Option<Verdict> {
        self.answer.as_ref().map(|it| it.verdict)
    }

    fn new(at: Duration, driver: &str, sequence: Option<u64>, asks: Ask) -> Self {
        Self {
            at,
            driver: driver.into(),
            sequence,
            asks,
            answer: None,
            is_sent: false,
            is_held_up: false,
        }
    }
}

impl Checker {
    pub fn require(&mut self, holds: bool, rule: Rule, now: Duration, what: impl std::fmt::Debug) {
        if !holds {
            self.violations
                .entry(rule)
                .or_insert(format!("{what:?} at {now:?}"));
        }
    }

    pub fn note(&mut self, broken: Option<Rule>, now: Duration, what: impl std::fmt::Debug) {
        if let Some(rule) = broken {
            self.require(false, rule, now, what);
        }
    }

    pub fn taken(&mut self, now: Duration, input: &Input, taker: &Backend) {
        if let (Input::Update(push), Some((_, until))) = (input, taker.pause)
            && push.purpose == Purpose::Update
        {
            self.requests[number(push)].is_held_up = until > now + Duration::from_secs(1);
        }
    }

    pub fn sent(&mut self, now: Duration, push: &Push) {
        let request = &mut self.requests[number(push)];
        request.is_sent = true;
        let is_denied = matches!(
            request.verdict(),
            Some(Verdict::Offline | Verdict::BackedUp)
        );
        let is_stale = request.is_held_up
            && matches!(
                request.asks,
                Ask::Update {
                    is_ordered: false,
                    ..
                }
            );
        self.require(!is_denied, Rule::NothingWasSent, now, push);
        self.require(!is_stale, Rule::NoUnorderedUpdateOutlastsAPause, now, push);
    }

    pub fn shown(&mut self, now: Duration, phone: usize, push: &Push) {
        let request = &self.requests[number(push)];
        let (bodies, highest) = self.shown.entry((push.driver.clone(), phone)).or_default();
        let mut is_right = bodies.insert(push.body.clone());
        if let (
            Ask::Update {
                is_ordered: true, ..
            },
            Some(sequence),
        ) = (&request.asks, request.sequence)
        {
            is_right &= sequence > std::mem::replace(highest, sequence);
        }
        self.require(is_right, Rule::ShownOnceAndInOrder, now, push);
    }

    pub fn answered(&mut self, now: Duration, number: usize, answer: Answer, ledger: &mut Model) {
        let request = &self.requests[number];
        let (driver, what) = (request.driver.clone(), (number, answer.clone()));
        let mut phones = self
            .shown
            .iter()
            .filter(|it| it.0.0 == driver)
            .map(|it| it.1);
        let (holds, rule) = match (&request.asks, answer.verdict) {
            _ if request.answer.is_some() => (false, Rule::OneAnswer),
            (Ask::Update { body, .. }, Verdict::Read) => {
                (phones.any(|it| it.0.contains(body)), Rule::ReadWasShown)
            }
            (Ask::Update { body, is_ordered }, Verdict::Superseded) => {
                let has_passed =
                    phones.any(|it| !it.0.contains(body) && Some(it.1) > request.sequence);
                (*is_ordered && has_passed, Rule::SupersededByALaterOne)
            }
            (Ask::Update { .. }, Verdict::BackedUp) => (!request.is_sent, Rule::NothingWasSent),
            (Ask::Update { .. }, Verdict::Offline) => {
                let latest = self.offline.entry(driver).or_default();
                *latest = (request.at, now).max(*latest);
                (!request.is_sent, Rule::NothingWasSent)
            }
            (&Ask::Revoke { until_s }, Verdict::Revoked) => {
                let sequence = answer.sequence.expect("`revoked` gives its sequence");
                let standing = standing(ledger)
                    .remove(&driver)
                    .map(|it| (it.sequence, it.until_s));
                let is_later = self
                    .revoked
                    .get(&driver)
                    .is_none_or(|it| it.sequence <= sequence);
                if until_s >= TOKEN_EXPIRY_S && is_later {
                    let (at, lapsed) = (now, answer.lapsed.clone());
                    self.revoked.insert(
                        driver,
                        Confirmed {
                            sequence,
                            at,
                            lapsed,
                            terms_end: now + answer.terms_end_in.unwrap_or_default(),
                        },
                    );
                }
                (
                    standing >= Some((sequence, until_s)),
                    Rule::RevokedIsCommitted,
                )
            }
            (Ask::Revoke { .. }, Verdict::Superseded) => {
                let standing = standing(ledger).remove(&driver).map(|it| it.sequence);
                let holds = standing >= answer.sequence && answer.sequence >= request.sequence;
                (holds, Rule::SupersededByALaterOne)
            }
            (_, verdict) => (verdict == Verdict::Unknown, Rule::OneAnswer),
        };
        self.require(holds, rule, now, what);
        self.requests[number].answer = Some(answer);
    }

    pub fn renewed(&mut self, backend: BackendId) {
        self.renewed.insert(backend, self.uptime);
    }

    pub fn hears_ledger(&mut self, backend: BackendId, ran_at: Duration, renewed: &Renewed) {
        self.heard_ledger.insert(backend, ran_at);
        let is_known = renewed.state == State::Open || self.leased.contains_key(&backend);
        if is_known && !renewed.revocations.more {
            self.leased.insert(backend, ran_at);
        }
    }

    /// A door has taken an update.
    pub fn let_in(&mut self, now: Duration, backend: BackendId) {
        let word_at = self.joined.get(&backend).max(self.leased.get(&backend));
        let has_word = word_at.is_some_and(|&at| now <= at + LAPSE + IN_FLIGHT);
        self.require(has_word, Rule::DoorNeedsWord, now, backend);
    }

    pub fn lapsed(&mut self, now: Duration, backend: BackendId) {
        self.lapses.insert(backend);
        let is_due = self.uptime >= self.renewed[&backend] + LAPSE;
        self.require(is_due, Rule::LeaseOutlastsAShortSilence, now, backend);
    }

    pub fn look(&mut self, now: Duration, is_ledger_up: bool, backends: &Backends) {
        if is_ledger_up {
            let gap = now - std::mem::replace(&mut self.up_at, now);
            self.uptime += if gap < SLOW_ANSWER {
                gap
            } else {
                Duration::ZERO
            };
        }
        for backend in backends.values() {
            let listens =
                |it: &Backend| it.agent.host.is_connected && it.nats_part == backend.nats_part;
            for other in backends
                .values()
                .filter(|it| listens(backend) && listens(it))
            {
                self.met.insert((backend.id, other.id), now);
            }
            let roll = couriers(backend.agent.lease().last_roll());
            let mut met = Vec::from_iter(roll.map(|it| self.met.get(&(backend.id, it)).copied()));
            met.sort();
            let joined = self.joined.entry(backend.id).or_default();
            *joined = met
                .get(met.len() / 2)
                .copied()
                .flatten()
                .unwrap_or_default()
                .max(*joined);
            // The renewal began before the ledger ran it, and by less than a slow answer takes.
            let ends = self
                .leased
                .get(&backend.id)
                .map(|&at| at + term(backend.id));
            let (admits, passes) = (backend.admits(), backend.passes_traffic(now));
            let serves = ends.is_none_or(|ends| admits && (passes || now + SLOW_ANSWER >= ends));
            self.require(serves, Rule::ServesThroughAnOutage, now, backend.id);
            let is_leased = ends.map_or(!admits, |ends| !passes || now < ends);
            self.require(is_leased, Rule::ServesOnlyOnALease, now, backend.id);
        }
        self.check_sessions(now, backends);
    }

    fn check_sessions(&mut self, now: Duration, backends: &Backends) {
        for backend in backends.values() {
            let heard_at = self.heard_ledger.get(&backend.id).copied();
            for (driver, session) in &backend.agent.host.sessions {
                let what = (driver, backend.id);
                if let Some(&(asked_at, at)) = self.offline.get(driver) {
                    // A backend without a lease owes the announcement only once it has one.
                    let holds = session.announced_at >= asked_at || heard_at <= Some(at);
                    self.require(holds, Rule::ArrivedFollowsOffline, now, what);
                }
                if let Some(confirmed) = self.revoked.get(driver) {
                    let is_named =
                        confirmed.lapsed.contains(&backend.id) && heard_at <= Some(confirmed.at);
                    let is_lifted = self.may_be_lifted(driver, confirmed.sequence);
                    let is_late = now >= confirmed.terms_end && backend.passes_traffic(now);
                    self.require(is_named || is_lifted, Rule::RevokedIsClosed, now, what);
                    self.require(!is_late || is_lifted, Rule::TermsEndAsAnswered, now, what);
                }
            }
        }
    }

    /// Whether a request has been made that refuses less, and has a higher sequence of its own.
    fn may_be_lifted(&self, driver: &str, sequence: u64) -> bool {
        self.requests.iter().rev().any(|it| {
            let refuses_less =
                matches!(it.asks, Ask::Revoke { until_s } if until_s < TOKEN_EXPIRY_S);
            refuses_less && it.driver == driver && it.sequence > Some(sequence)
        })
    }
}

pub fn standing(ledger: &mut Model) -> BTreeMap<String, Revocation> {
    let page = ledger.run(0, &ReadRevocations { after: 0, epoch: 0 });
    page.revocations
        .into_iter()
        .map(|it| (it.driver.clone(), it))
        .collect()
}

fn number(push: &Push) -> usize {
    let reply = push.reply.as_deref().and_then(|it| it.parse().ok());
    reply.expect("its answer's subject is the request's number")
}
