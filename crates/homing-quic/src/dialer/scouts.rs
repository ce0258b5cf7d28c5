//! Handshakes that look for a port on behalf of a silent session.
//!
//! Each port costs a session an ID, and none is replaced in a silence, so one dead path can spend
//! all that it may. A handshake costs none. So every race beside a silent session also sends
//! *scouts* from the ports that the session could not afford, on every path that it may use. The
//! session then spends an ID only on the port that is answered.

use std::time::Duration;

use super::race::{FIRST_CLAIM, Goal, Race};
use super::{Dialer, Role};
use crate::{Path, Time};

const SCOUT_GAP: Duration = Duration::from_millis(110);

impl Dialer {
    /// The path of each scout in a race. Those on which the session has tried least come first.
    fn scouted_paths(&mut self, now: Time) -> Vec<Path> {
        let is_wanted = self.silent_since.is_some() && !self.is_crowded(now);
        let paths: Vec<_> = self.contenders().filter(|it| it.has_ports).collect();
        let current = self.current().filter(|_| is_wanted);
        let Some(session) = current.and_then(|number| self.session_mut(number)) else {
            return Vec::new();
        };
        let untried = |path| vec![path; session.untried_ports(now, path)];
        let mut scouts: Vec<_> = paths.into_iter().map(untried).collect();
        scouts.sort_by_key(|it| std::cmp::Reverse(it.len()));
        scouts.concat()
    }

    /// When a race that begins now sends its first scout.
    pub(super) fn first_scout_at(&self, now: Time) -> Time {
        (self.silent_since).map_or(Time::NEVER, |_| now + self.scout_gap())
    }

    /// A scout is sent once and asks for a Retry, so one that is not needed costs the fleet little.
    pub(super) fn send_scout(&mut self, now: Time, mut race: Race) {
        let path = self
            .scouted_paths(now)
            .get(usize::from(race.scouts))
            .copied();
        race.scouts += 1;
        race.next_scout_at = path.map_or(Time::NEVER, |_| now + self.scout_gap());
        self.goal = Goal::Racing(race);
        if let Some(path) = path
            && let Some(scout) = self.add_handshake(now, (path, path.port(self.next_number)), false)
        {
            scout.connection.ask_for_retry();
            scout.role = Role::Listening;
        }
    }

    /// The silent session has gained a path or lost its own, so a search must not wait for a
    /// pause that the old paths have earned.
    pub(super) fn scout_afresh(&mut self, now: Time) {
        if self.scouted_paths(now).is_empty() {
            return;
        }
        self.backoff.forgive();
        self.silent_since = Some(now);
        let first_scout_at = self.first_scout_at(now);
        match &mut self.goal {
            Goal::DialAt(at) => *at = (*at).min(now + FIRST_CLAIM),
            Goal::Racing(race) if !race.answered => {
                (race.scouts, race.next_scout_at) = (0, race.next_scout_at.min(first_scout_at));
                race.give_up_at = race.give_up_at.min(now + self.backoff.patience());
            }
            _ => {}
        }
    }

    fn scout_gap(&self) -> Duration {
        self.backoff.answer_wait(SCOUT_GAP)
    }
}
