//! A client that outlives its sessions: it remembers the paths, dials, and dials again.

mod backoff;
mod paths;
#[cfg(all(test, feature = "server"))]
mod tests;

use std::sync::Arc;

use smallvec::SmallVec;

use self::backoff::Backoff;
use self::paths::Paths;
use crate::{
    ClientConfig, CloseReason, Connection, DropReason, Ecn, ErrorCode, Event, MAX_DATAGRAM,
    PathEvent, Route, Time, Transmit,
};

/// Names one of a dialer's sessions or handshakes. Later ones have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionNumber(pub u32);

/// Something for the application to act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DialerEvent {
    /// A session's first event is `Connected`, which makes it the current one, and its last is
    /// `Closed`. After `Draining` the dialer opens the next session by itself.
    Session(SessionNumber, Event),
    /// A handshake failed. Another follows, after a pause.
    DialFailed(CloseReason),
}

/// Keeps a phone connected. Drive it like a [`Connection`].
///
/// Give it a path with [`migrate`](Self::migrate) and call [`dial`](Self::dial). After a session's
/// `Closed`, read what is left, [`release`](Self::release) it and `dial` again.
///
/// A session is announced only once its handshake is confirmed, since it could not survive a move
/// before that (RFC 9000 §9).
pub struct Dialer {
    config: Arc<ClientConfig>,
    /// Oldest first.
    slots: SmallVec<[Slot; 1]>,
    paths: Paths,
    backoff: Backoff,
    goal: Goal,
    next_number: u32,
    failure: Option<Box<CloseReason>>,
}

struct Slot {
    connection: Box<Connection>,
    number: SessionNumber,
    role: Role,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Handshake,
    Current,
    /// Followed by a newer session, or closed; the application still holds it.
    Former,
    /// Kept only until its close has been sent.
    Released,
}

#[derive(Clone, Copy)]
enum Goal {
    Satisfied,
    DialAt(Time),
    Handshake {
        path: u32,
        give_up_at: Time,
    },
    /// The handshake's path has rebound. A server holds a handshake to its first address.
    Restart,
}

impl Dialer {
    /// It has no path yet, and does nothing until `dial`. `seed` must be secret and random.
    pub fn new(config: Arc<ClientConfig>, seed: [u8; 32]) -> Self {
        Self {
            config,
            slots: SmallVec::new(),
            paths: Paths::default(),
            backoff: Backoff::new(seed),
            goal: Goal::Satisfied,
            next_number: 0,
            failure: None,
        }
    }

    /// Asks for a session, unless one is open or on its way. The first is dialled at once, later
    /// ones after a random pause, so that a dead backend's phones do not all return together. A
    /// quiet phone whose first packet draws a reset is not in that crowd, and does not pause.
    pub fn dial(&mut self, now: Time) {
        if matches!(self.goal, Goal::Satisfied) && self.current().is_none() {
            self.goal = Goal::DialAt(match self.next_number {
                0 => now,
                _ => now + self.backoff.pause_after_session(now),
            });
            self.advance(now);
        }
    }

    /// Gives up dialling. Open sessions are left alone.
    pub fn stop_dialing(&mut self, now: Time) {
        self.abandon_handshake(now);
        self.goal = Goal::Satisfied;
    }

    /// Moves to a new path, or to the standby one. A name serves for one path only.
    pub fn migrate(&mut self, now: Time, local: u32) {
        if self.paths.activate(local) {
            self.each_session(|session| session.migrate(now, local));
            self.dial_afresh(now);
        }
    }

    /// Keeps this path validated without using it, in place of any other standby path.
    pub fn set_standby(&mut self, now: Time, local: u32) {
        self.paths.set_standby(local);
        self.each_session(|session| session.set_standby(now, local));
        self.advance(now);
    }

    /// This path carries nothing any more.
    pub fn path_lost(&mut self, now: Time, local: u32) {
        let successor = self.paths.lose(local);
        for slot in &mut self.slots {
            slot.connection.path_lost(now, local);
        }
        // A session that had not yet reached the lost path would stay on the one before it.
        if let Some(successor) = successor {
            self.each_session(|session| session.migrate(now, successor));
        }
        if matches!(self.goal, Goal::Handshake { path, .. } if path == local) {
            self.dial_afresh(now);
        }
    }

    /// The path that the application last chose, or what took its place.
    pub fn active_path(&self) -> Option<u32> {
        self.paths.active()
    }

    /// False once the path's socket may be closed.
    pub fn uses_path(&self, local: u32) -> bool {
        let runs_on = |slot: &Slot| slot.connection.route().local == local;
        self.paths.contains(local) || self.slots.iter().any(runs_on)
    }

