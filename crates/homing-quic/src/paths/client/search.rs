//! The search for another way to the fleet when an answer is overdue.
//!
//! A search runs in rounds. Each challenges from further ports of the same path, which lead to
//! other balancers, and the session moves to the first that answers, unless its own port answers
//! sooner. The standby path is challenged too, and takes over if the first round fails.
//! While the fleet is full a search is patient: it tries one port at a time, ever more seldom.
//! See `journal/another-port.md`.

mod checks;

use std::time::Duration;

use super::leg::Leg;
use super::{ClientPaths, MAX_TRIALS, Path, is_on, path_of};
use crate::paths::Context;
use crate::paths::width::{Tests, Width};
use crate::{Event, Time};

/// The wait for an answer on a path that has not been timed. It is a cellular round trip with its jitter.
const UNTIMED_WAIT: Duration = Duration::from_millis(130);
/// A quick path waits this long too. Its probe timeout mends a single loss sooner and for less.
const SHORTEST_WAIT: Duration = Duration::from_millis(150);
/// Each gap between a patient search's rounds is this many times the one before. A needless search
/// counts as many times over.
const PATIENCE: u32 = 4;
/// A patient search's first round comes after this long at most, and silence counts in such waits.
const CROWDED_WAIT: Duration = Duration::from_secs(4);
/// The first rounds follow one wait apart and try several ports. Later ones back off, and try one.
const QUICK_ROUNDS: u8 = 3;
const QUICK_PORTS: usize = 2;
const LONGEST_GAP: Duration = Duration::from_secs(8);
/// A full search of a path tries this many ports, its first among them. With one of two balancers
/// hung, all lead there once in 500 searches.
const FULL_SEARCH: usize = 9;
/// From this round on, the ports of the quick rounds have had seconds to answer.
const LATE_ROUND: u8 = 7;
/// From this round on, counting from 1, a standby path that has answered takes over. After it, one
/// that has not is tried from further ports.
const STANDBY_ROUND: u8 = 2;
/// With a shorter round trip, a standby path answers within P8's bound for any path that it overtakes.
const SLOW_STANDBY: Duration = Duration::from_millis(400);
/// Ports leave this many IDs unused, so that a client still outlasts 16 dead paths in a row (P9).
/// The path after those takes one, and one is for a port that another session has found.
const IDS_KEPT_FOR_MOVES: u32 = 18;
/// A session is silent once nothing has answered for this long, and for this many waits.
const SILENCE: Duration = Duration::from_millis(900);
const SILENT_WAITS: u32 = 3;
/// A doubt is heeded once an answer is this much later than a round trip, which covers a delayed
/// acknowledgement. The balancer may be wrong, and it forwards the packet all the same.
const DOUBT_GRACE: Duration = Duration::from_millis(30);
/// How long a needless search makes the client more patient, and by how much at most.
const CAUTION_LASTS: Duration = Duration::from_secs(20);
const LONGEST_CAUTION: Duration = Duration::from_secs(1);

/// The wait for an answer on one leg.
#[derive(Clone, Copy, Debug)]
pub(super) struct Search {
    /// When the wait began.
    since: Time,
    /// How long an answer should take.
    wait: Duration,
    next_round: Time,
    rounds: u8,
    /// It began when the fleet was known to be full.
    is_patient: bool,
    /// When a balancer last said that it cannot reach the backend, and how long an answer then had.
    doubt: Option<(Time, Duration)>,
}

/// What a needless search has taught: answers are slow by every way, and more packets will not help.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Caution {
    wait: Duration,
    until: Time,
}

/// What further ports take over from the leg whose answer is overdue.
#[derive(Clone, Copy)]
struct Overdue {
    path: Path,
    since: Time,
    width: Width,
}

impl Search {
    /// How long it takes to conclude that nothing answers.
    fn silence(&self) -> Duration {
        match self.is_patient {
            true => self.wait.max(CROWDED_WAIT) * SILENT_WAITS,
            false => SILENCE.max(self.wait * SILENT_WAITS),
        }
    }

