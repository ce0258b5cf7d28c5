//! Where every node, shard and edge of a run lives. Each machine works this out for itself.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::check::{Crossing, Node};
use crate::scenario::{EventKind, Role, Scenario};
use crate::world::MAX_SHARDS;

/// The threads of an edge. Each has a port, and serves every fourth machine of phones.
pub const EDGE_THREADS: usize = 4;

const TRUNK_PORT: u16 = 4000;
const SOUNDER_PORT: u16 = 4001;
const MUSTER_PORT: u16 = 4002;
const RELAY_PORT: u16 = 4003;
const EDGE_PORT: u16 = 4300;
const BALANCER_TUNNEL_PORT: u16 = 4434;
const BALANCER_PUBLIC_PORT: u16 = 4700;
const BACKEND_TUNNEL_PORT: u16 = 5000;
const BALANCER_ADMIN_PORT: u16 = 9500;
const BACKEND_ADMIN_PORT: u16 = 9800;
const BRIDGE_PUBLIC_PORT: u16 = 4700;
const BRIDGE_TUNNEL_PORT: u16 = 5300;
const BRIDGE_ADMIN_PORT: u16 = 10_100;
const LANE_PORT: u16 = 11_000;
/// How many of one kind fit on a host before their ports would meet those of the next kind.
const MOST_ON_A_HOST: u16 = 256;

/// A run on one machine takes one block of loopback addresses: first balancers, then backends.
const FIRST_BLOCK: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 0);
const BLOCK_LEN: u32 = 1024;
const BLOCKS: u32 = 192;
const BLOCK_BALANCERS: u32 = 256;

/// The machines of each role. Nodes and shards are dealt to them in turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub balancer_hosts: Vec<Ipv4Addr>,
    pub backend_hosts: Vec<Ipv4Addr>,
    pub bridge_hosts: Vec<Ipv4Addr>,
    /// Empty in a run on one machine.
    pub phone_hosts: Vec<Ipv4Addr>,
    /// Nodes that ever exist, those that events add included.
    pub balancers: u32,
    pub backends: u32,
    pub bridges: u32,
    pub shards: u32,
    /// Those of each backend. They take its port and the next ones.
    pub workers: u16,
}

