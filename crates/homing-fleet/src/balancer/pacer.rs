//! Sets the [`Pace`] of watches, so that they take only the room that a balancer's link has to spare.
//!
//! Backends' heartbeats come by the same link as phones' packets, and show by their clocks how long they
//! waited. Neither a busy backend nor a queue on the way out delays them, and watches add to neither.
//!
//! A stall makes heartbeats late too, but each that it lets go has waited less than the one before, whereas
//! a full link's queue grows or holds. Stalls that run together can look like that, so where there have lately
//! been stalls, a queue counts only if it is far longer than they were, and outlasts them.
//!
//! One queue may be an accident, and costs watches little. A link that has them again and again needs its
//! last room for the phones of a balancer that fails, since those come before any word could make room.
//! See `journal/watches.md`.

use std::time::Duration;

use homing_quic::Time;
use homing_route::watch::Pace;

/// A queue stands if so many heartbeats in a row, over so long, have found it, and it is not draining.
const STANDS: (u32, Duration) = (3, Duration::from_millis(100));
/// A wait that falls by a second in so many shows a link with a quarter of its time to spare.
const DRAINS: u32 = 3;
/// A shorter wait is no queue, nor is one of up to twice the longest recent stall.
const QUEUE: Duration = Duration::from_millis(3);
/// A wait that leaps by this much, and goes again before any phone is slowed, was a stall. So is a late timer.
const LEAP: Duration = Duration::from_millis(15);
/// A stall is remembered for one or two of these.
const LATELY: Duration = Duration::from_secs(5);
/// Each second that has a queue is a strike. Phones have not heard of the last one sooner.
const STRIKE_EVERY: Duration = Duration::from_secs(1);
/// The calm before each step back. A quicker return would bring the queue back before phones could be told.
const CALM: Duration = Duration::from_secs(16);
/// The watches of fewer phones than this fill no link, so a queue is then something else's.
const FEWEST_PHONES: u32 = 200;
/// Strikes are forgotten after this long at the quickest pace.
const MEMORY: Duration = Duration::from_secs(60);

/// Late heartbeats in a row, of which none has waited less than half as long as an earlier one.
#[derive(Default)]
struct Row {
    /// When the first came, and its wait.
    first: Option<(Time, Duration)>,
    longest: Duration,
    leap: Duration,
    /// How many count towards [`STANDS`].
    count: u32,
    /// The wait at the last strike since a heartbeat was on time.
    struck: Duration,
}

#[derive(Default)]
pub(super) struct Pacer {
    pub pace: Pace,
    row: Row,
    last_wait: Duration,
    /// The longest stall in this period of [`LATELY`] and in the last, and when this one ends.
    stalls: ([Duration; 2], Time),
    strikes: u8,
    next_strike: Time,
    /// When the pace last changed, or a queue stood.
    calm_since: Time,
}

impl Pacer {
    /// `phones` is this balancer's share of the fleet's.
    pub fn on_heartbeat(&mut self, now: Time, wait: Duration, phones: u32) {
        let (row, (stalls, _)) = (&mut self.row, &mut self.stalls);
        let rise = wait.saturating_sub(std::mem::replace(&mut self.last_wait, wait));
        let is_clear = wait <= QUEUE || phones < FEWEST_PHONES;
        if is_clear || wait < row.longest / 2 {
            let ended = std::mem::take(row);
            if !is_clear {
                row.struck = ended.struck;
            }
            if ended.struck.is_zero() && ended.leap >= LEAP {
                stalls[0] = stalls[0].max(ended.leap);
            }
        }
        if is_clear {
            return;
        }
        (row.longest, row.leap) = (row.longest.max(wait), row.leap.max(rise));
        // What came before a stall says nothing of the wait that it has left.
        if rise >= LEAP && 2 * rise > wait {
            (row.first, row.count) = (None, 0);
        }
        let (began, first_wait) = *row.first.get_or_insert((now, wait));
        let drains = wait + (now - began) / DRAINS < first_wait;
        if drains || wait <= QUEUE + 2 * stalls[0].max(stalls[1]) {
            return;
        }
        row.count = row.count.saturating_add(1);
        let proof = STANDS.1 + row.leap.max(stalls[0]).max(stalls[1]);
        let stands = row.count >= STANDS.0 && now >= self.next_strike.max(began + proof);
        // A way that has grown longer shows no further growth, so it is one strike however long it lasts.
        if stands && wait > row.struck {
            row.struck = wait;
            self.strikes = self.strikes.saturating_add(1);
            self.pace = match self.strikes {
                1 => self.pace.slower(2),
                _ => Pace::SLOWEST,
            };
            (self.next_strike, self.calm_since) = (now + STRIKE_EVERY, now);
        }
    }

    /// Another balancer's phones are about to come.
    pub fn on_peer_lost(&mut self, now: Time) {
        if self.strikes > 1 {
            (self.pace, self.calm_since) = (Pace::SLOWEST, now);
        }
    }