    /// How long after the latest round the next one comes.
    fn gap(&self) -> Duration {
        let waits = match self.is_patient {
            true => PATIENCE.pow(self.rounds.min(4).into()),
            false => 1 << (self.rounds + 1).saturating_sub(QUICK_ROUNDS).min(8),
        };
        (self.wait * waits).min(LONGEST_GAP)
    }

    fn is_young(&self) -> bool {
        self.rounds <= QUICK_ROUNDS
    }

    pub(super) fn is_late(&self) -> bool {
        self.rounds >= LATE_ROUND
    }
}

impl Leg {
    fn overdue(&self) -> Overdue {
        Overdue {
            path: self.path,
            since: self.since,
            width: self.width,
        }
    }

    /// Starts the wait for an answer, unless one is running.
    pub(super) fn await_answer(&mut self, caution: Caution, context: &Context<'_>) {
        if self.search.is_some() {
            return;
        }
        let now = context.now;
        let mut wait = match self.rtt {
            Some(_) => context.ack_wait.max(SHORTEST_WAIT),
            // What made the last path slow may well make this one slow too.
            None => UNTIMED_WAIT.max(self.former_rtt * 5 / 4),
        };
        if now < caution.until {
            let times = if context.crowded { PATIENCE } else { 1 };
            wait = wait.max((caution.wait * times).min(CROWDED_WAIT));
        }
        wait = wait.max(context.queue_wait);
        self.search = Some(Search {
            since: now,
            wait,
            next_round: now + wait,
            rounds: 0,
            is_patient: context.crowded,
            doubt: None,
        });
    }
}

impl ClientPaths {
    /// Starts the wait on the active port, if packets are in flight there.
    pub(super) fn await_acknowledgement(&mut self, context: &Context<'_>) {
        let awaits = self.confirmed && context.in_flight;
        if let Some(active) = self.active.as_mut().filter(|_| awaits) {
            active.await_answer(self.caution, context);
            if let Some(search) = &mut active.search
                && std::mem::take(&mut self.is_lossy)
            {
                search.next_round = context.now;
            }
        }
    }

    /// Has the next packet race further ports with no wait. Returns false if that would not help.
    pub fn search_at_once(&mut self, now: Time) -> bool {
        let is_quiet = |leg: &Leg| leg.path.has_ports && leg.search.is_none();
        self.is_lossy = self.caution.until <= now && self.active.as_ref().is_some_and(is_quiet);
        self.is_lossy
    }

    /// An acknowledgement that came to port `local` shows that more of the active port's packets have arrived.
    pub fn on_progress(&mut self, local: u32, context: &mut Context<'_>) {
        let works =
            |leg: &Leg| leg.local == local && leg.rtt.is_some() && !leg.width.may_be_narrow();
        if self.active.as_ref().is_some_and(works) {
            self.on_active_answered(context);
        } else if let Some(active) = self.active.as_mut().filter(|leg| leg.search.is_some())
            && active.path.name != path_of(local)
            && !active.awaits_response()
        {
            // It came by another path, so the active one has yet to show that it delivers.
            active.challenge_by(context.now);
        }
    }

    pub fn on_full_packet(&mut self, now: Time, arrived: bool) {
        if let Some(active) = &mut self.active {
            active.width.up.note(now, arrived);
        }
    }

    pub fn is_losing_full_packets(&self) -> bool {
        self.active.as_ref().is_some_and(|leg| leg.width.up.any())
    }

    /// The server has said that its packets are being lost, in a small one that was not.
    pub fn on_sign_of_loss(&mut self, now: Time) {
        if let Some(active) = &mut self.active {
            active.width.signs = active.width.signs.saturating_add(1);
            if active.width.may_be_narrow() && !active.awaits_response() {
                active.challenge_by(now);
            }
        }
    }

