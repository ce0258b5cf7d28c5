//! The machines of the simulated fleet, the network between them, and the router in front.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_fleet::balancer::{Discard, Watched};
use homing_fleet::{Action, Refusal, State};
use homing_quic::{IdIssuer, SERVER_ID_LEN};
use homing_route::tunnel::HEADER_LEN;
use homing_udp::Framing;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::depot::Depot;
use super::machine::{Arrival, Installation, Machine, address, is_message, node_at};
use super::network::Network;
use super::pieces::Pieces;
use super::pools::Pools;
use super::process::{Output, Process, carry_out};
use crate::check::Node;
use crate::router;
use crate::scenario::Degradation;
use crate::world::{FromBridge, ToBridge};

/// Datagrams that a frozen process's sockets hold.
const SOCKET_BUFFER: usize = 4096;

/// How much of a datagram Linux quotes in a report of a closed port.
const QUOTED: usize = 520;

/// What the fleet does that the rest of the simulation acts on.
pub(super) enum Effect {
    ToPhone(SocketAddrV4, Vec<u8>),
    ByBridge(SocketAddrV4, FromBridge),
    ApplicationSaw(SocketAddrV4),
    /// A balancer decided on a packet whose owner is alive. A wrong decision is described.
    Routed(Result<(), String>),
    Logged(Node, homing_fleet::Event),
}

/// The heartbeats and other messages that nodes sent to each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub datagrams: u64,
    pub bytes: u64,
}

pub(super) struct Fleet {
    /// The time since the first machine started.
    pub clock: Duration,
    pub effects: Vec<Effect>,
    pub traffic: Traffic,
    /// Phones' datagrams that a worker has read.
    pub datagrams_to_backends: u64,
    pub network: Network,
    pub depot: Depot,
    pieces: std::sync::Arc<Pieces>,
    pub installed: Installation,
    pub random: SmallRng,
    balancers: Vec<Machine>,
    backends: Vec<Machine>,
    bridges: Vec<Machine>,
    /// The bridge that each TCP connection was given to.
    connections: BTreeMap<SocketAddrV4, Node>,
    /// Whether the TCP load balancer gives connections to each bridge, and when it closes a silent one's.
    checked_bridges: BTreeMap<u32, (bool, Duration)>,
    /// Each balancer's grade, as the router last heard it, and those of the best.
    grades: BTreeMap<u32, u8>,
    in_service: Vec<u32>,
    /// For each balancer in service that has stopped answering, when the router will notice.
    failing: Vec<(Duration, u32)>,
    wakes: BinaryHeap<Reverse<(Duration, Node)>>,
}

impl Fleet {
    pub fn new(installed: Installation, random: SmallRng) -> Self {
        let balancers = (0..installed.fleet.balancers).map(Node::Balancer);
        let nodes: Vec<_> = balancers
            .chain((0..installed.fleet.backends).map(Node::Backend))
            .chain((0..installed.fleet.bridges).map(Node::Bridge))
            .collect();
        let mut fleet = Self {
            clock: Duration::ZERO,
            effects: Vec::new(),
            traffic: Traffic::default(),
            datagrams_to_backends: 0,
            network: Network::new(installed.fleet.links),
            depot: Depot::default(),
            pieces: Default::default(),
            installed,
            random,
            balancers: Vec::new(),
            backends: Vec::new(),
            bridges: Vec::new(),
            connections: BTreeMap::new(),
            checked_bridges: BTreeMap::new(),
            grades: BTreeMap::new(),
            in_service: Vec::new(),
            failing: Vec::new(),
            wakes: BinaryHeap::new(),
        };
        nodes.into_iter().for_each(|node| fleet.add(node));
        fleet
    }

    /// Adds the next machine of its kind, and starts its process.
    pub fn add(&mut self, node: Node) {
        let machine = Machine::new(node, &self.installed);
        match node {
            Node::Balancer(_) => self.balancers.push(machine),
            Node::Backend(_) => self.backends.push(machine),
            Node::Bridge(_) => self.bridges.push(machine),
        }
        self.start(node);
    }

    pub fn start(&mut self, node: Node) {
        let machine = match node {
            Node::Balancer(number) => &mut self.balancers[number as usize],
            Node::Backend(number) => &mut self.backends[number as usize],
            Node::Bridge(number) => &mut self.bridges[number as usize],
        };
        // Bridges draw apart, so that a seed gives the other nodes the same with them as without.
        let random = match node {
            Node::Bridge(it) => {
                &mut SmallRng::seed_from_u64(self.clock.as_nanos() as u64 + u64::from(it))
            }
            _ => &mut self.random,
        };
        machine.start(self.clock, &self.installed, random);
        self.changed(node);
    }

