//! `homing keys`: rotating the ID key and replacing the fleet secret in an order that cannot go wrong.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use homing_fleet::admin::{Request, Response};
use homing_fleet::replacement::{Addresses, Replacement};
use homing_fleet::{Secrets, State};
use serde::Serialize;

use super::NotYet;
use super::census::Census;
use super::link::Link;
use crate::config::{Config, Nested};
use crate::files;

const SPREAD_LIMIT: Duration = Duration::from_secs(5);
const NEXT_STEP: &str = "Install that file on every node and send each SIGHUP";

pub type KeysArgs = Nested<KeysCommand>;

#[derive(clap::Subcommand)]
pub enum KeysCommand {
    /// Show the key epoch, and how far a change of secret has got
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Move the fleet to the next ID key. Exits with 1 if that has to wait.
    Rotate,
    /// Replace the fleet secret, step 1: add a new secret to its file
    NewSecret,
    /// Replace the fleet secret, step 2: put the new secret in use. Exits with 1 while a node lacks it.
    UseSecret,
    /// Replace the fleet secret, step 3: remove the old secret from the file. Exits with 1 while a node needs it.
    RetireSecret,
    #[cfg(feature = "courier")]
    #[command(flatten)]
    Signers(super::signers::Command),
}

pub async fn run(args: KeysArgs) -> Result<String> {
    let config = args.config.load()?;
    match args.command {
        KeysCommand::Status { json } => {
            let status = KeyStatus::gather(&Link::open(&config).await?).await?;
            let text = match json {
                true => serde_json::to_string_pretty(&status)?,
                false => status.summary(),
            };
            if !status.gaps.is_empty() {
                crate::print(text)?;
                bail!(NotYet(status.gaps.join("\n  ")));
            }
            Ok(text)
        }
        KeysCommand::Rotate => rotate(&Link::open(&config).await?).await,
        #[cfg(feature = "courier")]
        KeysCommand::Signers(command) => super::signers::run(&config, command).await,
        KeysCommand::NewSecret => {
            let secrets = config.secrets()?.with_new(crate::host::random());
            let secrets = secrets.context(
                "the file holds two secrets already: `homing keys status` says what comes next",
            )?;
            let written = write(&config, &secrets)?;
            Ok(format!(
                "{written}\n{NEXT_STEP}, then run `homing keys use-secret`."
            ))
        }
        KeysCommand::UseSecret => {
            let next = config.secrets()?.using_new();
            let next = next.context("the file holds no secret that is yet to be used: `homing keys new-secret` comes first, and `homing keys retire-secret` last")?;
            let written = advance(&config, &next, "the new secret is not used yet").await?;
            Ok(format!(
                "{written}\n{NEXT_STEP}, then run `homing keys retire-secret`."
            ))
        }
        KeysCommand::RetireSecret => {
            let next = config.secrets()?.without_old();
            let next = next.context("the file uses no new secret: `homing keys new-secret` comes first, and then `homing keys use-secret`")?;
            let written = advance(&config, &next, "the old secret stays for now").await?;
            Ok(format!("{written}\n{NEXT_STEP}."))
        }
    }
}

/// Writes the file of the next stage, if every node has reached the present one.
async fn advance(config: &Config, next: &Secrets, refusal: &str) -> Result<String> {
    let link = Link::open(config).await?;
    if let Some(reason) = KeyStatus::gather(&link).await?.next_stage_waits {
        bail!(NotYet(format!("{refusal}: {reason}")));
    }
    write(config, next)
}

async fn rotate(link: &Link) -> Result<String> {
    match link
        .ask(Request::Rotate {
            from: link.balancer.report.epoch,
        })
        .await?
    {
        Response::Rotated { epoch } => {
            let spread = tokio::time::timeout(SPREAD_LIMIT, spread(link, epoch)).await;
            spread.with_context(|| {
                format!(
                    "no other node has taken epoch {epoch} from {}",
                    link.balancer.address
                )
            })??;
            Ok(format!("the fleet is moving to epoch {epoch}"))
        }
        Response::Waiting(reason) => bail!(NotYet(format!("the key was not rotated: {reason}"))),
        other => bail!(
            "{} gave an unexpected answer: {other:?}",
            link.balancer.address
        ),
    }
}

