//! Every revoked driver. Each backend holds the whole list, and any two lists merge as the ledger's does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use homing_ledger::Revocation;

use crate::message::{hash, mix};

#[derive(Default)]
pub struct Revocations {
    /// Each driver's sequence and limit. A lift stays, so that an old copy cannot undo it.
    drivers: BTreeMap<String, (u64, u64)>,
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
        self.drivers.get_key_value(driver).map(revocation)
    }

    /// Takes one from a dispatcher or another backend, and says whether it is news.
    pub fn merge(&mut self, now: Duration, revocation: &Revocation) -> bool {
        let (driver, new) = (
            &revocation.driver,
            (revocation.sequence, revocation.until_s),
        );
        if self.drivers.get(driver).is_some_and(|&known| known >= new) {
            return false;
        }
        let old = self.drivers.insert(driver.clone(), new);
        for (sequence, until_s) in old.into_iter().chain([new]) {
            self.digest ^= mix(mix(hash(driver.as_bytes()) ^ sequence) ^ until_s);
        }
        self.unsaved.insert(driver.clone(), now);
        true
    }

    /// Takes one from the ledger, and says whether it is news.
    pub fn merge_saved(&mut self, now: Duration, revocation: &Revocation) -> bool {
        let is_news = self.merge(now, revocation);
        if self.drivers[&revocation.driver] == (revocation.sequence, revocation.until_s)
            && !self.begun.contains(&revocation.driver)
        {
            self.unsaved.remove(&revocation.driver);
        }
        is_news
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
        self.unsaved = self.drivers.keys().map(|it| (it.clone(), now)).collect();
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

    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn count(&self) -> usize {
        self.drivers.len()
    }
}

fn revocation((driver, &(sequence, until_s)): (&String, &(u64, u64))) -> Revocation {
    Revocation {
        driver: driver.clone(),
        sequence,
        until_s,
    }
}
