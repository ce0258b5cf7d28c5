//! What an agent sees of its backend: the courier on one side, and NATS on the other.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use homing_courier::protocol::Chooser;
use homing_courier::{Courier, Name, Presence, UpdateError, UpdateId, UpdateOutcome, Visit};
use tokio::time::timeout;

use crate::agent::{Host, MAX_MISSES};
use crate::message::{BackendId, Message, Overtaken, Push, Revocation, Since, Verdict};
use crate::outbox::Letter;
use crate::service::Shared;
use crate::stranded::{Answer, Key, Stranded};

/// How long a phone gets to read an update before the dispatcher is told `unknown`.
const READ_PATIENCE: Duration = Duration::from_secs(5);
const MAX_AWAITED_BYTES: usize = 64 << 20;

pub type Fleet = Box<dyn Fn() -> Option<Presence> + Send>;

pub struct Link {
    pub courier: Courier,
    shared: Arc<Shared>,
    fleet: Fleet,
    awaited: FuturesUnordered<BoxFuture<'static, Try>>,
    awaited_bytes: usize,
    /// The updates that a phone has yet to answer, and the session that each went on. A retry waits
    /// for the same answer, so that an impatient dispatcher adds nothing to a slow phone's queue.
    unanswered: HashMap<Key, (Since, Answer)>,
    stranded: Stranded,
}

/// An update, the session that it went on, and what came of it.
type Try = (Push, Option<Visit>, Verdict);

fn key(push: &Push) -> Key {
    (push.driver.clone(), push.sender, push.sequence)
}

impl Link {
    pub fn new(courier: Courier, shared: Arc<Shared>, fleet: Fleet) -> Self {
        Self {
            courier,
            shared,
            fleet,
            awaited: FuturesUnordered::new(),
            awaited_bytes: 0,
            unanswered: HashMap::new(),
            stranded: Stranded::default(),
        }
    }

    /// What became of the next update to be settled, or `None` if none is awaited. One that has no
    /// verdict is to be delivered again, since its driver has another session here.
    pub async fn settled(&mut self) -> Option<(Push, Option<Verdict>)> {
        let (mut push, tried, verdict) = loop {
            tokio::select! {
                biased;
                Some(()) = self.stranded.advance() => {}
                Some(tried) = self.awaited.next() => break tried,
                else => return None,
            }
        };
        self.awaited_bytes -= push.weight();
        let key = key(&push);
        if let Some(copy) = self.unanswered.remove(&key) {
            self.stranded.add(key, copy);
        }
        if let (Verdict::Unknown | Verdict::BackedUp, Ok(driver)) = (verdict, push.driver.parse()) {
            let visit = self.courier.visit(&driver);
            if visit.is_some() && visit != tried && push.misses < MAX_MISSES {
                push.misses += 1;
                push.sent |= verdict == Verdict::Unknown;
                return Some((push, None));
            }
            // A phone that is heard keeps its updates, however slowly it reads them.
            if visit.is_some() && !self.courier.is_silent(&driver) {
                push.others.clear();
                push.direct &= verdict == Verdict::BackedUp;
            }
        }
        Some((push, Some(verdict)))
    }

    pub fn refuse(&self, reply: Option<&str>, error: &str) {
        self.answer_with(reply, Verdict::Invalid, None, Some(error));
    }

    fn answer_with(
        &self,
        reply: Option<&str>,
        verdict: Verdict,
        sequence: Option<u64>,
        error: Option<&str>,
    ) {
        #[derive(serde::Serialize)]
        struct Body<'a> {
            result: &'a str,
            #[serde(skip_serializing_if = "Option::is_none")]
            sequence: Option<u64>,
            #[serde(skip_serializing_if = "Option::is_none")]
            error: Option<&'a str>,
            #[serde(skip_serializing_if = "Option::is_none")]
            via: Option<String>,
        }
        self.shared.answers[verdict as usize].fetch_add(1, Relaxed);
        if let Some(reply) = reply {
            let answer = Body {
                result: verdict.name(),
                sequence,
                error,
                via: (verdict == Verdict::Read).then(|| self.shared.events.backend.to_string()),
            };
            let answer = serde_json::to_vec(&answer).expect("text and numbers are JSON");
            self.post(Letter::new(reply.to_owned(), answer));
        }
    }

    /// Nothing is kept through an outage, since whoever awaited it will have given up.
    fn post(&self, letter: Letter) {
        if self.shared.client.is_connected() {
            self.shared.outbox.put(letter);
        }
    }

    fn send_to_phone(&mut self, driver: &Name, push: &Push) -> Result<Answer, Verdict> {
        if self.awaited_bytes > MAX_AWAITED_BYTES || goes_elsewhere(&self.courier, driver, push) {
            return Err(Verdict::BackedUp);
        }
        let session = self.session(&push.driver).ok_or(Verdict::Offline)?;
        let key = key(push);
        if let Some((_, outcome)) = self.unanswered.get(&key).filter(|it| it.0 == session) {
            return Ok(outcome.clone());
        }
        let id = UpdateId {
            sender: push.sender,
            sequence: push.sequence,
        };
        let chooser = match push.picked {
            true => Chooser::Backend,
            false => Chooser::Sender,
        };
        let sent = (self.courier).send_marked_update(driver, id, chooser, &push.body);
        let sent = sent.map_err(|error| match error {
            UpdateError::NoSession => Verdict::Offline,
            UpdateError::Backlog => Verdict::BackedUp,
            UpdateError::TooLarge => Verdict::Invalid,
        });
        let outcome = sent?.answer().boxed().shared();
        if let Some(copy) = self.unanswered.insert(key, (session, outcome.clone())) {
            self.stranded.add(self::key(push), copy);
        }
        Ok(outcome)
    }
}

