//! The steps that take a ledger through its migrations. They can be cut short anywhere and made again.

use super::Migration;
use crate::rules::{FIRST_FORMAT, FORMAT};
use crate::script::{Operation, Results, Row, Rows, Script, sql};

/// Asks whether a part has shut out the release before, and ended every migration.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IsFinished;

impl Operation for IsFinished {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT 1 FROM head WHERE format = :format AND NOT EXISTS (SELECT 1 FROM migrations WHERE finished = 0)",
            format = FORMAT,
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}

/// Gives the numbers of the migrations that a part has had.
pub(crate) struct ReadMigrations;

impl Operation for ReadMigrations {
    type Output = Vec<i64>;

    fn write(&self, script: &mut Script) {
        sql!(script, "SELECT number FROM migrations");
    }

    fn read(&self, results: &mut Results) -> Vec<i64> {
        results.rows().map(|mut row| row.int()).collect()
    }
}

/// Raises the format, or else gives the names of the old backends that hold a lease.
pub(crate) struct ShutOut;

impl Operation for ShutOut {
    type Output = Vec<String>;

    fn write(&self, script: &mut Script) {
        script.must_last = true;
        sql!(
            script,
            // A backend that joins locks the head too.
            "UPDATE head SET format = format",
            // A restore of an earlier backup may have left this table as it was.
            "UPDATE migrations SET finished = 0 WHERE (SELECT format FROM head) = :first",
            // A later part has only the leases that its split copied, which nothing ends.
            "UPDATE head SET format = :format
             WHERE part > 0 OR NOT EXISTS (SELECT 1 FROM leases WHERE state = 0 AND backend NOT IN (SELECT backend FROM terms))",
            "SELECT name FROM leases, head
             WHERE format = :first AND leases.state = 0 AND backend NOT IN (SELECT backend FROM terms) ORDER BY name",
            first = FIRST_FORMAT,
            format = FORMAT,
        );
    }

    fn read(&self, results: &mut Results) -> Vec<String> {
        results.rows().map(|mut row| row.text()).collect()
    }
}

/// One round of a migration's last step, with the rows that the round before gave. Gives any next round.
pub(crate) struct FinishStep(&'static Migration, Rows);

impl FinishStep {
    pub fn first(migration: &'static Migration) -> Option<Self> {
        Some(Self(migration, Rows::new()))
    }
}

impl Operation for FinishStep {
    type Output = Option<Self>;

    fn write(&self, script: &mut Script) {
        self.1.iter().for_each(|row| (self.0.convert)(script, row));
        (self.0.finish)(script);
    }

    fn read(&self, results: &mut Results) -> Option<Self> {
        let rows = (0..Script::of(self).results()).flat_map(|_| results.rows());
        let rows = Rows::from_iter(rows.map(Row::rest));
        (!rows.is_empty()).then_some(Self(self.0, rows))
    }
}

pub(crate) struct MarkFinished(pub i64);

impl Operation for MarkFinished {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE migrations SET finished = 1 WHERE number = :number",
            number = self.0,
        );
    }

    fn read(&self, _: &mut Results) {}
}
