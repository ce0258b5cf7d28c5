//! Photos' events. Each part of a ledger numbers its own from 1, with no gap, and one driver's in
//! the order of their receipts.
//!
//! A relay repeats four steps: [`NumberEvents`], [`ReadEvents`] after the cursor, publishing, and [`MarkRelay`].
//! Two relays at once cause only repeats.

use super::items::{Extras, ItemId};
use super::photos::Digest;
use crate::script::{Operation, Results, Row, Script, Value, sql, wide};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The part, the epoch and the number together name an event for good.
    pub number: u64,
    /// The ledger's epoch when the event got its number.
    pub epoch: u64,
    pub driver: String,
    pub item: ItemId,
    /// `None` only for an imported photo.
    pub digest: Option<Digest>,
    pub bytes: u64,
    pub key: String,
    pub at_us: u64,
    pub origin: Origin,
    /// Counts the events of `origin.backend` in this part, from 1.
    pub backend_number: u64,
    /// They are kept only with the receipt, so an item that has since been erased has none, or empty ones.
    pub extras: Option<Extras>,
}

/// Where an event came from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Origin {
    /// The ID of the backend's lease, or 0 for an operator's command.
    pub backend: u64,
    /// Is handed back unread.
    pub note: Vec<u8>,
}

/// Gives the delivery's photo an event if the driver's verdict is 1.
pub(super) fn announce(
    script: &mut Script,
    id: Value,
    driver: &String,
    item: &ItemId,
    origin: &Origin,
) {
    sql!(
        script,
        "INSERT INTO pending (driver, delivery, digest, bytes, object, at_us, backend, note)
         SELECT driver, delivery, digest, bytes, object, at_us, :backend, :note FROM photos, drivers
         WHERE id = :id AND verdict = 1 AND driver = :driver AND delivery = :delivery",
        id = id,
        driver = driver,
        delivery = item,
        backend = wide(origin.backend),
        note = &origin.note[..],
    );
}

/// How far a part's events have come.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EventCursor {
    pub epoch: u64,
    /// Events up to this number can no longer be read.
    pub trimmed: u64,
    /// Events up to this number have reached their next owner.
    pub published: u64,
    /// The last event's number.
    pub numbered: u64,
    /// Some events wait for their numbers.
    pub pending: bool,
    /// Rises with each [`MarkRelay`] that succeeds.
    pub version: u64,
    /// What that left.
    pub note: Vec<u8>,
}

fn read_cursor(row: &mut Row) -> EventCursor {
    EventCursor {
        epoch: row.count(),
        trimmed: row.count(),
        published: row.count(),
        numbered: row.count(),
        pending: row.count() > 0,
        version: row.count(),
        note: row.bytes(),
    }
}

/// Records how far the relay has published, unless the cursor has changed hands. Gives `true` if it did.
#[derive(Clone, Debug)]
pub struct MarkRelay {
    /// The epoch and version of the cursor that the caller last saw. A success adds 1 to the version.
    pub epoch: u64,
    pub version: u64,
    /// The cursor never moves back, or past the last event.
    pub published: u64,
    pub note: Vec<u8>,
}

impl Operation for MarkRelay {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE relay SET version = version + 1, note = :note,
                 published = CASE WHEN :published > published AND :published <= numbered THEN :published ELSE published END
             WHERE version = :version AND (SELECT epoch FROM head) = :epoch
             RETURNING 1",
            epoch = self.epoch,
            version = self.version,
            published = self.published,
            note = &self.note[..],
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}

/// Numbers the events that are waiting, oldest first, and at most 10,000.
#[derive(Clone, Copy, Debug)]
pub struct NumberEvents {
    pub limit: u64,
}

impl Operation for NumberEvents {
    type Output = EventCursor;

    fn write(&self, script: &mut Script) {
        script.must_last = true;
        sql!(
            script,
            "UPDATE relay SET numbered = numbered",
            // A restored ledger would give numbers that its epoch has used already.
            "INSERT INTO events (number, epoch, pending_id, backend_number,
                                 driver, delivery, digest, bytes, object, at_us, backend, note)
             SELECT (SELECT numbered FROM relay) + row_number() OVER (ORDER BY id), (SELECT epoch FROM head), id,
                    coalesce((SELECT numbered FROM origins WHERE origins.backend = oldest.backend), 0)
                        + row_number() OVER (PARTITION BY backend ORDER BY id),
                    driver, delivery, digest, bytes, object, at_us, backend, note
             FROM (SELECT * FROM pending ORDER BY id LIMIT :limit) AS oldest
             WHERE (SELECT state FROM head) <> 2",
            "INSERT INTO origins (backend, numbered)
             SELECT backend, max(backend_number) FROM events WHERE number > (SELECT numbered FROM relay) GROUP BY backend
             ON CONFLICT (backend) DO UPDATE SET numbered = excluded.numbered",
            // The bound and `IS TRUE` keep PostgreSQL from joining the tables, which is quadratic in a
            // backlog that its statistics have yet to see.
            "DELETE FROM pending
             WHERE id <= (SELECT max(pending_id) FROM events WHERE number > (SELECT numbered FROM relay))
               AND (id IN (SELECT pending_id FROM events WHERE number > (SELECT numbered FROM relay) LIMIT 10000)) IS TRUE",
            "UPDATE relay SET numbered = coalesce((SELECT max(number) FROM events), numbered)",
            "SELECT epoch, trimmed, published, numbered, coalesce((SELECT max(id) FROM pending), 0), version, note
             FROM head, relay",
            limit = self.limit.min(10_000),
        );
    }

    fn read(&self, results: &mut Results) -> EventCursor {
        read_cursor(&mut results.one())
    }
}

