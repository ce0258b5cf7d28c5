//! The session's side of sending a move's packets more than once.

use super::Connection;
use crate::paths::{PathFrames, Repeat, Schedule};
use crate::{Route, Time};

impl Connection {
    /// When to send copies of the 1-RTT packet that was just sealed.
    pub(super) fn repeat_last(
        &self,
        now: Time,
        route: Route,
        repeated: bool,
        probe: &PathFrames,
    ) -> Repeat {
        let copies = self.config.move_copies.saturating_sub(1);
        if !repeated
            || copies == 0
            || self.is_crowded(now)
            || self.is_patient()
            || self.paths.is_bridged(route)
        {
            return Repeat::default();
        }
        let schedule = if self.paths.is_server() && !probe.repeated {
            let (rtt, ack_wait) = (self.recovery.rtt(), self.recovery.ack_wait());
            Schedule::first_messages(copies, rtt, ack_wait, self.homing)
        } else {
            Schedule::prompt(copies)
        };
        Repeat {
            schedule,
            number: self.data.sent.next_number.saturating_sub(1),
            challenge: probe.challenge,
        }
    }
}
