//! Decides what a packet thread that is past its capacity leaves out (P11).
//!
//! The thread keeps its queue short by having the kernel turn senders away: those of photos first,
//! then those of handshakes, and those of moves and small messages last. It remembers no sender.
//! `journal/balancer-overload.md` compares this with a short queue alone.

use std::time::Duration;

use crate::{Class, Sieve};

/// How long the thread measures before it decides.
const PERIOD: Duration = Duration::from_millis(20);
/// The time in which it corrects a small difference from that.
const CALM: Duration = Duration::from_millis(160);
/// A queue that has grown in this many periods in a row is an overload. One period may be a stall.
const GROWTH_PERIODS: u8 = 2;
/// The most that the estimate of capacity falls in one period, so that a stall does not set it.
const FADING: f32 = 0.9;
/// No class is shut out wholly, so that its demand can still be measured.
const LEAST_SHARE: f32 = 1.0 / 256.0;
/// How long a sender that is let in stays in, before others have their turn.
const TURN: Duration = Duration::from_secs(1);
const OPEN: [f32; 3] = [1.0; 3];

/// Its times are counted from any origin.
pub struct Shedding {
    target: Duration,
    /// The share of newcomers for the sieve's next change.
    newcomers: f32,
    sieve: Sieve,
    /// When the sieve last changed. Datagrams that came earlier say nothing of its effect.
    changed: Duration,
    period: Period,
    growth: u8,
    /// Datagrams a second that the thread took when it lately had a queue, or more if it has since.
    capacity: f32,
}

#[derive(Default)]
struct Period {
    began: Duration,
    first_wait: Duration,
    /// By class.
    taken: [u32; 3],
}

impl Shedding {
    /// `target` is the wait in the queue that it aims at. With none the thread would idle at times.
    pub fn new(target: Duration) -> Self {
        Self {
            target,
            newcomers: 1.0,
            sieve: Sieve {
                shares: OPEN,
                start: 0.0,
                newcomers: 1.0,
            },
            changed: Duration::ZERO,
            period: Period::default(),
            growth: 0,
            capacity: 0.0,
        }
    }

    pub fn of_balancer() -> Self {
        Self::new(Duration::from_millis(20))
    }

    /// The sieve that the socket should have, if any.
    pub fn sieve(&self) -> Option<Sieve> {
        (self.sieve.least_share() < 1.0).then_some(self.sieve)
    }

    /// Sets [`Sieve::newcomers`], from the next `review` on.
    pub fn limit_newcomers(&mut self, share: f32) {
        self.newcomers = share;
    }

    #[inline]
    pub fn took(&mut self, datagram: &[u8]) {
        self.period.taken[Class::of(datagram) as usize] += 1;
    }

    /// Call it after each turn, with how long the last datagram taken had been in the balancer.
    /// It says whether the sieve has changed.
    pub fn review(&mut self, now: Duration, wait: impl FnOnce() -> Duration) -> bool {
        let lasted = now - self.period.began;
        if lasted < PERIOD {
            return false;
        }
        let is_idle = self.period.taken == [0; 3];
        let wait = if is_idle { Duration::ZERO } else { wait() };
        let next = Period {
            began: now,
            first_wait: wait,
            taken: [0; 3],
        };
        let period = std::mem::replace(&mut self.period, next);
        let grew = wait > self.target && wait > period.first_wait;
        self.growth = if grew {
            self.growth.saturating_add(1)
        } else {
            0
        };
        let taken = period.taken.iter().sum::<u32>().max(1) as f32;
        let rate = taken / lasted.as_secs_f32();
        let was_busy = wait.min(period.first_wait) > self.target / 2;
        self.capacity = rate.max(self.capacity * if was_busy { FADING } else { 1.0 });
        let is_news = now - self.changed >= wait + PERIOD / 2;
        let is_needed = self.sieve.shares != OPEN || self.growth >= GROWTH_PERIODS;
        if !is_news || !(is_needed || self.newcomers.min(self.sieve.newcomers) < 1.0) {
            return false;
        }
        // What it took in this period had arrived over a shorter time, if the queue grew.
        let arrived_over = (lasted + period.first_wait).saturating_sub(wait);
        let arrived_over = arrived_over.max(lasted / 100).as_secs_f32();
        // The next decision comes when the queue has been served, so it should be short by then.
        let backlog = wait.as_secs_f32() * (lasted.as_secs_f32() / arrived_over).max(1.0);
        let shorten = (self.target + CALM).as_secs_f32() / (backlog + CALM.as_secs_f32());
        if is_needed {
            self.share_out(period.taken, self.capacity * arrived_over * shorten);
        }
        self.sieve.newcomers = self.newcomers;
        let narrowest =
            (self.sieve.shares.into_iter().chain([self.newcomers])).filter(|it| *it > LEAST_SHARE);
        let step = narrowest.fold(1.0, f32::min) * (now - self.changed).div_duration_f32(TURN);
        self.sieve.start = (self.sieve.start + step).fract();
        self.changed = now;
        true
    }

