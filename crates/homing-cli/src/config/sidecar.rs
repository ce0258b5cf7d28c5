//! The table `[sidecar]`. A sidecar takes the rest of its settings from `[backend]`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::{Config, values};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sidecar {
    pub ids: PathBuf,
    #[serde(deserialize_with = "values::at_least_a_second")]
    pub idle_timeout: Duration,
}

impl Default for Sidecar {
    fn default() -> Self {
        Self {
            ids: "/run/homing-sidecar".into(),
            // Envoy's, which is the longest default of the servers that are known to work.
            idle_timeout: Duration::from_secs(300),
        }
    }
}

impl Config {
    /// Fails unless a sidecar could give its machine each address that it serves.
    pub fn check_sidecar(&self) -> Result<()> {
        let publics = self.backend.serves.named();
        let is_plain = |it: &SocketAddr| !(it.ip().is_unspecified() || it.ip().is_loopback());
        ensure!(
            !publics.is_empty() && publics.iter().all(is_plain),
            "{}: a sidecar needs each public address of its server, as in --serves 203.0.113.7:443. It cannot be a wildcard, or on loopback.",
            self.origin.at("backend.serves"),
        );
        Ok(())
    }
}
