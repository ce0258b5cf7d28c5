//! A backend's link to NATS: its settings, its metrics, and where it keeps revocations.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use homing_dispatch::{ConnectOptions, Dispatch, Ledger, ServerAddr, Settings};
use percent_encoding::percent_decode_str;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use tokio::time::timeout;

use super::metrics::Metrics;
use crate::config::{self, Config};
use crate::{files, pem};

const LOG_IN_LIMIT: Duration = Duration::from_secs(10);

/// Reads every file that `[dispatch]` names, so that a fault shows now and not at each dial.
pub fn settings(config: &Config, table: &config::Dispatch) -> Result<Settings> {
    let options = with_tls(log_in(config, table)?, config, table)?;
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

/// Logs in to each server, and gives the fault of each that fails.
pub async fn try_servers(config: &Config, table: &config::Dispatch) -> Result<Vec<String>> {
    let mut tries = Vec::new();
    for server in settings(config, table)?.servers {
        let options = settings(config, table)?.options;
        tries.push(async move {
            let name = format!("{}:{}", server.host(), server.port());
            let cause = match timeout(LOG_IN_LIMIT, options.connect(server)).await {
                Ok(outcome) => outcome.err()?.to_string(),
                Err(_) => "no answer".into(),
            };
            Some(format!("cannot log in to {name}: {cause}"))
        });
    }
    Ok(join_all(tries).await.into_iter().flatten().collect())
}

/// The client reads the files at each dial, so a renewed certificate needs no restart.
fn with_tls(
    mut options: ConnectOptions,
    config: &Config,
    table: &config::Dispatch,
) -> Result<ConnectOptions> {
    let origin = &config.origin;
    if let Some(ca) = &table.ca {
        let ca = origin.path(ca);
        pem::roots(&ca)
            .and_then(|_| plain_certificates(&ca))
            .with_context(|| origin.at("dispatch.ca"))?;
        options = options.add_root_certificates(ca).require_tls(true);
    }
    match (&table.certificate, &table.key) {
        (Some(chain), Some(key)) => {
            let (chain, key) = (origin.path(chain), origin.path(key));
            let certificates =
                plain_certificates(&chain).with_context(|| origin.at("dispatch.certificate"))?;
            let check_key = || {
                let private = pem::key(&key)?;
                ensure_plain(&key, PrivateKeyDer::from_pem_file(&key).is_ok())?;
                CertifiedKey::from_der(certificates, private, &homing::tls::provider())
                    .context("not the key of dispatch.certificate")
            };
            check_key().with_context(|| origin.at("dispatch.key"))?;
            Ok(options.add_client_certificate(chain, key).require_tls(true))
        }
        (None, None) => Ok(options),
        (Some(_), None) => bail!("{} needs dispatch.key", origin.at("dispatch.certificate")),
        (None, Some(_)) => bail!("{} needs dispatch.certificate", origin.at("dispatch.key")),
    }
}

/// Fails if the client, which forgives less than [`pem`] does, would skip a certificate.
fn plain_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let all = pem::certificates(path)?;
    let seen = CertificateDer::pem_file_iter(path)?.flatten().count();
    ensure_plain(path, seen == all.len()).map(|()| all)
}

fn ensure_plain(path: &Path, is_plain: bool) -> Result<()> {
    ensure!(
        is_plain,
        "the NATS client cannot read {}: save it with no byte order mark, and with each BEGIN at the start of a line",
        path.display()
    );
    Ok(())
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
