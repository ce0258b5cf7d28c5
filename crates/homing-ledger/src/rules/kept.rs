//! Updates that are kept for a driver until they are read, replaced or expired.
//!
//! Each key also has a *mark*, which outlasts its updates. It holds the key's sender, and its highest
//! sequence that has been kept or read. Each update with a key leaves a [`Trace`] too, lists its
//! sequence, and widens its sender's [`Span`]. `schema.sql` says how those are stored.

use aws_lc_rs::digest::{Context, SHA256};

use crate::script::{Operation, Results, Script, Value, fingerprint, sql, wide};

/// The most that one driver may have kept.
const MAX_UPDATES: u64 = 1000;
const MAX_BYTES: u64 = 4 << 20;
/// A driver has marks for as many keys as a phone remembers.
const MAX_MARKS: u64 = 4096;
/// A trace outlasts its update by a week.
const TRACED_US: u64 = 7 * 24 * 3_600_000_000;
/// It is added to the time of a mark, which then never expires.
const MARKED: i64 = 1 << 62;
const MARKS: &[u8] = b"marks";
const SPANS: &[u8] = b"spans";
const KEYED: &[u8] = b"keyed";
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

/// What every try of one update has in common. Under it, the ledger records each key that a try had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trace {
    sender: u64,
    sequence: u64,
    name: [u8; 8],
}

impl Trace {
    pub fn new(sender: u64, sequence: u64, body: &[u8]) -> Self {
        let mut hash = Context::new(&SHA256);
        for part in [&sender.to_be_bytes(), &sequence.to_be_bytes(), body] {
            hash.update(part);
        }
        let name = *(hash.finish().as_ref().first_chunk()).expect("SHA-256 is longer");
        Self {
            sender,
            sequence,
            name,
        }
    }
}

/// The sequences within which a driver's traces lie, for one group of senders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub group: u8,
    /// The group's only sender with traces, unless it has several.
    pub sender: Option<u64>,
    pub lowest: u64,
    pub highest: u64,
}

impl Span {
    /// Senders share 256 groups, which bounds a driver's spans.
    pub fn group_of(sender: u64) -> u8 {
        sender as u8
    }

    pub fn is_of(&self, sender: u64) -> bool {
        self.group == Self::group_of(sender) && self.sender.is_none_or(|it| it == sender)
    }
}

/// What stands for the driver in rows that are not updates.
fn shelf(driver: &str, name: &[u8]) -> Value {
    Value::Bytes([&fingerprint(driver), name].concat())
}

/// Keeps an update, in place of a lower one in its slot. Of a repeat's expiries, the latest stands.
#[derive(Clone, Debug)]
pub struct Keep {
    pub driver: String,
    pub id: KeptId,
    pub trace: Trace,
    pub body: Vec<u8>,
    /// By the ledger's clock.
    pub for_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kept {
    Yes,
    /// A key that it has or had has a higher sequence.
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
                 SELECT 1 FROM kept WHERE driver = :marks AND sequence > :sequence
                 AND slot IN (SELECT slot FROM kept WHERE driver = :trace UNION ALL SELECT :slot))
             ON CONFLICT (driver, slot) DO UPDATE
             SET sequence = excluded.sequence, body = excluded.body, expires_us = excluded.expires_us
             WHERE excluded.sequence > kept.sequence OR kept.expires_us <= :now
                 OR excluded.sequence = kept.sequence AND excluded.body = kept.body AND excluded.expires_us > kept.expires_us",
            "SELECT sequence FROM kept WHERE driver = :marks AND sequence > :sequence
                 AND slot IN (SELECT slot FROM kept WHERE driver = :trace UNION ALL SELECT :slot)
             UNION ALL SELECT sequence FROM kept WHERE driver = :driver AND slot = :slot AND expires_us > :now
             ORDER BY sequence DESC",
            driver = driver,
            marks = shelf(&self.driver, MARKS),
            trace = shelf(&self.driver, &self.trace.name),
            slot = wide(self.id.slot),
            sequence = wide(self.id.sequence),
            has_key = self.id.has_key,
            body = &self.body[..],
            for_us = self.for_us,
            max_updates = MAX_UPDATES,
            room = MAX_BYTES.saturating_sub(self.body.len() as u64),
        );
        raise_mark(script, &self.driver, self.id, false);
        leave_trace(script, &self.driver, self.id, self.trace, self.for_us);
    }

    fn read(&self, results: &mut Results) -> Kept {
        match results.optional().map(|mut row| row.wide()) {
            Some(standing) if standing == self.id.sequence => Kept::Yes,
            Some(standing) if standing > self.id.sequence => Kept::Superseded,
            _ => Kept::Full,
        }
    }
}

