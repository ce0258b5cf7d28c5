//! Every revoked driver. Each backend holds the whole list, and any two lists merge as the ledger's does.

use std::cmp::Ordering;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use homing_ledger::Revocation;

use crate::message::{Summary, hash, mix};

/// Two lists are compared in groups of this many, and so many groups at a time.
const GROUP: usize = 128;
const GROUPS: usize = 128;

/// A driver's hash and name.
type Key = (u64, String);
/// A sequence and a limit.
type Standing = (u64, u64);

#[derive(Default)]
pub struct Revocations {
    /// A lift stays, so that an old copy cannot undo it.
    drivers: BTreeMap<Key, Standing>,
    /// The drivers whose entries have not been seen in the ledger, and since when.
    unsaved: BTreeMap<String, Duration>,
    /// Those that this backend has begun to commit. The list may have one that its driver's part lacks.
    begun: BTreeSet<String>,
    /// The driver whose entry last had its turn to be committed.
    turn: String,
    digest: u64,
}

impl Revocations {
    pub fn get(&self, driver: &str) -> Option<Revocation> {
        self.drivers.get_key_value(&key(driver)).map(revocation)
    }

    /// Takes one from a dispatcher or another backend, and says whether it is news.
    pub fn merge(&mut self, now: Duration, revocation: &Revocation) -> bool {
        let is_news = self.raise(revocation).is_gt();
        if is_news {
            self.unsaved.insert(revocation.driver.clone(), now);
        }
        is_news
    }

    /// Takes one from the ledger, and says whether it is news.
    pub fn merge_saved(&mut self, now: Duration, revocation: &Revocation) -> bool {
        if self.begun.contains(&revocation.driver) {
            return self.merge(now, revocation);
        }
        let order = self.raise(revocation);
        if order.is_ge() {
            self.unsaved.remove(&revocation.driver);
        }
        order.is_gt()
    }

    /// Keeps the greater of this and the driver's standing one, and says how this compared.
    fn raise(&mut self, revocation: &Revocation) -> Ordering {
        let new = (revocation.sequence, revocation.until_s);
        let entry = self.drivers.entry(key(&revocation.driver));
        let hash = entry.key().0;
        match entry {
            Entry::Occupied(known) if *known.get() >= new => return new.cmp(known.get()),
            Entry::Occupied(mut known) => self.digest ^= digest(hash, known.insert(new)),
            Entry::Vacant(place) => _ = place.insert(new),
        }
        self.digest ^= digest(hash, new);
        Ordering::Greater
    }

    /// This backend is about to commit one of the driver's. Gives the entry that the ledger may lack.
    pub fn begin_commit(&mut self, driver: &str) -> Option<Revocation> {
        self.begun.insert(driver.into());
        self.get(driver)
            .filter(|_| self.unsaved.contains_key(driver))
    }

    /// Takes one that every part of the ledger has, and says whether it is news.
    pub fn merge_committed(&mut self, now: Duration, revocation: &Revocation) -> bool {
        if self.get(&revocation.driver).as_ref() <= Some(revocation) {
            self.begun.remove(&revocation.driver);
        }
        self.merge_saved(now, revocation)
    }

    /// The ledger is about to be read from the start, and may have lost any of these.
    pub fn doubt_all(&mut self, now: Duration) {
        self.unsaved = self.drivers.keys().map(|it| (it.1.clone(), now)).collect();
    }

    /// Gives some to commit. They take turns, so that those of a part that is down hold up no others.
    pub fn take_turns(&mut self, learnt_by: Duration, count: usize) -> Vec<Revocation> {
        let later = self
            .unsaved
            .range::<String, _>((Excluded(&self.turn), Unbounded));
        let all = later.chain(self.unsaved.range::<String, _>(..=&self.turn));
        let due = all.filter(|it| *it.1 <= learnt_by).take(count);
        let due = Vec::from_iter(due.filter_map(|(driver, _)| self.get(driver)));
        for Revocation { driver, .. } in &due {
            self.begun.insert(driver.clone());
            self.turn.clone_from(driver);
        }
        due
    }

