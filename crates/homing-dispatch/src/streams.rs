//! Listens to JetStream: which streams there are, and what they say of each event.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::debts::{Ack, Listed, Sign, Signer};
use crate::events::Class;
use crate::nats::{Info, Outgoing, Subscriber};
use crate::service::Shared;

pub const LIST: &str = "$JS.API.STREAM.LIST";
const ASK_EVERY: Duration = Duration::from_secs(3);
/// The same, while events wait for a stream.
const ASK_SOON: Duration = Duration::from_millis(500);
/// NATS logs each refusal, so a user that may not ask waits longer each time, up to this.
const FORBIDDEN_FOR: Duration = Duration::from_secs(30);
/// JetStream itself waits 4 s for a stream that has no leader.
const LIST_LIMIT: Duration = Duration::from_secs(5);
/// It answers sooner than this if the question concerns no such stream.
const GLANCE: Duration = Duration::from_millis(250);
/// JetStream answers, if only with an error, even while it has no leader. So if it has never listed
/// its streams, and has not been heard for this long, it is taken to be off for this account.
const MAX_UNHEARD: Duration = Duration::from_secs(30);
/// A page has 256 streams, so only a server that invents them reaches this.
const MAX_PAGES: usize = 256;
/// A cluster's new leader answers before it has read its own log, and so leaves streams out.
/// That is over within milliseconds, so a listing that may be such is asked for again after this.
const LEADER_CATCHES_UP: Duration = Duration::from_secs(1);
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
            && let Some((signer, ack)) = read_ack(&message.payload)
        {
            shared
                .debts
                .lock()
                .hear(number, &signer, ack, Instant::now());
        }
    }
}

/// A stream that is too busy or has no leader settles nothing, nor does another subscriber's reply.
fn read_ack(body: &[u8]) -> Option<(Signer, Ack)> {
    #[derive(Deserialize)]
    struct Body {
        #[serde(default)]
        stream: String,
        #[serde(default)]
        domain: String,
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
        Some((429, _) | (503, None) | (_, Some(10008))) => return None,
        Some((_, Some(10060))) => Ack::Skipped,
        Some(_) => Ack::Refused,
    };
    let (name, domain) = (body.stream, (ack == Ack::Kept).then_some(body.domain));
    Some((Signer { name, domain }, ack))
}

/// What comes of asking for the streams. Only a listing says anything about them.
enum Answer {
    Listing(Listing),
    /// JetStream is there, but cannot list them now.
    Error,
    /// Something listens for the question, and has not answered.
    Silence,
    NoResponders,
    Forbidden,
    /// An answer may not have reached this backend.
    Void,
}

#[derive(Clone, Default)]
struct Listing {
    streams: Vec<Listed>,
    /// The names of any others.
    missing: Vec<String>,
    /// How many there are on all pages, and on a full one.
    total: u64,
    limit: u64,
}

impl Listing {
    /// Whether it lacks one of the streams that were listed `before`. A first one may, if it has none.
    fn may_lack(&self, before: Option<&Self>) -> bool {
        let Some(before) = before else {
            return self.total == 0 && self.missing.is_empty();
        };
        let has = |name: &String, subjects: &[String]| {
            let keeps = |it: &Listed| subjects.iter().all(|old| it.subjects.contains(old));
            self.missing.contains(name)
                || (self.streams.iter()).any(|it| it.name == *name && keeps(it))
        };
        before.streams.iter().any(|it| !has(&it.name, &it.subjects))
            || before.missing.iter().any(|it| !has(it, &[]))
    }
}

