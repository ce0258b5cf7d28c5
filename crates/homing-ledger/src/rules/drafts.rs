//! A *draft* is the start of a slow upload, kept in the store as *pieces* so that any backend can go on from it.
//!
//! A piece is recorded before it is written, so none is ever left without a row. No receipt rests on a
//! piece, and its bytes may be deleted once its draft has ended.

use super::lock_driver;
use crate::script::{Operation, Results, Row, Script, fingerprint, sql, wide};
use crate::{ItemId, Quota};

const HOUR_US: u64 = 3_600_000_000;
/// A draft is abandoned this long after its last piece.
const LASTS_US: u64 = 7 * 24 * HOUR_US;
/// An ended draft's pieces are deleted once more after this long, since a write may have been late.
const SECOND_LOOK_US: u64 = HOUR_US;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DraftId {
    pub driver: String,
    /// Random.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draft {
    pub id: DraftId,
    pub item: ItemId,
    /// How far its pieces reach.
    pub bytes: u64,
    /// When it got its last piece.
    pub at_us: u64,
    pub has_ended: bool,
}

impl Draft {
    fn from_row(mut row: Row) -> Self {
        let (driver, number) = (row.text(), row.wide());
        Self {
            id: DraftId { driver, number },
            item: ItemId::read(&mut row),
            bytes: row.count(),
            at_us: row.count(),
            has_ended: row.int() != 0,
        }
    }
}

/// Two backends may add to one draft, so pieces can overlap. One may never have been written.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Piece {
    pub start: u64,
    pub bytes: u64,
    /// No other write has used it.
    pub key: String,
}

/// Records a piece that is about to be written, and charges it to the driver's quota.
#[derive(Clone, Debug, Default)]
pub struct AddPiece {
    pub draft: DraftId,
    pub item: ItemId,
    pub piece: Piece,
    pub token_expiry_s: u64,
    pub quota: Quota,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Added {
    Recorded,
    /// The draft has ended, or lacks what comes before this piece.
    Lost,
    /// The driver is revoked, or has no quota for it.
    Refused,
}

impl Operation for AddPiece {
    type Output = Added;

    fn write(&self, script: &mut Script) {
        let (driver, number, piece) = (&self.draft.driver, self.draft.number, &self.piece);
        let id = lock_driver(script, driver);
        sql!(
            script,
            "UPDATE drivers SET day = :now / 86400000000, day_bytes = 0 WHERE id = :id AND day <> :now / 86400000000",
            "UPDATE drivers SET verdict = CASE
                 WHEN EXISTS (SELECT 1 FROM drafts WHERE driver = :driver AND number = :number AND ended = 1) THEN 2
                 WHEN :start > 0 AND NOT EXISTS (SELECT 1 FROM pieces WHERE driver = :driver AND number = :number
                                                 AND start < :start AND start + bytes >= :start) THEN 2
                 WHEN EXISTS (SELECT 1 FROM pieces
                              WHERE driver = :driver AND number = :number AND start = :start AND object = :key) THEN 3
                 WHEN EXISTS (SELECT 1 FROM revocations
                              WHERE driver = :driver AND until_s > :lifted AND until_s >= :expiry) THEN 4
                 WHEN :charge > :stored_limit - stored_bytes OR :charge > :daily_limit - day_bytes THEN 4
                 ELSE 1 END
             WHERE id = :id RETURNING verdict",
            "UPDATE drivers SET stored_bytes = stored_bytes + :charge, day_bytes = day_bytes + :charge
             WHERE id = :id AND verdict = 1",
            "INSERT INTO drafts (driver, number, delivery, bytes, at_us, due_us)
             SELECT :driver, :number, :delivery, :reach, :now, :now + :lasts FROM drivers WHERE id = :id AND verdict = 1
             ON CONFLICT (driver, number) DO UPDATE SET at_us = excluded.at_us, due_us = excluded.due_us,
                 bytes = CASE WHEN excluded.bytes > drafts.bytes THEN excluded.bytes ELSE drafts.bytes END",
            "INSERT INTO pieces (driver, number, start, bytes, object, day)
             SELECT :driver, :number, :start, :bytes, :key, day FROM drivers WHERE id = :id AND verdict = 1",
            id = id,
            driver = driver,
            number = wide(number),
            start = piece.start,
            key = &piece.key,
            lifted = wide(0),
            expiry = wide(self.token_expiry_s),
            charge = Quota::charge(piece.bytes),
            stored_limit = self.quota.stored_bytes,
            daily_limit = self.quota.daily_bytes,
            delivery = &self.item,
            reach = piece.start + piece.bytes,
            lasts = LASTS_US,
            bytes = piece.bytes,
        );
    }

    fn read(&self, results: &mut Results) -> Added {
        match results.one().int() {
            2 => Added::Lost,
            4 => Added::Refused,
            _ => Added::Recorded,
        }
    }
}

fn select_pieces(script: &mut Script, draft: &DraftId, has_ended: bool) {
    sql!(
        script,
        "SELECT start, bytes, object FROM pieces WHERE driver = :driver AND number = :number
         AND EXISTS (SELECT 1 FROM drafts WHERE driver = :driver AND number = :number AND ended = :ended)
         ORDER BY start",
        driver = &draft.driver,
        number = wide(draft.number),
        ended = has_ended,
    );
}

fn read_pieces(results: &mut Results) -> Vec<Piece> {
    let pieces = results.rows().map(|mut row| Piece {
        start: row.count(),
        bytes: row.count(),
        key: row.text(),
    });
    pieces.collect()
}

/// Gives a draft's pieces in the order of their starts, or none if it has ended.
#[derive(Clone, Debug)]
pub struct ReadDraft(pub DraftId);

impl Operation for ReadDraft {
    type Output = Vec<Piece>;

