//! The epochs that a ledger never had, though another restore of it may have.
//!
//! Each range is a row of `barred`, whose ID is longer than any key's. So moves and splits carry it.

use std::ops::Range;

use super::bars::NEVER;
use crate::script::{Operation, Results, Script, sql};

fn id(start: u64, end: u64) -> Vec<u8> {
    [*b"skipped.", start.to_be_bytes(), end.to_be_bytes()].concat()
}

/// Records that a recovery has passed over these epochs.
#[derive(Clone, Debug)]
pub struct SkipEpochs(pub Range<u64>);

impl Operation for SkipEpochs {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "INSERT INTO barred (id, until_age) VALUES (:id, :never) ON CONFLICT DO NOTHING",
            id = &id(self.0.start, self.0.end)[..],
            never = NEVER,
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Asks whether a recovery has passed over this epoch.
#[derive(Clone, Copy, Debug)]
pub struct WasSkipped(pub u64);

impl Operation for WasSkipped {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT id FROM barred WHERE id >= :least AND id <= :most",
            least = &id(0, 0)[..],
            most = &id(self.0, u64::MAX)[..],
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        (results.rows()).any(|mut row| row.bytes().last_chunk() > Some(&self.0.to_be_bytes()))
    }
}
