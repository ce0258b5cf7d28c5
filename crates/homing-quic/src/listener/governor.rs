//! Decides how much work that can wait may start, from how long packets queue on their way here.
//!
//! There are two allowances. Bulk work spends the first, which aims at a short queue. If a queue
//! stands although little bulk arrives, the second limits all else that can wait, and clients are
//! told that the fleet is full. The targets are low because phones that meet a queue of 30 ms begin
//! to repeat, and then keep it full by themselves. Delays here are in seconds.

use std::time::Duration;

use super::allowance::{Allowance, Policy};
use super::doubt::Doubt;
use crate::{Load, Route, Time};

const BULK: Policy = Policy {
    target: 0.0035,
    threshold: 0.006,
    patience: Duration::from_millis(100),
    start: 0.7,
    floor: 100.0,
};
const REST: Policy = Policy {
    target: 0.008,
    threshold: 0.004,
    patience: Duration::from_millis(30),
    start: 0.4,
    floor: 40.0,
};

/// Each time that the oldest upload has waited this long more, its worker puts up with another
/// `BULK.target` of delay, up to `MOST_TOLERANCE` of them in all.
const TOLERANCE_GROWS: Duration = Duration::from_secs(16);
const MOST_TOLERANCE: f64 = 2.2;
/// A datagram this long belongs to an upload or a handshake.
const LARGE: usize = 1100;
/// With this share of large datagrams a delay counts half against `REST`. With a little less it
/// counts whole, and with a little more hardly at all.
const LARGE_SHARE_THAT_HALVES: f64 = 0.35;
const MOST_DISCOUNT: f64 = 16.0;
/// A lane's delay counts for this long.
const FRESH: Duration = Duration::from_secs(1);
/// A lane with more delay than this, and than the mean, is jammed.
const JAMMED: f64 = 0.01;
/// A lane with more delay than this is left out of the mean, if few others have as much.
const OUTLIER: f64 = 0.1;
/// Clients are told that the fleet is full for this long after it last was, or less if in doubt.
const FULL_LASTS: Duration = Duration::from_secs(1);
/// A queue is clearing if it shrinks by this part of the time that passes.
const CLEARING: f64 = 0.25;
/// A queue in the worker's own socket counts for this part of its length, since a worker that
/// serves larger batches does more.
const OWN_WEIGHT: f64 = 0.3;
/// From this queue on, a worker's socket turns large datagrams away, so their share says nothing.
const SIEVED_QUEUE: Duration = Duration::from_millis(40);
/// The weather is this many times the mean delay of about this many seconds without a limit.
const WEATHER: (f64, f64) = (1.5, 5.0);

/// One way to the worker, such as a balancer, and the delay last measured on it.
#[derive(Clone, Copy, Default)]
struct Lane {
    delay: f64,
    measured: Time,
}

/// Datagrams a second, over the last period.
#[derive(Default)]
struct Meter {
    began: Time,
    count: u64,
    rate: f64,
}

impl Meter {
    const PERIOD: Duration = Duration::from_millis(100);

    fn update(&mut self, now: Time) {
        if now - self.began >= Self::PERIOD {
            let lasted = now - std::mem::replace(&mut self.began, now);
            self.rate = std::mem::take(&mut self.count) as f64 / lasted.as_secs_f64();
        }
    }
}

pub(super) struct Governor {
    /// For uploads, downloads and sessions that return from an outage.
    pub bulk: Allowance,
    /// For handshakes, and for what sessions send unasked.
    pub rest: Allowance,
    lanes: Vec<Lane>,
    /// The mean delay of the lanes.
    mean: f64,
    measured: Time,
    /// The delay that jitter explains, which is not counted.
    weather: f64,
    /// The share of recent datagrams that were large.
    large_share: f32,
    doubt: Doubt,
    /// What the queue in the worker's own socket counts for.
    own: f64,
    served: Meter,
    /// When the worker last had no time for all of its sessions' small packets.
    last_swamped: Option<Time>,
    last_full: Time,
    is_full: bool,
}

impl Governor {
    pub fn new() -> Self {
        Self {
            bulk: Allowance::new(BULK),
            rest: Allowance::new(REST),
            lanes: Vec::new(),
            mean: 0.0,
            measured: Time::ZERO,
            weather: 0.0,
            large_share: 0.0,
            doubt: Doubt::default(),
            own: 0.0,
            served: Meter::default(),
            last_swamped: None,
            last_full: Time::ZERO,
            is_full: false,
        }
    }

    #[inline]
    pub fn load(&self) -> Load {
        if self.is_full || self.last_swamped.is_some() {
            Load::Full
        } else if self.bulk.is_limited() || self.rest.is_limited() {
            Load::Busy
        } else {
            Load::Normal
        }
    }

