//! What the database has on its disk: room for a claim, and what was erased.

use crate::script::{Operation, Results, Script, sql};

/// Writes a row of these bytes and deletes it, which fails if the tables have no room for them.
#[derive(Clone, Debug)]
pub struct TryRoom(pub Vec<u8>);

impl Operation for TryRoom {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "INSERT INTO photos (driver, delivery, digest, bytes, object, at_us, extras)
             VALUES (:nobody, :none, :none, 0, :none, 0, :filler)",
            "DELETE FROM photos WHERE driver = :nobody AND delivery = :none",
            filler = &self.0[..],
            nobody = &[0xff][..],
            none = &b""[..],
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// How many bytes of SQLite's file hold nothing, as after a deletion. New rows take those first.
#[derive(Clone, Copy, Debug)]
pub struct ReadFreeBytes;

impl Operation for ReadFreeBytes {
    type Output = u64;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size",
        );
    }

    fn read(&self, results: &mut Results) -> u64 {
        results.one().count()
    }
}

/// Moves SQLite's log into its tables. It logs a warning if it cannot, and a wipe then fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Checkpoint {
    /// The log keeps its room, for the next commits.
    Reuse,
    /// The log is emptied, since it has the earlier contents of rows.
    Wipe,
}

impl Operation for Checkpoint {
    type Output = ();

    fn write(&self, script: &mut Script) {
        script.checkpoint = Some(*self);
    }

    fn read(&self, _: &mut Results) {}
}
