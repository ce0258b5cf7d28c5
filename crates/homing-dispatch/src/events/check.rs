//! Compares the streams that the settings name with what JetStream says of them, for `homing check`.
//!
//! Backends never ask this. Only an acknowledgement tells them anything.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::message::Kind;
use super::streams::{self, Streams};
use crate::nats::{Access, Client, Outgoing, ServerAddr};
use crate::subject::{Prefix, covers};

/// JetStream itself waits 4 s for a stream that has no leader.
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
/// Where there is no stream, nothing may answer at all.
const GLANCE: Duration = Duration::from_secs(1);
const NO_SUCH_STREAM: u32 = 10059;
/// A phone that has lost its session repeats pings that are about a minute old.
const LEAST_DUPLICATE_WINDOW: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub struct StreamReport {
    /// What each stream keeps, and how it could lose an event that it has acknowledged.
    pub lines: Vec<String>,
    /// Why events would wait until something is mended.
    pub faults: Vec<String>,
    /// Why a stream could not be judged at present.
    pub doubts: Vec<String>,
}

#[derive(Deserialize)]
struct Info {
    config: Option<Config>,
    error: Option<streams::Error>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Config {
    subjects: Vec<String>,
    storage: String,
    retention: String,
    num_replicas: u32,
    /// In nanoseconds.
    duplicate_window: u64,
    no_ack: bool,
    sealed: bool,
    persist_mode: String,
}

#[derive(Deserialize)]
struct Account {
    #[serde(default)]
    domain: String,
}

#[derive(Deserialize)]
struct Names {
    streams: Option<Vec<String>>,
}

enum Unanswered {
    Denied,
    Silence,
}

impl Streams {
    pub async fn check(
        &self,
        servers: Vec<ServerAddr>,
        access: Access,
        prefix: &Prefix,
    ) -> StreamReport {
        let client = Client::default();
        let run = (client.clone()).run(servers, access, "homing check".into(), |_| ());
        let api = Api {
            client: &client,
            prefix,
        };
        tokio::select! {
            never = run => match never {},
            report = self.ask(api) => report,
        }
    }

    async fn ask(&self, api: Api<'_>) -> StreamReport {
        let mut report = StreamReport::default();
        let mut kinds_of = BTreeMap::<_, Vec<_>>::new();
        for kind in Kind::ALL {
            kinds_of.entry(self.of(kind)).or_default().push(kind);
        }
        for (name, kinds) in kinds_of {
            match name {
                Some(name) => self.judge(&api, name, &kinds, &mut report).await,
                None => report.lines.extend(describe_unkept(&api, &kinds).await),
            }
        }
        if Kind::ALL.iter().any(|&it| self.of(it).is_some()) {
            report.lines.push(sync_advice(&api.client.server().version));
        }
        report
    }

    async fn judge(&self, api: &Api<'_>, name: &str, kinds: &[Kind], report: &mut StreamReport) {
        let call = format!("STREAM.INFO.{name}");
        let config = match api.ask::<Info>(&call, "", ANSWER_LIMIT).await {
            Ok(Info {
                config: Some(config),
                ..
            }) => config,
            Ok(Info { error, .. }) => {
                let error = error.unwrap_or_default();
                return match error.err_code {
                    NO_SUCH_STREAM => (report.faults).push(format!("there is no stream {name}")),
                    _ => (report.doubts).push(format!("{name}: {}", error.description)),
                };
            }
            Err(Unanswered::Denied) => {
                return (report.lines).push(format!(
                    "{name} is not checked, since this user may not publish to $JS.API.{call}"
                ));
            }
            Err(Unanswered::Silence) => {
                return (report.doubts).push(format!("JetStream gives no answer about {name}"));
            }
        };
        let faults = config.faults(kinds, api.prefix).into_iter();
        (report.faults).extend(faults.map(|fault| format!("{name} {fault}")));
        if let Ok(Account { domain }) = api.ask("INFO", "", ANSWER_LIMIT).await
            && domain != self.domain()
        {
            (report.faults).push(format!(
                "{name} is in the domain {domain:?}: set dispatch.streams.domain to that"
            ));
        }
        (report.lines).push(format!("{name} keeps {}", list(kinds)));
        let risks = config.risks().into_iter();
        (report.lines).extend(risks.map(|risk| format!("{name} {risk}")));
    }
}

impl Config {
    fn faults(&self, kinds: &[Kind], prefix: &Prefix) -> Vec<String> {
        let subjects = kinds.iter().map(|&kind| subjects(prefix, kind));
        let lacking = subjects.filter(|it| !self.subjects.iter().any(|own| covers(own, it)));
        let mut faults = Vec::from_iter(lacking.map(|it| format!("lacks the subject {it}")));
        faults.extend((self.no_ack).then(|| "acknowledges nothing: turn no_ack off".into()));
        faults.extend((self.sealed).then(|| "is sealed, and takes no message".into()));
        faults
    }

