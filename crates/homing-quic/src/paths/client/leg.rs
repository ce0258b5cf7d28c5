//! One port of one of a client's paths, with the ID that is sent from it.

use std::ops::Range;
use std::time::Duration;

use super::search::Search;
use super::{Kind, Path};
use crate::paths::challenge::{PRECISION, Purpose, WANTS_NO_IDS};
use crate::paths::repeats::{UNTIMED_RTT, back_off, last_chance};
use crate::paths::width::Width;
use crate::paths::{Arrival, Context, PathFrames, ProbeData};
use crate::{Event, PathEvent, Time};

/// If the path before was slow, retries wait as long as its round trip, up to this. The cause may be
/// a queue before the fleet.
const LONGEST_SLOW_RETRY: Duration = Duration::from_secs(2);
/// A path that has never answered is reported after this long.
const UNRESPONSIVE_AFTER: Duration = Duration::from_secs(3);
/// A standby path sends these tries from new ports, and after them one try in so many.
const TRIES_FROM_NEW_PORTS: Range<u8> = 4..9;
const TRIES_PER_PORT: u8 = 16;

#[derive(Debug)]
pub(super) struct Leg {
    pub path: Path,
    /// The name of its port.
    pub local: u32,
    /// The sequence number of the server's ID that is sent from this port, and from no other.
    pub id: Option<u64>,
    /// When the client began to move to its path, or to validate it.
    pub since: Time,
    /// The round trip of its latest answered challenge.
    pub rtt: Option<Duration>,
    /// Challenges from the server that await a response.
    pub owed: ProbeData,
    /// When the server last asked to validate it.
    pub challenged: Option<Time>,
    pub challenge_at: Time,
    /// That challenge left the server before our response to an earlier one could reach it.
    pub crossed: bool,
    /// The round trip of the path that the client is leaving for this one.
    pub former_rtt: Duration,
    /// It is set while an answer is awaited here.
    pub search: Option<Search>,
    pub width: Width,
    /// Full packets have passed both ways since it began to be tried or moved to.
    pub carried_full: bool,
    /// When its latest challenge was sent, until that one is answered.
    pub open_challenge: Option<Time>,
    /// When the latest challenge that it has had an answer to was sent.
    pub answered_for: Time,
    /// It is a further port that is no longer needed, so its answer counts for nothing.
    pub is_called_off: bool,
    /// The driver has said that nothing has left by its path, so nobody has seen its ID.
    pub is_unsent: bool,
    /// It is an overtaken move whose answer is still wanted, even if it serves as the standby meanwhile.
    pub is_seen_through: bool,
    /// The list of ways would rather have it than its path's own port, even if that answers.
    pub is_offered: bool,
    /// It is a further port whose challenge takes no copies of messages.
    pub is_bare: bool,
    /// A search of its network had just found nothing, and it has not answered either. The fleet may
    /// be full, so it sends no copies, and no packets of the size that is shed first.
    pub is_patient: bool,
    /// When the first challenge since its last answer was due.
    pub tried_at: Time,
    /// Challenges sent since the last answer.
    tries: u8,
    /// A small challenge has just left, and the padded one follows it.
    pub owes_test: bool,
    /// Its last challenge was small because the fleet was full, so it needs no padded one after it.
    asked_in_crowd: bool,
    reported_unresponsive: bool,
}

/// What a packet's path frames meant to one leg.
pub(super) struct News {
    /// One of its challenges was answered, after this long.
    pub rtt: Option<Duration>,
    /// The server asks to validate it.
    pub challenged: bool,
}

impl Leg {
    pub fn new(now: Time, path: Path, local: u32) -> Self {
        Self {
            path,
            local,
            id: None,
            since: now,
            rtt: None,
            owed: ProbeData::default(),
            challenged: None,
            challenge_at: now,
            crossed: false,
            former_rtt: Duration::ZERO,
            search: None,
            width: Width::default(),
            carried_full: false,
            open_challenge: None,
            answered_for: Time::ZERO,
            is_called_off: false,
            is_unsent: false,
            is_seen_through: false,
            is_offered: false,
            is_bare: false,
            is_patient: false,
            tried_at: now,
            tries: 0,
            owes_test: false,
            asked_in_crowd: false,
            reported_unresponsive: false,
        }
    }

