//! How many watches may draw a reset.
//!
//! Watches tell all of a dead backend's phones within a second. When a large part of a fleet dies, their
//! handshakes would swamp the rest. So past a ration a watch draws nothing, and its phone learns at a later
//! one, or at its next packet, which always draws a reset (P2). See `journal/two-million-with-the-governor.md`.

use std::time::Duration;

use homing_quic::Time;

/// Each reset is a debt that this much time repays. That is all there is where the kernel absorbs the watches.
const DEBT: Duration = Duration::from_millis(5);
/// So many watches repay it too. So a fleet that loses under 3% of its sessions tells them all at once.
const WATCHES: u32 = 32;
/// So many resets may be owed.
const MOST_OWED: u32 = 256;

#[derive(Default)]
pub(super) struct Ration {
    owed: Duration,
    reckoned: Time,
}

impl Ration {
    #[inline]
    pub fn on_watch(&mut self) {
        self.owed = self.owed.saturating_sub(DEBT / WATCHES);
    }

    /// Whether a watch for a dead owner is to draw its reset.
    pub fn take(&mut self, now: Time) -> bool {
        let passed = now - std::mem::replace(&mut self.reckoned, now);
        self.owed = self.owed.saturating_sub(passed);
        let has_room = self.owed < DEBT * MOST_OWED;
        self.owed += DEBT * u32::from(has_room);
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many resets are drawn in a second of 100,000 watches, of which one in `dead` is for a dead owner.
    fn resets(dead: u64) -> usize {
        let mut ration = Ration::default();
        let draws = |number: &u64| {
            ration.on_watch();
            number.is_multiple_of(dead) && ration.take(Time::from_micros(10 * number))
        };
        (0..100_000).filter(draws).count()
    }

    #[test]
    fn one_backend_of_many_is_told_at_once_and_a_third_by_degrees() {
        assert_eq!(resets(40), 2500);
        assert!((3400..3700).contains(&resets(3)));
    }

    #[test]
    fn a_few_phones_are_all_told_and_time_alone_renews_the_ration() {
        let mut ration = Ration::default();
        let mut burst = |second: u64| {
            let now = Time::from_micros(second * 1_000_000);
            (0..1000).filter(|_| ration.take(now)).count()
        };
        assert_eq!([burst(0), burst(1), burst(60)], [256, 200, 256]);
    }
}