    /// How long packets queue, in all.
    pub fn whole_delay(&self) -> f64 {
        self.delay() + self.own / OWN_WEIGHT
    }

    /// The queue that sessions are told of.
    pub fn queue(&self) -> Duration {
        Duration::from_secs_f64(self.delay())
    }

    /// How long packets queue before they reach the worker.
    fn delay(&self) -> f64 {
        (self.mean - self.weather).max(0.0)
    }

    /// Whether a limit may be about to start, so that samples should come quickly.
    pub fn wants_samples(&self) -> bool {
        self.rest.is_queue_seen() || (self.bulk.is_queue_seen() && !self.bulk.is_limited())
    }

    /// Whether the route's lane has a queue that is too long, and longer than the others'.
    pub fn is_jammed(&self, now: Time, route: Route) -> bool {
        let most = self.mean.max(self.weather + JAMMED);
        let lane = self.lanes.get((route.local >> 16) as usize);
        lane.is_some_and(|it| now - it.measured < FRESH && it.delay > most)
    }

    #[inline]
    pub fn on_arrival(&mut self, datagram: &[u8]) {
        self.served.count += 1;
        self.large_share += (f32::from(datagram.len() >= LARGE) - self.large_share) / 128.0;
    }

    pub fn on_delay(&mut self, now: Time, lane: u16, delay: Duration) {
        let (lane, delay) = (usize::from(lane), delay.as_secs_f64());
        let len = self.lanes.len().max(lane + 1);
        self.lanes.resize(len, Lane::default());
        let last = self.lanes[lane];
        let is_clearing = last.delay - delay > CLEARING * (now - last.measured).as_secs_f64();
        // Uploads come in bursts, so the queues that they make fall too.
        self.doubt.on_sample(self.beyond_bulk(last.delay - delay));
        self.lanes[lane] = Lane {
            delay,
            measured: now,
        };
        self.mean = self.mean_of_lanes(now);
        self.served.update(now);
        let seconds = (now - std::mem::replace(&mut self.measured, now)).as_secs_f64();
        if self.load() == Load::Normal || self.doubt.is_strong() {
            // A stall counts for no more than a jam.
            let change = (WEATHER.0 * delay - self.weather).min(JAMMED);
            self.weather += change * (seconds / WEATHER.1).min(0.1);
        }

        let delay = delay - self.weather;
        self.bulk.on_sample(now, delay, is_clearing, self.doubt);
        (self.rest).on_sample(now, self.beyond_bulk(delay), is_clearing, self.doubt);
        let is_believed = self.rest.is_queue_believed(now);
        if self.rest.is_limited() && is_believed && self.delay().min(delay) > BULK.threshold {
            self.bulk.begin(now);
            if self.beyond_bulk(self.delay().min(delay)) > REST.target {
                (self.is_full, self.last_full) = (true, now);
            }
        }
    }

    /// A balancer turns away large datagrams and no small ones. It has chosen the handshakes that it
    /// passes, so only bulk work should wait, as if all those datagrams had come.
    pub fn on_large_turned_away(&mut self, now: Time) {
        self.large_share = 1.0;
        if self.mean > BULK.threshold {
            self.bulk.begin_at(now, self.served.rate);
            // A limit that began before this news would spend the balancer's time on Retries.
            if self.last_swamped.is_none() && self.beyond_bulk(self.mean) < REST.threshold {
                self.rest.end();
            }
        }
    }

    /// The worker knows why it is behind, so its own queue needs no inference. Uploads are held back
    /// for it at once, and all else only if the worker `is_swamped` by small packets.
    pub fn on_own_queue(&mut self, now: Time, queue: Duration, is_swamped: bool) {
        self.own = OWN_WEIGHT * queue.as_secs_f64();
        self.served.update(now);
        let has_uploads =
            f64::from(self.large_share) > LARGE_SHARE_THAT_HALVES || queue >= SIEVED_QUEUE;
        if (has_uploads && self.own > BULK.target) || is_swamped {
            // What a worker serves while it has a queue is its capacity.
            self.bulk.begin_at(now, self.served.rate);
        }
        if is_swamped {
            self.last_swamped = Some(now);
            self.rest.begin(now);
        }
    }

