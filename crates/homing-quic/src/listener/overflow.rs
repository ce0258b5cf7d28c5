//! Tells that the links to a worker are swamped: they lose many of its probes behind a queue, or hold most for long.
//!
//! The [gauge](super::gauge) aims at milliseconds, so it discounts jitter and large datagrams, and doubts a delay
//! that leaps. A rush of handshakes on crowded machines has all three excuses, and can pass for a short queue.
//! This is the backstop, and it accepts none.
//! See `journal/two-million-with-the-governor.md`.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// Behind such a delay phones repeat what they have sent, and balancers doubt their workers.
const LATE: Duration = Duration::from_millis(300);
/// A loss behind a shorter queue is taken for a bad link's, which less traffic would not mend.
const OVERFLOWING: Duration = Duration::from_millis(20);
/// The answers that count are at most this old, and at most this many.
const RECENT: (Duration, usize) = (Duration::from_secs(1), 256);
/// The links are swamped if half of those are late. One that follows a loss counts for so many late ones.
const LOSS: usize = 4;
/// The bad answers must be so many, and have come over so long. Those that a stall has held come together.
const STANDS: (usize, Duration) = (4, Duration::from_millis(200));
/// They must be spread over this many lanes, or over most. One bad link must not hold back the others' phones.
const LANES: usize = 4;
/// The uploads that are under way have ended after this long, so trouble that outlasts it is not theirs.
const OUTLASTS_UPLOADS: Duration = Duration::from_millis(500);
/// New clients stay paced for this long afterwards, since it is the pace that has ended the trouble.
const LINGER: Duration = Duration::from_secs(3);
/// One new client is let in for so many bytes that the links carry, which gives handshakes about a fifth.
const BYTES_A_NEWCOMER: f64 = 40_000.0;
const LONGEST_GAP: Duration = Duration::from_millis(100);

struct Answer {
    came: Time,
    lane: u16,
    delay: Duration,
    /// How many late answers it counts for.
    weight: usize,
}

#[derive(Default)]
pub(super) struct Overflow {
    answers: VecDeque<Answer>,
    weight: usize,
    /// When the present trouble was first seen, and last.
    seen: Option<(Time, Time)>,
    /// Until when new clients are paced, and how far apart.
    pace: (Time, Duration),
}

impl Overflow {
    /// A probe is back by `lane`, while the links carry `rate` bytes a second. It `follows_loss` if
    /// the one before it was lost. This says whether it shows the links to be swamped.
    pub fn on_answer(
        &mut self,
        now: Time,
        lane: u16,
        (delay, follows_loss): (Duration, bool),
        rate: f64,
    ) -> bool {
        let weight = usize::from(delay >= LATE)
            .max(LOSS * usize::from(follows_loss && delay >= OVERFLOWING));
        self.weight += weight;
        self.answers.push_back(Answer {
            came: now,
            lane,
            delay,
            weight,
        });
        while self.answers.len() > RECENT.1 || now - self.answers[0].came > RECENT.0 {
            self.weight -= self.answers.pop_front().map_or(0, |it| it.weight);
        }
        if 2 * self.weight < self.answers.len() {
            self.seen = None;
        } else if weight > 0 && self.is_widespread(now) {
            let began = self.seen.filter(|_| self.is_on(now)).map_or(now, |it| it.0);
            let gap = (BYTES_A_NEWCOMER / rate).min(LONGEST_GAP.as_secs_f64());
            self.seen = Some((began, now));
            // Only a probe that left after the trouble showed can tell a queue from the backlog of a stall.
            if follows_loss || now - began >= delay {
                self.pace = (now + LINGER, Duration::from_secs_f64(gap));
            }
            return true;
        }
        false
    }

    pub fn is_on(&self, now: Time) -> bool {
        self.seen.is_some_and(|(_, last)| now - last <= RECENT.0)
    }

    /// Whether the links have stayed swamped without uploads.
    pub fn has_lasted(&self) -> bool {
        (self.seen).is_some_and(|(first, last)| last - first >= OUTLASTS_UPLOADS)
    }

    /// How far apart new clients are to come, if the links have lately been swamped.
    pub fn newcomers_gap(&self, now: Time) -> Option<Duration> {
        (now < self.pace.0).then_some(self.pace.1)
    }

    pub fn median_delay(&self) -> Duration {
        let mut delays = Vec::from_iter(self.answers.iter().map(|it| it.delay));
        delays.sort_unstable();
        delays.get(delays.len() / 2).copied().unwrap_or_default()
    }

    fn is_widespread(&self, now: Time) -> bool {
        let bad = self.answers.iter().filter(|it| it.weight > 0);
        let first = bad.clone().next().map_or(now, |it| it.came);
        now - first >= STANDS.1
            && bad.clone().count() >= STANDS.0
            && lanes(bad) >= LANES.min(lanes(self.answers.iter()) / 2 + 1)
    }
}

fn lanes<'a>(answers: impl Iterator<Item = &'a Answer>) -> usize {
    let mut lanes = Vec::from_iter(answers.map(|it| it.lane));
    lanes.sort_unstable();
    lanes.dedup();
    lanes.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Three seconds of answers, 10 ms apart and from each lane in turn. `sample` takes the milliseconds and the lane.
    fn play(lanes: u16, sample: impl Fn(u32, u16) -> (u32, bool)) -> (Overflow, bool) {
        let (mut overflow, mut was_swamped) = (Overflow::default(), false);
        for number in 0..300 {
            let (ms, lane) = (10 * u32::from(number), number % lanes);
            let (delay, follows_loss) = sample(ms, lane);
            was_swamped |=
                overflow.on_answer(Time::ZERO + MS * ms, lane, (MS * delay, follows_loss), 1e7);
        }
        (overflow, was_swamped)
    }

    #[test]
    fn long_or_lossy_queues_pace_new_clients_until_they_are_long_gone() {
        let end = Time::ZERO + 3000 * MS;
        for lanes in [1, 2, 53] {
            let lossy = play(lanes, |ms, _| (20, ms % 50 == 0));
            for (overflow, _) in [play(lanes, |_, _| (400, false)), lossy] {
                assert!(overflow.is_on(end) && overflow.has_lasted());
                assert_eq!(overflow.newcomers_gap(end), Some(4 * MS));
                let later = end + LINGER;
                assert!(!overflow.is_on(later) && overflow.newcomers_gap(later).is_none());
            }
        }
    }

    #[test]
    fn a_few_bad_lanes_and_rare_losses_swamp_nothing() {
        for (lanes, apart) in [(2, 2), (3, 3), (6, 2), (53, 11)] {
            let sample = |_, lane: u16| match lane.is_multiple_of(apart) {
                true => (900, true),
                false => (1, false),
            };
            assert!(!play(lanes, sample).1, "{lanes} lanes");
        }
        assert!(!play(8, |ms, _| (10, ms % 30 == 0)).1);
        assert!(!play(8, |ms, _| (100, ms % 170 == 0)).1);
    }

    #[test]
    fn the_answers_that_a_stall_has_held_swamp_nothing() {
        let mut overflow = Overflow::default();
        for number in 0..200 {
            let (now, delay) = (Time::ZERO + MS * number / 2, MS * (2000 - 9 * number));
            assert!(!overflow.on_answer(now, number as u16 % 8, (delay, false), 1e7));
        }
    }
}
