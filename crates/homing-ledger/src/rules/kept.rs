//! Updates that are kept for a driver until they are read, replaced or expired.
//!
//! Each key also has a *mark*, which outlasts its updates. It holds the key's sender, and its highest
//! sequence that has been kept or read. Each update with a key leaves a [`Trace`] too.
//! `schema.sql` says how both are stored.

use aws_lc_rs::digest::{Context, SHA256};

use crate::script::{Operation, Results, Script, fingerprint, sql, wide};

/// The most that one driver may have kept.
const MAX_UPDATES: u64 = 1000;
const MAX_BYTES: u64 = 4 << 20;
/// A driver has marks for as many keys as a phone remembers.
const MAX_MARKS: u64 = 4096;
/// Every reading of a mailbox gives all of these.
const MAX_TRACES: u64 = 64;
/// It is added to a trace's expiry, which puts that below every mark's.
const TRACED: i64 = i64::MIN / 2;
/// A page ends with the update that takes it past this.
const PAGE_BYTES: u64 = 192 << 10;

/// A driver's updates are read in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeptId {
    pub sequence: u64,
    /// Of a driver's updates with one slot, only the highest sequence is kept.
    pub slot: u64,
    /// Other updates may have the same slot.
    pub has_key: bool,
    /// Whose key it is. It is `None` if there is no key, or the key has no mark.
    pub sender: Option<u64>,
}

/// What an update with a key leaves until it expires, even if it is replaced. It knows a retry that has dropped the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trace {
    pub slot: u64,
    pub left_us: u64,
    sequence: u64,
    name: u64,
}

impl Trace {
    pub fn is_of(&self, sender: u64, sequence: u64, body: &[u8]) -> bool {
        self.sequence == sequence && self.name == Self::name(sender, sequence, body)
    }

    fn name(sender: u64, sequence: u64, body: &[u8]) -> u64 {
        let mut hash = Context::new(&SHA256);
        for part in [&sender.to_be_bytes(), &sequence.to_be_bytes(), body] {
            hash.update(part);
        }
        u64::from_be_bytes(
            *hash
                .finish()
                .as_ref()
                .first_chunk()
                .expect("SHA-256 is longer"),
        )
    }
}

/// Keeps an update, in place of a lower one in its slot. Of a repeat's expiries, the latest stands.
#[derive(Clone, Debug)]
pub struct Keep {
    pub driver: String,
    pub id: KeptId,
    pub body: Vec<u8>,
    /// By the ledger's clock.
    pub for_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kept {
    Yes,
    /// Its slot has a higher sequence.
    Superseded,
    /// The driver has too many.
    Full,
}

impl Operation for Keep {
    type Output = Kept;

    fn write(&self, script: &mut Script) {
        let driver = super::lock_driver(script, &self.driver);
        sql!(
            script,
            "INSERT INTO kept (driver, slot, sequence, has_key, body, expires_us)
             SELECT :driver, :slot, :sequence, :has_key, :body, :now + :for_us FROM (
                 SELECT count(*) AS updates, coalesce(sum(length(body)), 0) AS bytes FROM kept
                 WHERE driver = :driver AND slot <> :slot AND expires_us > :now) AS others
             WHERE updates < :max_updates AND bytes <= :room AND NOT EXISTS (
                 SELECT 1 FROM kept WHERE driver = :driver AND slot = :mark AND sequence > :sequence)
             ON CONFLICT (driver, slot) DO UPDATE
             SET sequence = excluded.sequence, body = excluded.body, expires_us = excluded.expires_us
             WHERE excluded.sequence > kept.sequence OR kept.expires_us <= :now
                 OR excluded.sequence = kept.sequence AND excluded.body = kept.body AND excluded.expires_us > kept.expires_us",
            "SELECT sequence FROM kept WHERE driver = :driver AND slot IN (:slot, :mark)
             AND (expires_us > :now OR slot = :mark AND sequence > :sequence) ORDER BY sequence DESC",
            driver = driver,
            mark = wide(!self.id.slot),
            slot = wide(self.id.slot),
            sequence = wide(self.id.sequence),
            has_key = self.id.has_key,
            body = &self.body[..],
            for_us = self.for_us,
            max_updates = MAX_UPDATES,
            room = MAX_BYTES.saturating_sub(self.body.len() as u64),
        );
        raise_mark(script, &self.driver, self.id, false);
        self.leave_trace(script);
    }

