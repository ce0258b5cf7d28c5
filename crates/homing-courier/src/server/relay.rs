//! Tells phones which of their pings have left this backend, so that its death loses none.
//!
//! A phone keeps each confirmed ping until then. The word covers several pings, and goes with the
//! acknowledgement of a later one if it can, so it seldom takes a packet of its own.

use std::sync::atomic::{AtomicU64, Ordering};

/// The word goes with the first ping that comes this long after the oldest that is kept.
const WITH_A_PING_US: u64 = 25_000_000;
/// It goes by itself after this long, and is tried again as often while the pings are held up.
const ALONE_US: u64 = 45_000_000;
/// It waits no longer once the pings weigh this much, which is far below what a phone can keep.
const MAX_WEIGHT: usize = 32 * 1024;
const PING_WEIGHT: usize = 1024;

/// How far an observer has got, if it passes pings on in the order in which it takes them.
#[derive(Debug, Default)]
pub struct Relay {
    taken: AtomicU64,
    passed: AtomicU64,
}

impl Relay {
    /// Counts a ping. Call it from the observer, under the lock of the queue that takes the ping.
    pub fn take(&self) {
        self.taken.fetch_add(1, Ordering::Relaxed);
    }

    /// Says that only the latest `count` pings have yet to be passed on. Call it under that lock too.
    pub fn pass_all_but(&self, count: usize) {
        let taken = self.taken.load(Ordering::Relaxed);
        (self.passed).store(taken.saturating_sub(count as u64), Ordering::Relaxed);
    }
}

/// The pings that one phone is keeping.
pub(super) struct Kept {
    latest: Place,
    /// What was the latest when the word fell due. A busy phone's latest is always still on its way.
    earlier: Option<Place>,
    since_us: u64,
    weight: usize,
    pub deadline_us: u64,
}

/// The pings below this number have left once the relay has passed so many.
#[derive(Clone, Copy, Default)]
struct Place {
    below: u64,
    taken: u64,
}

impl Kept {
    pub fn new(now_us: u64) -> Self {
        Self {
            latest: Place::default(),
            earlier: None,
            since_us: now_us,
            weight: 0,
            deadline_us: now_us + ALONE_US,
        }
    }

    /// Notes a ping that the observer has just been given.
    pub fn add(&mut self, relay: &Relay, number: u64, bytes: usize) {
        self.latest = Place {
            below: number.saturating_add(1),
            taken: relay.taken.load(Ordering::Relaxed),
        };
        self.weight = self.weight.saturating_add(PING_WEIGHT + bytes);
    }

    /// Whether a ping that comes now should draw the word.
    pub fn is_due(&self, now_us: u64) -> bool {
        now_us >= self.since_us + WITH_A_PING_US || self.weight >= MAX_WEIGHT
    }

    /// Gives `tell` the number below which the pings have left, if any have. It says whether the phone
    /// could be told. Returns whether the phone then keeps none.
    pub fn release(&mut self, relay: &Relay, now_us: u64, tell: impl FnOnce(u64) -> bool) -> bool {
        let has_left = |it: &Place| it.taken <= relay.passed.load(Ordering::Relaxed);
        if now_us >= self.deadline_us {
            self.deadline_us = now_us + ALONE_US;
        }
        if has_left(&self.latest) {
            return tell(self.latest.below);
        }
        let earlier = *self.earlier.get_or_insert(self.latest);
        if has_left(&earlier) && tell(earlier.below) {
            *self = Self {
                latest: self.latest,
                ..Self::new(now_us)
            };
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phone_is_told_seldom_and_only_of_pings_that_have_left() {
        // The pings' spacing, how many of them the relay lags by, and the most that may be kept.
        for (every_us, lag, most_kept) in [(10_000_000, 0, 3), (1000, 10, 64)] {
            let (relay, mut kept) = (Relay::default(), None::<Kept>);
            let (mut told, mut words) = (0, 0);
            for number in 0..300 {
                let now_us = number * every_us;
                relay.pass_all_but(lag as usize);
                let tell = |below| {
                    assert!(below + lag <= number);
                    (told, words) = (below, words + 1);
                    true
                };
                kept.take_if(|it| it.is_due(now_us) && it.release(&relay, now_us, tell));
                relay.take();
                let kept = kept.get_or_insert(Kept::new(now_us));
                kept.add(&relay, number, 16);
                assert!(number + 1 - told <= most_kept && now_us < kept.deadline_us);
            }
            assert!(words <= 100);
        }
    }
}
