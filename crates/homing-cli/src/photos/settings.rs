//! From `courier.photos`, `courier.ledger` and `[courier.s3]` to a store.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use anyhow::{Context, Result, bail, ensure};
use homing_store::{Bucket, Credentials, Keys, Ledger, Limits, Location, PhotoStore, Settings};
use serde::Deserialize;

use crate::config::Config;
use crate::files;

/// Stands beside the settings, and names the ledger of a folder that has its own.
pub const ID_FILE: &str = "ledger.id";

/// It may hold a password.
#[derive(Clone, PartialEq, Deserialize)]
pub struct LedgerUrl(String);

impl fmt::Debug for LedgerUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a URL")
    }
}

/// How to reach the bucket that `courier.photos` names.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct S3 {
    endpoint: Option<String>,
    region: Option<String>,
    keys: Option<PathBuf>,
    role: bool,
}

fn location(config: &Config) -> Result<Location> {
    let courier = config.courier.clone().unwrap_or_default();
    let url = courier.photos.to_string_lossy();
    if !url.contains("://") {
        let key = "courier.photos";
        let has_s3 = courier.s3 != S3::default() && !config.origin.is_overridden(key);
        ensure!(
            !has_s3 && !url.to_lowercase().starts_with("s3:"),
            "{}: {url} is a folder, but the settings speak of S3: write s3://BUCKET, or remove [courier.s3]",
            config.origin.at(key)
        );
        return Ok(Location::Folder(config.origin.path(&courier.photos)));
    }
    let required = |value: Option<String>, key| {
        value.with_context(|| format!("{} is not set, and {url} needs it", config.origin.at(key)))
    };
    Ok(Location::Bucket(Bucket {
        url: url.to_string(),
        endpoint: required(courier.s3.endpoint.clone(), "courier.s3.endpoint")?,
        region: required(courier.s3.region.clone(), "courier.s3.region")?,
        credentials: credentials(config, &courier.s3)
            .with_context(|| config.origin.at("courier.s3.keys"))?,
    }))
}

/// The instance's role is used only if something asks for it, since off Amazon its address is anyone's.
fn credentials(config: &Config, s3: &S3) -> Result<Credentials> {
    ensure!(
        !(s3.role && s3.keys.is_some()),
        "it cannot be used with courier.s3.role"
    );
    if let Some(path) = s3.keys.as_ref().map(|keys| config.origin.path(keys)) {
        read_keys(&path)?;
        let read = move || read_keys(&path).map_err(|it| io::Error::other(format!("{it:#}")));
        return Ok(Credentials::Keys(Arc::new(read)));
    }
    let variable = |name| std::env::var(name).ok().filter(|it| !it.is_empty());
    match variable("AWS_ACCESS_KEY_ID") {
        Some(id) if !s3.role => Ok(Credentials::from(Keys {
            id,
            secret: variable("AWS_SECRET_ACCESS_KEY").context("set AWS_SECRET_ACCESS_KEY")?,
            session_token: variable("AWS_SESSION_TOKEN"),
        })),
        _ if s3.role || Credentials::environment_names_a_role() => Ok(Credentials::Role),
        _ => bail!("name a file of keys, or set AWS_ACCESS_KEY_ID or courier.s3.role"),
    }
}

fn read_keys(path: &Path) -> Result<Keys> {
    let file = files::read_secret(path)?;
    let words = str::from_utf8(files::unmarked(&file)).unwrap_or_default();
    let [id, secret, ref token @ ..] = Vec::from_iter(words.split_whitespace())[..] else {
        bail!("{} must hold a key's ID and its secret", path.display());
    };
    ensure!(
        token.len() <= 1,
        "{} must hold a key's ID and its secret, and at most a session token besides",
        path.display()
    );
    Ok(Keys {
        id: id.into(),
        secret: secret.into(),
        session_token: token.first().map(|&it| it.into()),
    })
}

pub fn has_password(urls: &str) -> bool {
    urls.split_whitespace().any(|url| {
        let rest = url.split_once("://").map_or(url, |it| it.1);
        let login = rest.rsplit_once('@').map_or("", |it| it.0);
        login.contains(':') || url.contains("password=")
    })
}

fn ledger(config: &Config, location: &Location) -> Result<Option<Ledger>> {
    let at = config.origin.at("courier.ledger");
    let Some(LedgerUrl(urls)) = config.courier.as_ref().and_then(|it| it.ledger.as_ref()) else {
        ensure!(
            matches!(location, Location::Folder(_)),
            "{at} is not set, and a bucket needs it: give a postgres:// URL"
        );
        return Ok(None);
    };
    if has_password(urls) {
        let fault = || format!("{at} holds a password, which could go in a password_file");
        (config.origin.expect_private("courier.ledger")).with_context(fault)?;
    }
    let location = homing_ledger::Location::postgres(urls).context(at.clone())?;
    if let homing_ledger::Location::Postgres(urls) = &location {
        for file in urls.iter().filter_map(|url| url.password_file()) {
            files::read_secret(file).with_context(|| format!("{at}: password_file"))?;
        }
    }
    Ok(Some(Ledger::new(location)))
}

/// SQLite's locks and log do not reach across machines, and its file would be damaged.
pub fn expect_one_machine(config: &Config) -> Result<()> {
    let network = config.fleet.backend_network;
    let is_local = network.network().is_loopback() && network.broadcast().is_loopback();
    let has_ledger = config
        .courier
        .as_ref()
        .is_some_and(|it| it.ledger.is_some());
    ensure!(
        is_local || has_ledger,
        "{} is not set, and a folder's own ledger serves only backends on loopback, not on {network}: give a postgres:// URL, and run `homing photos create`",
        config.origin.at("courier.ledger")
    );
    Ok(())
}

/// A handle that has touched neither the store nor the ledger. `backend` is 0 for a command.
pub fn store(config: &Config, backend: u64) -> Result<PhotoStore> {
    open(config, backend, Some(config.origin.path(ID_FILE)))
}

/// The same for a command that may be pointed at a folder which is not the fleet's.
pub fn any_store(config: &Config) -> Result<PhotoStore> {
    match config.origin.is_overridden("courier.photos") {
        true => open(config, 0, None),
        false => store(config, 0),
    }
}

fn open(config: &Config, backend: u64, id_file: Option<PathBuf>) -> Result<PhotoStore> {
    let location = location(config)?;
    let settings = Settings {
        ledger: ledger(config, &location)?,
        id_file,
        backend,
    };
    let fault = fault(config, &location);
    PhotoStore::new(location, settings).context(fault)
}

pub fn limits(config: &Config) -> Limits {
    let courier = config.courier.clone().unwrap_or_default();
    let bytes = |mib: u64| mib.saturating_mul(1 << 20);
    Limits {
        stored: courier.quota_mib.map(bytes),
        daily: (courier.daily_quota_mib).map_or(Limits::default().daily, bytes),
    }
}

pub fn fault(config: &Config, location: &Location) -> String {
    let key = config.origin.at("courier.photos");
    format!("{key}: cannot use {location}")
}

/// Names the ledger, with no password.
pub fn ledger_places(store: &PhotoStore) -> String {
    let ledger = store.ledger();
    Vec::from_iter((0..ledger.parts()).map(|part| ledger.place(part))).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_is_seen_wherever_a_url_can_hold_one() {
        assert!(!has_password(
            "postgres://homing@db:5432/a?password_file=/p"
        ));
        assert!(has_password("postgres://db/a postgres://homing:x@db/b"));
        assert!(has_password("postgres://db/a?user=homing&password=x"));
    }
}
