//! Virtual addresses: which shard each belongs to, and how new ones are handed out.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::ensure;
use rustc_hash::FxHashMap;

use super::dice::Dice;
use crate::scenario::{NetworkId, Scenario};

/// The lowest IP that a phone or the attacker uses. Loopback IPs below it are left to the fleet.
pub const FIRST_VIRTUAL_IP: Ipv4Addr = Ipv4Addr::new(127, 4, 0, 0);
const LOOPBACK_BROADCAST: Ipv4Addr = Ipv4Addr::new(127, 255, 255, 255);
const FIRST_PORT: u32 = 1024;

/// The most shards that one world can have, since each needs ports of its own.
pub const MAX_SHARDS: u32 = 8192;

/// The shard, of `shards`, that owns a virtual address.
///
/// The port decides, because phones of different shards may share one carrier IP.
pub fn shard_of(address: SocketAddrV4, shards: u32) -> u32 {
    u32::from(address.port()) % shards
}

/// The port of all of a shard's addresses that have an IP of their own, real or forged.
pub fn usual_port(index: u32, shards: u32) -> u16 {
    (16_384_u32.next_multiple_of(shards) + index) as u16
}

/// The path to which a NAT passes what is sent to an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Holder {
    pub phone: u32,
    pub path: u32,
}

/// One shard's addresses.
pub(super) struct Addresses {
    /// Each is handed out once, with an IP of its own.
    unshared: Pool,
    /// By network. Those not handed out to the attacker are drawn at random.
    shared: Vec<Option<Pool>>,
    holders: FxHashMap<SocketAddrV4, Holder>,
}

/// Some IPs times some ports, numbered IP by IP.
#[derive(Clone, Copy)]
struct Pool {
    first_ip: u32,
    ips: u64,
    /// Address 0 has this one of the IPs.
    start: u64,
    first_port: u32,
    port_step: u32,
    ports: u64,
    /// Addresses numbered below this are given out for good.
    spent: u64,
}

impl Pool {
    fn address(&self, number: u64) -> SocketAddrV4 {
        let ip = self.first_ip + ((self.start + number) % self.ips) as u32;
        let port = self.first_port + (number / self.ips % self.ports) as u32 * self.port_step;
        SocketAddrV4::new(ip.into(), port as u16)
    }
}

/// Addresses that only the attacker uses.
pub(super) struct Forged {
    pool: Pool,
    count: u32,
}

impl Forged {
    pub fn draw(&self, dice: &mut Dice) -> SocketAddrV4 {
        self.pool
            .address(self.pool.spent + dice.below(self.count as usize) as u64)
    }
}

impl Addresses {
    pub fn new(scenario: &Scenario, index: u32, shards: u32) -> anyhow::Result<Self> {
        let first_port = FIRST_PORT + (index + shards - FIRST_PORT % shards) % shards;
        let ports = u64::from((65_536 - first_port).div_ceil(shards));
        let mut first_ip = FIRST_VIRTUAL_IP.to_bits();
        let mut shared = Vec::new();
        for network in &scenario.networks {
            shared.push(network.public_ips.map(|ips| Pool {
                first_ip,
                ips: ips.into(),
                start: 0,
                first_port,
                port_step: shards,
                ports,
                spent: 0,
            }));
            first_ip += network.public_ips.unwrap_or(0);
            ensure!(
                first_ip.to_be_bytes() < [127, 128, 0, 0],
                "over 8 million `public_ips` in all"
            );
        }
        // Shards start evenly apart. One that runs into the next one's IPs still differs by port,
        // and one that comes full circle goes on with its next port.
        let ips = u64::from(LOOPBACK_BROADCAST.to_bits() - first_ip);
        let first_port = u32::from(usual_port(index, shards));
        let unshared = Pool {
            first_ip,
            ips,
            start: ips * u64::from(index) / u64::from(shards),
            first_port,
            port_step: shards,
            ports: u64::from((65_536 - first_port).div_ceil(shards)),
            spent: 0,
        };
        Ok(Self {
            unshared,
            shared,
            holders: FxHashMap::default(),
        })
    }

    /// Makes room for these phones, and for the gaps that released addresses leave in the table.
    pub fn reserve(&mut self, phones: usize) {
        self.holders.reserve(2 * phones);
    }

