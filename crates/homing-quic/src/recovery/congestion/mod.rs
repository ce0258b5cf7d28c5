//! A congestion window after BBR version 1. It paces at the highest delivery rate of the last ten
//! rounds, probes above and below that in turns, and holds two paths' worth in flight at most.
//! Times are in microseconds, and rates in bytes a second.

use std::collections::VecDeque;

use super::pacer::Rate;
use crate::Time;

const PACKET: u64 = 1400;
pub(super) const INITIAL_WINDOW: u64 = 12_000;
pub(super) const WINDOW_AFTER_MOVE: u64 = 24_000;
const SECOND: u64 = 1_000_000;
/// The pace in each round of a cycle, and in the search for the rate, in percent.
const CYCLE: [u64; 8] = [75, 100, 100, 100, 100, 100, 100, 125];
const STARTUP: u64 = 277;
const BASE_LASTS: u64 = 10 * SECOND;

#[expect(dead_code, reason = "this controller reads only the times")]
pub(super) struct Sample {
    pub sent: Time,
    pub rtt: u64,
    pub is_full: bool,
    pub overtook: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Lesson {
    pub learned_at: Time,
    rate: u64,
}

#[derive(Debug, Default)]
pub(super) struct Congestion {
    pub is_pressed: bool,
    pub is_answered_in_full: bool,
    first_window: u64,
    /// The highest delivery rate of each of the last rounds.
    rates: [u64; 10],
    round: usize,
    round_began: Time,
    /// The rate that the search last rose to, and the rounds since.
    plateau: (u64, usize),
    base: Option<(u64, Time)>,
    smoothed: u64,
    busy_at: Time,
    delivered: u64,
    /// `delivered` at each recent acknowledgement.
    marks: VecDeque<(Time, u64)>,
    /// The share lost of about the last 256 packets.
    loss: f64,
}

impl Congestion {
    pub fn new(first_window: u64) -> Self {
        Self {
            first_window,
            ..Self::default()
        }
    }

    pub fn window(&self) -> u64 {
        // Jitter holds packets for longer than the base, which the smoothed round trip covers.
        let base = self.base.map_or(0, |(base, _)| base);
        let held = self.rate() * (2 * base).max(self.smoothed.min(3 * base)) / SECOND;
        held.max(if self.is_searching() {
            self.first_window
        } else {
            4 * PACKET
        })
    }

    pub fn is_cold(&self) -> bool {
        self.is_searching() && self.window() <= WINDOW_AFTER_MOVE
    }

    pub fn is_lossy(&self) -> bool {
        self.loss >= 0.01 && !self.is_pressed
    }

    pub fn pace(&self, rtt: u64) -> Rate {
        if self.is_cold() {
            return Rate::new(2 * self.window(), rtt, INITIAL_WINDOW);
        }
        let gain = match self.plateau.1 {
            ..3 => STARTUP,
            3 => 100 * 100 / STARTUP,
            rounds => CYCLE[(rounds - 4) % CYCLE.len()],
        };
        let carried = (self.rate() * gain / 100) as f64 / (1.0 - self.loss.min(0.1));
        Rate::new((carried as u64).max(PACKET), SECOND, PACKET)
    }

    pub fn on_limited(&mut self, now: Time, _in_flight: u64) {
        self.busy_at = now;
    }

    pub fn on_timed(&mut self, rtt: u64) {
        self.base.get_or_insert((rtt, Time::ZERO));
    }

    pub fn on_acked(&mut self, _sent: Time, size: u16) {
        self.delivered += u64::from(size);
        self.loss -= self.loss / 256.0;
    }

    pub fn on_rtt(&mut self, now: Time, Sample { sent, rtt, .. }: Sample) {
        if self
            .base
            .is_none_or(|(base, at)| rtt <= base || now > at.after(BASE_LASTS))
        {
            self.base = Some((rtt.max(1), now));
        }
        self.smoothed = (7 * self.smoothed + rtt) / 8;
        while self.marks.get(1).is_some_and(|&(at, _)| at <= sent) {
            self.marks.pop_front();
        }
        let (at, before) = self.marks.front().copied().unwrap_or((sent, 0));
        let since = at.max(Time::from_micros(sent.as_micros().saturating_sub(25_000)));
        let rate = (self.delivered - before) * SECOND / now.micros_since(since).max(1);
        self.marks.push_back((now, self.delivered));
        if sent > self.busy_at {
            return;
        }
        if sent >= self.round_began {
            self.plateau = match self.is_searching() && self.rate() >= self.plateau.0 * 5 / 4 {
                true => (self.rate(), 0),
                false => (self.plateau.0, self.plateau.1 + 1),
            };
            (self.round, self.round_began) = ((self.round + 1) % self.rates.len(), now);
            self.rates[self.round] = 0;
        }
        self.rates[self.round] = self.rates[self.round].max(rate);
    }

    pub fn on_lost(&mut self, _now: Time, _sent: Time) -> bool {
        self.loss += (1.0 - self.loss) / 256.0;
        false
    }

    pub fn undo_loss(&mut self) {}

    pub fn on_idle(&mut self, _now: Time) {}

    pub fn lesson(&self) -> Option<Lesson> {
        let (learned_at, rate) = (self.busy_at, self.rate());
        (!self.is_cold()).then_some(Lesson { learned_at, rate })
    }

    pub fn resume(&mut self, _now: Time, lesson: &Lesson) {
        self.rates[self.round] = lesson.rate;
    }

    fn rate(&self) -> u64 {
        self.rates.into_iter().fold(0, u64::max)
    }

    fn is_searching(&self) -> bool {
        self.plateau.1 < 3
    }
}