/// Waits until a second node has the epoch, since it would be lost with the first one's disk.
async fn spread(link: &Link, epoch: u32) -> Result<()> {
    loop {
        let mut others = link.nodes_of(link.balancer.address).await?;
        others.retain(|node| node.address != link.balancer.address);
        if others.is_empty() || others.iter().any(|node| node.report.epoch >= epoch) {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn write(config: &Config, secrets: &Secrets) -> Result<String> {
    let path = config.origin.path(&config.fleet.secret);
    files::rewrite(&path, secrets.to_file())?;
    Ok(format!(
        "{} now holds {}.",
        path.display(),
        fingerprints(secrets).join(" and ")
    ))
}

fn fingerprints(secrets: &Secrets) -> Vec<String> {
    secrets
        .fingerprints()
        .map(|print| print.to_string())
        .collect()
}

#[derive(Serialize)]
struct KeyStatus {
    epoch: u32,
    epoch_age_s: u32,
    /// The oldest epoch whose IDs a session still holds.
    oldest_epoch_in_use: Option<u32>,
    /// Nodes that have not reported the current epoch.
    behind: Vec<SocketAddr>,
    rotation_waits: Option<String>,
    /// Fingerprints of the secrets in this machine's file, the older first.
    secrets: Vec<String>,
    lack_newest_secret: Vec<SocketAddr>,
    need_old_secret: Vec<SocketAddr>,
    /// Nodes that accept a secret which this machine's file lacks.
    hold_another_secret: Vec<SocketAddr>,
    /// The command that begins the next stage of a replacement, and why it would refuse now.
    next_stage: Option<&'static str>,
    next_stage_waits: Option<String>,
    retirement_waits: Option<String>,
    balancer_state: &'static str,
    #[serde(skip)]
    gaps: Vec<String>,
}

impl KeyStatus {
    async fn gather(link: &Link) -> Result<Self> {
        let Census { nodes, gaps, .. } = Census::take(link).await?;
        let report = link.balancer.report;
        let behind = (nodes.iter())
            .filter(|it| it.report.state != State::Stopped && it.report.epoch < report.epoch);
        let replacement = Replacement::new(&link.secrets, link.balancer, &nodes);
        let (is_first, is_second) = (
            link.secrets.using_new().is_some(),
            link.secrets.without_old().is_some(),
        );
        let waits = replacement
            .waits()
            .or(gaps.first().cloned())
            .filter(|_| is_first || is_second);
        Ok(Self {
            epoch: report.epoch,
            epoch_age_s: link.balancer.epoch_age_secs,
            oldest_epoch_in_use: report.oldest_epoch,
            behind: behind.map(|node| node.address).collect(),
            rotation_waits: link.balancer.rotation_waits.map(|wait| wait.to_string()),
            secrets: fingerprints(&link.secrets),
            next_stage: (is_first.then_some("use-secret")).or(is_second.then_some("retire-secret")),
            retirement_waits: (waits.clone())
                .or(is_first.then(|| "the new secret is not in use yet".into())),
            next_stage_waits: waits,
            lack_newest_secret: replacement.lack_newest,
            need_old_secret: replacement.need_old,
            hold_another_secret: replacement.hold_another,
            gaps,
            balancer_state: report.state.name(),
        })
    }

    fn summary(&self) -> String {
        let age = humantime_serde::re::humantime::format_duration(Duration::from_secs(
            self.epoch_age_s.into(),
        ));
        let mut lines = vec![format!("epoch          {}, for {age}", self.epoch)];
        lines.extend(
            self.oldest_epoch_in_use
                .map(|epoch| format!("oldest in use  {epoch}")),
        );
        if !self.behind.is_empty() {
            lines.push(format!("behind         {}", Addresses(&self.behind)));
        }
        lines.push(match &self.rotation_waits {
            Some(reason) => format!("next rotation  would wait: {reason}"),
            None => "next rotation  is safe now".into(),
        });
        lines.push(format!(
            "secret         {}",
            self.secrets.join(", being replaced by ")
        ));
        if !self.hold_another_secret.is_empty() {
            lines.push(format!(
                "another secret is accepted by {}: install the latest file there and here, and send SIGHUP",
                Addresses(&self.hold_another_secret)
            ));
        }
        match (self.next_stage, &self.next_stage_waits) {
            (None, _) if self.lack_newest_secret.is_empty() => {}
            (None, _) => lines.push(format!(
                "not held by    {}",
                Addresses(&self.lack_newest_secret)
            )),
            (Some(command), Some(reason)) => lines.push(format!(
                "next stage     `homing keys {command}` would wait: {reason}"
            )),
            (Some(command), None) => lines.push(format!(
                "next stage     can begin: run `homing keys {command}`"
            )),
        }
        lines.join("\n")
    }
}
