//! A worker's socket and CPU on the virtual clock: what its work costs, and when it can do more.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use homing_fleet::round::{Inlet, PAUSE, TURN, TURN_BYTES};
use homing_quic::Time;

use crate::scenario::Cpu;

/// A quota's cycle.
const CYCLE: Duration = Duration::from_millis(100);
/// What the socket holds, and what the kernel counts for a datagram beside its bytes.
const SOCKET_BYTES: usize = 16 << 20;
const BOOKKEEPING: usize = 768;

/// What a worker spends CPU on. `journal/one-governor.md` has the measurements.
#[derive(Clone, Copy)]
pub(super) enum Work {
    /// A system call that reads or sends a batch.
    Call,
    Read,
    /// A datagram that is decrypted, whether to be served or refused.
    Opened,
    /// Of the datagrams that are opened or sent.
    Byte,
    /// A session that a datagram, a timer or the application has touched.
    Session,
    Event,
    Sent,
    Handshake,
    /// A byte of a photo.
    Stored,
}

impl Work {
    /// On a whole core.
    const fn nanos(self) -> u64 {
        match self {
            Self::Call => 5000,
            Self::Read => 1000,
            Self::Opened => 3000,
            Self::Byte => 2,
            Self::Stored => 5,
            Self::Session => 12_000,
            Self::Event => 5000,
            Self::Sent => 5000,
            Self::Handshake => 330_000,
        }
    }
}

/// With no `cpu`, work takes no time and the socket has no limit.
#[derive(Default)]
pub(super) struct Processor {
    cpu: Option<Cpu>,
    socket: VecDeque<(Time, SocketAddr, Vec<u8>)>,
    socket_bytes: usize,
    /// It is reading what came during a pause.
    has_backlog: bool,
    /// When the work so far ends, in nanoseconds.
    busy_until: u64,
    /// When the quota's cycle ends, and how much of it has been spent.
    cycle: (u64, u64),
}

impl Processor {
    pub fn new(cpu: Option<Cpu>) -> Self {
        Self {
            cpu,
            ..Self::default()
        }
    }

    pub fn arrive(&mut self, now: Time, from: SocketAddr, datagram: Vec<u8>) {
        if self.cpu.is_none() || self.socket_bytes < SOCKET_BYTES {
            self.socket_bytes += datagram.len() + BOOKKEEPING;
            self.socket.push_back((now, from, datagram));
        }
    }

    pub fn inlet(&self) -> Inlet {
        Inlet {
            is_mid_batch: false,
            is_readable: !self.socket.is_empty(),
            is_reading_backlog: self.has_backlog,
        }
    }

    /// A turn's datagrams, and how long the first has waited.
    pub fn read(&mut self, now: Time) -> (Vec<(SocketAddr, Vec<u8>)>, Duration) {
        let wait = self.socket.front().map_or(Duration::ZERO, |it| now - it.0);
        let (mut turn, mut bytes) = (Vec::new(), 0);
        while turn.len() < TURN
            && bytes < TURN_BYTES
            && let Some((_, from, datagram)) = self.socket.pop_front()
        {
            bytes += datagram.len();
            turn.push((from, datagram));
        }
        self.socket_bytes -= bytes + BOOKKEEPING * turn.len();
        let was_paused = self.cpu.is_some() && now - self.free_at() >= PAUSE;
        self.has_backlog = (self.has_backlog || was_paused) && !self.socket.is_empty();
        self.charge(now, Work::Call, 1);
        self.charge(now, Work::Read, turn.len());
        (turn, wait)
    }

    pub fn free_at(&self) -> Time {
        Time::from_micros(self.busy_until / 1000)
    }

    /// The step that began at `now` has done so much more.
    pub fn charge(&mut self, now: Time, work: Work, count: usize) {
        let Some(Cpu { share, is_quota }) = self.cpu else {
            return;
        };
        let mut cost = work.nanos() * count as u64;
        self.busy_until = self.busy_until.max(now.as_micros() * 1000);
        if !is_quota {
            return self.busy_until += (cost as f64 / share) as u64;
        }
        let (cycle, (ends, spent)) = (CYCLE.as_nanos() as u64, &mut self.cycle);
        let quota = (cycle as f64 * share) as u64;
        while cost > 0 {
            if self.busy_until >= *ends {
                (*ends, *spent) = ((self.busy_until / cycle + 1) * cycle, 0);
            }
            let part = cost.min(quota - *spent);
            (cost, *spent, self.busy_until) = (cost - part, *spent + part, self.busy_until + part);
            if *spent == quota {
                self.busy_until = self.busy_until.max(*ends);
            }
        }
    }
}
