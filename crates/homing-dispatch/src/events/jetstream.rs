//! What JetStream says of a stream, and how that is judged. Backends and commands share it.

use std::time::Duration;

use futures_util::StreamExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::message::Feed;
use super::streams::{self, Streams};
use crate::nats::{Access, Client, Outgoing, ServerAddr};
use crate::subject::{Prefix, covers, overlaps};

/// JetStream itself waits 4 s for a stream that has no leader.
pub const ANSWER_LIMIT: Duration = Duration::from_secs(5);
pub const CREATE: &str = "run `homing streams create`";
const NO_SUCH_STREAM: u32 = 10059;
/// A phone that has lost its session repeats pings that are about a minute old.
const LEAST_DUPLICATE_WINDOW: Duration = Duration::from_secs(120);

/// A stream on one of these would answer requests in the fleet's place.
pub const REQUESTS: [&str; 10] = [
    "update.>",
    "updates",
    "topic.>",
    "doors",
    "via.>",
    "presence.>",
    "revoke.>",
    "online",
    "photos",
    "fleet.>",
];

#[derive(Deserialize)]
struct Info {
    config: Option<Config>,
    cluster: Option<Cluster>,
    #[serde(default)]
    state: State,
    error: Option<streams::Error>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct State {
    last_seq: u64,
}

#[derive(Deserialize)]
struct Cluster {
    leader: Option<String>,
}

#[derive(Default, Deserialize)]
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
    #[serde(skip)]
    pub has_leader: bool,
    /// That of its latest message.
    #[serde(skip)]
    pub last_number: u64,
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
    pub fn faults(&self, feeds: &[Feed], prefix: &Prefix) -> Vec<String> {
        let lacking = self.lacking(feeds, prefix).into_iter();
        let mut faults =
            Vec::from_iter(lacking.map(|it| format!("lacks the subject {it}: {CREATE}")));
        faults.extend((self.no_ack).then(|| "acknowledges nothing: turn no_ack off".into()));
        faults.extend((self.sealed).then(|| "is sealed, and takes no message".into()));
        faults.extend(self.intrusion(prefix));
        let largest = feeds.iter().filter_map(|it| it.kind.most_bytes()).max();
        faults.extend(largest.filter(|&it| self.refuses(it)).map(|bytes| {
            format!("cannot take every event: make its max_msg_size {bytes} or more")
        }));
        faults
    }

    /// The subjects of these feeds that it does not keep.
    pub fn lacking(&self, feeds: &[Feed], prefix: &Prefix) -> Vec<String> {
        let subjects = feeds.iter().map(|it| it.subjects(prefix));
        Vec::from_iter(subjects.filter(|it| !self.subjects.iter().any(|own| covers(own, it))))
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

#[derive(Clone, Copy)]
pub struct Api<'a> {
    pub client: &'a Client,
    pub prefix: &'a Prefix,
    /// If it is empty, the nearest JetStream answers.
    pub domain: &'a str,
}

impl Streams {
    /// Does a command's work over a connection of its own.
    pub(super) async fn visit<T>(
        &self,
        (servers, access): (Vec<ServerAddr>, Access),
        prefix: &Prefix,
        work: impl AsyncFnOnce(Api<'_>) -> T,
    ) -> T {
        let client = Client::default();
        let run = (client.clone()).run(servers, access, "homing command".into(), |_| ());
        let api = Api {
            client: &client,
            prefix,
            domain: self.domain(),
        };
        tokio::select! {
            never = run => match never {},
            outcome = work(api) => outcome,
        }
    }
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
                last_number: info.state.last_seq,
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

#[test]
fn a_stream_intrudes_only_on_the_subjects_of_requests() {
    let intrudes = |subject: &str| {
        let stream = Config {
            subjects: vec![format!("homing.{subject}")],
            ..Config::default()
        };
        stream.intrusion(&Prefix::default()).is_some()
    };
    assert_eq!(
        ["update.*", "topic.north", "doors", "ping.*"].map(intrudes),
        [true, true, true, false]
    );
}
