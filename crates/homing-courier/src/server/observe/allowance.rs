//! Limits what one driver can add to the log and the histograms, so that none can crowd out the others.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::time::Instant;

use crate::Name;

/// Drivers share these by a hash, so that a session needs no memory for it.
const SLOTS: usize = 1 << 14;

pub(super) struct Allowance {
    /// The millisecond at which each slot will have its whole burst again.
    refilled_ms: Box<[AtomicU64]>,
    hasher: RandomState,
    began: Instant,
    gap_ms: u64,
    burst: u64,
}

impl Allowance {
    pub fn new(per_second: u64, burst: u64) -> Self {
        Self {
            refilled_ms: (0..SLOTS).map(|_| AtomicU64::new(0)).collect(),
            hasher: RandomState::new(),
            began: Instant::now(),
            gap_ms: 1000 / per_second,
            burst,
        }
    }

    pub fn take(&self, driver: &Name, count: u64) -> bool {
        let now_ms = self.began.elapsed().as_millis() as u64;
        let spend = |refilled_ms: u64| {
            let later_ms = refilled_ms.max(now_ms) + count * self.gap_ms;
            (later_ms <= now_ms + self.burst * self.gap_ms).then_some(later_ms)
        };
        let slot = &self.refilled_ms[self.hasher.hash_one(driver) as usize % SLOTS];
        (slot.fetch_update(Ordering::Relaxed, Ordering::Relaxed, spend)).is_ok()
    }
}
