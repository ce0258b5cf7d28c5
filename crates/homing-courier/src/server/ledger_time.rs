//! The time by which tokens and clients' certificates are judged.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::{Instant, UNIX_EPOCH};

/// A machine's clock that is further than this from the ledger's draws a warning.
const TOLERANCE_US: u64 = 60_000_000;
const UNREAD: i64 = i64::MIN;

/// The ledger's time, counted on by the monotonic clock. Until a ledger has been read, it is this
/// machine's. Clones share it.
#[derive(Clone, Debug)]
pub struct LedgerTime(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    born: Instant,
    /// What the ledger's clock showed then.
    born_us: AtomicI64,
    differs: AtomicBool,
}

impl Default for LedgerTime {
    fn default() -> Self {
        Self(Arc::new(Shared {
            born: Instant::now(),
            born_us: UNREAD.into(),
            differs: false.into(),
        }))
    }
}

impl LedgerTime {
    /// In microseconds since 1970.
    pub fn unix_us(&self) -> u64 {
        match self.0.born_us.load(Relaxed) {
            UNREAD => machine_us(),
            born_us => born_us.saturating_add(self.age_us(Instant::now())).max(0) as u64,
        }
    }

    /// Takes what the ledger's clock showed at some moment between a request and its answer.
    pub fn follow(&self, ledger_us: u64, asked: Instant, answered: Instant) {
        let ledger_us = i64::try_from(ledger_us).unwrap_or(i64::MAX);
        let [least_us, most_us] = [answered, asked].map(|it| ledger_us - self.age_us(it));
        // It moves no further than the reading demands, so a slow answer spoils nothing.
        let born_us = match self.0.born_us.load(Relaxed) {
            UNREAD => machine_us() as i64 - self.age_us(Instant::now()),
            known_us => known_us,
        };
        (self.0.born_us).store(born_us.max(least_us).min(most_us), Relaxed);

        let (machine_us, ledger_us) = (machine_us(), self.unix_us());
        let differs = machine_us.abs_diff(ledger_us) > TOLERANCE_US;
        if !self.0.differs.swap(differs, Relaxed) && differs {
            tracing::warn!(
                machine_s = machine_us / 1_000_000,
                ledger_s = ledger_us / 1_000_000,
                "this machine's clock is far from the ledger's, by which tokens and clients' certificates are judged: set both by NTP"
            );
        }
    }

    fn age_us(&self, at: Instant) -> i64 {
        at.saturating_duration_since(self.0.born).as_micros() as i64
    }
}

fn machine_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The ledger's clock starts at any time and sometimes steps, and answers take up to 8 s.
    #[test]
    fn each_reading_bounds_the_error_by_its_round_trip_and_never_adds_to_it() {
        for seed in 0..200 {
            let (mut random, time) = (fastrand::Rng::with_seed(seed), LedgerTime::default());
            let at = |age_us| time.0.born + Duration::from_micros(age_us);
            let (mut born_us, mut error_us, mut age_us) = (random.u64(..1 << 52), u64::MAX, 0);
            for _ in 0..50 {
                if random.u8(..10) == 0 {
                    (born_us, error_us) = (random.u64(..1 << 52), u64::MAX);
                }
                let took_us = random.u64(..200).pow(3);
                let shown_us = born_us + age_us + random.u64(..=took_us);
                time.follow(shown_us, at(age_us), at(age_us + took_us));
                let bound_us = error_us.min(took_us);
                error_us = (time.0.born_us.load(Relaxed)).abs_diff(born_us as i64);
                assert!(error_us <= bound_us, "seed {seed}");
                age_us += took_us + 1_000_000;
            }
        }
    }

    #[test]
    fn it_is_the_machines_time_until_a_ledger_is_read() {
        let (before_us, time) = (machine_us(), LedgerTime::default());
        assert!((before_us..=u64::MAX).contains(&time.unix_us()));
        time.follow(1000, Instant::now(), Instant::now());
        assert!((1000..before_us / 2).contains(&time.unix_us()));
    }
}
