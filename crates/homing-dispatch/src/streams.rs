//! Keeps an event that a JetStream stream is set to keep until the stream has acknowledged it.
//!
//! A server takes events, and drops them, while a stream has no leader. So JetStream is asked which
//! subjects it keeps, and whether it can. An event on no such subject costs nothing more.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_nats::{Client, Message, StatusCode, Subscriber};
use futures_util::StreamExt;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::service::Shared;

pub const LIST: &str = "$JS.API.STREAM.LIST";
/// How often JetStream is asked while it is ready, and while it is not.
const ASK_EVERY: [Duration; 2] = [Duration::from_secs(3), Duration::from_millis(500)];
/// A user that may not ask tries again after this long.
const FORBIDDEN_FOR: Duration = Duration::from_secs(300);
/// JetStream itself waits 4 s for a stream that has no leader.
const LIST_LIMIT: Duration = Duration::from_secs(5);
/// An acknowledgement is missing after this long without any.
const ACK_LIMIT: Duration = Duration::from_secs(2);
/// Other subscribers wait with the stream, so after this long events go on without it.
const PATIENCE: Duration = Duration::from_secs(60);
const LOOK: Duration = Duration::from_millis(50);

/// What JetStream has said.
#[derive(Default)]
struct Survey {
    /// The subjects that streams keep and acknowledge, with wildcards. `None` until it is known.
    subjects: Option<Vec<String>>,
    /// If all of those streams have leaders, the connection on which that was asked, and when.
    ready: Option<(u64, Instant)>,
}

/// What became of an event.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Taken,
    /// No stream has acknowledged it, and it is to go again.
    Doubtful,
    /// A stream has refused it, or has been waited for long enough.
    Unkept,
}

pub struct Streams {
    shared: Arc<Shared>,
    survey: watch::Receiver<Survey>,
    acks: Subscriber,
    ack_prefix: String,
    /// The number of the batch's first event, which its reply subject ends with.
    first: usize,
    fates: Vec<Fate>,
    /// When an acknowledgement was last missed.
    missed: Instant,
    /// The connection on which the streams were ready, until an acknowledgement is missed.
    open_on: Option<u64>,
    /// Since when events have waited for a stream.
    waiting: Option<Instant>,
}

impl Streams {
    pub async fn new(client: &Client, shared: Arc<Shared>) -> Self {
        let own = shared.events.backend;
        let ack_prefix = shared.events.prefix.join(format_args!("fleet.ack.{own}."));
        let acks = client.subscribe(format!("{ack_prefix}*")).await;
        let (sender, survey) = watch::channel(Survey::default());
        let missed = Instant::now();
        tokio::spawn(keep_asking(client.clone(), Arc::clone(&shared), sender));
        Self {
            shared,
            open_on: None,
            acks: acks.expect("the subject is valid"),
            survey,
            ack_prefix,
            first: 0,
            fates: Vec::new(),
            missed,
            waiting: None,
        }
    }

    /// Whether to publish on this connection. If not, it has waited a little. Only a new
    /// connection or a missed acknowledgement begins a wait.
    pub async fn are_ready_on(&mut self, connection: u64) -> bool {
        let is_ready = {
            let survey = self.survey.borrow();
            survey.subjects.as_ref().is_some_and(Vec::is_empty)
                || (survey.ready).is_some_and(|(on, at)| on == connection && at >= self.missed)
        };
        if is_ready {
            self.open_on = Some(connection);
        }
        if self.open_on == Some(connection) || self.has_given_up() {
            return true;
        }
        self.waiting.get_or_insert_with(Instant::now);
        sleep(LOOK).await;
        if self.has_given_up() {
            tracing::warn!("JetStream is not ready, so events go on without it");
        }
        false
    }

    /// The time that NATS itself is away does not count against JetStream.
    pub fn wait_anew(&mut self) {
        self.waiting = None;
    }

    fn has_given_up(&self) -> bool {
        let is_hurried = self.shared.is_hurried.load(Relaxed);
        self.is_stopping()
            || (self.waiting).is_some_and(|it| is_hurried || it.elapsed() >= PATIENCE)
    }

    /// A backend that stops gives its last second to the subscribers that are there.
    fn is_stopping(&self) -> bool {
        self.shared.is_stopping.load(Relaxed)
    }

