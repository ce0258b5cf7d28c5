//! Keys that no claim may take, so that their bytes can be deleted.
//!
//! A row for each, kept for good, would let one driver's refused photos fill the ledger. So a key names the
//! ledger's *age* when it was made, and one that is too old is barred with no row. Clocks only set the
//! pace: the age never falls, so a barred key stays barred.

use super::lock_driver;
use crate::script::{Operation, Results, Script, fingerprint, sql};
use crate::{PhotoKey, key_times_us};

/// The least time that the ledger keeps an age.
const AGE_US: u64 = 15_000_000;
/// A key can be claimed for this many ages, which is at least an hour.
const KEY_AGES: u64 = 240;
pub(super) const NEVER: u64 = u64::MAX;
/// The row stays until the key's bytes are known to be gone.
const UNTIL_DELETED: u64 = i64::MAX as u64 - 1;

/// The age from which the key is barred with no row.
pub(super) fn barred_at(key: &str) -> u64 {
    super::keys::age_of(key).map_or(NEVER, |age| age + KEY_AGES)
}

/// Bars a key for good, unless the delivery's photo needs it. Gives `true` if its bytes may be deleted.
/// Its row expires, so [`Condemn`] a key whose bytes are still there.
#[derive(Clone, Debug)]
pub struct Bar(pub PhotoKey);

/// An erased photo's row refuses claims by itself, so its key takes no row in `barred`.
///
/// Only a row stops an [`Import`](crate::Import), so even an old key gets one for a while.
pub(super) fn bar(script: &mut Script, at: &PhotoKey, until_age: u64) {
    sql!(
        script,
        "INSERT INTO barred (id, until_age)
         SELECT :key_id, CASE WHEN :until > age + :ages THEN :until ELSE age + :ages END FROM head
         WHERE NOT EXISTS (SELECT 1 FROM photos WHERE driver = :driver AND delivery = :delivery AND object = :key)
         ON CONFLICT (id) DO UPDATE SET until_age = excluded.until_age
         WHERE barred.until_age = :held OR (excluded.until_age >= :held AND barred.until_age < :held)",
        held = UNTIL_DELETED,
        key_id = &fingerprint(&at.key)[..],
        until = until_age,
        ages = KEY_AGES,
        driver = &at.driver,
        delivery = &at.item,
        key = &at.key,
    );
}

/// Adds a statement that gives a row if the delivery's photo needs the key.
fn bar_unless_needed(script: &mut Script, at: &PhotoKey, until_age: u64) {
    lock_driver(script, &at.driver);
    bar(script, at, until_age);
    sql!(
        script,
        "SELECT 1 FROM photos WHERE driver = :driver AND delivery = :delivery AND object = :key AND erased = 0",
        driver = &at.driver,
        delivery = &at.item,
        key = &at.key,
    );
}

impl Operation for Bar {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        bar_unless_needed(script, &self.0, barred_at(&self.0.key));
        sql!(
            script,
            "UPDATE head SET age = age + 1, aged_us = :now WHERE abs(:now - aged_us) >= :least",
            "DELETE FROM barred WHERE until_age <= (SELECT age FROM head WHERE aged_us = :now)",
            least = AGE_US,
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_none()
    }
}

/// Like [`Bar`], but its row stays until a `Bar` says that the bytes are gone. So no recovery finds them unbarred.
#[derive(Clone, Debug)]
pub struct Condemn(pub PhotoKey);

impl Operation for Condemn {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        bar_unless_needed(script, &self.0, UNTIL_DELETED);
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_none()
    }
}

/// Like [`Bar`], but its row never goes. It is for what an operator erases, which a backup may still hold.
#[derive(Clone, Debug)]
pub struct Banish(pub PhotoKey);

impl Operation for Banish {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        bar_unless_needed(script, &self.0, NEVER);
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_none()
    }
}

/// The row that dates a bar of content. Its time is far above any age, so it stays.
fn id_of_date(content: &PhotoKey) -> [u8; 16] {
    fingerprint(&format!("{}/forgotten", content.key))
}

/// [Banishes](Banish) the key that stands for a forgotten photo's bytes, and records since when they may have been sent again.
#[derive(Clone, Debug)]
pub struct ForgetContent {
    pub content: PhotoKey,
    /// The deletion's own bound. If that is from before a recovery, this may repeat a deletion of that time.
    pub before_us: u64,
}

impl Operation for ForgetContent {
    type Output = ();

    fn write(&self, script: &mut Script) {
        lock_driver(script, &self.content.driver);
        bar(script, &self.content, NEVER);
        sql!(
            script,
            "INSERT INTO barred (id, until_age)
             SELECT :id, CASE WHEN :before / 1000000 <= epoch THEN :before ELSE :now END FROM head WHERE true
             ON CONFLICT (id) DO UPDATE SET until_age = excluded.until_age WHERE barred.until_age < excluded.until_age",
            id = &id_of_date(&self.content)[..],
            before = self.before_us,
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Asks whether a write with no receipt is a copy of a forgotten photo, and not that photo sent again.
#[derive(Clone, Debug)]
pub struct IsForgotten {
    /// The key that stands for the write's bytes.
    pub content: PhotoKey,
    pub write: String,
}

impl Operation for IsForgotten {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        script.drivers.push(fingerprint(&self.content.driver));
        sql!(
            script,
            "SELECT coalesce((SELECT until_age FROM barred WHERE barred.id = :key_id), 0),
                 coalesce((SELECT until_age FROM barred WHERE barred.id = :date_id), 0) FROM head",
            key_id = &fingerprint(&self.content.key)[..],
            date_id = &id_of_date(&self.content)[..],
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        let mut row = results.one();
        let [until_age, forgotten_us] = [(); 2].map(|()| row.count());
        // Earlier releases recorded no such time, so nothing shows that the write was not sent again.
        // A key with no time is from the first release with a ledger, and so from before any that did.
        let made_us = key_times_us(&self.write).map_or(0, |it| *it.end());
        let is_earlier = made_us < forgotten_us;
        until_age > UNTIL_DELETED && is_earlier
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Barred {
    /// It held a spare copy, or a photo that was refused.
    AsSpare,
    /// What it held was erased, or was replaced by a good copy.
    AsErased,
}

/// Gives the key's bar, if that has a row.
#[derive(Clone, Debug)]
pub struct ReadBar(pub PhotoKey);

impl Operation for ReadBar {
    type Output = Option<Barred>;

    fn write(&self, script: &mut Script) {
        script.drivers.push(fingerprint(&self.0.driver));
        sql!(
            script,
            "SELECT until_age FROM barred WHERE id = :key_id",
            key_id = &fingerprint(&self.0.key)[..],
        );
    }

    fn read(&self, results: &mut Results) -> Option<Barred> {
        Some(match results.optional()?.count() > UNTIL_DELETED {
            true => Barred::AsErased,
            false => Barred::AsSpare,
        })
    }
}
