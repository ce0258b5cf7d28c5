//! When a phone dials, by which way, and when it gives up a race of handshakes.
//!
//! A handshake cannot change ports, and an unanswered one may have met a dead network, balancer or
//! backend. So a race goes down the list of ways, and round it again from new ports, with a new
//! handshake each time. The first that is answered wins.

use std::time::Duration;

use super::backoff::Backoff;
use super::plan::{Pace, Sight, Silent, WARY_WAIT};
use super::{Turns, Way, Ways};
use crate::{CloseReason, Kind, Path, Time};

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

pub(crate) struct Dial {
    pub backoff: Backoff,
    goal: Goal,
    /// When the first race for that goal began, or never.
    began: Time,
    /// It is set while another session is wanted because the current one is silent, or there is none
    /// and an older one is. It gives when that was noticed, or a race last failed.
    for_silence: Option<Time>,
    /// A doubt has hastened a dial during this silence, so further failures back off as usual.
    is_doubt_heeded: bool,
}

#[derive(Clone, Copy)]
enum Goal {
    Satisfied,
    DialAt(Time),
    Racing(Race),
    /// The handshake's path has rebound. A server holds a handshake to its first address.
    Restart,
}

#[derive(Clone, Copy)]
struct Race {
    racers: usize,
    last_racer_at: Time,
    next_racer_at: Time,
    give_up_at: Time,
    is_answered: bool,
}

/// A handshake to begin.
pub(crate) struct Racer {
    pub path: Path,
    pub port: u32,
    /// Both ends send their first datagrams twice.
    pub is_urgent: bool,
    /// It must cost the backend no state, since an earlier one may yet be answered.
    pub asks_for_retry: bool,
    pub is_repeated: bool,
    /// The round trip to allow for, on a path that has proved too slow for the usual waits.
    pub slow_rtt: Option<Duration>,
}

