//! Stops watches behind a firewall that cuts each flow after so many packets.
//!
//! They would use the flow up, and nothing would show when it had gone. So a port that replaces another
//! on the same path asks for answers at first. If it then dies too, the path gets no watches for a while.
//! A balancer's stall ends a port in the same way, so that while is long only after two deaths in a row.

use std::time::Duration;

use crate::{Time, path_of};

/// Each uses two of a flow's packets, so they outlast a flow of about a hundred.
const QUESTIONS: u8 = 48;
/// A port that is replaced this soon after a question went unanswered has died.
const REPLACED_WITHIN: Duration = Duration::from_secs(3);
/// The seconds without watches after each death in a row.
const SHUNNED_FOR: [u64; 2] = [60, 600];

#[derive(Debug, Default)]
pub(super) struct Cuts {
    questions_left: u8,
    missed: Option<Time>,
    /// Since a port last outlasted its questions.
    deaths: u8,
    shunned_until: Time,
}

impl Cuts {
    pub fn on_new_port(&mut self, now: Time, old: Option<u32>, new: u32) {
        if old.map(path_of) != Some(path_of(new)) {
            return *self = Self::default();
        }
        if (self.missed.take()).is_some_and(|at| now < at + REPLACED_WITHIN) {
            self.shunned_until = now + Duration::from_secs(SHUNNED_FOR[usize::from(self.deaths)]);
            self.deaths = (self.deaths + 1).min(SHUNNED_FOR.len() as u8 - 1);
        }
        self.questions_left = QUESTIONS;
    }

    /// A watch is leaving. Returns whether it must ask for an answer.
    pub fn take_question(&mut self) -> bool {
        if self.questions_left == 1 {
            self.deaths = 0;
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ports_that_die_in_a_row_stop_watches() {
        // The seconds without watches after each port, which dies at its so-manieth question.
        let pauses = |lives: &[u8]| {
            let (mut cuts, mut now) = (Cuts::default(), Time::ZERO);
            cuts.on_new_port(now, Some(0), 0);
            let each = lives.iter().map(|&questions| {
                now = now.max(cuts.shunned_until);
                (0..questions).for_each(|_| _ = cuts.take_question());
                cuts.on_miss(now);
                cuts.on_new_port(now, Some(0), 0);
                (cuts.shunned_until - now).as_secs()
            });
            Vec::from_iter(each)
        };
        assert_eq!(pauses(&[20, 20, 20, 20]), [60, 600, 600, 600]);
        assert_eq!(
            pauses(&[20, QUESTIONS, 20, QUESTIONS, 20]),
            [60, 0, 60, 0, 60]
        );
    }
}