/// Records the update's key, if it has one.
fn leave_trace(script: &mut Script, driver: &str, id: KeptId, trace: Trace, kept_us: u64) {
    if !id.has_key {
        return;
    }
    sql!(
        script,
        "INSERT INTO kept (driver, slot, sequence, has_key, body, expires_us)
         VALUES (:trace, :slot, :sequence, 0, :nothing, :now + :for_us), (:keyed, :sequence, :sequence, 0, :nothing, :now + :for_us)
         ON CONFLICT (driver, slot) DO UPDATE SET expires_us = excluded.expires_us
         WHERE excluded.expires_us > kept.expires_us",
        "INSERT INTO kept (driver, slot, sequence, has_key, body, expires_us)
         VALUES (:spans, :group, :sequence, :sequence, :sender, :now + :for_us)
         ON CONFLICT (driver, slot) DO UPDATE SET
             body = CASE WHEN kept.body = excluded.body THEN kept.body ELSE :nothing END,
             has_key = CASE WHEN kept.has_key < :sequence THEN kept.has_key ELSE :sequence END,
             sequence = CASE WHEN kept.sequence > :sequence THEN kept.sequence ELSE :sequence END,
             expires_us = CASE WHEN kept.expires_us > excluded.expires_us THEN kept.expires_us ELSE excluded.expires_us END",
        trace = shelf(driver, &trace.name),
        keyed = shelf(driver, KEYED),
        spans = shelf(driver, SPANS),
        sender = &trace.sender.to_be_bytes()[..],
        group = u64::from(Span::group_of(trace.sender)),
        slot = wide(id.slot),
        sequence = wide(id.sequence),
        nothing = &[][..],
        for_us = kept_us + TRACED_US,
    );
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
         SELECT :marks, :slot, :sequence, 1, :sender, :now + :marked WHERE :is_retired = 1 OR EXISTS (
             SELECT 1 FROM kept WHERE driver = :driver AND slot = :slot AND sequence = :sequence)
         ON CONFLICT (driver, slot) DO UPDATE
         SET sequence = excluded.sequence, body = excluded.body, expires_us = excluded.expires_us
         WHERE (excluded.sequence, length(excluded.body)) > (kept.sequence, length(kept.body))",
        "DELETE FROM kept WHERE driver = :marks AND slot IN (
             SELECT slot FROM kept WHERE driver = :marks ORDER BY expires_us + 0 DESC LIMIT 16 OFFSET :max_marks)",
        driver = &fingerprint(driver)[..],
        slot = wide(id.slot),
        marks = shelf(driver, MARKS),
        marked = MARKED,
        sequence = wide(id.sequence),
        sender = &sender[..],
        is_retired = is_retired,
        max_marks = MAX_MARKS,
    );
}

/// Asks whether a higher sequence has been kept or read, under any key that an update has or had.
#[derive(Clone, Debug)]
pub struct IsReplaced {
    pub driver: String,
    pub trace: Trace,
    /// That of this try's key.
    pub slot: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replacement {
    pub is_replaced: bool,
    /// That of a key which an earlier try had.
    pub slot: Option<u64>,
}

impl Operation for IsReplaced {
    type Output = Replacement;

