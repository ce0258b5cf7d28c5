//! Getting a session: handshakes that race, and the pauses between races.
//!
//! An unanswered handshake may have met a dead balancer or a dead backend. So instead of sending
//! it again, the dialer starts another from a new port, under a new first ID. The first that is
//! answered wins.

use std::time::Duration;

use super::{Dialer, Dialled, Role, SessionNumber};
use crate::{CloseReason, Connection, ErrorCode, Path, Time, path_of};

/// After a move, a silent session has this long to answer on the new path before a second is dialled.
pub(super) const FIRST_CLAIM: Duration = Duration::from_millis(350);
/// A silence that has lasted is probably lost coverage, which the silent session will notice the
/// end of. So a second is dialled only after as long again, up to this.
const LONGEST_SILENT_PAUSE: Duration = Duration::from_secs(30);
/// The gaps in a client's very first race, in ms. The first outlasts a cellular round trip and a
/// backend's signature, since any handshake that follows an answered one is wasted. The next make
/// five ports within half a second: with one of four balancers hung, all five lead there once in a
/// thousand races. The rest allow for an uneven hash.
const QUICK_GAPS_MS: [u64; 7] = [200, 80, 80, 80, 110, 110, 110];
/// Other handshakes follow as a lost one's repeats would: after this long, and then twice as long.
const REPEAT_GAP: Duration = Duration::from_millis(375);
/// A handshake that is to be repeated has this long at least.
const REPEATED_GAP: Duration = Duration::from_millis(500);
/// A race keeps to one path for this long, before it gives the next a turn.
const TURN: Duration = Duration::from_millis(350);
/// The first race after a session tries this many ports, at a pace that a crowd can afford. Those
/// after the first few ask for a Retry, and make the race last longer.
const REDIAL_RACERS: u8 = 5;
const PLAIN_REDIAL_RACERS: u8 = 2;
const REDIAL_EXTENSION: Duration = Duration::from_secs(1);
/// The most handshakes in an early race beside a silent session.
const SILENT_RACERS: u8 = 3;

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
    /// Whose turn it is among the paths, and until when.
    turn: u8,
    turn_ends: Time,
    next_racer_at: Time,
    /// How many scouts have gone beside those handshakes.
    pub scouts: u8,
    pub next_scout_at: Time,
    pub give_up_at: Time,
    pub answered: bool,
}

