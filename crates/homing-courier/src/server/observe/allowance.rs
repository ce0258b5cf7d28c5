//! Limits what one driver can add to the log and the histograms, so that none can crowd out the others.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU32, Ordering};

use tokio::time::Instant;

use crate::Name;

/// Drivers share these by a hash, so that a session needs no memory for it.
const SLOTS: usize = 1 << 14;

const TICKS_PER_SECOND: u32 = 4;

pub(super) struct Allowance {
    /// The tick at which each slot will have its whole burst again.
    refilled: Box<[AtomicU32]>,
    hasher: RandomState,
    began: Instant,
    ticks_each: u32,
    burst: u32,
}

impl Allowance {
    pub fn new(per_second: u32, burst: u32) -> Self {
        Self {
            refilled: (0..SLOTS).map(|_| AtomicU32::new(0)).collect(),
            hasher: RandomState::new(),
            began: Instant::now(),
            ticks_each: TICKS_PER_SECOND.div_ceil(per_second),
            burst,
        }
    }

    pub fn take(&self, driver: &Name, count: u32) -> bool {
        let now = (self.began.elapsed() * TICKS_PER_SECOND).as_secs() as u32;
        let spend = |refilled: u32| {
            let later = refilled.max(now) + count * self.ticks_each;
            (later <= now + self.burst * self.ticks_each).then_some(later)
        };
        let slot = &self.refilled[self.hasher.hash_one(driver) as usize % SLOTS];
        (slot.fetch_update(Ordering::Relaxed, Ordering::Relaxed, spend)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_driver_gets_a_burst_and_then_a_rate_and_leaves_others_theirs() {
        let allowance = Allowance::new(2, 64);
        let taken = |driver: u64| {
            (0..100)
                .filter(|_| allowance.take(&driver.into(), 1))
                .count()
        };
        assert_eq!((taken(0), taken(0)), (64, 0));
        assert!((1..10).any(|other| taken(other) == 64));
        tokio::time::advance(std::time::Duration::from_secs(5)).await;
        assert_eq!(taken(0), 10);
    }
}
