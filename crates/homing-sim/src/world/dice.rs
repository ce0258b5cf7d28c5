//! Seeded draws.
//!
//! Each scheduled draw has a generator of its own, named by what it is for. The schedule therefore
//! depends neither on packet timing nor on the number of shards, and a phone stores no generator.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use crate::scenario::Range;

/// What a generator is for.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Client,
    Ping,
    Photo,
    Move,
    RoundTrip,
    Crowd,
    /// A shard's draws for each packet.
    Packets,
    /// When a network stalls for a phone, and where in a trace the phone begins.
    Stall,
    /// A shard's draws for each watch and word.
    Watches,
}

pub(super) struct Dice(SmallRng);

impl Dice {
    /// The generator for `who`'s draws of one purpose on one `occasion`.
    pub fn new(seed: u64, purpose: Purpose, who: u32, occasion: u64) -> Self {
        let mix = |state: u64, word: u64| SmallRng::seed_from_u64(state).next_u64() ^ word;
        let subject = (purpose as u64) << 32 | u64::from(who);
        Self(SmallRng::seed_from_u64(mix(mix(seed, subject), occasion)))
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.fraction() < chance
    }

    /// From 0 up to, but not including, 1.
    pub fn fraction(&mut self) -> f64 {
        self.0.random()
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(0..bound)
    }

    pub fn size(&mut self, range: Range<u64>) -> u64 {
        self.0.random_range(range.low..=range.high)
    }

    pub fn duration(&mut self, range: Range<Duration>) -> Duration {
        range.low + self.up_to(range.high - range.low)
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.0.random_range(0..=most.as_micros() as u64))
    }

    /// The wait for the next of `rate` independent things a second; at least a microsecond.
    pub fn exponential(&mut self, rate: f64) -> Duration {
        let seconds = -(1.0 - self.fraction()).ln() / rate;
        Duration::from_micros(((seconds * 1e6).round() as u64).max(1))
    }

    pub fn fill(&mut self, bytes: &mut [u8]) {
        self.0.fill_bytes(bytes);
    }

    pub fn word(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub fn seed(&mut self) -> [u8; 32] {
        self.0.random()
    }
}
