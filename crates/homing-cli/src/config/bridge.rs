//! The `[bridge]` table.

use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use ipnet::IpNet;
use serde::Deserialize;

use super::values;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bridge {
    pub listen: SocketAddr,
    pub serves: Option<SocketAddr>,
    pub tunnel: Option<SocketAddr>,
    pub threads: Option<NonZeroU16>,
    pub tls: bool,
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
    #[serde(deserialize_with = "values::networks")]
    pub proxy_protocol_from: Vec<IpNet>,
    #[serde(deserialize_with = "values::networks")]
    pub forwarded_for_from: Vec<IpNet>,
    pub max_phones: NonZeroUsize,
    pub max_web_clients: usize,
    pub web_memory_mib: NonZeroU32,
    #[serde(deserialize_with = "values::at_least_a_second")]
    pub web_timeout: Duration,
    #[serde(deserialize_with = "values::duration")]
    pub drain: Duration,
}

impl Default for Bridge {
    fn default() -> Self {
        Self {
            listen: ([0; 16], 443).into(),
            serves: None,
            tunnel: None,
            threads: None,
            tls: true,
            certificate: None,
            key: None,
            proxy_protocol_from: Vec::new(),
            forwarded_for_from: Vec::new(),
            max_phones: const { NonZeroUsize::new(150_000).unwrap() },
            max_web_clients: 20_000,
            web_memory_mib: const { NonZeroU32::new(1024).unwrap() },
            // Longer than the minute for which common load balancers keep an idle connection.
            web_timeout: Duration::from_secs(75),
            drain: Duration::from_secs(30),
        }
    }
}
