//! The traffic: 20,000 sessions of uneven weight, from 100,000 addresses, to 400 workers.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use etherparse::PacketBuilder;
use fastrand::Rng;
use homing_fleet::{BackendRange, View};
use homing_route::Owner;
use homing_route::tunnel::{HEADER_LEN, Header, Kind};
use homing_udp::{Envelope, Options, SendBatch, Socket};

use crate::rig::{ARM_MAC, WIRE_MAC};
use crate::support;

pub const PUBLIC: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(203, 0, 113, 7), 443);
pub const TUNNEL: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 1, 0, 1), 4434);
pub const WORKERS: u32 = 400;
pub const WORKER_PORT: u16 = 5000;
const SESSIONS: usize = 20_000;

const HEADERS_LEN: usize = 42;
/// Where the stamp lies in a phone's packet or a reply, and how long it is.
const STAMP_AT: usize = 40;
const STAMP_LEN: usize = 24;
pub const MIN_SIZE: usize = STAMP_AT + STAMP_LEN + 8;

/// As in `rig.bpf.c`.
pub const VARIES_AT: usize = 24;
pub const PART_LEN: usize = 56;

/// A generator sends what is due at these intervals, as one run, but no more than this many frames.
const TICK: Duration = Duration::from_micros(40);
const MAX_RUN: usize = 24;

pub fn range() -> BackendRange {
    BackendRange::new([10, 2, 0, 0].into(), 16, 5000..=5255).expect("the range is valid")
}

pub fn worker(index: u32) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(0x0a02_0001 + index), WORKER_PORT)
}

#[derive(Clone, Copy, PartialEq)]
pub enum Shape {
    /// From phones, to be tunnelled to the workers that their IDs name.
    ToOwners,
    /// From phones, to any worker, with no tunnel.
    ToAnyWorker,
    /// From workers, through the tunnel.
    Replies,
}

impl Shape {
    /// How many parts a record needs, to hold a frame as far as its ID or the MAC goes.
    pub fn parts(self) -> usize {
        if self == Self::Replies { 2 } else { 1 }
    }

    /// The stamp's offset in a frame that enters the balancer, and in one that leaves it.
    pub fn stamp_at(self) -> (usize, usize) {
        let (bare, tunnelled) = (HEADERS_LEN + STAMP_AT, HEADERS_LEN + HEADER_LEN + STAMP_AT);
        match self {
            Self::ToOwners => (bare, tunnelled),
            Self::ToAnyWorker => (bare, bare),
            Self::Replies => (tunnelled, bare),
        }
    }
}

pub struct Load {
    pub shape: Shape,
    /// The start of every frame.
    pub constant: [u8; VARIES_AT],
    /// What follows in each frame, and then the end of its stamp, in the order of sending.
    pub records: Vec<u8>,
    pub frame_len: usize,
}

impl Load {
    /// `size` is the length of a QUIC packet.
    pub fn new(shape: Shape, size: usize, addresses: usize, keys: &View) -> Result<Self> {
        let mut rng = Rng::with_seed(1);
        let owners: Vec<_> = (0..SESSIONS).map(|_| worker(rng.u32(..WORKERS))).collect();
        let (mut records, mut frame) = (Vec::new(), Vec::new());
        for index in 0..addresses {
            let worker = owners[index * SESSIONS / addresses];
            let phone = SocketAddrV4::new(
                Ipv4Addr::from_bits(0x6440_0000 + index as u32),
                rng.u16(1024..),
            );
            let id = support::mint(
                keys,
                0,
                Owner {
                    worker,
                    incarnation: 1,
                },
                index as u32,
            );
            let mut payload = support::packet(&id, size, &mut rng);
            let expected = match shape {
                Shape::ToOwners => worker,
                Shape::ToAnyWorker => SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0),
                Shape::Replies => phone,
            };
            let left = ((size - STAMP_AT) as u16).to_ne_bytes();

            let (from, to) = if shape == Shape::Replies {
                (worker, TUNNEL)
            } else {
                (phone, PUBLIC)
            };
            if shape == Shape::Replies {
                let header = Header {
                    kind: Kind::ToPhone,
                    ecn: 0,
                    epoch: 0,
                    client: SocketAddr::V4(phone),
                    public: PUBLIC.into(),
                    bridged: false,
                };
                payload.splice(..0, header.seal(&keys.tunnel_keys().current, &payload));
            }
            frame.clear();
            let ip = PacketBuilder::ethernet2(WIRE_MAC, ARM_MAC).ipv4(
                from.ip().octets(),
                to.ip().octets(),
                64,
            );
            ip.udp(from.port(), to.port()).write(&mut frame, &payload)?;
            // With no UDP checksum nobody pays to verify one, as if the card had.
            frame[HEADERS_LEN - 2..HEADERS_LEN].fill(0);
            let varying = &frame[VARIES_AT..][..shape.parts() * PART_LEN - 8];
            let (ip, port) = (expected.ip().octets(), expected.port().to_be_bytes());
            records.push([varying, &ip, &port, &left].concat());
        }
        // Squaring gives every address a turn, and the busiest 1% of sessions 10% of the packets.
        let turns = 2 * addresses as u128;
        let turn =
            |turn: u128| &records[(turn * turn * addresses as u128 / (turns * turns)) as usize][..];
        let mut in_turn: Vec<_> = (0..turns).map(turn).collect();
        rng.shuffle(&mut in_turn);
        Ok(Self {
            shape,
            constant: frame[..VARIES_AT].try_into()?,
            records: in_turn.concat(),
            frame_len: frame.len(),
        })
    }

    /// Sends `rate` blank frames a second through one generator until `stop`, and returns how many.
    pub fn generate(&self, generator: u8, rate: f64, stop: &AtomicBool) -> Result<u64> {
        let mut generator = Generator::new(generator, self.frame_len)?;
        let (mut sent, mut owed, mut last) = (0, 0.0, Instant::now());
        while !stop.load(Relaxed) {
            let elapsed = last.elapsed();
            if elapsed >= TICK {
                last += elapsed;
                // One that was held up does not flood to catch up.
                owed = f64::min(owed + rate * elapsed.as_secs_f64(), MAX_RUN as f64);
                sent += generator.send_run(owed as usize);
                owed = owed.fract();
            }
        }
        Ok(sent)
    }

    /// Sends about `count` blank frames through one generator, at once.
    pub fn send(&self, generator: u8, count: usize) -> Result<()> {
        let mut generator = Generator::new(generator, self.frame_len)?;
        for _ in 0..count / MAX_RUN {
            generator.send_run(MAX_RUN);
        }
        Ok(())
    }
}

/// A socket whose datagrams reach `inject` in `rig.bpf.c`.
struct Generator {
    socket: Socket,
    envelope: Envelope,
    batch: SendBatch,
    len: usize,
}

impl Generator {
    fn new(index: u8, frame_len: usize) -> Result<Self> {
        Ok(Self {
            socket: Socket::bind(([10, 3, index, 1], 0).into(), Options::default())?,
            envelope: Envelope::to(([10, 3, index, 2], 9).into()),
            batch: SendBatch::new(),
            len: frame_len - HEADERS_LEN,
        })
    }

    fn send_run(&mut self, count: usize) -> u64 {
        for _ in 0..count {
            self.batch.space(self.len);
            self.batch.commit(self.envelope, self.len);
        }
        self.socket.send(&mut self.batch).datagrams
    }
}
