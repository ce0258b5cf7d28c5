//! What JetStream says of a stream, and how that is judged. Backends and `homing check` share it.

use std::time::Duration;

use futures_util::StreamExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::message::Kind;
use super::streams;
use crate::nats::{Client, Outgoing};
use crate::subject::{Prefix, covers, overlaps};

/// JetStream itself waits 4 s for a stream that has no leader.
pub const ANSWER_LIMIT: Duration = Duration::from_secs(5);
const NO_SUCH_STREAM: u32 = 10059;
/// A phone that has lost its session repeats pings that are about a minute old.
const LEAST_DUPLICATE_WINDOW: Duration = Duration::from_secs(120);

/// A stream on one of these would answer requests in the fleet's place.
pub const REQUESTS: [&str; 8] = [
    "update.>",
    "updates",
    "via.>",
    "presence.>",
    "revoke.>",
    "online",
    "photos",
    "fleet.>",
];
pub const LOSES: &str = "can lose what it has acknowledged if it is replicated on NATS 2.9 or older, so its events are only sent, and not saved: upgrade NATS";

#[derive(Deserialize)]
struct Info {
    config: Option<Config>,
    cluster: Option<Cluster>,
    error: Option<streams::Error>,
}

#[derive(Deserialize)]
struct Cluster {
    leader: Option<String>,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct Config {
    subjects: Vec<String>,
    storage: String,
    retention: String,
    num_replicas: u32,
    /// In nanoseconds.
    duplicate_window: u64,
    no_ack: bool,
    sealed: bool,
    persist_mode: String,
    max_msg_size: i64,
    /// Every server since 2.10 gives this. The stream's may be another than the one that was asked.
    compression: Option<String>,
    #[serde(skip)]
    pub has_leader: bool,
}

pub enum Unanswered {
    /// This user may not publish to that subject.
    Denied(String),
    Silence,
    NoSuchStream,
    Error(String),
}

impl Config {
    /// Why events would wait or be lost, or requests be answered falsely.
    pub fn faults(&self, kinds: &[Kind], prefix: &Prefix) -> Vec<String> {
        let subjects = kinds.iter().map(|kind| kind.subjects(prefix));
        let lacking = subjects.filter(|it| !self.subjects.iter().any(|own| covers(own, it)));
        let mut faults = Vec::from_iter(lacking.map(|it| format!("lacks the subject {it}")));
        faults.extend((self.no_ack).then(|| "acknowledges nothing: turn no_ack off".into()));
        faults.extend((self.sealed).then(|| "is sealed, and takes no message".into()));
        faults.extend(self.intrusion(prefix));
        faults.extend(self.loses().then(|| LOSES.into()));
        let largest = kinds.iter().filter_map(|it| it.most_bytes()).max();
        faults.extend(largest.filter(|&it| self.refuses(it)).map(|bytes| {
            format!("cannot take every event: make its max_msg_size {bytes} or more")
        }));
        faults
    }

    pub fn intrusion(&self, prefix: &Prefix) -> Option<String> {
        let mut requests = REQUESTS.iter().map(|it| prefix.join(it));
        let taken = requests.find(|it| self.subjects.iter().any(|own| overlaps(own, it)))?;
        (!self.no_ack).then(|| {
            format!("would answer requests to {taken} in the fleet's place: list each kind of event in its subjects")
        })
    }

    pub fn refuses(&self, bytes: usize) -> bool {
        (1..bytes as i64).contains(&self.max_msg_size)
    }

    fn loses(&self) -> bool {
        self.num_replicas > 1 && self.compression.is_none()
    }

    pub fn risks(&self) -> Vec<&'static str> {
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

/// Whether a stream's acknowledgement is known to be unsafe. One that cannot be asked goes by the client's server.
pub fn loses(config: Option<&Config>, client: &Client) -> bool {
    config.map_or_else(|| client.is_in_old_cluster(), Config::loses)
}

#[derive(Clone, Copy)]
pub struct Api<'a> {
    pub client: &'a Client,
    pub prefix: &'a Prefix,
    /// If it is empty, the nearest JetStream answers.
    pub domain: &'a str,
}

impl Api<'_> {
    pub async fn describe(&self, name: &str) -> Result<Config, Unanswered> {
        let info: Info = self
            .ask(&format!("STREAM.INFO.{name}"), "", ANSWER_LIMIT)
            .await?;
        let has_leader = info.cluster.is_none_or(|it| it.leader.is_some());
        match (info.config, info.error.unwrap_or_default()) {
            (Some(config), _) => Ok(Config {
                has_leader,
                ..config
            }),
            (None, error) if error.err_code == NO_SUCH_STREAM => Err(Unanswered::NoSuchStream),
            (None, error) => Err(Unanswered::Error(error.description)),
        }
    }

    pub async fn ask<T: DeserializeOwned>(
        &self,
        call: &str,
        body: &str,
        limit: Duration,
    ) -> Result<T, Unanswered> {
        let inbox = (self.prefix).join(format_args!("fleet.check.{:016x}", fastrand::u64(..)));
        let mut answers = self.client.subscribe(&inbox, None);
        let subject = match self.domain {
            "" => format!("$JS.API.{call}"),
            domain => format!("$JS.{domain}.API.{call}"),
        };
        let mut question = Outgoing::new(&subject, body.as_bytes());
        question.reply = Some(&inbox);
        let exchange = async {
            while !self.client.is_connected() {
                sleep(Duration::from_millis(10)).await;
            }
            let denial = self.client.next_denied_call();
            self.client.publish(question).await;
            tokio::select! {
                biased;
                () = denial => Err(Unanswered::Denied(subject.clone())),
                Some(answer) = answers.next() => {
                    serde_json::from_slice(&answer.payload).or(Err(Unanswered::Silence))
                }
            }
        };
        (timeout(limit, exchange).await).unwrap_or(Err(Unanswered::Silence))
    }
}
