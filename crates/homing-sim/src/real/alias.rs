//! Between the world's addresses and the loopback IPs that a shard's one socket can speak from.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::ensure;
use rustc_hash::FxHashMap;

use crate::scenario::Scenario;
use crate::world::{FIRST_VIRTUAL_IP, addresses_handed_out, usual_port};

/// Loopback has 16.5 million IPs for them. The rest is a margin, since moves are drawn at random.
const MOST_ADDRESSES: u64 = 16_400_000;

/// A shard speaks from one port, so each address needs an IP of its own.
pub fn ensure_enough_ips(scenario: &Scenario) -> anyhow::Result<()> {
    let needed = addresses_handed_out(scenario);
    ensure!(
        needed <= MOST_ADDRESSES,
        "phones, their moves and attacks need about {needed} addresses, and real processes can be \
         shown only {MOST_ADDRESSES}; lower the attacks' `addresses`, the moves or the `duration`"
    );
    Ok(())
}

pub enum Aliases {
    /// Every address has an IP of its own and this port.
    None { port: u16 },
    /// Addresses share IPs, so the fleet is shown each under a new one.
    Table {
        ips: FxHashMap<SocketAddrV4, Ipv4Addr>,
        addresses: Vec<SocketAddrV4>,
    },
}

impl Aliases {
    pub fn new(scenario: &Scenario, shard: u32, shards: u32) -> Self {
        if scenario
            .networks
            .iter()
            .any(|network| network.public_ips.is_some())
        {
            Self::Table {
                ips: FxHashMap::default(),
                addresses: Vec::new(),
            }
        } else {
            Self::None {
                port: usual_port(shard, shards),
            }
        }
    }

    pub fn ip(&mut self, address: SocketAddrV4) -> Ipv4Addr {
        match self {
            Self::None { .. } => *address.ip(),
            Self::Table { ips, addresses } => *ips.entry(address).or_insert_with(|| {
                addresses.push(address);
                Ipv4Addr::from(FIRST_VIRTUAL_IP.to_bits() + addresses.len() as u32)
            }),
        }
    }

    pub fn address(&self, ip: Ipv4Addr) -> Option<SocketAddrV4> {
        match self {
            Self::None { port } => (ip >= FIRST_VIRTUAL_IP).then_some(SocketAddrV4::new(ip, *port)),
            Self::Table { addresses, .. } => {
                let place = ip.to_bits().checked_sub(FIRST_VIRTUAL_IP.to_bits() + 1)?;
                addresses.get(place as usize).copied()
            }
        }
    }
}
