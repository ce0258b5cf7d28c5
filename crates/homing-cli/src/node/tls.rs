//! A backend's TLS settings.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use homing::quic::last_resort;
use rustls::server::WebPkiClientVerifier;

use super::issuers::Issuers;
use super::{Identity, Role, applications};
use crate::config::Config;
use crate::{files, pem};

pub struct Tls {
    pub server: rustls::ServerConfig,
    pub identity: Identity,
    /// A resumed session skips client authentication, so a ticket is tied to these roots and their use.
    pub client_roots: Vec<u8>,
    pub issuers: Issuers,
}

impl Tls {
    pub fn load(config: &Config) -> Result<Self> {
        let origin = &config.origin;
        let identity = Identity::load(config, Role::Backend)?;
        let protocols = applications::protocols(config);

        let (mut clients, mut client_roots) = (WebPkiClientVerifier::no_client_auth(), Vec::new());
        let mut issuers = Issuers::default();
        if let Some(forward) = config.forward.as_ref().filter(|forward| !forward.anonymous) {
            let path = origin.path(&forward.client_ca);
            let roots = pem::roots(&path).with_context(|| origin.at("forward.client_ca"))?;
            issuers = Issuers::load(&path).with_context(|| origin.at("forward.client_ca"))?;
            let verifier =
                WebPkiClientVerifier::builder_with_provider(roots.into(), homing::tls::provider());
            // Other applications' clients have no certificate. `Applications::offers` checks for one.
            clients = if protocols.len() > 1 {
                verifier.allow_unauthenticated()
            } else {
                verifier
            }
            .build()?;
            // The prefix keeps out tickets of an older backend, which stand for certificates.
            client_roots = [&b"anonymous tickets\n"[..], &files::read(&path)?].concat();
        }

        let provider = last_resort::provider(homing::quic::provider());
        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(clients)
            .with_cert_resolver(last_resort::resolver(identity.certified.clone()));
        server.alpn_protocols = protocols.into_iter().map(Vec::from).collect();
        server.send_tls13_tickets = 1;
        Ok(Self {
            server,
            identity,
            client_roots,
            issuers,
        })
    }

    pub fn log_keys_to(&mut self, path: &Path) -> Result<()> {
        let file = File::options()
            .create(true)
            .append(true)
            .mode(0o600)
            .open(path);
        self.server.key_log = Arc::new(KeyLog(
            file.with_context(|| format!("cannot write {}", path.display()))?,
        ));
        tracing::warn!(path = %path.display(), "logging TLS keys: whoever reads them can decrypt every new session");
        Ok(())
    }
}

/// rustls's own takes its path only from the environment, and lets other users read the file.
#[derive(Debug)]
struct KeyLog(File);

impl rustls::KeyLog for KeyLog {
    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        // One write for each line, so that workers and processes can share the file.
        let line = format!(
            "{label} {} {}\n",
            hex::encode(client_random),
            hex::encode(secret)
        );
        if let Err(error) = (&self.0).write_all(line.as_bytes()) {
            tracing::warn!(%error, "cannot write the TLS key log");
        }
    }
}
