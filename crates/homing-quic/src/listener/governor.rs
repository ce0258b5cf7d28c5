//! Decides how many uploads may run, from how long packets queue on their way to this worker.

use std::time::Duration;

use super::Listener;
use crate::{IdIssuer, Load, Route, Time};

/// How often the queue of uploads is looked at while there is one.
const STEP: Duration = Duration::from_millis(5);

macro_rules! tune {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default, |v| v.parse().unwrap())
        });
        *V
    }};
}
pub(super) use tune;

#[derive(Clone, Copy, Default)]
struct Lane {
    delay: f64,
    heard: Time,
}

pub(super) struct Governor {
    next_step: Time,
    last_step: Time,
    lanes: Vec<Lane>,
    /// In ms.
    delay: f64,
    busy_until: Time,
    full_until: Time,
    allowance: f64,
    tokens: f64,
    handshake_tokens: f64,
    pub load: Load,
}

impl Governor {
    pub fn new() -> Self {
        Self {
            next_step: Time::NEVER,
            last_step: Time::ZERO,
            lanes: Vec::new(),
            delay: 0.0,
            busy_until: Time::ZERO,
            full_until: Time::ZERO,
            allowance: 0.0,
            tokens: 0.0,
            handshake_tokens: 0.0,
            load: Load::Normal,
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        (self.next_step != Time::NEVER).then_some(self.next_step)
    }

    pub fn on_request(&mut self, now: Time) {
        self.next_step = self.next_step.min(now + STEP);
    }

    fn factor(&self) -> f64 {
        let p = tune!("P", 1.0);
        (1.0 + p * (1.0 - self.delay / tune!("TARGET", 10.0))).max(0.0)
    }

    pub fn has_room(&self, running: usize) -> bool {
        if self.load == Load::Normal {
            return true;
        }
        if tune!("RATE", 1.0) > 0.0 {
            self.tokens >= 1.0
        } else {
            (running as f64) + 0.5 < self.allowance * self.factor() || (self.tokens >= 1.0)
        }
    }

    pub fn is_open(&self, now: Time, route: Route) -> bool {
        self.lanes.get((route.local >> 16) as usize).is_none_or(|lane| {
            now - lane.heard > Duration::from_secs(1) || lane.delay <= self.delay.max(tune!("GATE", 15.0))
        })
    }

    pub fn on_grant(&mut self) {
        self.tokens = (self.tokens - 1.0).max(0.0);
    }

    pub fn admits_handshake(&mut self) -> bool {
        if self.load == Load::Normal || self.delay < tune!("HS", 1e9) {
            return true;
        }
        let admits = self.handshake_tokens >= 1.0;
        self.handshake_tokens -= f64::from(admits);
        admits
    }

    fn step(&mut self, now: Time, waiting: usize) {
        let dt = (now - std::mem::replace(&mut self.last_step, now)).as_secs_f64().min(0.05);
        let error = (1.0 - self.delay / tune!("TARGET", 10.0)).max(-tune!("DOWN", 1.0));
        if waiting > 0 {
            self.busy_until = self.busy_until.max(now + Duration::from_millis(tune!("LINGER", 3000.0) as u64 * u64::from(error < 0.5)));
        }
        if waiting > 0 || error < 0.0 {
            self.allowance = (self.allowance * (1.0 + tune!("I", 0.5) * error * dt)).max(tune!("MIN", 2.0));
        }
        let rate = if tune!("RATE", 1.0) > 0.0 { self.allowance * self.factor() } else { 0.0 }.max(0.5);
        self.tokens = (self.tokens + rate * dt).min(1.0 + rate * 0.02);
        self.handshake_tokens = (self.handshake_tokens + tune!("HSRATE", 20.0) * dt).min(2.0);
        self.load = if now < self.full_until {
            Load::Full
        } else if now < self.busy_until || (waiting > 0 && self.load > Load::Normal) {
            Load::Busy
        } else {
            Load::Normal
        };
    }
}

impl<I: IdIssuer> Listener<I> {
    /// What this worker is holding back.
    pub fn load(&self) -> Load {
        if self.ledger.is_short(self.config.memory) || self.turns.waiting() > 0 {
            self.governor.load.max(Load::Busy)
        } else {
            self.governor.load
        }
    }

    pub fn on_queue_delay(&mut self, now: Time, lane: u16, delay: Duration) {
        let it = &mut self.governor;
        let lane = usize::from(lane);
        if it.lanes.len() <= lane {
            it.lanes.resize(lane + 1, Lane::default());
        }
        it.lanes[lane] = Lane { delay: delay.as_secs_f64() * 1000.0, heard: now };
        let fresh = it.lanes.iter().filter(|lane| now - lane.heard < Duration::from_secs(1));
        let mut delays: Vec<_> = fresh.map(|lane| lane.delay).collect();
        delays.sort_by(f64::total_cmp);
        it.delay = if tune!("MEAN", 1.0) > 0.0 {
            delays.truncate((delays.len() * 3).div_ceil(4));
            delays.iter().sum::<f64>() / delays.len() as f64
        } else {
            delays[(delays.len() - 1) / 2]
        };
        if it.delay > tune!("ENTER", 5.0) {
            it.busy_until = now + Duration::from_millis(tune!("LINGER", 3000.0) as u64);
            if it.delay > tune!("FULL", 50.0) {
                it.full_until = now + Duration::from_secs(1);
            }
            if it.load == Load::Normal {
                (it.load, it.last_step, it.tokens) = (Load::Busy, now, 0.0);
                it.next_step = now + STEP;
                let recent = if tune!("RATE", 1.0) > 0.0 { self.turns.granted_lately(now) } else { self.running_uploads(now) };
                self.governor.allowance = recent as f64 * tune!("START", 0.5);
            }
        }
    }

    pub(super) fn govern(&mut self, now: Time) {
        if now >= self.governor.next_step {
            self.governor.step(now, self.turns.waiting());
            self.grant_turns(now);
            self.governor.next_step = match self.load() {
                Load::Normal => Time::NEVER,
                _ => now + STEP,
            };
        }
    }
}