    pub fn machine(&mut self, node: Node) -> Option<&mut Machine> {
        match node {
            Node::Balancer(number) => self.balancers.get_mut(number as usize),
            Node::Backend(number) => self.backends.get_mut(number as usize),
            Node::Bridge(number) => self.bridges.get_mut(number as usize),
        }
    }

    pub fn machines(&mut self) -> impl Iterator<Item = &mut Machine> {
        self.balancers
            .iter_mut()
            .chain(&mut self.backends)
            .chain(&mut self.bridges)
    }

    /// Call after doing anything to a machine.
    pub fn changed(&mut self, node: Node) {
        let clock = self.clock;
        let Some(machine) = self.machine(node) else {
            return;
        };
        machine.wake = clock;
        if machine.process.is_none() {
            let lost = self.connections.extract_if(.., |_, bridge| *bridge == node);
            (self.effects).extend(lost.map(|(to, _)| Effect::ByBridge(to, FromBridge::Closed)));
        } else if machine.pauses == 0 {
            for arrival in std::mem::take(&mut machine.backlog) {
                self.network.hand_over(clock, node, arrival);
            }
        }
        self.wakes.push(Reverse((clock, node)));
        self.check_health(node);
    }

    /// Takes a datagram at the public address, and says which balancer gets it.
    pub fn route(&mut self, source: SocketAddrV4, datagram: &[u8]) -> Option<u32> {
        let balancer = router::pick(source, &self.in_service)?;
        if !self.balancers[balancer as usize].is_cut_off() {
            let buffer = [&[0; HEADER_LEN], datagram].concat();
            let arrival = Arrival::FromPhone(source.into(), buffer);
            self.network.enter(
                self.clock,
                Duration::ZERO,
                Node::Balancer(balancer),
                arrival,
            );
        }
        Some(balancer)
    }

    /// Takes what a TCP connection brings to the public address.
    pub fn route_tcp(&mut self, source: SocketAddrV4, said: ToBridge) {
        if let ToBridge::Connect = said {
            let ready = self
                .checked_bridges
                .iter()
                .filter(|(_, (is_ready, _))| *is_ready);
            let serving = Vec::from_iter(ready.map(|(number, _)| *number));
            let chosen = router::pick(source, &serving);
            match chosen.filter(|it| self.bridges[*it as usize].process.is_some()) {
                Some(number) => self.connections.insert(source, Node::Bridge(number)),
                None => {
                    return self
                        .effects
                        .push(Effect::ByBridge(source, FromBridge::Closed));
                }
            };
        }
        if let Some(&bridge) = self.connections.get(&source) {
            (self.network).hand_over(self.clock, bridge, Arrival::ByTcp(source, said));
        }
    }

    pub fn next_deadline(&self) -> Duration {
        let wake = self.wakes.peek().map_or(Duration::MAX, |wake| wake.0.0);
        self.failing
            .iter()
            .map(|failing| failing.0)
            .chain(self.checked_bridges.values().map(|(_, until)| *until))
            .fold(wake.min(self.network.next_arrival()), Duration::min)
    }

    /// Runs the machines that are due, and delivers what has arrived.
    pub fn advance(&mut self) {
        let clock = self.clock;
        for (_, balancer) in self.failing.extract_if(.., |failing| failing.0 <= clock) {
            self.grades.remove(&balancer);
            router::keep_best(
                self.grades.iter().map(|(it, grade)| (*it, *grade)),
                &mut self.in_service,
            );
        }
        for (number, _) in self
            .checked_bridges
            .extract_if(.., |_, (_, until)| *until <= clock)
        {
            let lost = self
                .connections
                .extract_if(.., |_, it| *it == Node::Bridge(number));
            (self.effects).extend(lost.map(|(to, _)| Effect::ByBridge(to, FromBridge::Closed)));
        }
        let mut due = Vec::new();
        while let Some(&Reverse((wake, node))) = self.wakes.peek()
            && wake <= clock
        {
            self.wakes.pop();
            if let Some(machine) = self.machine(node).filter(|machine| machine.wake == wake) {
                machine.wake = Duration::MAX;
                due.push(node);
            }
        }
        due.into_iter().for_each(|node| self.run(node, None));
        while let Some((node, arrival)) = self.network.pop_arrival(clock) {
            self.run(node, Some(arrival));
        }
    }

