//! A worker whose application cannot do all of its job, and which sends its phones to others.

use std::time::Duration;

use homing_quic::{SessionId, Time};

use super::Worker;
use super::drain::{ASKING_GAP, STEP};

/// The wait before each pass over the sessions. A fault that the whole fleet shares reaches the
/// other backends meanwhile, and then no phone is sent anywhere.
const PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Impairment {
    /// [`Time::NEVER`] while the worker is healthy.
    pub next_step: Time,
    /// The sessions that this pass has yet to ask.
    left: Vec<SessionId>,
}

impl Default for Impairment {
    fn default() -> Self {
        Self {
            next_step: Time::NEVER,
            left: Vec::new(),
        }
    }
}

impl Impairment {
    pub fn is_on(&self) -> bool {
        self.next_step != Time::NEVER
    }
}

impl Worker {
    /// While any other worker is ready, an impaired one gets no new sessions and asks its own to
    /// move, as a draining one does. Otherwise it serves as usual.
    pub fn set_impaired(&mut self, now: Time, impaired: bool) {
        if impaired != self.control.impairment.is_on() {
            self.control.impairment = Impairment {
                next_step: if impaired { now + PAUSE } else { Time::NEVER },
                left: Vec::new(),
            };
            self.beat_all(now);
        }
    }

    pub(super) fn shed_sessions(&mut self, now: Time) {
        let outlook = self.control.outlook(now);
        let counts = outlook.map(|it| (it.ready_workers, it.impaired_workers));
        let (Some((ready @ 1.., impaired)), true) = (counts, self.state().is_serving()) else {
            return self.control.impairment.next_step = now + PAUSE;
        };
        let mut left = std::mem::take(&mut self.control.impairment.left);
        if left.is_empty() {
            left = self.open_sessions().collect();
        }
        // Together the impaired workers send each ready one no more than a single drain would.
        let gap = ASKING_GAP * impaired.max(ready) / ready;
        let count = (STEP.as_micros() / gap.as_micros()).max(1) as usize;
        for id in left.split_off(left.len().saturating_sub(count)) {
            self.send_away(now, id);
        }
        let wait = if left.is_empty() {
            PAUSE
        } else {
            gap * count as u32
        };
        self.control.impairment = Impairment {
            next_step: now + wait,
            left,
        };
    }
}
