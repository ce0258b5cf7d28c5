//! The watch over a silent session, which closes it if its backend is gone.
//!
//! Silence alone cannot tell a dead backend from lost coverage. It can while the fleet is heard, in
//! balancers' doubts or in a newer session's answers on the same port, once it has outlasted any
//! pause that a backend may take (P3). The fault may also be one balancer's, so every check goes
//! by other ports too. See `journal/doubts.md`.

use std::time::Duration;

use crate::ways::Ways;
use crate::{Connection, Time};

/// The gap between challenges. A backend that is awake for a second is sure to get one.
const CHECK_EVERY: Duration = Duration::from_millis(900);
/// The longest that a living backend may be silent, and a margin.
const LONGEST_PAUSE: Duration = Duration::from_millis(8300);
/// After that, the fleet must be heard this many times while the session's backend is not.
const STRIKES: u8 = 3;
/// With a longer gap between two doubts, a whole round of checks has drawn none.
const MISSED_ROUND: Duration = Duration::from_millis(1200);

#[derive(Clone, Copy)]
pub(super) struct Vigil {
    pub due: Time,
    /// Since when the network is known to have worked.
    since: Time,
    /// When the latest check that may draw a strike was sent, and whether the witness was asked too.
    asked: Option<(Time, bool)>,
    last_doubt: Option<Time>,
    has_missed_a_round: bool,
    strikes: u8,
}

impl Vigil {
    pub fn new(now: Time) -> Self {
        Self {
            due: now + CHECK_EVERY,
            since: now,
            asked: None,
            last_doubt: None,
            has_missed_a_round: false,
            strikes: 0,
        }
    }

    /// One round with no doubt may be the balancer's doing. More show a path that could as well
    /// have lost the answers of a backend that woke between two silences, so the wait begins again.
    pub fn on_doubt(&mut self, now: Time) {
        let is_late = (self.last_doubt.replace(now)).is_some_and(|at| now > at + MISSED_ROUND);
        if is_late && std::mem::replace(&mut self.has_missed_a_round, true) {
            (self.since, self.strikes, self.asked) = (now, 0, None);
        }
    }

    /// Challenges `silent` again or closes it. `witness` is the newer session, if that is open.
    pub fn check(
        &mut self,
        now: Time,
        silent: &mut Connection,
        witness: Option<&mut Connection>,
        ways: &mut Ways,
    ) {
        self.due = now + CHECK_EVERY;
        let answer = witness.as_ref().map(|witness| witness.last_answer());
        let is_strike = self.asked.take().is_some_and(|(at, is_paired)| {
            self.last_doubt > Some(at) || (is_paired && answer > Some(at))
        });
        // A lost packet proves nothing either way. A fleet that is not heard at all may mean lost
        // coverage, during which the backend may have woken and paused again.
        let is_doubted = self.last_doubt.is_some_and(|at| now < at + 2 * CHECK_EVERY);
        if !is_doubted && witness.as_ref().is_none_or(|witness| witness.is_silent()) {
            (self.since, self.strikes) = (now, 0);
        }
        self.strikes += u8::from(is_strike);
        if self.strikes == STRIKES {
            return silent.close_as_superseded(now);
        }
        // A full fleet sheds padded challenges and passes the witness's pings, so none may be padded.
        if let Some(witness) = &witness {
            silent.learn_load(now, witness);
        }
        let shared = witness.as_ref().and_then(|it| it.answered_port());
        // With no ID for that port, its own are all that it can ever be answered on.
        let is_spent = shared.is_some() && silent.stats().spare_ids == 0;
        let shared = shared.filter(|&port| silent.check_by(now, port));
        let own = silent.active_port().filter(|_| shared.is_none());
        if let Some(port) = own {
            silent.check_by(now, port);
        }
        if let Some((path, _)) = shared.or(own).filter(|_| is_doubted || witness.is_some()) {
            let last_rounds = is_strike.then_some(STRIKES - self.strikes);
            silent.check_ports(now, (path, last_rounds), ways);
        }
        if now >= self.since + LONGEST_PAUSE {
            let is_paired = shared.is_some() || is_spent;
            self.asked = Some((now, is_paired));
            if let Some(witness) = witness.filter(|_| is_paired) {
                witness.ping();
            }
        }
    }
}