    /// Gives an unanswered standby path another port, while the active path can replace the ID.
    pub(super) fn move_standby_port(&mut self, context: &mut Context<'_>) {
        let is_stuck = |leg: &&Leg| {
            leg.deadline() <= context.now && leg.has_worn_out_port() && leg.owed.is_empty()
        };
        let path = self.standby.as_ref().filter(is_stuck).map(|leg| leg.path);
        if let Some(path) = path.filter(|path| path.has_ports && self.may_swap_id(context)) {
            let port = self.fresh_port(path);
            self.ports_tried += 1;
            if let Some(standby) = &mut self.standby {
                standby.change_port(port, context);
            }
        }
    }

    /// The time since the last question says nothing of the network, as after a sleep.
    pub fn restart_searches(&mut self) {
        for leg in [&mut self.active, &mut self.next].into_iter().flatten() {
            leg.search = None;
        }
    }

    /// Since when the active port's answer has been awaited, or never.
    pub(super) fn awaited_since(&self) -> Time {
        let search = self.active.as_ref().and_then(|leg| leg.search);
        search.map_or(Time::NEVER, |it| it.since)
    }

    /// Whether the active port's answer is overdue.
    pub(super) fn is_overdue(&self, now: Time) -> bool {
        let search = self.active.as_ref().and_then(|leg| leg.search);
        search.is_some_and(|it| now >= it.since + it.wait)
    }

    /// Nothing has answered by any port or path, for about a second or since a balancer's doubt.
    pub fn is_silent(&self) -> bool {
        self.silent
    }

    /// A balancer cannot reach the backend. That makes an overdue answer a silence, and since
    /// another balancer may, the first further ports are tried as soon.
    pub fn on_doubt(&mut self, context: &mut Context<'_>) {
        if let Some(search) = self.active.as_mut().and_then(|leg| leg.search.as_mut()) {
            let wait = context.rtt + DOUBT_GRACE;
            search.doubt = Some((context.now, wait));
            if search.rounds == 0 {
                search.next_round = search.next_round.min(search.since + wait);
            }
        }
    }

    /// How long the backend has to answer, if a balancer has doubted it since its last answer.
    pub fn wait_in_doubt(&self) -> Option<Duration> {
        let (at, wait) = self.active.as_ref()?.search?.doubt?;
        (at > self.last_answer).then_some(wait)
    }

    /// Whether the quick rounds have had time to find another balancer.
    pub fn has_searched(&self, now: Time) -> bool {
        let search = self.active.as_ref().and_then(|leg| leg.search);
        search.is_none_or(|it| now >= it.since + SILENCE)
    }

    /// Whether it has the IDs to search a new path for itself.
    pub fn can_try_ports(context: &Context<'_>) -> bool {
        context.ids.spare() > IDS_KEPT_FOR_MOVES
    }

    /// How many ports of a full search of this path it neither holds nor will soon try.
    pub fn untried_ports(&self, path: Path, context: &Context<'_>) -> usize {
        let held = self
            .legs()
            .filter(|leg| leg.path == path && leg.id.is_some());
        let affordable = context.ids.spare().saturating_sub(IDS_KEPT_FOR_MOVES) as usize;
        FULL_SEARCH.saturating_sub(held.count() + affordable.min(QUICK_PORTS))
    }

    /// Whether further ports are being tried in place of sending again from the active one.
    pub fn is_trying_ports(&self) -> bool {
        let Some(active) = &self.active else {
            return false;
        };
        let is_tried = |trial: &Leg| trial.path == active.path && !trial.is_called_off;
        // A full backend may ignore further ports, so a patient search replaces nothing.
        let replaces = |it: Search| it.rounds > 0 && it.is_young() && !it.is_patient;
        active.search.is_some_and(replaces) && self.trials.iter().any(is_tried)
    }

    /// When the latest unanswered challenge was sent, of the active leg or of a search that has ended.
    pub fn open_challenge(&self) -> Option<Time> {
        let called_off = self.trials.iter().filter(|trial| trial.is_called_off);
        let legs = called_off.chain(self.active.as_ref().filter(|_| !self.superseded));
        legs.filter_map(|leg| leg.open_challenge).max()
    }

