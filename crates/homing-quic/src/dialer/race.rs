//! Getting a session: handshakes that race, and the pauses between races.
//!
//! An unanswered handshake may have met a dead balancer or a dead backend. So instead of sending
//! it again, the dialer starts another from a new port, under a new first ID. The first that is
//! answered wins.

use std::time::Duration;

use super::{Dialer, Dialled, Role, SessionNumber};
use crate::{CloseReason, Connection, ErrorCode, Path, Time};

/// After a move, a silent session has this long to answer on the new path before a second is dialled.
const FIRST_CLAIM: Duration = Duration::from_millis(350);
/// A silence that has lasted is probably lost coverage, which the silent session will notice the
/// end of. So a second is dialled only after as long again, up to this.
const LONGEST_SILENT_PAUSE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(super) enum Goal {
    Satisfied,
    DialAt(Time),
    Racing(Race),
    /// The handshake's path has rebound. A server holds a handshake to its first address.
    Restart,
}

#[derive(Clone, Copy)]
pub(super) struct Race {
    /// How many handshakes have started.
    racers: u8,
    next_racer_at: Time,
    give_up_at: Time,
    answered: bool,
}

impl Dialer {
    pub(super) fn goal_deadline(&self) -> Option<Time> {
        match self.goal {
            Goal::Satisfied => None,
            Goal::DialAt(at) => self.choice.for_dial(0).map(|_| at),
            Goal::Racing(race) => Some(race.give_up_at.min(race.next_racer_at)),
            Goal::Restart => Some(Time::ZERO),
        }
    }

    pub(super) fn is_dialing_on(&self, name: u32) -> bool {
        let mut racers = self.slots.iter().filter(|slot| slot.is_racing());
        racers.any(|slot| slot.connection.route().local == name)
    }

    /// Judges the race under way, and starts a handshake that is due.
    pub(super) fn pursue_goal(&mut self, now: Time) {
        if matches!(self.goal, Goal::Restart) {
            return self.dial_afresh(now);
        }
        let leader = self.slots.iter().rfind(|slot| slot.is_racing());
        if let (Goal::Racing(race), Some(leader)) = (self.goal, leader) {
            if leader.connection.is_confirmed() {
                self.promote(now, leader.connection.stats().rtt);
            } else if let Some(reason) = leader.connection.close_reason() {
                self.fail(now, reason.clone());
            } else if race.give_up_at <= now {
                self.fail(now, CloseReason::HandshakeTimeout);
            } else if race.next_racer_at <= now {
                self.start_handshake(now, race);
            }
        }
        if matches!(self.goal, Goal::DialAt(at) if at <= now) {
            let race = Race {
                racers: 0,
                next_racer_at: Time::NEVER,
                give_up_at: now + self.backoff.patience(),
                answered: false,
            };
            self.start_handshake(now, race);
        }
    }

    pub(super) fn on_handshake_answered(&mut self, now: Time, number: SessionNumber) {
        let rtt = self.session(number).map(|it| it.stats().rtt);
        let Goal::Racing(race) = &mut self.goal else {
            return;
        };
        let patience = self.backoff.patience_at(rtt.unwrap_or_default());
        (race.give_up_at, race.next_racer_at) = (now + patience, Time::NEVER);
        if !std::mem::replace(&mut race.answered, true) {
            self.end_race(now, Some(number));
            // This port reaches the fleet, so it may reach the silent session's backend too.
            let port = self.session(number).and_then(Connection::active_port);
            self.check_silent_session(now, port);
        }
    }

    /// A handshake cannot change paths, and the old path's failures say nothing of the new one.
    pub(super) fn dial_afresh(&mut self, now: Time) {
        let planned = match self.goal {
            Goal::Satisfied => return,
            Goal::DialAt(at) => at,
            Goal::Racing(_) | Goal::Restart => now,
        };
        self.end_race(now, None);
        self.goal = Goal::DialAt(match self.silent_since {
            // The silent session tries the new path for itself, so the back-off goes on.
            Some(_) => planned.max(now + FIRST_CLAIM),
            None => {
                self.backoff.forgive();
                now
            }
        });
        self.pursue_goal(now);
    }

    /// Ends every handshake but the winner. One that was never answered ends without a word.
    pub(super) fn end_race(&mut self, now: Time, winner: Option<SessionNumber>) {
        let answered = matches!(self.goal, Goal::Racing(race) if race.answered);
        let may_have_arrived = winner.is_none() && (answered || matches!(self.goal, Goal::Restart));
        for slot in self.slots.iter_mut().filter(|slot| slot.is_racing()) {
            if Some(slot.number) == winner {
                slot.role = Role::Handshake;
                continue;
            }
            if !may_have_arrived {
                slot.connection.abandon(now, CloseReason::HandshakeTimeout);
            }
            slot.release(now);
        }
    }

