//! What the fleet's wall clocks say, so that a backend can tell that its own is wrong.

use homing_quic::Time;

/// One reading of a wall clock, as the Unix time in seconds at which the node's own time began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WallClock(i64);

impl WallClock {
    pub fn new(at: Time, unix_s: u32) -> Self {
        Self(i64::from(unix_s) - seconds(at))
    }

    pub fn unix_s(self, now: Time) -> u32 {
        (self.0 + seconds(now)).clamp(0, u32::MAX.into()) as u32
    }

    /// The two in the middle, which are one if their number is odd.
    pub fn middle(clocks: impl Iterator<Item = Self>) -> Option<[Self; 2]> {
        let mut clocks = Vec::from_iter(clocks);
        let places = [clocks.len().checked_sub(1)? / 2, clocks.len() / 2];
        Some(places.map(|it| *clocks.select_nth_unstable(it).1))
    }
}

fn seconds(time: Time) -> i64 {
    (time.as_micros() / 1_000_000) as i64
}

#[cfg(test)]
mod tests {
    use super::WallClock;

    #[test]
    fn only_a_majority_outvotes_a_clock() {
        let middle = |all: &[i64]| WallClock::middle(all.iter().copied().map(WallClock));
        assert_eq!(middle(&[]), None);
        assert_eq!(middle(&[900, 1]), Some([1, 900].map(WallClock)));
        assert_eq!(middle(&[900, 1, 2]), Some([2, 2].map(WallClock)));
    }
}