    /// Takes the standby leg if it has answered a challenge that the active one's silence drew.
    pub(super) fn take_relief(&mut self, context: &mut Context<'_>) -> Option<Leg> {
        let active = self.active.as_mut()?;
        let search = active.search.filter(|it| it.rounds >= STANDBY_ROUND)?;
        // A path that has not been timed may only be slow, and a slow standby would then come later.
        let may_be_slow = active.rtt.is_none() && context.now < search.since + SILENCE;
        let is_worth_it = |rtt| !may_be_slow || rtt < SLOW_STANDBY;
        let mut leg = (self.standby).take_if(|leg| {
            leg.id.is_some() && leg.rtt.is_some_and(is_worth_it) && leg.answered_for >= search.since
        })?;
        leg.since = search.since;
        active.report_unresponsive(context);
        Some(leg)
    }

    pub(super) fn on_active_answered(&mut self, context: &mut Context<'_>) {
        let Some(active) = &mut self.active else {
            return;
        };
        let (path, ended) = (active.path, active.end_search());
        let is_narrow = active.width.tests.keep_failing();
        if let Some(search) = ended {
            let enough = (context.now - search.since) * 5 / 4;
            call_off(&mut self.trials, path);
            if search.rounds > 0 {
                let fallbacks = self.choice.for_dials().filter(|it| !is_on(&self.next, *it));
                fallbacks.for_each(|path| call_off(&mut self.trials, path));
                self.caution = Caution {
                    wait: enough.min(LONGEST_CAUTION),
                    until: context.now + CAUTION_LASTS,
                };
            } else if enough < self.caution.wait / 2 {
                // Prompt answers show that the slowness has passed.
                self.caution.wait /= 2;
            }
            // A long search holds every ID that ports may take, and the next may be of another path.
            // A narrow path keeps them, since new ones come slowly by it.
            if !(search.is_young() || is_narrow || Self::can_try_ports(context)) {
                self.end_trials(|trial| trial.is_called_off, context);
            }
        }
        self.await_acknowledgement(context);
    }

    pub(super) fn end_trials(&mut self, ends: impl Fn(&Leg) -> bool, context: &mut Context<'_>) {
        for trial in self.trials.extract_if(.., |trial| ends(trial)) {
            trial.abandon(context);
        }
        self.trials.shrink_to_fit();
    }

    /// The fleet has just said that it is full. A search that began before then had mistaken a
    /// queue for a failure, so it begins again, more patiently.
    pub(super) fn yield_to_crowd(&mut self, context: &mut Context<'_>) {
        let search = self.active.as_ref().and_then(|leg| leg.search);
        if search.is_some_and(|search| !search.is_patient) {
            self.on_answer(context);
        }
        for leg in [&mut self.active, &mut self.next].into_iter().flatten() {
            if leg.search.take_if(|search| !search.is_patient).is_some() {
                leg.await_answer(self.caution, context);
                call_off(&mut self.trials, leg.path);
            }
        }
    }

    /// Runs the rounds that are due, and notices silence.
    pub(super) fn search(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        if let Some(active) = &mut self.active
            && !(context.in_flight || active.awaits_response() || active.width.may_be_narrow())
            && active.deadline() > now
        {
            active.end_search();
        }
        if self.silence_deadline() <= now {
            self.silent = true;
            context.events.push(Event::Silent);
        }
        if self.round_deadline() > now {
            return;
        }
        for is_active in [false, true] {
            let slot = if is_active { &self.active } else { &self.next };
            let search = slot.as_ref().and_then(|leg| leg.search);
            if search.is_some_and(|search| search.next_round <= now)
                && !(is_active && self.is_leaving())
            {
                self.run_round(is_active, context);
            }
        }
    }

    pub(super) fn search_deadline(&self) -> Time {
        self.round_deadline().min(self.silence_deadline())
    }

    fn silence_deadline(&self) -> Time {
        let search = self.active.as_ref().and_then(|leg| leg.search);
        search.filter(|_| !self.silent).map_or(Time::NEVER, |it| {
            it.since.max(self.last_answer) + self.wait_in_doubt().unwrap_or(it.silence())
        })
    }