    fn read(&self, results: &mut Results) -> Kept {
        match results.optional().map(|mut row| row.wide()) {
            Some(standing) if standing == self.id.sequence => Kept::Yes,
            Some(standing) if standing > self.id.sequence => Kept::Superseded,
            _ => Kept::Full,
        }
    }
}

impl Keep {
    /// One that found no room leaves none.
    fn leave_trace(&self, script: &mut Script) {
        let Some(sender) = self.id.sender else {
            return;
        };
        sql!(
            script,
            "INSERT INTO kept (driver, slot, sequence, has_key, body, expires_us)
             SELECT :driver, :name, :sequence, 0, :slot, :now + :for_us + :traced WHERE EXISTS (
                 SELECT 1 FROM kept WHERE driver = :driver AND slot = :mark AND sequence >= :sequence)
             ON CONFLICT (driver, slot) DO UPDATE SET body = excluded.body, expires_us = excluded.expires_us
             WHERE excluded.expires_us > kept.expires_us",
            "DELETE FROM kept WHERE driver = :driver AND slot IN (
                 SELECT slot FROM kept WHERE driver = :driver AND expires_us + 0 < 0 AND has_key = 0
                 ORDER BY expires_us + 0 DESC, sequence DESC LIMIT 16 OFFSET :max_traces)",
            driver = &fingerprint(&self.driver)[..],
            name = wide(Trace::name(sender, self.id.sequence, &self.body)),
            sequence = wide(self.id.sequence),
            slot = &self.id.slot.to_be_bytes()[..],
            mark = wide(!self.id.slot),
            for_us = self.for_us,
            traced = TRACED,
            max_traces = MAX_TRACES,
        );
    }
}

/// Raises the mark of the update's key, if it has one. Unless it `is_retired`, the update must be kept.
fn raise_mark(script: &mut Script, driver: &str, id: KeptId, is_retired: bool) {
    if !id.has_key {
        return;
    }
    let sender = Vec::from_iter(id.sender.into_iter().flat_map(u64::to_be_bytes));
    sql!(
        script,
        "INSERT INTO kept (driver, slot, sequence, has_key, body, expires_us)
         SELECT :driver, :mark, :sequence, 1, :sender, -1 - :now WHERE :is_retired = 1 OR EXISTS (
             SELECT 1 FROM kept WHERE driver = :driver AND slot = :slot AND sequence = :sequence)
         ON CONFLICT (driver, slot) DO UPDATE
         SET sequence = excluded.sequence, body = excluded.body, expires_us = excluded.expires_us
         WHERE (excluded.sequence, length(excluded.body)) > (kept.sequence, length(kept.body))",
        "DELETE FROM kept WHERE driver = :driver AND slot IN (
             SELECT slot FROM kept WHERE driver = :driver AND expires_us + 0 < 0 AND has_key = 1
             ORDER BY expires_us + 0 LIMIT 16 OFFSET :max_marks)",
        driver = &fingerprint(driver)[..],
        slot = wide(id.slot),
        mark = wide(!id.slot),
        sequence = wide(id.sequence),
        sender = &sender[..],
        is_retired = is_retired,
        max_marks = MAX_MARKS,
    );
}

/// Asks whether a higher sequence of an update's key has been kept or read.
#[derive(Clone, Debug)]
pub struct IsReplaced {
    pub driver: String,
    pub id: KeptId,
}

impl Operation for IsReplaced {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        let driver = fingerprint(&self.driver);
        script.drivers.push(driver);
        sql!(
            script,
            "SELECT sequence FROM kept WHERE driver = :driver AND slot IN (:slot, :mark) AND sequence > :sequence",
            driver = &driver[..],
            slot = wide(self.id.slot),
            mark = wide(!self.id.slot),
            sequence = wide(self.id.sequence),
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}

/// Says that a phone has read an update or its replacement, whether or not it was ever kept. It is
/// forgotten, with those that it replaces, and none of those is kept again.
#[derive(Clone, Debug)]
pub struct Retire {
    pub driver: String,
    pub id: KeptId,
}

impl Operation for Retire {
    type Output = ();

