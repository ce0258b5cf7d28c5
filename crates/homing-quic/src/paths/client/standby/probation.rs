//! How a network that has been left earns the session back: by a run of prompt answers, after a
//! pause that grows each time that it fails again.

use std::time::Duration;

use crate::Time;
use crate::paths::lateness::wait_for;

/// So many challenges in a row, this far apart, must be answered at the first try and in time.
const RUN: u8 = 8;
const GAP: Duration = Duration::from_millis(100);
/// An answer to a challenge that left this long after it was due is an answer to a second try.
const FIRST_TRY: Duration = Duration::from_millis(50);
/// The pause after each time that the network is left, if it had not served for long since the last.
const ABSENCES: [Duration; 4] = [
    Duration::from_secs(1),
    Duration::from_secs(4),
    Duration::from_secs(16),
    Duration::from_secs(60),
];
/// A network that gave no answer at all for this long was down, not poor. The first time, one quick answer will do.
const OUTAGE: Duration = Duration::from_secs(8);
/// So will one that is this much quicker than the path in use.
pub(super) const FAR_QUICKER: Duration = Duration::from_millis(150);
const FORGIVEN_AFTER: Duration = Duration::from_secs(60);
/// The pause after a broken run doubles from the first of these to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(8));

#[derive(Debug, Default)]
pub(super) struct Probation {
    /// How often in a row the network has been left, and when the session last came back.
    absences: u8,
    returned: Time,
    is_first: bool,
    was_slow: bool,
    /// No answer counts before this.
    pub begins: Time,
    pause: Duration,
    asked: Time,
    has_answered: bool,
    run: u8,
}

impl Probation {
    /// One late answer may have had any cause, so a poor rate counts as two.
    pub fn on_left(&mut self, now: Time, was_slow: bool) {
        let earlier = self.absences * u8::from(now < self.returned + FORGIVEN_AFTER);
        let is_first = earlier == 0;
        let earlier = earlier.max(was_slow.into());
        *self = Self {
            is_first,
            was_slow,
            absences: (earlier + 1).min(ABSENCES.len() as u8 - 1),
            begins: now + ABSENCES[usize::from(earlier)],
            pause: PAUSES.0,
            ..Self::default()
        };
    }

    pub fn on_returned(&mut self, now: Time) {
        self.returned = now;
    }

    /// Takes the answer to a challenge that was `sent` then, and gives the time for the next. It is
    /// judged by this network's best round trip, and by that of the path which the session is on.
    pub fn on_answer(&mut self, now: Time, sent: Time, rtts: (Duration, Duration)) -> Time {
        let (best_rtt, rtt_in_use) = rtts;
        let is_quick = now - sent <= wait_for(best_rtt);
        let ends_outage = is_quick && !self.has_answered && now >= self.begins + OUTAGE;
        self.has_answered = true;
        if now < self.asked {
            return self.asked;
        }
        let is_prompt = sent < self.asked + FIRST_TRY && is_quick;
        let is_far_quicker = !self.was_slow && now - sent + FAR_QUICKER < rtt_in_use;
        if self.is_first && (is_far_quicker || ends_outage) {
            (self.run, self.asked) = (RUN, now + PAUSES.1);
        } else if now < self.begins {
            self.asked = self.begins;
        } else if is_prompt || now - self.asked <= rtt_in_use {
            self.run = self.run.saturating_add(1);
            self.asked = now + if self.is_passed() { PAUSES.1 } else { GAP };
        } else {
            (self.run, self.asked) = (0, now + self.pause);
            self.pause = (2 * self.pause).min(PAUSES.1);
        }
        self.asked
    }

    pub fn is_passed(&self) -> bool {
        self.run >= RUN
    }
}
