//! Carries one ledger's contents into another. The source is a folder's own, so it has one part.
//! Each call can be cut short anywhere and made again.

use std::collections::HashMap;

use crate::rules::moves::{
    AdoptEvents, EndLoan, HoldCopy, Inherit, InheritFormat, LastReceipts, ReadCounters, TakeCopy,
    note_of_loan,
};
use crate::rules::tables::{
    ClearRows, DAILY_USE, KEPT, KEY_MARKS, KEY_SETS, LASTING_BARS, ReadRows, SKIPPED_EPOCHS,
    TABLES, Table, WITHDRAWALS, WriteRows,
};
use crate::script::{Operation, Results, Script, Value, sql};
use crate::{Error, Event, Ledger, LedgerId, Origin, Part, ReadEvents, ReadHead};

/// A commit takes no more rows once it has this many bytes.
const COMMIT_BYTES: usize = 1 << 20;
const EVENTS_AT_ONCE: u64 = 250;

impl Ledger {
    /// Fills the parts that no store has used with all that the sealed `source` holds. Of two calls at once, the earlier fails.
    pub async fn copy_from(&self, source: &Self) -> Result<(), Error> {
        let head = source.run(&ReadHead).await?;
        // A source that is opened again gets another label.
        let done = format!("copied {}", head.site.as_ref().map_or("", |it| &it.label));
        let token = hex::encode(crate::database::random::<16>());
        for part in 0..self.parts() {
            if !self
                .run_on(
                    part,
                    &TakeCopy {
                        token: &token,
                        done: &done,
                    },
                )
                .await?
            {
                continue;
            }
            let hold = || {
                vec![HoldCopy {
                    token: &token,
                    then: &token,
                }]
            };
            for table in &*TABLES {
                while self.run_on(part, &(hold(), ClearRows(table))).await?.1 {}
                self.copy_to(part, source, table, hold, |_| None).await?;
            }
            let (now, counters) = source.run(&(ReadHead, ReadCounters)).await?;
            let is_finished = source.is_finished().await?;
            if now != head {
                return Err(Error::Unknown(format!(
                    "{} was opened again meanwhile",
                    source.place(0)
                )));
            }
            self.run_on(
                part,
                &(
                    HoldCopy {
                        token: &token,
                        then: &done,
                    },
                    (counters, InheritFormat { is_finished }),
                ),
            )
            .await?;
        }
        Ok(())
    }

    /// Bars the keys that `source` has barred for good, and counts its drivers' use of the day.
    pub async fn add_bars_and_use(&self, source: &Self) -> Result<(), Error> {
        self.copy(source, &LASTING_BARS).await?;
        self.copy(source, &DAILY_USE).await
    }

    /// Takes the later of the two ledgers' words on each JWT key's withdrawal. If the move `is_final`, it also takes
    /// any set that `source` has fetched later. A backup's set could hold a key that has since been taken out.
    pub async fn add_jwt_keys(&self, source: &Self, is_final: bool) -> Result<(), Error> {
        self.copy(source, &WITHDRAWALS).await?;
        if is_final {
            self.copy(source, &KEY_SETS).await?;
        }
        Ok(())
    }

    /// Takes the kept updates of `source`, and says whether it did. Until the move `is_final` they may still be read
    /// there. So only a ledger that has never served takes them, in place of those that it took before.
    pub async fn add_kept(&self, source: &Self, is_final: bool) -> Result<bool, Error> {
        let counters = self.run(&ReadCounters).await?;
        // A final move leaves the roll at a number that names its source. A lease or another source's move raises it.
        let id @ LedgerId([a, b, c, ..]) = source.run(&ReadHead).await?.id;
        let named = u64::from(u32::from_be_bytes([1, a, b, c]));
        let has_no_others = counters.roll == 0 || (is_final && counters.roll == named);
        if has_no_others && counters.roll > 0 {
            while self
                .run_everywhere(&ClearRows(&KEPT))
                .await?
                .contains(&true)
            {}
        } else if has_no_others || is_final {
            self.end_loans(id).await?;
        } else {
            return Ok(false);
        }
        if is_final {
            let roll = if has_no_others {
                named
            } else {
                counters.roll + 1
            };
            self.run(&Inherit { roll, ..counters }).await?;
        }
        let note = |row: &[Value]| note_of_loan(row, id).filter(|_| !is_final);
        for part in 0..self.parts() {
            self.copy_to(part, source, &KEPT, Vec::new, note).await?;
        }
        self.copy(source, &KEY_MARKS).await?;
        Ok(true)
    }

