//! The source of sequences for updates, which must rise even when a driver moves.
//!
//! It follows the wall clock that is furthest ahead among the backends that are heard. A lead
//! outlives its backend only if updates were numbered meanwhile, and then it fades.

use std::time::Duration;

use super::clock::is_credible;
use crate::message::{Count, Reading};

/// Past its limit a reading runs this many times slower than time. So wall clocks catch up with it,
/// and backends that number by it still agree on which update is later.
const FADE: u64 = 4;
const MAX_LEADS: usize = 32;

#[derive(Default)]
pub struct Counter {
    leads: Vec<Lead>,
    last: u64,
    /// Until when this backend says that it numbers updates, and until when any backend may.
    numbers_until: Duration,
    any_numbers_until: Duration,
}

/// One reading of some backend's wall clock, as it runs on.
#[derive(Clone, Copy)]
struct Lead {
    /// What it read when the agent's own time was zero.
    origin_us: u64,
    /// By that same clock, so that every backend slows it at the same point.
    limit_us: u64,
    /// Updates may have been numbered by it.
    is_used: bool,
}

impl Lead {
    fn unfaded(self, now: Duration) -> u64 {
        self.origin_us + micros(now)
    }

    fn read(self, now: Duration) -> u64 {
        let time_us = self.unfaded(now);
        time_us.min(self.limit_us) + time_us.saturating_sub(self.limit_us) / FADE
    }

    /// Whether the other will never be higher, or last longer.
    fn covers(self, other: Self) -> bool {
        let faded = |it: Self| it.origin_us + (FADE - 1) * it.limit_us;
        self.origin_us >= other.origin_us
            && faded(self) >= faded(other)
            && self.is_used >= other.is_used
    }
}

impl Counter {
    pub fn read(&self, now: Duration, wall_us: u64) -> u64 {
        let leads = self.leads.iter().map(|it| it.read(now));
        leads.fold(wall_us, u64::max)
    }

    /// Gives a sequence, and says whether the others have yet to hear that this backend gives any.
    pub fn draw(&mut self, now: Duration, wall_us: u64, follow: Duration) -> (u64, bool) {
        self.last = self.read(now, wall_us).max(self.last + 1);
        let was_idle = self.numbers_until <= now;
        self.numbers_until = now + follow;
        self.note_numbering(self.numbers_until);
        (self.last, was_idle)
    }

    pub fn report(&self, now: Duration, wall_us: u64, follow: Duration) -> Count {
        let reading = |it: &Lead| Reading {
            time_us: it.unfaded(now),
            limit_us: it.limit_us,
        };
        Count {
            own: Reading {
                time_us: wall_us,
                limit_us: wall_us + micros(follow),
            },
            used: (self.leads.iter().filter(|it| it.is_used).map(reading)).collect(),
            is_numbering: now < self.numbers_until,
        }
    }

    pub fn hear(&mut self, now: Duration, wall_us: u64, follow: Duration, count: &Count) {
        if count.is_numbering {
            self.note_numbering(now + follow);
        }
        let own = (&count.own, now < self.any_numbers_until);
        for (reading, is_used) in count.used.iter().map(|it| (it, true)).chain([own]) {
            let lead = Lead {
                origin_us: reading.time_us.saturating_sub(micros(now)),
                limit_us: reading.limit_us,
                is_used,
            };
            if is_credible(reading.limit_us, wall_us)
                && reading.time_us < 1 << 62
                && is_credible(lead.read(now), wall_us)
                && !self.leads.iter().any(|it| it.covers(lead))
            {
                self.leads.retain(|&it| !lead.covers(it));
                self.leads.push(lead);
            }
        }
        self.expire(now, wall_us);
    }

    pub fn expire(&mut self, now: Duration, wall_us: u64) {
        (self.leads)
            .retain(|it| it.unfaded(now) < it.limit_us || it.is_used && it.read(now) > wall_us);
        self.leads.sort_by_key(|it| std::cmp::Reverse(it.read(now)));
        self.leads.truncate(MAX_LEADS);
    }

    fn note_numbering(&mut self, until: Duration) {
        self.any_numbers_until = self.any_numbers_until.max(until);
        self.leads.iter_mut().for_each(|it| it.is_used = true);
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
