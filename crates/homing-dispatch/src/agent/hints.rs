//! Where a keeper last heard that its drivers were. No answer rests on this being right.

use std::collections::{BTreeSet, HashMap};

use crate::message::{BackendId, Since};

#[derive(Default)]
pub struct Hints {
    /// Each driver's backends, with that of the newest session last.
    drivers: HashMap<Box<str>, Vec<(BackendId, Since)>>,
    /// It includes every driver who has several.
    contested: BTreeSet<Box<str>>,
}

impl Hints {
    pub fn note(&mut self, driver: &str, backend: BackendId, since: Since) {
        let places = self.drivers.entry(driver.into()).or_default();
        places.retain(|place| place.0 != backend);
        let newer = places.iter().position(|place| place.1.is_after(since));
        places.reserve_exact(1);
        places.insert(newer.unwrap_or(places.len()), (backend, since));
        if places.len() > 1 {
            self.contested.insert(driver.into());
        }
    }

    /// The drivers who are noted on several backends.
    pub fn contested(&mut self) -> Vec<Box<str>> {
        let is_contested = |places: &Vec<_>| places.len() > 1;
        (self.contested).retain(|driver| self.drivers.get(driver).is_some_and(is_contested));
        self.contested.iter().cloned().collect()
    }

    pub fn forget(&mut self, driver: &str, backend: BackendId) {
        if let Some(places) = self.drivers.get_mut(driver) {
            places.retain(|place| place.0 != backend);
            if places.is_empty() {
                self.drivers.remove(driver);
            }
        }
    }

    pub fn places(&self, driver: &str) -> impl Iterator<Item = BackendId> {
        self.drivers
            .get(driver)
            .into_iter()
            .flatten()
            .map(|place| place.0)
    }

    pub fn retain(&mut self, keep: impl Fn(&str, BackendId) -> bool) {
        self.drivers.retain(|driver, places| {
            places.retain(|place| keep(driver, place.0));
            !places.is_empty()
        });
    }

    pub fn len(&self) -> usize {
        self.drivers.len()
    }
}
