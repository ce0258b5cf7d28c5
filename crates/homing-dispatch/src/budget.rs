//! How long an update may wait, and how much of the ledger and of full workers updates may use. It does no I/O.
//!
//! Each part of the ledger has a few places for updates' requests. Only timely answers add to them, and late ones take
//! them away. So however many backends ask, the ledger's queue stays short for leases, receipts and mailboxes. The other
//! requests wait here, where each ends in time for its dispatcher to hear of that, and has cost the ledger nothing.
//!
//! To commit an update that a full worker has held back is a *rescue*. That worker must then send it again, and can no
//! longer shed it. So only updates that phones have read in time pay for rescues. `journal/a-budget-for-failures.md` has
//! the figures.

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
/// A line stands once its oldest has waited for so long.
const STANDING: Duration = Duration::from_millis(250);
/// An answer that takes only so much longer than the quickest has met no queue.
const PROMPT: Duration = Duration::from_millis(125);
/// One that takes longer than this is late, unless the quickest are slow too.
const TIMELY: Duration = Duration::from_millis(500);
/// No answer that takes longer is timely, since a renewal has only 3 s.
const NEVER_TIMELY: Duration = Duration::from_secs(2);

/// The fewest places, those of a new backend, and the most.
const PLACES: [f32; 3] = [8.0, 64.0, 512.0];
/// What a late answer does to them.
const LATE: f32 = -0.5;
const RESCUES_PER_READ: f32 = 0.1;
const MAX_RESCUES: f32 = 500.0;
/// A backend has fallen behind if most of its updates take longer to be read.
const LATE_READ: Duration = Duration::from_millis(1500);
/// It then limits its updates, but never to fewer than this, until it has refused none for so long.
const FEWEST_AWAITED: usize = 128;
const LIMIT_LASTS: Duration = Duration::from_secs(5);
/// A refusal speaks for the updates that follow it within this time.
const SHUT_LASTS: Duration = Duration::from_secs(1);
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

pub struct Budget {
    shares: Vec<Share>,
    /// How many more updates may be committed because a full worker has held them back.
    rescues: f32,
}