    /// The first port of a path that a session may leave another for.
    pub fn on_trial(now: Time, path: Path) -> Self {
        let mut leg = Self::new(now, path, path.name);
        leg.width.is_on_trial = true;
        leg
    }

    pub fn kind(&self) -> Kind {
        Kind::of(self.local)
    }

    /// Since when it has awaited an answer, or never.
    pub fn unanswered_since(&self) -> Time {
        match self.search {
            Some(search) => search.since,
            None if self.awaits_response() => self.tried_at,
            None => Time::NEVER,
        }
    }

    /// Whether a standby path's next challenge should try another balancer and another address.
    pub fn has_worn_out_port(&self) -> bool {
        let is_due = TRIES_FROM_NEW_PORTS.contains(&self.tries)
            || self.tries >= TRIES_FROM_NEW_PORTS.end + TRIES_PER_PORT;
        is_due && self.open_challenge.is_some() && self.owed.is_empty() && self.path.has_ports
    }

    /// Goes on trying from this port, under a fresh ID.
    pub fn change_port(&mut self, local: u32, kept: u32, context: &mut Context<'_>) {
        if let Some(id) = self.id.take() {
            context.ids.leave(id);
        }
        self.acquire_id(kept, context);
        (self.local, self.rtt, self.challenged) = (local, None, None);
        self.open_challenge = None;
        self.tries = self.tries.min(TRIES_FROM_NEW_PORTS.end);
    }

    /// Starts validation again, under the same ID.
    pub fn restart(&mut self, now: Time, first_challenge: Time) {
        *self = Self {
            id: self.id,
            is_unsent: self.is_unsent,
            is_patient: self.is_patient,
            former_rtt: self.former_rtt,
            width: self.width,
            challenge_at: first_challenge,
            ..Self::new(now, self.path, self.local)
        };
    }

    /// Stops challenging until `next`.
    pub fn rest(&mut self, next: Time) {
        (self.challenge_at, self.tries) = (next, 0);
    }

    pub fn challenge_by(&mut self, time: Time) {
        self.challenge_at = self.challenge_at.min(time);
    }

    pub fn awaits_response(&self) -> bool {
        self.tries > 0
    }

    pub fn was_retried(&self) -> bool {
        self.tries > 1
    }

    pub fn is_third_try(&self) -> bool {
        self.tries == 3
    }

    /// Takes the path frames that concern it. A response may come by any port (RFC 9000 §8.2.3).
    pub fn read(&mut self, arrival: &Arrival, context: &Context<'_>) -> News {
        let now = context.now;
        let crowded = context.crowded || self.asked_in_crowd;
        let responses = arrival.responses.iter();
        let asked = responses.filter_map(|data| {
            let verify = |padded| context.key.verify(now, data, (self.local, padded));
            let small = || verify(false).filter(|_| !self.width.needs_proof(crowded));
            let full = verify(true).map(|asked| (asked, true));
            full.or_else(|| Some((small()?, false)))
        });
        // Homing's server responds by the way that it was asked. If that now leads to another
        // port, a NAT has taken this port's address away, and the response proves nothing of it.
        let is_astray = context.homing && self.rtt.is_none() && self.local != arrival.route.local;
        let (asked, in_full) = asked.max().filter(|_| !is_astray).unzip();
        if asked.is_none() && !is_astray {
            self.read_small_answers(arrival, context);
        }
        (self.open_challenge).take_if(|sent| asked.is_some_and(|asked| *sent < asked + PRECISION));
        // A response that is sent again does not time the path.
        let asked = asked.filter(|&asked| self.rtt.is_none() || asked != self.answered_for);
        self.answered_for = asked.unwrap_or(self.answered_for);
        let rtt = asked
            .filter(|_| !self.is_called_off)
            .map(|asked| now - asked);
        if let Some(rtt) = rtt {
            (self.rtt, self.is_patient) = (Some(rtt), false);
            self.carried_full |= in_full == Some(true);
            if in_full == Some(true) || context.crowded {
                self.width = Width::default();
            }
        }
        let mut challenged = false;
        if self.local == arrival.route.local && !self.is_called_off {
            for data in arrival.challenges.iter() {
                self.owed.push(data);
                challenged |= !context.homing || Purpose::of(data) == Purpose::Move;
            }
        }
        if challenged {
            let last = self.challenged.replace(now);
            self.crossed = last.is_some_and(|at| now < at + context.rtt);
        }
        News { rtt, challenged }
    }

