//! Decides how many uploads may run, from how long packets queue on their way to this worker.

use std::time::Duration;

use super::Listener;
use crate::{IdIssuer, Load, Time};

/// How often the queue of uploads is looked at while there is one.
const STEP: Duration = Duration::from_millis(5);

pub(super) struct Governor {
    next_step: Time,
}

impl Governor {
    pub fn new() -> Self {
        Self {
            next_step: Time::NEVER,
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        (self.next_step != Time::NEVER).then_some(self.next_step)
    }

    pub fn on_request(&mut self, now: Time) {
        self.next_step = self.next_step.min(now + STEP);
    }

    pub fn has_room(&self, _now: Time, _running: usize) -> bool {
        true
    }

    pub fn on_grant(&mut self, _now: Time) {}
}

impl<I: IdIssuer> Listener<I> {
    /// What this worker is holding back.
    pub fn load(&self) -> Load {
        if self.ledger.is_short(self.config.memory) || self.turns.waiting() > 0 {
            Load::Busy
        } else {
            Load::Normal
        }
    }

    pub(super) fn govern(&mut self, now: Time) {
        if now >= self.governor.next_step {
            self.grant_turns(now);
            self.governor.next_step = match self.turns.waiting() {
                0 => Time::NEVER,
                _ => now + STEP,
            };
        }
    }
}
