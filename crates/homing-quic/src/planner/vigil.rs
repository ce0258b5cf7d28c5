//! The watch over a silent session, which looks for a way to its backend and listens to the balancers.
//!
//! A phone cannot time a backend's silence, since its own path may lose the answers of a short
//! waking. Balancers hear every waking, so only their [long doubts](Doubt::Long) close a session.
//! One balancer may be cut off from the rest, so its word counts only once the session has been silent
//! that long too, on a path that would have carried another balancer's answer. The last rounds go by
//! many ports, and any plain doubt overrules it. A session that has spent its last IDs on those ports
//! is closed once they all seem dead, since it can open no other.
//! See `journal/timing-a-silence.md`.

use std::mem::take;
use std::time::Duration;

use super::Ways;
use crate::{Doubt, Path, Time};

/// The gap between challenges. A backend that is awake for a second is sure to get one.
const CHECK_EVERY: Duration = Duration::from_millis(900);
/// The rounds that outlast any pause which a backend may take (P3).
const PAUSE_ROUNDS: u8 = 10;
/// From then on, so many rounds in a row must draw long doubts, and no others.
const STRIKES: u8 = 3;
/// A balancer that fails can cost two doubts that were expected. A path that loses this many may
/// have lost the backend's answers too, so its silence so far shows nothing.
const LOSSES: u8 = 3;

#[derive(Clone, Copy)]
pub(crate) struct Vigil {
    pub due: Time,
    /// The mildest doubt of this round.
    heard: Option<Doubt>,
    /// The port that drew the last doubt and was checked again, until it draws another.
    expected: Option<u32>,
    /// Since the silence began, or the phone last missed doubts that it should have heard.
    rounds: u8,
    /// Those of them in which the expected doubt did not come, or nothing of the fleet was heard.
    losses: u8,
    has_heard_long: bool,
    strikes: u8,
    /// Rounds in a row in which only the successor was heard, with no ID left for its port.
    cornered: u8,
    /// When the last doubt came, and to which port.
    last_doubt: Option<(Time, u32)>,
}

pub(crate) enum Step {
    GiveUp,
    Check(Check),
}

/// One round's challenges, beside that from the successor's port or the session's own.
pub(crate) struct Check {
    /// Its other ports may all lead to balancers that have hung, so it returns to one that doubts.
    pub doubting_port: Option<(Path, u32)>,
    /// A phone that was stalled returns late. Only a recent doubt's absence is a loss.
    pub is_doubt_recent: bool,
    /// How many rounds are left, if long doubts are about to close the session.
    pub last_rounds: Option<u8>,
}

impl Vigil {
    pub fn new(now: Time) -> Self {
        Self {
            due: now + CHECK_EVERY,
            heard: None,
            expected: None,
            rounds: 0,
            losses: 0,
            has_heard_long: false,
            strikes: 0,
            cornered: 0,
            last_doubt: None,
        }
    }

    pub fn on_doubt(&mut self, now: Time, port: u32, doubt: Doubt) {
        self.heard = Some(self.heard.map_or(doubt, |it| it.min(doubt)));
        self.has_heard_long |= doubt == Doubt::Long;
        self.last_doubt = Some((now, port));
        self.expected.take_if(|it| *it == port);
    }

    /// The session has challenged from the port that a [`Check`] named.
    pub fn on_returned(&mut self, check: &Check) {
        self.expected = check
            .doubting_port
            .filter(|_| check.is_doubt_recent)
            .map(|it| it.1);
    }

    /// What is due. `is_successor_heard` says that a newer session is open and not silent,
    /// and `is_spent` that a last search has left this one no ID.
    pub fn poll(
        &mut self,
        now: Time,
        is_successor_heard: bool,
        is_spent: bool,
        ways: &mut Ways,
    ) -> Option<Step> {
        if now < self.due {
            return None;
        }
        let heard = take(&mut self.heard);
        // Long doubts stop only if the backend is back, or the phone has not been listening.
        let has_missed = now >= self.due + CHECK_EVERY || (self.has_heard_long && heard.is_none());
        // A port that a move has closed says nothing about the path.
        let is_lost = (self.expected.take()).is_some_and(|port| ways.of_port(port).is_some());
        let is_uncovered = heard.is_none() && !is_successor_heard;
        self.losses += u8::from(is_lost || is_uncovered);
        self.rounds = self.rounds.saturating_add(1);
        if has_missed || self.losses == LOSSES {
            (self.rounds, self.losses) = (0, 0);
        }
        let is_strike = heard == Some(Doubt::Long) && self.rounds >= PAUSE_ROUNDS;
        self.strikes = if is_strike { self.strikes + 1 } else { 0 };
        let is_cornered = is_spent && is_successor_heard && heard.is_none();
        self.cornered = if is_cornered { self.cornered + 1 } else { 0 };
        self.due = now + CHECK_EVERY;
        if self.strikes == STRIKES || self.cornered == PAUSE_ROUNDS {
            return Some(Step::GiveUp);
        }
        let on_its_path = |(_, port)| Some((ways.of_port(port)?.path, port));
        Some(Step::Check(Check {
            doubting_port: self.last_doubt.and_then(on_its_path),
            is_doubt_recent: self
                .last_doubt
                .is_some_and(|it| now < it.0 + 2 * CHECK_EVERY),
            last_rounds: (self.strikes > 0).then_some(STRIKES - self.strikes),
        }))
    }
}