    /// A small answer proves no width, but shows that this port is worth a padded challenge.
    fn read_small_answers(&mut self, arrival: &Arrival, context: &Context<'_>) {
        let now = context.now;
        let verify = |data| context.key.verify(now, data, (self.local, false));
        if let Some(asked) = arrival.responses.iter().filter_map(verify).max() {
            (self.open_challenge).take_if(|sent| *sent < asked + PRECISION);
            self.width.tests.on_small_answer(asked);
            if self.width.tests.is_due(now) && !self.is_called_off {
                self.challenge_by(now);
            }
        }
    }

    /// Whether this probe may take copies of data, which would draw the server onto a narrow path.
    pub fn may_copy(&self, probe: &PathFrames) -> bool {
        probe.padded || !self.width.tests.keep_failing()
    }

    /// Ends the wait for an answer, and returns it.
    pub fn end_search(&mut self) -> Option<Search> {
        self.reported_unresponsive = false;
        self.search.take()
    }

    /// Raises the event once for each silence.
    pub fn report_unresponsive(&mut self, context: &mut Context<'_>) {
        if !std::mem::replace(&mut self.reported_unresponsive, true) {
            let local = self.path.name;
            let event = PathEvent::Unresponsive { local };
            context.events.push(Event::Path(event));
        }
    }

    /// Makes sure that it has a live ID, if one is spare. Returns whether it took one.
    /// It leaves the last `kept` spares alone.
    pub fn acquire_id(&mut self, kept: u32, context: &mut Context<'_>) -> bool {
        if self.has_live_id(context) {
            return false;
        }
        self.id = match context.has_only(kept) {
            true => None,
            false => context.ids.take_spare(),
        };
        self.id.is_some()
    }

    /// Whether a further port is worth keeping. The answer that it awaits may retire every ID, so it
    /// listens on without one, and takes a new one if it is answered.
    pub fn outlasts_renewal(&mut self, context: &mut Context<'_>) -> bool {
        if self.has_live_id(context) {
            return true;
        }
        self.id = None;
        match self.rtt {
            Some(_) => self.acquire_id(0, context),
            None => self.open_challenge.is_some() && !self.is_called_off,
        }
    }

    fn has_live_id(&self, context: &Context<'_>) -> bool {
        self.id.is_some_and(|id| context.ids.get(id).is_some())
    }

