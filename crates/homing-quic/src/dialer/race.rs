//! Getting a session: handshakes that race, and the pauses between races.
//!
//! A handshake cannot change ports, and an unanswered one may have met a dead network, balancer or
//! backend. So a race goes down the list of ways, and round it again from new ports, with a new
//! handshake each time. The first that is answered wins.

use std::time::Duration;

use super::{Dialer, Dialled, FALSE_ALARM_DELAY, Role, SessionNumber};
use crate::ways::budget::{Budget, TRY};
use crate::ways::{Turns, Way};
use crate::{CloseReason, Connection, ErrorCode, Kind, Time};

/// After news of a path, a silent session has this long to answer there before a second is dialled.
const FIRST_CLAIM: Duration = Duration::from_millis(350);
/// A dial's first handshake has this long to itself. That outlasts a cellular round trip and a
/// backend's signature, since any handshake that follows an answered one is wasted.
const HEAD_START: Duration = Duration::from_millis(200);
/// Where there is TCP, a client's very first dial goes on sooner and with two at once, so that they
/// can be answered before a dead balancer is taken for a firewall.
const FIRST_HEAD_START: Duration = Duration::from_millis(130);
const FIRST_GAP: Duration = Duration::from_millis(115);
/// The gap between handshakes that search for a port, and the gap that a crowd of phones can afford.
const QUICK_GAP: Duration = Duration::from_millis(90);
const PATIENT_GAP: Duration = Duration::from_millis(500);
/// A cold standby's turn comes this much later, so that one lost packet wakes no radio.
const COLD_DELAY: Duration = Duration::from_millis(300);
/// Handshakes leave in the order of their numbers.
const LEAST_GAP: Duration = Duration::from_millis(1);
/// A full search tries this many ports. With one of two balancers hung, all lead there once in 500.
const FULL_SEARCH: usize = 9;
/// The first two races after a session have this many handshakes, in case a node has died with it.
const EARLY_RACERS: usize = 3;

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
    racers: usize,
    last_racer_at: Time,
    next_racer_at: Time,
    give_up_at: Time,
    pub answered: bool,
}

impl Dialer {
    pub(super) fn goal_deadline(&self) -> Option<Time> {
        match self.goal {
            Goal::Satisfied => None,
            Goal::DialAt(at) => self.ways.list.first().map(|_| at),
            Goal::Racing(race) => Some(race.give_up_at.min(race.next_racer_at)),
            Goal::Restart => Some(Time::ZERO),
        }
    }

    pub(super) fn is_dialing_on(&self, name: u32) -> bool {
        let mut racers = self.slots.iter().filter(|slot| slot.is_racing());
        racers.any(|slot| slot.connection.route().local == name)
    }

    /// Judges the race under way, and starts the handshakes that are due.
    pub(super) fn pursue_goal(&mut self, now: Time) {
        let leader = self.slots.iter().rfind(|slot| slot.is_racing());
        match (self.goal, leader.map(|slot| &slot.connection)) {
            (Goal::Restart, _) => self.dial_afresh(now),
            (Goal::Racing(race), Some(leader)) => {
                if leader.is_confirmed() {
                    self.promote(now, leader.stats().rtt);
                } else if let Some(reason) = leader.close_reason() {
                    self.fail(now, reason.clone());
                } else if race.give_up_at <= now
                    || (race.answered && leader.active_port().is_none())
                {
                    self.fail(now, CloseReason::HandshakeTimeout);
                }
            }
            _ => {}
        }
        if matches!(self.goal, Goal::DialAt(at) if at <= now) && !self.ways.list.is_empty() {
            self.begin_race(now);
        }
        while let Goal::Racing(race) = self.goal {
            let next = self.next_racer(now, race).filter(|_| !race.answered);
            match next.unwrap_or((Time::NEVER, 0)) {
                (at, rank) if at <= now => self.start_handshake(now, race, rank),
                (next_racer_at, _) => {
                    return self.goal = Goal::Racing(Race {
                        next_racer_at,
                        ..race
                    });
                }
            }
        }
    }

    pub(super) fn on_handshake_answered(&mut self, now: Time, number: SessionNumber) {
        let rtt = self.session(number).map(|it| it.stats().rtt);
        let port = self.session(number).and_then(Connection::active_port);
        let returns_at = self.session(number).and_then(Connection::returns_at);
        let (Goal::Racing(race), Some(port)) = (&mut self.goal, port) else {
            return;
        };
        race.give_up_at =
            returns_at.unwrap_or(now) + self.backoff.patience_at(rtt.unwrap_or_default());
        self.ways.on_fleet_heard(now, port.1);
        if !std::mem::replace(&mut race.answered, true) {
            self.end_race(now, Some(number));
            // This port reaches the fleet, so it may reach the silent session's backend too.
            if let Some(place) = self.unaided() {
                self.slots[place].connection.check_by(now, port);
            }
        }
    }

