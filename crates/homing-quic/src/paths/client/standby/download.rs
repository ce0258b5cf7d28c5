//! What the active path delivers of a download.
//!
//! A server fills its packets only while it has more to send. So a run of one stream's full packets
//! shows that the network holds it back, and a short one ends the run.

use std::time::Duration;

use crate::paths::Arrival;
use crate::paths::client::Meter;
use crate::recovery::is_full_size;
use crate::streams::Transfer;
use crate::{StreamId, Time};

/// A download's last packet may happen to be full.
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// One that is over sooner is not measured, since its length is only guessed.
const SHORTEST_DOWNLOAD: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(in crate::paths::client) struct Download {
    pub meter: Meter,
    /// The stream of the last full packet, and when that came.
    last: Option<(StreamId, Time)>,
}

impl Download {
    pub fn bytes_left(&self, now: Time) -> u64 {
        let goes_on = self.last.is_some_and(|(_, at)| now <= at + LONGEST_GAP);
        self.meter.bytes_left() * u64::from(goes_on)
    }

    pub fn on_arrival(&mut self, now: Time, arrival: &Arrival, least_rtt: Duration) {
        let is_full = is_full_size(arrival.len);
        let has_ended = |&mut (stream, at): &mut (StreamId, Time)| {
            now > at + LONGEST_GAP || (arrival.stream == Some(stream) && !is_full)
        };
        if self.last.take_if(has_ended).is_some() {
            self.meter = Meter::default();
        }
        if let Some(stream) = arrival.stream.filter(|_| is_full) {
            self.last = Some((stream, now));
            self.meter.on_delivered(arrival.len as u16);
            let of_unknown_length = Transfer {
                bytes: 0,
                is_open: true,
            };
            let rtt = least_rtt.max(SHORTEST_DOWNLOAD / 4);
            self.meter.follow(now, Some(of_unknown_length), rtt);
        }
    }
}