    fn write(&self, script: &mut Script) {
        retire(script, &self.driver, &[self.id]);
    }

    fn read(&self, _: &mut Results) {}
}

fn retire(script: &mut Script, driver: &str, ids: &[KeptId]) {
    match ids.iter().any(|it| it.has_key) {
        true => _ = super::lock_driver(script, driver),
        false => script.drivers.push(fingerprint(driver)),
    }
    for &id in ids {
        sql!(
            script,
            "DELETE FROM kept WHERE driver = :driver AND slot = :slot AND sequence <= :sequence",
            driver = &fingerprint(driver)[..],
            slot = wide(id.slot),
            sequence = wide(id.sequence),
        );
        raise_mark(script, driver, id, true);
    }
}

/// [Retires](Retire) the updates that a phone has answered, and gives the driver's next ones.
#[derive(Clone, Debug)]
pub struct Collect {
    pub driver: String,
    pub answered: Vec<KeptId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeptPage {
    pub updates: Vec<(KeptId, Vec<u8>)>,
    /// Others may follow these.
    pub more: bool,
    pub traces: Vec<Trace>,
}

impl Operation for Collect {
    type Output = KeptPage;

    fn write(&self, script: &mut Script) {
        retire(script, &self.driver, &self.answered);
        sql!(
            script,
            "SELECT sequence, slot, has_key, coalesce((
                 SELECT body FROM kept WHERE driver = :driver AND slot = -1 - waiting.slot), :nobody), body FROM (
                 SELECT *, sum(length(body)) OVER (ORDER BY sequence, slot) AS bytes FROM kept
                 WHERE driver = :driver AND expires_us > :now) AS waiting
             WHERE bytes - length(body) <= :page ORDER BY sequence, slot",
            "SELECT body, expires_us - :now - :traced, sequence, slot FROM kept
             WHERE driver = :driver AND has_key = 0 AND expires_us + 0 < 0 AND expires_us - :now > :traced ORDER BY sequence, slot",
            traced = TRACED,
            driver = &fingerprint(&self.driver)[..],
            nobody = &[][..],
            page = PAGE_BYTES,
        );
    }

    fn read(&self, results: &mut Results) -> KeptPage {
        let updates = Vec::from_iter(results.rows().map(|mut row| {
            let id = KeptId {
                sequence: row.wide(),
                slot: row.wide(),
                has_key: row.int() == 1,
                sender: row.bytes().try_into().ok().map(u64::from_be_bytes),
            };
            (id, row.bytes())
        }));
        let traces = results.rows().filter_map(|mut row| {
            Some(Trace {
                slot: u64::from_be_bytes(row.bytes().try_into().ok()?),
                left_us: row.count(),
                sequence: row.wide(),
                name: row.wide(),
            })
        });
        KeptPage {
            traces: traces.collect(),
            more: updates.iter().map(|it| it.1.len() as u64).sum::<u64>() > PAGE_BYTES,
            updates,
        }
    }
}

/// Deletes some of one part's expired updates and traces, which no backend is given.
#[derive(Clone, Copy, Debug)]
pub struct ClearExpired;

impl Operation for ClearExpired {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "DELETE FROM kept WHERE expires_us <= :now AND (driver, slot) IN (
                 SELECT driver, slot FROM kept WHERE expires_us BETWEEN 0 AND (SELECT :now)
                 ORDER BY expires_us LIMIT 2000)",
            "DELETE FROM kept WHERE expires_us - :now <= :traced AND (driver, slot) IN (
                 SELECT driver, slot FROM kept WHERE expires_us <= (SELECT :now + :traced)
                 ORDER BY expires_us LIMIT 2000)",
            traced = TRACED,
        );
    }

    fn read(&self, _: &mut Results) {}
}
