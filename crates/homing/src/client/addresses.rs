//! Looks the fleet's addresses up on one network.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use super::destination::{Host, canonical};
use super::network::Network;

/// A name with more addresses than this is tried on the first ones of each family.
const MOST_ADDRESSES: usize = 32;

/// A name with IPv4 addresses alone. A NAT64 network's resolver gives it IPv6 ones (RFC 7050).
const IPV4_ONLY: &str = "ipv4only.arpa";
const IPV4_ONLY_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 170);

/// Asks a network for the fleet's addresses. An IPv4 address gains its NAT64 form there, if any.
pub(super) fn look_up(
    network: &dyn Network,
    host: &Host,
    port: u16,
) -> io::Result<Vec<SocketAddr>> {
    let name = match *host {
        Host::Name(ref name) => name,
        Host::Address(address) => {
            let translated = match address.ip() {
                IpAddr::V4(ip) if !ip.is_loopback() => nat64_form(network, ip),
                _ => None,
            };
            let translated = translated.map(|ip| (ip, port).into());
            return Ok([address].into_iter().chain(translated).collect());
        }
    };
    let found = network.resolve(name);
    let fail = |kind, why: &str| io::Error::new(kind, format!("cannot resolve {name}: {why}"));
    match found.map_err(|error| fail(error.kind(), &error.to_string()))? {
        found if found.is_empty() => Err(fail(io::ErrorKind::NotFound, "it has no address")),
        found => Ok(alternate_families(found, port)),
    }
}

/// One family that is routed but broken then costs a single try (RFC 8305 §4). IPv4 leads, because
/// more networks carry it.
fn alternate_families(found: Vec<IpAddr>, port: u16) -> Vec<SocketAddr> {
    let mut ranked: Vec<(usize, SocketAddr)> = Vec::new();
    for address in found.into_iter().map(|ip| canonical((ip, port).into())) {
        let family = ranked
            .iter()
            .filter(|(_, it)| it.is_ipv6() == address.is_ipv6());
        let rank = family.count();
        if rank < MOST_ADDRESSES / 2 && ranked.iter().all(|(_, it)| *it != address) {
            ranked.push((rank, address));
        }
    }
    ranked.sort_by_key(|(rank, address)| (*rank, address.is_ipv6()));
    ranked.into_iter().map(|(_, address)| address).collect()
}

fn nat64_form(network: &dyn Network, ip: Ipv4Addr) -> Option<Ipv6Addr> {
    let samples = network.resolve(IPV4_ONLY).ok()?;
    samples.into_iter().find_map(|sample| match sample {
        IpAddr::V4(_) => None,
        IpAddr::V6(sample) => embed_like(sample, ip),
    })
}

/// Puts `ip` where `sample` holds the well-known address. Its place depends on the length of the
/// network's prefix, and byte 8 is always skipped (RFC 6052 §2.2).
fn embed_like(sample: Ipv6Addr, ip: Ipv4Addr) -> Option<Ipv6Addr> {
    let embed = |start: usize, ip: Ipv4Addr| {
        let mut bytes = sample.octets();
        let places = (start..).filter(|&place| place != 8);
        places.zip(ip.octets()).for_each(|(at, it)| bytes[at] = it);
        Ipv6Addr::from(bytes)
    };
    let mut starts = [12, 8, 7, 6, 5, 4].into_iter();
    let start = starts.find(|&start| embed(start, IPV4_ONLY_ADDRESS) == sample)?;
    Some(embed(start, ip))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse<T: std::str::FromStr<Err: std::fmt::Debug>>(list: &str) -> Vec<T> {
        list.split(' ').map(|it| it.parse().unwrap()).collect()
    }

    /// The right-hand addresses are the examples of RFC 6052 §2.4.
    #[test]
    fn an_ipv4_address_is_translated_under_every_length_of_nat64_prefix() {
        for pair in [
            "2001:db8:c000:aa:: 2001:db8:c000:221::",
            "2001:db8:1c0:0:aa:: 2001:db8:1c0:2:21::",
            "2001:db8:122:c000:0:aa00:: 2001:db8:122:c000:2:2100::",
            "2001:db8:122:3c0:0:aa:: 2001:db8:122:3c0:0:221::",
            "2001:db8:122:344:c0:0:aa00:0 2001:db8:122:344:c0:2:2100:0",
            "64:ff9b::192.0.0.170 64:ff9b::192.0.2.33",
        ] {
            let pair: Vec<Ipv6Addr> = parse(pair);
            assert_eq!(embed_like(pair[0], [192, 0, 2, 33].into()), Some(pair[1]));
        }
        assert_eq!(embed_like(Ipv6Addr::LOCALHOST, Ipv4Addr::LOCALHOST), None);
    }

    #[test]
    fn families_take_turns_and_no_address_is_listed_twice() {
        let found = parse("::1 ::2 ::3 10.0.0.1 ::ffff:10.0.0.1 10.0.0.2");
        let expected: Vec<SocketAddr> = parse("10.0.0.1:1 [::1]:1 10.0.0.2:1 [::2]:1 [::3]:1");
        assert_eq!(alternate_families(found, 1), expected);
    }
}