    fn write(&self, script: &mut Script) {
        let driver = fingerprint(&self.driver);
        script.drivers.push(driver);
        sql!(
            script,
            "SELECT sequence FROM kept WHERE driver IN (:driver, :marks) AND sequence > :sequence
             AND slot IN (SELECT slot FROM kept WHERE driver = :trace UNION ALL SELECT :slot WHERE :has_key = 1)",
            "SELECT slot FROM kept WHERE driver = :trace ORDER BY slot",
            driver = &driver[..],
            marks = shelf(&self.driver, MARKS),
            trace = shelf(&self.driver, &self.trace.name),
            slot = wide(self.slot.unwrap_or(0)),
            has_key = self.slot.is_some(),
            sequence = wide(self.trace.sequence),
        );
    }

    fn read(&self, results: &mut Results) -> Replacement {
        Replacement {
            is_replaced: results.optional().is_some(),
            slot: results.optional().map(|mut row| row.wide()),
        }
    }
}

/// Says that a phone has read an update or its replacement, whether or not it was ever kept. It is
/// forgotten, with those that it replaces, and none of those is kept again.
#[derive(Clone, Debug)]
pub struct Retire {
    pub driver: String,
    pub id: KeptId,
    pub trace: Trace,
    /// How long it would have been kept.
    pub for_us: u64,
}

impl Operation for Retire {
    type Output = ();

    fn write(&self, script: &mut Script) {
        retire(script, &self.driver, &[self.id]);
        leave_trace(script, &self.driver, self.id, self.trace, self.for_us);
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
    pub spans: Vec<Span>,
    /// The highest sequences that have traces, from the top. Unless there are [`Self::MAX_KEYED`], they are all.
    pub keyed: Vec<u64>,
}

impl KeptPage {
    pub const MAX_KEYED: usize = 32;
}

impl Operation for Collect {
    type Output = KeptPage;

    fn write(&self, script: &mut Script) {
        retire(script, &self.driver, &self.answered);
        sql!(
            script,
            "SELECT sequence, slot, has_key, coalesce((
                 SELECT body FROM kept WHERE driver = :marks AND slot = waiting.slot), :nobody), body FROM (
                 SELECT *, sum(length(body)) OVER (ORDER BY sequence, slot) AS bytes FROM kept
                 WHERE driver = :driver AND expires_us > :now) AS waiting
             WHERE bytes - length(body) <= :page ORDER BY sequence, slot",
            "SELECT slot, has_key, sequence, body FROM kept WHERE driver = :spans ORDER BY slot",
            "SELECT slot FROM kept WHERE driver = :keyed ORDER BY slot DESC LIMIT :max_keyed",
            keyed = shelf(&self.driver, KEYED),
            max_keyed = KeptPage::MAX_KEYED as u64,
            marks = shelf(&self.driver, MARKS),
            spans = shelf(&self.driver, SPANS),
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
        let spans = results.rows().map(|mut row| Span {
            group: row.count() as u8,
            lowest: row.wide(),
            highest: row.wide(),
            sender: row.bytes().try_into().ok().map(u64::from_be_bytes),
        });
        KeptPage {
            spans: spans.collect(),
            keyed: results.rows().map(|mut row| row.wide()).collect(),
            more: updates.iter().map(|it| it.1.len() as u64).sum::<u64>() > PAGE_BYTES,
            updates,
        }
    }
}

/// Deletes some of one part's expired updates, traces and spans.
#[derive(Clone, Copy, Debug)]
pub struct ClearExpired;

impl Operation for ClearExpired {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "DELETE FROM kept WHERE expires_us <= :now AND (driver, slot) IN (
                 SELECT driver, slot FROM kept WHERE expires_us <= (SELECT :now) ORDER BY expires_us LIMIT 2000)",
        );
    }

    fn read(&self, _: &mut Results) {}
}
