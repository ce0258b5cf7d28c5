//! Times each ping, from its writing until the phone knows that a backend has it.

use std::time::Duration;

use smallvec::SmallVec;

use super::{Judge, Results};
use crate::scenario::GroupId;

/// One phone's pings that await their acknowledgement, oldest first.
#[derive(Default)]
pub(super) struct Pings(SmallVec<[Ping; 1]>);

struct Ping {
    number: u64,
    written: Duration,
    /// Whether its first packet to reach the router met a failed node. `None` until one has.
    met_fault: Option<bool>,
}

impl Judge {
    /// The phone had no room for a ping, which will never arrive.
    pub fn ping_refused(&mut self, at: Duration, group: GroupId) {
        if self.load_end.is_none_or(|end| at < end) {
            self.results.group(group).ping.record_infinite();
        }
    }
}

impl Pings {
    pub fn write(&mut self, at: Duration, number: u64) {
        self.0.push(Ping {
            number,
            written: at,
            met_fault: None,
        });
    }

    /// Whether no packet has yet carried one of them to the router.
    pub fn any_unseen(&self) -> bool {
        self.0.iter().any(|ping| ping.met_fault.is_none())
    }

    /// A packet of the pings' stream, which left the phone at `sent`, came to the router.
    pub fn reached_router(&mut self, sent: Duration, met_fault: bool) {
        for ping in self.0.iter_mut().filter(|ping| ping.written <= sent) {
            ping.met_fault.get_or_insert(met_fault);
        }
    }

    /// Records the waits of the pings up to `number`, and says how many they were.
    pub fn acknowledge(
        &mut self,
        at: Duration,
        number: u64,
        group: GroupId,
        results: &mut Results,
    ) -> usize {
        let count = self.0.partition_point(|ping| ping.number <= number);
        for ping in self.0.drain(..count) {
            let wait = at.saturating_sub(ping.written);
            results.group(group).ping.record(wait);
            if ping.met_fault == Some(true) {
                results.ping_met_fault.record(wait);
            }
        }
        self.0.shrink_to_fit();
        count
    }

    /// The run is over, so those that are left never arrived.
    pub fn give_up(&mut self, group: GroupId, results: &mut Results) {
        for ping in self.0.drain(..) {
            results.group(group).ping.record_infinite();
            if ping.met_fault == Some(true) {
                results.ping_met_fault.record_infinite();
            }
        }
    }
}
