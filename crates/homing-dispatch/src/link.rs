//! What an agent sees of its backend: the courier on one side, and NATS on the other.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use homing_courier::{
    Courier, PendingUpdate, Presence, UpdateError, UpdateId, UpdateOutcome, Visit,
};

use crate::agent::Host;
use crate::message::{BackendId, Message, Push, Revocation, Since, Verdict};
use crate::outbox::Letter;
use crate::service::Shared;

/// How long a phone gets to read an update before the dispatcher is told `unknown`.
const READ_PATIENCE: Duration = Duration::from_secs(5);
/// How long it gets where another backend has a session of the same driver.
const SHORT_PATIENCE: Duration = Duration::from_millis(1500);
const MAX_AWAITED_BYTES: usize = 64 << 20;

pub type Fleet = Box<dyn Fn() -> Option<Presence> + Send>;

pub struct Link {
    pub courier: Courier,
    shared: Arc<Shared>,
    fleet: Fleet,
    awaited: FuturesUnordered<BoxFuture<'static, (Push, Verdict)>>,
    awaited_bytes: usize,
    /// The updates that a phone has yet to answer, and the session that each went on. A retry waits
    /// for the same answer, so that an impatient dispatcher adds nothing to a slow phone's queue.
    unanswered: HashMap<(String, u64, u64), (Since, Outcome)>,
}

type Outcome = futures_util::future::Shared<PendingUpdate>;

fn key(push: &Push) -> (String, u64, u64) {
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
        }
    }

    /// What became of the next update to be settled, or `None` if none is awaited.
    pub async fn settled(&mut self) -> Option<(Push, Verdict)> {
        let (push, verdict) = self.awaited.next().await?;
        self.awaited_bytes -= push.weight();
        self.unanswered.remove(&key(&push));
        Some((push, verdict))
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
        struct Answer<'a> {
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
            let answer = Answer {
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
        if self.shared.is_connected() {
            self.shared.outbox.put(letter);
        }
    }

    fn send_to_phone(&mut self, push: &Push) -> Result<Outcome, Verdict> {
        let driver = push.driver.parse().map_err(|_| Verdict::Invalid)?;
        if self.awaited_bytes > MAX_AWAITED_BYTES {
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
        let sent = self.courier.send_numbered_update(&driver, id, &push.body);
        let sent = sent.map_err(|error| match error {
            UpdateError::NoSession => Verdict::Offline,
            UpdateError::Backlog => Verdict::BackedUp,
            UpdateError::TooLarge => Verdict::Invalid,
        });
        let outcome = sent?.shared();
        self.unanswered.insert(key, (session, outcome.clone()));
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
        let payload = postcard::to_allocvec(&(own, message)).expect("a Vec takes any write");
        let Some(to) = to else {
            return self.post(Letter::new(prefix.join("fleet.all"), payload));
        };
        // NATS answers at once if nobody listens, and this subject says what was lost.
        let mut lost = prefix.join(format_args!("fleet.{own}.lost.{}", to.0));
        if let Message::Route(push) | Message::Deliver(push) = message
            && let Some(reply) = &push.reply
        {
            lost += &format!(".{}.{reply}", push.sequence);
        }
        self.post(Letter {
            reply: Some(lost),
            ..Letter::new(prefix.join(format_args!("fleet.{to}.in")), payload)
        });
    }

    fn answer(&mut self, reply: Option<&str>, verdict: Verdict, sequence: Option<u64>) {
        self.answer_with(reply, verdict, sequence, None);
    }

    fn deliver(&mut self, push: Push) {
        let sent = self.send_to_phone(&push);
        let patience = match push.others[..] {
            [] => READ_PATIENCE,
            _ => SHORT_PATIENCE,
        };
        self.awaited_bytes += push.weight();
        let outcome = async move {
            let verdict = match sent {
                Ok(pending) => match tokio::time::timeout(patience, pending).await {
                    Ok(UpdateOutcome::Read) => Verdict::Read,
                    Ok(UpdateOutcome::Overtaken) => Verdict::Superseded,
                    Ok(UpdateOutcome::Unknown) | Err(_) => Verdict::Unknown,
                },
                Err(verdict) => verdict,
            };
            (push, verdict)
        };
        self.awaited.push(outcome.boxed());
    }

    fn enforce(&mut self, revocation: &Revocation) {
        if let Ok(driver) = revocation.driver.parse() {
            self.courier.revoke(&driver, revocation.until_s);
        }
    }
}

fn since(visit: Visit) -> Since {
    Since {
        micros: visit.since_us,
        origin: visit.origin.map(|origin| (origin.instance, origin.session)),
    }
}