    /// Sets addresses aside for the attacker. Call it before any phone has one.
    pub fn forge(&mut self, network: Option<NetworkId>, count: u32) -> anyhow::Result<Forged> {
        let shared = network.and_then(|network| self.shared[network].as_mut());
        let pool = shared.unwrap_or(&mut self.unshared);
        let forged = Forged { pool: *pool, count };
        pool.spent += u64::from(count);
        ensure!(
            pool.spent < pool.ips * pool.ports,
            "an attack's `addresses` leave no ports for phones on its network's `public_ips`"
        );
        Ok(forged)
    }

    /// A new address on `network`, or `None` if all its ports are taken.
    pub fn assign(
        &mut self,
        network: NetworkId,
        holder: Holder,
        dice: &mut Dice,
    ) -> Option<SocketAddrV4> {
        let address = match &self.shared[network] {
            None => {
                self.unshared.spent += 1;
                self.unshared.address(self.unshared.spent - 1)
            }
            Some(pool) => {
                let open = pool.ips * pool.ports - pool.spent;
                let start = dice.below(open as usize) as u64;
                (start..start + open)
                    .map(|number| pool.address(pool.spent + number % open))
                    .find(|address| !self.holders.contains_key(address))?
            }
        };
        self.holders.insert(address, holder);
        Some(address)
    }

    pub fn is_shared(&self, address: SocketAddrV4) -> bool {
        address.ip().to_bits() < self.unshared.first_ip
    }

    pub fn release(&mut self, address: SocketAddrV4) {
        self.holders.remove(&address);
    }

    pub fn holder(&self, address: SocketAddrV4) -> Option<Holder> {
        self.holders.get(&address).copied()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::super::dice::Purpose;
    use super::*;

    const CARRIER: NetworkId = 0;
    const WIFI: NetworkId = 1;
    const HOLDER: Holder = Holder { phone: 0, path: 0 };

    fn shard(index: u32, shards: u32) -> (Addresses, Dice) {
        let text = r#"duration = "1s"
            fleet = { balancers = 1, backends = 1 }
            networks.carrier = { rtt = "1ms", public_ips = 2 }
            networks.wifi = { rtt = "1ms" }
            phones.all = { count = 1, networks = ["wifi"] }"#;
        let scenario = Scenario::parse("test", text).unwrap();
        (
            Addresses::new(&scenario, index, shards).unwrap(),
            Dice::new(1, Purpose::Packets, 0, 0),
        )
    }

    #[test]
    fn unshared_ips_are_never_used_twice_and_name_their_shard() {
        let mut ips = BTreeSet::new();
        for index in 0..7 {
            let (mut addresses, mut dice) = shard(index, 7);
            assert!(ips.insert(*addresses.forge(None, 1).unwrap().draw(&mut dice).ip()));
            for _ in 0..1000 {
                let address = addresses.assign(WIFI, HOLDER, &mut dice).unwrap();
                addresses.release(address);
                assert_eq!(
                    (shard_of(address, 7), address.port()),
                    (index, usual_port(index, 7))
                );
                assert!(ips.insert(*address.ip()));
            }
        }
    }

    /// The real engine knows an address by its IP alone.
    #[test]
    fn the_last_shard_keeps_its_port_when_it_passes_the_last_ip() {
        let (mut addresses, mut dice) = shard(279, 280);
        for _ in 0..100_000 {
            let address = addresses.assign(WIFI, HOLDER, &mut dice).unwrap();
            assert_eq!(address.port(), usual_port(279, 280));
            assert!(!addresses.is_shared(address) && *address.ip() < LOOPBACK_BROADCAST);
        }
    }

    #[test]
    fn a_carrier_gives_out_each_free_port_but_never_a_forged_one() {
        let (mut addresses, mut dice) = shard(5, 63);
        let forged = addresses.forge(Some(CARRIER), 48).unwrap();
        let given: BTreeSet<_> =
            std::iter::from_fn(|| addresses.assign(CARRIER, HOLDER, &mut dice)).collect();
        assert_eq!(given.len(), 2 * 1024 - 48);
        assert!(
            given
                .iter()
                .all(|address| shard_of(*address, 63) == 5 && address.port() >= 1024)
        );
        assert!((0..1000).all(|_| !given.contains(&forged.draw(&mut dice))));

        let released = *given.first().unwrap();
        addresses.release(released);
        assert_eq!(addresses.assign(CARRIER, HOLDER, &mut dice), Some(released));
    }
}
