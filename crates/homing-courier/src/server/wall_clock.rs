//! The time by which tokens are judged. One has expired only if the fleet's clocks say so too.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Instant, UNIX_EPOCH};

use homing::Server;

use super::Courier;

/// A clock that is further than this from the fleet's is wrong.
const TOLERANCE_S: u32 = 60;

pub(super) struct WallClock {
    born: Instant,
    /// The latest that the fleet's time can have been then, which no step of this clock moves.
    fleet_us: AtomicU64,
    is_wrong: AtomicBool,
}

impl WallClock {
    pub fn new() -> Self {
        Self {
            born: Instant::now(),
            fleet_us: u64::MAX.into(),
            is_wrong: false.into(),
        }
    }

    pub fn unix_us(&self) -> u64 {
        let own_us = own_us();
        let fleet_us = self.fleet_us.load(Relaxed).saturating_add(self.age_us());
        match own_us.saturating_sub(fleet_us) > u64::from(TOLERANCE_S) * 1_000_000 {
            true => fleet_us,
            false => own_us,
        }
    }

    pub fn is_wrong(&self) -> bool {
        self.is_wrong.load(Relaxed)
    }

    fn age_us(&self) -> u64 {
        self.born.elapsed().as_micros() as u64
    }
}

fn own_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

impl Courier {
    /// Gives the fleet this backend's time, and takes the fleet's. Call it several times a second.
    pub(crate) fn compare_clocks(&self, server: &Server) {
        let (clock, own_s) = (&self.0.wall_clock, (own_us() / 1_000_000) as u32);
        let Some([earliest_s, latest_s]) = server.compare_clocks(own_s) else {
            return;
        };
        let fleet_us = (u64::from(latest_s) * 1_000_000).saturating_sub(clock.age_us());
        let has_jumped = clock.fleet_us.swap(fleet_us, Relaxed).abs_diff(fleet_us)
            > u64::from(TOLERANCE_S) * 500_000;
        let is_wrong = own_s.abs_diff(own_s.max(earliest_s).min(latest_s)) > TOLERANCE_S;
        if !clock.is_wrong.swap(is_wrong, Relaxed) && is_wrong {
            tracing::warn!(
                own_s,
                fleet_s = latest_s,
                "this clock is far from the fleet's: set it by NTP"
            );
        }
        if has_jumped {
            self.review();
        }
    }
}