    /// Drops the kept updates that an earlier import of `source` brought, since they may have been read there.
    async fn end_loans(&self, source: LedgerId) -> Result<(), Error> {
        for part in 0..self.parts() {
            let mut next = Some(Vec::new());
            while let Some(after) = next {
                let rows;
                (rows, next) = self.run_on(part, &ReadRows(&KEPT, after)).await?;
                let loans = rows.iter().filter_map(|it| EndLoan::of(it, source));
                self.run_on(part, &Vec::from_iter(loans)).await?;
            }
        }
        Ok(())
    }

    /// Whether this ledger can go on from the numbered events of `source`: it has had no relay, and has no others.
    pub async fn can_adopt_events(&self, source: &Self) -> Result<bool, Error> {
        let read = |after, limit| ReadEvents { after, limit };
        let cursor = self.run(&read(0, 0)).await?.cursor;
        if cursor.version > 0 || cursor.numbered == 0 {
            return Ok(cursor.version == 0);
        }
        let last = read(cursor.numbered - 1, 1);
        let (own, other) = (self.run(&last).await?, source.run(&last).await?);
        let name = |it: &Event| (it.number, it.epoch, it.at_us, it.driver.clone());
        Ok(match other.cursor.trimmed >= cursor.numbered {
            true => cursor.published == cursor.numbered,
            false => (own.events.first().zip(other.events.first()))
                .is_some_and(|(a, b)| name(a) == name(b)),
        })
    }

    /// Takes the numbered events of `source` with their numbers, if it [can](Self::can_adopt_events).
    pub async fn adopt_events(&self, source: &Self) -> Result<(), Error> {
        let (mut goes_on, limit) = (self.can_adopt_events(source).await?, EVENTS_AT_ONCE);
        let has_twins = goes_on && self.parts() > 1;
        // A ledger with events of its own may have had the epochs that the source skipped.
        for table in SKIPPED_EPOCHS.iter().filter(|_| goes_on) {
            self.copy(source, table).await?;
        }
        while goes_on {
            let after = self
                .run(&ReadEvents { after: 0, limit: 0 })
                .await?
                .cursor
                .numbered;
            let page = &source.run(&ReadEvents { after, limit }).await?;
            goes_on = self.run(&AdoptEvents { after, page }).await? && !page.events.is_empty();
        }
        match has_twins {
            true => self.drop_waiting_twins().await,
            false => Ok(()),
        }
    }

    /// The first part adopts every driver's events, so they must not wait in a later part too.
    async fn drop_waiting_twins(&self) -> Result<(), Error> {
        let adopted = self.origins_of_events(true).await?;
        for part in 1..self.parts() {
            let mut after = Some(0);
            while let Some(id) = after {
                let page = self.run_on(part, &ReadPending(id)).await?;
                after = page.last().map(|it| it.0);
                let twins = page.iter().filter(|it| adopted.contains_key(&it.1));
                self.run_on(part, &Vec::from_iter(twins.map(|it| DropPending(it.0))))
                    .await?;
            }
        }
        Ok(())
    }

    /// Numbers further events in a later epoch than `source` does, so that its followers skip none of them.
    pub async fn outrank(&self, source: &Self) -> Result<(), Error> {
        let epoch = source.run(&ReadCounters).await?.epoch + 1;
        self.run(&Inherit {
            epoch,
            age: 0,
            roll: 0,
            revision: 0,
        })
        .await
    }

