//! `homing streams`: the JetStream streams that keep a fleet's events.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use homing_dispatch::StreamShape;
use tokio::time::sleep;

use crate::config::{self, Config, ConfigArgs};
use crate::node::courier::dispatch;
use crate::operator::NotYet;
use crate::report;

const MAX_AGE: &str = "3d";
/// A stream forgets an event's ID with the event, and must know it for at least this long.
const LEAST_MAX_AGE: Duration = Duration::from_secs(120);
const RETRY_AFTER: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum StreamsCommand {
    /// Create each stream that is absent, and give the others any subjects that they lack
    Create {
        #[command(flatten)]
        config: ConfigArgs,
        /// Copies of a new stream [default: 3 in a cluster of NATS servers, and otherwise 1]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=5))]
        replicas: Option<u8>,
        /// How long a new stream keeps an event
        #[arg(long, value_name = "TIME", default_value = MAX_AGE, value_parser = config::parse_duration)]
        max_age: Duration,
    },
}

pub async fn run(command: StreamsCommand) -> Result<String> {
    let StreamsCommand::Create {
        config,
        replicas,
        max_age,
    } = command;
    ensure!(max_age >= LEAST_MAX_AGE, "--max-age must be 2m or more");
    create(&config.load()?, StreamShape { replicas, max_age }).await
}

/// For `homing up`, whose fleet may start before NATS does, or as a user who may not create streams.
pub async fn prepare(config: &Config) -> Result<()> {
    let shape = StreamShape {
        replicas: None,
        max_age: config::parse_duration(MAX_AGE).expect("it is a time"),
    };
    match create(config, shape).await {
        Err(error) if error.is::<NotYet>() => {
            report(format_args!("{error:#}"));
            let config = config.clone();
            tokio::spawn(async move {
                while create(&config, shape).await.is_err() {
                    sleep(RETRY_AFTER).await;
                }
            });
            Ok(())
        }
        outcome => outcome.map(drop),
    }
}

async fn create(config: &Config, shape: StreamShape) -> Result<String> {
    let table = (config.dispatch.as_ref()).context("the settings have no [dispatch] table")?;
    let at = |causes: &[String]| {
        format!(
            "{}: {}",
            config.origin.at("dispatch.streams"),
            causes.join("; ")
        )
    };
    dispatch::try_any_server(config, table).await?;
    let nats = dispatch::settings(config, table)?;
    let report = (nats
        .streams
        .create(nats.servers, nats.access, &nats.prefix, shape))
    .await;
    ensure!(report.faults.is_empty(), at(&report.faults));
    ensure!(report.doubts.is_empty(), NotYet(at(&report.doubts)));
    Ok(report.lines.join("\n"))
}
