//! The bound on a phone's guesses, which are datagrams from further ports that nothing has come to.

use std::time::Duration;

use homing_quic::{Time, path_of};

use super::Phone;
use crate::check::Promise;
use crate::world::stage::Stage;

/// A phone may guess three times a second, once for each datagram that it hears, and so many times
/// more after each move and in each session.
const GUESS: Duration = Duration::from_micros(333_333);
const AT_ONCE: u32 = 100;

/// When time will have paid for every guess so far.
#[derive(Default)]
pub(super) struct Guesses(Time);

impl Guesses {
    pub fn on_heard(&mut self) {
        self.0 = Time::ZERO + (self.0 - Time::ZERO).saturating_sub(GUESS);
    }
}

impl Phone {
    /// A datagram leaves by this UDP port.
    pub(super) fn judge_guess(&mut self, port: u32, stage: &mut Stage) {
        if port == path_of(port) || self.path(port).is_none_or(|it| it.has_heard(port)) {
            return;
        }
        self.guesses.0 = self.guesses.0.max(stage.now) + GUESS;
        let (is_paid, number) = (self.guesses.0 <= stage.now + GUESS * AT_ONCE, self.number);
        stage.judge.check(Promise::P11, stage.at(), is_paid, || {
            format!("phone {number} has sent more from unanswered ports than its budget allows")
        });
    }
}