    fn start_handshake(&mut self, now: Time, mut race: Race) {
        // A race's second handshake goes by the other path, and the next race begins there.
        let turn = self
            .backoff
            .timeouts()
            .wrapping_add((race.racers == 1).into());
        let Some(path) = self.choice.for_dial(turn) else {
            if race.racers > 0 {
                race.next_racer_at = Time::NEVER;
                self.goal = Goal::Racing(race);
            }
            return;
        };
        let port = (path, self.port_for_dial(path, race));
        let number = SessionNumber(self.next_number);
        self.next_number = self.next_number.wrapping_add(1);
        // A session that is open and not silent is draining, and may have little time left.
        let urgent = self.current().is_some() && self.silent_since.is_none();
        let mut connection =
            match Connection::dial(now, &self.config, port, self.backoff.draw(), urgent) {
                Ok(connection) => Box::new(connection),
                Err(error) => {
                    let error = ErrorCode::INTERNAL_ERROR.because(error.to_string());
                    return self.fail(now, CloseReason::Transport(error));
                }
            };
        // On a slow path the first handshake is about to be answered, and this one will be dropped.
        if race.racers > 0 && self.backoff.is_blind() {
            connection.ask_for_retry();
        }
        for slot in self.slots.iter_mut().filter(|slot| slot.is_racing()) {
            slot.role = Role::Listening;
        }
        race.racers += 1;
        let has_room = path.has_ports && race.racers < self.most_racers(now);
        let stagger = self.backoff.stagger().filter(|_| has_room);
        race.next_racer_at = stagger.map_or(Time::NEVER, |stagger| now + stagger);
        self.goal = Goal::Racing(race);
        // A silence has cost the phone many packets already, so its racers send once.
        let sends_once = self.silent_since.is_some() && self.most_racers(now) > 1;
        let role = match sends_once && path.has_ports && self.backoff.stagger().is_some() {
            true => Role::Listening,
            false => Role::Handshake,
        };
        self.slots.push(Dialled {
            connection,
            number,
            role,
            vigil: None,
        });
    }

    /// A full fleet is slow to answer every handshake, and another would only join the queue. So
    /// handshakes race most where a dead node is likeliest: a session that worked has gone silent.
    fn most_racers(&self, now: Time) -> u8 {
        let crowded = self.slots.iter().any(|it| it.connection.is_crowded(now));
        match self.silent_since {
            _ if crowded || self.false_alarms.any(now) => 1,
            Some(_) => 3,
            None if self.backoff.has_failed() => 1,
            None => 2,
        }
    }

    /// The port that is known to work, or else the path's first. After silence or a failure, a
    /// new one, which the driver may also point at another of the fleet's addresses.
    fn port_for_dial(&self, path: Path, race: Race) -> u32 {
        let has_failed = race.racers > 0 || self.backoff.has_failed();
        if path.has_ports && (has_failed || self.silent_since.is_some()) {
            return path.port(self.next_number);
        }
        let current = self.current().and_then(|number| self.session(number));
        let in_use = current.and_then(Connection::active_port);
        in_use
            .filter(|it| it.0 == path)
            .map_or(path.name, |it| it.1)
    }

    fn check_silent_session(&mut self, now: Time, port: Option<(Path, u32)>) {
        let current = self.current().and_then(|number| self.session_mut(number));
        if let Some((session, port)) = current.filter(|it| it.is_silent()).zip(port) {
            session.check_by(now, port);
        }
    }

    fn promote(&mut self, now: Time, rtt: Duration) {
        (self.goal, self.silent_since) = (Goal::Satisfied, None);
        self.backoff.connected(now, rtt);
        for slot in &self.slots {
            self.networks.merge(&slot.connection.networks());
        }
        for slot in &mut self.slots {
            match slot.role {
                Role::Current => slot.role = Role::Former,
                Role::Handshake => {
                    slot.role = Role::Current;
                    slot.connection.learn_networks(&self.networks);
                    slot.connection.follow(now, self.choice, None);
                }
                Role::Listening | Role::Former | Role::Released => {}
            }
        }
    }

    fn fail(&mut self, now: Time, reason: CloseReason) {
        self.end_race(now, None);
        let timed_out = reason == CloseReason::HandshakeTimeout;
        let mut pause = self.backoff.pause_after_failure(timed_out);
        if let Some(since) = self.silent_since.filter(|_| self.backoff.timeouts() >= 2) {
            pause = pause.max((now - since).min(LONGEST_SILENT_PAUSE));
        }
        self.goal = Goal::DialAt(now + pause);
        self.failure = Some(Box::new(reason));
    }
}
