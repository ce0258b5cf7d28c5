//! What one shard keeps of its evidence, in bounded memory.

use serde::{Deserialize, Serialize};

use super::delays::Delays;
use crate::check::evidence::{Evidence, Journey, LateClose, Silence};

/// Of each promise, in all shards together. The rest are counted, and never excused.
const BREACHES: usize = 1_000_000;
/// Of the updates that took about as long as each other, in all shards together.
const UPDATES: usize = 16_000;
/// Shorter waits share one stratum. Each doubling from here has two.
const LEAST_MS: u32 = 64;

#[derive(Default, Serialize, Deserialize)]
pub struct Casebook {
    pub shard: u32,
    shards: usize,
    /// How long a datagram waited for the shard's thread.
    pub turns: Delays,
    pub updates: Sample,
    pub stranded: Sample,
    pub late_updates: Vec<(Journey, u32)>,
    pub silences: Vec<Silence>,
    pub late_closes: Vec<LateClose>,
}

/// Updates that took about equally long are thinned evenly. So the slowest are all kept, and no
/// shard needs to know where the slowest 1% of the whole run begin.
#[derive(Default, Serialize, Deserialize)]
pub struct Sample(Vec<Stratum>);

#[derive(Default, Serialize, Deserialize)]
struct Stratum {
    count: u64,
    /// One in two to this power is kept.
    thinned: u32,
    kept: Vec<Journey>,
}

impl Casebook {
    pub fn new(shard: u32, shards: u32) -> Self {
        Self {
            shard,
            shards: shards as usize,
            ..Self::default()
        }
    }

    pub fn add(&mut self, evidence: Evidence) {
        fn keep<T>(kept: &mut Vec<T>, new: T, shards: usize) {
            kept.extend((kept.len() < BREACHES / shards).then_some(new));
        }
        match evidence {
            Evidence::Update(it) => self.updates.add(it, self.shards),
            Evidence::Stranded(it) => self.stranded.add(it, self.shards),
            Evidence::LateUpdate(it, limit) => {
                keep(&mut self.late_updates, (it, limit), self.shards)
            }
            Evidence::Silence(it) => keep(&mut self.silences, it, self.shards),
            Evidence::LateClose(it) => keep(&mut self.late_closes, it, self.shards),
        }
    }
}

impl Sample {
    /// Each with the number of updates that it stands for.
    pub fn iter(&self) -> impl Iterator<Item = (&Journey, f64)> {
        self.0.iter().flat_map(|stratum| {
            let weight = stratum.count as f64 / stratum.kept.len() as f64;
            stratum.kept.iter().map(move |it| (it, weight))
        })
    }

    fn add(&mut self, journey: Journey, shards: usize) {
        let steps = u64::from((journey.read - journey.written) / (LEAST_MS / 4));
        let index = (steps * steps / 8).max(1).ilog2() as usize;
        if self.0.len() <= index {
            self.0.resize_with(index + 1, Stratum::default);
        }
        let stratum = &mut self.0[index];
        if stratum.count.trailing_zeros() >= stratum.thinned {
            stratum.kept.push(journey);
        }
        stratum.count += 1;
        if stratum.kept.len() > (UPDATES / shards).max(32) {
            let kept = std::mem::take(&mut stratum.kept);
            stratum.kept = kept.into_iter().step_by(2).collect();
            stratum.thinned += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_is_small_and_stands_for_all_and_has_every_one_of_the_slowest() {
        let mut book = Casebook::new(0, 250);
        for nth in 0..200_000 {
            let read = if nth % 10_000 == 0 { 9000 } else { nth % 400 };
            book.add(Evidence::Update(Journey {
                read,
                ..Journey::default()
            }));
        }
        assert!(book.updates.iter().count() < 500);
        let over = |least| {
            let slow = book.updates.iter().filter(|it| it.0.read >= least);
            slow.map(|it| it.1).sum::<f64>().round()
        };
        assert_eq!([over(0), over(9000)], [200_000.0, 20.0]);
        assert_eq!(
            book.updates.iter().filter(|it| it.0.read == 9000).count(),
            20
        );
    }
}
