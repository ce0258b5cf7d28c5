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

#[derive(Clone)]
struct Known {
    target: Target,
    /// How often it has failed since it last worked.
    failures: u64,
    /// The number of its latest try among all tries, or 0.
    tried: u64,
    /// It is only announced, and has never answered. A cluster may announce addresses that its clients cannot reach.
    is_hearsay: bool,
}

pub struct Servers {
    /// Those of the settings come first.
    known: Vec<Known>,
    listed: usize,
    tries: u64,
}

impl Servers {
    pub fn new(listed: Vec<ServerAddr>) -> Self {
        let known = |it: ServerAddr| Known {
            target: it.target,
            failures: 0,
            tried: 0,
            is_hearsay: false,
        };
        Self {
            listed: listed.len(),
            tries: 0,
            known: listed.into_iter().map(known).collect(),
        }
    }

    /// One round of tries. Backends spread over the servers that have failed least.
    /// Only one of them is hearsay, so that hidden addresses cannot keep a backend from a server that works.
    /// That is the one tried longest ago, since a count of failures may date from an earlier outage.
    pub fn in_turn(&self) -> Vec<Target> {
        let mut known = self.known.clone();
        fastrand::shuffle(&mut known);
        known.sort_by_key(|it| it.tried);
        let mut has_room = true;
        known.retain(|it| !it.is_hearsay || std::mem::take(&mut has_room));
        fastrand::shuffle(&mut known);
        known.sort_by_key(|it| it.failures);
        known.into_iter().map(|it| it.target).collect()
    }

    /// A server has been left, or could not be reached.
    pub fn note(&mut self, target: &Target, has_worked: bool) {
        self.tries += 1;
        for it in self.known.iter_mut().filter(|it| it.target.is_at(target)) {
            it.failures = if has_worked { 1 } else { it.failures + 1 };
            it.tried = self.tries;
            it.is_hearsay &= !has_worked;
        }
    }

    /// Takes a server's list of its cluster, in place of any earlier one.
    ///
    /// An address in it must show the name of the server that gave it. A name in it is believed
    /// only if it came over TLS. A list from before TLS has lost its names, so one with none erases none.
    pub fn learn(&mut self, urls: &[String], from: &Target, has_tls: bool) {
        if urls.is_empty() {
            return;
        }
        let is_address = |it: &Target| it.host.parse::<IpAddr>().is_ok();
        let urls: Vec<ServerAddr> = urls.iter().filter_map(|it| it.parse().ok()).collect();
        let before = self.known.split_off(self.listed);
        if has_tls && urls.iter().all(|it| is_address(&it.target)) {
            let named = before.iter().filter(|it| !is_address(&it.target));
            self.known.extend(named.cloned());
        }
        for ServerAddr { mut target, .. } in urls {
            target.demands_tls = has_tls;
            target.tls_name = match is_address(&target) {
                true => from.tls_name.clone(),
                false => target.tls_name.filter(|_| has_tls),
            };
            if !self.known.iter().any(|it| it.target.is_at(&target)) {
                let same = before.iter().find(|it| it.target.is_at(&target));
                self.known.push(Known {
                    target,
                    failures: same.map_or(0, |it| it.failures),
                    tried: same.map_or(0, |it| it.tried),
                    is_hearsay: same.is_none_or(|it| it.is_hearsay),
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fail_a_round(servers: &mut Servers) -> Vec<Target> {
        let round = servers.in_turn();
        round.iter().for_each(|it| servers.note(it, false));
        round
    }

    #[test]
    fn announced_addresses_that_never_answer_take_turns_between_tries_of_the_listed_one() {
        let own: ServerAddr = "own".parse().unwrap();
        let mut servers = Servers::new(vec![own.clone()]);
        let urls = Vec::from_iter((1..=5).map(|n| format!("10.0.0.{n}:4222")));
        servers.learn(&urls, &own.target, true);
        let mut tried = Vec::new();
        for _ in &urls {
            let round = fail_a_round(&mut servers);
            assert!(round.len() == 2 && round.contains(&own.target), "{round:?}");
            tried.extend(round.iter().map(Target::to_string));
        }
        assert!(urls.iter().all(|it| tried.contains(it)), "{tried:?}");
    }

    #[test]
    fn failures_in_an_earlier_outage_cost_an_announced_server_no_turn() {
        let own: ServerAddr = "own".parse().unwrap();
        let mut servers = Servers::new(vec![own.clone()]);
        servers.learn(&["old:1".into()], &own.target, false);
        for _ in 0..20 {
            fail_a_round(&mut servers);
        }
        servers.note(&own.target, true);
        servers.learn(&["old:1".into(), "new:1".into()], &own.target, false);
        for host in ["new", "old", "new", "old"] {
            let round = fail_a_round(&mut servers);
            assert!(round.iter().any(|it| it.host == host), "{round:?}");
        }
    }

    #[test]
    fn a_list_from_before_tls_erases_no_name() {
        let own: ServerAddr = "own".parse().unwrap();
        let mut servers = Servers::new(vec![own.clone()]);
        servers.learn(&["other:1".into(), "10.0.0.1:1".into()], &own.target, true);
        servers.learn(&["10.0.0.2:1".into()], &own.target, true);
        let tried = (0..3).flat_map(|_| fail_a_round(&mut servers));
        let hosts = std::collections::BTreeSet::from_iter(tried.map(|it| it.host));
        assert_eq!(Vec::from_iter(hosts), ["10.0.0.2", "other", "own"]);
    }

    #[test]
    fn an_announced_server_is_never_trusted_further_than_the_one_that_announced_it() {
        let urls = ["10.0.0.2:4222".into(), "other:4222".into()];
        for (own, has_tls, names) in [
            ("own", true, vec![Some("own"), Some("other")]),
            ("own", false, vec![Some("own"), None]),
            ("[::1]", true, vec![Some("::1"), Some("other")]),
        ] {
            let own: ServerAddr = own.parse().unwrap();
            let mut servers = Servers::new(vec![own.clone()]);
            servers.learn(&["gone:1".into()], &own.target, has_tls);
            servers.learn(&urls, &own.target, has_tls);
            servers.note(&own.target, true);
            assert_eq!(servers.in_turn().pop().as_ref(), Some(&own.target));
            let mut targets = Vec::from_iter((0..4).flat_map(|_| fail_a_round(&mut servers)));
            targets.retain(|it| *it != own.target);
            targets.sort_by_key(Target::to_string);
            targets.dedup();
            assert!(targets.iter().all(|it| it.demands_tls == has_tls));
            assert_eq!(
                Vec::from_iter(targets.iter().map(|it| it.tls_name.as_deref())),
                names
            );
        }
    }
}
