//! Judges each answer by the contract in `docs/dispatch.md`, from what the phones, the sessions and
//! the ledger really did. It reads nothing of an agent's state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use homing_ledger::{Model, ReadRevocations, Revocation, Revoke};

use super::backend::{Backend, Input, TOKEN_EXPIRY_S};
use crate::message::{Answer, BackendId, Purpose, Push, Verdict};

type Backends = BTreeMap<BackendId, Backend>;

/// A lease must go unrenewed for this long, with the ledger up, before it lapses.
const TERM: Duration = Duration::from_secs(8);
/// A shorter outage may look like one slow answer.
const SLOW_ANSWER: Duration = Duration::from_secs(3);
/// The balancers call a backend well for this long after it has read the ledger.
const WELL: Duration = Duration::from_secs(5);
/// A backend has acted on its balancers' word within this time.
const LOOK: Duration = Duration::from_millis(200);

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
    LeaseLastsATerm,
    ServesThroughAnOutage,
    ExactOnceHealed,
    LossIsAnnounced,
    KeptIsCommitted,
    KeptOnceAndInOrder,
    KeptIsShown,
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
    /// For how long the ledger has been up, in all and at each backend's latest renewal.
    uptime: Duration,
    up_at: Duration,
    renewed: BTreeMap<BackendId, Duration>,
    /// Since when each backend that has served drivers has run without a pause.
    running: BTreeMap<BackendId, Duration>,
    /// When NATS had last joined each, for long enough, to one that the ledger answers.
    told: BTreeMap<BackendId, Duration>,
    /// When each last had no balancer, and so no traffic.
    unrouted: BTreeMap<BackendId, Duration>,
    /// When NATS last failed to join each backend to one that the ledger answers.
    alone: BTreeMap<BackendId, Duration>,
}

struct Confirmed {
    sequence: u64,
    at: Duration,
    lapsed: Vec<BackendId>,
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

    pub fn hears_ledger(&mut self, backend: BackendId, ran_at: Duration) {
        self.heard_ledger.insert(backend, ran_at);
    }

    pub fn lapsed(&mut self, now: Duration, backend: BackendId) {
        self.lapses.insert(backend);
        let is_due = self.uptime >= self.renewed[&backend] + TERM;
        self.require(is_due, Rule::LeaseLastsATerm, now, backend);
    }

    pub fn look(&mut self, now: Duration, is_ledger_up: bool, is_lossy: bool, backends: &Backends) {
        if is_ledger_up {
            let gap = now - std::mem::replace(&mut self.up_at, now);
            self.uptime += if gap < SLOW_ANSWER {
                gap
            } else {
                Duration::ZERO
            };
        }
        for backend in backends.values() {
            let heard_at =
                |it: &Backend| self.heard_ledger.get(&it.id).copied().unwrap_or_default();
            let part = |it: &Backend| {
                (it.agent.host.is_connected && it.pause.is_none()).then_some(it.nats_part)
            };
            let tells = |it: &Backend| {
                it.id != backend.id
                    && part(it) == part(backend)
                    && now < heard_at(it) + SLOW_ANSWER / 2
            };
            if is_lossy || part(backend).is_none() || !backends.values().any(tells) {
                self.alone.insert(backend.id, now);
            }
            if self
                .alone
                .get(&backend.id)
                .is_none_or(|&at| now >= at + SLOW_ANSWER)
            {
                self.told.insert(backend.id, now);
            }
            if backend.agent.host.ledger_unread_for.is_none() {
                self.unrouted.insert(backend.id, now);
            }
            if backend.pause.is_some() {
                self.running
                    .entry(backend.id)
                    .and_modify(|since| *since = now);
            } else if backend.is_serving(now) {
                self.running.entry(backend.id).or_insert(now);
            } else {
                // After a pause, one renewal may have to time out before the next is tried.
                let is_waking = self
                    .running
                    .get(&backend.id)
                    .is_none_or(|&since| now < since + TERM);
                let is_unrouted = self
                    .unrouted
                    .get(&backend.id)
                    .is_some_and(|&at| now < at + LOOK);
                self.require(
                    is_waking || is_unrouted || self.is_left_behind(now, backend.id),
                    Rule::ServesThroughAnOutage,
                    now,
                    backend.id,
                );
            }
        }
        self.check_sessions(now, backends);
    }

    /// Whether it has gone a term without word, which may have been slow to come, while another was well.
    fn is_left_behind(&self, now: Duration, backend: BackendId) -> bool {
        let word_at = self.heard_ledger.get(&backend).max(self.told.get(&backend));
        let term_ends = word_at.map_or(Duration::ZERO, |&at| at + TERM - SLOW_ANSWER);
        let mut others = self.heard_ledger.iter().filter(|it| *it.0 != backend);
        // Nobody is left behind if all lost the ledger together.
        let was_away =
            (self.heard_ledger.get(&backend)).is_none_or(|&at| at + SLOW_ANSWER / 2 < self.up_at);
        was_away
            && now >= term_ends
            && others.any(|(_, &at)| at >= term_ends || now < at + WELL + LOOK)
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
                    let holds = is_named
                        || heard_at.is_none()
                        || self.may_be_lifted(driver, confirmed.sequence);
                    self.require(holds, Rule::RevokedIsClosed, now, what);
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
