//! How long an update may wait, and how much of the ledger updates may use. It does no I/O.
//!
//! Each part of the ledger has a few places for updates' requests. Only timely answers add to them, and late ones take
//! them away. So however many backends ask, the ledger's queue stays short for leases, receipts and mailboxes. The other
//! requests wait here, where each ends in time for its dispatcher to hear of that, and has cost the ledger nothing.

use std::collections::VecDeque;
use std::time::Duration;

use homing_ledger::Part;

use crate::message::Push;

/// An update's deadlines, which count all that it has waited on any backend. By the first it goes to a phone, and by the
/// second a phone has read it. By the third it is committed, so that with a roll call its answer takes under 10 s.
const BEGIN_BY: Duration = Duration::from_secs(3);
pub const READ_BY: Duration = Duration::from_secs(5);
const COMMIT_BY: Duration = Duration::from_millis(7500);
/// The least time that the ledger is given for anything. An update goes on without a ledger that is silent for so long.
const LEDGER_TIME: Duration = Duration::from_secs(1);
/// A longer wait, beyond a few of the quickest round trips, is a queue that stands.
const TIMELY: Duration = Duration::from_millis(250);

/// The fewest places, those of a new backend, and the most.
const PLACES: [f32; 3] = [8.0, 64.0, 512.0];
/// The most that may wait for one part of the ledger.
pub const MAX_WAITING_BYTES: usize = 32 << 20;

/// What an update needs of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    Check,
    Keep,
    Retire,
}

/// For how long an update may wait for the ledger before it goes to a phone.
pub fn time_to_begin(push: &Push) -> Duration {
    (BEGIN_BY.saturating_sub(push.journey.waited)).max(LEDGER_TIME)
}

impl Errand {
    /// How long the ledger has for it, from its turn.
    pub fn time_left(self, push: &Push) -> Duration {
        match self {
            Self::Check | Self::Retire => LEDGER_TIME,
            Self::Keep => COMMIT_BY.saturating_sub(push.journey.waited),
        }
    }

    fn time_to_wait(self, push: &Push) -> Duration {
        match self {
            Self::Check => time_to_begin(push),
            Self::Keep => self.time_left(push).saturating_sub(LEDGER_TIME),
            Self::Retire => LEDGER_TIME,
        }
    }
}

/// How a request's wait has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// It has a place, until [`Budget::answered`].
    Come,
    /// The ledger answers, but has had no time for it.
    Missed,
    /// The ledger answers nothing.
    Hopeless,
}

pub struct Budget(Vec<Share>);

/// Of one part of the ledger.
struct Share {
    places: f32,
    /// When each request that has a place got it. The ledger answers them in about this order.
    asked_at: VecDeque<Duration>,
    quickest: Duration,
    answered_at: Duration,
    /// Those that phones have read, which go first since the most has been spent on them, and the others.
    lines: [VecDeque<Waiting>; 2],
    bytes: usize,
}

struct Waiting {
    errand: Errand,
    push: Push,
    came_at: Duration,
    expires: Duration,
}

impl Budget {
    pub fn new(parts: usize) -> Self {
        let share = |_| Share {
            places: PLACES[1],
            asked_at: VecDeque::new(),
            quickest: LEDGER_TIME,
            answered_at: Duration::ZERO,
            lines: Default::default(),
            bytes: 0,
        };
        Self((0..parts).map(share).collect())
    }

    /// Gives the update back if too much waits already.
    pub fn ask(&mut self, now: Duration, errand: Errand, push: Push) -> Option<Push> {
        let share = self.share(&push);
        if share.bytes > MAX_WAITING_BYTES {
            return Some(push);
        }
        share.bytes += push.weight();
        share.lines[usize::from(errand != Errand::Retire)].push_back(Waiting {
            errand,
            came_at: now,
            expires: now + errand.time_to_wait(&push),
            push,
        });
        None
    }

    /// The next request that a free place has been offered to.
    pub fn next(&mut self, now: Duration) -> Option<(Turn, Errand, Push)> {
        self.0.iter_mut().find_map(|share| {
            if share.asked_at.len() >= share.places as usize {
                return None;
            }
            // To serve a standing queue in order would make every answer too late for its dispatcher.
            let line = share.lines.iter_mut().find(|it| !it.is_empty())?;
            let waiting = match now > line[0].came_at + TIMELY {
                true => line.pop_back()?,
                false => line.pop_front()?,
            };
            let turn = share.lateness(now, &waiting).unwrap_or(Turn::Come);
            share.asked_at.extend((turn == Turn::Come).then_some(now));
            Some(share.end_wait(now, turn, waiting))
        })
    }

    /// Takes out the requests that can wait no longer.
    pub fn expire(&mut self, now: Duration) -> Vec<(Turn, Errand, Push)> {
        let mut late = Vec::new();
        for (share, line) in (0..self.0.len()).flat_map(|it| [(it, 0), (it, 1)]) {
            let share = &mut self.0[share];
            if (share.lines[line].iter()).all(|it| share.lateness(now, it).is_none()) {
                continue;
            }
            for waiting in std::mem::take(&mut share.lines[line]) {
                match share.lateness(now, &waiting) {
                    Some(turn) => late.push(share.end_wait(now, turn, waiting)),
                    None => share.lines[line].push_back(waiting),
                }
            }
        }
        late
    }

