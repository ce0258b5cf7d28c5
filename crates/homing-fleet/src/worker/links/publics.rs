//! The public addresses that phones have sent to, each under a small number.
//!
//! A balancer on a wildcard socket may have more addresses than any table holds, and a stranger can
//! send to them all. So this is a cache, which keeps the addresses that balancers call their own
//! and then those that are in use.

use std::net::SocketAddr;

use rustc_hash::FxHashMap;

pub(super) const MAX_PUBLICS: usize = 4096;

#[derive(Default)]
pub(super) struct Publics {
    entries: Vec<Entry>,
    numbers: FxHashMap<SocketAddr, u16>,
    /// The entry that is next considered for reuse (the "clock" algorithm).
    hand: usize,
}

struct Entry {
    address: SocketAddr,
    /// A packet has named it since the hand last passed.
    used: bool,
}

/// A set of the numbers that [`Publics`] gives.
#[derive(Clone)]
pub(super) struct PublicSet([u64; MAX_PUBLICS / 64]);

impl Publics {
    #[inline]
    pub fn find(&mut self, address: SocketAddr) -> Option<u16> {
        let number = *self.numbers.get(&address)?;
        self.entries[usize::from(number)].used = true;
        Some(number)
    }

    /// Numbers a new address, perhaps in place of one that is not to be `kept`.
    pub fn add(&mut self, address: SocketAddr, kept: impl Fn(u16) -> bool) -> Option<u16> {
        let entry = Entry {
            address,
            used: false,
        };
        let mut number = self.entries.len();
        if number < MAX_PUBLICS {
            self.entries.push(entry);
        } else {
            let mut round = (self.hand..)
                .take(2 * MAX_PUBLICS)
                .map(|it| it % MAX_PUBLICS);
            number = round
                .find(|&it| !std::mem::take(&mut self.entries[it].used) && !kept(it as u16))?;
            self.hand = number + 1;
            let old = std::mem::replace(&mut self.entries[number], entry);
            self.numbers.remove(&old.address);
        }
        self.numbers.insert(address, number as u16);
        Some(number as u16)
    }

    #[inline]
    pub fn address(&self, number: u16) -> SocketAddr {
        self.entries[usize::from(number)].address
    }
}

impl PublicSet {
    pub const EMPTY: Self = Self([0; MAX_PUBLICS / 64]);

    #[inline]
    pub fn insert(&mut self, number: u16) {
        self.0[usize::from(number / 64)] |= 1 << (number % 64);
    }

    pub fn remove(&mut self, number: u16) {
        self.0[usize::from(number / 64)] &= !(1 << (number % 64));
    }

    pub fn contains(&self, number: u16) -> bool {
        self.0[usize::from(number / 64)] >> (number % 64) & 1 == 1
    }
}
