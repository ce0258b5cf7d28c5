//! Compares the streams that the settings name with what JetStream says of them, for `homing check`.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::Deserialize;
use serde_json::json;

use super::jetstream::{ANSWER_LIMIT, Api, CREATE, REQUESTS, Unanswered};
use super::message::{Feed, Kind};
use super::streams::Streams;
use crate::nats::{Access, ServerAddr};
use crate::subject::Prefix;

/// Where there is no stream, nothing may answer at all.
const GLANCE: Duration = Duration::from_secs(1);
/// Only NATS's system account can read `sync_interval`.
const SYNC_ADVICE: &str = "NATS can lose what it has acknowledged in a power cut, unless each server has sync_interval: always, which cannot be read from here";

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
struct Account {
    #[serde(default)]
    domain: String,
}

#[derive(Deserialize)]
struct Names {
    streams: Option<Vec<String>>,
}

impl Streams {
    pub async fn check(
        &self,
        servers: Vec<ServerAddr>,
        access: Access,
        prefix: &Prefix,
    ) -> StreamReport {
        let ask = async |api: Api<'_>| self.ask(api).await;
        self.visit((servers, access), prefix, ask).await
    }

    async fn ask(&self, api: Api<'_>) -> StreamReport {
        let mut report = StreamReport::default();
        for (name, feeds) in self.feeds_by_name() {
            self.judge(&api, name, &feeds, &mut report).await;
        }
        if self.of(Kind::Ping).is_none() && self.pack_parts() == 0 {
            report.lines.extend(describe_unkept_pings(&api).await);
        }
        report.lines.push(SYNC_ADVICE.into());
        for domain in BTreeSet::from(["", api.domain]) {
            for fault in intrusions(Api { domain, ..api }).await {
                if !report.faults.contains(&fault) {
                    report.faults.push(fault);
                }
            }
        }
        report
    }

    async fn judge(&self, api: &Api<'_>, name: &str, feeds: &[Feed], report: &mut StreamReport) {
        let config = match api.describe(name).await {
            Ok(config) => config,
            Err(Unanswered::NoSuchStream) => {
                return report
                    .faults
                    .push(format!("there is no stream {name}: {CREATE}"));
            }
            Err(Unanswered::Error(error)) => return report.doubts.push(format!("{name}: {error}")),
            Err(Unanswered::Denied(subject)) => {
                return (report.lines).push(format!(
                    "{name} is not checked, since this user may not publish to {subject}"
                ));
            }
            Err(Unanswered::Silence) => {
                return report.doubts.push(match api.domain {
                    "" => format!("JetStream gives no answer about {name}: turn it on in NATS, or mend the way there"),
                    domain => format!(
                        "JetStream gives no answer about {name} from the domain {domain:?}: mend the way there, or set dispatch.streams.domain to the stream's own"
                    ),
                });
            }
        };
        let faults = config.faults(feeds, api.prefix).into_iter();
        (report.faults).extend(faults.map(|fault| format!("{name} {fault}")));
        if let Ok(Account { domain }) = api.ask("INFO", "", ANSWER_LIMIT).await
            && domain != self.domain()
        {
            (report.faults).push(format!(
                "{name} is in the domain {domain:?}: set dispatch.streams.domain to that"
            ));
        }
        (report.lines).push(format!("{name} keeps {}", list(feeds)));
        let risks = config.risks().into_iter();
        (report.lines).extend(risks.map(|risk| format!("{name} {risk}")));
    }
}

/// The streams that have any of these subjects.
pub(super) async fn streams_on(api: &Api<'_>, subject: &str) -> Option<Vec<String>> {
    let question = json!({"subject": subject}).to_string();
    let names: Names = api.ask("STREAM.NAMES", &question, GLANCE).await.ok()?;
    Some(names.streams.unwrap_or_default())
}

/// A stream that no setting names can answer requests too.
async fn intrusions(api: Api<'_>) -> Vec<String> {
    let (mut names, mut faults) = (BTreeSet::new(), Vec::new());
    for request in REQUESTS {
        let Some(more) = streams_on(&api, &api.prefix.join(request)).await else {
            break;
        };
        names.extend(more);
    }
    for name in names {
        let fault = api
            .describe(&name)
            .await
            .ok()
            .and_then(|it| it.intrusion(api.prefix));
        faults.extend(fault.map(|it| format!("{} {it}", name.escape_debug())));
    }
    faults
}

async fn describe_unkept_pings(api: &Api<'_>) -> Vec<String> {
    let subject = Feed::from(Kind::Ping).subjects(api.prefix);
    let unnamed = streams_on(api, &subject).await.into_iter().flatten();
    let mut lines = vec!["pings have none, so they are sent, and not saved".into()];
    lines.extend(unnamed.map(|name| {
        let name = name.escape_debug();
        format!("{name} can miss events of {subject}: name it in dispatch.streams.ping")
    }));
    lines
}

pub(super) fn list(feeds: &[Feed]) -> String {
    Vec::from_iter(feeds.iter().map(Feed::to_string)).join(", ")
}
