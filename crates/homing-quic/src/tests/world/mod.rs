//! The fixture: a phone, a network and a server on one virtual clock.

pub mod fleet;
mod network;
mod phone;
mod server;
pub mod tls;

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

pub use self::network::Network;
pub use self::phone::{OurPhone, Phone, content};
pub use self::server::Server;
use crate::*;

pub const PUBLIC: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 443));
const START: Time = Time::from_micros(1_000_000);

pub struct World<P = OurPhone> {
    pub now: Time,
    pub network: Network,
    pub server: Server,
    pub phone: P,
}

/// How to make a world.
pub struct Setup {
    pub seed: u64,
    pub rtt_ms: u64,
    pub client: TransportConfig,
    pub client_tls: rustls::ClientConfig,
    pub server: ServerConfig,
}

impl Setup {
    pub fn new(rtt_ms: u64) -> Self {
        let server = ServerConfig::new(tls::server(1));
        Self {
            seed: 1,
            rtt_ms,
            client: TransportConfig::default(),
            client_tls: tls::client(),
            server,
        }
    }

    pub fn client_config(&self) -> ClientConfig {
        ClientConfig {
            tls: Arc::new(self.client_tls.clone()),
            transport: Arc::new(self.client.clone()),
            server_name: "localhost".try_into().unwrap(),
            server: PUBLIC,
        }
    }

    pub fn with_phone<P>(self, phone: P) -> World<P> {
        let mut network = Network::new(self.seed);
        network.add_link(self.rtt_ms);
        World {
            now: START,
            network,
            server: Server::new(START, self.server),
            phone,
        }
    }

    /// Nothing has been sent yet.
    pub fn dial(self) -> World {
        let phone = OurPhone::new(START, &self.client_config(), self.seed);
        self.with_phone(phone)
    }

    /// Connected and quiet, with one stream open.
    pub fn connect(self) -> World {
        let mut world = self.dial();
        world.finish_connecting();
        world
    }
}

impl<P: Phone> World<P> {
    pub fn run(&mut self, ms: u64) {
        self.run_until(ms, |_| false);
    }

    /// The milliseconds that it took, if `done` held within `limit_ms`.
    pub fn run_until(
        &mut self,
        limit_ms: u64,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> Option<u64> {
        let (start, end) = (self.now, self.now.after(limit_ms * 1000));
        loop {
            self.settle();
            if done(self) {
                return Some(self.now.micros_since(start) / 1000);
            }
            self.settle();
            if self.now == end {
                return None;
            }
            let deadlines = [
                self.network.next_arrival(),
                self.server.listener.next_timeout(),
                self.phone.deadline(),
            ];
            let next = deadlines.into_iter().flatten().fold(end, Time::min);
            assert!(
                next > self.now,
                "a timer is stuck: {deadlines:?} at {:?}",
                self.now
            );
            self.now = next;
        }
    }

    fn settle(&mut self) {
        loop {
            let (mut busy, mut up) = (false, Vec::new());
            while let Some(mut packet) = self.network.pop_arrival(self.now) {
                busy = true;
                if packet.to_server {
                    up.push(packet);
                } else if let Some(link) = self.network.link_at(packet.address) {
                    self.phone.receive(self.now, link as u32, &mut packet.bytes);
                }
            }
            for packets in up.chunk_by_mut(|one, next| one.address == next.address) {
                let remote = packets[0].address;
                let mut run: Vec<_> = packets.iter_mut().map(|it| &mut it.bytes[..]).collect();
                self.server.receive_together(self.now, remote, &mut run);
            }
            busy |= self.server.run(self.now, &mut self.network);
            busy |= self.phone.run(self.now, &mut self.network);
            if !busy {
                return;
            }
        }
    }

    /// Changes the ID key, and has every session's IDs replaced at once.
    pub fn rotate_and_renew(&mut self) {
        let listener = &mut self.server.listener;
        listener.issuer_mut().rotate();
        listener.renew_ids(self.now, std::time::Duration::ZERO);
    }

    pub fn address(&self, local: u32) -> SocketAddr {
        self.network.links[local as usize].address
    }

    /// The milliseconds until all that the phone has written is echoed.
    #[track_caller]
    pub fn await_echo(&mut self, limit_ms: u64) -> u64 {
        self.run_until(limit_ms, |world| world.phone.is_echoed())
            .expect("no echo in time")
    }
}

impl World {
    pub fn finish_connecting(&mut self) {
        self.run_until(10_000, |world| world.phone.session.is_established())
            .expect("no handshake");
        self.phone.open();
        self.echo(1);
        self.run(2000);
    }

    /// The milliseconds until `len` more bytes on the first stream have come back.
    #[track_caller]
    pub fn echo(&mut self, len: u64) -> u64 {
        self.phone.send(0, len);
        self.await_echo(120_000)
    }

    /// The old path keeps working.
    pub fn soft_move(&mut self, rtt_ms: u64) -> u32 {
        self.phone.local = self.network.add_link(rtt_ms);
        self.phone.session.migrate(self.now, self.phone.local);
        self.phone.local
    }

    pub fn lose_path(&mut self, local: u32) {
        self.network.links[local as usize].up = false;
        self.phone.session.path_lost(self.now, local);
    }

    pub fn hard_move(&mut self, rtt_ms: u64) -> u32 {
        self.lose_path(self.phone.local);
        self.soft_move(rtt_ms)
    }

    pub fn rebind(&mut self) -> SocketAddr {
        self.network.rebind(self.phone.local)
    }

    pub fn link(&mut self) -> &mut network::Link {
        &mut self.network.links[self.phone.local as usize]
    }

    /// Sends the server an authentic packet with these frames, and lets it act.
    pub fn forge_up(&mut self, payload: &[u8]) {
        let packet = self.phone.session.forge(self.now, payload);
        self.network
            .inject(self.now, true, self.address(self.phone.local), &packet);
        self.run(0);
    }

    pub fn forge_down(&mut self, payload: &[u8]) {
        let packet = self.server.session().forge(self.now, payload);
        self.network
            .inject(self.now, false, self.address(self.phone.local), &packet);
        self.run(0);
    }

    /// Whether the server runs on the phone's newest path.
    pub fn has_followed(&mut self) -> bool {
        self.server.session().route().remote == self.address(self.phone.local)
    }
}

/// Frames made only of integers.
pub fn varints(fields: &[u64]) -> Vec<u8> {
    let mut bytes = vec![0; 8 * fields.len()];
    let mut out = wire::varint::Writer::new(&mut bytes);
    out.try_varints(fields);
    let len = out.len();
    bytes[..len].to_vec()
}

pub fn is_stream(frame: &frame::Frame<'_>) -> bool {
    matches!(frame, frame::Frame::Stream { .. })
}

pub fn is_challenge(frame: &frame::Frame<'_>) -> bool {
    matches!(frame, frame::Frame::PathChallenge(_))
}
