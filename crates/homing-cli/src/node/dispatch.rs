//! The settings of a backend's link to NATS.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use homing_dispatch::{Access, Login, ServerAddr, Settings};
use rustls::ClientConfig;
use rustls::crypto::aws_lc_rs;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::time::timeout;

use crate::config::{self, Config};
use crate::{files, pem};

const LOG_IN_LIMIT: Duration = Duration::from_secs(10);
/// NATS's default. Pings with their headers, and pages of drivers, are made to fit it.
const LEAST_MAX_PAYLOAD: usize = 1 << 20;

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
            login,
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
            Ok(Ok(LEAST_MAX_PAYLOAD..)) => return None,
            Ok(Ok(bytes)) => {
                return Some(format!(
                    "{server} would refuse large pings, since its max_payload is {bytes}: set that to 1MB or more"
                ));
            }
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no answer".into(),
        };
        Some(format!("cannot log in to {server}: {cause}"))
    });
    Ok(join_all(tries).await.into_iter().flatten().collect())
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

fn log_in(config: &Config, table: &config::Dispatch) -> Result<Login> {
    let secret = |path: &PathBuf| -> Result<String> {
        let file = files::read_secret(&config.origin.path(path))?;
        Ok(str::from_utf8(files::unmarked(&file))?.trim().to_owned())
    };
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
    if let Some(path) = &table.credentials {
        let login = secret(path).and_then(|text| Ok(Login::from_credentials(&text)?));
        return login.with_context(|| config.origin.at("dispatch.credentials"));
    }
    let with_user = table.nats.0.iter().find(|url| url.user.is_some());
    let user = with_user.and_then(|url| url.user.clone());
    let password = match &table.password_file {
        Some(path) => {
            Some(secret(path).with_context(|| config.origin.at("dispatch.password_file"))?)
        }
        None => with_user.and_then(|url| url.password.clone()),
    };
    // As in other NATS clients, either of the two by itself is a token.
    Ok(match (user, password) {
        (Some(user), Some(password)) => Login::Password { user, password },
        (Some(token), None) | (None, Some(token)) => Login::Token(token),
        (None, None) => Login::Anonymous,
    })
}
