//! One deadline for each session, set and cleared in constant time.
//!
//! Deadlines within a second wait in slots of 1 ms. Later ones wait in slots of half a second, and
//! move to the fine slots as their time nears.

use crate::Time;
use crate::prefetch::prefetch;

const TICK: u64 = 1_000;
const SLOTS: usize = 1024;
const COARSE_SHIFT: u32 = 9;
const NONE: u32 = u32::MAX;

#[derive(Clone, Copy)]
struct Entry {
    tick: u64,
    previous: u32,
    next: u32,
    /// `NONE` while it has no deadline.
    slot: u32,
}

pub(super) struct TimerWheel {
    entries: Vec<Entry>,
    /// The fine slots, then the coarse ones.
    heads: Vec<u32>,
    occupied: [u64; 2 * SLOTS / 64],
    /// No deadline lies before this tick.
    cursor: u64,
}

impl TimerWheel {
    pub fn new(now: Time) -> Self {
        let (heads, cursor) = (vec![NONE; 2 * SLOTS], now.as_micros() / TICK);
        Self {
            entries: Vec::new(),
            heads,
            occupied: [0; _],
            cursor,
        }
    }

    pub fn set(&mut self, key: u32, deadline: Option<Time>) {
        if self.entries.len() <= key as usize {
            let unset = Entry {
                tick: 0,
                previous: NONE,
                next: NONE,
                slot: NONE,
            };
            self.entries.resize(key as usize + 1, unset);
        }
        let tick = deadline.map(|deadline| deadline.as_micros().div_ceil(TICK).max(self.cursor));
        let entry = &mut self.entries[key as usize];
        let slot = tick.map_or(NONE, |tick| slot_for(self.cursor, tick));
        entry.tick = tick.unwrap_or(0);
        if entry.slot != slot {
            self.unlink(key);
            self.link(key, slot);
        }
    }

    pub fn prefetch(&self, key: u32) {
        self.entries
            .get(key as usize)
            .inspect(|&entry| prefetch(entry));
    }

    /// The entries that moving this one's deadline would write to.
    pub fn prefetch_neighbours(&self, key: u32) {
        if let Some(entry) = self.entries.get(key as usize) {
            self.prefetch(entry.previous);
            self.prefetch(entry.next);
        }
    }

    /// At or before the earliest deadline.
    pub fn next(&self) -> Option<Time> {
        let ticks = self.next_fine().into_iter().chain(self.next_coarse());
        ticks.min().map(|tick| Time::from_micros(tick * TICK))
    }

    /// A key whose deadline has passed. It has none afterwards.
    pub fn pop_due(&mut self, now: Time) -> Option<u32> {
        let now = now.as_micros() / TICK;
        loop {
            let fine = self.next_fine().filter(|&tick| tick <= now);
            let coarse = self
                .next_coarse()
                .filter(|&tick| tick <= fine.unwrap_or(now));
            self.cursor = self.cursor.max(coarse.or(fine).unwrap_or(now));
            let Some(tick) = coarse else {
                let key = self.heads[fine? as usize % SLOTS];
                self.unlink(key);
                return Some(key);
            };
            let slot = SLOTS + (tick >> COARSE_SHIFT) as usize % SLOTS;
            while self.heads[slot] != NONE {
                let key = self.heads[slot];
                self.unlink(key);
                self.link(key, slot_for(self.cursor, self.entries[key as usize].tick));
            }
        }
    }

    fn next_fine(&self) -> Option<u64> {
        Some(self.cursor + distance(&self.occupied[..SLOTS / 64], self.cursor)?)
    }

    fn next_coarse(&self) -> Option<u64> {
        let block = self.cursor >> COARSE_SHIFT;
        Some((block + distance(&self.occupied[SLOTS / 64..], block)?) << COARSE_SHIFT)
    }

    fn link(&mut self, key: u32, slot: u32) {
        let Some(head) = self.heads.get_mut(slot as usize) else {
            return;
        };
        let next = std::mem::replace(head, key);
        if let Some(next) = self.entries.get_mut(next as usize) {
            next.previous = key;
        }
        let entry = &mut self.entries[key as usize];
        (entry.previous, entry.next, entry.slot) = (NONE, next, slot);
        self.occupied[slot as usize / 64] |= 1 << (slot % 64);
    }

    fn unlink(&mut self, key: u32) {
        let Entry {
            previous,
            next,
            slot,
            ..
        } = self.entries[key as usize];
        if slot == NONE {
            return;
        }
        self.entries[key as usize].slot = NONE;
        if let Some(next) = self.entries.get_mut(next as usize) {
            next.previous = previous;
        }
        match self.entries.get_mut(previous as usize) {
            Some(previous) => previous.next = next,
            None => self.heads[slot as usize] = next,
        }
        if self.heads[slot as usize] == NONE {
            self.occupied[slot as usize / 64] &= !(1 << (slot % 64));
        }
    }
}

fn slot_for(cursor: u64, tick: u64) -> u32 {
    let slots = SLOTS as u64;
    if tick < cursor + slots {
        return (tick % slots) as u32;
    }
    // A deadline beyond the coarse slots waits in the last one, and is placed again from there.
    let block = (tick >> COARSE_SHIFT).min((cursor >> COARSE_SHIFT) + slots - 1);
    (slots + block % slots) as u32
}

/// How far past `from` the next set bit is, going round.
fn distance(words: &[u64], from: u64) -> Option<u64> {
    let (word, bit) = (from as usize % SLOTS / 64, from % 64);
    if words[word] >> bit != 0 {
        return Some((words[word] >> bit).trailing_zeros().into());
    }
    (1..=words.len()).find_map(|step| {
        let bits = words[(word + step) % words.len()];
        (bits != 0).then(|| step as u64 * 64 - bit + u64::from(bits.trailing_zeros()))
    })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn fires_each_deadline_once_and_on_time() {
        for seed in 0..50 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut now = Time::from_micros(rng.random_range(0..1 << 40));
            let (mut wheel, mut model) = (TimerWheel::new(now), [None::<u64>; 40]);
            for _ in 0..2000 {
                let (key, scale) = (rng.random_range(0..40), rng.random_range(8..32));
                let deadline = rng
                    .random_bool(0.9)
                    .then(|| now.after(rng.random_range(0..1 << scale)));
                wheel.set(key, deadline);
                model[key as usize] = deadline.map(|at| at.as_micros().next_multiple_of(TICK));
                let earliest = model.iter().flatten().min().copied();
                assert_eq!(wheel.next().is_some(), earliest.is_some());
                assert!(wheel.next().map(Time::as_micros) <= earliest, "seed {seed}");
                now = now.after(rng.random_range(0..1 << (scale - 2)));
                while let Some(key) = wheel.pop_due(now) {
                    assert!(
                        model[key as usize].take().unwrap() <= now.as_micros(),
                        "seed {seed}"
                    );
                }
                assert!(
                    model.iter().flatten().all(|&at| at > now.as_micros()),
                    "seed {seed}"
                );
                assert!(wheel.next().is_none_or(|next| next > now), "seed {seed}");
            }
        }
    }
}
