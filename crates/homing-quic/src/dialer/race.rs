//! Starts and ends the handshakes that the [plan](crate::planner::dial) asks for.

use std::time::Duration;

use smallvec::SmallVec;

use super::{Dialer, Dialled, Role, SessionNumber};
use crate::planner::dial::Racer;
use crate::planner::plan::{Sight, Silent};
use crate::{CloseReason, Connection, Ecn, ErrorCode, MAX_DATAGRAM, Route, Time};

/// A handshake that was given up is listened for this long.
const LATEST_ANSWER: Duration = Duration::from_secs(30);

impl Dialer {
    pub(super) fn is_dialing_on(&self, name: u32) -> bool {
        let mut racers = self.slots.iter().filter(|slot| slot.is_racing());
        racers.any(|slot| slot.connection.route().local == name)
    }

    /// All that the plan knows of the sessions.
    pub(super) fn sight(&self, now: Time) -> Sight {
        let silent = self.unaided().map(|place| &self.slots[place]);
        Sight {
            silent: silent.map(|slot| Silent {
                is_former: slot.role == Role::Former,
                is_doubted: slot.connection.is_doubted(),
                is_in_vain: slot.connection.is_patient(),
                awaits_a_port: slot.connection.awaits_a_port(),
            }),
            has_session: self.current().is_some(),
            is_crowded: self.is_crowded(now),
            cold_standby: self.choice.cold_standby(),
        }
    }

    /// Judges the race under way, and starts the handshakes that are due.
    pub(super) fn pursue_goal(&mut self, now: Time) {
        let leader = self.slots.iter().rfind(|slot| slot.is_racing());
        if self.dial.must_restart() {
            self.dial_afresh(now);
        } else if let Some(Dialled { connection, .. }) = leader.filter(|_| self.dial.is_racing()) {
            let is_stranded = self.dial.is_answered() && connection.active_port().is_none();
            if connection.is_confirmed() {
                self.promote(now, connection.stats().rtt);
            } else if let Some(reason) = connection.close_reason() {
                self.fail(now, reason.clone());
            } else if self.dial.has_run_out(now) || is_stranded {
                self.fail(now, CloseReason::HandshakeTimeout);
            }
        }
        while let Some(racer) = self.next_racer(now) {
            if !self.start_handshake(now, racer) {
                break;
            }
        }
    }

    pub(super) fn on_handshake_answered(&mut self, now: Time, number: SessionNumber) {
        let Some(handshake) = self.session(number).filter(|_| self.dial.is_racing()) else {
            return;
        };
        let (then, rtt) = (handshake.returns_at().unwrap_or(now), handshake.stats().rtt);
        let Some(port) = handshake.active_port() else {
            return;
        };
        self.ways.on_fleet_heard(now, port.1);
        if self.dial.on_answer(then, rtt) {
            self.end_race(now, Some(number));
            // This port reaches the fleet, so it may reach the silent session's backend too.
            if let Some(place) = self.unaided() {
                self.slots[place].connection.check_by(now, port);
            }
        }
    }

    /// An answer to a handshake that was given up shows how slow the path is.
    pub(super) fn listen_for_late_answer(&mut self, now: Time, route: Route, datagram: &[u8]) {
        let is_answered = |handshake: &mut Box<Connection>| {
            let mut copy = SmallVec::<[u8; MAX_DATAGRAM]>::from_slice(datagram);
            handshake.uses_path(route.local)
                && handshake
                    .receive(now, route, Ecn::NotEct, &mut copy)
                    .is_ok()
        };
        if let Some(handshake) = self.given_up.take_if(is_answered) {
            self.dial.backoff.on_late_answer(handshake.age(now));
        }
    }

    /// The paths have changed, so what failed before says nothing. A handshake cannot change paths.
    pub(super) fn dial_afresh(&mut self, now: Time) {
        if self.dial.is_wanted() {
            self.end_race(now, None);
            self.given_up = None;
            self.dial.begin_afresh(now, self.sight(now), &mut self.ways);
        }
    }

    pub(super) fn on_other_path(&mut self, now: Time) {
        if self.dial.on_other_path(now) {
            self.dial_afresh(now);
        }
    }

    /// Ends every handshake but the winner. One that was never answered ends without a word.
    pub(super) fn end_race(&mut self, now: Time, winner: Option<SessionNumber>) {
        let may_have_arrived =
            winner.is_none() && (self.dial.is_answered() || self.dial.must_restart());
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

    /// A full fleet is slow to answer every handshake, and another would only join the queue.
    pub(super) fn is_crowded(&self, now: Time) -> bool {
        self.slots.iter().any(|it| it.connection.is_crowded(now))
    }

    fn next_racer(&mut self, now: Time) -> Option<Racer> {
        let sight = self.dial.is_wanted().then(|| self.sight(now))?;
        let silent = self.unaided().map(|place| &self.slots[place].connection);
        let ports_on = |path| silent.map_or(0, |it| it.ports_on(path));
        (self.dial).poll(now, (sight, ports_on), &mut self.ways, self.next_number)
    }

    /// Returns false if the race has failed.
    fn start_handshake(&mut self, now: Time, racer: Racer) -> bool {
        let number = SessionNumber(self.next_number);
        self.next_number = self.next_number.wrapping_add(1);
        let (way, seed) = ((racer.path, racer.port), self.dial.backoff.draw());
        let manner = (racer.is_urgent, racer.slow_rtt);
        let mut connection = match Connection::dial(now, &self.config, way, seed, manner) {
            Ok(connection) => Box::new(connection),
            Err(error) => {
                let error = ErrorCode::INTERNAL_ERROR.because(error.to_string());
                self.fail(now, CloseReason::Transport(error));
                return false;
            }
        };
        if racer.asks_for_retry {
            connection.ask_for_retry();
        }
        // A flooded worker answers only repeats, so each way's latest handshake is repeated.
        let way = self.ways.of_port(racer.port);
        for slot in self.slots.iter_mut().filter(|slot| slot.is_racing()) {
            let ports = way.as_ref().zip(slot.connection.active_port());
            if ports.is_some_and(|(way, other)| way.owns(other.1)) {
                slot.role = Role::Listening;
            }
        }
        self.slots.push(Dialled {
            connection,
            number,
            role: if racer.is_repeated {
                Role::Handshake
            } else {
                Role::Listening
            },
            vigil: None,
            closes_by: None,
        });
        true
    }

    fn promote(&mut self, now: Time, rtt: Duration) {
        self.dial.on_connected(now, rtt, &mut self.ways);
        self.given_up = None;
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
        let first = self.slots.iter().position(|slot| slot.is_racing());
        let port = first.and_then(|it| self.slots[it].connection.active_port());
        self.given_up.take_if(|it| it.age(now) > LATEST_ANSWER);
        // A silent session finds out for itself whether its path is only slow.
        let may_be_slow = !(self.dial.is_answered() || self.dial.is_for_silence());
        if let Some(first) = first.filter(|_| may_be_slow && self.given_up.is_none())
            && self.slots[first].connection.close_reason().is_none()
        {
            self.given_up = Some(self.slots.remove(first).connection);
        }
        self.end_race(now, None);
        (self.dial).on_failure(now, &reason, port.map(|it| it.1), &mut self.ways);
        self.failure = Some(Box::new(reason));
    }
}
