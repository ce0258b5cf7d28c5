//! Where a client's fleet is, and how to speak to it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use homing_quic::{ClientConfig, TransportConfig};
use rustls::pki_types::{CertificateDer, ServerName};

/// A fleet's address, and the settings for its sessions. A [`ClientConfig`] converts into one.
#[derive(Clone, Debug)]
pub struct Destination {
    pub(super) host: Host,
    pub(super) port: u16,
    /// Where the bridges are, if not at the same host and port.
    pub(super) bridge: Option<(Host, u16)>,
    /// The name in the fleet's certificate. By default it is the address's host.
    pub server_name: ServerName<'static>,
    pub tls: Arc<rustls::ClientConfig>,
    pub transport: Arc<TransportConfig>,
}

#[derive(Clone, Debug)]
pub(super) enum Host {
    Name(Arc<str>),
    Address(SocketAddr),
}

impl Host {
    /// With a port, as HTTP writes it.
    pub fn authority(&self, port: u16) -> String {
        match self {
            Self::Name(name) => format!("{name}:{port}"),
            Self::Address(address) => SocketAddr::new(address.ip(), port).to_string(),
        }
    }

    pub fn is_loopback(&self) -> bool {
        match self {
            Self::Name(name) => name.eq_ignore_ascii_case("localhost"),
            Self::Address(address) => address.ip().is_loopback(),
        }
    }
}

impl Destination {
    /// The fleet at `address`, whose certificate is signed by one of `roots`. The address is a DNS
    /// name or an IP address, with a port: `fleet.example:443`, `192.0.2.1:443`, `[2001:db8::1]:443`.
    pub fn new(
        address: &str,
        roots: impl IntoIterator<Item = CertificateDer<'static>>,
        alpn: &[u8],
    ) -> io::Result<Self> {
        let tls = crate::tls::client_settings(roots, alpn).map_err(io::Error::other)?;
        Self::with_tls(address, Arc::new(tls))
    }

    /// The same, with TLS settings of your own. They must allow TLS 1.3 and name an ALPN protocol.
    pub fn with_tls(address: &str, tls: Arc<rustls::ClientConfig>) -> io::Result<Self> {
        let (host, port, server_name) = parse(address)?;
        Ok(Self {
            host,
            port,
            bridge: None,
            server_name,
            tls,
            transport: Arc::default(),
        })
    }

    /// Where UDP fails, the client connects by TCP to a bridge at the fleet's own host and port.
    /// This names another `HOST:PORT` for that. The name in the certificate stays the fleet's.
    pub fn set_bridge(&mut self, address: &str) -> io::Result<()> {
        let (host, port, _) = parse(address)?;
        self.bridge = Some((host, port));
        Ok(())
    }

    /// The transport's settings. Sessions know the fleet by one address for life, which stands for
    /// whichever address each socket really sends to.
    pub(super) fn nominal_config(&self) -> ClientConfig {
        ClientConfig {
            tls: self.tls.clone(),
            transport: self.transport.clone(),
            server_name: self.server_name.clone(),
            server: match self.host {
                Host::Name(_) => ([0; 4], self.port).into(),
                Host::Address(address) => address,
            },
        }
    }
}

impl From<ClientConfig> for Destination {
    fn from(config: ClientConfig) -> Self {
        Self {
            host: Host::Address(canonical(config.server)),
            port: config.server.port(),
            bridge: None,
            server_name: config.server_name,
            tls: config.tls,
            transport: config.transport,
        }
    }
}

fn parse(address: &str) -> io::Result<(Host, u16, ServerName<'static>)> {
    let parsed = split(address).filter(|(_, port, _)| *port != 0);
    parsed.ok_or_else(|| {
        let message = format!("expected HOST:PORT, such as fleet.example:443, not {address:?}");
        io::Error::new(io::ErrorKind::InvalidInput, message)
    })
}

fn split(address: &str) -> Option<(Host, u16, ServerName<'static>)> {
    if let Ok(address) = address.parse().map(canonical) {
        return Some((Host::Address(address), address.port(), address.ip().into()));
    }
    let (host, port) = address.rsplit_once(':')?;
    let name = ServerName::DnsName(host.to_owned().try_into().ok()?);
    Some((Host::Name(host.into()), port.parse().ok()?, name))
}

/// An IPv4-mapped address as the IPv4 address that it stands for.
pub(super) fn canonical(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_needs_a_host_and_a_port() {
        let is_taken = |address| Destination::new(address, [], b"test").is_ok();
        for good in ["fleet.example:443", "192.0.2.1:1", "[2001:db8::1]:443"] {
            assert!(is_taken(good), "{good}");
        }
        for bad in [
            "",
            ":443",
            "a",
            "a:0",
            "a:65536",
            "::1:443",
            "https://a:443",
            "a b:1",
        ] {
            assert!(!is_taken(bad), "{bad}");
        }
    }
}