    fn round_deadline(&self) -> Time {
        let active = self.active.as_ref().filter(|_| !self.is_leaving());
        let searches = active.into_iter().chain(&self.next);
        let rounds = searches.filter_map(|leg| Some(leg.search?.next_round));
        let first = rounds.min().filter(|_| !self.superseded);
        first.unwrap_or(Time::NEVER)
    }

    /// Whether a move has just begun, so that the active path is not worth a search.
    fn is_leaving(&self) -> bool {
        let search = self.next.as_ref().and_then(|next| next.search);
        search.is_some_and(|search| search.is_young())
    }

    fn run_round(&mut self, is_active: bool, context: &mut Context<'_>) {
        let now = context.now;
        let slot = match is_active {
            true => &mut self.active,
            false => &mut self.next,
        };
        let Some(leg) = slot else { return };
        let Some(search) = &mut leg.search else {
            return;
        };
        search.rounds = (search.rounds + 1).min(u8::MAX / 2);
        search.next_round = now + search.gap();
        let search = *search;
        if leg.rtt.is_some() && now >= search.since + search.silence() {
            leg.report_unresponsive(context);
        }
        if leg.width.may_be_narrow() && !leg.awaits_response() {
            leg.challenge_by(now);
        }
        let overdue = leg.overdue();
        // A path that has not been timed may only be slow, and to go back would delay the move.
        let may_be_slow = leg.rtt.is_none() && now < search.since + SILENCE;
        if let Some(standby) = self.standby.as_mut().filter(|_| is_active)
            && search.is_young()
            && !context.crowded
            && standby.answered_for < search.since
        {
            standby.challenge_by(now);
        }
        // The fault may be the backend's, and only the active path's silence can show that.
        if let Some(active) = self.active.as_mut().filter(|leg| leg.search.is_none())
            && !search.is_young()
            && now >= self.last_answer + SILENCE / 2
        {
            active.challenge_by(now);
        }
        if is_active && search.rounds >= STANDBY_ROUND && !context.crowded && !may_be_slow {
            self.try_fallbacks(search, context);
        }
        if !is_active && search.is_late() && self.may_swap_id(context) {
            self.give_back_ports(overdue.path, context);
        }
        // IDs come back slowly by a narrow path, and other paths need them more.
        if !(search.is_young() || (is_active && overdue.width.may_be_narrow())) {
            self.replace_oldest_trial(overdue.path, context);
        }
        let is_quick = search.is_young() && !context.crowded;
        // One port's padded challenge goes at once, so that a dead balancer costs a single wait.
        let mut first = overdue;
        if search.rounds == 1 && !first.width.tests.keep_failing() {
            first.width.tests = Tests::default();
        }
        self.try_ports(1, first, context);
        if is_quick {
            self.try_ports(QUICK_PORTS - 1, overdue, context);
        }
    }

    /// Gives up all but the latest of a dead path's further ports, so that the path in use has IDs
    /// for a search of its own.
    pub(super) fn give_back_ports(&mut self, path: Path, context: &mut Context<'_>) {
        let latest = self.trials.iter().rfind(|trial| trial.path == path);
        let latest = latest.map(|trial| trial.local);
        self.end_trials(|it| it.path == path && Some(it.local) != latest, context);
    }

    /// Tries a port of each path that the session has left for one that is not yet proven, and of a
    /// standby path whose own port is overdue too.
    fn try_fallbacks(&mut self, search: Search, context: &mut Context<'_>) {
        let since = search.since;
        let standby_may_work = self.standby.as_ref().is_some_and(|leg| {
            let due = since + search.wait + 2 * leg.rtt.unwrap_or_default();
            leg.answered_for >= since || search.rounds <= STANDBY_ROUND || context.now < due
        });
        for path in self.choice.for_dials() {
            if is_on(&self.active, path)
                || is_on(&self.next, path)
                || (is_on(&self.standby, path) && standby_may_work)
            {
                continue;
            }
            self.replace_oldest_trial(path, context);
            let width = Width {
                is_on_trial: true,
                ..Width::default()
            };
            self.try_ports(1, Overdue { path, since, width }, context);
        }
    }

