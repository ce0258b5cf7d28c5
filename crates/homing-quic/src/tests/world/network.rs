//! Links with delay, loss and a queue, and a record of what reaches and leaves the server.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;

use rand::prelude::*;

use crate::Time;

#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub address: SocketAddr,
    pub rtt_ms: u64,
    pub loss: f64,
    pub mtu: usize,
    pub kbit: Option<u64>,
    /// What exceeds `kbit` by a burst of this many bytes is dropped, and nothing is queued.
    pub policed: Option<u64>,
    /// Extra delay of up to this much, which reorders packets.
    pub reorder_ms: u64,
    pub up: bool,
    /// When each direction's queue is next empty.
    busy_until: [Time; 2],
}

pub struct Flying {
    pub to_server: bool,
    pub address: SocketAddr,
    pub bytes: Vec<u8>,
}

pub struct Network {
    pub rng: StdRng,
    /// By the client's name for the path.
    pub links: Vec<Link>,
    /// An attacker copies each of the client's packets from these addresses, with no delay.
    pub racers: Vec<SocketAddr>,
    /// It takes new addresses for each packet.
    pub fresh_racers: usize,
    /// Bytes that the server received from an address, and sent to it.
    pub totals: HashMap<SocketAddr, (usize, usize)>,
    /// Datagrams that either end has put on a link.
    pub carried: u64,
    flying: BTreeMap<(Time, u64), Flying>,
    serial: u64,
    addresses: u32,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            links: Vec::new(),
            racers: Vec::new(),
            fresh_racers: 0,
            totals: HashMap::new(),
            flying: BTreeMap::new(),
            carried: 0,
            serial: 0,
            addresses: 0,
        }
    }

    pub fn new_address(&mut self) -> SocketAddr {
        self.addresses += 1;
        SocketAddr::from(((0x7f00_0000 + self.addresses).to_be_bytes(), 5000))
    }

    pub fn add_link(&mut self, rtt_ms: u64) -> u32 {
        let address = self.new_address();
        let fresh = Link {
            address,
            rtt_ms,
            loss: 0.0,
            mtu: 1472,
            kbit: None,
            policed: None,
            reorder_ms: 0,
            up: true,
            busy_until: [Time::ZERO; 2],
        };
        let alike = |last: &Link| Link {
            loss: last.loss,
            kbit: last.kbit,
            reorder_ms: last.reorder_ms,
            ..fresh
        };
        self.links.push(self.links.last().map_or(fresh, alike));
        self.links.len() as u32 - 1
    }

    pub fn rebind(&mut self, local: u32) -> SocketAddr {
        let address = self.new_address();
        self.links[local as usize].address = address;
        address
    }

    pub fn link_at(&self, address: SocketAddr) -> Option<usize> {
        self.links
            .iter()
            .rposition(|link| link.up && link.address == address)
    }

    pub fn send_up(&mut self, now: Time, local: u32, bytes: &[u8]) {
        let fresh: Vec<_> = (0..self.fresh_racers).map(|_| self.new_address()).collect();
        for address in self.racers.clone().into_iter().chain(fresh) {
            self.inject(now, true, address, bytes);
        }
        self.carry(now, local as usize, true, bytes);
    }

    pub fn send_down(&mut self, now: Time, address: SocketAddr, bytes: &[u8]) {
        self.totals.entry(address).or_default().1 += bytes.len();
        if let Some(link) = self.link_at(address) {
            self.carry(now, link, false, bytes);
        }
    }

    pub fn inject(&mut self, at: Time, to_server: bool, address: SocketAddr, bytes: &[u8]) {
        self.serial += 1;
        self.flying.insert(
            (at, self.serial),
            Flying {
                to_server,
                address,
                bytes: bytes.to_vec(),
            },
        );
    }

    pub fn next_arrival(&self) -> Option<Time> {
        self.flying.keys().next().map(|&(time, _)| time)
    }

    pub fn pop_arrival(&mut self, now: Time) -> Option<Flying> {
        let packet = self
            .flying
            .first_entry()
            .filter(|entry| entry.key().0 <= now)?
            .remove();
        if packet.to_server {
            self.totals.entry(packet.address).or_default().0 += packet.bytes.len();
        }
        Some(packet)
    }

    fn carry(&mut self, now: Time, link: usize, to_server: bool, bytes: &[u8]) {
        const QUEUE: u64 = 2_000_000;
        self.carried += 1;
        let link = &mut self.links[link];
        let busy = &mut link.busy_until[usize::from(to_server)];
        let policer = link.policed.zip(link.kbit);
        let room = policer.map_or(QUEUE, |(burst, kbit)| burst * 8000 / kbit);
        if !link.up || bytes.len() > link.mtu || *busy > now.after(room) {
            return;
        }
        *busy = now.max(*busy).after(
            link.kbit
                .map_or(0, |kbit| (bytes.len() as u64 + 28) * 8000 / kbit),
        );
        let left = if policer.is_some() { now } else { *busy };
        let at = left.after(link.rtt_ms * 500 + self.rng.random_range(0..=link.reorder_ms * 1000));
        let address = link.address;
        if !self.rng.random_bool(link.loss) {
            self.inject(at, to_server, address, bytes);
        }
    }
}
