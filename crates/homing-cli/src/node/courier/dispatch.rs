//! The settings of a backend's link to NATS.

pub mod door;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use homing_dispatch::{Access, Login, ServerAddr, Settings};
use rustls::ClientConfig;
use rustls::crypto::aws_lc_rs;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::time::timeout;

use crate::config::{self, Config};
use crate::operator::NotYet;
use crate::{files, pem};

const LOG_IN_LIMIT: Duration = Duration::from_secs(10);

/// Reads every file that `[dispatch]` names, so that a fault shows now and not at each dial.
pub fn settings(config: &Config, table: &config::Dispatch) -> Result<Settings> {
    let (servers, login, tls) = (&table.nats.0, log_in(config, table)?, tls(config, table)?);
    let has_files = table.ca.is_some() || table.certificate.is_some();
    if has_files {
        tls()?;
    }
    Ok(Settings {
        servers: servers.clone(),
        access: Access {
            login: Arc::new(move || Ok(login())),
            demands_tls: has_files || servers.iter().any(ServerAddr::demands_tls),
            tls: Arc::new(move || tls().map_err(|error| io::Error::other(format!("{error:#}")))),
        },
        prefix: table.prefix.clone(),
        streams: table.streams.clone(),
    })
}

/// Logs in to each server, and gives the fault of each that fails or takes too little.
pub async fn try_servers(config: &Config, table: &config::Dispatch) -> Result<Vec<String>> {
    let settings = settings(config, table)?;
    let tries = settings.servers.iter().map(async |server| {
        let cause = match timeout(LOG_IN_LIMIT, settings.access.try_server(server)).await {
            Ok(Ok(fault)) => return fault.map(|it| format!("{server} {it}")),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no answer".into(),
        };
        Some(format!("cannot log in to {server}: {cause}"))
    });
    Ok(join_all(tries).await.into_iter().flatten().collect())
}

/// Fails for now unless some server takes the login.
pub async fn try_any_server(config: &Config, table: &config::Dispatch) -> Result<()> {
    let (settings, mut causes) = (settings(config, table)?, Vec::new());
    for server in &settings.servers {
        match timeout(LOG_IN_LIMIT, settings.access.try_server(server)).await {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error)) => causes.push(format!("cannot log in to {server}: {error}")),
            Err(_) => causes.push(format!("{server} gives no answer")),
        }
    }
    let at = config.origin.at("dispatch.nats");
    bail!(NotYet(format!("{at}: {}", causes.join("; "))))
}

/// Gives a function that reads the files anew at each call.
fn tls(
    config: &Config,
    table: &config::Dispatch,
) -> Result<impl Fn() -> Result<ClientConfig> + use<>> {
    let origin = &config.origin;
    let file = |path: &Option<PathBuf>, key| Some((origin.path(path.as_ref()?), origin.at(key)));
    let ca = file(&table.ca, "dispatch.ca");
    let chain = file(&table.certificate, "dispatch.certificate");
    let identity = match (chain, file(&table.key, "dispatch.key")) {
        (Some((_, at)), None) => bail!("{at} needs dispatch.key"),
        (None, Some((_, at))) => bail!("{at} needs dispatch.certificate"),
        (chain, key) => chain.zip(key),
    };
    Ok(move || {
        let roots = match &ca {
            Some((ca, at)) => pem::roots(ca).with_context(|| at.clone())?,
            None => pem::system_roots(),
        };
        let provider = Arc::new(aws_lc_rs::default_provider());
        let builder = ClientConfig::builder_with_provider(Arc::clone(&provider))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let Some(((chain, chain_at), (key, key_at))) = &identity else {
            return Ok(builder.with_no_client_auth());
        };
        let chain = pem::certificates(chain).with_context(|| chain_at.clone())?;
        let certified = pem::key(key).and_then(|key| {
            CertifiedKey::from_der(chain, key, &provider)
                .context("not the key of dispatch.certificate")
        });
        let certified = SingleCertAndKey::from(certified.with_context(|| key_at.clone())?);
        Ok(builder.with_client_cert_resolver(Arc::new(certified)))
    })
}

/// Gives a function that reads the files anew at each call.
fn log_in(config: &Config, table: &config::Dispatch) -> Result<impl Fn() -> Login + use<>> {
    let is_token = |url: &ServerAddr| url.user.is_some() && table.password_file.is_none();
    if (table.nats.0.iter()).any(|url| url.password.is_some() || is_token(url)) {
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
    let origin = &config.origin;
    let file = |path: &Option<PathBuf>, key| Some((origin.path(path.as_ref()?), origin.at(key)));
    let credentials = file(&table.credentials, "dispatch.credentials");
    let password_file = file(&table.password_file, "dispatch.password_file");
    let with_user = table.nats.0.iter().find(|url| url.user.is_some()).cloned();
    let read = move || {
        if let Some((path, at)) = &credentials {
            let login = secret(path).and_then(|text| Ok(Login::from_credentials(&text)?));
            return login.with_context(|| at.clone());
        }
        let user = with_user.as_ref().and_then(|url| url.user.clone());
        let password = match &password_file {
            Some((path, at)) => Some(secret(path).with_context(|| at.clone())?),
            None => with_user.as_ref().and_then(|url| url.password.clone()),
        };
        // As in other NATS clients, either of the two by itself is a token.
        Ok(match (user, password) {
            (Some(user), Some(password)) => Login::Password { user, password },
            (Some(token), None) | (None, Some(token)) => Login::Token(token),
            (None, None) => Login::Anonymous,
        })
    };
    let last = Mutex::new(read()?);
    Ok(move || {
        let outcome = read();
        let mut last = last.lock().unwrap_or_else(PoisonError::into_inner);
        match outcome {
            Ok(login) => *last = login,
            Err(error) => tracing::warn!("keeping the last login to NATS: {error:#}"),
        }
        last.clone()
    })
}

fn secret(path: &Path) -> Result<String> {
    let file = files::read_secret(path)?;
    Ok(str::from_utf8(files::unmarked(&file))?.trim().to_owned())
}
