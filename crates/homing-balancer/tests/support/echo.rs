//! A real backend that echoes every stream, and clients for it.

use std::net::SocketAddr;
use std::num::NonZeroU16;

use homing::{Client, FleetConfig, Server, Session};
use homing_fleet::WorkerConfig;
use rustls::pki_types::CertificateDer;

const ALPN: &[u8] = b"echo";

pub struct EchoBackend {
    pub server: Server,
    root: CertificateDer<'static>,
}

impl EchoBackend {
    pub fn start(worker: WorkerConfig, workers: u16, direct_return: Vec<SocketAddr>) -> Self {
        Self::with_secrets(super::secrets(), worker, workers, direct_return)
    }

    pub fn with_secrets(
        secrets: homing_fleet::Secrets,
        worker: WorkerConfig,
        workers: u16,
        direct_return: Vec<SocketAddr>,
    ) -> Self {
        let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let root = identity.cert.der().clone();
        let tls = homing::tls::server_config(vec![root.clone()], identity.signing_key.into(), ALPN)
            .unwrap();
        let workers = NonZeroU16::new(workers).unwrap();
        let fleet = FleetConfig {
            workers,
            direct_return,
            ..FleetConfig::new(worker, secrets)
        };
        Self {
            server: Server::join(fleet, tls, echo).unwrap(),
            root,
        }
    }

    /// Call within a tokio runtime.
    pub fn client(&self, public: SocketAddr) -> Client {
        let config = homing::tls::client_config(public, "localhost", [self.root.clone()], ALPN);
        Client::new(config.unwrap()).unwrap()
    }
}

async fn echo(session: Session) {
    while let Ok((mut send, mut recv)) = session.accept_bi().await {
        tokio::spawn(async move { tokio::io::copy(&mut recv, &mut send).await });
    }
}
