//! What each group of phones waited for, and what it spent on each network.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Distribution, Judge, Results};
use crate::scenario::{GroupId, NetworkId};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupResults {
    /// From a ping's writing until the phone knows that a backend has it.
    pub ping: Distribution,
    pub update_delay: Distribution,
    /// From the taking of a photo to its receipt.
    pub photo_time: Distribution,
    /// From a phone's switching on until it reads the update that was waiting for it.
    pub first_update: Distribution,
    /// The same in its path's base round trips, each recorded as a millisecond.
    pub first_update_round_trips: Distribution,
    pub false_alarms: u64,
    /// The phones that ever began a TCP connection, and how many they began.
    pub tcp_phones: u64,
    pub tcp_dials: u64,
    /// Those of them of whose attempts any packet came to the fleet.
    pub bridge_phones: u64,
    /// By network.
    pub usage: Vec<Usage>,
}

/// What phones spent on one network.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Of IP packets, up and down, whether or not they arrived.
    pub bytes: [u64; 2],
    /// The part of them that was TCP.
    pub tcp_bytes: u64,
    pub radio: Duration,
    pub wakes: u64,
}

impl Judge {
    pub fn usage(&mut self, group: GroupId, network: NetworkId) -> &mut Usage {
        grown_to(&mut self.results.group(group).usage, network)
    }

    /// A confirmed photo took this long, from its taking.
    pub fn photo_took(&mut self, group: GroupId, time: Duration) {
        self.results.group(group).photo_time.record(time);
    }

    /// A phone read its `first_update` this long after it was switched on, on a path of this `rtt`.
    pub fn first_update_took(&mut self, group: GroupId, time: Duration, rtt: Duration) {
        let group = self.results.group(group);
        group.first_update.record(time);
        let scaled = Duration::try_from_secs_f64(time.div_duration_f64(rtt) / 1e3);
        group.first_update_round_trips.record_wait(scaled.ok());
    }

    /// The run ended before a phone had read its `first_update`.
    pub fn first_update_never_came(&mut self, group: GroupId) {
        let group = self.results.group(group);
        group.first_update.record_infinite();
        group.first_update_round_trips.record_infinite();
    }
}

impl Results {
    /// The sum of all groups.
    pub fn everyone(&self) -> GroupResults {
        let mut sum = GroupResults::default();
        self.groups.iter().for_each(|group| sum.merge(group));
        sum
    }

    pub(super) fn group(&mut self, group: GroupId) -> &mut GroupResults {
        grown_to(&mut self.groups, group)
    }
}

impl GroupResults {
    pub(super) fn merge(&mut self, other: &Self) {
        self.ping.merge(&other.ping);
        self.update_delay.merge(&other.update_delay);
        self.photo_time.merge(&other.photo_time);
        self.first_update.merge(&other.first_update);
        (self.first_update_round_trips).merge(&other.first_update_round_trips);
        self.false_alarms += other.false_alarms;
        self.tcp_phones += other.tcp_phones;
        self.bridge_phones += other.bridge_phones;
        self.tcp_dials += other.tcp_dials;
        for (network, theirs) in other.usage.iter().enumerate() {
            let ours = grown_to(&mut self.usage, network);
            ours.bytes = [0, 1].map(|way| ours.bytes[way] + theirs.bytes[way]);
            ours.tcp_bytes += theirs.tcp_bytes;
            ours.radio += theirs.radio;
            ours.wakes += theirs.wakes;
        }
    }
}

fn grown_to<T: Default>(all: &mut Vec<T>, index: usize) -> &mut T {
    if index >= all.len() {
        all.resize_with(index + 1, T::default);
    }
    &mut all[index]
}
