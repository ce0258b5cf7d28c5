//! When a session's answer is overdue, when each round of its search comes, and when it is silent.
//!
//! While the fleet is full, rounds come ever more seldom. See `journal/another-port.md`.

use std::time::Duration;

use super::plan::SILENCE;
use crate::Time;

/// The wait for an answer on a path that has not been timed. It is a cellular round trip with its jitter.
const UNTIMED_WAIT: Duration = Duration::from_millis(130);
/// A quick path waits this long too. Its probe timeout mends a single loss sooner and for less.
const SHORTEST_WAIT: Duration = Duration::from_millis(150);
/// In a crowd, each gap between rounds is this many times the one before, and a needless search
/// counts as many times over.
const PATIENCE: u32 = 4;
/// In a crowd, the first round comes after this long at most, and silence counts in such waits.
const CROWDED_WAIT: Duration = Duration::from_secs(4);
/// The first rounds follow one wait apart and try several ports. Later ones back off, and try one.
const QUICK_ROUNDS: u8 = 3;
const LONGEST_GAP: Duration = Duration::from_secs(8);
/// From this round on, the ports of the quick rounds have had seconds to answer.
const LATE_ROUND: u8 = 7;
/// A session is silent only after this many waits.
const SILENT_WAITS: u32 = 3;
/// A doubt is heeded once an answer is this much later than a round trip, which covers a delayed
/// acknowledgement. The balancer may be wrong, and it forwards the packet all the same.
const DOUBT_GRACE: Duration = Duration::from_millis(30);
/// How long a needless search makes the client more patient, and by how much at most.
const CAUTION_LASTS: Duration = Duration::from_secs(20);
const LONGEST_CAUTION: Duration = Duration::from_secs(1);

/// How long a port's answer should take.
#[derive(Clone, Copy)]
pub(crate) enum Expected {
    Within(Duration),
    /// It has not been timed, and the path before it had this round trip.
    Untimed(Duration),
}

/// What the fleet has said of its load.
#[derive(Clone, Copy)]
pub(crate) struct Crowd {
    pub is_full: bool,
    /// How long it has asked that repeats wait.
    pub queue_wait: Duration,
}

/// The wait for an answer on one port.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Search {
    /// When the wait began.
    pub since: Time,
    /// How long an answer should take.
    pub wait: Duration,
    pub next_round: Time,
    pub rounds: u8,
    /// The latest round has yet to try its ports.
    pub owes_ports: bool,
    /// It began when the fleet was known to be full.
    pub is_crowded: bool,
    /// When a balancer last said that it cannot reach the backend, and how long an answer then had.
    pub doubt: Option<(Time, Duration)>,
}

/// What a needless search has taught: answers are slow by every way, and more packets will not help.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Caution {
    wait: Duration,
    until: Time,
}

impl Search {
    pub fn begin(now: Time, expected: Expected, caution: Caution, crowd: Crowd) -> Self {
        let usual = match expected {
            Expected::Within(wait) => wait.max(SHORTEST_WAIT),
            // What made the last path slow may well make this one slow too.
            Expected::Untimed(former_rtt) => UNTIMED_WAIT.max(former_rtt * 5 / 4),
        };
        let times = u32::from(caution.holds(now)) * if crowd.is_full { PATIENCE } else { 1 };
        let cautious = (caution.wait * times).min(CROWDED_WAIT);
        let wait = usual.max(cautious).max(crowd.queue_wait);
        Self {
            since: now,
            wait,
            next_round: now + wait,
            rounds: 0,
            owes_ports: false,
            is_crowded: crowd.is_full,
            doubt: None,
        }
    }

    /// How long it takes to conclude that nothing answers.
    pub fn silence(&self) -> Duration {
        match self.is_crowded {
            true => self.wait.max(CROWDED_WAIT) * SILENT_WAITS,
            false => SILENCE.max(self.wait * SILENT_WAITS),
        }
    }

    pub fn begin_round(&mut self, now: Time) {
        self.rounds = (self.rounds + 1).min(u8::MAX / 2);
        let waits = match self.is_crowded {
            true => PATIENCE.pow(self.rounds.min(4).into()),
            false => 1 << (self.rounds + 1).saturating_sub(QUICK_ROUNDS).min(8),
        };
        self.next_round = now + (self.wait * waits).min(LONGEST_GAP.max(self.wait));
        self.owes_ports = true;
    }

    /// A doubt makes an overdue answer a silence. Another balancer may reach the backend, so the first
    /// further ports are tried as soon.
    pub fn on_doubt(&mut self, now: Time, rtt: Duration, crowd: Crowd) {
        let wait = (rtt + DOUBT_GRACE).max(crowd.queue_wait * (!crowd.is_full).into());
        self.doubt = Some((now, wait));
        if self.rounds == 0 {
            self.next_round = self.next_round.min(self.since + wait);
        }
    }

    /// Itself, once for each round.
    pub fn take_round(&mut self) -> Option<Self> {
        std::mem::take(&mut self.owes_ports).then_some(*self)
    }

    pub fn is_young(&self) -> bool {
        self.rounds <= QUICK_ROUNDS
    }

    pub fn is_late(&self) -> bool {
        self.rounds >= LATE_ROUND
    }
}

impl Caution {
    pub fn holds(self, now: Time) -> bool {
        now < self.until
    }

    /// The session's own port has answered, and so ended this search.
    pub fn on_answer(&mut self, now: Time, search: Search) {
        let enough = (now - search.since) * 5 / 4;
        if search.rounds > 0 {
            (self.wait, self.until) = (enough.min(LONGEST_CAUTION), now + CAUTION_LASTS);
        } else if enough < self.wait / 2 {
            // Prompt answers show that the slowness has passed.
            self.wait /= 2;
        }
    }
}
