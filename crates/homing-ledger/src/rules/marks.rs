//! What backends need of the ledger to show that they share one store.

use std::collections::BTreeMap;

use crate::script::{Operation, Results, Script, sql};
use crate::{Photo, Site};

/// Changes [`Site::label_written`] in an open ledger that still has the site `old`. Says whether it did.
#[derive(Clone, Debug)]
pub struct Remark {
    pub old: Site,
    pub label_written: String,
}

impl Operation for Remark {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE head SET label_written = :new
             WHERE state = 1 AND label = :label AND label_written = :old RETURNING 1",
            new = &self.label_written,
            label = &self.old.label,
            old = &self.old.label_written,
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}

/// The backends that hold a lease, less those whose name a later run has taken.
#[derive(Clone, Copy, Debug)]
pub struct ReadHolders;

impl Operation for ReadHolders {
    type Output = Vec<u64>;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT name, backend FROM leases WHERE state = 0 ORDER BY joined"
        );
    }

    fn read(&self, results: &mut Results) -> Vec<u64> {
        let latest = BTreeMap::from_iter(results.rows().map(|mut it| (it.bytes(), it.wide())));
        latest.into_values().collect()
    }
}

/// What the ledger's clock shows, in microseconds since 1970.
#[derive(Clone, Copy, Debug)]
pub struct ReadClock;

impl Operation for ReadClock {
    type Output = u64;

    fn write(&self, script: &mut Script) {
        sql!(script, "SELECT :now FROM head");
    }

    fn read(&self, results: &mut Results) -> u64 {
        results.one().count()
    }
}

/// The last photo after this time that a backend wrote to the store, and that is not erased. It looks at 100,000
/// receipts, and if there are more, also gives the request for the earlier ones.
#[derive(Clone, Copy, Debug)]
pub struct ReadNewestPhoto {
    pub after_us: u64,
    pub until_us: u64,
}

impl Operation for ReadNewestPhoto {
    type Output = (Option<Photo>, Option<Self>);

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT driver, delivery, digest, bytes, object, at_us, erased, extras
             FROM (SELECT * FROM photos WHERE at_us > :after AND at_us <= :until ORDER BY at_us DESC LIMIT 100000) AS latest
             WHERE erased = 0 AND (length(extras) = 0 OR substr(extras, 1, 1) = :headers)
             ORDER BY at_us DESC LIMIT 1",
            "SELECT at_us FROM photos WHERE at_us > :after AND at_us <= :until ORDER BY at_us DESC LIMIT 1 OFFSET 100000",
            after = self.after_us,
            until = self.until_us,
            headers = &[super::items::HEADERS][..],
        );
    }

    fn read(&self, results: &mut Results) -> Self::Output {
        let photo = results.optional().map(Photo::from_row);
        let next = results.optional().map(|mut it| Self {
            until_us: it.count().min(self.until_us - 1),
            ..*self
        });
        (photo, next)
    }
}
