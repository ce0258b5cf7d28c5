//! Tells the queue on a link from the length of its way, by the round trips of probes.
//!
//! The way is as long as the least of recent round trips, and the rest is queue. But a way can grow, as
//! after a reroute. A queue grows, drains or overflows, all the more once work is held back. So a delay
//! that does none of these is the way's new length. See `journal/a-longer-way.md`.

use std::collections::VecDeque;
use std::time::Duration;

use homing_quic::Time;

/// The least round trip is that of the last one or two such periods. It must outlast an overload.
const PERIOD: Duration = Duration::from_secs(60);
/// A shorter delay holds nothing back, and no way grows by more than the longer.
const GROWTHS: std::ops::Range<Duration> = Duration::from_millis(5)..Duration::from_millis(500);
/// A delay is level if the least round trips of this many stretches in a row agree. Jitter hardly moves those.
const STRETCHES: usize = 3;
/// A stretch has at least this many answers, and lasts at least this long.
const STRETCH: (u8, Duration) = (3, Duration::from_millis(250));
/// They agree within this part of the delay, or within this much.
const LEVEL: (u32, Duration) = (16, Duration::from_millis(6));
/// A queue overflows if this many of the last 64 answers have followed a loss. A way that merely
/// loses 1% in each direction seldom has so many.
const OVERFLOWS: u32 = 6;
/// A full queue is level too, and loses ever less as phones slow down. So a delay that has come with this
/// many losses stays a queue, until so many answers in a row have met none.
const PROVEN: u8 = 3;
const CALM: u8 = 32;
/// A new delay earns this many further probes, so that it is judged in a second or two however idle the link is.
const CHECKS: u8 = 20;
/// Older probes count as lost.
const MOST_AWAITED: usize = 32;

#[derive(Clone, Default)]
pub(super) struct Way {
    /// The least round trips of the last period and of this one.
    least: [Duration; 2],
    period_ends: Time,
    /// The length that it has grown to, or zero.
    grown: Duration,
    /// When each unanswered probe left, and whether it is a check.
    awaited: VecDeque<(Time, bool)>,
    /// A bit for each recent answer, which is set if the probe before it was lost.
    losses: u64,
    /// The losses beside a delay since the link was last calm, and the answers in a row that have met none.
    overflowed: u8,
    calm: u8,
    /// Those since the last answer that met no delay or followed a loss. The last is unfinished.
    stretches: VecDeque<Stretch>,
    /// The least round trip of this delay, once its first stretch is over. A way grows by a leap, though
    /// perhaps in one direction at a time, so a delay that has crept up since is a queue.
    leapt_to: Option<Duration>,
    /// The checks that have been sent since the last answer that met no delay.
    checks: u8,
}

#[derive(Clone, Copy)]
struct Stretch {
    began: Time,
    answers: u8,
    least: Duration,
    most: Duration,
}

/// What an answer shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    Queue(Duration),
    /// What had passed for a queue is the way's new length.
    HasGrown,
    /// It is a replay or a check. Checks go only to delayed links, so they would give those too much weight.
    Nothing,
}

impl Way {
    pub fn is_known(&self, now: Time) -> bool {
        self.period_ends != Time::ZERO && now < self.period_ends + PERIOD
    }

    pub fn wants_check(&self) -> bool {
        !self.stretches.is_empty() && self.checks < CHECKS
    }

    /// Whether the probe before the last answer was lost.
    pub fn follows_loss(&self) -> bool {
        self.losses & 1 == 1
    }

    pub fn on_probe(&mut self, now: Time, is_check: bool) {
        if let Some((_, was_check)) = self.awaited.back_mut().filter(|it| it.0 == now) {
            return *was_check &= is_check;
        }
        self.checks += u8::from(is_check);
        if self.awaited.len() == MOST_AWAITED {
            self.awaited.remove(1);
        }
        self.awaited.push_back((now, is_check));
    }

    /// The probe that was `sent` then is back, after at most `own_wait` in the worker's own socket. A balancer
    /// that `sheds` keeps its queue level by that means.
    pub fn on_answer(&mut self, now: Time, sent: Time, own_wait: Duration, sheds: bool) -> Finding {
        let Some(last) = self
            .awaited
            .partition_point(|it| it.0 <= sent)
            .checked_sub(1)
        else {
            return Finding::Nothing;
        };
        let (round_trip, follows_loss) = (now - sent, last > 0);
        let is_check = self.awaited[last] == (sent, true);
        self.awaited.drain(..=last);
        self.losses = self.losses << 1 | u64::from(follows_loss);
        let overflows = self.losses.count_ones() >= OVERFLOWS;
        let length = self.length(now, round_trip, overflows);
        let delay = (round_trip - length).saturating_sub(own_wait);
        if delay < GROWTHS.start {
            (self.checks, self.calm) = (0, self.calm.saturating_add(1));
            self.leapt_to = None;
            self.overflowed *= u8::from(self.calm < CALM);
        } else {
            (self.calm, self.overflowed) = (0, self.overflowed.saturating_add(follows_loss.into()));
        }
        let is_queue = overflows || sheds || self.overflowed >= PROVEN;
        if !GROWTHS.contains(&delay) || follows_loss || is_queue {
            self.stretches.clear();
        } else if let Some(level) = self.level(now, round_trip, length) {
            self.stretches.clear();
            (self.grown, self.leapt_to) = (level, None);
            return Finding::HasGrown;
        }
        match is_check {
            true => Finding::Nothing,
            false => Finding::Queue(delay),
        }
    }