/// Gives numbered events in order, whether or not they were published.
#[derive(Clone, Copy, Debug)]
pub struct ReadEvents {
    pub after: u64,
    pub limit: u64,
}

/// Its events and its cursor are from one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventPage {
    pub events: Vec<Event>,
    pub cursor: EventCursor,
}

impl EventPage {
    /// Whether numbered events follow its last.
    pub fn has_more(&self) -> bool {
        (self.events.last()).is_some_and(|it| it.number < self.cursor.numbered)
    }
}

impl ReadEvents {
    /// The same, but the page ends with the event that brings it to about this size.
    pub fn within(self, bytes: u64) -> impl Operation<Output = EventPage> {
        ReadWithin(self, bytes)
    }
}

impl Operation for ReadEvents {
    type Output = EventPage;

    fn write(&self, script: &mut Script) {
        self.within(u32::MAX.into()).write(script);
    }

    fn read(&self, results: &mut Results) -> EventPage {
        self.within(u32::MAX.into()).read(results)
    }
}

struct ReadWithin(ReadEvents, u64);

impl Operation for ReadWithin {
    type Output = EventPage;

    fn write(&self, script: &mut Script) {
        script.commit_before_a_long_read();
        // One statement, so that the cursor and the page are from one moment, though no lock keeps events from being
        // numbered or trimmed meanwhile. The cursor is the first row.
        sql!(
            script,
            "SELECT 0 AS number, epoch, trimmed, published, numbered, coalesce((SELECT max(id) FROM pending), 0), version, note,
                 :none, :none, :none, :none, :none
             FROM head, relay
             UNION ALL
             SELECT number, epoch, bytes, at_us, backend_number, 0, backend, note, driver, delivery, digest, object, extras
             FROM (SELECT *, sum(length(extras) + 256) OVER (ORDER BY number) - length(extras) - 256 AS earlier
                   FROM (SELECT *,
                            coalesce((SELECT extras FROM photos WHERE photos.driver = events.driver
                                      AND photos.delivery = events.delivery
                                      AND (photos.at_us + 0 IN (events.at_us, -1 - events.at_us)
                                           OR (photos.object = events.object AND photos.digest = events.digest))),
                                     (SELECT extras FROM remnants WHERE remnants.driver = events.driver
                                      AND remnants.delivery = events.delivery AND remnants.at_us = events.at_us),
                                     :unknown) AS extras
                         FROM events WHERE number > :after ORDER BY number LIMIT :limit) AS page) AS sized
             WHERE earlier < :room ORDER BY number",
            unknown = Extras::column(None),
            none = &b""[..],
            after = self.0.after,
            limit = self.0.limit,
            room = self.1,
        );
    }

    fn read(&self, results: &mut Results) -> EventPage {
        let mut rows = results.rows().peekable();
        let cursor = rows.next_if(Row::starts_with_zero);
        let events = rows.map(|mut row| Event {
            number: row.count(),
            epoch: row.count(),
            bytes: row.count(),
            at_us: row.count(),
            backend_number: row.count(),
            origin: Origin {
                backend: row.skip().wide(),
                note: row.bytes(),
            },
            driver: row.text(),
            item: ItemId::read(&mut row),
            digest: row.bytes().try_into().ok(),
            key: row.text(),
            extras: Extras::read(&mut row),
        });
        EventPage {
            events: events.collect(),
            cursor: read_cursor(cursor.unwrap_or_else(|| results.lacking()).skip()),
        }
    }
}

/// Removes the oldest events, up to the first whose photo is not older than `before_us`. Gives how
/// many it removed, so repeat it until that is 0. Once there has been a relay, it removes only
/// what was published.
#[derive(Clone, Copy, Debug)]
pub struct TrimEvents {
    pub before_us: u64,
    pub limit: u64,
}

impl Operation for TrimEvents {
    type Output = u64;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE relay SET trimmed = trimmed RETURNING trimmed",
            // An event that has not been published stays, however old it is.
            "UPDATE relay SET trimmed = coalesce(
                 (SELECT min(number) - 1 FROM events
                  WHERE number > trimmed AND number <= trimmed + :limit AND (at_us >= :before OR number > published)),
                 CASE WHEN published < trimmed + :limit THEN published ELSE trimmed + :limit END)
             RETURNING trimmed",
            "DELETE FROM remnants WHERE (driver, delivery, at_us) IN (
                 SELECT driver, delivery, at_us FROM events WHERE number <= (SELECT trimmed FROM relay))",
            "DELETE FROM events WHERE number <= (SELECT trimmed FROM relay)",
            // A fleet with no dispatch never has a relay, so nothing else would remove its events.
            "DELETE FROM pending WHERE (SELECT version FROM relay) = 0 AND at_us < :before
                 AND id IN (SELECT id FROM pending ORDER BY id LIMIT :limit)
             RETURNING 1",
            before = self.before_us,
            limit = self.limit.min(u32::MAX.into()),
        );
    }

    fn read(&self, results: &mut Results) -> u64 {
        let (before, after) = (results.one().count(), results.one().count());
        after - before + results.rows().count() as u64
    }
}