    fn write(&self, script: &mut Script) {
        script.drivers.push(fingerprint(&self.0.driver));
        select_pieces(script, &self.0, false);
    }

    fn read(&self, results: &mut Results) -> Vec<Piece> {
        read_pieces(results)
    }
}

/// Bars a draft's pieces, and frees their share of the quota. Gives them, so that their bytes can be deleted.
#[derive(Clone, Debug)]
pub struct EndDraft(pub DraftId);

impl Operation for EndDraft {
    type Output = Vec<Piece>;

    fn write(&self, script: &mut Script) {
        let DraftId { driver, number } = &self.0;
        let id = lock_driver(script, driver);
        sql!(
            script,
            "UPDATE drivers SET
                 stored_bytes = stored_bytes - (SELECT sum(bytes + :overhead) FROM pieces
                     WHERE driver = :driver AND number = :number),
                 day_bytes = day_bytes - (SELECT coalesce(sum(bytes + :overhead), 0) FROM pieces
                     WHERE driver = :driver AND number = :number AND pieces.day = drivers.day)
             WHERE id = :id AND EXISTS (SELECT 1 FROM drafts WHERE driver = :driver AND number = :number AND ended = 0)",
            "UPDATE drafts SET ended = 1, due_us = :now + :wait WHERE driver = :driver AND number = :number AND ended = 0",
            id = id,
            driver = driver,
            number = wide(*number),
            overhead = Quota::charge(0),
            wait = SECOND_LOOK_US,
        );
        select_pieces(script, &self.0, true);
    }

    fn read(&self, results: &mut Results) -> Vec<Piece> {
        read_pieces(results)
    }
}

/// Removes the rows of a draft that has ended.
#[derive(Clone, Debug)]
pub struct ForgetDraft(pub DraftId);

impl Operation for ForgetDraft {
    type Output = ();

    fn write(&self, script: &mut Script) {
        lock_driver(script, &self.0.driver);
        sql!(
            script,
            "DELETE FROM pieces WHERE driver = :driver AND number = :number
             AND EXISTS (SELECT 1 FROM drafts WHERE driver = :driver AND number = :number AND ended = 1)",
            "DELETE FROM drafts WHERE driver = :driver AND number = :number AND ended = 1",
            driver = &self.0.driver,
            number = wide(self.0.number),
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Gives one of a part's drafts that is abandoned, or ended a while ago. No other caller gets it for an hour.
#[derive(Clone, Copy, Debug)]
pub struct TakeDueDraft;

impl Operation for TakeDueDraft {
    type Output = Option<Draft>;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE drafts SET due_us = :now + :wait
             WHERE (driver, number) = (SELECT driver, number FROM drafts ORDER BY due_us LIMIT 1) AND due_us + 0 <= :now
             RETURNING driver, number, delivery, bytes, at_us, ended",
            wait = HOUR_US,
        );
    }

    fn read(&self, results: &mut Results) -> Option<Draft> {
        results.optional().map(Draft::from_row)
    }
}

/// Gives a page of one part's drafts, in the order of their IDs. An empty page is the last.
#[derive(Clone, Debug, Default)]
pub struct ListDrafts {
    pub after: DraftId,
}

impl Operation for ListDrafts {
    type Output = Vec<Draft>;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT driver, number, delivery, bytes, at_us, ended FROM drafts
             WHERE (driver, number) > (:driver, :number) ORDER BY driver, number LIMIT 1000",
            driver = &self.after.driver,
            number = wide(self.after.number),
        );
    }

    fn read(&self, results: &mut Results) -> Vec<Draft> {
        results.rows().map(Draft::from_row).collect()
    }
}

/// Gives some of an item's drafts that have not ended.
#[derive(Clone, Debug)]
pub struct FindDrafts {
    pub driver: String,
    pub item: ItemId,
}

impl Operation for FindDrafts {
    type Output = Vec<Draft>;

    fn write(&self, script: &mut Script) {
        let id = fingerprint(&self.driver);
        script.drivers.push(id);
        sql!(
            script,
            "SELECT :id, driver, number, delivery, bytes, at_us, ended
             FROM :each LEFT JOIN drafts ON driver = :driver AND delivery = :delivery AND ended = 0
             WHERE coalesce(ended, 1) = 0 AND (number IN (
                 SELECT number FROM drafts AS first WHERE driver = :driver AND delivery = :delivery AND ended = 0 LIMIT 256
             )) IS TRUE",
            id = &id[..],
            driver = &self.driver,
            delivery = &self.item,
        );
    }

    fn read(&self, results: &mut Results) -> Vec<Draft> {
        results
            .rows()
            .map(|it| Draft::from_row(it.without_driver()))
            .collect()
    }
}
