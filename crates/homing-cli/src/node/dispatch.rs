//! A backend's link to NATS: its settings, its metrics, and where it keeps revocations.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use homing_dispatch::{ConnectOptions, Dispatch, Ledger, ServerAddr, Settings};
use percent_encoding::percent_decode_str;

use super::metrics::Metrics;
use crate::config::{self, Config};
use crate::{files, pem};

/// Reads every file that `[dispatch]` names, so that a fault shows now and not at each dial.
pub fn settings(config: &Config, table: &config::Dispatch) -> Result<Settings> {
    let mut options = log_in(config, table)?;
    if table.ca.is_some() || table.certificate.is_some() || table.key.is_some() {
        options = options
            .tls_client_config(tls(config, table)?)
            .require_tls(true);
    }
    // The client logs its URLs, and `log_in` has taken what it needs from them.
    let anonymous = |server: &ServerAddr| {
        let mut url = server.clone().into_inner();
        _ = (url.set_username(""), url.set_password(None));
        ServerAddr::from_url(url)
    };
    Ok(Settings {
        servers: table
            .nats
            .0
            .iter()
            .map(anonymous)
            .collect::<Result<_, _>>()?,
        options,
        prefix: table.prefix.clone(),
    })
}

/// The client is given what was read and checked here, and not the paths to read in its own way.
fn tls(config: &Config, table: &config::Dispatch) -> Result<rustls::ClientConfig> {
    let origin = &config.origin;
    let roots = match &table.ca {
        Some(ca) => pem::roots(&origin.path(ca)).with_context(|| origin.at("dispatch.ca"))?,
        None => pem::system_roots(),
    };
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let tls = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    match (&table.certificate, &table.key) {
        (Some(chain), Some(key)) => {
            let (chain, key) = (origin.path(chain), origin.path(key));
            let chain =
                pem::certificates(&chain).with_context(|| origin.at("dispatch.certificate"))?;
            let key = pem::key(&key).with_context(|| origin.at("dispatch.key"))?;
            let mismatch = || {
                format!(
                    "{}: not the key of dispatch.certificate",
                    origin.at("dispatch.key")
                )
            };
            tls.with_client_auth_cert(chain, key).with_context(mismatch)
        }
        (None, None) => Ok(tls.with_no_client_auth()),
        (Some(_), None) => bail!("{} needs dispatch.key", origin.at("dispatch.certificate")),
        (None, Some(_)) => bail!("{} needs dispatch.certificate", origin.at("dispatch.key")),
    }
}

fn log_in(config: &Config, table: &config::Dispatch) -> Result<ConnectOptions> {
    let secret = |path: &PathBuf| -> Result<String> {
        let file = files::read_secret(&config.origin.path(path))?;
        Ok(str::from_utf8(files::unmarked(&file))?.trim().to_owned())
    };
    let is_token = |url: &ServerAddr| url.username().is_some() && table.password_file.is_none();
    if (table.nats.0.iter()).any(|url| url.password().is_some() || is_token(url)) {
        let fault = || {
            format!(
                "{} holds a secret, which could go in dispatch.password_file",
                config.origin.at("dispatch.nats")
            )
        };
        config
            .origin
            .expect_private("dispatch.nats")
            .with_context(fault)?;
    }
    if let Some(path) = &table.credentials {
        let options = secret(path).and_then(|text| Ok(ConnectOptions::with_credentials(&text)?));
        return options.with_context(|| config.origin.at("dispatch.credentials"));
    }
    let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let with_user = table.nats.0.iter().find(|url| url.username().is_some());
    let user = with_user.and_then(|url| url.username()).map(decode);
    let password = match &table.password_file {
        Some(path) => {
            Some(secret(path).with_context(|| config.origin.at("dispatch.password_file"))?)
        }
        None => with_user.and_then(|url| url.password()).map(decode),
    };
    // As in other NATS clients, either of the two by itself is a token.
    Ok(match (user, password) {
        (Some(user), Some(password)) => ConnectOptions::with_user_and_password(user, password),
        (Some(token), None) | (None, Some(token)) => ConnectOptions::with_token(token),
        (None, None) => ConnectOptions::new(),
    })
}

#[derive(Clone)]
pub struct Revoked(pub homing_courier::PhotoStore);

impl Ledger for Revoked {
    async fn add(&self, name: &str) -> io::Result<()> {
        self.0.mark("revoked", name).await
    }

    async fn names(&self) -> io::Result<Vec<String>> {
        self.0.marks("revoked").await
    }
}

pub fn add_metrics(metrics: &mut Metrics, dispatch: &Dispatch) {
    let stats = dispatch.stats();
    for (name, help, value) in [
        (
            "dispatch_connected",
            "1 while NATS joins this backend to at least half of the backends",
            stats.connected.into(),
        ),
        (
            "dispatch_backends",
            "Backends heard over NATS",
            stats.backends,
        ),
        (
            "dispatch_kept_drivers",
            "Drivers whose place this backend keeps",
            stats.kept_drivers,
        ),
        (
            "dispatch_revocations",
            "Drivers who have ever been revoked",
            stats.revocations,
        ),
        (
            "dispatch_queued_bytes",
            "What waits to be published",
            stats.queued_bytes,
        ),
    ] {
        metrics.gauge(name, help, value);
    }
    metrics.counter(
        "dispatch_roll_calls",
        "Questions put to every backend",
        stats.roll_calls,
    );
    metrics.counters(
        "dispatch_answers",
        "Answers to dispatchers",
        "result",
        stats.answers,
    );
    metrics.counters(
        "dispatch_dropped",
        "Messages dropped for lack of room",
        "kind",
        stats.dropped,
    );
}
