//! The time by which tokens are judged: this backend's, unless most of the fleet's clocks are far from it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Instant, UNIX_EPOCH};

use homing::Server;

use super::Courier;

/// A clock that is further than this from the fleet's is wrong.
const TOLERANCE_US: u64 = 60_000_000;

pub(super) struct WallClock {
    born: Instant,
    /// The earliest and the latest that the fleet's time can have been then, which no step of this clock moves.
    fleet_us: [AtomicU64; 2],
    is_wrong: AtomicBool,
}

impl WallClock {
    pub fn new() -> Self {
        Self {
            born: Instant::now(),
            fleet_us: [0, u64::MAX].map(AtomicU64::new),
            is_wrong: false.into(),
        }
    }

    pub fn unix_us(&self) -> u64 {
        let own_us = own_us();
        self.correction(own_us).unwrap_or(own_us)
    }

    pub fn is_wrong(&self) -> bool {
        self.is_wrong.load(Relaxed)
    }

    /// The fleet's time, if this reading is far from it.
    fn correction(&self, own_us: u64) -> Option<u64> {
        let age_us = self.age_us();
        let fleet_us = (self.fleet_us.each_ref()).map(|it| it.load(Relaxed).saturating_add(age_us));
        nearest_if_far(own_us, fleet_us)
    }

    fn age_us(&self) -> u64 {
        self.born.elapsed().as_micros() as u64
    }
}

fn own_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

fn nearest_if_far(time_us: u64, [earliest_us, latest_us]: [u64; 2]) -> Option<u64> {
    Some(time_us.max(earliest_us).min(latest_us)).filter(|it| it.abs_diff(time_us) > TOLERANCE_US)
}

impl Courier {
    /// Gives the fleet this backend's time, and takes the fleet's. Call it several times a second.
    pub(crate) fn compare_clocks(&self, server: &Server) {
        let (clock, own_us) = (&self.0.wall_clock, own_us());
        let own_s = (own_us / 1_000_000) as u32;
        let Some(fleet_s) = server.compare_clocks(own_s) else {
            return;
        };
        let fleet_us = fleet_s.map(|it| u64::from(it) * 1_000_000);
        let is_possible = |time_us| nearest_if_far(time_us, fleet_us).is_none();
        let is_wrong = !is_possible(own_us);
        // A tie, as while a voter restarts, does not overturn a majority's verdict.
        if !is_wrong && clock.is_wrong() && clock.correction(own_us).is_some_and(is_possible) {
            return;
        }
        let mut has_jumped = false;
        for (bound, now_us) in clock.fleet_us.iter().zip(fleet_us) {
            let then_us = now_us.saturating_sub(clock.age_us());
            has_jumped |= bound.swap(then_us, Relaxed).abs_diff(then_us) > TOLERANCE_US / 2;
        }
        if !clock.is_wrong.swap(is_wrong, Relaxed) && is_wrong {
            tracing::warn!(
                own_s,
                fleet_s = fleet_s[1],
                "this clock is far from the fleet's: set it by NTP"
            );
        }
        if has_jumped {
            self.review();
        }
    }
}