    fn run(&mut self, node: Node, arrival: Option<Arrival>) {
        let clock = self.clock;
        let is_mid_batch = matches!(node, Node::Backend(_))
            && arrival.is_some()
            && self.network.has_more_for(node, clock);
        let shed = self.network.shed(node);
        let (pieces, pools) = (self.pieces.clone(), self.pools());
        let Some(machine) = self.machine(node) else {
            return;
        };
        let now = machine.time(clock);
        let dialled = |client| pools.dialled(machine.public, client);
        let Some(process) = &mut machine.process else {
            return;
        };
        if machine.pauses > 0 {
            let has_room = machine.backlog.len() < SOCKET_BUFFER
                || matches!(arrival, Some(Arrival::ByTcp(..)));
            return machine.backlog.extend(arrival.filter(|_| has_room));
        }
        if let Process::Balancer(balancer) = process {
            balancer.control.set_shedding(shed);
        }
        let (mut outputs, mut decision, mut is_phones) = (Vec::new(), None, false);
        let (arrival, told) = match arrival {
            Some(Arrival::ToBeTold(client, buffer, turn, pace)) => {
                (Some(Arrival::FromPhone(client, buffer)), Some((turn, pace)))
            }
            other => (other, None),
        };
        let refusal = match (&arrival, &mut *process) {
            (Some(Arrival::FromPhone(client, buffer)), Process::Balancer(it)) => {
                let (view, packet) = (it.forwarder.view(), &buffer[HEADER_LEN..]);
                let own =
                    told.and_then(|(turn, pace)| it.notices.answer(now, view, packet, turn, pace));
                let refusal = own.map(|notice| Refusal(Some(notice)));
                refusal.or_else(|| {
                    it.notices
                        .refuse_for_worker(now, view, dialled(*client), packet)
                })
            }
            _ => None,
        };
        match (arrival, &mut *process) {
            (Some(Arrival::FromPhone(client, _)), _) if refusal.is_some() => {
                let notice = refusal.and_then(|it| it.0);
                outputs.extend(notice.map(|it| Output::ToPhone(dialled(client), client, it.into())))
            }
            (Some(Arrival::FromPhone(client, mut buffer)), Process::Balancer(balancer)) => {
                let id = short_header_id(&buffer[HEADER_LEN..]);
                let action =
                    balancer
                        .forwarder
                        .phone_packet(now, client, dialled(client), 0, &mut buffer);
                // Until the router fails over, it may send to one that has not said that it is ready.
                let started = balancer.control.state() != State::Starting;
                decision = id.filter(|_| started).map(|id| (id, action));
                if matches!(
                    action,
                    Action::Doubted { .. } | Action::Watch(Watched::Answered | Watched::Doubted)
                ) {
                    outputs.push(Output::ToPhone(
                        dialled(client),
                        client,
                        balancer.forwarder.doubt().to_vec(),
                    ));
                }
                outputs.extend(carry_out(action, buffer));
            }
            (Some(Arrival::FromNode(from, datagram)), _) => {
                is_phones = matches!(node, Node::Backend(_))
                    && !Framing::Tunnel.is_between_nodes(&datagram);
                process.receive(now, from, datagram, &mut outputs)
            }
            (Some(Arrival::PortClosed(address, quote)), _) => {
                process.port_closed(now, address, &quote, &mut outputs)
            }
            (Some(Arrival::ByTcp(from, said)), Process::Bridge(bridge)) => {
                bridge.hear_phone(now, from, said, &mut outputs)
            }
            (
                Some(Arrival::FromPhone(..) | Arrival::ToBeTold(..) | Arrival::ByTcp(..)) | None,
                _,
            ) => {}
        }
        if is_mid_batch {
            return self.datagrams_to_backends += u64::from(is_phones);
        }
        let wake = process.run(now, &pieces, &mut outputs);
        let wake = machine.clock(wake).max(clock);
        if wake < machine.wake {
            machine.wake = wake;
            self.wakes.push(Reverse((wake, node)));
        }
        self.datagrams_to_backends += u64::from(is_phones);
        if let Some((id, action)) = decision {
            self.judge_routing(node, &id, action);
        }
        outputs
            .into_iter()
            .for_each(|output| self.emit(node, output));
        self.check_health(node);
    }

    fn pools(&self) -> Pools {
        Pools(self.installed.fleet.links.pools)
    }

    fn emit(&mut self, node: Node, output: Output) {
        let pools = self.pools();
        let Some(machine) = self.machine(node) else {
            return;
        };
        match output {
            Output::ToNode(to, datagram) => self.send(node, to, datagram),
            Output::ToPhone(from, SocketAddr::V4(to), datagram)
                if from == pools.dialled(machine.public, to.into()) && !machine.is_cut_off() =>
            {
                self.effects.push(Effect::ToPhone(to, datagram))
            }
            Output::Saw(SocketAddr::V4(address)) => {
                self.effects.push(Effect::ApplicationSaw(address))
            }
            Output::ByBridge(to, said) => {
                if self.connections.get(&to) == Some(&node) {
                    if said == FromBridge::Closed {
                        self.connections.remove(&to);
                    }
                    self.effects.push(Effect::ByBridge(to, said));
                }
            }
            Output::Stored(contents) => machine.disk = Some(contents),
            Output::Photo(photo) => _ = self.depot.entry(photo.key).or_insert(photo.len),
            Output::Logged(event) => self.effects.push(Effect::Logged(node, event)),
            Output::ToPhone(..) | Output::Saw(_) => {}
        }
    }

