//! Where first packets wait until the worker has time for them.
//!
//! A handshake costs as much as fifty packets of a session. Served in the order of arrival, more
//! of them than the worker can take would fill its socket, and hold up every session. A Retry is
//! cheap, so a client that finds the lobby long gets one at once, which says when to return.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use super::shares::{Origin, Shares, is_spent};
use super::{Appointments, HandshakeName, Listener};
use crate::wire::header::MIN_DATAGRAM;
use crate::{DropReason, Ecn, IdIssuer, Route, Time};

/// A few tenths of a second's work.
const MAX_WAITING_BYTES: usize = 2048 * MIN_DATAGRAM;
/// A lobby whose first packet has waited this long has more than it can serve.
const LONG: Duration = Duration::from_millis(50);
/// A client gives its handshake up after little more than this.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// The first datagrams of one handshake, which is what a session's packet may wait behind.
const A_TURN: usize = 2;
/// A worker that never has time to spare still takes a turn this often.
const LONGEST_GAP: Duration = Duration::from_millis(20);
/// A Retry's token holds only for its address, which a NAT keeps for little longer than this.
const LATEST_RETURN: Duration = Duration::from_secs(20);
/// The pace of the lobby is the mean of about this many datagrams.
const PACE_SAMPLES: u32 = 64;

pub(super) struct Lobby {
    waiting: VecDeque<Waiting>,
    /// The handshakes that have yet to begin.
    names: HashSet<HandshakeName>,
    bytes: usize,
    /// Bytes, by the address that their Retry token proves.
    proven: Shares,
    next_turn: Time,
    last_served: Time,
    /// How long a datagram stays at the head of the queue, and how many have been timed.
    pace: (Duration, u32),
    appointments: Appointments,
}

struct Waiting {
    came: Time,
    name: HandshakeName,
    /// Another datagram of its handshake was waiting when it came.
    follows: bool,
    route: Route,
    ecn: Ecn,
    proven: Option<Origin>,
    datagram: Box<[u8]>,
}

impl Lobby {
    fn new() -> Self {
        Self {
            waiting: VecDeque::new(),
            names: HashSet::new(),
            bytes: 0,
            proven: Shares::default(),
            next_turn: Time::ZERO,
            last_served: Time::ZERO,
            pace: Default::default(),
            appointments: Appointments::new(LATEST_RETURN),
        }
    }

    /// In datagrams of the smallest size.
    pub fn len(&self) -> usize {
        self.bytes / MIN_DATAGRAM
    }

    pub fn is_long(&self, now: Time) -> bool {
        (self.waiting.front()).is_some_and(|first| now - first.came > LONG)
    }

    pub fn has(&self, name: &HandshakeName) -> bool {
        self.names.contains(name)
    }

    /// How long the sender of a first packet that is turned away should wait. If the links are short of room,
    /// they carry one handshake in each `link_gap`.
    pub fn book(&mut self, now: Time, link_gap: Option<Duration>) -> Duration {
        let own_gap = self.is_long(now).then_some(self.pace.0);
        (own_gap.max(link_gap)).map_or(Duration::ZERO, |gap| self.appointments.book(now, gap, true))
    }

    pub fn enter(
        &mut self,
        now: Time,
        (name, route): (HandshakeName, Route),
        ecn: Ecn,
        is_proven: bool,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let proven = is_proven.then(|| route.remote.into());
        let held = proven.map_or(0, |origin| self.proven.held(origin));
        if self.bytes + datagram.len() > MAX_WAITING_BYTES
            || is_spent(held, self.bytes, MAX_WAITING_BYTES)
        {
            return Err(DropReason::Overloaded);
        }
        self.bytes += datagram.len();
        if let Some(origin) = proven {
            self.proven.add(origin, datagram.len());
        }
        self.waiting.push_back(Waiting {
            came: now,
            name,
            follows: !self.names.insert(name),
            route,
            ecn,
            proven,
            datagram: datagram.into(),
        });
        Ok(())
    }

    fn leave(&mut self) -> Option<Waiting> {
        let next = self.waiting.pop_front()?;
        self.bytes -= next.datagram.len();
        if !next.follows {
            self.names.remove(&next.name);
        }
        if let Some(origin) = next.proven {
            self.proven.remove(origin, next.datagram.len());
        }
        Some(next)
    }

    fn serve(&mut self, now: Time) -> Option<Waiting> {
        let next = self.leave()?;
        let took = now - std::mem::replace(&mut self.last_served, now).max(next.came);
        let samples = (self.pace.1 + 1).min(PACE_SAMPLES);
        let pace = (self.pace.0 * (samples - 1) + took.min(2 * LONG)) / samples;
        self.pace = (pace, samples);
        Some(next)
    }
}

impl<I: IdIssuer + ?Sized> Listener<I> {
    /// From now on, `receive` keeps the first packets of handshakes for
    /// [`admit_waiting`](Self::admit_waiting), and puts off those that find too many waiting.
    pub fn put_sessions_first(&mut self) {
        self.lobby.get_or_insert_with(Lobby::new);
    }

    /// Serves a few of the first packets that wait, and says whether more are waiting.
    /// Call it after each batch of datagrams, with whether that batch emptied the socket.
    pub fn admit_waiting(&mut self, now: Time, caught_up: bool) -> bool {
        let Some(mut lobby) = self.lobby.take_if(|lobby| !lobby.waiting.is_empty()) else {
            return false;
        };
        while (lobby.waiting.front()).is_some_and(|first| now - first.came > LONGEST_WAIT) {
            lobby.leave();
            self.stats.dropped[DropReason::Overloaded as usize] += 1;
        }
        if caught_up || now >= lobby.next_turn {
            lobby.next_turn = now + LONGEST_GAP;
            for _ in 0..A_TURN {
                // A repeat must not begin again a handshake that has ended while it waited.
                let is_spent = |it: &Waiting| it.follows && !self.handshakes.contains_key(&it.name);
                while lobby.waiting.front().is_some_and(is_spent) {
                    lobby.leave();
                }
                if let Some(mut next) = lobby.serve(now)
                    && let Err(reason) = self.deliver(now, next.route, next.ecn, &mut next.datagram)
                {
                    self.stats.dropped[reason as usize] += 1;
                }
            }
        }
        !self.lobby.insert(lobby).waiting.is_empty()
    }
}
