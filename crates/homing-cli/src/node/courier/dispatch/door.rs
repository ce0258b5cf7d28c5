//! The settings of a backend's door.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use homing_dispatch::Door;
use rustls::ServerConfig;
use rustls::server::WebPkiClientVerifier;

use crate::config::{self, Config};
use crate::node::Role;
use crate::node::identity::InForce;
use crate::pem;

pub fn open(config: &Config, table: &config::Door, identity: Arc<InForce>) -> Result<Door> {
    tls(config, table, identity.clone())?;
    let tunnel = config.tunnel(Role::Backend)?;
    let listen = table.listen.unwrap_or(tunnel);
    let listener = TcpListener::bind(listen).with_context(|| {
        let at = config.origin.at("dispatch.door.listen");
        format!("{at}: cannot listen on TCP {listen}")
    })?;
    let address = match (&table.address, listener.local_addr()?) {
        (Some(address), _) => address.to_string(),
        (_, own) if own.ip().is_unspecified() => {
            SocketAddr::new(tunnel.ip(), own.port()).to_string()
        }
        (_, own) => own.to_string(),
    };
    tracing::info!(address, "the door is open to dispatchers");
    let (config, table) = (config.clone(), table.clone());
    let tls = move || {
        tls(&config, &table, identity.clone())
            .map_err(|error| io::Error::other(format!("{error:#}")))
    };
    Ok(Door {
        listener,
        address,
        tls: Arc::new(tls),
    })
}

/// The door shows the certificate that phones are shown.
pub fn tls(config: &Config, table: &config::Door, identity: Arc<InForce>) -> Result<ServerConfig> {
    let (origin, provider) = (&config.origin, homing::tls::provider());
    let at = || origin.at("dispatch.door.client_ca");
    let roots = pem::roots(&origin.path(&table.client_ca)).with_context(at)?;
    if let Some(forward) = config.forward.as_ref().filter(|it| !it.anonymous) {
        let of_drivers = pem::roots(&origin.path(&forward.client_ca));
        let of_drivers = of_drivers.with_context(|| origin.at("forward.client_ca"))?;
        ensure!(
            !roots.roots.iter().any(|it| of_drivers.roots.contains(it)),
            "{} shares a root with forward.client_ca, so any driver could push updates",
            at()
        );
    }
    let clients = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
    Ok(ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(clients.build()?)
        .with_cert_resolver(identity))
}
