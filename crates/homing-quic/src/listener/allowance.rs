//! The packets a second that one kind of work may cause, steered by the delay in the queues.
//!
//! There is no limit until a queue has stood for a while. The limit then starts from a part of what
//! was being spent, and follows the delay in two ways. It is scaled at once, from double at no delay
//! to nothing at twice the target, and it drifts until the delay rests at the target.

use std::time::Duration;

use super::doubt::Doubt;
use crate::Time;

/// The limit is lifted when it has not been needed for this long, or sooner if the queue was in doubt.
const LINGER: Duration = Duration::from_secs(2);
/// It is needed only if work has found no room for this long. Work that comes at random always
/// waits a little, so any wait at all would keep the limit for ever.
const HARDSHIP: Duration = Duration::from_millis(100);
/// The part of itself by which the limit drifts in a second, at the largest error.
const DRIFT: f64 = 0.5;
/// The same when there may be much more room: there has been no queue for a while, or the limit has
/// not yet been too high.
const FAR_OFF: (f64, Duration) = (2.0, Duration::from_millis(500));
/// The least that the limit drifts to, in packets a second.
const LEAST: f64 = 400.0;
/// The balance holds what this many seconds bring in.
const SAVING: f64 = 0.02;
/// A queue stands only if this many samples in a row have met it.
const SAMPLES: u32 = 3;

/// How one allowance behaves. Delays are in seconds.
pub(super) struct Policy {
    pub target: f64,
    /// A longer delay is a queue.
    pub threshold: f64,
    /// How long a queue must stand before there is a limit.
    pub patience: Duration,
    /// The part of recent spending that the limit starts from.
    pub start: f64,
    /// The packets a second that may be spent whatever the delay.
    pub floor: f64,
}

pub(super) struct Allowance {
    policy: Policy,
    /// When the present row of samples that met a queue began, and how many it has.
    row: (Time, u32),
    last_queued: Time,
    /// When no work last waited for room.
    last_easy: Time,
    /// When work last waited long, or the delay was over the target.
    last_needed: Time,
    doubt: Doubt,
    /// Under this limit the delay has passed the target while work waited.
    has_overshot: bool,
    /// In packets a second.
    limit: Option<f64>,
    /// The packets that may be spent now. The last piece of work may run it into debt.
    balance: f64,
    /// The packets spent in about the last second.
    spent: f64,
    updated: Time,
}

impl Allowance {
    pub fn new(policy: Policy) -> Self {
        Self {
            policy,
            row: (Time::ZERO, 0),
            last_queued: Time::ZERO,
            last_easy: Time::ZERO,
            last_needed: Time::ZERO,
            doubt: Doubt::default(),
            has_overshot: false,
            limit: None,
            balance: 0.0,
            spent: 0.0,
            updated: Time::ZERO,
        }
    }

    #[inline]
    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// Whether the last sample met a queue.
    #[inline]
    pub fn is_queue_seen(&self) -> bool {
        self.row.1 > 0
    }

    /// Whether every sample has met a queue for as long as the doubt asks, which may be no time.
    pub fn is_queue_believed(&self, now: Time) -> bool {
        self.queue_age(now) >= self.doubt.patience()
    }

    fn queue_age(&self, now: Time) -> Duration {
        (now - self.row.0) * u32::from(self.is_queue_seen())
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.limit.is_none() || self.balance >= 0.0
    }

    /// Takes one measurement. Jitter, a stall or one slow lane starts no limit, because a single
    /// quick answer ends the row, and those that a stall has held arrive together. Nor does a
    /// queue that `is_clearing` by itself.
    pub fn on_sample(&mut self, now: Time, delay: f64, is_clearing: bool, doubt: Doubt) {
        self.doubt = doubt;
        self.row = match self.row {
            _ if delay <= self.policy.threshold => (now, 0),
            (_, 0) => (now, 1),
            _ if is_clearing && !self.is_limited() => (now, 1),
            (since, count) => (since, count.saturating_add(1)),
        };
        let patience = self.policy.patience.max(doubt.patience());
        if self.row.1 >= SAMPLES && self.queue_age(now) >= patience {
            self.begin(now);
        }
    }

    /// Starts a limit, unless there is one.
    pub fn begin(&mut self, now: Time) {
        if self.limit.is_none() {
            self.age(now);
            self.begin_at(now, self.spent);
        }
    }

    /// The same for a caller who knows how many packets a second there is room for.
    pub fn begin_at(&mut self, now: Time, rate: f64) {
        if self.limit.is_none() {
            self.age(now);
            (self.limit, self.balance) = (Some(rate * self.policy.start), 0.0);
            (self.last_queued, self.last_needed, self.has_overshot) = (now, now, false);
        }
    }

    /// Lifts the limit, whether or not work waits.
    pub fn end(&mut self) {
        self.limit = None;
    }

    /// Call it every few milliseconds while there is a limit.
    pub fn step(&mut self, now: Time, delay: f64, is_work_waiting: bool) {
        let seconds = self.age(now).min(0.1);
        let is_believed = self.is_queue_believed(now);
        let Some(limit) = &mut self.limit else { return };
        let error = (1.0 - delay / self.policy.target).max(-1.0);
        if error < 0.5 {
            self.last_queued = now;
        }
        if is_work_waiting || error < 0.0 {
            self.has_overshot |= is_work_waiting && error < -0.5;
            let is_far_off =
                now - self.last_queued > FAR_OFF.1 || (!self.has_overshot && error > 0.0);
            let drift = if is_far_off { FAR_OFF.0 } else { DRIFT };
            *limit *= 1.0 + drift * error * seconds;
        }
        if !is_work_waiting || self.balance >= 0.0 {
            self.last_easy = now;
        }
        if now - self.last_easy >= HARDSHIP || (error < 0.0 && is_believed) {
            self.last_needed = now;
        }
        *limit = limit.max(LEAST);
        let rate = (*limit * (1.0 + error)).max(self.policy.floor);
        self.balance = (self.balance + rate * seconds).min(rate * SAVING);
        if now - self.last_needed > self.doubt.shorten(LINGER) {
            self.limit = None;
        }
    }

    #[inline]
    pub fn spend(&mut self, now: Time, packets: u32) {
        if self.limit.is_none() {
            self.age(now);
        }
        self.balance -= f64::from(packets);
        self.spent += f64::from(packets);
    }

    /// Lets `spent` decay, and returns the seconds since it last did.
    fn age(&mut self, now: Time) -> f64 {
        let seconds = (now - std::mem::replace(&mut self.updated, now)).as_secs_f64();
        self.spent /= 1.0 + seconds;
        seconds
    }
}