    fn send(&mut self, sender: Node, to: SocketAddr, datagram: Vec<u8>) {
        if is_message(&datagram) {
            self.traffic.datagrams += 1;
            self.traffic.bytes += datagram.len() as u64;
        }
        let Some(receiver) = node_at(to) else { return };
        let verdict = self.pools().judge(receiver, &datagram);
        self.effects.extend(verdict.map(Effect::Routed));
        let [Some(from), Some(machine)] = [sender, receiver].map(|node| match node {
            Node::Balancer(number) => self.balancers.get(number as usize),
            Node::Backend(number) => self.backends.get(number as usize),
            Node::Bridge(number) => self.bridges.get(number as usize),
        }) else {
            return;
        };
        if from.is_cut_from(machine, &datagram) {
            return;
        }
        if machine.rejects() {
            if !machine.is_cut_from(from, &datagram) {
                let report = Arrival::PortClosed(to, datagram[..datagram.len().min(QUOTED)].into());
                (self.network).hand_over(self.clock, sender, report);
            }
            return;
        }
        let ends = [&from.degradations, &machine.degradations];
        if let Some(delay) = Degradation::cross(ends.into_iter().flatten(), &mut self.random) {
            let (arrival, ends) = (
                Arrival::FromNode(address(sender), datagram),
                (sender, receiver),
            );
            (self.network).send(self.clock, ends, delay, arrival, &mut self.random);
        }
    }

    /// P4, exactly: the owner of an ID is the running worker that minted it, under a key still in use.
    fn judge_routing(&mut self, balancer: Node, id: &[u8; SERVER_ID_LEN], action: Action) {
        let owns = |machine: &Machine| match &machine.process {
            Some(Process::Backend(backend)) => {
                let listener = backend.worker.listener();
                let ages = listener
                    .issuer()
                    .recognise(id)
                    .zip(listener.oldest_generation());
                ages.is_some_and(|(serial, oldest)| serial.generation >= oldest)
            }
            _ => false,
        };
        let chosen = match action {
            Action::ToFleet { to } | Action::Doubted { to } => match node_at(to) {
                Some(Node::Backend(number)) => self.backends.get(number as usize),
                // Relayed: the peer's decision shows in whether the session is answered.
                _ => return,
            },
            Action::Drop(Discard::InvalidId) => None,
            _ => return,
        };
        if chosen.is_some_and(owns) {
            self.effects.push(Effect::Routed(Ok(())));
        } else if let Some(owner) = self.backends.iter().find(|machine| owns(machine)) {
            let fault = format!("{balancer} decided {action:?} for an ID of {}", owner.node);
            self.effects.push(Effect::Routed(Err(fault)));
        }
    }

    /// The router's health check.
    fn check_health(&mut self, node: Node) {
        if let Node::Bridge(number) = node {
            let machine = &self.bridges[number as usize];
            let noticed = self.clock + self.installed.fleet.failover;
            if machine.answers() {
                (self.checked_bridges).insert(number, (machine.is_ready(), Duration::MAX));
            } else if let Some((_, until)) = self.checked_bridges.get_mut(&number) {
                *until = noticed.min(*until);
            }
        }
        let Node::Balancer(number) = node else { return };
        let machine = &self.balancers[number as usize];
        let known = self.grades.get(&number).copied();
        if machine.answers() {
            self.failing.retain(|failing| failing.1 != number);
            if machine.grade() != known {
                self.grades.remove(&number);
                self.grades
                    .extend(machine.grade().map(|grade| (number, grade)));
                router::keep_best(
                    self.grades.iter().map(|(it, grade)| (*it, *grade)),
                    &mut self.in_service,
                );
            }
        } else if known.is_some() && self.failing.iter().all(|failing| failing.1 != number) {
            self.failing
                .push((self.clock + self.installed.fleet.failover, number));
        }
    }
}

fn short_header_id(datagram: &[u8]) -> Option<[u8; SERVER_ID_LEN]> {
    let (first, rest) = datagram.split_first()?;
    rest.first_chunk().copied().filter(|_| first & 0x80 == 0)
}
