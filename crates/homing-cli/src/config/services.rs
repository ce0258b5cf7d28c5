//! The table `[services]`: what drivers may open streams to, by name.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use homing_courier::Name;
use homing_gateway::{HttpGateway, Identity, SigningKey, TcpGateway};
use serde::Deserialize;

use super::{Config, HostPort, Http3, Override};

/// How a named service's URL, and the table `[http3]`, each spell the three choices.
const URL_CHOICES: [&str; 3] = ["?key_file=PATH", "?identity=none", "?identity=plain"];
const HTTP3_CHOICES: [&str; 3] = [
    "key_file = \"PATH\"",
    "identity = \"none\"",
    "identity = \"plain\"",
];

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Services(BTreeMap<ServiceName, ServiceUrl>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
struct ServiceName(Name);

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
enum ServiceUrl {
    Http(HostPort, Choice),
    Proxy(HostPort),
    Tcp(HostPort),
}

/// What a service that has no key is told about its callers.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Unsigned {
    None,
    Plain,
}

/// An HTTP service's settings for identity. Only a backend needs them to be whole, so other nodes can share its file.
#[derive(Clone, Debug, Default, PartialEq)]
struct Choice {
    key_file: Option<PathBuf>,
    probe: Option<String>,
    identity: Option<Unsigned>,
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
                ServiceUrl::Http(to, choice) => {
                    let at = || config.origin.at(&format!("services.{}", name.as_str()));
                    gateway(to)?.with_http(choice.open(config, URL_CHOICES).with_context(at)?)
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
        let setting = match http3.key_file {
            Some(_) => "http3.key_file",
            None => "http3.to",
        };
        let identity = Choice::from(http3).open(self, HTTP3_CHOICES);
        ensure!(
            !http3.bearer || http3.identity != Some(Unsigned::None),
            "{}: a service with no identity is not told whom a token names, so give it `key_file` or `identity = \"plain\"`",
            self.origin.at("http3.bearer")
        );
        let gateway = HttpGateway::new(http3.to.to_string().parse()?)
            .with_identity(identity.with_context(|| self.origin.at(setting))?);
        Ok(Some(gateway.with_response_timeout(http3.timeout)))
    }

    /// Chooses no identity for each HTTP service that the command line names without a choice.
    pub fn no_identity_unless_chosen(&self) -> Vec<Override> {
        let is_open = |setting: &str, choice: &Choice| {
            self.origin.is_overridden(setting) && *choice == Choice::default()
        };
        let named = self
            .services
            .0
            .iter()
            .filter_map(|(ServiceName(name), url)| match url {
                ServiceUrl::Http(to, choice)
                    if is_open(&format!("services.{}", name.as_str()), choice) =>
                {
                    Some(Override::new(
                        "services",
                        name.as_str(),
                        format!("http://{to}?identity=none"),
                    ))
                }
                _ => None,
            });
        let http3 = (self.http3.iter()).filter(|it| is_open("http3.to", &Choice::from(*it)));
        named
            .chain(http3.map(|_| Override::new("http3", "identity", "none")))
            .collect()
    }
}

impl Choice {
    /// A path may hold any character, so `probe` comes last and takes the rest.
    fn of_query(query: &str) -> Result<Self, String> {
        let mut choice = Self::default();
        match query.split_once('=') {
            Some(("identity", "none")) => choice.identity = Some(Unsigned::None),
            Some(("identity", "plain")) => choice.identity = Some(Unsigned::Plain),
            Some(("key_file", rest)) => {
                let (file, probe) = rest.split_once("&probe=").unzip();
                choice.key_file = Some(file.unwrap_or(rest).into());
                choice.probe = probe.map(str::to_owned);
            }
            _ => {
                let [key, none, plain] = URL_CHOICES;
                return Err(format!(
                    "expected {key}, {none} or {plain}, but found \"?{query}\""
                ));
            }
        }
        Ok(choice)
    }

    fn open(&self, config: &Config, [key, none, plain]: [&str; 3]) -> Result<Identity> {
        match (&self.key_file, self.identity, &self.probe) {
            (Some(file), None, probe) => {
                let text = crate::files::read_secret(&config.origin.path(file))?;
                let target = probe.as_deref().map(str::parse).transpose()?;
                Ok(Identity::Signed(
                    SigningKey::new(&text)?,
                    target.unwrap_or_default(),
                ))
            }
            (None, Some(Unsigned::None), None) => Ok(Identity::None),
            (None, Some(Unsigned::Plain), None) => Ok(Identity::Plain),
            (None, Some(_), Some(_)) => bail!("`probe` is only for a service that has `{key}`"),
            _ => bail!(
                "choose what this HTTP service is told about its callers, with exactly one of these: \
                `{key}` signs the headers that name them, and the service must check that; \
                `{none}` sends no such headers; \
                `{plain}` sends them unsigned, which is safe only if the service reads every body or closes its connection"
            ),
        }
    }
}

impl From<&Http3> for Choice {
    fn from(http3: &Http3) -> Self {
        Self {
            key_file: http3.key_file.clone(),
            probe: http3.probe.clone(),
            identity: http3.identity,
        }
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
        let (place, query) = text.split_once('?').unzip();
        match (
            place
                .unwrap_or(&text)
                .trim_end_matches('/')
                .split_once("://"),
            query,
        ) {
            (Some(("http", to)), _) => {
                let choice = query.map(Choice::of_query).transpose()?;
                Ok(Self::Http(to.parse()?, choice.unwrap_or_default()))
            }
            (Some(("proxy", to)), None) => to.parse().map(Self::Proxy),
            (Some(("tcp", to)), None) => to.parse().map(Self::Tcp),
            _ => Err(format!(
                "expected http://, proxy:// or tcp:// and then HOST:PORT, but found {text:?}"
            )),
        }
    }
}