    /// Sets the shares so that `room` datagrams come in where those `taken` did, the most urgent first.
    fn share_out(&mut self, taken: [u32; 3], mut room: f32) {
        for (share, taken) in self.sieve.shares.iter_mut().zip(taken) {
            let demand = taken as f32 / *share;
            let fits = if demand < room {
                1.0
            } else {
                room / demand.max(1.0)
            };
            // A small share measures the demand badly, so it grows by steps.
            *share = fits.clamp(LEAST_SHARE, 4.0 * *share);
            room = (room - demand).max(0.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const TARGET: Duration = Duration::from_millis(20);
    /// Datagrams that the thread forwards in a millisecond.
    const CAPACITY: usize = 100;
    const DATAGRAMS: [&[u8]; 3] = [&[0x40; 100], &[0xc0; 1200], &[0x40; 1200]];

    /// A thread and its socket, on a virtual clock.
    struct Model {
        shedding: Shedding,
        queue: VecDeque<(Duration, usize)>,
        now: Duration,
        random: fastrand::Rng,
    }

    #[derive(Debug, Default)]
    struct Outcome {
        forwarded: [usize; 3],
        longest_wait: Duration,
    }

    impl Model {
        fn new(seed: u64) -> Self {
            Self {
                shedding: Shedding::new(TARGET),
                queue: VecDeque::new(),
                now: Duration::ZERO,
                random: fastrand::Rng::with_seed(seed),
            }
        }

        /// Offers so many of each class in each millisecond.
        fn run(&mut self, millis: u32, offered: [usize; 3], capacity: usize) -> Outcome {
            let mut outcome = Outcome::default();
            for _ in 0..millis {
                self.now += MS;
                let shares = self.shedding.sieve().map_or(OPEN, |sieve| sieve.shares);
                for (class, count) in offered.into_iter().enumerate() {
                    let let_in = (0..count).filter(|_| self.random.f32() < shares[class]);
                    self.queue.extend(let_in.map(|_| (self.now, class)));
                }
                let mut wait = Duration::ZERO;
                for (arrived, class) in self.queue.drain(..capacity.min(self.queue.len())) {
                    self.shedding.took(DATAGRAMS[class]);
                    outcome.forwarded[class] += 1;
                    wait = self.now - arrived;
                }
                outcome.longest_wait = outcome.longest_wait.max(wait);
                if capacity > 0 {
                    self.shedding.review(self.now, || wait);
                }
            }
            outcome
        }
    }

    #[test]
    fn past_capacity_the_work_stays_near_its_peak_and_the_most_urgent_goes_first() {
        for seed in 0..40 {
            let mut model = Model::new(seed);
            let mut offered = [(); 3].map(|()| model.random.usize(..40));
            offered[seed as usize % 3] = model.random.usize(150..800);
            model.run(1500, offered, CAPACITY);
            let outcome = model.run(1000, offered, CAPACITY);
            let case = format!("{offered:?} gave {outcome:?}");
            assert!(outcome.longest_wait <= 3 * TARGET, "{case}");
            let mut room = CAPACITY;
            for (offered, forwarded) in offered.into_iter().zip(outcome.forwarded) {
                let due = offered.min(room);
                assert!(forwarded.abs_diff(1000 * due) <= 50 * CAPACITY, "{case}");
                room -= due;
            }
            model.run(1000, [20; 3], CAPACITY);
            assert_eq!(model.shedding.sieve(), None, "{case}");
        }
    }

    #[test]
    fn a_stall_sheds_nothing() {
        let mut model = Model::new(0);
        model.run(500, [25; 3], CAPACITY);
        model.run(700, [25; 3], 0);
        let outcome = model.run(3000, [25; 3], CAPACITY);
        assert_eq!(outcome.forwarded, [25 * 3700; 3]);
    }
}