    /// Sends the last chance of a hard move's first flight by another port, if it is due. That
    /// mends a loss just as well, and also gets round a balancer that has stalled.
    pub(super) fn divert_last_chance(&mut self, context: &mut Context<'_>) {
        let can_divert = context.homing && !context.busy && self.may_move;
        if let Some(active) = self.active.as_mut().filter(|_| can_divert)
            && active.path.has_ports
            && Self::can_try_ports(context)
            && active.give_up_last_chance(context.now)
        {
            let overdue = active.overdue();
            self.try_ports(1, overdue, context);
        }
    }

    fn try_ports(&mut self, count: usize, overdue: Overdue, context: &mut Context<'_>) {
        let (now, path) = (context.now, overdue.path);
        if !(path.has_ports && self.may_move) {
            return;
        }
        self.trials.retain(|trial| trial.id.is_some());
        for _ in 0..count {
            // A port that was called off is as good as a new one, and has its ID already.
            let is_fresh = |trial: &Leg| trial.path == path && trial.is_called_off;
            if !self.trials.iter().any(is_fresh)
                && Self::can_try_ports(context)
                && self.trials.len() < MAX_TRIALS
            {
                self.open_spare_trial(path, context);
            }
            // Otherwise the ports take turns, so the one that is tried goes to the back.
            let place = (self.trials.iter().position(is_fresh))
                .or_else(|| self.trials.iter().position(|trial| trial.path == path));
            if let Some(mut trial) = place.map(|place| self.trials.remove(place)) {
                trial.restart(overdue.since, now);
                trial.width = overdue.width;
                self.trials.push(trial);
            }
        }
    }

    /// If no ID can be spared, gives up a port that has failed for a new one on this path.
    fn replace_oldest_trial(&mut self, path: Path, context: &mut Context<'_>) {
        let is_full = !Self::can_try_ports(context) || self.trials.len() >= MAX_TRIALS;
        if is_full && path.has_ports && !self.trials.is_empty() && self.may_swap_id(context) {
            self.trials.remove(0).abandon(context);
            self.open_spare_trial(path, context);
        }
    }

    /// Whether one port may take another's place, which needs a server within reach to replace the
    /// ID. If a move or a standby path has taken IDs that ports must leave, ports give them back first.
    fn may_swap_id(&mut self, context: &mut Context<'_>) -> bool {
        let search = self.active.as_ref().and_then(|leg| leg.search);
        let is_in_doubt = self.is_overdue(context.now)
            && search.is_some_and(|search| self.last_answer <= search.since);
        if !self.is_answered() || self.silent || is_in_doubt || context.crowded {
            return false;
        }
        let lack = IDS_KEPT_FOR_MOVES.saturating_sub(context.ids.spare()) as usize;
        for trial in self.trials.drain(..lack.min(self.trials.len())) {
            trial.abandon(context);
        }
        lack == 0
    }

    /// Opens a further port, which sends nothing until it is tried.
    fn open_spare_trial(&mut self, path: Path, context: &mut Context<'_>) {
        let mut trial = Leg::new(context.now, path, self.fresh_port(path));
        (trial.is_called_off, trial.challenge_at) = (true, Time::NEVER);
        self.open_trial(trial, context);
    }

    fn open_trial(&mut self, mut trial: Leg, context: &mut Context<'_>) {
        trial.acquire_id(context);
        self.trials.push(trial);
        self.ports_tried += 1;
    }

    fn fresh_port(&self, path: Path) -> u32 {
        let mut ports = (self.first_port..).map(|count| path.port(count + self.ports_tried));
        let unused = ports.find(|&port| self.legs().all(|leg| leg.local != port));
        unused.expect("a session has fewer legs than a path has ports")
    }
}

/// Stops trying a path's further ports. They keep their IDs for the next search, since to retire
/// and replace those would cost three packets.
fn call_off(trials: &mut [Leg], path: Path) {
    for trial in trials.iter_mut().filter(|trial| trial.path == path) {
        (trial.is_called_off, trial.challenge_at) = (true, Time::NEVER);
    }
}
