//! A split leaves numbered events in their part, though their receipts may move. So that those events need no
//! other part, it also leaves a *remnant* of each such receipt, which has its headers and any small body.
//!
//! An erasure empties a remnant, and it goes when its event is trimmed.
//!
//! The release before knows a remnant only as a row of `photos` whose time is the complement of the receipt's.
//! Its erasures must reach them, so until it is shut out a split puts there all but those of erased items.

use crate::script::{Operation, Results, Script, sql};
use crate::{ItemId, Photo};

/// Empties an item's remnant in the part that runs it.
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
            "INSERT INTO remnants (driver, delivery, at_us, object, extras)
             SELECT driver, delivery, -1 - at_us, object, :none FROM photos
             WHERE driver = :driver AND delivery = :delivery AND at_us + 0 < 0 ON CONFLICT DO NOTHING",
            "UPDATE remnants SET extras = :none WHERE driver = :driver AND delivery = :delivery",
            "DELETE FROM photos WHERE driver = :driver AND delivery = :delivery AND at_us + 0 < 0",
            none = &b""[..],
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
        let Photo {
            driver,
            item,
            at_us,
            ..
        } = &self.after;
        match &self.driver {
            Some(driver) => sql!(
                script,
                "SELECT driver, delivery, :none, 0, object, -1 - at_us, 1, extras FROM photos
                 WHERE driver = :driver AND delivery > :delivery AND at_us + 0 < 0
                 UNION ALL
                 SELECT driver, delivery, :none, 0, object, at_us, 1, extras FROM remnants
                 WHERE driver = :driver AND delivery > :delivery
                 ORDER BY delivery LIMIT 1000",
                driver = driver,
                delivery = item,
                none = &b""[..],
            ),
            None => sql!(
                script,
                "SELECT * FROM (SELECT driver, delivery, digest, bytes, object, -1 - at_us AS receipt_us, erased, extras FROM photos
                                WHERE at_us <= -1 - :at AND (at_us < -1 - :at OR (driver, delivery) > (:driver, :delivery))
                                ORDER BY at_us DESC, driver, delivery LIMIT 1000) AS earlier
                 UNION ALL
                 SELECT * FROM (SELECT driver, delivery, :none, 0, object, at_us, 1, extras FROM remnants
                                WHERE at_us >= :at AND (at_us > :at OR (driver, delivery) > (:driver, :delivery))
                                ORDER BY at_us, driver, delivery LIMIT 1000) AS later
                 ORDER BY receipt_us, driver, delivery LIMIT 1000",
                at = *at_us,
                driver = driver,
                delivery = item,
                none = &b""[..],
            ),
        }
    }

    fn read(&self, results: &mut Results) -> Vec<Photo> {
        results.rows().map(Photo::from_row).collect()
    }
}