    /// A growth that was a queue after all is taken back when that drains or overflows.
    fn length(&mut self, now: Time, round_trip: Duration, overflows: bool) -> Duration {
        if !self.is_known(now) {
            (self.least, self.period_ends) = ([round_trip; 2], now + PERIOD);
        } else if now >= self.period_ends {
            (self.least, self.period_ends) = ([self.least[1], round_trip], now + PERIOD);
        }
        self.least[1] = self.least[1].min(round_trip);
        self.grown = match overflows {
            true => Duration::ZERO,
            false => self.grown.min(round_trip),
        };
        self.least[0].min(self.least[1]).max(self.grown)
    }

    /// Adds an answer to the stretches, and gives the round trip at which they are level, if they are.
    fn level(&mut self, now: Time, round_trip: Duration, length: Duration) -> Option<Duration> {
        self.leapt_to = self.leapt_to.map(|it| it.min(round_trip));
        let is_over = |it: &Stretch| it.answers >= STRETCH.0 && now - it.began >= STRETCH.1;
        if let Some(open) = self.stretches.back_mut().filter(|it| !is_over(it)) {
            open.answers = open.answers.saturating_add(1);
            (open.least, open.most) = (open.least.min(round_trip), open.most.max(round_trip));
            return None;
        }
        if !self.stretches.is_empty() {
            self.leapt_to.get_or_insert(round_trip);
        }
        let leapt_to = self.leapt_to.unwrap_or(round_trip);
        let leasts = self.stretches.iter().map(|it| it.least);
        let level = (leasts.clone().min().zip(leasts.max())).filter(|&(low, high)| {
            let growth = low.saturating_sub(length);
            let slack = (growth / LEVEL.0).min(LEVEL.1);
            // Jitter can make a slow creep look level for a moment, but not all of its answers.
            let is_clear = self.stretches.iter().all(|it| it.most - low <= growth / 2);
            self.stretches.len() == STRETCHES && high - low.min(leapt_to) <= slack && is_clear
        });
        if self.stretches.len() == STRETCHES {
            self.stretches.pop_front();
        }
        self.stretches.push_back(Stretch {
            began: now,
            answers: 1,
            least: round_trip,
            most: round_trip,
        });
        level.map(|(low, _)| low.min(round_trip))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The queue that each answer shows, for a probe every 100 ms. The first takes 1 ms, and the
    /// others take `extra` microseconds more, or are lost.
    fn queues(sheds: bool, mut extra: impl FnMut(u32) -> Option<u32>) -> Vec<Duration> {
        let (mut way, mut queues) = (Way::default(), Vec::new());
        for step in 0..300 {
            let sent = Time::ZERO + 100 * MS * (step + 1);
            way.on_probe(sent, false);
            if let Some(extra) = if step == 0 { Some(0) } else { extra(step) } {
                let now = sent + MS + MS * extra / 1000;
                if let Finding::Queue(it) = way.on_answer(now, sent, Duration::ZERO, sheds) {
                    queues.push(it);
                }
                assert_eq!(way.on_answer(now, sent, MS, sheds), Finding::Nothing);
            }
        }
        queues
    }

    #[test]
    fn a_longer_way_soon_shows_no_queue_and_a_queue_on_it_still_shows() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let growth = random.u32(6_000..90_000);
            let queues = queues(false, |step| {
                let queue = 500 * step.saturating_sub(200);
                Some(growth + random.u32(..=growth / 16) + queue)
            });
            assert!(queues[20..190].iter().all(|it| *it < 6 * MS), "{seed}");
            assert!(queues[290] > 40 * MS, "{seed}");
        }
    }

    #[test]
    fn a_queue_that_grows_drains_overflows_or_is_shed_stays_a_queue() {
        let stands = |queues: Vec<Duration>| queues[50..].iter().all(|it| *it >= 20 * MS);
        assert!(stands(queues(false, |step| Some(20_000 + 1000 * step))));
        assert!(stands(queues(false, |step| Some(320_000 - 1000 * step))));
        assert!(stands(queues(true, |_| Some(20_000))));
        let easing = |step| (step > 30 || step % 2 > 0).then_some(20_000);
        assert!(stands(queues(false, easing)));
        for every in 2..=10 {
            let overflowing = |step| (step % every > 0).then_some(20_000);
            assert!(stands(queues(false, overflowing)), "{every}");
        }
    }

    #[test]
    fn a_level_queue_that_drains_once_is_seen_whole_again() {
        let queues = queues(false, |step| Some(if step == 100 { 0 } else { 30_000 }));
        assert_eq!(queues[98..101], [Duration::ZERO, Duration::ZERO, 30 * MS]);
    }
}
