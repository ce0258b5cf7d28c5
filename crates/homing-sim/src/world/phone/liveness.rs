//! P2: a phone with a path and a silent session is always sending or dialling.

use std::time::Duration;

use homing_quic::{Connection, Time};

use super::Phone;
use crate::check::Promise;
use crate::world::stage::Stage;

/// A dial is put off by 8 s at most.
const LONGEST_REST: Duration = Duration::from_secs(10);

impl Phone {
    pub(super) fn note_rest(&mut self, now: Time) {
        let has_path = self.dialer.active_path().is_some();
        self.resting_since = match has_path && self.connections().any(Connection::is_silent) {
            true => self.resting_since.min(now),
            false => Time::NEVER,
        };
    }

    /// A timer that the engine plays late is not the client's doing.
    pub(super) fn judge_rest(&mut self, stage: &mut Stage) {
        if self.resting_since == Time::NEVER {
            return;
        }
        let due = self.dialer.next_timeout().unwrap_or(Time::NEVER);
        let (rest, number) = (stage.now.min(due) - self.resting_since, self.number);
        if rest > LONGEST_REST {
            self.resting_since = stage.now;
            stage.judge.check(Promise::P2, stage.at(), false, || {
                format!("phone {number} has a silent session, and sent nothing for {rest:.3?}")
            });
        }
    }
}
