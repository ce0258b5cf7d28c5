//! The send gate. Every datagram of a session leaves through `Gate::pass`, which spends the budget
//! of an unvalidated address (RFC 9000 §8), and repeats the few packets that a move waits on.

use std::time::Duration;

use super::{Paths, Schedule};
use crate::{Route, Time, Transmit};

const MAX_WAITING: usize = 16;
/// How many packets make the first flight of a move, and how soon they must follow it.
const FIRST_FLIGHT: u8 = 3;
const FIRST_FLIGHT_WINDOW: Duration = Duration::from_millis(50);
/// The datagrams that either end needs for a resumed handshake and a greeting, and two to spare.
const URGENT_START: u8 = 5;

/// What may be sent to an address that is not validated: three times what came from it.
#[derive(Clone, Copy, Debug, Default)]
#[cfg_attr(not(feature = "server"), allow(dead_code))]
pub(crate) struct Budget(u32);

#[cfg_attr(not(feature = "server"), allow(dead_code))]
impl Budget {
    pub fn earn(&mut self, received: usize) {
        self.0 = self.0.saturating_add(3 * received as u32);
    }

    pub fn left(self) -> usize {
        self.0 as usize
    }

    pub fn spend(&mut self, len: usize) -> bool {
        self.0
            .checked_sub(len as u32)
            .map(|left| self.0 = left)
            .is_some()
    }
}

/// What a datagram holds, as far as the gate cares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cargo {
    /// Only path probes, padding and acknowledgements.
    Probes,
    /// Anything. A server sends it only by its active path, or one that has lately answered a challenge.
    Data,
}

/// When to send a datagram again, by default never, and what would show that it has arrived.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Repeat {
    pub schedule: Schedule,
    pub number: u64,
    pub challenge: Option<u64>,
}

#[derive(Debug)]
struct WaitingCopy {
    of: Repeat,
    due: Time,
    route: Route,
    cargo: Cargo,
    bytes: Box<[u8]>,
}

#[derive(Debug, Default)]
pub(crate) struct Gate {
    waiting: Vec<WaitingCopy>,
    first_flight_until: Time,
    first_flight_left: u8,
    urgent_left: u8,
    pub bytes_sent: u64,
}

impl Gate {
    /// Lets a datagram out if its address may have it, and queues its copies.
    pub fn pass(
        &mut self,
        now: Time,
        paths: &mut Paths,
        (route, cargo): (Route, Cargo),
        datagram: &[u8],
        repeat: Repeat,
    ) -> Option<Transmit> {
        if !paths.permit(now, route, cargo, datagram.len()) {
            return None;
        }
        if let Some(wait) = repeat.schedule.wait()
            && self.waiting.len() < MAX_WAITING
        {
            self.waiting.push(WaitingCopy {
                of: repeat,
                due: now + wait,
                route,
                cargo,
                bytes: datagram.into(),
            });
        }
        self.bytes_sent += datagram.len() as u64;
        Some(Transmit {
            route,
            len: datagram.len(),
        })
    }

    pub fn pass_due_copy(
        &mut self,
        now: Time,
        paths: &mut Paths,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        loop {
            let copy = self
                .waiting
                .remove(self.waiting.iter().position(|copy| copy.due <= now)?);
            if self.waiting.is_empty() {
                self.waiting = Vec::new();
            }
            let rest = Repeat {
                schedule: copy.of.schedule.rest(),
                ..copy.of
            };
            if let Some(transmit) =
                self.pass(now, paths, (copy.route, copy.cargo), &copy.bytes, rest)
            {
                buffer[..transmit.len].copy_from_slice(&copy.bytes);
                return Some(transmit);
            }
        }
    }

    #[cfg(feature = "server")]
    pub fn allocated(&self) -> usize {
        let copies: usize = self.waiting.iter().map(|copy| copy.bytes.len()).sum();
        copies + self.waiting.capacity() * size_of::<WaitingCopy>()
    }

    pub fn deadline(&self) -> Time {
        self.waiting
            .iter()
            .map(|copy| copy.due)
            .min()
            .unwrap_or(Time::NEVER)
    }

    /// Drops the copies of packets that have arrived.
    pub fn cancel_needless_copies(&mut self, has_arrived: impl Fn(&Repeat) -> bool) {
        self.waiting.retain(|copy| !has_arrived(&copy.of));
        if self.waiting.is_empty() {
            self.cancel_copies();
        }
    }

    pub fn cancel_copies(&mut self) {
        self.waiting = Vec::new();
    }

    pub fn begin_first_flight(&mut self, now: Time) {
        self.first_flight_until = now + FIRST_FLIGHT_WINDOW;
        self.first_flight_left = FIRST_FLIGHT;
    }

    pub fn begin_urgent_start(&mut self) {
        self.urgent_left = URGENT_START;
    }

    /// Whether the next datagram belongs to an urgent start; if so, counts it.
    pub fn take_urgent(&mut self) -> bool {
        let within = self.urgent_left > 0;
        self.urgent_left -= u8::from(within);
        within
    }

    /// Whether a copy is still to go by `route`, other than a last chance.
    pub fn has_copy_for(&self, route: Route) -> bool {
        self.waiting
            .iter()
            .any(|copy| copy.route == route && copy.of.schedule.copies > 0)
    }

    pub fn in_first_flight(&self, now: Time) -> bool {
        self.first_flight_left > 0 && now <= self.first_flight_until
    }

    /// Whether the next packet belongs to a first flight; if so, counts it.
    pub fn take_first_flight(&mut self, now: Time) -> bool {
        let within = self.in_first_flight(now);
        self.first_flight_left -= u8::from(within);
        within
    }
}