async fn keep_asking(shared: Arc<Shared>) {
    let mut asker = Asker::new(&shared);
    let (mut has_listing, mut unheard, mut refusals) = (false, Duration::ZERO, 0_u32);
    let expect_streams = |sign| (shared.debts.lock()).expect_streams(sign, Instant::now());
    let replace_sign = |old, new| (shared.debts.lock()).replace_sign(old, new, Instant::now());
    for round in 0_u64.. {
        while !shared.client.is_connected() {
            sleep(LOOK).await;
        }
        let (connection, began) = (shared.client.connections(), Instant::now());
        let server = shared.client.server();
        // In a cluster, other servers may have JetStream, and may all be away.
        let is_bare = !server.jetstream && server.cluster.is_empty();
        if round == 0 {
            if !server.jetstream {
                // A plain server of a cluster is just as silent if no other has JetStream.
                expect_streams(Sign::Absent);
            } else if server.cluster.is_empty() {
                // A lone server's streams are never away.
                expect_streams(Sign::Faint);
            } else {
                for class in asker.spared(connection, &server, |_| true).await {
                    shared.debts.lock().doubt(class, Instant::now());
                }
            }
        }
        let is_seeking = !has_listing && unheard < MAX_UNHEARD;
        let has_listener = || {
            if is_seeking && server.jetstream {
                replace_sign(Sign::Absent, Sign::Faint);
            }
        };
        let answer = asker.list(connection, &server, has_listener).await;
        refusals = match answer {
            Answer::Forbidden => refusals.saturating_add(1),
            _ => 0,
        };
        if refusals % 10 == 1 && (has_listing || !is_bare) {
            tracing::warn!(
                "JetStream can miss events while a stream has no leader: let this NATS user publish to {LIST}"
            );
        }
        let is_off = is_bare && matches!(answer, Answer::NoResponders);
        if !is_off && !matches!(answer, Answer::Listing(_)) {
            shared.debts.lock().test_lost(Instant::now());
        }
        let mut is_unheard = false;
        match answer {
            Answer::Listing(it) => {
                has_listing = true;
                let mut unknown = it.missing.clone();
                unknown.retain(|it| !shared.debts.lock().knows(it));
                let spared = match unknown.is_empty() {
                    true => Vec::new(),
                    false => {
                        let first = asker.spared(connection, &server, |it| unknown.contains(it));
                        let first = first.await;
                        let again = asker.spared(connection, &server, |it| unknown.contains(it));
                        confirm_spared(first, again).await
                    }
                };
                (shared.debts.lock()).learn(it.streams, &it.missing, &spared, began);
            }
            Answer::Error if !has_listing => {
                unheard = Duration::ZERO;
                expect_streams(Sign::Heard);
            }
            Answer::NoResponders | Answer::Forbidden if is_seeking && is_bare => {
                unheard = MAX_UNHEARD;
                shared.debts.lock().learn(Vec::new(), &[], &[], began);
            }
            Answer::NoResponders | Answer::Forbidden if is_seeking => {
                is_unheard = true;
                expect_streams(Sign::Absent);
            }
            Answer::Silence => {
                is_unheard = is_seeking;
                replace_sign(Sign::Presumed, Sign::Faint);
            }
            _ => {}
        }
        let pause = || match shared.debts.lock().awaits_news() {
            true if is_seeking || refusals == 0 => ASK_SOON,
            _ if is_seeking => ASK_EVERY,
            _ => (ASK_SOON * refusals).clamp(ASK_EVERY, FORBIDDEN_FOR),
        };
        while began.elapsed() < pause() && shared.client.connections() == connection {
            sleep(LOOK).await;
        }
        if is_unheard {
            // The time that this process stood still is not held against JetStream.
            unheard += began.elapsed().min(LIST_LIMIT);
            if unheard >= MAX_UNHEARD {
                if server.jetstream {
                    tracing::warn!(
                        "JetStream does not answer {LIST}: keeping no events for streams until it does"
                    );
                }
                shared.debts.lock().learn(Vec::new(), &[], &[], began);
            }
        }
    }
}

/// The events of a kind that is spared are forgotten, and a new leader's answer can lack their
/// stream. So this gives only the kinds that are found `again`, once such a leader has caught up.
async fn confirm_spared(
    mut spared: Vec<Class>,
    again: impl Future<Output = Vec<Class>>,
) -> Vec<Class> {
    if !spared.is_empty() {
        sleep(LEADER_CATCHES_UP).await;
        let again = again.await;
        spared.retain(|it| again.contains(it));
    }
    spared
}

struct Asker<'a> {
    shared: &'a Shared,
    inbox: String,
    answers: Subscriber,
    asked: u64,
    /// What [`Self::spared`] last found.
    spared: Vec<Class>,
    last: Option<Listing>,
}

impl<'a> Asker<'a> {
    fn new(shared: &'a Shared) -> Self {
        let (own, prefix) = (shared.events.backend, &shared.events.prefix);
        let inbox = prefix.join(format_args!("fleet.streams.{own}"));
        Self {
            answers: shared.client.subscribe(&format!("{inbox}.*"), None),
            shared,
            inbox,
            asked: 0,
            spared: Vec::new(),
            last: None,
        }
    }

    /// It takes two answers in a row to show that a stream is not there. `has_listener` is called
    /// once NATS has passed a question on.
    async fn list(&mut self, connection: u64, server: &Info, has_listener: impl Fn()) -> Answer {
        let mut answer = self.all_pages(connection, server, has_listener).await;
        let has_elections = !(server.jetstream && server.cluster.is_empty());
        if matches!(&answer, Answer::Listing(it) if has_elections && it.may_lack(self.last.as_ref()))
        {
            sleep(LEADER_CATCHES_UP).await;
            answer = self.all_pages(connection, server, || ()).await;
        }
        if let Answer::Listing(it) = &answer {
            self.last = Some(it.clone());
        }
        answer
    }

    async fn all_pages(
        &mut self,
        connection: u64,
        server: &Info,
        has_listener: impl Fn(),
    ) -> Answer {
        let (mut all, mut offset) = (Listing::default(), 0_u64);
        for _ in 0..MAX_PAGES {
            let page = self.page("*.*", offset, LIST_LIMIT, connection, server, &has_listener);
            let page = match page.await {
                // A stream that came or went between two pages has shifted the others.
                Answer::Listing(page) if offset > 0 && page.total != all.total => break,
                Answer::Listing(page) => page,
                other => return other,
            };
            all.streams.extend(page.streams);
            all.missing.extend(page.missing);
            (all.total, offset) = (page.total, offset.saturating_add(page.limit));
            if offset >= all.total {
                return Answer::Listing(all);
            }
        }
        Answer::Error
    }

