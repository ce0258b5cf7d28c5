//! A delay that does not depend on what we send, because the path itself has grown longer.
//!
//! Bytes that are added to a queue lengthen it, whoever else is in it. So if the round trip stays
//! level while the bytes in flight change much, there is no queue.

use super::queue::TARGET;
use super::{PACKET, Queue, SECOND, Sample};
use crate::Time;

/// Round trips that differ by no more than this and a part of the jitter are level.
const TOLERANCE: u64 = 1500;
/// The change must be one that a queue would show on a link of this rate, 5 Mbit/s.
const TELLING_RATE: u64 = 625_000;
/// So many level rounds are enough without it, on a link that is known to be far from full.
const IDLE_ROUNDS: u8 = 6;
/// On a link that we do fill, our own search would have moved the round trip within so many.
const STUCK_ROUNDS: u8 = 16;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Plateau {
    round: Option<Round>,
    /// The least round trip of the rounds that have been level, and their lowest and highest rates.
    level: u64,
    began: Time,
    rates: (u64, u64),
    rounds: u8,
    /// The recent lost bytes beyond a tenth. A queue that overflows is level too.
    overflow: u64,
    /// The link has been seen to carry this much.
    fastest: u64,
}

#[derive(Clone, Copy, Debug)]
struct Round {
    began: Time,
    arrived: u64,
    least: u64,
}

/// A path that has grown longer.
pub(super) struct Longer {
    pub since: Time,
    pub base: u64,
    /// It has carried this with no queue.
    pub rate: u64,
}

impl Plateau {
    /// Begins again, on a link that has carried this rate.
    pub fn new(fastest: u64) -> Self {
        Self {
            fastest,
            ..Self::default()
        }
    }

    pub fn on_rate(&mut self, rate: u64) {
        self.fastest = self.fastest.max(rate);
    }

    pub fn on_lost(&mut self, size: u16) {
        self.overflow += u64::from(size);
    }

    pub fn on_arrived(&mut self, size: u16) {
        self.overflow = self.overflow.saturating_sub(u64::from(size) / 10);
        if let Some(round) = &mut self.round {
            round.arrived += u64::from(size);
        }
    }

    pub fn on_sample(&mut self, sample: &Sample, queue: Queue) -> Option<Longer> {
        let came = sample.sent.after(sample.rtt);
        let next = Round {
            began: came,
            arrived: 0,
            least: sample.rtt,
        };
        let round = self.round.get_or_insert(next);
        round.least = round.least.min(sample.rtt);
        if sample.sent < round.began {
            return None;
        }
        let round = std::mem::replace(round, next);
        let rate = round.arrived * SECOND / (came.micros_since(round.began) + 1);
        self.fastest = self.fastest.max(rate);
        let band = TOLERANCE + queue.jitter / 2;
        let is_level = round.least.abs_diff(self.level) <= band + queue.jitter
            && sample.rtt <= self.level + band + 2 * queue.jitter;
        if !is_level {
            (self.level, self.began) = (round.least, round.began);
            (self.rates, self.rounds) = ((rate, rate), 1);
            return None;
        }
        self.rounds = self.rounds.saturating_add(1);
        let (low, high) = (self.rates.0.min(rate), self.rates.1.max(rate));
        (self.level, self.rates) = (self.level.min(round.least), (low, high));
        let change = (high - low).saturating_mul(self.level) / SECOND;
        let is_telling =
            4 * low <= 3 * high && change >= (band * TELLING_RATE / SECOND).max(2 * PACKET);
        // A low rate excuses a long wait as its own packet's time, and so need never change.
        let is_idle = match 3 * high <= self.fastest {
            true => self.rounds >= IDLE_ROUNDS,
            false => self.rounds >= STUCK_ROUNDS && queue.narrow.is_none(),
        };
        let is_longer = self.level > queue.base + band + 2 * queue.jitter + TARGET;
        ((is_telling || is_idle) && is_longer && self.overflow == 0).then_some(Longer {
            since: self.began,
            base: self.level,
            rate: high,
        })
    }
}
