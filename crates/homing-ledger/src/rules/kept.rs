//! Updates that are kept for a driver until a phone has answered them, or they expire.

use crate::script::{Operation, Results, Script, fingerprint, sql, wide};

/// The most that one driver may have kept.
const MAX_UPDATES: u64 = 1000;
const MAX_BYTES: u64 = 4 << 20;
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
}

/// Keeps an update, in place of a lower one in its slot. A repeat does not move its expiry.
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
             WHERE updates < :max_updates AND bytes <= :room
             ON CONFLICT (driver, slot) DO UPDATE
             SET sequence = excluded.sequence, body = excluded.body, expires_us = excluded.expires_us
             WHERE excluded.sequence > kept.sequence OR kept.expires_us <= :now",
            "SELECT sequence FROM kept WHERE driver = :driver AND slot = :slot AND expires_us > :now",
            driver = driver,
            slot = wide(self.id.slot),
            sequence = wide(self.id.sequence),
            has_key = self.id.has_key,
            body = &self.body[..],
            for_us = self.for_us,
            max_updates = MAX_UPDATES,
            room = MAX_BYTES.saturating_sub(self.body.len() as u64),
        );
    }

    fn read(&self, results: &mut Results) -> Kept {
        match results.optional().map(|mut row| row.wide()) {
            Some(standing) if standing == self.id.sequence => Kept::Yes,
            Some(standing) if standing > self.id.sequence => Kept::Superseded,
            _ => Kept::Full,
        }
    }
}

/// Forgets the updates that a phone has answered, and gives the driver's next ones.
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
}

impl Operation for Collect {
    type Output = KeptPage;

    fn write(&self, script: &mut Script) {
        let driver = fingerprint(&self.driver);
        script.drivers.push(driver);
        for id in &self.answered {
            sql!(
                script,
                "DELETE FROM kept WHERE driver = :driver AND slot = :slot AND sequence = :sequence",
                driver = &driver[..],
                slot = wide(id.slot),
                sequence = wide(id.sequence),
            );
        }
        sql!(
            script,
            "SELECT sequence, slot, has_key, body FROM (
                 SELECT *, sum(length(body)) OVER (ORDER BY sequence, slot) AS bytes FROM kept
                 WHERE driver = :driver AND expires_us > :now) AS waiting
             WHERE bytes - length(body) <= :page ORDER BY sequence, slot",
            driver = &driver[..],
            page = PAGE_BYTES,
        );
    }

    fn read(&self, results: &mut Results) -> KeptPage {
        let updates = Vec::from_iter(results.rows().map(|mut row| {
            let id = KeptId {
                sequence: row.wide(),
                slot: row.wide(),
                has_key: row.int() == 1,
            };
            (id, row.bytes())
        }));
        KeptPage {
            more: updates.iter().map(|it| it.1.len() as u64).sum::<u64>() > PAGE_BYTES,
            updates,
        }
    }
}

/// Deletes some of one part's expired updates, which no other operation sees.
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
