//! The epochs that a ledger never had, though another restore of it may have, and where its own ended.
//!
//! Each record is a row of `barred`, whose ID is longer than any key's. So moves and splits carry it.

use std::ops::Range;

use super::bars::NEVER;
use crate::Head;
use crate::script::{Operation, Results, Script, sql};

fn id(start: u64, end: u64) -> Vec<u8> {
    [*b"skipped.", start.to_be_bytes(), end.to_be_bytes()].concat()
}

/// A move or a split carries it to parts that number their events anew, so it names its own.
fn end_id(head: &Head, numbered: u64) -> Vec<u8> {
    let numbers = [head.part.index as u64, head.epoch, numbered].map(u64::to_be_bytes);
    [&b"ended."[..], &head.id.0, numbers.as_flattened()].concat()
}

fn record(script: &mut Script, id: &[u8]) {
    sql!(
        script,
        "INSERT INTO barred (id, until_age) VALUES (:id, :never) ON CONFLICT DO NOTHING",
        id = id,
        never = NEVER,
    );
}

fn select(script: &mut Script, least: &[u8], most: &[u8]) {
    sql!(
        script,
        "SELECT id FROM barred WHERE id >= :least AND id <= :most",
        least = least,
        most = most,
    );
}

/// Records that a recovery has passed over these epochs.
#[derive(Clone, Debug)]
pub struct SkipEpochs(pub Range<u64>);

impl Operation for SkipEpochs {
    type Output = ();

    fn write(&self, script: &mut Script) {
        record(script, &id(self.0.start, self.0.end));
    }

    fn read(&self, _: &mut Results) {}
}

/// Asks whether a recovery has passed over this epoch.
#[derive(Clone, Copy, Debug)]
pub struct WasSkipped(pub u64);

impl Operation for WasSkipped {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        select(script, &id(0, 0), &id(self.0, u64::MAX));
    }

    fn read(&self, results: &mut Results) -> bool {
        (results.rows()).any(|mut row| row.bytes().last_chunk() > Some(&self.0.to_be_bytes()))
    }
}

/// Records that the events up to this number are of the head's epoch or an earlier one. That outlasts their trimming.
#[derive(Clone, Debug)]
pub struct EndEpoch(pub Head, pub u64);

impl Operation for EndEpoch {
    type Output = ();

    fn write(&self, script: &mut Script) {
        record(script, &end_id(&self.0, self.1));
    }

    fn read(&self, _: &mut Results) {}
}

/// Gives the number that [`EndEpoch`] has recorded for the head's epoch, or else 0.
#[derive(Clone, Debug)]
pub struct ReadEpochEnd(pub Head);

impl Operation for ReadEpochEnd {
    type Output = u64;

    fn write(&self, script: &mut Script) {
        select(script, &end_id(&self.0, 0), &end_id(&self.0, u64::MAX));
    }

    fn read(&self, results: &mut Results) -> u64 {
        let numbers = (results.rows()).filter_map(|mut it| it.bytes().last_chunk().copied());
        numbers.map(u64::from_be_bytes).max().unwrap_or(0)
    }
}