impl Host for Link {
    fn session(&self, driver: &str) -> Option<Since> {
        self.courier.visit(&driver.parse().ok()?).map(since)
    }

    fn sessions(&self) -> Vec<(String, Since)> {
        let sessions = self.courier.present().into_iter();
        let named = sessions.map(|(driver, visit)| (driver.as_str().to_owned(), since(visit)));
        named.collect()
    }

    fn presence(&self) -> Option<Presence> {
        (self.fleet)()
    }

    fn unix_micros(&self) -> u64 {
        crate::events::unix_micros()
    }

    fn send(&mut self, to: Option<BackendId>, message: &Message) {
        let (own, prefix) = (self.shared.events.backend, &self.shared.events.prefix);
        let payload = message.encode(own);
        let Some(to) = to else {
            return self.post(Letter::new(prefix.join("fleet.all"), payload));
        };
        // NATS answers at once if nobody listens, and this subject says what was lost.
        let mut lost = prefix.join(format_args!("fleet.{own}.lost.{}", to.0));
        if let Message::Route(push) | Message::Deliver(push) = message
            && let Some(reply) = &push.reply
        {
            let sequence = push.number().map_or("-".into(), |it| it.to_string());
            lost += &format!(".{sequence}.{reply}");
        }
        self.post(Letter {
            reply: Some(lost),
            ..Letter::new(prefix.join(format_args!("fleet.{to}.in")), payload)
        });
    }

    fn answer(&mut self, reply: Option<&str>, verdict: Verdict, sequence: Option<u64>) {
        self.answer_with(reply, verdict, sequence, None);
    }

    fn deliver(&mut self, mut push: Push) {
        let Ok(driver) = push.driver.parse() else {
            return self.answer(push.reply.as_deref(), Verdict::Invalid, push.number());
        };
        let (courier, visit) = (self.courier.clone(), self.courier.visit(&driver));
        // An update that is yet to be numbered found no session a moment ago.
        let sent = match push.unnumbered {
            true => Err(Verdict::Offline),
            false => self.send_to_phone(&driver, &push),
        };
        self.awaited_bytes += push.weight();
        let outcome = async move {
            let mut pending = match sent {
                Ok(pending) => pending,
                Err(verdict) => return (push, visit, verdict),
            };
            let mut outcome = timeout(Courier::SILENCE, &mut pending).await;
            if outcome.is_err()
                && courier.visit(&driver) == visit
                && !goes_elsewhere(&courier, &driver, &push)
            {
                outcome = timeout(READ_PATIENCE - Courier::SILENCE, pending).await;
            }
            let answer = outcome.ok().flatten();
            (push.answered_on, push.highest) = (visit.map(since), answer.and_then(|it| it.highest));
            let verdict = match answer.map(|it| it.outcome) {
                Some(UpdateOutcome::Read) => Verdict::Read,
                Some(UpdateOutcome::Overtaken) => Verdict::Superseded,
                Some(UpdateOutcome::Unknown) | None => Verdict::Unknown,
            };
            (push, visit, verdict)
        };
        self.awaited.push(outcome.boxed());
    }

    fn holds(&self, update: &Overtaken) -> bool {
        let key = (update.driver.clone(), update.sender, update.sequence);
        let awaited = self.unanswered.get(&key).map(|it| &it.0);
        let mut sessions = awaited.into_iter().chain(self.stranded.sessions(&key));
        sessions.any(|session| session.phone() != update.phone)
    }

    fn enforce(&mut self, revocation: &Revocation) {
        if let Ok(driver) = revocation.driver.parse() {
            self.courier.revoke(&driver, revocation.until_s);
        }
    }
}

/// Whether the driver is silent here, and another backend may have a session that is not.
fn goes_elsewhere(courier: &Courier, driver: &Name, push: &Push) -> bool {
    (push.direct || !push.others.is_empty()) && courier.is_silent(driver)
}

fn since(visit: Visit) -> Since {
    Since {
        micros: visit.since_us,
        origin: visit.origin.map(|origin| (origin.instance, origin.session)),
    }
}
