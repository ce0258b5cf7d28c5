//! The servers that can be dialled: those in the settings, and those that a cluster announces.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use percent_encoding::percent_decode_str;
use url::Url;

const DEFAULT_PORT: u16 = 4222;

/// A `nats://` or `tls://` URL. The first may be left out.
#[derive(Clone, Debug, PartialEq)]
pub struct ServerAddr {
    pub(super) target: Target,
    pub user: Option<String>,
    pub password: Option<String>,
}

impl FromStr for ServerAddr {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let scheme = if text.contains("://") { "" } else { "nats://" };
        let url = Url::parse(&format!("{scheme}{text}")).or(Err(()))?;
        let host = url
            .host_str()
            .filter(|_| matches!(url.scheme(), "nats" | "tls"));
        let host = host.ok_or(())?.trim_matches(['[', ']']);
        let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        Ok(Self {
            target: Target {
                host: host.into(),
                port: url.port().unwrap_or(DEFAULT_PORT),
                demands_tls: url.scheme() == "tls",
                tls_name: Some(host.into()),
            },
            user: Some(url.username()).filter(|it| !it.is_empty()).map(decode),
            password: url.password().map(decode),
        })
    }
}

impl ServerAddr {
    pub fn demands_tls(&self) -> bool {
        self.target.demands_tls
    }
}

/// It leaves out the login.
impl fmt::Display for ServerAddr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.target.fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    pub host: String,
    pub port: u16,
    pub demands_tls: bool,
    /// What its certificate must be for. With none, it cannot be trusted over TLS.
    pub tls_name: Option<String>,
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

impl Target {
    fn is_at(&self, other: &Self) -> bool {
        (&self.host, self.port) == (&other.host, other.port)
    }
}

pub struct Servers {
    /// Each with how often it has failed since it last worked. Those of the settings come first.
    known: Vec<(Target, u64)>,
    listed: usize,
}

impl Servers {
    pub fn new(listed: Vec<ServerAddr>) -> Self {
        Self {
            listed: listed.len(),
            known: listed.into_iter().map(|it| (it.target, 0)).collect(),
        }
    }

    /// One round of tries. Backends spread over the servers that have failed least.
    pub fn in_turn(&self) -> Vec<Target> {
        let mut known = self.known.clone();
        known.retain(|(it, _)| it.tls_name.is_some() || !it.demands_tls);
        fastrand::shuffle(&mut known);
        known.sort_by_key(|it| it.1);
        known.into_iter().map(|it| it.0).collect()
    }

    /// A server has been left, or could not be reached.
    pub fn note(&mut self, target: &Target, has_worked: bool) {
        for (_, failures) in self.known.iter_mut().filter(|it| it.0.is_at(target)) {
            *failures = if has_worked { 1 } else { *failures + 1 };
        }
    }

    /// Takes a server's list of its cluster, in place of any earlier one.
    ///
    /// An address in it must show the name of the server that gave it. A name in it is believed
    /// only if it came over TLS.
    pub fn learn(&mut self, urls: &[String], from: &Target, has_tls: bool) {
        if urls.is_empty() {
            return;
        }
        let is_address = |host: &String| host.parse::<IpAddr>().is_ok();
        let before = self.known.split_off(self.listed);
        for ServerAddr { mut target, .. } in urls.iter().filter_map(|it| it.parse().ok()) {
            target.demands_tls = has_tls;
            target.tls_name = match is_address(&target.host) {
                true => from.tls_name.clone().filter(|it| !is_address(it)),
                false => target.tls_name.filter(|_| has_tls),
            };
            if !self.known.iter().any(|it| it.0.is_at(&target)) {
                let same = before.iter().find(|it| it.0.is_at(&target));
                self.known.push((target, same.map_or(0, |it| it.1)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_announced_server_is_never_trusted_further_than_the_one_that_announced_it() {
        let urls = ["10.0.0.2:4222".into(), "other:4222".into()];
        for (own, has_tls, names) in [
            ("own", true, vec![Some("own"), Some("other")]),
            ("own", false, vec![Some("own"), None]),
            ("[::1]", true, vec![Some("other")]),
        ] {
            let own: ServerAddr = own.parse().unwrap();
            let mut servers = Servers::new(vec![own.clone()]);
            servers.learn(&["gone:1".into()], &own.target, has_tls);
            servers.learn(&urls, &own.target, has_tls);
            servers.note(&own.target, true);
            let mut targets = servers.in_turn();
            assert_eq!(targets.pop(), Some(own.target));
            targets.sort_by_key(Target::to_string);
            assert!(targets.iter().all(|it| it.demands_tls == has_tls));
            assert_eq!(
                Vec::from_iter(targets.iter().map(|it| it.tls_name.as_deref())),
                names
            );
        }
    }
}
