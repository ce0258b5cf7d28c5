//! Packets that vanished between the router and the backend, as their numbers show.
//!
//! It takes a later packet to show the hole, and a number that a backend skips on purpose, one in
//! a few hundred, looks like one too.

use std::ops::Range;

use homing_quic::frame::Ack;
use smallvec::SmallVec;

/// The most numbers followed in each direction.
const KEPT: usize = 256;

#[derive(Default)]
pub(super) struct Holes {
    /// The phone's packets that the router took and the backend has not acknowledged.
    unacknowledged: SmallVec<[u64; 4]>,
    largest_acknowledged: u64,
    /// The backend's packets that later ones have passed.
    unseen: SmallVec<[u64; 2]>,
}

impl Holes {
    pub fn reached_fleet(&mut self, number: u64) {
        // One that others passed on its way may be a copy of a packet that was acknowledged.
        if number > self.largest_acknowledged
            && self.unacknowledged.len() < KEPT
            && !self.unacknowledged.contains(&number)
        {
            self.unacknowledged.push(number);
        }
    }

    pub fn acknowledged(&mut self, ack: &Ack<'_>) {
        self.largest_acknowledged = self.largest_acknowledged.max(ack.largest);
        self.unacknowledged
            .retain(|number| !ack.ranges().any(|range| range.contains(number)));
    }

    /// The backend's packet `passed.end` left the fleet before those in `passed`.
    pub fn left_fleet(&mut self, passed: Range<u64>) {
        self.unseen.retain(|number| *number != passed.end);
        self.unseen.extend(passed.take(KEPT - self.unseen.len()));
    }

    /// How many are missing on the way to the backend, and on the way from it.
    pub fn count(&self) -> (usize, usize) {
        let passed = |number: &&u64| **number < self.largest_acknowledged;
        let up = self.unacknowledged.iter().filter(passed).count();
        (up, self.unseen.len())
    }
}