    /// Call it every few milliseconds while the load is not normal. If bulk work waits, `bulk_wait`
    /// is how long the oldest upload has.
    pub fn step(&mut self, now: Time, bulk_wait: Option<Duration>, is_rest_waiting: bool) {
        if now - self.measured >= FRESH {
            self.mean = 0.0;
        }
        // All workers see the same queues. One whose uploads have waited longer puts up with more
        // delay, and so gains on the others until the waits are even.
        let waited = bulk_wait.unwrap_or_default();
        let tolerance = (1.0 + waited.div_duration_f64(TOLERANCE_GROWS)).min(MOST_TOLERANCE);
        let delay = self.delay();
        self.last_swamped.take_if(|&mut at| now - at >= FULL_LASTS);
        let own_for_rest = self.last_swamped.map_or(0.0, |_| self.own);
        (self.bulk).step(now, delay / tolerance + self.own, bulk_wait.is_some());
        (self.rest).step(now, self.beyond_bulk(delay) + own_for_rest, is_rest_waiting);
        self.is_full &= now - self.last_full < self.doubt.shorten(FULL_LASTS);
    }

    /// One slow balancer must not hold back the phones of the others.
    fn mean_of_lanes(&self, now: Time) -> f64 {
        let fresh = self.lanes.iter().filter(|it| now - it.measured < FRESH);
        let mut delays: Vec<_> = fresh.map(|it| it.delay).collect();
        delays.sort_unstable_by(f64::total_cmp);
        let ordinary = delays.partition_point(|&delay| delay < OUTLIER);
        // Too much traffic queues in every lane, so beside clear ones even one of two is an outlier.
        let clear = delays.partition_point(|&delay| delay < JAMMED);
        let least = match clear {
            1.. if clear + 1 == delays.len() => clear,
            _ => (delays.len() * 3).div_ceil(4),
        };
        delays.truncate(ordinary.max(least));
        delays.iter().sum::<f64>() / delays.len() as f64
    }

    /// What a delay counts for against `REST`. Large datagrams can be stopped at their source, and
    /// will take their queue with them.
    fn beyond_bulk(&self, delay: f64) -> f64 {
        let share = f64::from(self.large_share) / LARGE_SHARE_THAT_HALVES;
        delay / (1.0 + share.powi(8)).min(MOST_DISCOUNT)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The worst load over a minute of samples, 20 ms apart, from each lane in turn.
    fn worst_load(lanes: u16, mut delay: impl FnMut(u32, u16) -> Duration) -> Load {
        let (mut governor, mut worst) = (Governor::new(), Load::Normal);
        for sample in 0..3000 {
            let (now, lane) = (Time::ZERO + FRESH + 20 * MS * sample, sample as u16 % lanes);
            governor.on_delay(now, lane, delay(sample, lane));
            governor.step(now, None, false);
            worst = worst.max(governor.load());
        }
        worst
    }

    #[test]
    fn one_slow_lane_of_two_or_three_is_no_queue_unless_the_others_have_one() {
        for (lanes, others) in [(2, 0), (3, 0), (2, 30), (3, 30)] {
            let mut governor = Governor::new();
            for lane in 0..lanes {
                let delay = MS * if lane == 0 { 150 } else { others };
                governor.on_delay(Time::ZERO + FRESH, lane, delay);
            }
            assert_eq!(governor.queue() > 40 * MS, others > 0, "{lanes} lanes");
        }
    }

    #[test]
    fn a_worker_that_sheds_every_large_datagram_says_that_it_is_busy() {
        let mut governor = Governor::new();
        for step in 0..1000 {
            let now = Time::ZERO + FRESH + 5 * MS * step;
            governor.on_arrival(&[0; 100]);
            governor.on_own_queue(now, SIEVED_QUEUE, false);
            governor.step(now, None, false);
            assert_eq!(governor.load(), Load::Busy);
        }
    }

    #[test]
    fn one_slow_lane_and_single_slow_answers_hold_nothing_back() {
        let slow_lane = |_, lane| 150 * MS * u32::from(lane == 0);
        for lanes in 2..=4 {
            assert_eq!(worst_load(lanes, slow_lane), Load::Normal);
        }
        let hiccups = |sample, _| 400 * MS * u32::from(sample % 10 < 2);
        assert_eq!(worst_load(4, hiccups), Load::Normal);
    }

    /// The parts of a minute in which a lightly loaded worker is at least busy, and full. Its two
    /// balancers stall and run for random times with these means in milliseconds, each by itself or
    /// both together.
    fn shares_under_stalls(seed: u64, means: [f64; 2], together: bool) -> [f64; 2] {
        let mut random = StdRng::seed_from_u64(seed);
        let mut runs = [(); 2].map(|()| {
            let mut runs = vec![true; 2000];
            while runs.len() < 70_000 {
                for (is_running, mean) in [false, true].into_iter().zip(means) {
                    let ms = -mean * random.random::<f64>().ln();
                    runs.resize(runs.len() + ms.ceil() as usize, is_running);
                }
            }
            runs
        });
        if together {
            runs[1] = runs[0].clone();
        }
        let (mut governor, mut unanswered, mut counts) = (Governor::new(), Vec::new(), [0; 2]);
        for (ms, running) in (0..60_000).zip(runs[0].iter().zip(&runs[1])) {
            let now = Time::ZERO + FRESH + MS * ms;
            unanswered.retain(|&(lane, sent): &(u16, Time)| {
                let is_answered = *if lane == 0 { running.0 } else { running.1 };
                if is_answered {
                    governor.on_delay(now, lane, now - sent - MS);
                }
                !is_answered
            });
            if ms % if governor.wants_samples() { 10 } else { 40 } == 0 {
                unanswered.push((random.random_range(0..2), now));
            }
            governor.step(now, None, false);
            counts[0] += u32::from(governor.load() >= Load::Busy);
            counts[1] += u32::from(governor.load() == Load::Full);
        }
        counts.map(|count| f64::from(count) / 60_000.0)
    }

    #[test]
    fn balancers_that_keep_stalling_seldom_hold_anything_back() {
        for means in [[8.0, 2.0], [15.0, 30.0], [50.0, 50.0], [200.0, 400.0]] {
            for seed in 0..6 {
                let [busy, full] = shares_under_stalls(seed, means, seed % 2 == 0);
                assert!(
                    busy < 0.05 && full < 0.02,
                    "{means:?}, {seed}: {busy}, {full}"
                );
            }
        }
    }

    #[test]
    fn a_backlog_that_shrinks_by_itself_holds_nothing_back() {
        let mut governor = Governor::new();
        for sample in 0..300 {
            let now = Time::ZERO + FRESH + 10 * MS * sample;
            let backlog = (400 * MS).saturating_sub(5 * MS * ((sample + 100) % 200));
            governor.on_delay(now, 0, backlog);
            governor.step(now, None, false);
            assert_eq!(governor.load(), Load::Normal);
        }
    }

    #[test]
    fn a_steady_trickle_of_uploads_keeps_no_limit_once_the_queue_has_gone() {
        for uploads_a_second in [1.0, 3.0, 20.0, 300.0] {
            let (mut governor, mut random) = (Governor::new(), StdRng::seed_from_u64(1));
            let mut waiting = 0;
            governor.bulk.begin(Time::ZERO);
            for step in 0..4000 {
                let now = Time::ZERO + 5 * MS * step;
                waiting += (0..5)
                    .filter(|_| random.random_bool(uploads_a_second / 1000.0))
                    .count();
                governor.step(now, (waiting > 0).then_some(MS), false);
                while waiting > 0 && governor.bulk.has_room() {
                    governor.bulk.spend(now, 200);
                    waiting -= 1;
                }
            }
            assert_eq!(governor.load(), Load::Normal, "{uploads_a_second}");
        }
    }

    #[test]
    fn jitter_is_learned_and_a_queue_on_top_of_it_is_still_seen() {
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            // It sets in over ten seconds.
            let mut jitter =
                |sample: u32| random.random_range(0..20 * sample.clamp(1, 500)) * MS / 1000;
            assert!(
                worst_load(4, |sample, _| jitter(sample)) < Load::Full,
                "seed {seed}"
            );
            let queue = |sample| 40 * MS * u32::from(sample > 2000);
            assert_eq!(worst_load(4, |at, _| jitter(at) + queue(at)), Load::Full);
        }
    }

