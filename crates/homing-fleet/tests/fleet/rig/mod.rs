//! Balancers, workers and phones in one thread. Packets inside the fleet take no time.

mod bridges;
mod nodes;
mod phone;

use std::collections::{BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use homing_fleet::admin::{Exchange, Progress, Request, Response};
use homing_fleet::balancer::Watched;
use homing_fleet::{Action, BackendRange, Event, Region, Secrets, State, Time};
use homing_route::tunnel::HEADER_LEN;

pub use self::bridges::{BridgeNode, bridge};
pub use self::nodes::{BalancerNode, Disk, Life, WorkerNode};
pub use self::phone::{Phone, Tls};

pub const PUBLIC: SocketAddr = address(Ipv4Addr::new(203, 0, 113, 1), 443);
pub const OPERATOR: SocketAddr = address(Ipv4Addr::new(10, 9, 0, 1), 9);
pub const RTT: Duration = ms(60);
const STEP: Duration = ms(5);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn secs(secs: u64) -> Duration {
    Duration::from_secs(secs)
}

const fn address(ip: Ipv4Addr, port: u16) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(ip), port)
}

pub fn balancer(index: usize) -> SocketAddr {
    address(Ipv4Addr::from_bits(0x0a01_0000 + index as u32), 7000)
}

/// A public address that only this balancer has.
pub fn own_public(index: usize) -> SocketAddr {
    address(Ipv4Addr::new(203, 0, 114, index as u8), 443)
}

pub fn worker(index: usize) -> SocketAddr {
    address(Ipv4Addr::from_bits(0x0a02_0000 + index as u32), 7100)
}

pub fn range() -> BackendRange {
    BackendRange::new(worker(0).ip(), 16, 7000..=7255).unwrap()
}

pub fn secrets() -> Secrets {
    Secrets::new([7; 32])
}

#[derive(Clone, Debug)]
pub struct Datagram {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
}

impl Datagram {
    pub fn is_control(&self) -> bool {
        self.bytes.get(1).is_some_and(|flags| flags >> 2 == 3)
    }

    pub fn is_of_a_session(&self) -> bool {
        self.bytes.get(1).is_some_and(|flags| flags >> 2 < 3)
    }
}

pub struct Rig {
    pub now: Time,
    pub tls: Tls,
    pub secrets: Secrets,
    /// For the balancers that start from now on.
    pub range: BackendRange,
    pub rotate_every: Option<Duration>,
    /// How many balancers the operator says may run at once. `None` is all that have been started.
    pub stated: Option<u32>,
    /// How many doubts the balancers have sent.
    pub doubts: usize,
    pub balancers: Vec<BalancerNode>,
    pub workers: Vec<WorkerNode>,
    pub bridges: Vec<BridgeNode>,
    /// The addresses of the first workers, if they share a machine.
    pub siblings: Vec<SocketAddr>,
    pub phones: Vec<Phone>,
    /// The address at which a packet from there reaches the balancers.
    pub public_of: Box<dyn Fn(SocketAddr) -> SocketAddr>,
    /// The router sends every phone to this one, whatever its grade.
    pub only_balancer: Option<usize>,
    /// Datagrams inside the fleet for which this is true are lost.
    pub lose: Box<dyn Fn(&Datagram) -> bool>,
    /// Those for which this is true draw a report of a closed port.
    pub refuse: Box<dyn Fn(&Datagram) -> bool>,
    /// Changes datagrams inside the fleet as they are sent.
    pub alter: Box<dyn Fn(&mut Datagram)>,
    /// How long each datagram inside the fleet waits.
    pub queue: Duration,
    /// Each node's region, which those that start from now on are told.
    pub region_of: fn(SocketAddr) -> Option<Region>,
    /// How much longer a datagram takes from one node to another.
    pub distance: Box<dyn Fn(&Datagram) -> Duration>,
    /// Set to `Some` to record what passes inside the fleet.
    pub tape: Option<Vec<Datagram>>,
    /// What the fleet sent to addresses that no phone has.
    pub strays: Vec<Datagram>,
    pub events: Vec<(SocketAddr, Event)>,
    /// Phones' packets that a balancer dropped.
    pub dropped: usize,
    pub rng: fastrand::Rng,
    inside: VecDeque<Datagram>,
    queued: VecDeque<(Time, Datagram)>,
    /// On their way to and from phones, with their times of arrival.
    outside: VecDeque<(Time, Datagram)>,
}

