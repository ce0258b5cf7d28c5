//! Keeps a stock client owed an acknowledgement while it downloads.
//!
//! Such a client sends only acknowledgements, which it never repeats. If it loses its path, it then
//! says nothing from its new address until its keep-alive. One that awaits an answer sends probes.
//! See `journal/stock-clients-that-move.md`.

use std::time::Duration;

use crate::{StreamId, Time};

/// A response to a challenge is padded, so each costs this many packets of the download.
const PACKETS_FOR_A_CHALLENGE: u8 = 8;
/// What is saved up covers the download's last round trips.
const MOST_PACKETS: u8 = 4 * PACKETS_FOR_A_CHALLENGE;
const LEAST_GAP: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub(crate) struct Nudges {
    packets: u8,
    last: Time,
    /// The first byte of a one-way stream that the client will stop. With none, challenges are used.
    pub stream_type: Option<u8>,
    /// The latest such stream, until it is finished.
    pub stream: Option<StreamId>,
}

impl Nudges {
    pub(super) fn on_bulk(&mut self) {
        self.packets = (self.packets + 1).min(MOST_PACKETS);
    }

    /// The next challenge goes with the acknowledgement of the last response, so that one is always open.
    pub(super) fn take_challenge(&mut self, now: Time, rtt: Duration, answered: Time) -> bool {
        let gap = if answered > self.last {
            LEAST_GAP
        } else {
            LEAST_GAP + 3 * rtt
        };
        self.stream_type.is_none() && self.take(now, gap, PACKETS_FOR_A_CHALLENGE)
    }

    /// Nothing tells of a stream's end in time, so two go in each round trip.
    pub fn take_stream(&mut self, now: Time, rtt: Duration) -> Option<u8> {
        let first = self.stream_type?;
        self.take(now, LEAST_GAP.max(rtt / 2), 2).then_some(first)
    }

    fn take(&mut self, now: Time, gap: Duration, packets: u8) -> bool {
        let is_due = self.packets >= packets && now >= self.last + gap;
        if is_due {
            (self.last, self.packets) = (now, self.packets - packets);
        }
        is_due
    }
}