    pub fn abandon(self, context: &mut Context<'_>) {
        match self.id {
            Some(id) if self.is_unsent => context.ids.put_back(id),
            Some(id) => context.ids.leave(id),
            None => {}
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.id.is_some() && (self.challenge_at <= now || !self.owed.is_empty())
    }

    pub fn deadline(&self) -> Time {
        self.id.map_or(Time::NEVER, |_| self.challenge_at)
    }

    pub fn take_probe(&mut self, is_active: bool, context: &mut Context<'_>) -> PathFrames {
        let now = context.now;
        let responses = std::mem::take(&mut self.owed);
        let decisive = responses
            .iter()
            .any(|data| !context.homing || Purpose::of(data) == Purpose::Move);

        let mut probe = PathFrames {
            responses,
            repeated: decisive && !self.crossed,
            with_copies: decisive,
            ..PathFrames::default()
        };
        if self.challenge_at <= now {
            self.ask(Purpose::Move, &mut probe, context);
            if self.tries == 0 {
                (probe.repeated, self.tried_at) = (!self.is_patient, now);
            }
            let wait = self.retry_wait(is_active, context.crowded);
            self.challenge_at = now + wait.max(context.queue_wait);
            self.tries = self.tries.saturating_add(1);
            if self.rtt.is_none() && now >= self.since + UNRESPONSIVE_AFTER {
                self.report_unresponsive(context);
            }
        }
        probe.padded |= !context.homing && !probe.is_empty();
        probe
    }

    /// The same for a path that the session is moving to. The first challenge is repeated, so that one is
    /// small, and the padded one follows it. Messages then find little padding ahead of them on a slow link.
    pub fn take_probe_for_move(&mut self, context: &mut Context<'_>) -> PathFrames {
        if std::mem::take(&mut self.owes_test) {
            let mut probe = PathFrames::default();
            self.ask(Purpose::Move, &mut probe, context);
            return probe;
        }
        let is_first = self.tries == 0 && self.challenge_at <= context.now;
        self.owes_test =
            is_first && context.homing && !context.wants_ids() && self.is_test_due(context);
        self.take_probe(false, context)
    }

    /// A single challenge, which asks the server for a single answer.
    pub fn take_check(&mut self, context: &Context<'_>) -> PathFrames {
        self.challenge_at = Time::NEVER;
        let mut probe = PathFrames::default();
        self.ask(Purpose::Check, &mut probe, context);
        probe
    }

    /// If the active leg's last chance is due, goes on as if it had been sent, and returns true.
    pub fn give_up_last_chance(&mut self, now: Time) -> bool {
        let is_due = self.tries == 1 && self.rtt.is_none() && self.challenge_at <= now;
        if is_due {
            self.challenge_at = now + self.retry_wait(true, false);
            self.tries += 1;
        }
        is_due
    }

    /// Adds a challenge to a packet that is about to leave. Between Homing's ends it is padded only
    /// to test the path's width, or to pay for the IDs that it asks for.
    pub fn ask(&mut self, purpose: Purpose, probe: &mut PathFrames, context: &Context<'_>) {
        (self.open_challenge, self.asked_in_crowd) = (Some(context.now), context.crowded);
        // A full fleet would shed a padded check, whose silence would then be taken for death.
        probe.with_ids = context.wants_ids() && !(context.crowded && purpose == Purpose::Check);
        let tests_width = self.is_test_due(context) && !self.owes_test;
        if tests_width {
            self.width.tests.on_sent(context.now);
        }
        // A full packet would be shed first, and half of one pays for the IDs.
        let may_be_shed = self.is_patient || context.crowded;
        probe.padded = (probe.with_ids && !may_be_shed) || !context.homing || tests_width;
        let data = (context.key).challenge(context.now, purpose, (self.local, probe.padded));
        let is_test = probe.padded && !probe.with_ids;
        probe.challenge = Some(if is_test { data | WANTS_NO_IDS } else { data });
    }

    fn is_test_due(&self, context: &Context<'_>) -> bool {
        self.width.needs_proof(context.crowded) && self.width.tests.is_due(context.now)
    }

    fn retry_wait(&self, is_active: bool, crowded: bool) -> Duration {
        let wait = back_off(self.tries, self.rtt.unwrap_or_default(), crowded);
        match self.tries {
            // Its first retry follows up for a backend that has only just died (P2).
            tries if self.is_patient => back_off(u8::MAX, Duration::ZERO, crowded || tries > 0),
            // Until a packet arrives by the only path, nothing can answer.
            0 if is_active && self.rtt.is_none() => {
                last_chance(UNTIMED_RTT, crowded).unwrap_or(wait)
            }
            // Only the first retry can meet the handover bound, so only it assumes a quick path.
            0 => wait,
            _ => wait.max(self.former_rtt.min(LONGEST_SLOW_RETRY)),
        }
    }
}
