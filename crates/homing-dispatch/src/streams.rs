//! Listens to JetStream: which streams there are, and what they say of each event.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::debts::{Ack, Listed};
use crate::nats::{Message, Outgoing, Subscriber};
use crate::service::Shared;

pub const LIST: &str = "$JS.API.STREAM.LIST";
const ASK_EVERY: Duration = Duration::from_secs(3);
/// The same, while events wait for a stream.
const ASK_SOON: Duration = Duration::from_millis(500);
/// A user that may not ask tries again after this long.
const FORBIDDEN_FOR: Duration = Duration::from_secs(300);
/// JetStream itself waits 4 s for a stream that has no leader.
const LIST_LIMIT: Duration = Duration::from_secs(5);
/// JetStream answers, if only with an error, even while it has no leader. So after this many
/// questions with no answer at all, it is taken to be off for this account.
const MAX_UNANSWERED: u32 = 6;
const LOOK: Duration = Duration::from_millis(50);

/// Gives what the reply subject of an event starts with.
pub fn follow(shared: &Arc<Shared>) -> String {
    let (own, prefix) = (shared.events.backend, &shared.events.prefix);
    let inbox = prefix.join(format_args!("fleet.ack.{own}."));
    let acks = shared.client.subscribe(&format!("{inbox}*"), None);
    tokio::spawn(hear_acks(acks, Arc::clone(shared)));
    tokio::spawn(keep_asking(Arc::clone(shared)));
    inbox
}

async fn hear_acks(mut acks: Subscriber, shared: Arc<Shared>) {
    while let Some(message) = acks.next().await {
        if let Some((_, number)) = message.subject.rsplit_once('.')
            && let Ok(number) = number.parse()
            && let Some((stream, ack)) = read_ack(&message.payload)
        {
            shared
                .debts
                .lock()
                .hear(number, &stream, ack, Instant::now());
        }
    }
}

/// A stream that is too busy or has no leader settles nothing, nor does another subscriber's reply.
fn read_ack(body: &[u8]) -> Option<(String, Ack)> {
    #[derive(Deserialize)]
    struct Body {
        #[serde(default)]
        stream: String,
        seq: Option<u64>,
        error: Option<Error>,
    }
    #[derive(Deserialize)]
    struct Error {
        code: u64,
        err_code: Option<u64>,
    }
    let body: Body = serde_json::from_slice(body).ok()?;
    let ack = match body.error.map(|it| (it.code, it.err_code)) {
        None if body.stream.is_empty() || body.seq.is_none() => return None,
        None => Ack::Kept,
        Some((429, _) | (_, Some(10008))) => return None,
        Some((_, Some(10060))) => Ack::Skipped,
        Some(_) => Ack::Refused,
    };
    Some((body.stream, ack))
}

async fn keep_asking(shared: Arc<Shared>) {
    let (own, prefix) = (shared.events.backend, &shared.events.prefix);
    let inbox = prefix.join(format_args!("fleet.streams.{own}"));
    let mut answers = shared.client.subscribe(&format!("{inbox}.*"), None);
    let question = json!({"subject": prefix.join("*.*")}).to_string();
    let (mut has_listing, mut unanswered) = (false, 0_u32);
    for number in 0u64.. {
        while !shared.client.is_connected() {
            sleep(LOOK).await;
        }
        let (connection, began) = (shared.client.connections(), Instant::now());
        // Other servers of its cluster may have JetStream. Only an answer shows that.
        let has_jetstream = shared.client.server().jetstream;
        if !has_jetstream && !has_listing {
            shared.debts.lock().learn(Vec::new(), &[], began);
        }
        shared.may_not_list.store(false, Relaxed);
        let is_in_vain =
            || shared.client.connections() != connection || shared.may_not_list.load(Relaxed);
        let reply = format!("{inbox}.{number}");
        let mut request = Outgoing::new(LIST, question.as_bytes());
        request.reply = Some(&reply);
        shared.client.publish(request).await;
        while !is_in_vain() {
            if began.elapsed() >= LIST_LIMIT {
                unanswered += 1;
                break;
            }
            if let Ok(Some(answer)) = timeout(LOOK, answers.next()).await
                && answer.subject == reply
            {
                unanswered = 0;
                if let Some((streams, missing)) = read_listing(&answer) {
                    has_listing = true;
                    shared.debts.lock().learn(streams, &missing, began);
                }
                break;
            }
        }
        if unanswered == MAX_UNANSWERED && has_jetstream && !has_listing {
            tracing::warn!(
                "JetStream does not answer {LIST}: keeping no events for streams until it does"
            );
            shared.debts.lock().learn(Vec::new(), &[], began);
        }
        let is_forbidden = shared.may_not_list.load(Relaxed);
        if is_forbidden {
            shared.debts.lock().learn(Vec::new(), &[], began);
        }
        if is_forbidden && has_jetstream {
            tracing::warn!(
                "JetStream misses events while a stream has no leader: let this NATS user publish to {LIST}"
            );
        }
        let pause = || match shared.debts.lock().awaits_news() {
            _ if is_forbidden => FORBIDDEN_FOR,
            true => ASK_SOON,
            false => ASK_EVERY,
        };
        while began.elapsed() < pause() && shared.client.connections() == connection {
            sleep(LOOK).await;
        }
    }
}

/// The streams, and the names of any others. An error says nothing, nor does "no responders".
fn read_listing(answer: &Message) -> Option<(Vec<Listed>, Vec<String>)> {
    let body: Value = serde_json::from_slice(&answer.payload).ok()?;
    let is_off_for_account = body["error"]["err_code"] == 10039;
    if !is_off_for_account && (!body["error"].is_null() || !body["total"].is_u64()) {
        return None;
    }
    fn items(list: &Value) -> impl Iterator<Item = &Value> {
        list.as_array().into_iter().flatten()
    }
    let streams = || items(&body["streams"]);
    let is_listed = |name: &Value| streams().any(|it| it["config"]["name"] == *name);
    let missing = items(&body["missing"]).filter(|it| !is_listed(it));
    let missing = missing.filter_map(|it| Some(it.as_str()?.into()));
    let listed = |it: &Value| {
        let (config, cluster) = (&it["config"], &it["cluster"]);
        let subjects = items(&config["subjects"]).filter_map(|it| Some(it.as_str()?.into()));
        (config["no_ack"] != true).then_some(Listed {
            name: config["name"].as_str()?.into(),
            subjects: subjects.collect(),
            is_led: cluster.is_null() || cluster["leader"].is_string(),
        })
    };
    Some((streams().filter_map(listed).collect(), missing.collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_streams_last_word_settles_an_event() {
        let error = |error| format!(r#"{{"error":{{{error}}},"stream":"E","seq":0}}"#);
        for (body, ack) in [
            (r#"{"stream":"E","seq":7}"#.into(), Some(Ack::Kept)),
            (error(r#""code":400"#), Some(Ack::Refused)),
            (error(r#""code":400,"err_code":10060"#), Some(Ack::Skipped)),
            (error(r#""code":429"#), None),
            (r#"{"thanks":true}"#.into(), None),
            (String::new(), None),
        ] {
            assert_eq!(read_ack(body.as_bytes()).map(|it| it.1), ack, "{body}");
        }
    }
}