impl Dial {
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            backoff: Backoff::new(seed),
            goal: Goal::Satisfied,
            began: Time::NEVER,
            for_silence: None,
            is_doubt_heeded: false,
        }
    }

    pub fn is_wanted(&self) -> bool {
        !matches!(self.goal, Goal::Satisfied)
    }

    pub fn is_for_silence(&self) -> bool {
        self.for_silence.is_some()
    }

    pub fn is_racing(&self) -> bool {
        matches!(self.goal, Goal::Racing(_))
    }

    pub fn is_answered(&self) -> bool {
        matches!(self.goal, Goal::Racing(race) if race.is_answered)
    }

    pub fn must_restart(&self) -> bool {
        matches!(self.goal, Goal::Restart)
    }

    pub fn has_run_out(&self, now: Time) -> bool {
        matches!(self.goal, Goal::Racing(race) if race.give_up_at <= now)
    }

    /// Since when it has awaited an answer, if it does.
    pub fn unanswered_since(&self) -> Option<Time> {
        (self.is_wanted() && !self.is_answered()).then_some(self.began)
    }

    pub fn deadline(&self, ways: &Ways) -> Option<Time> {
        match self.goal {
            Goal::Satisfied => None,
            Goal::DialAt(at) => ways.list.first().map(|_| at),
            Goal::Racing(race) => Some(race.give_up_at.min(race.next_racer_at)),
            Goal::Restart => Some(Time::ZERO),
        }
    }

    /// The application has no session, and wants one. Returns false if one is on its way.
    pub fn want(&mut self, now: Time, is_first: bool) -> bool {
        self.forget_silence();
        if self.is_wanted() {
            return false;
        }
        self.goal = Goal::DialAt(match is_first {
            true => now,
            false => now + self.backoff.pause_after_session(now),
        });
        true
    }

    pub fn end(&mut self) {
        (self.goal, self.for_silence, self.began) = (Goal::Satisfied, None, Time::NEVER);
    }

    /// The server spreads its requests to move, so they need no pause here.
    pub fn on_draining(&mut self) {
        self.for_silence = None;
        if !self.is_racing() {
            self.goal = Goal::DialAt(Time::ZERO);
        }
    }

    /// A dial for a silent session's sake is now the application's own. The pause before it may be
    /// long, and [`Self::want`] sets another.
    pub fn forget_silence(&mut self) {
        if self.for_silence.take().is_some() && matches!(self.goal, Goal::DialAt(_)) {
            self.end();
        }
    }

    pub fn on_rebound(&mut self) {
        self.goal = Goal::Restart;
    }

    /// The paths have changed, so what failed before says nothing.
    pub fn begin_afresh(&mut self, now: Time, sight: Sight, ways: &mut Ways) {
        self.backoff.forgive();
        self.backoff.forget_slowness();
        ways.budget.refill();
        self.began = Time::NEVER;
        let silent = self.for_silence.zip(sight.silent);
        self.goal = Goal::DialAt(match silent.filter(|it| !it.1.awaits_a_port) {
            Some((since, silent)) if silent.is_in_vain && !self.is_doubt_heeded => {
                (since + WARY_WAIT).max(now + FIRST_CLAIM)
            }
            Some(_) => now + FIRST_CLAIM,
            None => now,
        });
    }

    /// Another path than the one that is dialled has come or gone, which ends a pause after failures.
    /// Returns true if the dial should begin afresh.
    pub fn on_other_path(&mut self, now: Time) -> bool {
        if self.for_silence.is_none()
            && matches!(self.goal, Goal::DialAt(_))
            && self.backoff.has_failed()
        {
            self.goal = Goal::DialAt(now);
        }
        self.is_for_silence() && !self.is_answered()
    }

    /// Dials while a silent session has no successor.
    pub fn mind_silence(&mut self, now: Time, sight: Sight, ways: &Ways) {
        self.is_doubt_heeded &= self.is_for_silence();
        let Some(silent) = sight.silent else { return };
        let due = match self.goal {
            // Its successor has ended, perhaps because the fleet turns the application away.
            Goal::Satisfied if silent.is_former => {
                self.is_doubt_heeded = silent.is_doubted;
                now + self.backoff.pause_after_session(now)
            }
            // That dial is the application's own.
            Goal::DialAt(_) if silent.is_former && !self.is_for_silence() => return,
            // A doubt shows that the network works, so earlier silences and failures say nothing.
            Goal::Satisfied | Goal::DialAt(_) if silent.is_doubted && !self.is_doubt_heeded => {
                self.is_doubt_heeded = true;
                self.backoff.forgive();
                now
            }
            Goal::Satisfied => {
                self.backoff.forgive();
                now + sight.wait_for_second_session(now, &ways.budget)
            }
            _ => return,
        };
        (self.goal, self.for_silence) = (Goal::DialAt(due), Some(now));
    }

    /// The silent session has been heard by UDP, which makes this a false alarm unless a doubt explained it.
    pub fn on_heard_by_udp(&self, now: Time, ways: &mut Ways) {
        if !self.is_doubt_heeded {
            ways.budget.on_false_alarm(now);
        }
    }

    /// A handshake has been answered, and goes on from `then`. Returns true if it has won its race.
    pub fn on_answer(&mut self, then: Time, rtt: Duration) -> bool {
        let Goal::Racing(race) = &mut self.goal else {
            return false;
        };
        self.backoff.on_answer(rtt);
        race.give_up_at = then + self.backoff.patience_at(rtt);
        !std::mem::replace(&mut race.is_answered, true)
    }

    pub fn on_connected(&mut self, now: Time, rtt: Duration, ways: &mut Ways) {
        self.end();
        self.backoff.connected(now, rtt);
        ways.budget.refill();
    }

    /// `port` is that of the race's winner, or of its first handshake.
    pub fn on_failure(
        &mut self,
        now: Time,
        reason: &CloseReason,
        port: Option<u32>,
        ways: &mut Ways,
    ) {
        let timed_out = *reason == CloseReason::HandshakeTimeout;
        // A first timeout is more likely a backend's fault than a way's.
        if let Some(way) = port.and_then(|it| ways.of_port(it)) {
            way.turns.sits_out = !timed_out || self.backoff.timeouts() > 0;
        }
        let is_answered = self.is_answered();
        (ways.list.iter_mut()).for_each(|way| way.turns.sits_out &= is_answered);
        // Handshakes beside a silent session are not repeated, so its races may come more often.
        let pause = self.backoff.pause_after_failure(timed_out);
        self.goal = Goal::DialAt(now + pause / (1 + u32::from(self.is_for_silence())));
        self.for_silence = self.for_silence.and(Some(now));
    }

    /// The handshake that is due, if any, which is to have this `number`. `ports_on` says how many
    /// ports of a path the silent session is trying itself.
    pub fn poll(
        &mut self,
        now: Time,
        (sight, ports_on): (Sight, impl Fn(Path) -> usize),
        ways: &mut Ways,
        number: u32,
    ) -> Option<Racer> {
        if matches!(self.goal, Goal::DialAt(at) if at <= now) && !ways.list.is_empty() {
            self.begin_race(now, ways);
        }
        let Goal::Racing(mut race) = self.goal else {
            return None;
        };
        let silent = sight.silent.filter(|_| self.is_for_silence());
        let sight = Sight { silent, ..sight };
        let next = self.next_racer(now, race, (sight, ports_on), ways);
        let (at, rank) = next
            .filter(|_| !race.is_answered)
            .unwrap_or((Time::NEVER, 0));
        race.next_racer_at = at;
        let racer = (at <= now).then(|| self.racer(now, race, sight, ways, (rank, number)));
        if racer.is_some() {
            (race.racers, race.last_racer_at) = (race.racers + 1, now);
            race.give_up_at = race.give_up_at.max(now + PATIENT_GAP);
        }
        self.goal = Goal::Racing(race);
        racer
    }

    fn begin_race(&mut self, now: Time, ways: &mut Ways) {
        let has_contender =
            (ways.list.iter()).any(|way| way.port().is_some() && !way.turns.sits_out);
        for way in &mut ways.list {
            if self.began == Time::NEVER {
                way.turns = Turns::default();
            }
            way.turns.in_this_race = 0;
            way.turns.sits_out &= has_contender;
        }
        self.began = self.began.min(now);
        self.goal = Goal::Racing(Race {
            racers: 0,
            last_racer_at: now,
            next_racer_at: now,
            give_up_at: now + self.backoff.patience(),
            is_answered: false,
        });
    }

    /// When the race's next handshake is due, and the rank of its way.
    ///
    /// Each way gets one. Beside a silent session, it gets one for each port of a full search that
    /// the session has no ID for. The way that has waited longest goes first.
    fn next_racer(
        &self,
        now: Time,
        race: Race,
        (sight, ports_on): (Sight, impl Fn(Path) -> usize),
        ways: &Ways,
    ) -> Option<(Time, usize)> {
        let is_slow = self.backoff.slow_rtt().is_some();
        let pace = sight.pace(&ways.budget).max(Pace::of(is_slow, false));
        let is_patient = pace > Pace::Quick;
        let is_searching =
            sight.silent.is_some_and(Silent::is_searching) && pace < Pace::Crowded && !is_slow;
        let by_tcp = || ways.list.iter().filter(|way| way.kind() == Kind::Tcp);
        let least_racers = match (self.backoff.is_blind(), self.backoff.failed_races()) {
            // A bridge gets round dead balancers by itself.
            _ if is_patient || by_tcp().any(|way| way.turns.latest.is_some()) => 0,
            (true, 0) => FULL_SEARCH,
            (false, 0 | 1) => EARLY_RACERS,
            _ => 0,
        };
        let search = (FULL_SEARCH + usize::from(!is_patient)) * usize::from(is_searching);
        let is_owed = |way: &Way| {
            let untried = search.saturating_sub(ports_on(way.path));
            let wants_more = way.turns.in_this_race < untried || race.racers < least_racers;
            way.turns.in_this_race == 0 || (way.has_ports() && wants_more)
        };
        let wake_at = self.began + HEAD_START + COLD_DELAY;
        let is_asleep = |way: &Way| Some(way.path) == sight.cold_standby && now < wake_at;
        let (rank, way) = (ways.list.iter().enumerate())
            .filter(|(_, way)| way.port().is_some() && !way.turns.sits_out && is_owed(way))
            .min_by_key(|(_, way)| (is_asleep(way), way.turns.latest))?;
        let (head_start, gap) = match least_racers {
            FULL_SEARCH if by_tcp().next().is_some() => {
                (FIRST_HEAD_START, FIRST_GAP * u32::from(race.racers > 2))
            }
            FULL_SEARCH => (HEAD_START, QUICK_GAP),
            _ if is_searching && !is_patient => (HEAD_START, QUICK_GAP),
            _ => (HEAD_START, PATIENT_GAP),
        };
        let earliest = self.began + self.backoff.answer_wait(head_start);
        let due = match way.turns.latest {
            _ if race.racers == 0 => return Some((now, rank)),
            _ if is_asleep(way) => wake_at,
            _ if way.kind() == Kind::Tcp => now,
            None => earliest,
            Some(_) => earliest.max(race.last_racer_at + self.backoff.answer_wait(gap)),
        };
        Some((due.max(race.last_racer_at + LEAST_GAP), rank))
    }

    fn racer(
        &self,
        now: Time,
        race: Race,
        sight: Sight,
        ways: &mut Ways,
        (rank, number): (usize, u32),
    ) -> Racer {
        let is_searching = sight.silent.is_some_and(Silent::is_searching);
        let way = &mut ways.list[rank];
        let (path, has_ports) = (way.path, way.has_ports());
        let mut port = way.port().expect("only an open way has a turn");
        ways.budget.hasten((way.turns.in_this_race > 0).into());
        way.turns.in_this_race += 1;
        if (way.turns.latest.replace(number).is_some() || is_searching) && has_ports {
            port = ways.fresh_port(path);
        }
        // A session that is open and not silent is draining, and may have little time left. After a
        // doubt the network is known to work, so a second copy is not wasted on lost coverage.
        let is_draining = sight.has_session && !self.is_for_silence();
        let follows_doubt = self.is_doubt_heeded && !self.backoff.has_failed();
        let is_early = now < race.last_racer_at + self.backoff.answer_wait(PATIENT_GAP);
        let (is_udp, slow_rtt) = (Kind::of(port) == Kind::Udp, self.backoff.slow_rtt());
        Racer {
            path,
            port,
            is_urgent: slow_rtt.is_none() && (is_draining || (follows_doubt && !sight.is_crowded)),
            asks_for_retry: race.racers > 0 && is_udp && (is_early || self.backoff.is_blind()),
            // The silence has cost many packets already, and the session notices its end by itself.
            // TCP repeats for itself.
            is_repeated: is_udp && !(is_searching && has_ports),
            slow_rtt,
        }
    }
}
