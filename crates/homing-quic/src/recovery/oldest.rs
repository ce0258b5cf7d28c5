//! When the oldest data that a standby path would copy was first sent.

use crate::Time;
use crate::paths::COPY_BYTES;

#[derive(Debug)]
pub(crate) struct Oldest {
    since: Time,
    /// Data that is sent again is older than the packets in flight. So after a loss, `since` stands
    /// until so many more bytes have arrived in order.
    bytes_in_doubt: u16,
}

impl Oldest {
    pub const NONE: Self = Self {
        since: Time::NEVER,
        bytes_in_doubt: 0,
    };

    pub fn since(&self) -> Option<Time> {
        (self.since != Time::NEVER).then_some(self.since)
    }

    pub fn on_sent(&mut self, now: Time) {
        self.since = self.since.min(now);
    }

    pub fn on_lost(&mut self) {
        if self.bytes_in_doubt == 0 {
            self.bytes_in_doubt = COPY_BYTES as u16;
        }
    }

    pub fn on_copied(&mut self) {
        self.bytes_in_doubt = 0;
    }

    /// So many `bytes` have arrived in order, and the rest has been awaited `since` then.
    pub fn advance(&mut self, bytes: u64, since: Time) {
        self.bytes_in_doubt = u64::from(self.bytes_in_doubt).saturating_sub(bytes) as u16;
        if self.bytes_in_doubt == 0 {
            self.since = self.since.max(since);
        }
    }

    pub fn clear(&mut self) {
        *self = Self::NONE;
    }
}
