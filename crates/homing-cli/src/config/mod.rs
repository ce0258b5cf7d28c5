//! The settings in `homing.toml`, as `docs/configuration.md` lists them.

mod bridge;
#[cfg(feature = "courier")]
mod courier;
mod load;
mod nested;
mod resolve;
mod services;
mod sidecar;
mod values;

use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU32};
use std::path::PathBuf;
use std::time::Duration;

use ipnet::IpNet;
use serde::Deserialize;

pub use bridge::Bridge;
#[cfg(feature = "courier")]
pub use courier::{Courier, Dispatch, Door};
pub use load::{ConfigArgs, Origin, Override};
pub use nested::Nested;
pub use services::Services;
pub use values::{HostPort, PortRange, parse_duration};

/// A build without the courier reads neither table, so that its balancers can share any fleet's file.
#[cfg(not(feature = "courier"))]
use toml::{Table as Courier, Table as Dispatch};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub fleet: Fleet,
    #[serde(default)]
    pub node: Node,
    #[serde(default)]
    pub balancer: Balancer,
    #[serde(default)]
    pub backend: Backend,
    #[serde(default)]
    pub bridge: Bridge,
    #[serde(default)]
    pub sidecar: sidecar::Sidecar,
    pub courier: Option<Courier>,
    pub dispatch: Option<Dispatch>,
    pub forward: Option<Forward>,
    pub http3: Option<Http3>,
    #[serde(default)]
    pub services: Services,
    #[serde(default)]
    pub log: Log,
    #[serde(skip)]
    pub origin: Origin,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    #[serde(default = "default_secret")]
    pub secret: PathBuf,
    #[serde(deserialize_with = "values::at_least_one")]
    pub balancers: Vec<HostPort>,
    pub backend_network: IpNet,
    #[serde(default)]
    pub backend_ports: PortRange,
    #[serde(default = "one_day", deserialize_with = "values::at_least_a_second")]
    pub rotate_every: Duration,
    pub quorum: Option<NonZeroU16>,
}

fn default_secret() -> PathBuf {
    "fleet.secret".into()
}

fn one_day() -> Duration {
    Duration::from_secs(24 * 3600)
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Node {
    pub state: Option<PathBuf>,
    pub admin: SocketAddr,
    pub zone: String,
    pub region: String,
}

impl Node {
    pub fn zone(&self) -> Option<homing_fleet::Zone> {
        (!self.zone.is_empty()).then(|| homing_fleet::Zone::named(&self.zone))
    }

    pub fn region(&self) -> Option<homing_fleet::Region> {
        (!self.region.is_empty()).then(|| homing_fleet::Region::named(&self.region))
    }
}

impl Default for Node {
    fn default() -> Self {
        Self {
            state: None,
            admin: ([127, 0, 0, 1], 9464).into(),
            zone: String::new(),
            region: String::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Balancer {
    pub listen: SocketAddr,
    pub known_as: Option<SocketAddr>,
    pub tunnel: Option<SocketAddr>,
    pub threads: Option<NonZeroU16>,
    pub pin: Option<bool>,
    pub xdp: String,
    pub shared: bool,
    pub routes_to: Vec<std::net::IpAddr>,
    #[serde(deserialize_with = "values::some_duration")]
    pub drain: Option<Duration>,
}

impl Default for Balancer {
    fn default() -> Self {
        Self {
            listen: ([0; 16], 443).into(),
            tunnel: None,
            threads: None,
            pin: None,
            known_as: None,
            xdp: "off".into(),
            shared: false,
            routes_to: Vec::new(),
            drain: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Backend {
    pub tunnel: Option<SocketAddr>,
    pub threads: Option<NonZeroU16>,
    pub certificate: PathBuf,
    pub key: PathBuf,
    #[serde(deserialize_with = "values::duration")]
    pub drain: Duration,
    #[serde(deserialize_with = "values::duration")]
    pub drain_limit: Duration,
    #[serde(deserialize_with = "values::lease_term")]
    pub lease_term: Duration,
    pub weight: u16,
    pub max_sessions: NonZeroU32,
    pub memory_mib: NonZeroU32,
    pub always_retry: bool,
    #[serde(deserialize_with = "values::at_most_50_ms")]
    pub gather: Duration,
    pub direct_return: Vec<SocketAddr>,
    pub serves: homing_fleet::Serves,
}

impl Default for Backend {
    fn default() -> Self {
        Self {
            tunnel: None,
            threads: None,
            certificate: "server.pem".into(),
            key: "server.key".into(),
            drain: Duration::from_secs(30),
            drain_limit: Duration::from_secs(120),
            lease_term: Duration::from_secs(300),
            weight: homing_fleet::DEFAULT_WEIGHT,
            max_sessions: const { NonZeroU32::new(1_000_000).unwrap() },
            memory_mib: const { NonZeroU32::new(512).unwrap() },
            always_retry: false,
            gather: Duration::from_millis(6),
            direct_return: Vec::new(),
            serves: Default::default(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Forward {
    pub to: HostPort,
    #[serde(default = "default_client_ca")]
    pub client_ca: PathBuf,
    #[serde(default)]
    pub anonymous: bool,
    #[serde(default)]
    pub proxy_protocol: bool,
    #[serde(default = "yes")]
    pub revocable: bool,
}

fn yes() -> bool {
    true
}

fn default_client_ca() -> PathBuf {
    "ca.pem".into()
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Http3 {
    pub to: HostPort,
    pub key_file: Option<PathBuf>,
    pub probe: Option<String>,
    pub identity: Option<services::Unsigned>,
    #[serde(default = "one_minute", deserialize_with = "values::at_least_a_second")]
    pub timeout: Duration,
    #[serde(default)]
    pub bearer: bool,
    #[serde(default)]
    pub items: bool,
}

impl Http3 {
    pub fn takes_tokens(&self) -> bool {
        self.bearer || self.items
    }
}

fn one_minute() -> Duration {
    Duration::from_secs(60)
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Log {
    #[serde(deserialize_with = "values::level")]
    pub level: tracing::Level,
    pub format: LogFormat,
    pub lines_per_second: NonZeroU32,
    pub qlog: Option<PathBuf>,
    pub tls_keys: Option<PathBuf>,
}

impl Default for Log {
    fn default() -> Self {
        Self {
            level: tracing::Level::INFO,
            format: LogFormat::Json,
            lines_per_second: const { NonZeroU32::new(1000).unwrap() },
            qlog: None,
            tls_keys: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Json,
    Text,
}

#[cfg(test)]
mod tests {
    use super::Backend;

    /// A quiet phone whose NAT has rebound hears of a drain only with its next keep-alive.
    #[test]
    fn the_default_drain_outlasts_a_quiet_phone() {
        let phone = homing::TransportConfig::default();
        let next_session_by = phone.keep_alive.unwrap() + phone.handshake_timeout;
        assert!(Backend::default().drain >= next_session_by);
    }
}
