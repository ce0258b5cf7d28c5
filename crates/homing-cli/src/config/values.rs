//! Values that are checked as they are read, so that a fault is reported with its line.

use std::fmt;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::time::Duration;

use homing_route::{BackendRange, RangeError};
use ipnet::IpNet;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

pub fn at_least_one<'de, D: Deserializer<'de>>(value: D) -> Result<Vec<HostPort>, D::Error> {
    let list = Some(Vec::deserialize(value)?).filter(|list| !list.is_empty());
    list.ok_or_else(|| Error::custom("expected at least one HOST:PORT"))
}

/// An address stands for itself alone.
pub fn networks<'de, D: Deserializer<'de>>(value: D) -> Result<Vec<IpNet>, D::Error> {
    let parse = |text: String| {
        let network = text.parse().or(text.parse::<IpAddr>().map(IpNet::from));
        network.map_err(|_| {
            Error::custom(format!(
                "expected a network, such as 10.0.0.0/24, but found {text:?}"
            ))
        })
    };
    Vec::deserialize(value)?.into_iter().map(parse).collect()
}

/// Reads every duration, in the file and on the command line.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    const LONGEST: Duration = Duration::from_secs(100 * 366 * 86_400);
    let mut units = text.split(|c: char| !c.is_alphabetic());
    if units.any(|unit| unit == "M") {
        return Err(format!(
            "{text:?} is ambiguous, since M may mean minutes or months: write min or months"
        ));
    }
    match humantime_serde::re::humantime::parse_duration(text) {
        Ok(duration) if duration <= LONGEST => Ok(duration),
        Ok(_) => Err(format!("{text:?} is over 100 years")),
        Err(cause) => Err(format!(
            "expected a duration, such as 30s or 10min, but found {text:?}: {cause}"
        )),
    }
}

pub fn duration<'de, D: Deserializer<'de>>(value: D) -> Result<Duration, D::Error> {
    match toml::Value::deserialize(value)? {
        toml::Value::String(text) => parse_duration(&text).map_err(Error::custom),
        other => Err(Error::custom(format!(
            "expected a duration, such as \"30s\" or \"10min\", but found {other}"
        ))),
    }
}

pub fn some_duration<'de, D: Deserializer<'de>>(value: D) -> Result<Option<Duration>, D::Error> {
    duration(value).map(Some)
}

pub fn at_least_a_second<'de, D: Deserializer<'de>>(value: D) -> Result<Duration, D::Error> {
    let duration = some_duration(value)?;
    let duration = duration.filter(|duration| duration.as_secs() >= 1);
    duration.ok_or_else(|| Error::custom("expected a duration of 1s or more"))
}

/// A term must outlast a slow renewal, and end while the ledger still remembers the lapse.
pub fn lease_term<'de, D: Deserializer<'de>>(value: D) -> Result<Duration, D::Error> {
    let allowed = Duration::from_secs(5)..=Duration::from_secs(3600);
    let term = some_duration(value)?.filter(|it| allowed.contains(it));
    term.ok_or_else(|| Error::custom("expected a duration from 5s to 1h"))
}

pub fn at_most_50_ms<'de, D: Deserializer<'de>>(value: D) -> Result<Duration, D::Error> {
    let duration = some_duration(value)?;
    let duration = duration.filter(|duration| *duration <= Duration::from_millis(50));
    duration.ok_or_else(|| Error::custom("expected a duration of 50ms or less"))
}

/// An IP address or a DNS name, with a port.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct HostPort(String);

impl HostPort {
    pub async fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        Ok(tokio::net::lookup_host(&self.0).await?.collect())
    }
}

impl FromStr for HostPort {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_name = |host: &str| {
            !host.is_empty()
                && host
                    .chars()
                    .all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
        };
        match text.rsplit_once(':') {
            Some((host, port))
                if port.parse::<u16>().is_ok_and(|port| port != 0)
                    && (is_name(host) || text.parse::<SocketAddr>().is_ok()) =>
            {
                Ok(Self(text.to_owned()))
            }
            _ => Err(format!(
                "expected HOST:PORT, such as 10.0.0.1:4434, but found {text:?}"
            )),
        }
    }
}

impl TryFrom<String> for HostPort {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<SocketAddr> for HostPort {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Vec<u16>")]
pub struct PortRange {
    pub first: u16,
    pub last: u16,
}

impl PortRange {
    pub fn within(self, network: IpNet) -> Result<BackendRange, RangeError> {
        BackendRange::new(network.addr(), network.prefix_len(), self.first..=self.last)
    }
}

impl Default for PortRange {
    fn default() -> Self {
        Self {
            first: 5000,
            last: 5255,
        }
    }
}

impl TryFrom<Vec<u16>> for PortRange {
    type Error = &'static str;

    fn try_from(ports: Vec<u16>) -> Result<Self, Self::Error> {
        match ports[..] {
            [first, last] if 0 < first && first <= last => Ok(Self { first, last }),
            _ => Err("expected the first port and then the last, such as [5000, 5255]"),
        }
    }
}

pub fn level<'de, D: Deserializer<'de>>(value: D) -> Result<tracing::Level, D::Error> {
    String::deserialize(value)?.parse().map_err(Error::custom)
}
