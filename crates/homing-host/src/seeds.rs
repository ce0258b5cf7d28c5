//! From the balancers' names to their addresses.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::{io, thread};

/// Names of the form `HOST:PORT`, each with the addresses that it last had.
#[derive(Clone, Debug)]
pub struct SeedNames {
    names: Vec<(String, Vec<SocketAddr>)>,
    is_ipv4: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot resolve {0}: {1}")]
pub struct LookupError(String, io::Error);

impl SeedNames {
    /// A fleet has one IP version, so only addresses of the same one as `inside` are kept.
    pub fn new(names: impl IntoIterator<Item = String>, inside: IpAddr) -> Self {
        Self {
            names: names.into_iter().map(|name| (name, Vec::new())).collect(),
            is_ipv4: inside.is_ipv4(),
        }
    }

    /// Looks all the names up at once. One that fails keeps its addresses.
    pub fn look_up(&mut self) -> Vec<LookupError> {
        let answers: Vec<io::Result<_>> = thread::scope(|scope| {
            let lookups = Vec::from_iter(self.names.iter().map(|(name, _)| {
                thread::Builder::new().spawn_scoped(scope, || name.to_socket_addrs())
            }));
            let answers = lookups
                .into_iter()
                .map(|it| it?.join().expect("a lookup does not panic"));
            answers.collect()
        });
        let mut errors = Vec::new();
        for ((name, known), answer) in self.names.iter_mut().zip(answers) {
            match answer {
                Ok(found) => *known = found.filter(|it| it.is_ipv4() == self.is_ipv4).collect(),
                Err(error) => errors.push(LookupError(name.clone(), error)),
            }
        }
        errors
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.names.iter().flat_map(|(_, known)| known).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_fails_keeps_its_addresses_and_the_other_ip_version_is_left_out() {
        let seed: SocketAddr = "127.0.0.1:4434".parse().unwrap();
        let mut seeds = SeedNames::new([seed.to_string(), "[::1]:4434".into()], seed.ip());
        assert!(seeds.look_up().is_empty());
        seeds.names[0].0 = "no port".into();
        assert_eq!(seeds.look_up().len(), 1);
        assert_eq!(Vec::from_iter(seeds.addresses()), [seed]);
    }
}