/// Keeps other runs on this machine out of a block of loopback addresses.
pub struct Claim(#[expect(dead_code, reason = "held, not used")] UnixDatagram);

impl Layout {
    /// Gives each node a loopback address of its own, so that firewall rules can tell them apart.
    pub fn on_loopback(scenario: &Scenario, shards: u32) -> anyhow::Result<(Self, Claim)> {
        let (block, claim) = (0..BLOCKS)
            .find_map(|block| {
                let name = SocketAddr::from_abstract_name(format!("homing-sim-{block}")).ok()?;
                Some((block, Claim(UnixDatagram::bind_addr(&name).ok()?)))
            })
            .context("too many simulations are running on this machine")?;
        let first = FIRST_BLOCK.to_bits() + block * BLOCK_LEN;
        let hosts = |range: std::ops::Range<u32>| range.map(|n| (first + n).into()).collect();
        let balancers = hosts(1..BLOCK_BALANCERS);
        let backends = hosts(BLOCK_BALANCERS..BLOCK_LEN - 1);
        let layout = Self::new(scenario, balancers, backends, Vec::new(), shards)?;
        Ok((layout, claim))
    }

    pub fn new(
        scenario: &Scenario,
        balancer_hosts: Vec<Ipv4Addr>,
        backend_hosts: Vec<Ipv4Addr>,
        phone_hosts: Vec<Ipv4Addr>,
        shards: u32,
    ) -> anyhow::Result<Self> {
        let mut counts =
            [Role::Balancer, Role::Backend, Role::Bridge].map(|it| scenario.fleet.count(it));
        for event in &scenario.events {
            match event.kind {
                EventKind::Add { role, count } => counts[role as usize] += count,
                EventKind::ReplaceSecret(_) => {
                    anyhow::bail!("only `homing sim seeds` plays a `replace_secret` event")
                }
                _ => {}
            }
        }
        let [balancers, backends, bridges] = counts;
        // On one machine, the last address of a block is no balancer's.
        let bridge_hosts = Vec::from_iter(balancer_hosts.last().copied());
        for (what, count, hosts) in [
            ("balancers", balancers, &balancer_hosts),
            ("backends", backends, &backend_hosts),
            ("bridges", bridges, &bridge_hosts),
        ] {
            ensure!(
                (0..count).all(|number| deal(hosts, number, 0).port() < MOST_ON_A_HOST),
                "{count} {what} do not fit on {} hosts: each takes {MOST_ON_A_HOST} at most",
                hosts.len()
            );
        }
        ensure!(
            shards <= MAX_SHARDS,
            "a run has {MAX_SHARDS} shards at most"
        );
        Ok(Self {
            balancer_hosts,
            backend_hosts,
            phone_hosts,
            balancers,
            backends,
            bridges,
            bridge_hosts,
            shards,
            workers: 1,
        })
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        let balancers = (0..self.balancers).map(Node::Balancer);
        balancers
            .chain((0..self.backends).map(Node::Backend))
            .chain((0..self.bridges).map(Node::Bridge))
    }

    /// A node's address inside the fleet.
    pub fn tunnel(&self, node: Node) -> SocketAddrV4 {
        match node {
            Node::Balancer(n) => deal(&self.balancer_hosts, n, BALANCER_TUNNEL_PORT),
            Node::Backend(n) => {
                let place = deal(&self.backend_hosts, n, 0);
                SocketAddrV4::new(
                    *place.ip(),
                    BACKEND_TUNNEL_PORT + place.port() * self.workers,
                )
            }
            Node::Bridge(n) => deal(&self.bridge_hosts, n, BRIDGE_TUNNEL_PORT),
        }
    }

    /// Where a node says whether it is ready.
    pub fn admin(&self, node: Node) -> SocketAddrV4 {
        match node {
            Node::Balancer(n) => deal(&self.balancer_hosts, n, BALANCER_ADMIN_PORT),
            Node::Backend(n) => deal(&self.backend_hosts, n, BACKEND_ADMIN_PORT),
            Node::Bridge(n) => deal(&self.bridge_hosts, n, BRIDGE_ADMIN_PORT),
        }
    }

    /// Where the router sends a balancer's share of the public address's traffic. Across
    /// machines that is an address which they all own, as a real public address is.
    pub fn public(&self, balancer: u32) -> SocketAddrV4 {
        let mut public = deal(&self.balancer_hosts, balancer, BALANCER_PUBLIC_PORT);
        if !self.phone_hosts.is_empty() {
            public.set_ip(Ipv4Addr::LOCALHOST);
        }
        public
    }

    /// Where a bridge takes phones' connections.
    pub fn bridge(&self, number: u32) -> SocketAddrV4 {
        deal(&self.bridge_hosts, number, BRIDGE_PUBLIC_PORT)
    }

    /// The machine that plays a shard, as an index into `phone_hosts`.
    pub fn shard_host(&self, shard: u32) -> usize {
        shard as usize % self.phone_hosts.len()
    }

    /// Where a machine of phones exchanges bundles with the edges.
    pub fn trunk(&self, phone_host: usize) -> SocketAddrV4 {
        SocketAddrV4::new(self.phone_hosts[phone_host], TRUNK_PORT)
    }

    /// Where a machine takes the soundings of its links.
    pub fn sounder(host: Ipv4Addr) -> SocketAddrV4 {
        SocketAddrV4::new(host, SOUNDER_PORT)
    }

    /// Where the first machine of phones hears that the others are ready, and takes their results.
    pub fn muster(host: Ipv4Addr) -> SocketAddrV4 {
        SocketAddrV4::new(host, MUSTER_PORT)
    }

    /// Where a machine passes twins on.
    pub fn relay(host: Ipv4Addr) -> SocketAddrV4 {
        SocketAddrV4::new(host, RELAY_PORT)
    }

    /// The machines of each role.
    pub fn roles(&self) -> [(&'static str, &[Ipv4Addr]); 3] {
        [
            ("balancers", &self.balancer_hosts),
            ("backends", &self.backend_hosts),
            ("phones", &self.phone_hosts),
        ]
    }

    pub fn hosts(&self) -> BTreeSet<Ipv4Addr> {
        self.roles().iter().flat_map(|it| it.1).copied().collect()
    }

    /// The machines that a phone's packets cross, each once.
    pub fn hosts_on<'a>(
        &self,
        phones: Ipv4Addr,
        crossings: impl Iterator<Item = &'a Crossing>,
    ) -> BTreeSet<Ipv4Addr> {
        let nodes = crossings.flat_map(|it| [Node::Balancer(it.balancer), Node::Backend(it.owner)]);
        let hosts = nodes.map(|node| *self.tunnel(node).ip());
        hosts.chain([phones]).collect()
    }

    /// The edge thread that serves a machine of phones on a balancer's host.
    pub fn edge(host: Ipv4Addr, phone_host: usize) -> SocketAddrV4 {
        SocketAddrV4::new(host, EDGE_PORT + (phone_host % EDGE_THREADS) as u16)
    }

    /// The port from which every edge speaks for a shard's addresses.
    pub fn lane_port(shard: u32) -> u16 {
        LANE_PORT + shard as u16
    }

    /// The first and last port that a worker may have.
    pub fn backend_ports(&self) -> [u16; 2] {
        [0, MOST_ON_A_HOST * self.workers - 1].map(|it| BACKEND_TUNNEL_PORT + it)
    }

    /// The smallest network that holds every backend.
    pub fn backend_network(&self) -> String {
        let first = self.backend_hosts[0].to_bits();
        let differing = self
            .backend_hosts
            .iter()
            .fold(0, |bits, ip| bits | (ip.to_bits() ^ first));
        let prefix = differing.leading_zeros();
        let mask = u32::MAX.checked_shl(32 - prefix).unwrap_or(0);
        format!("{}/{prefix}", Ipv4Addr::from(first & mask))
    }
}

/// A host may be listed more than once. Its nodes take its ports in order.
fn deal(hosts: &[Ipv4Addr], number: u32, first_port: u16) -> SocketAddrV4 {
    let (round, place) = (number as usize / hosts.len(), number as usize % hosts.len());
    let host = hosts[place];
    let turns = |hosts: &[Ipv4Addr]| hosts.iter().filter(|listed| **listed == host).count();
    let earlier = round * turns(hosts) + turns(&hosts[..place]);
    SocketAddrV4::new(host, first_port + earlier as u16)
}