    /// The newest session, if it is open. New work belongs on it.
    pub fn current(&self) -> Option<SessionNumber> {
        let slot = self.slots.iter().find(|slot| slot.role == Role::Current)?;
        let open = slot.connection.close_reason().is_none();
        open.then_some(slot.number)
    }

    pub fn session(&self, number: SessionNumber) -> Option<&Connection> {
        let slot = self.slots.iter().find(|slot| slot.number == number)?;
        Some(&slot.connection)
    }

    /// For streams and `close`. Leave paths, datagrams, timers and events to the dialer.
    pub fn session_mut(&mut self, number: SessionNumber) -> Option<&mut Connection> {
        let slot = self.slots.iter_mut().find(|slot| slot.number == number)?;
        Some(&mut slot.connection)
    }

    /// Every connection held, handshakes and closing ones included, oldest first.
    pub fn connections(&self) -> impl Iterator<Item = (SessionNumber, &Connection)> {
        self.slots
            .iter()
            .map(|slot| (slot.number, &*slot.connection))
    }

    /// The application is done with the session, and gets no more of its events. One that is still
    /// open is closed with code 0. Until this call, a closed session's unread bytes stay readable.
    pub fn release(&mut self, now: Time, number: SessionNumber) {
        if let Some(slot) = self.slots.iter_mut().find(|slot| slot.number == number) {
            slot.release(now);
        }
        self.drop_drained();
    }

    /// Decrypts in place, and says whose datagram it was.
    pub fn receive(
        &mut self,
        now: Time,
        route: Route,
        ecn: Ecn,
        datagram: &mut [u8],
    ) -> Result<SessionNumber, DropReason> {
        let slot = self.offer(now, route, ecn, datagram);
        let slot = slot.map(|index| (self.slots[index].number, self.slots[index].role));
        if let (Ok((_, Role::Handshake)), Goal::Handshake { give_up_at, .. }) =
            (slot, &mut self.goal)
        {
            *give_up_at = now + self.backoff.patience();
        }
        self.advance(now);
        slot.map(|(number, _)| number)
    }

    /// `buffer` holds at least `MAX_DATAGRAM` bytes.
    pub fn poll_transmit(
        &mut self,
        now: Time,
        buffer: &mut [u8],
    ) -> Option<(SessionNumber, Transmit)> {
        let transmit = self.slots.iter_mut().rev().find_map(|slot| {
            let transmit = slot.connection.poll_transmit(now, buffer)?;
            Some((slot.number, transmit))
        });
        match transmit {
            Some(_) => self.backoff.on_sent(now),
            None => self.drop_drained(),
        }
        transmit
    }

    /// Right only after `poll_event` and `poll_transmit` have given `None`.
    pub fn next_timeout(&self) -> Option<Time> {
        let own = match self.goal {
            Goal::Satisfied => None,
            Goal::DialAt(at) => self.paths.for_dial(0).map(|_| at),
            Goal::Handshake { give_up_at, .. } => Some(give_up_at),
            Goal::Restart => Some(Time::ZERO),
        };
        let sessions = self.slots.iter();
        let sessions = sessions.filter_map(|slot| slot.connection.next_timeout());
        sessions.chain(own).min()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        for slot in &mut self.slots {
            if slot.connection.next_timeout().is_some_and(|at| at <= now) {
                slot.connection.handle_timeout(now);
            }
        }
        self.advance(now);
    }

    /// A former session's events come before those of the session that follows it.
    pub fn poll_event(&mut self) -> Option<DialerEvent> {
        if let Some(reason) = self.failure.take() {
            return Some(DialerEvent::DialFailed(*reason));
        }
        let mut held = self.slots.iter_mut().filter(|slot| slot.is_held());
        let (event, slot) = held.find_map(|slot| Some((slot.connection.poll_event()?, slot)))?;
        match (event, slot.role, self.goal) {
            // The server spreads these requests, so they need no pause here.
            (Event::Draining, Role::Current, Goal::Satisfied) => {
                self.goal = Goal::DialAt(Time::ZERO);
            }
            (Event::Path(PathEvent::Rebound { local }), _, Goal::Handshake { path, .. })
                if local == path =>
            {
                self.goal = Goal::Restart;
            }
            (Event::Closed, Role::Current, _) => {
                slot.role = Role::Former;
                if slot.connection.close_reason() == Some(&CloseReason::Reset) {
                    self.backoff.on_reset(slot.connection.unanswered_since());
                }
            }
            _ => {}
        }
        Some(DialerEvent::Session(slot.number, event))
    }