impl Rig {
    /// A fleet that is ready.
    pub fn new(balancers: usize, workers: usize) -> Self {
        let mut rig = Self {
            now: Time::from_micros(1_000_000),
            tls: Tls::new(),
            secrets: secrets(),
            rotate_every: None,
            stated: None,
            range: range(),
            doubts: 0,
            balancers: Vec::new(),
            workers: Vec::new(),
            bridges: Vec::new(),
            siblings: Vec::new(),

            phones: Vec::new(),
            public_of: Box::new(|_| PUBLIC),
            only_balancer: None,
            lose: Box::new(|_| false),
            refuse: Box::new(|_| false),
            alter: Box::new(|_| {}),
            queue: Duration::ZERO,
            region_of: |_| None,
            distance: Box::new(|_| Duration::ZERO),
            queued: VecDeque::new(),
            tape: None,
            strays: Vec::new(),
            events: Vec::new(),
            dropped: 0,
            rng: fastrand::Rng::with_seed(1),
            inside: VecDeque::new(),
            outside: VecDeque::new(),
        };
        (0..balancers).for_each(|index| rig.start_balancer(index, Disk::Empty));
        (0..workers).for_each(|index| rig.start_worker(index, Disk::Empty));
        rig.until(secs(2), "the fleet is ready", |rig| {
            rig.balancers.iter().all(|node| node.core.is_ready())
                && rig
                    .workers
                    .iter()
                    .all(|node| node.core.state() == State::Ready)
        });
        rig.run(ms(200));
        rig
    }

    /// A fleet with phones that have connected and send four times a second.
    pub fn busy(balancers: usize, workers: usize, phones: usize) -> Self {
        let mut rig = Self::new(balancers, workers);
        rig.connect(phones);
        rig
    }

    pub fn dial(&mut self, phones: usize) {
        for _ in 0..phones {
            let (index, seed) = (self.phones.len(), self.seed());
            self.phones
                .push(Phone::new(self.now, index, &self.tls, seed));
        }
    }

    pub fn connect(&mut self, phones: usize) {
        let first = self.phones.len();
        self.dial(phones);
        self.until(secs(5), "the phones have connected", |rig| {
            rig.phones[first..].iter().all(|phone| {
                assert_eq!(phone.session.close_reason(), None);
                phone.echoed > 0
            })
        });
    }

