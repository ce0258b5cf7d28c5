//! The table `[services]`: what drivers may open streams to, by name.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::Result;
use homing_courier::Name;
use homing_gateway::TcpGateway;
use serde::Deserialize;

use super::{HostPort, Override};

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Services(BTreeMap<ServiceName, ServiceUrl>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
struct ServiceName(Name);

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
enum ServiceUrl {
    Http(HostPort),
    Proxy(HostPort),
    Tcp(HostPort),
}

impl Services {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The PROXY protocol names `public` as its destination.
    pub fn open(&self, public: SocketAddr) -> Result<BTreeMap<Name, TcpGateway>> {
        let gateway = |to: &HostPort| to.to_string().parse().map(TcpGateway::new);
        let mut gateways = BTreeMap::new();
        for (ServiceName(name), url) in &self.0 {
            let gateway = match url {
                ServiceUrl::Http(to) => gateway(to)?.with_http_headers(),
                ServiceUrl::Proxy(to) => gateway(to)?.with_proxy_protocol(public),
                ServiceUrl::Tcp(to) => gateway(to)?,
            };
            gateways.insert(name.clone(), gateway);
        }
        Ok(gateways)
    }

    /// Reads `NAME=URL` from the command line.
    pub fn parse_one(text: &str) -> Result<Override, String> {
        let (name, url) =
            (text.split_once('=')).ok_or("expected NAME=URL, such as api=http://127.0.0.1:8080")?;
        ServiceName::try_from(name.to_owned())?;
        ServiceUrl::try_from(url.to_owned())?;
        Ok(Override::new("services", name, url))
    }
}

impl TryFrom<String> for ServiceName {
    type Error = String;

    /// Apps may use it as a URL's host, and it must be a plain key of TOML.
    fn try_from(text: String) -> Result<Self, String> {
        let is_plain = text
            .bytes()
            .all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_'));
        let name = text.parse().ok().filter(|_| is_plain);
        name.map(Self).ok_or_else(|| {
            format!("expected a service's name of 1 to 64 small letters, digits, - and _, but found {text:?}")
        })
    }
}

impl TryFrom<String> for ServiceUrl {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.trim_end_matches('/').split_once("://") {
            Some(("http", to)) => to.parse().map(Self::Http),
            Some(("proxy", to)) => to.parse().map(Self::Proxy),
            Some(("tcp", to)) => to.parse().map(Self::Tcp),
            _ => Err(format!(
                "expected http://, proxy:// or tcp:// and then HOST:PORT, but found {text:?}"
            )),
        }
    }
}