    /// The kinds of event that JetStream says are kept by none of these streams. It gives only the
    /// name of a stream that is away, but still picks it by its subjects.
    async fn spared(
        &mut self,
        connection: u64,
        server: &Info,
        is_meant: impl Fn(&String) -> bool,
    ) -> Vec<Class> {
        let before = std::mem::take(&mut self.spared);
        for (class, subject) in [(Class::Ping, "ping.*"), (Class::Photo, "photo.*")] {
            let limit = if before.contains(&class) {
                LIST_LIMIT
            } else {
                GLANCE
            };
            let page = self.page(subject, 0, limit, connection, server, || ());
            if let Answer::Listing(page) = page.await
                && page.total <= page.limit
                && !page.missing.iter().any(&is_meant)
                && !page.streams.iter().any(|it| is_meant(&it.name))
            {
                self.spared.push(class);
            }
        }
        self.spared.clone()
    }

    async fn page(
        &mut self,
        subject: &str,
        offset: u64,
        limit: Duration,
        connection: u64,
        server: &Info,
        has_listener: impl Fn(),
    ) -> Answer {
        let (shared, client, began) = (self.shared, &self.shared.client, Instant::now());
        self.asked += 1;
        let reply = format!("{}.{}", self.inbox, self.asked);
        let question = json!({"subject": shared.events.prefix.join(subject), "offset": offset});
        let question = question.to_string();
        let mut request = Outgoing::new(LIST, question.as_bytes());
        request.reply = Some(&reply);
        shared.may_not_list.store(false, Relaxed);
        client.publish(request).await;
        // A server refuses the question, or says that nobody listens, before it returns this.
        let echo = format!("{reply}-echo");
        client.publish(Outgoing::new(&echo, &[])).await;
        let mut otherwise = Answer::Void;
        while began.elapsed() < limit {
            let heard = timeout(LOOK, self.answers.next()).await.ok().flatten();
            match heard {
                _ if client.connections() != connection => return Answer::Void,
                _ if shared.may_not_list.load(Relaxed) => return Answer::Forbidden,
                Some(it) if it.subject == echo => {
                    otherwise = Answer::Silence;
                    has_listener();
                }
                Some(it) if it.subject == reply && it.is_no_responders() => {
                    return Answer::NoResponders;
                }
                Some(it) if it.subject == reply => {
                    if let Some(answer) = read_page(&it.payload, server) {
                        return answer;
                    }
                }
                _ => {}
            }
        }
        otherwise
    }
}

/// Gives `None` for a reply that is not JetStream's.
fn read_page(body: &[u8], server: &Info) -> Option<Answer> {
    let body: Value = serde_json::from_slice(body).ok()?;
    let is_off_for_account = body["error"]["err_code"] == 10039;
    if is_off_for_account {
        return Some(Answer::Listing(Listing::default()));
    } else if body["error"].is_object() {
        return Some(Answer::Error);
    }
    let total = body["total"].as_u64()?;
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
        // A cluster may list no domain. Its servers share one, but a plain one need not be told it.
        let is_near = cluster["name"]
            .as_str()
            .is_none_or(|it| it == server.cluster);
        let is_told = server.jetstream || !server.domain.is_empty();
        let domain = (it["domain"].as_str()).or((is_near && is_told).then_some(&server.domain));
        (config["no_ack"] != true).then_some(Listed {
            name: config["name"].as_str()?.into(),
            domain: domain.map(str::to_owned),
            subjects: subjects.collect(),
            is_led: cluster.is_null() || cluster["leader"].is_string(),
        })
    };
    Some(Answer::Listing(Listing {
        streams: streams().filter_map(listed).collect(),
        missing: missing.collect(),
        total,
        limit: body["limit"].as_u64().unwrap_or(total),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_new_leaders_empty_answer_spares_no_kind_that_has_a_stream() {
        let (elected, both) = (Instant::now(), || vec![Class::Ping, Class::Photo]);
        let again = async {
            match elected.elapsed() < LEADER_CATCHES_UP {
                true => both(),
                false => vec![Class::Photo],
            }
        };
        assert_eq!(confirm_spared(both(), again).await, [Class::Photo]);
    }

    #[test]
    fn only_a_streams_last_word_settles_an_event() {
        let error = |error| format!(r#"{{"error":{{{error}}},"stream":"E","seq":0}}"#);
        for (body, ack) in [
            (r#"{"stream":"E","seq":7}"#.into(), Some(Ack::Kept)),
            (error(r#""code":400"#), Some(Ack::Refused)),
            (error(r#""code":400,"err_code":10060"#), Some(Ack::Skipped)),
            (error(r#""code":429"#), None),
            (
                error(r#""code":503,"description":"raft: not leader""#),
                None,
            ),
            (r#"{"thanks":true}"#.into(), None),
            (String::new(), None),
        ] {
            assert_eq!(read_ack(body.as_bytes()).map(|it| it.1), ack, "{body}");
        }
    }
}
