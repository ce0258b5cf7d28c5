//! The table `[services]`: what drivers may open streams to, by name.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use homing_courier::Name;
use homing_gateway::{HttpGateway, SigningKey, TcpGateway};
use serde::Deserialize;

use super::{Config, HostPort, Override};

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Services(BTreeMap<ServiceName, ServiceUrl>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
struct ServiceName(Name);

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
enum ServiceUrl {
    /// With the file of its signing key.
    Http(HostPort, Option<PathBuf>),
    Proxy(HostPort),
    Tcp(HostPort),
}

impl Services {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn open(&self, config: &Config) -> Result<BTreeMap<Name, TcpGateway>> {
        let gateway = |to: &HostPort| to.to_string().parse().map(TcpGateway::new);
        let mut gateways = BTreeMap::new();
        for (ServiceName(name), url) in &self.0 {
            let gateway = match url {
                ServiceUrl::Http(to, file) => {
                    let key = config
                        .signing_key(&format!("services.{}", name.as_str()), file.as_deref())?;
                    gateway(to)?.with_http_headers().with_signing_key(key)
                }
                ServiceUrl::Proxy(to) => gateway(to)?.with_proxy_protocol(config.balancer.listen),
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

impl Config {
    pub fn http3_gateway(&self) -> Result<Option<HttpGateway>> {
        let Some(http3) = &self.http3 else {
            return Ok(None);
        };
        let key = self.signing_key("http3.key_file", http3.key_file.as_deref())?;
        let gateway = HttpGateway::new(http3.to.to_string().parse()?).with_signing_key(key);
        Ok(Some(gateway.with_response_timeout(http3.timeout)))
    }

    fn signing_key(&self, setting: &str, file: Option<&Path>) -> Result<Option<SigningKey>> {
        let read = |file| -> Result<_> {
            let text = crate::files::read_secret(&self.origin.path(file))?;
            Ok(SigningKey::new(&text)?)
        };
        (file.map(read).transpose()).with_context(|| self.origin.at(setting))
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
            Some(("http", to)) => match to.split_once("?key_file=") {
                Some((to, file)) => Ok(Self::Http(
                    to.trim_end_matches('/').parse()?,
                    Some(file.into()),
                )),
                None => Ok(Self::Http(to.parse()?, None)),
            },
            Some(("proxy", to)) => to.parse().map(Self::Proxy),
            Some(("tcp", to)) => to.parse().map(Self::Tcp),
            _ => Err(format!(
                "expected http://, proxy:// or tcp:// and then HOST:PORT, but found {text:?}"
            )),
        }
    }
}
