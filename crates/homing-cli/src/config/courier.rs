//! The tables `[courier]` and `[dispatch]`.

use std::net::SocketAddr;
use std::path::PathBuf;

use homing_dispatch::ServerAddr;
use serde::Deserialize;

use super::HostPort;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Courier {
    pub token_key: PathBuf,
    pub jwt: Option<crate::node::courier::Jwt>,
    pub photos: PathBuf,
    pub s3: crate::photos::S3,
    pub ledger: Option<crate::photos::LedgerUrl>,
    pub quota_mib: Option<u64>,
    pub daily_quota_mib: Option<u64>,
    pub discard: bool,
    pub load: Option<CourierLoad>,
}

/// Lets phones ask for made-up route updates, for load tests.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CourierLoad {
    pub backend: u32,
    pub hot_factor: f64,
}

impl Default for Courier {
    fn default() -> Self {
        Self {
            jwt: None,
            token_key: "token.key".into(),
            photos: "photos".into(),
            s3: Default::default(),
            ledger: None,
            quota_mib: None,
            daily_quota_mib: None,
            discard: false,
            load: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dispatch {
    pub nats: NatsServers,
    #[serde(default)]
    pub prefix: homing_dispatch::Prefix,
    #[serde(default)]
    pub streams: homing_dispatch::Streams,
    pub credentials: Option<PathBuf>,
    pub password_file: Option<PathBuf>,
    pub ca: Option<PathBuf>,
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
    pub door: Option<Door>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Door {
    pub client_ca: PathBuf,
    pub listen: Option<SocketAddr>,
    pub address: Option<HostPort>,
}

impl Default for Door {
    fn default() -> Self {
        Self {
            client_ca: crate::init::DISPATCHER[0].into(),
            listen: None,
            address: None,
        }
    }
}

/// One or more URLs, as a list or with commas between them.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct NatsServers(pub Vec<ServerAddr>);

impl TryFrom<toml::Value> for NatsServers {
    type Error = &'static str;

    /// The error leaves out the value, which may hold a password.
    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        const FORM: &str = "expected the URLs of NATS servers, such as nats://10.0.2.1:4222 or tls://nats.internal";
        let items = value
            .as_array()
            .map_or(std::slice::from_ref(&value), Vec::as_slice);
        let mut servers = Vec::new();
        for item in items {
            for url in item.as_str().ok_or(FORM)?.split(',') {
                servers.push(url.trim().parse().or(Err(FORM))?);
            }
        }
        (!servers.is_empty()).then_some(Self(servers)).ok_or(FORM)
    }
}
