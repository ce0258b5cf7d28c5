//! The addresses that clients of a wildcard socket have sent to. A reply must leave from the same.
//!
//! A machine may own millions, and anyone can send to them all. So when the table is full, the
//! addresses that no session uses give way.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;

/// The least room that is kept beyond the addresses in use.
const SPARE: usize = 4096;

#[derive(Default)]
pub(super) struct Sources {
    /// Indexed by `Route::local`.
    addresses: Vec<IpAddr>,
    names: HashMap<IpAddr, u32>,
    /// The names that new addresses may take.
    free: Vec<u32>,
}

impl Sources {
    /// The `Route::local` of a datagram to `ip`. `in_use` gives those of the sessions.
    pub fn name<I>(&mut self, ip: IpAddr, in_use: impl FnOnce() -> I) -> u32
    where
        I: Iterator<Item = u32>,
    {
        if let Some(&name) = self.names.get(&ip) {
            return name;
        }
        if self.free.is_empty() {
            let in_use: HashSet<_> = in_use().collect();
            self.names.retain(|_, name| in_use.contains(name));
            let len = self.addresses.len().max(2 * in_use.len() + SPARE);
            self.addresses.resize(len, ip);
            (self.free).extend((0..len as u32).filter(|name| !in_use.contains(name)));
        }
        let name = self.free.pop().expect("there is room to spare");
        self.addresses[name as usize] = ip;
        self.names.insert(ip, name);
        name
    }

    pub fn address(&self, name: u32) -> IpAddr {
        self.addresses[name as usize]
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn strangers_neither_fill_the_table_nor_displace_a_sessions_address() {
        let mut sources = Sources::default();
        let ip = |number: u32| IpAddr::from(Ipv4Addr::from_bits(0x7f00_0000 + number));
        let session = sources.name(ip(0), std::iter::empty);
        for number in 1..100_000 {
            let name = sources.name(ip(number), || [session].into_iter());
            assert_eq!(sources.address(name), ip(number));
        }
        assert_eq!(sources.address(session), ip(0));
        assert!(sources.addresses.len() < 2 * SPARE && sources.names.len() < 2 * SPARE);
    }
}
