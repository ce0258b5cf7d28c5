//! The challenges that a client has lately sent, by any leg, and that nothing has answered.
//!
//! They stay out of loss recovery, and their legs may be given up. But each may be the first packet
//! that a dead backend missed, so each must be followed up.

use std::time::Duration;

use crate::Time;
use crate::paths::challenge::PRECISION;

/// The next challenge follows up any that is this much older.
const KEPT: Duration = Duration::from_secs(1);

/// When each was sent, and its packet's number, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Questions(Vec<(Time, u64)>);

impl Questions {
    pub(super) fn push(&mut self, now: Time, number: u64) {
        self.0.retain(|&(sent, _)| now < sent + KEPT);
        self.0.push((now, number));
    }

    /// The backend was alive when the challenge that was `asked` then reached it.
    pub(super) fn on_response(&mut self, asked: Time) {
        self.0.retain(|&(sent, _)| sent >= asked + PRECISION);
        self.0.shrink_to_fit();
    }

    /// The times of those that were sent after the newest packet that is acknowledged.
    pub fn unacknowledged(&self, largest_acked: Option<u64>) -> impl Iterator<Item = Time> {
        let open = (self.0.iter()).filter(move |&&(_, number)| Some(number) > largest_acked);
        open.map(|&(sent, _)| sent)
    }
}
