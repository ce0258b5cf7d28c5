//! What a server's copy by a standby path holds, and what it shows of that path.

use std::time::Duration;

use super::PathFrames;
use super::lateness::{COPY_BYTES, Lateness};
use crate::Time;
use crate::time::micros;

const BYTES_IN_A_PACKET: u64 = 1100;
/// The first copy of a transfer is a first window, so that it times the link.
const FIRST_COPY_BYTES: u64 = 10 * BYTES_IN_A_PACKET;

#[derive(Debug)]
pub(super) struct Copier {
    pub lateness: Lateness,
    /// One copy is due at once, whether the path is a standby or not.
    pub is_owed: bool,
    /// The bytes of the present copy that have left.
    sent: u16,
    /// How many of the late bytes have been copied, and how many there were at the last look.
    bytes: u16,
    late: u32,
    /// The size and time of the last long copy.
    long_copy: (u16, Time),
}

impl Copier {
    pub const IDLE: Self = Self {
        lateness: Lateness::NONE,
        is_owed: false,
        sent: 0,
        bytes: 0,
        late: 0,
        long_copy: (0, Time::ZERO),
    };

    pub fn stop(&mut self) {
        (self.lateness, self.is_owed, self.sent) = (Lateness::NONE, false, 0);
    }

    /// The next packet of a copy of so many `late` bytes, if one is due. It calls the client over if they are
    /// overdue or many. A long copy's call comes last, so that the move waits for it. Any other's comes
    /// first, where a short queue cannot drop it.
    pub fn take_packet(&mut self, now: Time, rtt: Duration, late: u64) -> Option<PathFrames> {
        let before = std::mem::replace(&mut self.late, late as u32);
        let arrived = before.saturating_sub(self.late);
        self.bytes = u32::from(self.bytes).saturating_sub(arrived) as u16;
        let is_overdue = self.is_owed || now >= self.lateness.overdue;
        let is_long = late > COPY_BYTES && !is_overdue;
        let bytes = late.min(if is_long {
            FIRST_COPY_BYTES
        } else {
            COPY_BYTES
        });
        let is_due = self.is_owed || self.lateness.due <= now;
        // What has been written since the last copy does not wait for the next.
        let start = u64::from(if is_due { self.sent } else { self.bytes });
        if !is_due && (self.lateness.copies == 0 || start >= bytes) {
            return None;
        }
        let end = start + BYTES_IN_A_PACKET;
        let is_last = end >= bytes;
        self.bytes = end.min(bytes) as u16;
        self.sent = if is_due && !is_last { self.bytes } else { 0 };
        if is_due && is_last {
            self.is_owed = false;
            self.lateness.on_copy(now, rtt);
        }
        if is_long && is_due {
            self.long_copy = (bytes as u16, now);
        }
        Some(PathFrames {
            with_copies: true,
            with_ping: (is_long && is_last) || (is_overdue && start == 0),
            late_bytes: start..end,
            ..PathFrames::default()
        })
    }

    /// The client has just moved here. The link has carried at least so many bytes a second.
    pub fn rate_shown(&self, now: Time, rtt: Duration) -> u64 {
        let (bytes, left_at) = self.long_copy;
        let spread = (now - left_at).checked_sub(rtt * 3 / 4);
        spread.map_or(0, |spread| {
            u64::from(bytes) * 1_000_000 / micros(spread).max(1)
        })
    }
}