    /// Frees the place of a request that the ledger has answered, or has failed to.
    pub fn answered(&mut self, now: Duration, push: &mut Push, has_answer: bool) {
        let share = self.share(push);
        let is_used = 2 * share.asked_at.len() >= share.places as usize;
        let took = now - share.asked_at.pop_front().unwrap_or(now);
        push.journey.waited = push.journey.waited.saturating_add(took);
        if has_answer {
            (share.quickest, share.answered_at) = (share.quickest.min(took), now);
        }
        // A round of timely answers doubles the places, and a round of late ones halves them.
        let change = match has_answer && took <= TIMELY + 3 * share.quickest {
            true => f32::from(is_used || share.places < PLACES[1]),
            false => -0.5,
        };
        share.places = (share.places + change).clamp(PLACES[0], PLACES[2]);
    }

    fn share(&mut self, push: &Push) -> &mut Share {
        let part = Part::of_driver(&push.driver, self.0.len());
        &mut self.0[part.index]
    }
}

impl Share {
    fn lateness(&self, now: Duration, waiting: &Waiting) -> Option<Turn> {
        let is_silent = now >= self.answered_at + LEDGER_TIME;
        let goes_on = waiting.errand == Errand::Check && now >= waiting.came_at + LEDGER_TIME;
        match now > waiting.expires {
            is_late if is_silent && (is_late || goes_on) => Some(Turn::Hopeless),
            is_late => is_late.then_some(Turn::Missed),
        }
    }

    fn end_wait(&mut self, now: Duration, turn: Turn, waiting: Waiting) -> (Turn, Errand, Push) {
        let mut push = waiting.push;
        self.bytes -= push.weight();
        push.journey.waited = push.journey.waited.saturating_add(now - waiting.came_at);
        (turn, waiting.errand, push)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Backends share a ledger that answers so many requests each millisecond, after a round trip, and they offer it
    /// `load` times that. Gives its longest queue at the end, and the share of its capacity that was answered within 2 s.
    fn share_a_ledger(backends: usize, each_ms: usize, trip: Duration, load: f64) -> (usize, f64) {
        let mut budgets = Vec::from_iter((0..backends).map(|_| Budget::new(1)));
        let (mut dice, mut queue) = (fastrand::Rng::with_seed(1), VecDeque::new());
        let (mut open, mut longest, mut timely) = (0, 0, 0);
        for ms in 0..32_000 {
            let now = MS * ms;
            let offered = if ms < 20_000 {
                (each_ms as f64 * load) as usize
            } else {
                0
            };
            let mut asked = Vec::from_iter((0..offered).map(|_| dice.usize(..backends)));
            for &backend in &asked {
                assert!(
                    budgets[backend]
                        .ask(now, Errand::Keep, Push::default())
                        .is_none()
                );
                open += 1;
            }
            for _ in 0..each_ms {
                let due = queue.pop_front_if(|it: &mut (Duration, usize, Push)| it.0 <= now);
                if let Some((_, backend, mut push)) = due {
                    budgets[backend].answered(now, &mut push, true);
                    assert!(push.journey.waited <= COMMIT_BY);
                    timely += usize::from(
                        (10_000..20_000).contains(&ms) && push.journey.waited < 2000 * MS,
                    );
                    asked.push(backend);
                    open -= 1;
                }
            }
            for backend in asked {
                while let Some((turn, _, push)) = budgets[backend].next(now) {
                    match turn {
                        Turn::Come => queue.push_back((now + trip, backend, push)),
                        _ => open -= 1,
                    }
                }
            }
            if ms % 100 == 0 {
                open -= budgets
                    .iter_mut()
                    .map(|it| it.expire(now).len())
                    .sum::<usize>();
            }
            longest = longest.max(queue.len() * usize::from(ms >= 10_000));
            assert!(now < 20_000 * MS + COMMIT_BY || open == 0);
        }
        assert!(budgets.iter().all(|it| it.0[0].bytes == 0));
        (longest, timely as f64 / (each_ms * 10_000) as f64)
    }

    #[test]
    fn at_four_times_its_capacity_a_ledger_works_in_time_behind_a_short_queue() {
        for backends in [1, 40] {
            let (longest, timely) = share_a_ledger(backends, 1, 2 * MS, 4.0);
            assert!(
                longest < 1000 && timely >= 0.9,
                "{backends}: {longest}, {timely}"
            );
        }
    }

    #[test]
    fn a_far_ledger_is_not_taken_for_a_busy_one() {
        assert!(share_a_ledger(1, 1, 400 * MS, 1.0).1 >= 0.99);
    }

    #[test]
    fn an_update_goes_unchecked_only_past_a_ledger_that_answers_nothing() {
        for (has_answers, end) in [(true, (Turn::Missed, 31)), (false, (Turn::Hopeless, 10))] {
            let (mut budget, start) = (Budget::new(1), 5000 * MS);
            budget.ask(start, Errand::Check, Push::default());
            let ended = (1..100).find_map(|tenths| {
                let now = start + 100 * MS * tenths;
                budget.answered(now, &mut Push::default(), has_answers);
                Some((budget.expire(now).pop()?.0, tenths))
            });
            assert_eq!(ended, Some(end));
        }
    }
}
