//! Delays and loses the traffic of degraded nodes. The firewall diverts it here, and gives each
//! datagram its ports back when it is sent on.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;
use std::time::Instant;

use homing_udp::{Envelope, RecvBatch, SendBatch, Socket};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::clock::TICK;
use super::layout::Layout;
use super::link::{self, BATCH};
use crate::check::Node;
use crate::scenario::Degradation;

/// The port that diverted datagrams come to, on every loopback address.
pub const PORT: u16 = 4999;

/// The handle of the line's thread, which ends when this is dropped.
pub struct DelayLine(Sender<Vec<(Node, Degradation)>>);

struct Line {
    socket: Socket,
    /// Each node and its tunnel address, by the IP that it has to itself.
    nodes: FxHashMap<IpAddr, (Node, SocketAddrV4)>,
    degraded: Vec<(Node, Degradation)>,
    /// By when they are due, and then in the order of arrival.
    held: BTreeMap<(Instant, u64), (Envelope, Vec<u8>)>,
    taken: u64,
    random: SmallRng,
}

impl DelayLine {
    pub fn start(layout: &Layout, seed: u64) -> anyhow::Result<Self> {
        let entry = |node| {
            let address = layout.tunnel(node);
            (IpAddr::V4(*address.ip()), (node, address))
        };
        let line = Line {
            socket: link::bind(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, PORT))?,
            nodes: layout.nodes().map(entry).collect(),
            degraded: Vec::new(),
            held: BTreeMap::new(),
            taken: 0,
            random: SmallRng::seed_from_u64(seed),
        };
        let (sender, changes) = mpsc::channel();
        thread::spawn(move || line.run(&changes));
        Ok(Self(sender))
    }

    /// Replaces the degradations in force.
    pub fn set(&self, degraded: Vec<(Node, Degradation)>) {
        self.0.send(degraded).expect("the line outlives its handle");
    }
}

impl Line {
    fn run(mut self, changes: &Receiver<Vec<(Node, Degradation)>>) {
        let (mut incoming, mut outgoing) = (RecvBatch::new(BATCH), SendBatch::new());
        loop {
            match changes.try_recv() {
                Ok(degraded) => self.degraded = degraded,
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return,
            }
            // An error leaves the batch empty.
            let _ = self.socket.recv(&mut incoming);
            let now = Instant::now();
            for datagram in incoming.iter_mut() {
                self.hold(now, [datagram.from.ip(), datagram.to.ip()], datagram.bytes);
            }
            while let Some(first) = self.held.first_entry().filter(|it| it.key().0 <= now) {
                let (envelope, bytes) = first.remove();
                outgoing.push(envelope, &[&bytes]);
            }
            self.socket.send(&mut outgoing);
            if !incoming.is_full() {
                thread::sleep(TICK);
            }
        }
    }

    fn hold(&mut self, now: Instant, ends: [IpAddr; 2], bytes: &[u8]) {
        let [Some(from), Some(to)] = ends.map(|ip| self.nodes.get(&ip)) else {
            return;
        };
        let met = (self.degraded.iter()).filter(|(node, _)| [from.0, to.0].contains(node));
        if let Some(delay) = Degradation::cross(met.map(|it| &it.1), &mut self.random) {
            self.taken += 1;
            let held = (link::envelope(*from.1.ip(), to.1), bytes.to_vec());
            self.held.insert((now + delay, self.taken), held);
        }
    }
}
