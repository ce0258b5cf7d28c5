//! Gives a light load to a few of the packet threads, and lets the others sleep.
//!
//! A thread that is half busy finds a batch in a fraction of a millisecond, and its caches are warm.
//! The same load spread over many threads costs more, and must wait longer to share a wake-up.
//! See `journal/fewer-cores.md`.

use std::time::Duration;

use homing_fleet::Time;
use rustix::time::{ClockId, clock_gettime};

use crate::shared::Shared;

/// A thread reports this often, which bounds the time that too few threads face a surge.
const REPORT_EVERY: Duration = Duration::from_millis(10);
/// The load is averaged over this long, all without a pressed thread, before threads are let go.
const CALM: Duration = Duration::from_secs(1);

/// The share of a core that each thread is given at most, the one that calls for another thread, and
/// the one that calls for all of them at once.
const AIM: f64 = 0.45;
const TOO_BUSY: f64 = 0.6;
const PRESSED: f64 = 0.9;

pub(crate) struct Narrowing {
    threads: usize,
    active: usize,
    since: Time,
    /// The threads' CPU time since then.
    used: Duration,
}

impl Narrowing {
    pub fn new(now: Time, threads: usize) -> Self {
        Self {
            threads,
            active: threads,
            since: now,
            used: Duration::ZERO,
        }
    }

    /// Takes a thread's report, and returns how many threads should take traffic if that changes.
    fn report(&mut self, now: Time, used: Duration, wants_all: bool) -> Option<usize> {
        self.used += used;
        let span = now - self.since;
        if !wants_all && span < CALM {
            return None;
        }
        self.since = now;
        let cores = std::mem::take(&mut self.used).div_duration_f64(span);
        let needed = ((cores / AIM).ceil() as usize).clamp(1, self.threads);
        let active = match wants_all {
            true => self.threads,
            false if cores > TOO_BUSY * self.active as f64 => needed,
            false => needed.min(self.active),
        };
        (std::mem::replace(&mut self.active, active) != active).then_some(active)
    }
}

/// One packet thread's CPU time when it last reported.
#[derive(Default)]
pub(crate) struct Meter {
    reported_at: Time,
    used: Duration,
}

impl Meter {
    /// Call it on the packet thread, after each turn.
    pub fn look(&mut self, shared: &Shared, is_shedding: bool) {
        let Some(narrowing) = &shared.narrowing else {
            return;
        };
        let now = shared.now();
        let span = now - self.reported_at;
        if span < REPORT_EVERY {
            return;
        }
        let total = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let used = total.saturating_sub(std::mem::replace(&mut self.used, total));
        self.reported_at = now;
        let wants_all = is_shedding || shared.is_pinned() || used > span.mul_f64(PRESSED);
        let mut narrowing = narrowing.lock();
        if let Some(active) = narrowing.report(now, used, wants_all) {
            tracing::debug!(active, "changing how many packet threads take traffic");
            if let Err(error) = shared.sockets.lock().narrow(active) {
                tracing::warn!("cannot give the traffic to {active} packet threads: {error}");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 8 threads are active after each second, with these loads in cores.
    fn active_under<const N: usize>(loads: [f64; N]) -> [usize; N] {
        let (mut narrowing, mut now) = (Narrowing::new(Time::ZERO, 8), Time::ZERO);
        loads.map(|cores| {
            for _ in 0..100 {
                now += REPORT_EVERY;
                let is_pressed = cores > PRESSED * narrowing.active as f64;
                narrowing.report(now, REPORT_EVERY.mul_f64(cores), is_pressed);
            }
            narrowing.active
        })
    }

    #[test]
    fn threads_follow_the_load() {
        assert_eq!(
            active_under([0.0, 0.7, 1.3, 4.0, 1.0, 1.0]),
            [1, 2, 3, 8, 8, 3]
        );
    }

    #[test]
    fn a_wavering_load_moves_no_flows() {
        assert_eq!(active_under([0.85, 0.95, 0.85, 1.1]), [2; 4]);
    }

    #[test]
    fn one_pressed_thread_brings_all_back_at_once_and_for_a_second() {
        let (mut narrowing, idle) = (Narrowing::new(Time::ZERO, 8), Duration::ZERO);
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let reports = [(1000, false), (1010, true), (2000, false), (2010, false)];
        let changes = reports.map(|(ms, is_pressed)| narrowing.report(at(ms), idle, is_pressed));
        assert_eq!(changes, [Some(1), Some(8), None, Some(1)]);
    }
}
