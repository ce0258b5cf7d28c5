//! From `courier.photos` and `[courier.s3]` to a store.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use homing_store::{Bucket, Credentials, Location, PhotoStore};
use serde::Deserialize;

use crate::config::Config;
use crate::files;

/// The units in `deploy/` name their state directories only on their command lines.
const UNITS_SETTINGS: &str = "/etc/homing";
const UNITS_STATE: &str = "/var/lib/homing";

/// How to reach the bucket that `courier.photos` names.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct S3 {
    endpoint: Option<String>,
    region: Option<String>,
    keys: Option<PathBuf>,
}

pub fn location(config: &Config) -> Result<Location> {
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
        endpoint: required(courier.s3.endpoint, "courier.s3.endpoint")?,
        region: required(courier.s3.region, "courier.s3.region")?,
        credentials: credentials(config, courier.s3.keys)
            .with_context(|| config.origin.at("courier.s3.keys"))?,
    }))
}

fn credentials(config: &Config, keys: Option<PathBuf>) -> Result<Credentials> {
    let Some(path) = keys.map(|keys| config.origin.path(keys)) else {
        let variable = |name| {
            std::env::var(name).with_context(|| format!("name a file of keys, or set {name}"))
        };
        return Ok(Credentials {
            key_id: variable("AWS_ACCESS_KEY_ID")?,
            secret: variable("AWS_SECRET_ACCESS_KEY")?,
        });
    };
    let file = files::read_secret(&path)?;
    let words = str::from_utf8(files::unmarked(&file)).unwrap_or_default();
    let [key_id, secret] = Vec::from_iter(words.split_whitespace())[..] else {
        bail!("{} must hold a key's ID and its secret", path.display());
    };
    Ok(Credentials {
        key_id: key_id.into(),
        secret: secret.into(),
    })
}

/// The store that the settings name, which must exist.
pub async fn connect(config: &Config) -> Result<PhotoStore> {
    let location = location(config)?;
    let fault = fault(config, &location);
    PhotoStore::connect(location).await.context(fault)
}

pub async fn create(config: &Config) -> Result<PhotoStore> {
    Ok(create_dated(config).await?.0)
}

/// Also says when a backend had last used the store.
pub async fn create_dated(config: &Config) -> Result<(PhotoStore, Option<SystemTime>)> {
    let location = location(config)?;
    let fault = fault(config, &location);
    PhotoStore::create_dated(location).await.context(fault)
}

/// The state directories here whose backends remember a store.
pub fn memories(config: &Config) -> Result<Vec<PathBuf>> {
    let mut dirs = Vec::from_iter(config.node.state.iter().map(|it| config.origin.path(it)));
    let fault = |path: &Path| format!("cannot read {}", path.display());
    for parent in state_parents(&config.origin.path("")) {
        if !parent.try_exists().with_context(|| fault(&parent))? {
            continue;
        }
        for entry in std::fs::read_dir(&parent).with_context(|| fault(&parent))? {
            dirs.push(entry.with_context(|| fault(&parent))?.path());
        }
    }
    let mut memories = Vec::new();
    for dir in dirs.into_iter().filter(|it| it.is_dir()) {
        for file in PhotoStore::MEMORY_FILES.map(|it| dir.join(it)) {
            if file.try_exists().with_context(|| fault(&dir))? {
                memories.push(dir);
                break;
            }
        }
    }
    Ok(memories)
}

/// Where nodes keep their state directories, if their settings are in this folder.
fn state_parents(settings: &Path) -> Vec<PathBuf> {
    let real = |path: &Path| path.join(".").canonicalize().unwrap_or(path.into());
    let of_units = real(settings) == real(Path::new(UNITS_SETTINGS));
    let units = of_units.then(|| UNITS_STATE.into());
    [settings.join("state")].into_iter().chain(units).collect()
}

pub fn fault(config: &Config, location: &Location) -> String {
    let key = config.origin.at("courier.photos");
    format!("{key}: cannot use {location}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_state_of_the_shipped_unit_is_looked_at_for_its_settings_only() {
        let unit = include_str!("../../../../deploy/homing-backend.service");
        let folder_after = |word| {
            let path = unit.split_once(word).unwrap().1.split_whitespace().next();
            Path::new(path.unwrap()).parent().unwrap().to_owned()
        };
        let state = folder_after("--state ");
        assert!(state_parents(&folder_after("HOMING_CONFIG=")).contains(&state));
        assert!(!state_parents(Path::new("/srv/other")).contains(&state));
    }
}
