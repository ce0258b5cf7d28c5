//! Where first packets wait until the worker has time for them.
//!
//! A handshake costs as much as fifty packets of a session. Served in the order of arrival, more
//! of them than the worker can take would fill its socket, and hold up every session. A Retry or a
//! refusal is cheap, and does not wait.

use std::collections::VecDeque;
use std::time::Duration;

use super::Listener;
use super::shares::{Origin, Shares, is_spent};
use crate::wire::header::MIN_DATAGRAM;
use crate::{DropReason, Ecn, IdIssuer, Route, Time};

/// A few tenths of a second's work.
const MAX_WAITING_BYTES: usize = 2048 * MIN_DATAGRAM;
/// A client sends its first packet again after little more than this.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// A lobby whose first packet has waited this long has more than it can serve.
const BACKED_UP: Duration = Duration::from_millis(50);
/// A newcomer that would wait longer than this is turned away, and the worker still never idles.
const NEWCOMERS_WAIT: Duration = Duration::from_millis(100);
/// The first datagrams of one handshake, which is what a session's packet may wait behind.
const A_TURN: usize = 2;
/// A worker that never has time to spare still takes a turn this often.
const LONGEST_GAP: Duration = Duration::from_millis(20);
/// A famine ends when the governor has held up no first packet for this long.
const FAMINE_LINGERS: Duration = Duration::from_secs(2);
/// In a famine, the time between two handshakes that pass the governor: at its start, and at the
/// least. It halves every second.
const RATION: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(3));

#[derive(Default)]
pub(super) struct Lobby {
    waiting: VecDeque<Waiting>,
    bytes: usize,
    /// Bytes, by the address that their Retry token proves.
    proven: Shares,
    next_turn: Time,
    famine: Famine,
    /// The datagrams that were turned away, less those that were served.
    surplus: i32,
}

/// A time in which the governor holds handshakes up.
///
/// The queue that it sees may be a stranger's flood, which no restraint shortens, and phones that
/// wait send more than phones that are served. So the longer it lasts, the more proven clients pass.
#[derive(Default)]
struct Famine {
    began: Time,
    ends: Time,
    next_ration: Time,
}

impl Famine {
    fn prolong(&mut self, now: Time) {
        if now >= self.ends {
            (self.began, self.next_ration) = (now, now);
        }
        self.ends = now + FAMINE_LINGERS;
    }

    fn take_ration(&mut self, now: Time) -> bool {
        let is_due = now < self.ends && self.next_ration <= now;
        if is_due {
            let gap = RATION
                .0
                .mul_f64(0.5f64.powf((now - self.began).as_secs_f64()));
            // Only the rations of the last turn are kept.
            let unused = (now - self.next_ration).saturating_sub(LONGEST_GAP);
            self.next_ration += unused + gap.max(RATION.1);
        }
        is_due
    }
}

struct Waiting {
    came: Time,
    route: Route,
    ecn: Ecn,
    proven: Option<Origin>,
    datagram: Box<[u8]>,
}

impl Lobby {
    /// In datagrams of the smallest size.
    pub fn len(&self) -> usize {
        self.bytes / MIN_DATAGRAM
    }

    /// Whether proven clients already wait so long that a newcomer is not worth a Retry.
    pub fn is_backed_up(&self, now: Time) -> bool {
        let first = self.waiting.front();
        first.is_some_and(|it| it.proven.is_some() && now - it.came > BACKED_UP)
    }

    /// Whether handshakes are so scarce that none should go to an address that may be forged.
    pub fn is_in_famine(&self, now: Time) -> bool {
        now < self.famine.ends
    }

    pub fn enter(
        &mut self,
        now: Time,
        route: Route,
        ecn: Ecn,
        is_proven: bool,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let proven = is_proven.then(|| route.remote.into());
        let held = proven.map_or(0, |origin| self.proven.held(origin));
        let is_long = (self.waiting.front()).is_some_and(|it| now - it.came > NEWCOMERS_WAIT);
        if self.bytes + datagram.len() > MAX_WAITING_BYTES
            || (is_long && !is_proven)
            || is_spent(held, self.bytes, MAX_WAITING_BYTES)
        {
            return Err(self.turn_away());
        }
        self.bytes += datagram.len();
        if let Some(origin) = proven {
            self.proven.add(origin, datagram.len());
        }
        self.waiting.push_back(Waiting {
            came: now,
            route,
            ecn,
            proven,
            datagram: datagram.into(),
        });
        Ok(())
    }

    pub fn turn_away(&mut self) -> DropReason {
        self.surplus = self.surplus.saturating_add(1);
        DropReason::Overloaded
    }

    fn leave(&mut self) -> Option<Waiting> {
        let next = self.waiting.pop_front()?;
        self.surplus = self.surplus.saturating_sub(1);
        self.bytes -= next.datagram.len();
        if let Some(origin) = next.proven {
            self.proven.remove(origin, next.datagram.len());
        }
        Some(next)
    }
}

impl<I: IdIssuer + ?Sized> Listener<I> {
    /// From now on, `receive` keeps the first packets of handshakes for
    /// [`admit_waiting`](Self::admit_waiting), and drops those that find too many waiting.
    pub fn put_sessions_first(&mut self) {
        self.lobby.get_or_insert_default();
    }

    /// Serves a few of the first packets that wait, and says whether more could be served at once.
    /// Call it after each batch of datagrams, with whether that batch emptied the socket.
    pub fn admit_waiting(&mut self, now: Time, caught_up: bool) -> bool {
        let Some(mut lobby) = self.lobby.take_if(|lobby| !lobby.waiting.is_empty()) else {
            return false;
        };
        while (lobby.waiting.front()).is_some_and(|first| now - first.came > LONGEST_WAIT) {
            lobby.leave();
            lobby.surplus = lobby.surplus.saturating_add(1);
            self.stats.dropped[lobby.turn_away() as usize] += 1;
        }
        let is_overdue = |first: &Waiting| now - first.came > BACKED_UP;
        if !self.governor.rest.has_room() && lobby.waiting.front().is_some_and(is_overdue) {
            lobby.famine.prolong(now);
        }
        if caught_up || now >= lobby.next_turn {
            lobby.next_turn = now + LONGEST_GAP;
            for _ in 0..A_TURN {
                if !lobby.waiting.is_empty()
                    && (self.governor.rest.has_room() || lobby.famine.take_ration(now))
                    && let Some(mut next) = lobby.leave()
                    && let Err(reason) = self.deliver(now, next.route, next.ecn, &mut next.datagram)
                {
                    self.stats.dropped[reason as usize] += 1;
                }
            }
        }
        self.lobby = Some(lobby);
        self.has_waiting_handshakes() && self.governor.rest.has_room()
    }

    /// Whether more first packets were turned away than served since the last call, so that fewer
    /// should be read.
    pub fn take_lobby_overrun(&mut self) -> bool {
        (self.lobby.as_mut()).is_some_and(|lobby| std::mem::take(&mut lobby.surplus) > 0)
    }

    pub(super) fn has_waiting_handshakes(&self) -> bool {
        (self.lobby.as_ref()).is_some_and(|lobby| !lobby.waiting.is_empty())
    }
}