/// Of one part of the ledger.
struct Share {
    places: f32,
    /// When each request that has a place got it. The ledger answers them in about this order.
    asked_at: VecDeque<Duration>,
    quickest: Duration,
    /// A wait that the fewest places did not shorten, while answers take at least half as long.
    own_wait: Duration,
    /// When it last had more than the fewest places.
    had_more_at: Duration,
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
            own_wait: Duration::ZERO,
            had_more_at: Duration::ZERO,
            answered_at: Duration::ZERO,
            lines: Default::default(),
            bytes: 0,
        };
        Self {
            shares: (0..parts).map(share).collect(),
            rescues: MAX_RESCUES,
        }
    }

    /// Takes an update that a phone has read at once.
    pub fn note_read(&mut self, push: &Push) {
        if push.journey.waited < BEGIN_BY {
            self.rescues = (self.rescues + RESCUES_PER_READ).min(MAX_RESCUES);
        }
    }

    /// Says whether an update that a full worker has held back may be committed.
    pub fn pay_for_rescue(&mut self) -> bool {
        let can_pay = self.rescues >= 1.0;
        self.rescues -= f32::from(can_pay);
        can_pay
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
        self.shares.iter_mut().find_map(|share| {
            if share.asked_at.len() >= share.places as usize {
                return None;
            }
            // To serve a standing queue in order would make every answer too late for its dispatcher.
            let line = share.lines.iter_mut().find(|it| !it.is_empty())?;
            let waiting = match now > line[0].came_at + STANDING {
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
        for (share, line) in (0..self.shares.len()).flat_map(|it| [(it, 0), (it, 1)]) {
            let share = &mut self.shares[share];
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
        let change = match has_answer {
            true => share.judge(now, took),
            false => LATE,
        };
        let may_grow = is_used || share.places < PLACES[1];
        let change = if may_grow { change } else { change.min(0.0) };
        share.places = (share.places + change).clamp(PLACES[0], PLACES[2]);
    }

    fn share(&mut self, push: &Push) -> &mut Share {
        let part = Part::of_driver(&push.driver, self.shares.len());
        &mut self.shares[part.index]
    }
}

impl Share {
    /// How many places an answer earns. A round of prompt ones doubles them, and a round of late ones halves them.
    fn judge(&mut self, now: Duration, took: Duration) -> f32 {
        (self.quickest, self.answered_at) = (self.quickest.min(took), now);
        self.own_wait = self.own_wait.min(2 * took);
        if self.places > PLACES[0] {
            self.had_more_at = now;
        } else if now > self.had_more_at + NEVER_TIMELY + took {
            // A wait that seconds with the fewest places have not shortened is no queue of updates.
            self.own_wait = took;
        }
        // A request may wait for the round trip before its own.
        let longest = (2 * self.quickest).max(self.own_wait + PROMPT) + PROMPT;
        if took > longest.clamp(TIMELY, NEVER_TIMELY) {
            LATE
        } else if took > self.quickest.max(self.own_wait) + PROMPT {
            0.25
        } else {
            1.0
        }
    }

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

/// How many updates may await their phones on full workers, once those have fallen behind.
///
/// Each further one would only be read after its deadline, and make the others as late. A burst is let in whole, and so are
/// updates for phones that never answer.
#[derive(Default)]
pub struct Intake {
    second: u64,
    /// In that second and the one before, the updates that were read in time and those that were read late.
    reads: [[usize; 2]; 2],
    is_limited_until: Duration,
    is_shut_until: Duration,
}

impl Intake {
    /// Takes an update that a phone has read, so long after it was sent.
    pub fn note_read(&mut self, now: Duration, took: Duration) {
        self.advance(now);
        self.reads[0][usize::from(took > LATE_READ)] += 1;
        let [timely, late] = self.reads[0];
        if late > timely.max(FEWEST_AWAITED) {
            self.is_limited_until = now + LIMIT_LASTS;
        }
    }

    /// Whether to refuse one more, beside so many that are `awaited`. `is_full` asks its worker.
    pub fn refuses(
        &mut self,
        now: Duration,
        awaited: usize,
        is_full: impl FnOnce() -> bool,
    ) -> bool {
        if now >= self.is_limited_until {
            return false;
        }
        self.advance(now);
        let refuses = awaited >= self.limit() && is_full();
        if refuses {
            (self.is_limited_until, self.is_shut_until) = (now + LIMIT_LASTS, now + SHUT_LASTS);
        }
        refuses
    }

    /// Whether one more would probably be refused, so that what can wait for credit should.
    pub fn is_shut(&self, now: Duration, awaited: usize) -> bool {
        now < self.is_shut_until && awaited >= self.limit()
    }

    fn limit(&self) -> usize {
        let each_second = self.reads.iter().map(|it| it[0] + it[1]);
        each_second.fold(FEWEST_AWAITED, usize::max)
    }

    fn advance(&mut self, now: Duration) {
        match now
            .as_secs()
            .abs_diff(std::mem::replace(&mut self.second, now.as_secs()))
        {
            0 => {}
            1 => self.reads = [[0; 2], self.reads[0]],
            _ => self.reads = Default::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Backends share a ledger that answers so many requests each millisecond, after a round trip that changes at 1 s.
    /// They offer it `load` times that. Gives its longest queue at the end, and the share of its capacity that was answered within 2 s.
    fn share_a_ledger(
        backends: usize,
        each_ms: usize,
        trips: [Duration; 2],
        load: f64,
    ) -> (usize, f64) {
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
                        Turn::Come => {
                            queue.push_back((now + trips[usize::from(ms >= 1000)], backend, push))
                        }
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
        assert!(budgets.iter().all(|it| it.shares[0].bytes == 0));
        (longest, timely as f64 / (each_ms * 10_000) as f64)
    }

    #[test]
    fn at_four_times_its_capacity_a_ledger_works_in_time_behind_a_short_queue() {
        for backends in [1, 40] {
            let (longest, timely) = share_a_ledger(backends, 1, [2 * MS; 2], 4.0);
            assert!(
                longest < 1000 && timely >= 0.9,
                "{backends}: {longest}, {timely}"
            );
        }
    }

    /// A worker sends one update each millisecond, in order, and is full while 100 wait. `offered` gives the updates of each
    /// millisecond. One in ten is never read, and the rest after `trip_ms`. Gives how many were refused, and how many were
    /// read in time during the last 10 s.
    fn serve_phones(trip_ms: u32, heeds_credit: bool, offered: impl Fn(u32) -> u32) -> (u32, u32) {
        let (mut intake, mut dice) = (Intake::default(), fastrand::Rng::with_seed(1));
        let [mut unsent, mut unread, mut lost] = <[VecDeque<(u32, u32)>; 3]>::default();
        let (mut refused, mut timely) = (0, 0);
        for ms in 0..40_000 {
            for _ in 0..offered(ms) {
                let awaited = unsent.len() + unread.len() + lost.len();
                if heeds_credit && intake.is_shut(MS * ms, awaited) {
                    break;
                }
                match intake.refuses(MS * ms, awaited, || unsent.len() >= 100) {
                    true => refused += 1,
                    false => unsent.push_back((ms, ms)),
                }
            }
            match unsent.pop_front() {
                Some((began, _)) if dice.u8(..10) == 0 => lost.push_back((began, began + 5000)),
                sent => unread.extend(sent.map(|(began, _)| (began, ms + trip_ms))),
            }
            while lost.pop_front_if(|it| it.1 <= ms).is_some() {}
            if let Some((began, _)) = unread.pop_front_if(|it| it.1 <= ms) {
                intake.note_read(MS * ms, MS * (ms - began));
                timely += u32::from(ms >= 30_000 && MS * (ms - began) <= LATE_READ);
            }
        }
        (refused, timely)
    }

    #[test]
    fn a_worker_at_four_times_its_capacity_sends_all_that_it_can_in_time() {
        for heeds_credit in [false, true] {
            let (refused, timely) = serve_phones(100, heeds_credit, |_| 4);
            assert!(timely >= 9000 * 95 / 100, "{timely}");
            assert!(!heeds_credit || refused < 100, "{refused}");
        }
    }

    #[test]
    fn neither_a_burst_nor_slow_apps_have_an_update_refused() {
        assert_eq!(
            serve_phones(100, false, |ms| 4000 * u32::from(ms == 1000)).0,
            0
        );
        assert_eq!(serve_phones(3000, false, |_| 1).0, 0);
    }

    #[test]
    fn a_far_ledger_is_not_taken_for_a_busy_one() {
        assert!(share_a_ledger(1, 1, [400 * MS; 2], 1.0).1 >= 0.99);
    }

    #[test]
    fn a_ledger_that_has_become_slower_is_not_taken_for_a_busy_one() {
        // Half of its capacity is offered. The most places allow 0.36 and 0.28 at the longest round trips.
        for (trip_ms, least) in [(150, 0.495), (400, 0.495), (700, 0.3), (900, 0.2)] {
            let (_, timely) = share_a_ledger(1, 2, [MS, trip_ms * MS], 0.5);
            assert!(timely >= least, "{trip_ms}: {timely}");
        }
    }

    #[test]
    #[should_panic = "its places fall"]
    fn known_to_fail_an_idle_ledger_that_suddenly_takes_700_ms_costs_no_places() {
        let mut budget = Budget::new(1);
        for (round, took) in (0..).zip([1, 700, 700, 700, 700].map(|it| it * MS)) {
            let now = 700 * MS * round;
            for _ in 0..32 {
                budget.ask(now, Errand::Keep, Push::default());
            }
            let asked = Vec::from_iter(std::iter::from_fn(|| budget.next(now)));
            assert_eq!(asked.len(), 32, "its places fall");
            for (_, _, mut push) in asked {
                budget.answered(now + took, &mut push, true);
            }
        }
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
