//! The edge on a balancer's machine. It unwraps phones' datagrams and sends them on from their
//! virtual addresses, so that the balancer sees only plain UDP, and it wraps the replies.
//! With direct return a backend's machine has one too, for the replies alone.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::thread;
use std::time::Duration;

use homing_udp::{RecvBatch, SendBatch, Socket};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;

use super::bundle::{self, Bundle, Entry};
use super::clock::{Clock, TICK};
use super::layout::{EDGE_THREADS, Layout};
use super::link::{self, BATCH, Traffic};
use super::twins::TWIN_IP;
use super::ways::STRAIGHT;
use super::weather::{Watch, Weather, waiting_since};
use crate::check::Node;
use crate::world::FIRST_VIRTUAL_IP;

/// One thread of an edge.
pub struct Edge {
    socket: Socket,
    /// By shard, a socket that speaks for its addresses. A reply's port says which shard it is
    /// for, so the edge keeps nothing for each phone.
    lanes: FxHashMap<u16, Lane>,
    /// The machines of phones that this thread serves, and the replies that wait for each.
    trunks: Vec<(SocketAddr, Bundle)>,
    /// The public address of each balancer that is on this machine.
    publics: Vec<Option<SocketAddrV4>>,
    /// The first of them, by which a shard knows the way that a reply came.
    balancer: u16,
    relay: SocketAddrV4,
    poll: Poll,
    incoming: RecvBatch,
    to_shards: SendBatch,
    to_balancers: SendBatch,
    traffic: Traffic,
    watch: Watch,
}

struct Lane {
    socket: Socket,
    /// An index into `trunks`.
    trunk: usize,
}

impl Edge {
    pub fn open(layout: &Layout, host: Ipv4Addr, thread: usize, mtu: u16) -> anyhow::Result<Self> {
        let served = (thread..layout.phone_hosts.len()).step_by(EDGE_THREADS);
        let trunks = served.map(|phone_host| layout.trunk(phone_host));
        let poll = Poll::new()?;
        let mut lanes = FxHashMap::default();
        for shard in
            (0..layout.shards).filter(|shard| layout.shard_host(*shard) % EDGE_THREADS == thread)
        {
            let socket = link::bind(SocketAddrV4::new(
                Ipv4Addr::UNSPECIFIED,
                Layout::lane_port(shard),
            ))?;
            let source = &mut SourceFd(&socket.as_raw_fd());
            poll.registry()
                .register(source, Token(shard as usize), Interest::READABLE)?;
            let trunk = layout.shard_host(shard) / EDGE_THREADS;
            lanes.insert(shard as u16, Lane { socket, trunk });
        }
        let is_here = |number| *layout.tunnel(Node::Balancer(number)).ip() == host;
        let local = |number| is_here(number).then(|| layout.public(number));
        Ok(Self {
            socket: link::bind(Layout::edge(host, thread))?,
            lanes,
            trunks: trunks
                .map(|trunk| (trunk.into(), Bundle::new(trunk, mtu)))
                .collect(),
            publics: (0..layout.balancers).map(local).collect(),
            balancer: ((0..layout.balancers).find(|it| is_here(*it)))
                .map_or(STRAIGHT, |it| it as u16),
            relay: Layout::relay(host),
            poll,
            incoming: RecvBatch::new(BATCH),
            to_shards: SendBatch::new(),
            to_balancers: SendBatch::new(),
            traffic: Traffic::default(),
            watch: Watch::new(host),
        })
    }

    /// Carries datagrams until the run stops.
    pub fn run(mut self, clock: &Clock) -> (Traffic, Weather) {
        let mut events = Events::with_capacity(self.lanes.len().max(1));
        let mut polled = Duration::ZERO;
        while !clock.is_stopped() {
            let more = self.unwrap_batch(clock);
            let before = std::mem::replace(&mut polled, clock.now());
            // An interrupted poll reports nothing, and the next reports it all.
            let _ = self.poll.poll(&mut events, Some(Duration::ZERO));
            for event in &events {
                while self.wrap_batch(waiting_since(before, clock.now()), event.token().0 as u16) {}
            }
            let now = clock.now();
            for (_, replies) in &mut self.trunks {
                replies.close_if_due(now, &mut self.to_shards);
            }
            self.traffic.dropped += self.socket.send(&mut self.to_shards).failed;
            if !more {
                thread::sleep(TICK);
            }
        }
        let sockets = self
            .lanes
            .values()
            .map(|lane| &lane.socket)
            .chain([&self.socket]);
        self.traffic.dropped += sockets
            .flat_map(Socket::kernel_drops)
            .map(u64::from)
            .sum::<u64>();
        (self.traffic, self.watch.finish())
    }

    /// Takes bundles only from the run's machines, and only for this machine's balancers.
    fn unwrap_batch(&mut self, clock: &Clock) -> bool {
        if self.socket.recv(&mut self.incoming).is_err() {
            return false;
        }
        for bundle in self.incoming.iter_mut() {
            if self.trunks.iter().all(|(trunk, _)| *trunk != bundle.from) {
                continue;
            }
            let entries = self.watch.time(clock.now(), bundle.from, bundle.bytes);
            let mut entries = bundle::entries(entries).peekable();
            while let Some(entry) = entries.next() {
                let Some(lane) = self.lanes.get(&entry.shard) else {
                    continue;
                };
                if entry.ip == TWIN_IP {
                    (self.to_balancers)
                        .push(link::envelope(TWIN_IP, self.relay), &[entry.datagram]);
                } else if let Some(&Some(public)) = self.publics.get(usize::from(entry.balancer))
                    && is_virtual(entry.ip)
                {
                    self.traffic.up += 1;
                    self.traffic.up_bytes += entry.datagram.len() as u64;
                    self.to_balancers
                        .push(link::envelope(entry.ip, public), &[entry.datagram]);
                }
                if entries.peek().is_none_or(|next| next.shard != entry.shard) {
                    self.traffic.dropped += lane.socket.send(&mut self.to_balancers).failed;
                }
            }
        }
        self.incoming.is_full()
    }

    fn wrap_batch(&mut self, since: Duration, shard: u16) -> bool {
        let lane = &self.lanes[&shard];
        if lane.socket.recv(&mut self.incoming).is_err() {
            return false;
        }
        for reply in self.incoming.iter_mut() {
            if let IpAddr::V4(ip) = reply.to.ip()
                && (is_virtual(ip) || ip == TWIN_IP)
            {
                if ip != TWIN_IP {
                    self.traffic.down += 1;
                    self.traffic.down_bytes += reply.bytes.len() as u64;
                }
                let entry = Entry {
                    ip,
                    shard,
                    balancer: self.balancer,
                    datagram: reply.bytes,
                };
                self.trunks[lane.trunk]
                    .1
                    .push(since, entry, &mut self.to_shards);
            }
        }
        self.incoming.is_full()
    }
}

fn is_virtual(ip: Ipv4Addr) -> bool {
    ip.is_loopback() && ip >= FIRST_VIRTUAL_IP
}