    /// Adds an event to the batch, and gives it a reply subject if a stream should acknowledge it.
    pub fn add(&mut self, subject: &str) -> Option<String> {
        let survey = self.survey.borrow();
        let mut patterns = survey.subjects.iter().flatten();
        let is_kept = patterns.any(|it| matches(it, subject));
        let number = self.first + self.fates.len();
        (self.fates).push(if is_kept { Fate::Doubtful } else { Fate::Taken });
        is_kept.then(|| format!("{}{number}", self.ack_prefix))
    }

    /// Ends the batch, and gives each event's fate. `has_arrived` says that the server has them all.
    pub async fn settle(&mut self, has_arrived: bool) -> Vec<Fate> {
        let mut fates = std::mem::take(&mut self.fates);
        let first = self.first;
        self.first += fates.len();
        if !has_arrived {
            return vec![Fate::Doubtful; fates.len()];
        }
        let has_given_up = self.has_given_up();
        let limit = ACK_LIMIT / if has_given_up { 8 } else { 1 };
        let asked = fates.iter().filter(|it| **it == Fate::Doubtful).count();
        let (mut awaited, mut deadline) = (asked, Instant::now() + limit);
        while awaited > 0 && !self.is_stopping() {
            let ack = match timeout(LOOK, self.acks.next()).await {
                Ok(Some(ack)) => ack,
                Err(_) if Instant::now() < deadline => continue,
                _ => break,
            };
            let number = ack.subject.strip_prefix(self.ack_prefix.as_str());
            if let Some(number) = number.and_then(|it| it.parse::<usize>().ok())
                && let Some(fate @ Fate::Doubtful) = fates.get_mut(number.wrapping_sub(first))
                && let Some(told) = fate_told_by(&ack.payload)
            {
                (*fate, awaited, deadline) = (told, awaited - 1, Instant::now() + limit);
            }
        }
        if awaited > 0 && (has_given_up || self.is_stopping()) {
            let doubtful = fates.iter_mut().filter(|it| **it == Fate::Doubtful);
            doubtful.for_each(|it| *it = Fate::Unkept);
        } else if awaited > 0 {
            (self.missed, self.open_on) = (Instant::now(), None);
            self.waiting.get_or_insert(self.missed);
        } else if self.survey.borrow().ready.is_some() {
            // One stream's acknowledgements do not show that another is back.
            self.waiting = None;
        }
        fates
    }
}

/// A stream that is too busy or has no leader settles nothing, nor does another subscriber's reply.
fn fate_told_by(ack: &[u8]) -> Option<Fate> {
    let ack: Value = serde_json::from_slice(ack).ok()?;
    match &ack["error"] {
        Value::Null => (ack["stream"].is_string() && ack["seq"].is_u64()).then_some(Fate::Taken),
        error if error["code"] == 429 || error["err_code"] == 10008 => None,
        error => error["code"].is_u64().then_some(Fate::Unkept),
    }
}

fn matches(pattern: &str, subject: &str) -> bool {
    let mut tokens = subject.split('.');
    for wanted in pattern.split('.') {
        match tokens.next() {
            Some(_) if wanted == ">" => return true,
            Some(token) if wanted == "*" || wanted == token => {}
            _ => return false,
        }
    }
    tokens.next().is_none()
}

