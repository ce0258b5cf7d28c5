//! When the oldest data that a standby path would copy was first sent.

use crate::Time;

#[derive(Debug)]
pub(crate) struct Oldest {
    since: Time,
    /// Some has been sent again, so it is older than the packets in flight.
    has_loss: bool,
}

impl Oldest {
    pub const NONE: Self = Self {
        since: Time::NEVER,
        has_loss: false,
    };

    pub fn since(&self) -> Option<Time> {
        (self.since != Time::NEVER).then_some(self.since)
    }

    pub fn on_sent(&mut self, now: Time) {
        self.since = self.since.min(now);
    }

    pub fn on_lost(&mut self) {
        self.has_loss = true;
    }

    pub fn on_copied(&mut self) {
        self.has_loss = false;
    }

    /// Some has arrived, and the oldest packet with the rest was `sent` then.
    pub fn advance(&mut self, sent: Time) {
        if !self.has_loss {
            self.since = self.since.max(sent);
        }
    }

    pub fn restart(&mut self, since: Time) {
        *self = Self {
            since,
            ..Self::NONE
        };
    }
}
