//! When each session that is refused should return.
//!
//! Times are given out one after another, a little faster than sessions are let in, so that the
//! worker never idles while phones wait.

use std::time::Duration;

use crate::Time;

/// A notice needs a round trip to arrive. Past the longest wait, the later times are given out again.
const WAITS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(8));
/// The time between two appointments, until it has been measured, and at most.
const GAPS: (Duration, Duration) = (Duration::from_micros(100), Duration::from_millis(20));
/// The part of the measured gap that is left between appointments.
const OVERBOOKED: f64 = 0.8;
/// Sessions that are let in are counted for this long.
const PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Diary {
    /// Moves have appointments of their own, so that they do not wait behind a crowd's messages.
    next: [Time; 2],
    last_booked: Time,
    counted_since: Time,
    let_in: u32,
    gap: Option<Duration>,
}

impl Diary {
    pub fn on_let_in(&mut self, now: Time) {
        self.count(now);
        self.let_in += 1;
    }

    pub fn book(&mut self, now: Time, is_move: bool) -> Time {
        self.count(now);
        self.last_booked = now;
        let next = &mut self.next[usize::from(is_move)];
        *next = (*next).max(now + WAITS.0) + self.gap.unwrap_or(GAPS.0).mul_f64(OVERBOOKED);
        if *next > now + WAITS.1 {
            *next = now + WAITS.1 / 2;
        }
        *next
    }

    fn count(&mut self, now: Time) {
        let lasted = now - self.counted_since;
        if lasted < PERIOD {
            return;
        }
        // Only a worker that has had more than enough shows what it can do.
        if self.last_booked > self.counted_since && lasted < 4 * PERIOD {
            let gap = (lasted / self.let_in.max(1)).min(GAPS.1);
            self.gap = Some(self.gap.map_or(gap, |it| (3 * it + gap.min(2 * it)) / 4));
        } else if now - self.last_booked > WAITS.1 {
            self.gap = None;
        }
        (self.counted_since, self.let_in) = (now, 0);
    }
}
