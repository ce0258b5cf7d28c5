//! Creates the streams that the settings name, for `homing streams create` and `homing up`.

use std::time::Duration;

use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::check::{StreamReport, list, streams_on};
use super::jetstream::{ANSWER_LIMIT, Api, Unanswered};
use super::message::Feed;
use super::streams::{self, Streams};
use crate::nats::{Access, ServerAddr};
use crate::subject::Prefix;

const DUPLICATE_WINDOW: Duration = Duration::from_secs(600);
const PATIENCE: Duration = Duration::from_secs(10);
/// A cluster that has just started refuses everything until it has a leader. Each election takes up to 9 s,
/// and one can fail.
const PATIENCE_WITH_A_CLUSTER: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A cluster is silent while it waits for a server that has just died.
const NO_CLUSTER: &str = "JetStream gives no answer: each replica of the stream needs a running NATS server with JetStream, so start any that is down and try again";

/// What a new stream is like. One that exists keeps its own settings.
#[derive(Clone, Copy, Debug)]
pub struct StreamShape {
    /// By default there are three in a cluster, and one on a lone server.
    pub replicas: Option<u8>,
    pub max_age: Duration,
}

#[derive(Deserialize)]
struct Reply {
    #[serde(default)]
    config: serde_json::Map<String, Value>,
    error: Option<streams::Error>,
}

enum Failure {
    /// Trying again cannot help.
    Fault(String),
    Unanswered(Unanswered),
}

impl From<Unanswered> for Failure {
    fn from(cause: Unanswered) -> Self {
        Self::Unanswered(cause)
    }
}

impl Streams {
    /// Creates each stream that is absent, and gives the others any subjects that they lack.
    /// The report's doubts are the streams that this user may not ask about or change.
    pub async fn create(
        &self,
        servers: Vec<ServerAddr>,
        access: Access,
        prefix: &Prefix,
        shape: StreamShape,
    ) -> StreamReport {
        let create = async |api: Api<'_>| {
            let (mut report, began) = (StreamReport::default(), Instant::now());
            let has_patience = || match is_clustered(api) {
                true => began.elapsed() < PATIENCE_WITH_A_CLUSTER,
                false => began.elapsed() < PATIENCE,
            };
            for (name, feeds) in self.feeds_by_name() {
                let mut outcome = provide(api, name, &feeds, shape).await;
                while outcome.as_ref().is_err_and(Failure::may_pass) && has_patience() {
                    sleep(RETRY_AFTER).await;
                    outcome = provide(api, name, &feeds, shape).await;
                }
                match outcome {
                    Ok(line) => report.lines.push(line),
                    Err(failure) => failure.report(api, name, &mut report),
                }
            }
            report
        };
        self.visit((servers, access), prefix, create).await
    }
}

impl Failure {
    fn may_pass(&self) -> bool {
        !matches!(
            self,
            Self::Fault(_) | Self::Unanswered(Unanswered::Denied(_))
        )
    }

    fn report(self, api: Api<'_>, name: &str, report: &mut StreamReport) {
        let cause = match self {
            Self::Unanswered(Unanswered::Denied(subject)) => {
                return (report.doubts).push(format!(
                    "cannot create {name}, since this user may not publish to {subject}"
                ));
            }
            Self::Fault(cause) | Self::Unanswered(Unanswered::Error(cause)) => cause,
            Self::Unanswered(_) if is_clustered(api) => NO_CLUSTER.into(),
            Self::Unanswered(_) => "JetStream gives no answer: turn it on in NATS".into(),
        };
        report.faults.push(format!("cannot create {name}: {cause}"));
    }
}

async fn provide(
    api: Api<'_>,
    name: &str,
    feeds: &[Feed],
    shape: StreamShape,
) -> Result<String, Failure> {
    let (lacking, is_new) = match api.describe(name).await {
        Ok(config) => (config.lacking(feeds, api.prefix), false),
        Err(Unanswered::NoSuchStream) => (
            feeds.iter().map(|it| it.subjects(api.prefix)).collect(),
            true,
        ),
        Err(cause) => return Err(cause.into()),
    };
    for feed in feeds {
        let (subject, key) = (feed.subjects(api.prefix), feed.setting());
        if lacking.contains(&subject)
            && let Some(keepers) = streams_on(&api, &subject).await
            && let Some(other) = keepers.iter().find(|it| *it != name)
        {
            let other = other.escape_debug();
            return Err(Failure::Fault(format!(
                "{other} already keeps {subject}: name it in dispatch.streams.{key}"
            )));
        }
    }
    let feeds = list(feeds);
    if is_new {
        let replicas = (shape.replicas).unwrap_or(if is_clustered(api) { 3 } else { 1 });
        let config = json!({
            "name": name,
            "subjects": lacking,
            "storage": "file",
            "num_replicas": replicas,
            "max_age": nanos(shape.max_age),
            "duplicate_window": nanos(DUPLICATE_WINDOW.min(shape.max_age)),
        });
        let created = call(api, "CREATE", name, &config.to_string()).await;
        created.map_err(|cause| match cause {
            Unanswered::Error(error) if replicas > 1 => Unanswered::Error(format!(
                "{error} (for fewer than {replicas} servers, run `homing streams create --replicas N`)"
            )),
            cause => cause,
        })?;
        return Ok(format!("created {name}, which keeps {feeds}"));
    }
    if !lacking.is_empty() {
        let mut config = call(api, "INFO", name, "").await?;
        let own = config.get("subjects").and_then(Value::as_array);
        let subjects =
            (own.into_iter().flatten().cloned()).chain(lacking.into_iter().map(Value::from));
        config.insert("subjects".into(), subjects.collect());
        call(api, "UPDATE", name, &Value::from(config).to_string()).await?;
    }
    Ok(format!("{name} keeps {feeds}"))
}

/// Gives the stream's settings, all of which an update must repeat.
async fn call(
    api: Api<'_>,
    verb: &str,
    name: &str,
    body: &str,
) -> Result<serde_json::Map<String, Value>, Unanswered> {
    let reply: Reply = (api.ask(&format!("STREAM.{verb}.{name}"), body, ANSWER_LIMIT)).await?;
    (reply.error).map_or(Ok(reply.config), |it| {
        Err(Unanswered::Error(it.description))
    })
}

fn is_clustered(api: Api<'_>) -> bool {
    !api.client.server().cluster.is_empty()
}

fn nanos(time: Duration) -> i64 {
    time.as_nanos().try_into().unwrap_or(i64::MAX)
}