impl Dialer {
    pub(super) fn goal_deadline(&self) -> Option<Time> {
        match self.goal {
            Goal::Satisfied => None,
            Goal::DialAt(at) => self.path_for_dial(0).map(|_| at),
            Goal::Racing(race) => Some(
                race.give_up_at
                    .min(race.next_racer_at)
                    .min(race.next_scout_at),
            ),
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
            } else if race.next_scout_at <= now {
                self.send_scout(now, race);
            }
        }
        if matches!(self.goal, Goal::DialAt(at) if at <= now) {
            let race = Race {
                racers: 0,
                turn: self.backoff.turn(),
                turn_ends: now + TURN,
                next_racer_at: Time::NEVER,
                scouts: 0,
                next_scout_at: self.first_scout_at(now),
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
        race.next_scout_at = Time::NEVER;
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
        let current = self.current().and_then(|number| self.session_mut(number));
        let can_search = current.is_some_and(|session| session.can_try_ports(now));
        self.goal = Goal::DialAt(match self.silent_since {
            // It has IDs for one port only. If that is dead, a scout must find it another.
            Some(_) if !can_search => {
                self.backoff.forgive();
                self.silent_since = Some(now);
                now + FIRST_CLAIM
            }
            // The silent session tries the new path for itself, so the back-off goes on.
            Some(_) => planned.max(now + FIRST_CLAIM),
            None => {
                self.backoff.forgive();
                self.false_winners.clear();
                now
            }
        });
        self.pursue_goal(now);
    }

    /// A new path has not earned the others' pauses. It waits only for a first handshake's turn to end.
    pub(super) fn give_turn(&mut self, now: Time, path: Option<Path>) {
        let has_failed = self.backoff.has_failed();
        match &mut self.goal {
            _ if self.silent_since.is_some() => return,
            Goal::DialAt(at) if has_failed => *at = now,
            Goal::Racing(race) if !race.answered => {
                let is_first = race.racers == 1 && !has_failed;
                let due = if is_first { race.turn_ends } else { now };
                race.next_racer_at = race.next_racer_at.min(due);
                race.give_up_at = race.give_up_at.max(now + self.backoff.patience());
            }
            _ => return,
        }
        self.newcomer = path;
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
        if race.turn_ends <= now {
            (race.turn, race.turn_ends) = (race.turn.wrapping_add(1), now + TURN);
        }
        let newcomer = self
            .newcomer
            .take()
            .filter(|&it| self.choice.standby == Some(it));
        let Some(path) = newcomer.or(self.path_for_dial(race.turn)) else {
            if race.racers > 0 {
                race.next_racer_at = Time::NEVER;
                self.goal = Goal::Racing(race);
            }
            return;
        };
        let port = (path, self.port_for_dial(path, race));
        // A session that is open and not silent is draining, and may have little time left. After a
        // doubt the network is known to work, so a second copy is not wasted on lost coverage.
        let is_draining = self.current().is_some() && self.silent_since.is_none();
        let follows_doubt = self.is_doubt_heeded && !self.backoff.has_failed();
        let urgent = is_draining || (follows_doubt && !self.is_crowded(now));
        // On a slow path the first handshake is about to be answered, and this one will be dropped.
        let stagger = self.silent_stagger(now);
        let plain_racers = match self.is_first_redial() {
            true => PLAIN_REDIAL_RACERS,
            false => 1,
        };
        let asks_for_retry = race.racers >= plain_racers && stagger.is_none();
        if self.is_first_redial() && race.racers == PLAIN_REDIAL_RACERS {
            race.give_up_at += REDIAL_EXTENSION;
        }
        for slot in self.slots.iter_mut().filter(|slot| slot.is_racing()) {
            slot.role = Role::Listening;
        }
        race.racers += 1;
        let gap = self.gap(now, race.racers).filter(|_| path.has_ports);
        race.next_racer_at = gap.map_or(Time::NEVER, |gap| now + gap);
        self.goal = Goal::Racing(race);
        // In a quick race the next handshake takes the place of this one's repeats, unless those are
        // urgent. Later races repeat each, since a flooded worker answers only repeats.
        let is_replaced = gap.is_some() && self.is_quick();
        let sends_once = (is_replaced && !urgent) || (stagger.is_some() && path.has_ports);
        if let Some(racer) = self.add_handshake(now, port, urgent) {
            if asks_for_retry {
                racer.connection.ask_for_retry();
            }
            if sends_once {
                racer.role = Role::Listening;
            }
        }
    }

    /// If no handshake can be made, the race fails.
    pub(super) fn add_handshake(
        &mut self,
        now: Time,
        port: (Path, u32),
        urgent: bool,
    ) -> Option<&mut Dialled> {
        let number = SessionNumber(self.next_number);
        self.next_number = self.next_number.wrapping_add(1);
        match Connection::dial(now, &self.config, port, self.backoff.draw(), urgent) {
            Ok(connection) => {
                self.slots.push(Dialled {
                    connection: Box::new(connection),
                    number,
                    role: Role::Handshake,
                    vigil: None,
                });
                self.slots.last_mut()
            }
            Err(error) => {
                let error = ErrorCode::INTERNAL_ERROR.because(error.to_string());
                self.fail(now, CloseReason::Transport(error));
                None
            }
        }
    }

    /// The paths that have not won a race in vain.
    pub(super) fn contenders(&self) -> impl Iterator<Item = Path> {
        (self.choice.for_dials()).filter(|path| !self.false_winners.contains(&path.name))
    }

    fn path_for_dial(&self, turn: u8) -> Option<Path> {
        match usize::from(turn).checked_rem(self.contenders().count()) {
            Some(place) => self.contenders().nth(place),
            None => self.choice.for_dial(turn),
        }
    }

    /// Leaves the failed race's winner out of the next. If none answered, or none is left, all return.
    fn judge_winner(&mut self, timed_out: bool) {
        let answered = matches!(self.goal, Goal::Racing(race) if race.answered);
        let winner = self.slots.iter().find(|slot| answered && slot.is_racing());
        let name = winner.map(|slot| path_of(slot.connection.route().local));
        // A first timeout is more likely a backend's fault than a path's.
        let is_to_blame = !timed_out || self.backoff.timeouts() > 0;
        (self.false_winners).retain(|&name| self.choice.find(name).is_some());
        self.false_winners.extend(name.filter(|_| is_to_blame));
        if !answered || self.contenders().next().is_none() {
            self.false_winners.clear();
        }
    }

    /// How long after this many handshakes of a race the next starts, if any does.
    fn gap(&self, now: Time, racers: u8) -> Option<Duration> {
        if self.is_crowded(now) {
            return None;
        }
        if let Some(stagger) = self.silent_stagger(now) {
            return (racers < SILENT_RACERS).then_some(stagger);
        }
        // Whole backends' phones dial again together, into a fleet that has just lost capacity.
        if self.is_first_redial() {
            return self.backoff.stagger().filter(|_| racers < REDIAL_RACERS);
        }
        let is_quick = self.is_quick();
        // One handshake that is repeated gets through a flood or a crowd sooner than several that
        // are not. So later races have more only to give each path its turn.
        if !is_quick && self.choice.for_dials().count() == 1 {
            return None;
        }
        let earlier = usize::from(racers - 1);
        let repeat_gap = |repeats: usize| REPEAT_GAP * (1 << repeats.min(4));
        let least = match QUICK_GAPS_MS.get(earlier) {
            _ if !is_quick => repeat_gap(earlier).max(REPEATED_GAP),
            Some(&gap) => Duration::from_millis(gap),
            None => repeat_gap(earlier - QUICK_GAPS_MS.len()),
        };
        Some(self.backoff.answer_wait(least))
    }

    /// Whether this is the client's very first race.
    fn is_quick(&self) -> bool {
        self.backoff.is_blind() && !self.backoff.has_failed()
    }

    /// Whether this is the first race after a session that ended or is draining.
    fn is_first_redial(&self) -> bool {
        !(self.backoff.is_blind() || self.backoff.has_failed()) && self.silent_since.is_none()
    }

    /// A session that worked has gone silent, so a dead node is likely. Its successors race at this
    /// pace, and each sends once, since the silence has cost the phone many packets already.
    fn silent_stagger(&self, now: Time) -> Option<Duration> {
        let is_likely = self.silent_since.is_some() && !self.false_alarms.any(now);
        (self.backoff.stagger()).filter(|_| is_likely && !self.is_crowded(now))
    }

    /// A full fleet is slow to answer every handshake, and another would only join the queue.
    pub(super) fn is_crowded(&self, now: Time) -> bool {
        self.slots.iter().any(|it| it.connection.is_crowded(now))
    }

    /// The port that is known to work, or else the path's first. After silence or a failure, a
    /// new one, which the driver may also point at another of the fleet's addresses.
    fn port_for_dial(&self, path: Path, race: Race) -> u32 {
        let has_failed = race.racers > 0 || self.backoff.has_failed();
        if path.has_ports && (has_failed || self.silent_since.is_some()) {
            return path.port(self.next_number);
        }
        let current = self.current().and_then(|number| self.session(number));
        let in_use = current.and_then(Connection::active_port).or(self.last_port);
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
        (self.false_winners, self.newcomer) = (Vec::new(), None);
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
        self.judge_winner(timed_out);
        self.want_tcp();
        self.end_race(now, None);
        let mut pause = self.backoff.pause_after_failure(timed_out);
        // A race that a wrong server cut short has not tried the other paths.
        let is_out_of_coverage = timed_out && self.backoff.timeouts() >= 2;
        if let Some(since) = self.silent_since.filter(|_| is_out_of_coverage) {
            pause = pause.max((now - since).min(LONGEST_SILENT_PAUSE));
        }
        self.goal = Goal::DialAt(now + pause);
        self.failure = Some(Box::new(reason));
    }
}