    /// Our connection IDs are empty, so only decryption tells sessions apart. It spoils the
    /// datagram when it fails, so all but the last session try a copy.
    fn offer(
        &mut self,
        now: Time,
        route: Route,
        ecn: Ecn,
        datagram: &mut [u8],
    ) -> Result<usize, DropReason> {
        let (oldest, newer) = self.slots.split_first_mut().ok_or(DropReason::UnknownId)?;
        for (index, slot) in newer.iter_mut().enumerate().rev() {
            let mut copy = SmallVec::<[u8; MAX_DATAGRAM]>::from_slice(datagram);
            // A closed connection may claim a datagram that it never decrypted.
            let was_open = slot.connection.close_reason().is_none();
            match slot.connection.receive(now, route, ecn, &mut copy) {
                Ok(()) if was_open => return Ok(index + 1),
                _ => {}
            }
        }
        oldest.connection.receive(now, route, ecn, datagram)?;
        Ok(0)
    }

    /// Judges the handshake under way, and starts one that is due.
    fn advance(&mut self, now: Time) {
        if matches!(self.goal, Goal::Restart) {
            return self.dial_afresh(now);
        }
        if let (Goal::Handshake { path, give_up_at }, Some(slot)) = (self.goal, self.slots.last()) {
            if let Some(reason) = slot.connection.close_reason() {
                self.fail(now, reason.clone());
            } else if slot.connection.is_confirmed() {
                self.promote(now, path);
            } else if give_up_at <= now {
                self.fail(now, CloseReason::HandshakeTimeout);
            }
        }
        if matches!(self.goal, Goal::DialAt(at) if at <= now)
            && let Some(path) = self.paths.for_dial(self.backoff.timeouts())
        {
            self.start_handshake(now, path);
        }
    }

    fn start_handshake(&mut self, now: Time, path: u32) {
        let number = SessionNumber(self.next_number);
        self.next_number = self.next_number.wrapping_add(1);
        // A session that is open is draining, and may have little time left.
        let urgent = self.current().is_some();
        match Connection::dial(now, &self.config, path, self.backoff.draw(), urgent) {
            Ok(connection) => {
                self.slots.push(Slot {
                    connection: Box::new(connection),
                    number,
                    role: Role::Handshake,
                });
                let give_up_at = now + self.backoff.patience();
                self.goal = Goal::Handshake { path, give_up_at };
            }
            Err(error) => {
                let error = ErrorCode::INTERNAL_ERROR.because(error.to_string());
                self.fail(now, CloseReason::Transport(error));
            }
        }
    }

    fn promote(&mut self, now: Time, path: u32) {
        self.goal = Goal::Satisfied;
        self.backoff.connected(now);
        for slot in &mut self.slots {
            match slot.role {
                Role::Current => slot.role = Role::Former,
                Role::Handshake => {
                    slot.role = Role::Current;
                    self.paths.tell(now, &mut slot.connection, path);
                }
                Role::Former | Role::Released => {}
            }
        }
    }

    fn fail(&mut self, now: Time, reason: CloseReason) {
        self.abandon_handshake(now);
        let timed_out = reason == CloseReason::HandshakeTimeout;
        self.goal = Goal::DialAt(now + self.backoff.pause_after_failure(timed_out));
        self.failure = Some(Box::new(reason));
    }

    /// A handshake cannot change paths, and the old path's failures say nothing of the new one.
    fn dial_afresh(&mut self, now: Time) {
        if !matches!(self.goal, Goal::Satisfied) {
            self.abandon_handshake(now);
            self.backoff.forgive();
            self.goal = Goal::DialAt(now);
            self.advance(now);
        }
    }

    fn abandon_handshake(&mut self, now: Time) {
        if let Some(slot) = self.slots.last_mut()
            && slot.role == Role::Handshake
        {
            slot.release(now);
        }
    }

    fn each_session(&mut self, mut act: impl FnMut(&mut Connection)) {
        let held = self.slots.iter_mut().filter(|slot| slot.is_held());
        held.for_each(|slot| act(&mut slot.connection));
    }

    fn drop_drained(&mut self) {
        let is_spent = |slot: &Slot| slot.role == Role::Released && slot.connection.is_drained();
        if self.slots.iter().any(is_spent) {
            self.slots.retain(|slot| !is_spent(slot));
            self.slots.shrink_to_fit();
        }
    }
}

impl Slot {
    fn is_held(&self) -> bool {
        matches!(self.role, Role::Current | Role::Former)
    }

    fn release(&mut self, now: Time) {
        self.role = Role::Released;
        if self.connection.close_reason().is_none() {
            self.connection.close(now, 0, "");
        }
    }
}
