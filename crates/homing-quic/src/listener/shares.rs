//! Keeps one address from taking all of a worker's lobby, handshakes or sessions, or of a
//! bridge's connections.
//!
//! A carrier's NAT puts thousands of phones behind one address, so there is no fixed limit. An
//! address may hold a multiple of what is still free (Choudhury and Hahne's dynamic threshold), which
//! binds only when the worker is nearly full and always leaves room for a newcomer. Only proven
//! addresses are counted, or a forger could spend a victim's share.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

/// One address alone gets four fifths.
const TIMES_FREE: usize = 4;

/// An IPv4 address, or an IPv6 /64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Origin(u64);

impl From<SocketAddr> for Origin {
    fn from(address: SocketAddr) -> Self {
        Self(match address.ip().to_canonical() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
        })
    }
}

/// How much of one thing each origin holds. Clients choose the keys, so the hash is a keyed one.
#[derive(Default)]
pub struct Shares(HashMap<Origin, usize>);

impl Shares {
    pub fn held(&self, origin: Origin) -> usize {
        self.0.get(&origin).copied().unwrap_or(0)
    }

    pub fn add(&mut self, origin: Origin, amount: usize) {
        *self.0.entry(origin).or_default() += amount;
    }

    pub fn remove(&mut self, origin: Origin, amount: usize) {
        match self.0.get_mut(&origin) {
            Some(held) if *held > amount => *held -= amount,
            _ => drop(self.0.remove(&origin)),
        }
    }
}

/// Whether an origin that holds `held` gets no more, while `taken` of `limit` are in use.
pub fn is_spent(held: usize, taken: usize, limit: usize) -> bool {
    held >= limit.saturating_sub(taken).saturating_mul(TIMES_FREE)
}