    pub fn seed(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.rng.u8(..))
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.step();
        }
    }

    /// How long it took.
    #[track_caller]
    pub fn until(&mut self, limit: Duration, what: &str, done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            assert!(self.now - start < limit, "not within {limit:?}: {what}");
            self.step();
        }
        self.now - start
    }

    fn step(&mut self) {
        self.now += STEP;
        while let Some((_, datagram)) = self.queued.pop_front_if(|(at, _)| *at <= self.now) {
            self.deliver(datagram);
        }
        while let Some((_, datagram)) = self.outside.pop_front_if(|(at, _)| *at <= self.now) {
            if datagram.to == PUBLIC {
                self.route(datagram);
            } else {
                match Phone::index_of(datagram.to).and_then(|index| self.phones.get_mut(index)) {
                    Some(phone) => phone.receive(self.now, datagram),
                    None => self.strays.push(datagram),
                }
            }
        }
        for phone in &mut self.phones {
            let arrival = self.now + RTT / 2;
            self.outside.extend(
                phone
                    .drive(self.now)
                    .into_iter()
                    .map(|sent| (arrival, sent)),
            );
        }
        (0..self.balancers.len()).for_each(|index| self.drive_balancer(index));
        self.drive_bridges();
        self.settle();
        for index in 0..self.workers.len() {
            self.drive_worker(index);
            self.settle();
        }
    }

    /// A phone keeps to its own balancer for as long as that one is running, and no other has a better grade.
    fn route(&mut self, datagram: Datagram) {
        if self.cross_a_bridge(&datagram) {
            return;
        }
        let (count, phone) = (
            self.balancers.len(),
            Phone::index_of(datagram.from).unwrap_or(0),
        );
        let grade = |node: &BalancerNode| {
            node.core
                .state()
                .grade()
                .filter(|_| node.life == Life::Running)
        };
        let best = self.balancers.iter().filter_map(grade).max();
        let serving = |index: &usize| best.is_some() && grade(&self.balancers[*index]) == best;
        let own = (0..count).map(|step| (phone + step) % count).find(serving);
        if let Some(index) = self.only_balancer.or(own) {
            let action = self.arrive(index, datagram.from, &datagram.bytes);
            self.dropped += usize::from(matches!(action, Action::Drop(_)));
        }
    }

    /// A datagram reaches the public address at one balancer.
    pub fn arrive(&mut self, index: usize, from: SocketAddr, packet: &[u8]) -> Action {
        let mut buffer = [&[0; HEADER_LEN], packet].concat();
        let forwarder = &mut self.balancers[index].forwarder;
        let action = forwarder.phone_packet(self.now, from, (self.public_of)(from), 0, &mut buffer);
        if matches!(
            action,
            Action::Doubted { .. } | Action::Watch(Watched::Answered | Watched::Doubted)
        ) {
            let doubt = Datagram {
                from: PUBLIC,
                to: from,
                bytes: forwarder.doubt().to_vec(),
            };
            self.outside.push_back((self.now + RTT / 2, doubt));
            self.doubts += 1;
        }
        self.act(index, action, buffer);
        action
    }

    fn act(&mut self, index: usize, action: Action, bytes: Vec<u8>) {
        match action {
            Action::ToFleet { to } | Action::Doubted { to } | Action::Probe { to } => {
                self.send(balancer(index), to, bytes)
            }
            Action::ToPhone {
                client,
                public,
                len,
                ..
            } => {
                let bytes = bytes[HEADER_LEN..][..len].to_vec();
                let datagram = Datagram {
                    from: public,
                    to: client,
                    bytes,
                };
                self.outside.push_back((self.now + RTT / 2, datagram));
            }
            Action::ToBridge { to, len } => self.send(balancer(index), to, bytes[..len].to_vec()),
            Action::Control | Action::Held | Action::Watch(_) | Action::Drop(_) => {}
        }
    }

    pub fn send(&mut self, from: SocketAddr, to: SocketAddr, bytes: Vec<u8>) {
        self.inside.push_back(Datagram { from, to, bytes });
    }

    /// Delivers all that is in flight inside the fleet.
    pub fn settle(&mut self) {
        while let Some(mut datagram) = self.inside.pop_front() {
            (self.alter)(&mut datagram);
            if (self.refuse)(&datagram) {
                self.report_closed(&datagram);
            } else if !(self.lose)(&datagram) {
                if let Some(tape) = &mut self.tape {
                    tape.push(datagram.clone());
                }
                let distance = (self.distance)(&datagram);
                let due = self.now + self.queue + distance;
                if due == self.now {
                    self.deliver(datagram);
                } else if self.queue.is_zero() {
                    let place = self.queued.partition_point(|it| it.0 <= due);
                    self.queued.insert(place, (due, datagram));
                } else {
                    self.queued.push_back((due, datagram));
                }
            }
        }
    }

    /// Loses everything between these nodes and the rest.
    pub fn cut_off(&mut self, nodes: impl IntoIterator<Item = SocketAddr>) {
        let nodes: BTreeSet<_> = nodes.into_iter().collect();
        self.lose = Box::new(move |sent| nodes.contains(&sent.from) != nodes.contains(&sent.to));
    }

    pub fn cut_between(&mut self, one: SocketAddr, other: SocketAddr) {
        self.lose =
            Box::new(move |sent| [(one, other), (other, one)].contains(&(sent.from, sent.to)));
    }

    pub fn heal(&mut self) {
        self.lose = Box::new(|_| false);
        self.refuse = Box::new(|_| false);
    }

    pub fn ask(
        &mut self,
        secrets: &Secrets,
        node: SocketAddr,
        request: Request,
    ) -> Option<Response> {
        let mut exchange = Exchange::new(secrets, request, self.rng.u64(..));
        for _ in 0..2 {
            exchange
                .datagrams()
                .into_iter()
                .for_each(|bytes| self.send(OPERATOR, node, bytes));
            self.settle();
            for answer in self
                .strays
                .extract_if(.., |stray| stray.to == OPERATOR)
                .collect::<Vec<_>>()
            {
                if let Progress::Done(response) = exchange.receive(&answer.bytes) {
                    return Some(response);
                }
            }
        }
        None
    }

    /// Asks a balancer each second until it agrees, as an operator's tool does.
    #[track_caller]
    pub fn rotate(&mut self, index: usize) {
        for _ in 0..10 {
            let rotated = self.balancers[index].core.rotate(self.now).is_ok();
            self.run(secs(1));
            if rotated {
                return;
            }
        }
        panic!("{:?}", self.balancers[index].core.status(self.now));
    }

    /// The workers whose phones any balancer has begun to reset, on proof or on silence.
    pub fn deaths(&self) -> BTreeSet<SocketAddr> {
        let died = |(_, event): &(_, Event)| match event {
            Event::Died { worker, .. } | Event::Silent(worker) => Some(*worker),
            _ => None,
        };
        self.events.iter().filter_map(died).collect()
    }

    pub fn states(&self) -> Vec<State> {
        self.balancers.iter().map(|it| it.core.state()).collect()
    }

    pub fn phones_of(&self, worker: usize) -> Vec<usize> {
        let phones: Vec<_> = (0..self.phones.len())
            .filter(|&index| self.phones[index].owner == Some(worker))
            .collect();
        assert!(
            !phones.is_empty(),
            "worker {worker} has no session to test with"
        );
        phones
    }

    /// Every session but those of `lost` workers is open, and gets back all that it has sent.
    #[track_caller]
    pub fn assert_flowing_except(&mut self, lost: &[usize]) {
        let spared = |phone: &&Phone| phone.owner.is_none_or(|owner| !lost.contains(&owner));
        let written: Vec<_> = self
            .phones
            .iter()
            .filter(spared)
            .map(|phone| phone.written)
            .collect();
        self.until(secs(5), "every session flows", |rig| {
            rig.phones
                .iter()
                .filter(spared)
                .zip(&written)
                .all(|(phone, written)| {
                    assert_eq!(
                        phone.session.close_reason(),
                        None,
                        "owner {:?}",
                        phone.owner
                    );
                    phone.echoed > *written
                })
        });
    }

    #[track_caller]
    pub fn assert_flowing(&mut self) {
        self.assert_flowing_except(&[]);
    }
}