    pub fn all(&self) -> Vec<Revocation> {
        self.drivers.iter().map(revocation).collect()
    }

    /// Sums up the stretch of the list that begins at this hash.
    pub fn summarize(&self, from: u64) -> Summary {
        let (mut entries, mut groups) = (self.onward(from).peekable(), Vec::new());
        while groups.len() < GROUPS {
            let (last, digest) = sum_up(entries.by_ref().take(GROUP));
            if entries.peek().is_none() {
                groups.push((u64::MAX, digest));
                break;
            }
            groups.push((last, digest));
        }
        Summary { from, groups }
    }

    /// Gives what it has in the groups that differ from another's, and the hash at which it stopped short, if it did.
    pub fn beyond(&self, theirs: &Summary, most: usize) -> (Vec<Revocation>, Option<u64>) {
        let (mut from, mut page) = (theirs.from, Vec::new());
        for &(last, digest) in theirs.groups.iter().take(GROUPS) {
            let own = self.onward(from).take_while(|it| it.0.0 <= last);
            if sum_up(own.clone().take(GROUP + 1)).1 != digest {
                for entry in own {
                    if page.len() == most {
                        return (page, Some(entry.0.0));
                    }
                    page.push(revocation(entry));
                }
            }
            match last.checked_add(1) {
                Some(next) => from = next,
                None => return (page, None),
            }
        }
        (page, Some(from))
    }

    fn onward(&self, from: u64) -> impl Iterator<Item = (&Key, &Standing)> + Clone {
        self.drivers.range((from, String::new())..)
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn count(&self) -> usize {
        self.drivers.len()
    }
}

fn key(driver: &str) -> Key {
    (hash(driver.as_bytes()), driver.into())
}

fn digest(hash: u64, (sequence, until_s): Standing) -> u64 {
    mix(mix(hash ^ sequence) ^ until_s)
}

/// Their last hash, and their digest.
fn sum_up<'a>(entries: impl Iterator<Item = (&'a Key, &'a Standing)>) -> (u64, u64) {
    entries.fold((0, 0), |sum, (key, it)| (key.0, sum.1 ^ digest(key.0, *it)))
}

fn revocation(((_, driver), &(sequence, until_s)): (&Key, &Standing)) -> Revocation {
    Revocation {
        driver: driver.clone(),
        sequence,
        until_s,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_comparison_brings_all_that_is_lacking_and_a_group_at_most_for_each_difference() {
        let mut dice = fastrand::Rng::with_seed(1);
        for (shared, differences) in [(0, 0), (0, 700), (GROUP, 1), (300, 40), (40_000, 9)] {
            let mut lists = [Revocations::default(), Revocations::default()];
            let mut merged = Revocations::default();
            for number in 0..shared + differences {
                let is_shared = number < shared;
                let revocation = Revocation {
                    driver: dice.usize(..=number * 4).to_string(),
                    sequence: dice.u64(..3),
                    until_s: dice.u64(..3),
                };
                let side = dice.usize(..2);
                for list in &mut lists[if is_shared { 0..2 } else { side..side + 1 }] {
                    list.merge(Duration::ZERO, &revocation);
                }
                merged.merge(Duration::ZERO, &revocation);
            }
            for _ in 0..2 {
                let ([asker, other], mut next, mut sent) = (&mut lists, Some(0), 0);
                while let Some(from) = next {
                    let page;
                    (page, next) = other.beyond(&asker.summarize(from), 200);
                    assert!(page.len() <= 200);
                    sent += page.len();
                    (page.iter()).for_each(|it| _ = asker.merge(Duration::ZERO, it));
                }
                assert_eq!(asker.all(), merged.all());
                assert_eq!(asker.digest(), merged.digest());
                assert!(sent <= differences * (GROUP + 1));
                lists.reverse();
            }
        }
    }
}
