//! Decides how much work that can wait may start, from how long packets queue on their way here.
//!
//! Handshakes, downloads and uploads spend one allowance of packets a second, in that order. While
//! the queues are short there is no limit. Once they pass a target, the allowance starts from what
//! was being spent. It then follows the delay in two ways: it is scaled at once, down to nothing at
//! twice the target, and it drifts until the delay rests at the target.

use std::time::Duration;

use crate::{Load, Route, Time};

macro_rules! tune {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default, |v| v.parse().unwrap())
        });
        *V
    }};
}

/// How often waiting work is looked at.
pub(super) const STEP: Duration = Duration::from_millis(5);
/// A lane's delay counts for this long.
const FRESH: Duration = Duration::from_secs(1);
/// A load is kept for this long after its cause was last seen.
const LINGER: Duration = Duration::from_secs(2);
/// The least allowance, in packets a second, which is spent whatever the delay.
const FLOOR: f64 = 150.0;

/// The packets that a piece of work is taken to cost. The allowance adapts to any error.
pub(super) const HANDSHAKE_PACKETS: u32 = 14;
pub(super) const UPLOAD_PACKETS: u32 = 200;

/// One way to the worker, such as a balancer, and the delay last measured on it.
#[derive(Clone, Copy, Default)]
struct Lane {
    delay: Duration,
    measured: Time,
}

#[derive(Default)]
pub(super) struct Governor {
    lanes: Vec<Lane>,
    /// The mean over the lanes, less the slowest quarter.
    delay: Duration,
    load: Load,
    busy_until: Time,
    full_until: Time,
    /// When the delay was last over half of the target.
    last_queued: Time,
    /// In packets a second.
    allowance: f64,
    /// The packets that may be spent now.
    balance: f64,
    /// The packets spent in about the last second.
    spent: f64,
    updated: Time,
}

impl Governor {
    pub fn load(&self) -> Load {
        self.load
    }

    pub fn delay(&self) -> Duration {
        self.delay
    }

    pub fn on_delay(&mut self, now: Time, lane: u16, delay: Duration) {
        let lane = usize::from(lane);
        self.lanes
            .resize(self.lanes.len().max(lane + 1), Lane::default());
        self.lanes[lane] = Lane {
            delay,
            measured: now,
        };
        let fresh = self.lanes.iter().filter(|it| now - it.measured < FRESH);
        let mut delays: Vec<_> = fresh.map(|it| it.delay).collect();
        // One slow balancer must not hold back the phones of the others.
        delays.sort_unstable();
        delays.truncate((delays.len() * 3).div_ceil(4));
        let mean = delays.iter().sum::<Duration>() / delays.len() as u32;
        // A single slow answer may be a hiccup of the balancer's.
        let lasting = mean.min(std::mem::replace(&mut self.delay, mean));
        let ms = lasting.as_secs_f64() * 1e3;
        if ms > tune!("FULL", 15.0) {
            self.full_until = now + LINGER;
        }
        if ms > tune!("ENTER", 4.0) {
            (self.busy_until, self.last_queued) = (now + LINGER, now);
            if self.load == Load::Normal {
                self.age(now);
                (self.allowance, self.balance) = (self.spent * tune!("START", 0.7), 0.0);
                self.load = Load::Busy;
            }
        }
    }

    /// Call it every `STEP` while the load is not normal.
    pub fn step(&mut self, now: Time, is_work_waiting: bool) {
        let seconds = self.age(now).min(0.1);
        if self.lanes.iter().all(|it| now - it.measured >= FRESH) {
            self.delay = Duration::ZERO;
        }
        let error = (1.0 - self.delay.as_secs_f64() * 1e3 / tune!("TARGET", 6.0)).max(-1.0);
        if is_work_waiting || error < 0.0 {
            // Queues that stay empty while work waits mean that there is much more room.
            let is_far_off = now - self.last_queued > FRESH;
            let gain = if is_far_off {
                tune!("FAST", 2.0)
            } else {
                tune!("I", 0.5)
            };
            self.allowance *= 1.0 + gain * error * seconds;
        }
        self.allowance = self.allowance.max(tune!("MIN", 400.0));
        let rate = (self.allowance * (1.0 + error)).max(FLOOR);
        let most = f64::from(UPLOAD_PACKETS) + rate * 4.0 * STEP.as_secs_f64();
        self.balance = (self.balance + rate * seconds).min(most);
        self.load = if now < self.full_until {
            Load::Full
        } else if now < self.busy_until || (is_work_waiting && self.load > Load::Normal) {
            Load::Busy
        } else {
            Load::Normal
        };
    }

    /// Small work may run into debt, so it never waits for the balance that an upload needs.
    pub fn affords(&self, packets: u32) -> bool {
        let least = if packets < UPLOAD_PACKETS {
            -tune!("DEBT", 50.0)
        } else {
            f64::from(packets)
        };
        self.load == Load::Normal || self.balance >= least
    }

    pub fn spend(&mut self, now: Time, packets: u32) {
        if self.load == Load::Normal {
            self.age(now);
        }
        self.balance -= f64::from(packets);
        self.spent += f64::from(packets);
    }

    /// Whether the route's lane has a queue that is longer than the others, and too long.
    pub fn is_jammed(&self, now: Time, route: Route) -> bool {
        let lane = self.lanes.get((route.local >> 16) as usize);
        lane.is_some_and(|it| {
            now - it.measured < FRESH
                && it.delay
                    > self
                        .delay
                        .max(Duration::from_secs_f64(tune!("GATE", 15.0) / 1e3))
        })
    }

    /// Lets `spent` decay, and returns the seconds since it last did.
    fn age(&mut self, now: Time) -> f64 {
        let seconds = (now - std::mem::replace(&mut self.updated, now)).as_secs_f64();
        self.spent /= 1.0 + seconds;
        seconds
    }
}
