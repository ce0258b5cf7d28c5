//! How much a packet thread takes in one turn.
//!
//! The longer a burst, the longer the runs that each worker gets and the less a packet costs. But
//! replies, heartbeats and the sieve all wait for the turn's end, so it is bounded in time.

use std::time::Duration;

/// The most datagrams or runs that are taken from one socket. More would outgrow the processor's cache.
pub(crate) const MAX_BURST: usize = 8192;
const LONGEST_TURN: Duration = Duration::from_millis(5);

pub(crate) struct Stride {
    slots: usize,
    /// In this turn, from both sockets.
    taken: usize,
}

impl Default for Stride {
    fn default() -> Self {
        Self { slots: 1, taken: 0 }
    }
}

impl Stride {
    /// How many datagrams or runs a burst may take.
    pub fn slots(&self) -> usize {
        self.slots
    }

    pub fn took(&mut self, slots: usize) {
        self.taken += slots;
    }

    /// Allows twice what this turn took at most, since a light load says nothing of a heavy one.
    pub fn end_turn(&mut self, lasted: Duration) {
        let pace = LONGEST_TURN.div_duration_f32(lasted).min(2.0);
        self.slots = ((std::mem::take(&mut self.taken) as f32 * pace) as usize).clamp(1, MAX_BURST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_comes_to_last_its_limit_at_any_speed() {
        for (nanos_each, slots) in [(100_000, 50), (4000, 1250), (500, MAX_BURST)] {
            let mut stride = Stride::default();
            for _ in 0..20 {
                stride.took(stride.slots());
                stride.end_turn(Duration::from_nanos(nanos_each * stride.slots() as u64));
            }
            assert!(stride.slots().abs_diff(slots) <= 1, "{}", stride.slots());
        }
    }
}
