//! Every revoked driver. Each backend holds the whole list, and any two lists merge.

use std::collections::BTreeMap;

use crate::message::{Revocation, hash, mix};

#[derive(Default)]
pub struct Revocations {
    /// Each driver's stamp and limit. A lifted revocation stays, so that an old copy cannot return.
    drivers: BTreeMap<String, (u64, u64)>,
    digest: u64,
}

impl Revocations {
    /// A revocation that overrides the one that is known, whatever the clocks say.
    pub fn draft(&self, driver: String, until_s: u64, now_us: u64) -> Revocation {
        let known = self.drivers.get(&driver).map_or(0, |known| known.0);
        Revocation {
            driver,
            stamp: now_us.max(known.saturating_add(1)),
            until_s,
        }
    }

    /// The driver's revocation in force, if it overrides this one.
    pub fn later_than(&self, revocation: &Revocation) -> Option<Revocation> {
        let &(stamp, until_s) = self.drivers.get(&revocation.driver)?;
        ((stamp, until_s) > (revocation.stamp, revocation.until_s)).then(|| Revocation {
            driver: revocation.driver.clone(),
            stamp,
            until_s,
        })
    }

    /// Says whether it is news.
    pub fn merge(&mut self, revocation: &Revocation) -> bool {
        let (driver, new) = (&revocation.driver, (revocation.stamp, revocation.until_s));
        if self.drivers.get(driver).is_some_and(|&known| known >= new) {
            return false;
        }
        let old = self.drivers.insert(driver.clone(), new);
        for (stamp, until_s) in old.into_iter().chain([new]) {
            self.digest ^= mix(mix(hash(driver.as_bytes()) ^ stamp) ^ until_s);
        }
        true
    }

    pub fn all(&self) -> Vec<Revocation> {
        let revocation = |(driver, &(stamp, until_s)): (&String, _)| Revocation {
            driver: driver.clone(),
            stamp,
            until_s,
        };
        self.drivers.iter().map(revocation).collect()
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn len(&self) -> usize {
        self.drivers.len()
    }
}
