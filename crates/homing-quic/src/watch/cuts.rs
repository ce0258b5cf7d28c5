//! Stops watches behind a firewall that cuts each flow after so many packets.
//!
//! They would use the flow up, and nothing would show when it had gone. So a port that replaces another
//! on the same path asks for answers at first. If it then dies too, the path gets no watches for a while.

use std::time::Duration;

use crate::{Time, path_of};

/// Each uses two of a flow's packets, so they outlast a flow of about a hundred.
const QUESTIONS: u8 = 48;
/// A port that is replaced this soon after a question went unanswered has died.
const REPLACED_WITHIN: Duration = Duration::from_secs(3);
const SHUNNED_FOR: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct Cuts {
    questions_left: u8,
    missed: Option<Time>,
    shunned_until: Time,
}

impl Cuts {
    pub fn on_new_port(&mut self, now: Time, old: Option<u32>, new: u32) {
        if old.map(path_of) != Some(path_of(new)) {
            return *self = Self::default();
        }
        if (self.missed.take()).is_some_and(|at| now < at + REPLACED_WITHIN) {
            self.shunned_until = now + SHUNNED_FOR;
        }
        self.questions_left = QUESTIONS;
    }

    /// A watch is leaving. Returns whether it must ask for an answer.
    pub fn take_question(&mut self) -> bool {
        self.questions_left = self.questions_left.saturating_sub(1);
        self.questions_left > 0
    }

    /// A watch that asked has gone unanswered.
    pub fn on_miss(&mut self, now: Time) {
        self.missed = (self.questions_left > 0).then_some(now);
    }

    pub fn allows_watch_at(&self, at: Time) -> bool {
        at >= self.shunned_until
    }
}
