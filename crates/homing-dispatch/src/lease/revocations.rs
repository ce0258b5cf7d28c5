//! Every revoked driver. Each backend holds the whole list, and any two lists merge as the ledger's does.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_ledger::Revocation;

use crate::message::{hash, mix};

#[derive(Default)]
pub struct Revocations {
    /// Each driver's sequence and limit. A lift stays, so that an old copy cannot undo it.
    drivers: BTreeMap<String, (u64, u64)>,
    /// The drivers whose entries have not been seen in the ledger, and since when.
    unsaved: BTreeMap<String, Duration>,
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
        if self.drivers[&revocation.driver] == (revocation.sequence, revocation.until_s) {
            self.unsaved.remove(&revocation.driver);
        }
        is_news
    }

    /// The ledger is about to be read from the start, and may have lost any of these.
    pub fn doubt_all(&mut self, now: Duration) {
        self.unsaved = self.drivers.keys().map(|it| (it.clone(), now)).collect();
    }

    pub fn unsaved(&self, learnt_by: Duration) -> impl Iterator<Item = Revocation> {
        let drivers = self.unsaved.iter().filter(move |it| *it.1 <= learnt_by);
        drivers.filter_map(|(driver, _)| self.get(driver))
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
