//! The certificate chain and key that a node shows to phones.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use arc_swap::ArcSwapOption;
use homing::quic::TicketKey;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use super::{Metrics, Role};
use crate::config::Config;
use crate::operator::NotYet;
use crate::{host, pem};

#[derive(Clone)]
pub struct Identity {
    pub certified: Arc<CertifiedKey>,
    pub ticket_key: TicketKey,
    /// When the chain expires, in Unix time.
    expiry_s: i64,
    /// The setting that names the chain.
    setting: String,
}

/// Shows whichever identity a node has in force, for a listener that outlasts reloads.
#[derive(Debug, Default)]
pub struct InForce(ArcSwapOption<CertifiedKey>);

impl InForce {
    pub fn set(&self, identity: &Identity) {
        self.0.store(Some(identity.certified.clone()));
    }
}

impl ResolvesServerCert for InForce {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.0.load_full()
    }
}

impl Identity {
    /// The table that names a backend's or a bridge's chain and key, and their paths.
    pub fn files(config: &Config, role: Role) -> Result<(&'static str, [PathBuf; 2])> {
        let (backend, bridge) = (&config.backend, &config.bridge);
        let (table, files) = match (role, &bridge.certificate, &bridge.key) {
            (Role::Bridge, Some(chain), Some(key)) => ("bridge", [chain, key]),
            (Role::Bridge, Some(_), _) | (Role::Bridge, _, Some(_)) => {
                let at = config.origin.at("bridge.certificate");
                bail!("{at} and `bridge.key` must be set together")
            }
            _ => ("backend", [&backend.certificate, &backend.key]),
        };
        Ok((table, files.map(|it| config.origin.path(it))))
    }

    /// `None` if it ends no TLS.
    pub fn of_bridge(config: &Config) -> Result<Option<Self>> {
        let load = || Self::load(config, Role::Bridge);
        config.bridge.tls.then(load).transpose()
    }

    pub fn load(config: &Config, role: Role) -> Result<Self> {
        let (table, [chain_path, key_path]) = Self::files(config, role)?;
        let [setting, key_setting] =
            ["certificate", "key"].map(|it| config.origin.at(&format!("{table}.{it}")));
        let chain = pem::certificates(&chain_path).context(setting.clone())?;
        let expiry_s = pem::expiry_s(&chain).context(setting.clone())?;
        let key = pem::key(&key_path).context(key_setting.clone())?;
        let ticket_key = TicketKey::of(&key);
        let certified = CertifiedKey::from_der(chain, key, &homing::tls::provider())
            .map_err(|error| match error {
                rustls::Error::InconsistentKeys(_) => anyhow!(
                    "{} is not the key of {}",
                    key_path.display(),
                    chain_path.display()
                ),
                other => other.into(),
            })
            .context(key_setting)?;
        Ok(Self {
            certified: certified.into(),
            ticket_key,
            expiry_s,
            setting,
        })
    }

    /// Fails if it is not to replace the one `in_force`, and otherwise logs why phones may refuse it.
    pub fn vet(&self, in_force: Option<&Self>) -> Result<()> {
        let chain = &self.certified.cert;
        if let Some(old) = in_force
            .map(|it| &it.certified.cert)
            .filter(|it| *it != chain)
        {
            self.ensure_acceptable()?;
            pem::ensure_successor(old, chain).context(self.setting.clone())?;
        } else if let Err(error) = self.ensure_acceptable() {
            // With no other chain to keep, the node goes on: its own clock may be what is wrong.
            tracing::error!(cause = format!("{error:#}"), "phones may refuse this node");
        }
        if let Some(NotYet(cause)) = self.doubt() {
            tracing::warn!(cause, "phones may refuse this chain");
        }
        Ok(())
    }

    /// Its dates are judged by this machine's clock.
    fn ensure_acceptable(&self) -> Result<()> {
        pem::ensure_acceptable(&self.certified.cert).context(self.setting.clone())
    }

    /// Why some phones could refuse the chain. Only they know whom they trust, so it may be right.
    pub fn doubt(&self) -> Option<NotYet> {
        let error = pem::ensure_linked(&self.certified.cert).err()?;
        Some(NotYet(format!("{}: {error:#}", self.setting)))
    }

    /// Its line in the report of `homing check`.
    pub fn check(&self) -> Result<String> {
        self.ensure_acceptable()?;
        Ok(format!(
            "certificate   expires in {} days, and is for {}",
            (self.expiry_s - host::unix_time().cast_signed()) / 86_400,
            pem::names(&self.certified.cert)?.join(", ")
        ))
    }

    pub fn add_metrics(&self, metrics: &mut Metrics) {
        let name = "certificate_expiry_timestamp_seconds";
        metrics.gauge(name, "When the TLS chain expires", self.expiry_s);
    }
}
