//! The courier's part of `homing check`.

use anyhow::{Result, ensure};

use super::{courier_settings, dispatch, warden};
use crate::config::{self, Config};
use crate::operator::NotYet;
use crate::photos;

/// Reads the files that its settings name.
pub fn check_settings(config: &Config) -> Result<()> {
    if let Some(courier) = config.served_courier() {
        courier_settings(config, &courier)?;
    }
    config.services.open(config)?;
    if let Some(table) = &config.dispatch {
        dispatch::settings(config, table)?;
        if let Some(door) = &table.door {
            dispatch::door::tls(config, door, Default::default())?;
        }
    }
    Ok(())
}

/// Tries the servers that they name. It gives the lines of the report, and what may yet come right.
pub async fn check_servers(config: &Config) -> Result<(Vec<String>, Option<NotYet>)> {
    warden::check_gateway_ledger(config).await?;
    let (mut lines, mut lack) = (Vec::new(), None);
    if config.served_courier().is_some_and(|it| !it.discard) {
        let (report, doubt) = photos::check(config).await?;
        lines.extend(report);
        lack = doubt;
    }
    if let Some(table) = config.served_courier().and_then(|it| it.jwt) {
        table.check(config).await?;
        lines.push("JWTs          their keys can be fetched".into());
    }
    if let Some(table) = &config.dispatch {
        lines.push(log_in(config, table).await?);
        lines.extend(streams(config, table).await?);
    }
    Ok((lines, lack))
}

/// A backend can work with some of its servers, so that is not an error.
async fn log_in(config: &Config, table: &config::Dispatch) -> Result<String> {
    let faults = dispatch::try_servers(config, table).await?;
    let fault = format!(
        "{}: {}",
        config.origin.at("dispatch.nats"),
        faults.join("; ")
    );
    ensure!(faults.len() < table.nats.0.len(), fault);
    ensure!(faults.is_empty(), NotYet(fault));
    Ok("dispatch      every server of NATS takes the login".into())
}

async fn streams(config: &Config, table: &config::Dispatch) -> Result<Vec<String>> {
    let nats = dispatch::settings(config, table)?;
    let report = (nats.streams.check(nats.servers, nats.access, &nats.prefix)).await;
    let at = config.origin.at("dispatch.streams");
    let fault = |causes: &[String]| format!("{at}: {}", causes.join("; "));
    ensure!(report.faults.is_empty(), fault(&report.faults));
    ensure!(report.doubts.is_empty(), NotYet(fault(&report.doubts)));
    let lines = report.lines.iter().map(|it| format!("streams       {it}"));
    Ok(lines.collect())
}
