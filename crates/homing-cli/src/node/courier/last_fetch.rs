//! The set of JWT keys that this backend last fetched, in its state directory.
//!
//! A fetch during a cut from the ledger must outlive a restart, or a withdrawn key would return. The file
//! is never put in force. It goes to the ledger with its time, so one from an old disk changes nothing.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use homing_ledger::{Edition, RecordKeySet};

use crate::files::{self, Readers};

pub const FILE: &str = "last-jwt-fetch.json";
/// A disk that hangs delays a withdrawal by no more than this.
const SAVE_LIMIT: Duration = Duration::from_secs(1);

#[derive(serde::Deserialize, serde::Serialize)]
pub struct LastFetch {
    pub url: String,
    /// When it began, by the ledger's clock.
    pub fetched_us: u64,
    pub jwks: String,
}

impl LastFetch {
    pub async fn load(path: &Path) -> Result<Option<Self>> {
        match tokio::fs::read(path).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => {
                let (fetch, digest): (Self, String) = serde_json::from_slice(&file?)?;
                ensure!(digest == fetch.digest()?, "the file is damaged");
                Ok(Some(fetch))
            }
        }
    }

    pub async fn save(&self, path: PathBuf) -> Result<()> {
        let file = serde_json::to_vec(&(self, self.digest()?))?;
        let write = tokio::task::spawn_blocking(move || files::write(&path, file, Readers::Owner));
        tokio::time::timeout(SAVE_LIMIT, write).await??
    }

    /// A damaged set would replace the ledger's sound one, for every backend.
    fn digest(&self) -> Result<String> {
        Ok(hex::encode(
            Edition::of(&serde_json::to_vec(self)?, 0).digest,
        ))
    }

    /// A set with a time still to come is from before the clock was set back, so its order is unknown.
    pub fn to_record<'a>(&'a self, url: &'a str, now_us: u64) -> Option<RecordKeySet<'a>> {
        (self.url == url && self.fetched_us <= now_us).then_some(RecordKeySet {
            url,
            jwks: self.jwks.as_bytes(),
            fetched_us: self.fetched_us,
        })
    }
}
