//! Where a keeper last heard that its drivers were. No answer rests on this being right.

use std::collections::HashMap;

use crate::message::{BackendId, Since};

/// The most backends noted for one driver.
const MAX_PLACES: usize = 3;

/// Each driver's backends, with that of the newest session last.
#[derive(Default)]
pub struct Hints(HashMap<Box<str>, Vec<(BackendId, Since)>>);

impl Hints {
    pub fn note(&mut self, driver: &str, backend: BackendId, since: Since) {
        let places = self.0.entry(driver.into()).or_default();
        places.retain(|place| place.0 != backend);
        let newer = places.iter().position(|place| place.1.is_after(since));
        places.reserve_exact(1);
        places.insert(newer.unwrap_or(places.len()), (backend, since));
        if places.len() > MAX_PLACES {
            places.remove(0);
        }
    }

    pub fn forget(&mut self, driver: &str, backend: BackendId) {
        if let Some(places) = self.0.get_mut(driver) {
            places.retain(|place| place.0 != backend);
            if places.is_empty() {
                self.0.remove(driver);
            }
        }
    }

    pub fn places(&self, driver: &str) -> impl Iterator<Item = BackendId> {
        self.0
            .get(driver)
            .into_iter()
            .flatten()
            .map(|place| place.0)
    }

    pub fn retain(&mut self, keep: impl Fn(&str, BackendId) -> bool) {
        self.0.retain(|driver, places| {
            places.retain(|place| keep(driver, place.0));
            !places.is_empty()
        });
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