    fn risks(&self) -> Vec<&'static str> {
        let risks = [
            (
                self.storage == "memory",
                "can lose what it has acknowledged when its servers restart: use file storage",
            ),
            (
                self.num_replicas < 3,
                "can lose what it has acknowledged with one server's disk: use 3 replicas",
            ),
            (
                self.persist_mode == "async",
                "acknowledges what it has not written: use the default persist_mode",
            ),
            (
                self.retention == "interest",
                "acknowledges and drops events while it has no consumer: use limits retention",
            ),
            (
                Duration::from_nanos(self.duplicate_window) < LEAST_DUPLICATE_WINDOW,
                "can keep an event twice: make its duplicate_window 2 minutes or more",
            ),
        ];
        Vec::from_iter(
            risks
                .into_iter()
                .filter_map(|(is, risk)| is.then_some(risk)),
        )
    }
}

/// Only NATS's system account can read `sync_interval`, so this goes by the server's version.
fn sync_advice(version: &str) -> String {
    let mut numbers = version.split('.').map(|it| it.parse::<u32>().unwrap_or(0));
    if (numbers.next(), numbers.next()) < (Some(2), Some(10)) {
        format!(
            "NATS {version} can lose what it has acknowledged in a power cut or when a leader is cut off: use 2.10 or later, with sync_interval: always"
        )
    } else {
        "NATS can lose what it has acknowledged in a power cut, unless each server has sync_interval: always, which cannot be read from here".into()
    }
}

async fn describe_unkept(api: &Api<'_>, kinds: &[Kind]) -> Vec<String> {
    let mut lines = vec![format!(
        "none is named for {}, so those events are sent, and not saved",
        list(kinds)
    )];
    for &kind in kinds {
        let (subject, key) = (subjects(api.prefix, kind), kind.name());
        let question = json!({"subject": subject}).to_string();
        let Ok(Names { streams }) = api.ask("STREAM.NAMES", &question, GLANCE).await else {
            break;
        };
        lines.extend(streams.into_iter().flatten().map(|name| {
            let name = name.escape_debug();
            format!("{name} can miss events of {subject}: name it in dispatch.streams.{key}")
        }));
    }
    lines
}

fn subjects(prefix: &Prefix, kind: Kind) -> String {
    prefix.join(format_args!("{}.*", kind.name()))
}

fn list(kinds: &[Kind]) -> String {
    Vec::from_iter(kinds.iter().map(|it| it.name())).join(", ")
}

struct Api<'a> {
    client: &'a Client,
    prefix: &'a Prefix,
}

impl Api<'_> {
    async fn ask<T: DeserializeOwned>(
        &self,
        call: &str,
        body: &str,
        limit: Duration,
    ) -> Result<T, Unanswered> {
        let inbox = (self.prefix).join(format_args!("fleet.check.{:x}", fastrand::u64(..)));
        let mut answers = self.client.subscribe(&inbox, None);
        let subject = format!("$JS.API.{call}");
        let mut question = Outgoing::new(&subject, body.as_bytes());
        question.reply = Some(&inbox);
        let exchange = async {
            while !self.client.is_connected() {
                sleep(Duration::from_millis(10)).await;
            }
            let connection = self.client.connections();
            let denied = self.client.deliver(connection, &[question]).await;
            if denied.is_some_and(|it| it.contains(&subject)) {
                return Err(Unanswered::Denied);
            }
            let answer = answers.next().await.ok_or(Unanswered::Silence)?;
            serde_json::from_slice(&answer.payload).or(Err(Unanswered::Silence))
        };
        (timeout(limit, exchange).await).unwrap_or(Err(Unanswered::Silence))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_cannot_sync_each_write_is_told_from_one_that_can() {
        assert!(sync_advice("2.9.10").contains("use 2.10 or later"));
        assert!(sync_advice("2.10.0").contains("unless each server has"));
    }
}
