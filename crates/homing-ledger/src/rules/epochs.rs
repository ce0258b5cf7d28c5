//! The epochs that a ledger never had, though another restore of it may have, and where its own ended.
//!
//! The release before keeps each record in the ID of a row of `barred`. So those rows are read too, and are
//! written until that release is shut out.

use std::ops::Range;

use super::FIRST_FORMAT;
use super::bars::NEVER;
use crate::script::{Operation, Results, Script, sql};
use crate::{Head, LedgerId};

const SKIPPED: &[u8] = b"skipped.";
const ENDED: &[u8] = b"ended.";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Record {
    /// A range's start and end.
    Skipped([u64; 2]),
    /// A part's index, its epoch, and its last event's number.
    Ended(LedgerId, [u64; 3]),
}

impl Record {
    pub fn write(self, script: &mut Script) {
        match self {
            Self::Skipped([start, stop]) => sql!(
                script,
                "INSERT INTO skipped_epochs (start, stop) VALUES (:start, :stop) ON CONFLICT DO NOTHING",
                start = start,
                stop = stop,
            ),
            Self::Ended(ledger, [part, epoch, numbered]) => sql!(
                script,
                "INSERT INTO epoch_ends (ledger, part, epoch, numbered) VALUES (:ledger, :part, :epoch, :numbered)
                 ON CONFLICT DO NOTHING",
                ledger = &ledger.0[..],
                part = part,
                epoch = epoch,
                numbered = numbered,
            ),
        }
        sql!(
            script,
            "INSERT INTO barred (id, until_age) SELECT :id, :never FROM head WHERE format = :first ON CONFLICT DO NOTHING",
            id = &self.to_old()[..],
            never = NEVER,
            first = FIRST_FORMAT,
        );
    }

    fn to_old(self) -> Vec<u8> {
        match self {
            Self::Skipped(numbers) => {
                [SKIPPED, numbers.map(u64::to_be_bytes).as_flattened()].concat()
            }
            Self::Ended(ledger, numbers) => [
                ENDED,
                &ledger.0,
                numbers.map(u64::to_be_bytes).as_flattened(),
            ]
            .concat(),
        }
    }

    pub fn from_old(id: &[u8]) -> Option<Self> {
        fn numbers<const N: usize>(bytes: &[u8]) -> Option<[u64; N]> {
            let chunks = <[_; N]>::try_from(bytes.as_chunks().0).ok()?;
            Some(chunks.map(u64::from_be_bytes))
        }
        if let Some(rest) = id.strip_prefix(SKIPPED) {
            return numbers(rest).map(Self::Skipped);
        }
        let (ledger, rest) = id.strip_prefix(ENDED)?.split_first_chunk()?;
        Some(Self::Ended(LedgerId(*ledger), numbers(rest)?))
    }

    /// There are two for each recovery. A key's bar has a shorter ID.
    pub fn select_old(script: &mut Script) {
        sql!(
            script,
            "SELECT id FROM barred WHERE id > :skipped AND id < :after_skipped AND length(id) > 16
             UNION ALL SELECT id FROM barred WHERE id > :ended AND id < :after_ended AND length(id) > 16",
            skipped = SKIPPED,
            after_skipped = &b"skipped/"[..],
            ended = ENDED,
            after_ended = &b"ended/"[..],
        );
    }

    /// The old rows come first, since a migration may be moving them.
    fn select_all(script: &mut Script) {
        Self::select_old(script);
        sql!(
            script,
            "SELECT start, stop FROM skipped_epochs",
            "SELECT ledger, part, epoch, numbered FROM epoch_ends",
        );
    }

    fn read_all(results: &mut Results) -> impl Iterator<Item = Self> {
        let old = (results.rows()).filter_map(|mut it| Self::from_old(&it.bytes()));
        let skipped = (results.rows()).map(|mut it| Self::Skipped([it.count(), it.count()]));
        let ended = results.rows().map(|mut it| {
            let ledger = LedgerId(it.bytes().try_into().unwrap_or_default());
            Self::Ended(ledger, [it.count(), it.count(), it.count()])
        });
        old.chain(skipped).chain(ended)
    }
}