    /// Uploads of 200 packets cross a link that carries `capacity` of them a second. Each takes half
    /// a second, and begins a round trip after its turn.
    #[test]
    fn endless_uploads_fill_a_link_and_keep_its_queue_short() {
        for capacity in [3000.0, 10_000.0, 50_000.0] {
            let (mut governor, mut arriving) = (Governor::new(), vec![0.0; 61_000]);
            let (mut queue, mut carried, mut longest) = (0.0_f64, 0.0, 0.0_f64);
            governor.bulk.begin(Time::ZERO);
            for ms in 0..60_000 {
                let now = Time::ZERO + MS * ms as u32;
                let sent = (queue + arriving[ms]).min(capacity / 1000.0);
                queue += arriving[ms] - sent;
                governor.on_arrival(&[0; LARGE]);
                if ms % 25 == 0 {
                    governor.on_delay(now, 0, Duration::from_secs_f64(queue.max(0.0) / capacity));
                }
                governor.step(now, Some(TOLERANCE_GROWS), false);
                while governor.bulk.has_room() {
                    governor.bulk.spend(now, 200);
                    arriving[ms + 50..][..500]
                        .iter_mut()
                        .for_each(|it| *it += 0.4);
                }
                if ms >= 30_000 {
                    (carried, longest) = (carried + sent, longest.max(queue / capacity));
                }
            }
            let used = carried / 30.0 / capacity;
            assert!(
                used > 0.75 && longest < 0.1,
                "{capacity}: {used}, {longest}"
            );
        }
    }
}
