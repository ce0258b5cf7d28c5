//! What backends need of the ledger to show that they share one store.

use std::collections::BTreeMap;

use crate::Site;
use crate::script::{Operation, Results, Script, sql};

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