/// Records that a recovery has passed over these epochs.
#[derive(Clone, Debug)]
pub struct SkipEpochs(pub Range<u64>);

impl Operation for SkipEpochs {
    type Output = ();

    fn write(&self, script: &mut Script) {
        Record::Skipped([self.0.start, self.0.end]).write(script);
    }

    fn read(&self, _: &mut Results) {}
}

/// Asks whether a recovery has passed over this epoch.
#[derive(Clone, Copy, Debug)]
pub struct WasSkipped(pub u64);

impl Operation for WasSkipped {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        Record::select_all(script);
    }

    fn read(&self, results: &mut Results) -> bool {
        Record::read_all(results).any(
            |it| matches!(it, Record::Skipped([start, stop]) if (start..stop).contains(&self.0)),
        )
    }
}

/// Records that the events up to this number are of the head's epoch or an earlier one. That outlasts their trimming.
#[derive(Clone, Debug)]
pub struct EndEpoch(pub Head, pub u64);

impl Operation for EndEpoch {
    type Output = ();

    fn write(&self, script: &mut Script) {
        let Self(head, numbered) = self;
        Record::Ended(head.id, [head.part.index as u64, head.epoch, *numbered]).write(script);
    }

    fn read(&self, _: &mut Results) {}
}

/// Gives the number that [`EndEpoch`] has recorded for the head's epoch, or else 0.
#[derive(Clone, Debug)]
pub struct ReadEpochEnd(pub Head);

impl Operation for ReadEpochEnd {
    type Output = u64;

    fn write(&self, script: &mut Script) {
        Record::select_all(script);
    }

    fn read(&self, results: &mut Results) -> u64 {
        let own = (self.0.id, self.0.part.index as u64, self.0.epoch);
        let numbers = Record::read_all(results).filter_map(|it| match it {
            Record::Ended(id, [part, epoch, numbered]) if (id, part, epoch) == own => {
                Some(numbered)
            }
            _ => None,
        });
        numbers.max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Model, ReadHead};

    #[test]
    fn records_of_either_release_outlast_the_migration() {
        let mut ledger = Model::unfinished(LedgerId([1; 16]));
        let head = ledger.run(0, &ReadHead);
        let old_rows = |ledger: &Model| -> Vec<String> {
            let mut ids = ledger
                .0
                .prepare("SELECT hex(id) FROM barred ORDER BY id")
                .unwrap();
            Vec::from_iter(ids.query_map([], |it| it.get(0)).unwrap().flatten())
        };
        ledger.run(0, &(SkipEpochs(2..5), EndEpoch(head.clone(), 7)));
        let ended = format!("656E6465642E{}{:016}{:016}{:016}", "01".repeat(16), 0, 1, 7);
        let skipped = format!("736B69707065642E{:016}{:016}", 2, 5);
        assert_eq!(old_rows(&ledger), [ended, skipped]);
        // That is all that the release before writes.
        (ledger
            .0
            .execute_batch("DELETE FROM skipped_epochs; DELETE FROM epoch_ends"))
        .unwrap();
        for is_finished in [false, true] {
            let skipped = [1, 2, 4, 5].map(|it| ledger.run(0, &WasSkipped(it)));
            assert_eq!(skipped, [false, true, true, false]);
            let ends = [1, 2].map(|epoch| {
                ledger.run(
                    0,
                    &ReadEpochEnd(Head {
                        epoch,
                        ..head.clone()
                    }),
                )
            });
            assert_eq!(ends, [7, 0]);
            assert_eq!(old_rows(&ledger).is_empty(), is_finished);
            assert!(ledger.finish_migrations(0));
        }
        ledger.run(0, &SkipEpochs(8..9));
        assert!(ledger.run(0, &WasSkipped(8)) && old_rows(&ledger).is_empty());
    }
}
