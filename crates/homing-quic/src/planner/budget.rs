//! What pays for each *guess*, which is a datagram from a further port that nothing has come to.
//!
//! A dead node, a stalled radio and a full fleet are all silent, and only the first is cured by
//! sending more. So speed is bought with credit, which only prompt answers earn, and a move's first
//! rounds are free. Every other guess is a debt that time repays, and at the limit it is not sent.

use std::time::Duration;

use crate::Time;

/// The cost of a quick guess, in prompt answers.
const GUESS: u8 = 3;
/// This pays for a session's six quick ports, and two full searches by handshakes.
const FULL: u8 = 24 * GUESS;
/// A silence that has ended by itself, and that no doubt explained.
const FALSE_ALARM: u8 = FULL / 3;
/// No more guesses than this are paid for ahead.
const MOST_PREPAID: u8 = 4;
/// The time that repays a guess, which lets two dead paths have a full search every 8 s.
const DEBT: Duration = Duration::from_micros(333_334);
/// So much may be owed, which covers the last search for a lost owner.
const DEEPEST_DEBT: Duration = Duration::from_secs(20);
const WARY_FOR: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(crate) struct Budget {
    credit: u8,
    prepaid: u8,
    repaid_at: Time,
    wary_until: Time,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            credit: FULL,
            prepaid: 0,
            repaid_at: Time::ZERO,
            wary_until: Time::ZERO,
        }
    }
}

impl Budget {
    /// Whether it has no credit for a quick guess.
    pub fn is_spent(&self) -> bool {
        self.credit < GUESS
    }

    /// False after several searches with few answers between them.
    pub fn is_ample(&self) -> bool {
        self.credit >= FULL - FALSE_ALARM
    }

    /// The next so many guesses are quick ones.
    pub fn hasten(&mut self, guesses: u8) {
        self.waive(guesses.min(self.credit / GUESS));
        self.spend(guesses);
    }

    /// Gives up the credit of so many guesses.
    pub fn spend(&mut self, guesses: u8) {
        self.credit = self.credit.saturating_sub(guesses * GUESS);
    }

    /// The next so many guesses belong to a move.
    pub fn waive(&mut self, guesses: u8) {
        self.prepaid = (self.prepaid + guesses).min(MOST_PREPAID);
    }

    /// Returns false if the guess must not be sent.
    pub fn pay(&mut self, now: Time) -> bool {
        let repaid_at = self.repaid_at.max(now) + DEBT;
        match self.prepaid {
            1.. => self.prepaid -= 1,
            0 if repaid_at <= now + DEEPEST_DEBT => self.repaid_at = repaid_at,
            0 => return false,
        }
        true
    }

    pub fn earn(&mut self, prompt_answers: u8) {
        self.credit = self.credit.saturating_add(prompt_answers).min(FULL);
    }

    /// A session has begun, or a dial has a new path, of which earlier silences say nothing.
    pub fn refill(&mut self) {
        self.credit = FULL;
    }

    pub fn on_false_alarm(&mut self, now: Time) {
        self.credit = self.credit.saturating_sub(FALSE_ALARM);
        self.be_wary(now);
    }

    /// A silence has ended by UDP, or the fleet is busy. So the next silence is probably no failure either.
    pub fn be_wary(&mut self, now: Time) {
        self.wary_until = now + WARY_FOR;
    }

    /// The last alarm was not false after all.
    pub fn trust_alarms(&mut self) {
        self.wary_until = Time::ZERO;
    }

    pub fn is_wary(&self, now: Time) -> bool {
        now < self.wary_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_no_answer_a_phone_makes_84_guesses_and_then_three_a_second() {
        for gap_ms in [1, 40] {
            let mut budget = Budget::default();
            let paid = (0..=600_000).step_by(gap_ms).filter(|&ms| {
                budget.hasten(1);
                budget.pay(Time::from_micros(1000 * ms))
            });
            let paid = paid.count();
            assert!((1880..=1884).contains(&paid), "{paid}");
            assert!(budget.is_spent());
            budget.earn(GUESS);
            assert!(!budget.is_spent());
        }
    }
}