async fn keep_asking(client: Client, shared: Arc<Shared>, survey: watch::Sender<Survey>) {
    let (own, prefix) = (shared.events.backend, &shared.events.prefix);
    let inbox = prefix.join(format_args!("fleet.streams.{own}"));
    let answers = client.subscribe(format!("{inbox}.*")).await;
    let mut answers = answers.expect("the subject is valid");
    let question = json!({"subject": prefix.join("*.*")}).to_string();
    for number in 0u64.. {
        while !shared.is_connected() {
            sleep(LOOK).await;
        }
        let (connection, began) = (shared.connections(), Instant::now());
        let has_jetstream = client.server_info().jetstream;
        let knows_of_some = survey.borrow().subjects.iter().flatten().next().is_some();
        shared.may_not_list.store(false, Relaxed);
        let is_in_vain = || shared.connections() != connection || shared.may_not_list.load(Relaxed);
        let mut listing = Listing::none();
        if has_jetstream || knows_of_some {
            let reply = format!("{inbox}.{number}");
            let _ = (client.publish_with_reply(LIST, reply.clone(), question.clone().into())).await;
            listing = Listing::default();
            while began.elapsed() < LIST_LIMIT && !is_in_vain() {
                if let Ok(Some(answer)) = timeout(LOOK, answers.next()).await
                    && answer.subject.as_str() == reply
                {
                    listing = Listing::of(&answer, has_jetstream);
                    break;
                }
            }
        }
        let mut pause = ASK_EVERY[usize::from(!listing.is_ready)];
        if shared.may_not_list.load(Relaxed) {
            tracing::warn!(
                "JetStream misses events while a stream has no leader: let this NATS user publish to {LIST}"
            );
            (listing, pause) = (Listing::none(), FORBIDDEN_FOR);
        }
        survey.send_modify(|survey| survey.learn(listing, (connection, began)));
        while began.elapsed() < pause && shared.connections() == connection {
            sleep(LOOK).await;
        }
    }
}

impl Survey {
    fn learn(&mut self, listing: Listing, asked: (u64, Instant)) {
        self.ready = listing.is_ready.then_some(asked);
        if listing.is_whole {
            self.subjects = Some(listing.subjects);
        } else if !listing.subjects.is_empty() {
            let subjects = self.subjects.get_or_insert_default();
            subjects.extend(listing.subjects);
            subjects.sort_unstable();
            subjects.dedup();
        } else if listing.misses_some {
            self.subjects.take_if(|it| it.is_empty());
        }
    }
}

/// One answer from JetStream. By default it says nothing.
#[derive(Default)]
struct Listing {
    subjects: Vec<String>,
    /// There are streams that did not answer.
    misses_some: bool,
    is_whole: bool,
    is_ready: bool,
}

impl Listing {
    fn none() -> Self {
        Self {
            is_whole: true,
            is_ready: true,
            ..Self::default()
        }
    }

    fn of(answer: &Message, has_jetstream: bool) -> Self {
        let body: Value = serde_json::from_slice(&answer.payload).unwrap_or_default();
        // A server that is shutting down has no responders either.
        let is_off = answer.status == Some(StatusCode::NO_RESPONDERS) && !has_jetstream;
        let is_off_for_account = body["error"]["err_code"] == 10039;
        if is_off || is_off_for_account {
            return Self::none();
        }
        if !body["error"].is_null() || !body["total"].is_u64() {
            return Self::default();
        }
        let items = |list: &Value| list.as_array().cloned().unwrap_or_default();
        let mut streams = items(&body["streams"]);
        streams.retain(|it| it["config"]["no_ack"] != true);
        let subjects = (streams.iter()).flat_map(|it| items(&it["config"]["subjects"]));
        let is_led = |it: &Value| it["cluster"].is_null() || it["cluster"]["leader"].is_string();
        let misses_some = !items(&body["missing"]).is_empty();
        Self {
            subjects: Vec::from_iter(subjects.filter_map(|it| Some(it.as_str()?.into()))),
            misses_some,
            is_whole: !misses_some,
            is_ready: !misses_some && streams.iter().all(is_led),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_keeps_only_the_subjects_that_it_names() {
        for kept in ["homing.ping.*", "homing.*.ann", "homing.ping.>", "homing.>"] {
            assert!(matches(kept, "homing.ping.ann"), "{kept}");
        }
        for other in [
            "homing.ping.bob",
            "homing.*",
            "homing.ping.ann.>",
            "*.photo.*",
        ] {
            assert!(!matches(other, "homing.ping.ann"), "{other}");
        }
    }

    #[test]
    fn only_a_streams_last_word_settles_an_event() {
        for (ack, fate) in [
            (r#"{"stream":"E","seq":7}"#, Some(Fate::Taken)),
            (
                r#"{"error":{"code":400},"stream":"E","seq":0}"#,
                Some(Fate::Unkept),
            ),
            (r#"{"error":{"code":429},"stream":"E","seq":0}"#, None),
            (r#"{"thanks":true}"#, None),
            ("", None),
        ] {
            assert_eq!(fate_told_by(ack.as_bytes()), fate, "{ack}");
        }
    }
}
