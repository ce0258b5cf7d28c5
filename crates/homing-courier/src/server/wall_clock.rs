//! The times by which tokens are judged: this backend's, and the fleet's if most clocks are far from it.
//!
//! Either may be the wrong one. So a token is accepted only if it is good by the later, and called
//! expired only if it has expired by the earlier.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Instant, UNIX_EPOCH};

use homing::Server;

use super::Courier;

/// A clock that is further than this from the fleet's is disputed.
const TOLERANCE_US: u64 = 60_000_000;

pub(super) struct WallClock {
    born: Instant,
    /// The earliest and the latest that the fleet's time can have been then, which no step of this clock moves.
    fleet_us: [AtomicU64; 2],
    is_wrong: AtomicBool,
    /// The open sessions have been judged by a time that most clocks agree on.
    is_compared: AtomicBool,
    /// Since it was last not ahead, it has turned away a token that is good by the fleet's time.
    has_lost_session: AtomicBool,
}

impl WallClock {
    pub fn new() -> Self {
        Self {
            born: Instant::now(),
            fleet_us: [0, u64::MAX].map(AtomicU64::new),
            is_wrong: false.into(),
            is_compared: false.into(),
            has_lost_session: false.into(),
        }
    }

    /// The likelier of the two.
    pub fn unix_us(&self) -> u64 {
        self.both_us().1
    }

    pub fn earliest_us(&self) -> u64 {
        let (own_us, fleet_us) = self.both_us();
        own_us.min(fleet_us)
    }

    pub fn latest_us(&self) -> u64 {
        let (own_us, fleet_us) = self.both_us();
        own_us.max(fleet_us)
    }

    /// A session counts on from the time that admitted it, so a step that is disputed ends none.
    pub fn open_sessions_us(&self) -> u64 {
        match self.is_compared.load(Relaxed) {
            true => self.earliest_us(),
            false => self.unix_us(),
        }
    }

    pub fn may_be_long_before(&self, unix_s: u64) -> bool {
        self.earliest_us() + TOLERANCE_US < unix_s.saturating_mul(1_000_000)
    }

    pub fn note_lost_session(&self) {
        self.has_lost_session.store(true, Relaxed);
    }

    /// This backend's time and the fleet's, which are one unless they are far apart.
    fn both_us(&self) -> (u64, u64) {
        let own_us = own_us();
        (own_us, self.correction(own_us).unwrap_or(own_us))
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
        if !is_wrong
            && clock.is_wrong.load(Relaxed)
            && clock.correction(own_us).is_some_and(is_possible)
        {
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
                "this clock is far from most of the fleet's, so tokens that expire between the two times must wait: set all by NTP"
            );
        }
        if has_jumped {
            self.review();
        }
        let is_tie = !is_wrong && fleet_us[0].abs_diff(fleet_us[1]) > TOLERANCE_US;
        clock.is_compared.fetch_or(!is_tie, Relaxed);
    }

    /// Whether its clock makes it turn away phones that the other backends would serve.
    pub(crate) fn is_too_far_ahead(&self) -> bool {
        let clock = &self.0.wall_clock;
        let (own_us, fleet_us) = clock.both_us();
        let is_ahead = own_us > fleet_us;
        clock.has_lost_session.fetch_and(is_ahead, Relaxed) && is_ahead
    }
}
