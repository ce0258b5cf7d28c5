//! A ledger for simulators.

use rusqlite::Connection;
use rusqlite::backup::Backup;

use crate::database::sqlite;
use crate::rules::FIRST_FORMAT;
use crate::rules::migrations::MIGRATIONS;
use crate::rules::migrations::stages::{FinishStep, MarkFinished, ShutOut};
use crate::script::{Operation, Results, Script};
use crate::{LedgerId, Part, SetSite, SetState, Site, State};

/// The real rules, on a database in memory. It reads no clock and starts no thread, so the same
/// calls give the same answers.
///
/// The caller supplies the faults. To lose a request, do not run it. To lose an answer, run it and
/// report [`Error::Unknown`](crate::Error::Unknown). To restore a backup, go back to a clone.
#[derive(Debug)]
pub struct Model(pub(crate) Connection);

impl Model {
    /// A ledger as [`Ledger::create`](crate::Ledger::create) leaves it.
    pub fn new(id: LedgerId) -> Self {
        let mut connection = Connection::open_in_memory().expect("memory for a database");
        sqlite::prepare(&connection);
        sqlite::found(&mut connection, id, Part::WHOLE).expect("the schema is valid");
        Self(connection)
    }

    /// A ledger of the release before, as [`Ledger::migrate`](crate::Ledger::migrate) leaves it.
    pub fn unfinished(id: LedgerId) -> Self {
        let model = Self::new(id);
        let undo =
            format!("UPDATE head SET format = {FIRST_FORMAT}; UPDATE migrations SET finished = 0");
        model.0.execute_batch(&undo).expect("the schema is valid");
        model
    }

    /// Does what [`Ledger::finish_migrations`](crate::Ledger::finish_migrations) does, and says whether it could.
    pub fn finish_migrations(&mut self, now_us: u64) -> bool {
        let may = self.run(now_us, &ShutOut).is_empty();
        for migration in MIGRATIONS.iter().filter(|_| may) {
            let mut next = FinishStep::first(migration);
            while let Some(step) = next {
                next = self.run(now_us, &step);
            }
            self.run(now_us, &MarkFinished(migration.number));
        }
        may
    }

    /// A ledger that gives receipts to claims with this label.
    pub fn open(id: LedgerId, label: &str) -> Self {
        let mut model = Self::new(id);
        model.run(
            0,
            &SetSite(Site {
                label: label.into(),
                ..Site::default()
            }),
        );
        model.run(0, &SetState(State::Open));
        model
    }

    /// Commits the operation when the ledger's clock shows `now_us`.
    pub fn run<T: Operation>(&mut self, now_us: u64, operation: &T) -> T::Output {
        let rows = sqlite::transact(&mut self.0, &Script::of(operation), now_us);
        let mut results = Results::new(rows.expect("the rules are valid SQL"));
        let output = operation.read(&mut results);
        // In a batch, the next operation would take them for its own.
        assert!(results.is_empty(), "an operation has left rows unread");
        output
    }
}

impl Clone for Model {
    fn clone(&self) -> Self {
        let mut copy = Connection::open_in_memory().expect("memory for a database");
        sqlite::prepare(&copy);
        let copied = Backup::new(&self.0, &mut copy).and_then(|backup| backup.step(-1));
        copied.expect("memory for a copy");
        Self(copy)
    }
}