    /// The origins of the events that may not have been published, or else of `all`, by their photos' keys.
    pub async fn origins_of_events(&self, all: bool) -> Result<HashMap<String, Origin>, Error> {
        let (mut origins, mut after) = (HashMap::new(), Some(0));
        // An event that gets its number meanwhile is found by the second loop.
        while let Some(id) = after {
            let page = self.run(&ReadPending(id)).await?;
            after = page.last().map(|it| it.0);
            origins.extend(page.into_iter().map(|(_, key, origin)| (key, origin)));
        }
        let cursor = self.run(&ReadEvents { after: 0, limit: 0 }).await?.cursor;
        let mut next = Some(if all { 0 } else { cursor.published });
        while let Some(after) = next {
            let limit = EVENTS_AT_ONCE;
            let events = self.run(&ReadEvents { after, limit }).await?.events;
            next = events.last().map(|it| it.number);
            origins.extend(events.into_iter().map(|it| (it.key, it.origin)));
        }
        Ok(origins)
    }

    /// When a part gave the last receipt that it still has. Those that were rebuilt from the store do not count.
    pub async fn last_receipt_us(&self, part: usize) -> Result<Option<u64>, Error> {
        self.last_receipt_before(part, u64::MAX).await
    }

    /// The same, among those that are earlier than a time.
    pub async fn last_receipt_before(
        &self,
        part: usize,
        mut before_us: u64,
    ) -> Result<Option<u64>, Error> {
        loop {
            match self.run_on(part, &LastReceipts { before_us }).await? {
                (0, 0) => return Ok(None),
                (0, earliest) => before_us = earliest,
                (last, _) => return Ok(Some(last)),
            }
        }
    }

    async fn copy(&self, source: &Self, table: &'static Table) -> Result<(), Error> {
        for part in 0..self.parts() {
            self.copy_to(part, source, table, Vec::new, |_| None)
                .await?;
        }
        Ok(())
    }

    async fn copy_to<'a>(
        &self,
        index: usize,
        source: &Self,
        table: &'static Table,
        hold: impl Fn() -> Vec<HoldCopy<'a>>,
        note: impl Fn(&[Value]) -> Option<Vec<Value>>,
    ) -> Result<(), Error> {
        let (mut next, of) = (Some(Vec::new()), self.parts());
        let size = |value: &Value| match value {
            Value::Int(_) => 8,
            Value::Bytes(bytes) => bytes.len(),
        };
        while let Some(after) = next {
            let mut rows;
            (rows, next) = source.run(&ReadRows(table, after)).await?;
            rows.retain(|it| table.belongs(it, Part { index, of }));
            let widest = rows.iter().map(|row| row.iter().map(size).sum()).max();
            for rows in rows.chunks(COMMIT_BYTES.div_ceil(widest.unwrap_or(1))) {
                let rows = rows
                    .iter()
                    .cloned()
                    .chain(rows.iter().filter_map(|it| note(it)))
                    .collect();
                self.run_on(index, &(hold(), WriteRows(table, rows)))
                    .await?;
            }
        }
        Ok(())
    }
}

/// Gives the ID, key and origin of each waiting event after this ID.
struct ReadPending(u64);

impl Operation for ReadPending {
    type Output = Vec<(u64, String, Origin)>;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT id, object, backend, note FROM pending WHERE id > :after ORDER BY id LIMIT 1000",
            after = self.0,
        );
    }

    fn read(&self, results: &mut Results) -> Self::Output {
        let rows = results.rows().map(|mut row| {
            let (id, key, backend, note) = (row.count(), row.text(), row.wide(), row.bytes());
            (id, key, Origin { backend, note })
        });
        rows.collect()
    }
}

struct DropPending(u64);

impl Operation for DropPending {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(script, "DELETE FROM pending WHERE id = :id", id = self.0);
    }

    fn read(&self, _: &mut Results) {}
}
