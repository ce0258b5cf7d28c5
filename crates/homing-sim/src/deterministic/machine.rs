//! One machine of the simulated fleet: its address, disk, clock and process.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_courier::TokenKey;
use homing_courier::protocol::{Config, Load};
use homing_fleet::bridge::Bridge;
use homing_fleet::{
    BackendRange, Balancer, BalancerConfig, Forwarder, Secrets, Worker, WorkerConfig,
};
use homing_quic::{ServerConfig, Time};
use homing_route::tunnel::Kind;
use rand::Rng;
use rand::rngs::SmallRng;

use super::bridge::BridgeProcess;
use super::pools::Pools;
use super::process::{BackendProcess, BalancerProcess, Process};
use crate::check::Node;
use crate::scenario::{self, CutFrom, Degradation};
use crate::world::ToBridge;

pub(super) const PUBLIC: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 443);
pub(super) const TOKEN_KEY: [u8; 32] = [1; 32];

const OWN_PUBLICS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const BALANCERS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);
const BACKENDS: Ipv4Addr = Ipv4Addr::new(10, 1, 0, 0);
const BRIDGES: Ipv4Addr = Ipv4Addr::new(10, 2, 0, 0);
const PORT: u16 = 7000;

/// An operator names only this many balancers.
const SEEDS: u32 = 3;

/// What an operator installs on every machine.
pub(super) struct Installation {
    pub fleet: scenario::Fleet,
    /// The operator's own file, which a new machine gets.
    pub secrets: Secrets,
    pub quorum: std::num::NonZeroU16,
    pub server: ServerConfig,
}

pub(super) struct Machine {
    pub node: Node,
    /// The address that phones' packets come to, and the only one that it can answer from.
    pub public: SocketAddr,
    pub process: Option<Process>,
    pub secret_file: Secrets,
    pub disk: Option<Vec<u8>>,
    pub disk_at_time_zero: Option<Vec<u8>>,
    /// How many events hold it frozen.
    pub pauses: u32,
    pub cuts: Vec<CutFrom>,
    pub degradations: Vec<Degradation>,
    /// What has come while it is frozen.
    pub backlog: Vec<Arrival>,
    /// When its process next has work.
    pub wake: Duration,
    /// The engine's clock when the process started, and the process's own at that moment.
    started: (Duration, Time),
}

/// What reaches a machine's sockets.
pub(super) enum Arrival {
    FromPhone(SocketAddr, Vec<u8>),
    /// The same, to be told its turn, and the pace at which new clients should return.
    ToBeTold(SocketAddr, Vec<u8>, Duration, (Duration, bool)),
    ByTcp(SocketAddrV4, ToBridge),
    FromNode(SocketAddr, Vec<u8>),
    /// With as much of the datagram as the report quotes.
    PortClosed(SocketAddr, Vec<u8>),
}

impl Machine {
    pub fn new(node: Node, installed: &Installation) -> Self {
        let public = match node {
            Node::Balancer(number) if installed.fleet.links.own_addresses => (
                Ipv4Addr::from_bits(OWN_PUBLICS.to_bits() + number),
                PUBLIC.port(),
            )
                .into(),
            _ => PUBLIC,
        };
        Self {
            node,
            public,
            process: None,
            secret_file: installed.secrets.clone(),
            disk: None,
            disk_at_time_zero: None,
            pauses: 0,
            cuts: Vec::new(),
            degradations: Vec::new(),
            backlog: Vec::new(),
            wake: Duration::MAX,
            started: (Duration::ZERO, Time::ZERO),
        }
    }

