//! Tells a worker that has more to do than it can from one that was only kept from running.
//!
//! Both find that their datagrams have waited. But a worker with room to spare gains on its queue
//! whenever it runs, and soon has nothing to do. See `journal/stalls.md`.

use std::time::Duration;

use homing_quic::Time;

/// After this many periods in a row with a rest in each, the worker is no longer past its capacity.
const RESTFUL_PERIODS: u8 = 12;
/// A queue that shrinks by this part of the time that passes will clear by itself.
const GAIN_DIVISOR: u32 = 10;

#[derive(Default)]
pub(super) struct Strain {
    period: Duration,
    losing_periods: u8,
    period_began: Time,
    first_wait: Duration,
    /// When the present stretch of work began. It is `None` during a rest.
    working_since: Option<Time>,
    queue: Duration,
    losing: u8,
    restful: u8,
    is_strained: bool,
}

impl Strain {
    /// After so many periods in a row with no rest and no gain, the worker is past its capacity. A
    /// stall of any length falls within one period, since a period ends only when the worker runs.
    pub fn after(losing_periods: u8, period: Duration) -> Self {
        Self {
            period,
            losing_periods,
            ..Self::default()
        }
    }

    /// Whether the worker has lately had more to do than it could.
    pub fn is_strained(&self) -> bool {
        self.is_strained
    }

    /// How much of the last wait was a queue: what the worker's load has caused, and less load would mend.
    pub fn queue(&self) -> Duration {
        self.queue * u32::from(self.is_strained)
    }

    /// The worker has had time to spare.
    pub fn on_rest(&mut self) {
        self.working_since = None;
    }

    /// The worker begins a turn whose datagrams have waited for `wait`.
    pub fn on_turn(&mut self, now: Time, wait: Duration) {
        let working_since = *self.working_since.get_or_insert(now);
        self.queue = wait.min(now - working_since);
        let lasted = now - self.period_began;
        if lasted >= self.period {
            let has_rested = working_since > self.period_began;
            let is_losing = !has_rested && wait + lasted / GAIN_DIVISOR > self.first_wait;
            self.losing = self.losing.saturating_add(1) * u8::from(is_losing);
            self.restful = self.restful.saturating_add(1) * u8::from(has_rested);
            self.is_strained |= self.losing >= self.losing_periods;
            self.is_strained &= self.restful < RESTFUL_PERIODS;
            (self.period_began, self.first_wait) = (now, wait);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The queue that a worker reports in each millisecond. It can serve 100 datagrams in one, in
    /// those in which it `runs`.
    fn queues(offered: impl Fn(u32) -> usize, runs: impl Fn(u32) -> bool) -> Vec<Duration> {
        let (mut strain, mut socket) = (Strain::after(4, 40 * MS), VecDeque::new());
        let step = |ms| {
            let now = Time::ZERO + MS * ms;
            socket.extend(std::iter::repeat_n(now, offered(ms)));
            if !runs(ms) {
                return Duration::ZERO;
            }
            let first = socket.drain(..socket.len().min(100)).next();
            let wait = now - first.unwrap_or(now);
            if socket.is_empty() {
                strain.on_rest();
            }
            strain.on_turn(now, wait);
            strain.queue()
        };
        (0..10_000).map(step).collect()
    }

    #[test]
    fn stalls_and_bursts_that_clear_by_themselves_are_no_queue() {
        for (stall, every) in [(9, 10), (50, 60), (90, 100), (200, 400), (500, 2000)] {
            let load = 80 * (every - stall) / every;
            let seen = queues(|_| load as usize, |ms| ms % every >= stall);
            assert!(seen.iter().all(Duration::is_zero), "{stall} of {every} ms");
        }
        let bursts = |ms| if ms % 1000 < 20 { 600 } else { 40 };
        assert!(queues(bursts, |_| true).iter().all(Duration::is_zero));
    }

    #[test]
    fn a_load_past_capacity_is_a_queue_until_it_has_been_served() {
        for (stall, every) in [(0, 10), (9, 10), (80, 100)] {
            let capacity = (100 * (every - stall) / every) as usize;
            let offered = |ms| capacity * if ms < 2000 { 15 } else { 2 } / 10;
            let seen = queues(offered, |ms| ms % every >= stall);
            assert!(seen[..600].iter().any(|&it| it > 30 * MS), "{stall} ms");
            assert!(seen[5000..].iter().all(Duration::is_zero), "{stall} ms");
        }
    }
}
