//! When threads that let datagrams gather wake up.
//!
//! They go by the wall clock, so that a whole fleet keeps step. A worker wakes when the balancers have
//! just forwarded, and they wake when it has just answered. An exchange then waits for one beat, and
//! not for three. Clocks that differ cost that saving, and nothing else. See `journal/keeping-step.md`.

use std::time::{Duration, UNIX_EPOCH};

/// A balancer's longest beat. Every other is a multiple of this, or divides it, so that they meet.
pub const STEP: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Beat {
    pub length: Duration,
    /// It falls this long before each multiple of its length.
    pub lead: Duration,
}

impl Beat {
    /// The longest beat that is no longer than `most`.
    pub fn within(most: Duration, lead: Duration) -> Self {
        let mut length = STEP * (most.as_nanos() / STEP.as_nanos()).clamp(1, 32) as u32;
        while length > most {
            length /= 2;
        }
        Self { length, lead }
    }

    /// How long a thread that has been `awake` for so long should sleep. If it has worked through a beat, not at all.
    pub fn rest(self, awake: Duration) -> Duration {
        self.rest_at(UNIX_EPOCH.elapsed().unwrap_or_default(), awake)
    }

    fn rest_at(self, wall: Duration, awake: Duration) -> Duration {
        let since_beat =
            ((wall + self.lead).as_nanos() as u64).checked_rem(self.length.as_nanos() as u64);
        match since_beat.map(Duration::from_nanos) {
            Some(since) if since >= awake => self.length - since,
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_wakes_its_lead_before_a_balancer_whenever_each_fell_asleep() {
        let (mut rng, us) = (fastrand::Rng::with_seed(0), Duration::from_micros);
        for _ in 0..1000 {
            let (most, asleep) = (us(rng.u64(2000..50_000)), us(rng.u64(..1 << 52)));
            let worker = Beat::within(most, us(250));
            let balancer = Beat::within(us(rng.u64(300..=2000)), Duration::ZERO);
            let rest = worker.rest_at(asleep, Duration::ZERO);
            assert!(rest <= most && worker.length > most - STEP);
            assert_eq!(balancer.rest_at(asleep + rest, Duration::ZERO), us(250));
        }
    }

    #[test]
    fn there_is_no_rest_after_working_through_a_beat_or_with_none() {
        let (beat, us) = (Beat::within(STEP, Duration::ZERO), Duration::from_micros);
        assert_eq!(beat.rest_at(us(2100), us(100)), us(1900));
        assert_eq!(beat.rest_at(us(2100), us(101)), us(0));
        assert_eq!(Beat::within(us(0), us(9)).rest_at(us(2100), us(0)), us(0));
    }
}