    /// Starts the process. No two processes' clocks agree.
    pub fn start(&mut self, clock: Duration, installed: &Installation, random: &mut SmallRng) {
        let now = Time::from_micros(random.random_range(0..3_600_000_000));
        self.started = (clock, now);
        let range =
            BackendRange::new(BACKENDS.into(), 16, PORT..=PORT).expect("the range is valid");
        let seeds = (0..SEEDS.min(installed.fleet.balancers))
            .map(|number| address(Node::Balancer(number)))
            .collect();
        let (address, secrets, disk) = (
            address(self.node),
            self.secret_file.clone(),
            self.disk.as_deref(),
        );
        self.process = Some(match self.node {
            Node::Balancer(_) => {
                let config = BalancerConfig {
                    // Only the processes that `homing init` was run for are told so.
                    new_fleet: clock.is_zero(),
                    quorum: Some(installed.quorum),
                    publics: Vec::from_iter((self.public != PUBLIC).then_some(self.public)),
                    ..BalancerConfig::new(address, range, seeds)
                };
                let control = Balancer::new(now, config, secrets, disk, random.random())
                    .expect("the address is valid");
                let forwarder = Forwarder::new(control.view().clone(), random.random());
                Process::Balancer(Box::new(BalancerProcess {
                    control,
                    forwarder,
                    notices: Default::default(),
                }))
            }
            Node::Bridge(number) => {
                let control = Bridge::new(now, address, seeds, secrets, random.random());
                let mut control = control.expect("the address is valid");
                if let Some(public) = Pools(installed.fleet.links.pools).address(number) {
                    control.stand_for(public, [PORT]);
                }
                Process::Bridge(Box::new(BridgeProcess::new(control, address)))
            }
            Node::Backend(backend) => {
                let config = WorkerConfig {
                    serves: Pools(installed.fleet.links.pools).serves(backend),
                    ..WorkerConfig::new(address, range, seeds)
                };
                let worker = Worker::new(
                    now,
                    config,
                    installed.server.clone(),
                    secrets,
                    disk,
                    random.random(),
                )
                .expect("the address is in the range");
                let hot_factor = installed.fleet.heat(backend);
                let load = Some(Load {
                    backend,
                    hot_factor,
                    discard_photos: false,
                });
                let courier = Config {
                    load,
                    ..Config::new(TokenKey::new(&TOKEN_KEY))
                };
                let cpu = installed.fleet.links.backend_cpu;
                Process::Backend(Box::new(BackendProcess::new(worker, courier, cpu)))
            }
        });
    }

    /// What the process's clock reads.
    pub fn time(&self, clock: Duration) -> Time {
        self.started.1 + (clock - self.started.0)
    }

    /// When the process's clock will read `time`.
    pub fn clock(&self, time: Time) -> Duration {
        self.started.0.saturating_add(time - self.started.1)
    }

    pub fn is_ready(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.state().is_fit())
    }

    pub fn grade(&self) -> Option<u8> {
        match self.process.as_ref()? {
            Process::Balancer(balancer) => balancer.control.announced().grade(),
            other => other.state().grade(),
        }
    }

    /// Whether the router, or an operator, gets an answer from it.
    pub fn answers(&self) -> bool {
        self.process.is_some() && self.pauses == 0 && !self.is_cut_off()
    }

    pub fn is_cut_off(&self) -> bool {
        self.cuts.contains(&CutFrom::All)
    }

    /// Whether a cut loses this datagram on its way from the machine to `receiver`.
    pub fn is_cut_from(&self, receiver: &Self, datagram: &[u8]) -> bool {
        let blocks = |machine: &Self, peer: &Self, one_way| {
            machine.cuts.iter().any(|cut| match *cut {
                CutFrom::All => true,
                CutFrom::Config => is_message(datagram),
                CutFrom::Balancer(number) => peer.node == Node::Balancer(number),
                CutFrom::Rest => !peer.cuts.contains(cut),
                CutFrom::Inbound | CutFrom::Outbound => *cut == one_way,
                CutFrom::InboundRejected => false,
            })
        };
        blocks(self, receiver, CutFrom::Outbound) || blocks(receiver, self, CutFrom::Inbound)
    }

    /// Whether it answers other nodes with a report of a closed port.
    pub fn rejects(&self) -> bool {
        self.process.is_none() || self.cuts.contains(&CutFrom::InboundRejected)
    }
}

/// Whether a datagram inside the fleet is between nodes, and no phone's.
pub(super) fn is_message(datagram: &[u8]) -> bool {
    datagram
        .get(1)
        .is_some_and(|byte| byte >> 2 == Kind::Control as u8)
}

pub(super) fn address(node: Node) -> SocketAddr {
    let ip = match node {
        Node::Balancer(number) => BALANCERS.to_bits() + number,
        Node::Backend(number) => BACKENDS.to_bits() + number,
        Node::Bridge(number) => BRIDGES.to_bits() + number,
    };
    (Ipv4Addr::from_bits(ip), PORT).into()
}

pub(super) fn node_at(address: SocketAddr) -> Option<Node> {
    let SocketAddr::V4(address) = address else {
        return None;
    };
    let ip = address.ip().to_bits();
    let backend = ip.checked_sub(BACKENDS.to_bits()).map(Node::Backend);
    let bridge = ip.checked_sub(BRIDGES.to_bits()).map(Node::Bridge);
    bridge
        .or(backend)
        .or(ip.checked_sub(BALANCERS.to_bits()).map(Node::Balancer))
}