    /// The balancer's timer has fired, `late` after it was due.
    pub fn tick(&mut self, now: Time, late: Duration) {
        let (most, ends) = &mut self.stalls;
        if now >= *ends {
            (*most, *ends) = ([Duration::ZERO, most[0]], now + LATELY);
        }
        most[0] = most[0].max(late);

        let calm = now - self.calm_since;
        if self.pace == Pace::default() {
            self.strikes *= u8::from(calm < MEMORY);
        } else if calm >= CALM {
            (self.pace, self.calm_since) = (self.pace.quicker(), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pace's steps after each second, with a heartbeat every 20 ms that has waited so many.
    fn play(
        pacer: &mut Pacer,
        seconds: std::ops::Range<u64>,
        wait: impl Fn(u64) -> u64,
    ) -> Vec<u8> {
        let second = |second| {
            for ms in (1000 * second..1000 * (second + 1)).step_by(20) {
                let now = Time::from_micros(1000 * ms);
                pacer.on_heartbeat(now, Duration::from_millis(wait(ms)), 1000);
                pacer.tick(now, Duration::ZERO);
            }
            pacer.pace.steps()
        };
        seconds.map(second).collect()
    }

    #[test]
    fn jitter_and_single_slow_senders_slow_nothing() {
        let mut pacer = Pacer::default();
        let steps = play(&mut pacer, 0..60, |ms| if ms % 100 == 0 { 2 } else { 300 });
        pacer.on_peer_lost(Time::from_micros(60_000_000));
        assert!(steps.iter().all(|it| *it == 0) && pacer.pace == Pace::default());
    }

    #[test]
    fn a_delay_that_does_not_grow_is_one_strike() {
        assert_eq!(play(&mut Pacer::default(), 0..10, |_| 30), [2; 10]);
    }

    #[test]
    fn a_delay_that_fades_is_one_strike() {
        let steps = play(&mut Pacer::default(), 0..4, |ms| 40 - ms / 100);
        assert_eq!(steps, [2; 4]);
    }

    #[test]
    fn stalls_slow_nothing_though_the_link_is_slow_to_catch_up() {
        let mut pacer = Pacer::default();
        // Every two seconds, 300 ms of heartbeats are held, and the backlog then takes 600 ms to clear.
        for ms in (0..60_000).filter(|ms| ms % 2000 >= 300) {
            let wait = 900u64.saturating_sub(ms % 2000) / 2;
            let now = Time::from_micros(1000 * ms);
            pacer.on_heartbeat(now, Duration::from_millis(wait), 1000);
            assert_eq!(pacer.pace, Pace::default());
        }
    }

    #[test]
    fn a_starved_machine_slows_nothing_until_a_longer_queue_stands() {
        let mut pacer = Pacer::default();
        pacer.tick(Time::ZERO, Duration::from_millis(15));
        assert_eq!(play(&mut pacer, 0..3, |ms| 20 + ms / 500), [0; 3]);
        assert_eq!(play(&mut pacer, 3..4, |_| 100), [2]);
        // The lateness is forgotten.
        play(&mut pacer, 4..11, |_| 0);
        assert_eq!(play(&mut pacer, 11..12, |_| 20), [10]);
    }

    #[test]
    fn a_queue_among_stalls_counts_only_if_it_is_far_longer() {
        let mut pacer = Pacer::default();
        play(&mut pacer, 0..1, |ms| if ms == 500 { 60 } else { 0 });
        assert_eq!(play(&mut pacer, 1..4, |ms| 70 + ms / 100), [0; 3]);
        assert_eq!(play(&mut pacer, 4..5, |_| 200), [2]);
    }

    #[test]
    fn a_few_phones_are_never_slowed() {
        let mut pacer = Pacer::default();
        for beat in 0..100 {
            pacer.on_heartbeat(Time::from_micros(200_000 * beat), 20 * QUEUE, 199);
        }
        assert_eq!(pacer.pace, Pace::default());
    }

    #[test]
    fn one_queue_costs_little_and_a_lasting_one_much_until_it_is_long_gone() {
        let mut pacer = Pacer::default();
        let once = play(&mut pacer, 0..34, |ms| if ms < 500 { 50 } else { 0 });
        assert_eq!([once[0], once[15], once[16], once[32]], [2, 2, 1, 0]);
        play(&mut pacer, 34..100, |_| 0);
        assert_eq!(
            play(&mut pacer, 100..104, |ms| ms / 10 - 9990),
            [2, 10, 10, 10]
        );
        let after = play(&mut pacer, 104..270, |_| 0);
        assert!(after.is_sorted_by(|a, b| a >= b) && after[30] >= 8 && after[165] == 0);
        pacer.on_peer_lost(Time::from_micros(270_000_000));
        assert_eq!(pacer.pace, Pace::SLOWEST);
    }
}
