//! A split leaves numbered events in their part, though their receipts may move. So that those events need no
//! other part, it also leaves a *remnant* of each such receipt, which has its headers and any small body.
//!
//! That is a row of `photos` whose time is the complement of the receipt's, so no listing shows it.

use crate::script::{Operation, Results, Script, sql};
use crate::{ItemId, Photo};

/// Drops an item's remnant from the part that runs it.
#[derive(Clone, Debug)]
pub struct DropRemnant {
    pub driver: String,
    pub item: ItemId,
}

impl Operation for DropRemnant {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "DELETE FROM photos WHERE driver = :driver AND delivery = :delivery AND at_us + 0 < 0",
            driver = &self.driver,
            delivery = &self.item,
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Gives a page of a part's remnants, each with its receipt's time and key.
#[derive(Clone, Debug, Default)]
pub struct ListRemnants {
    pub driver: Option<String>,
    /// The last of the page before, or at first the default.
    pub after: Photo,
}

impl Operation for ListRemnants {
    type Output = Vec<Photo>;

    fn write(&self, script: &mut Script) {
        match &self.driver {
            Some(driver) => sql!(
                script,
                "SELECT driver, delivery, digest, bytes, object, -1 - at_us, erased, extras FROM photos
                 WHERE driver = :driver AND delivery > :delivery AND at_us + 0 < 0 ORDER BY delivery LIMIT 1000",
                driver = driver,
                delivery = &self.after.item,
            ),
            None => sql!(
                script,
                "SELECT driver, delivery, digest, bytes, object, -1 - at_us AS receipt_us, erased, extras FROM photos
                 WHERE at_us <= :at AND (at_us < :at OR (driver, delivery) > (:driver, :delivery))
                 ORDER BY at_us DESC, driver, delivery LIMIT 1000",
                at = -1 - self.after.at_us.cast_signed(),
                driver = &self.after.driver,
                delivery = &self.after.item,
            ),
        }
    }

    fn read(&self, results: &mut Results) -> Vec<Photo> {
        results.rows().map(Photo::from_row).collect()
    }
}