    /// The paths have changed, so what failed before says nothing. A handshake cannot change paths.
    pub(super) fn dial_afresh(&mut self, now: Time) {
        if matches!(self.goal, Goal::Satisfied) {
            return;
        }
        self.end_race(now, None);
        self.backoff.forgive();
        (self.ways.budget, self.dial_began) = (Budget::default(), Time::NEVER);
        let claim = match self.silent_session().filter(|it| !it.awaits_a_port()) {
            Some(session) if session.is_patient() && !self.is_doubt_heeded => {
                self.put_off_until = self.put_off_until.min(now + FALSE_ALARM_DELAY);
                (self.put_off_until - now).max(FIRST_CLAIM)
            }
            Some(_) => FIRST_CLAIM,
            None => Duration::ZERO,
        };
        self.goal = Goal::DialAt(now + claim);
    }

    /// Another path than the one that is dialled has come or gone, which ends a pause after failures.
    pub(super) fn on_other_path(&mut self, now: Time) {
        match self.goal {
            Goal::Racing(race) if race.answered => {}
            _ if self.is_for_silence => self.dial_afresh(now),
            Goal::DialAt(_) if self.backoff.has_failed() => self.goal = Goal::DialAt(now),
            _ => {}
        }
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

    pub(super) fn end_dial(&mut self) {
        (self.goal, self.is_for_silence, self.dial_began) = (Goal::Satisfied, false, Time::NEVER);
        self.put_off_until = Time::NEVER;
    }

    /// A full fleet is slow to answer every handshake, and another would only join the queue.
    pub(super) fn is_crowded(&self, now: Time) -> bool {
        self.slots.iter().any(|it| it.connection.is_crowded(now))
    }

    fn begin_race(&mut self, now: Time) {
        let ways = &mut self.ways.list;
        let has_contender = ways
            .iter()
            .any(|way| way.port().is_some() && !way.turns.sits_out);
        for way in ways {
            if self.dial_began == Time::NEVER {
                way.turns = Turns::default();
            }
            way.turns.in_this_race = 0;
            way.turns.sits_out &= has_contender;
        }
        self.dial_began = self.dial_began.min(now);
        self.goal = Goal::Racing(Race {
            racers: 0,
            last_racer_at: now,
            next_racer_at: now,
            give_up_at: now + self.backoff.patience(),
            answered: false,
        });
    }

    /// When the race's next handshake is due, and the rank of its way.
    ///
    /// Each way gets one. Beside a silent session, it gets one for each port of a full search that
    /// the session has no ID for. The way that has waited longest goes first.
    fn next_racer(&self, now: Time, race: Race) -> Option<(Time, usize)> {
        let is_crowded = self.is_crowded(now);
        let is_patient = is_crowded
            || self.ways.budget.is_spent()
            || self.silent_session().is_some_and(Connection::is_patient);
        // A doubt shows that the session's own port works.
        let searcher = (self.silent_session()).filter(|it| !it.is_doubted() && !is_crowded);
        let by_tcp = || self.ways.list.iter().filter(|way| way.kind() == Kind::Tcp);
        let least_racers = match (self.backoff.is_blind(), self.backoff.failed_races()) {
            // A bridge gets round dead balancers by itself.
            _ if is_patient || by_tcp().any(|way| way.turns.latest.is_some()) => 0,
            (true, 0) => FULL_SEARCH,
            (false, 0 | 1) => EARLY_RACERS,
            _ => 0,
        };
        let search = FULL_SEARCH + usize::from(!is_patient);
        let is_owed = |way: &Way| {
            let untried = searcher.map_or(0, |it| search.saturating_sub(it.ports_on(way.path)));
            let wants_more = way.turns.in_this_race < untried || race.racers < least_racers;
            way.turns.in_this_race == 0 || (way.has_ports() && wants_more)
        };
        let cold = self.choice.cold_standby();
        let wake_at = self.dial_began + HEAD_START + COLD_DELAY;
        let is_asleep = |way: &Way| Some(way.path) == cold && now < wake_at;
        let ways = self.ways.list.iter().enumerate();
        let (rank, way) = ways
            .filter(|(_, way)| way.port().is_some() && !way.turns.sits_out && is_owed(way))
            .min_by_key(|(_, way)| (is_asleep(way), way.turns.latest))?;
        let (head_start, gap) = match least_racers {
            FULL_SEARCH if by_tcp().next().is_some() => {
                (FIRST_HEAD_START, FIRST_GAP * u32::from(race.racers > 2))
            }
            FULL_SEARCH => (HEAD_START, QUICK_GAP),
            _ if searcher.is_some() && !is_patient => (HEAD_START, QUICK_GAP),
            _ => (HEAD_START, PATIENT_GAP),
        };
        let earliest = self.dial_began + self.backoff.answer_wait(head_start);
        let due = match way.turns.latest {
            _ if race.racers == 0 => return Some((now, rank)),
            _ if is_asleep(way) => wake_at,
            _ if way.kind() == Kind::Tcp => now,
            None => earliest,
            Some(_) => earliest.max(race.last_racer_at + self.backoff.answer_wait(gap)),
        };
        Some((due.max(race.last_racer_at + LEAST_GAP), rank))
    }

    fn start_handshake(&mut self, now: Time, mut race: Race, rank: usize) {
        let number = SessionNumber(self.next_number);
        self.next_number = self.next_number.wrapping_add(1);
        let is_searching = self.silent_session().is_some_and(|it| !it.is_doubted());
        let way = &mut self.ways.list[rank];
        let (path, has_ports) = (way.path, way.has_ports());
        let mut port = way.port().expect("only an open way has a turn");
        (self.ways.budget).spend(TRY * u8::from(way.turns.in_this_race > 0));
        way.turns.in_this_race += 1;
        if (way.turns.latest.replace(number.0).is_some() || is_searching) && has_ports {
            port = self.ways.fresh_port(path);
        }
        // A session that is open and not silent is draining, and may have little time left. After a
        // doubt the network is known to work, so a second copy is not wasted on lost coverage.
        let is_draining = self.current().is_some() && !self.is_for_silence;
        let follows_doubt = self.is_doubt_heeded && !self.backoff.has_failed();
        let urgent = is_draining || (follows_doubt && !self.is_crowded(now));
        let seed = self.backoff.draw();
        let mut connection = match Connection::dial(now, &self.config, (path, port), seed, urgent) {
            Ok(connection) => Box::new(connection),
            Err(error) => {
                let error = ErrorCode::INTERNAL_ERROR.because(error.to_string());
                return self.fail(now, CloseReason::Transport(error));
            }
        };
        // If an earlier handshake may yet be answered, this one must cost the backend no state.
        let is_early = now < race.last_racer_at + self.backoff.answer_wait(PATIENT_GAP);
        if race.racers > 0 && Kind::of(port) == Kind::Udp && (is_early || self.backoff.is_blind()) {
            connection.ask_for_retry();
        }
        self.slots.push(Dialled {
            connection,
            number,
            // The silence has cost many packets already, and the session notices its end by itself.
            // TCP repeats for itself.
            role: match (is_searching && has_ports) || Kind::of(port) == Kind::Tcp {
                true => Role::Listening,
                false => Role::Handshake,
            },
            vigil: None,
            closes_by: None,
        });
        (race.racers, race.last_racer_at) = (race.racers + 1, now);
        race.give_up_at = race.give_up_at.max(now + PATIENT_GAP);
        self.goal = Goal::Racing(race);
        // A flooded worker answers only repeats, so each way's latest handshake is repeated.
        for slot in self.slots.iter_mut().rev().skip(1) {
            let other = slot.connection.active_port();
            if slot.is_racing() && other.is_some_and(|it| self.ways.list[rank].owns(it.1)) {
                slot.role = Role::Listening;
            }
        }
    }

    /// The session whose silence is why another is wanted.
    fn silent_session(&self) -> Option<&Connection> {
        let place = self.unaided().filter(|_| self.is_for_silence)?;
        Some(&self.slots[place].connection)
    }

    fn promote(&mut self, now: Time, rtt: Duration) {
        self.end_dial();
        self.backoff.connected(now, rtt);
        self.ways.budget = Budget::default();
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
        let timed_out = reason == CloseReason::HandshakeTimeout;
        let answered = matches!(self.goal, Goal::Racing(race) if race.answered);
        let winner = self.slots.iter().find(|slot| slot.is_racing());
        // A first timeout is more likely a backend's fault than a way's.
        let is_to_blame = !timed_out || self.backoff.timeouts() > 0;
        if let Some((_, port)) = winner.and_then(|slot| slot.connection.active_port())
            && let Some(way) = self.ways.of_port(port)
        {
            way.turns.sits_out = is_to_blame;
        }
        (self.ways.list.iter_mut()).for_each(|way| way.turns.sits_out &= answered);
        self.end_race(now, None);
        // Handshakes beside a silent session are not repeated, so its races may come more often.
        let pause = self.backoff.pause_after_failure(timed_out);
        self.goal = Goal::DialAt(now + pause / (1 + u32::from(self.is_for_silence)));
        self.put_off_until = Time::NEVER;
        self.failure = Some(Box::new(reason));
    }
}
