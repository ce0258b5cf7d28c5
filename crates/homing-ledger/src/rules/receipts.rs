//! The decision that gives a receipt.

use super::bars::barred_at;
use super::lock_driver;
use super::photos::{Digest, Photo, select_photo};
use crate::script::{Operation, Results, Script, fingerprint, sql, wide};
use crate::{Extras, ItemId, Origin, State};

/// Asks for a receipt for a photo whose bytes are already stored under `key`. It checks the
/// revocation and the quota, and records the photo and its event, all in one commit.
///
/// Unless the answer is a receipt whose photo has `key`, the caller should [`Bar`](crate::Bar) that key
/// and then delete its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    pub driver: String,
    pub item: ItemId,
    pub digest: Digest,
    pub bytes: u64,
    /// No other write has used it, or else it is [`Self::UNWRITTEN`].
    pub key: String,
    /// The label of the store that has the bytes.
    pub label: String,
    /// When the driver's token expires, in seconds since 1970.
    pub token_expiry_s: u64,
    pub quota: Quota,
    pub origin: Origin,
    pub extras: Extras,
}

/// What one driver may store. The default has no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quota {
    /// Counts the photos that are not erased.
    pub stored_bytes: u64,
    /// Counts the receipts of one day in UTC, by the ledger's clock.
    pub daily_bytes: u64,
}

impl Quota {
    /// What a photo of this size counts for. Even an empty one takes a file and a row.
    pub const fn charge(bytes: u64) -> u64 {
        bytes + 4096
    }
}

impl Default for Quota {
    fn default() -> Self {
        Self {
            stored_bytes: u64::MAX,
            daily_bytes: u64::MAX,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Claimed {
    /// A receipt, for the delivery's first photo.
    New(Photo),
    /// A receipt again, with no new event. The photo may have another key, or be erased.
    Repeat(Photo),
    /// The delivery has another photo.
    Conflict,
    /// The delivery has an imported photo. Read it, run [`SetDigest`](crate::SetDigest), and claim again.
    Undigested(Photo),
    Revoked,
    OverQuota,
    /// The key's bytes may have been deleted. Store the photo under a fresh key.
    Barred,
    /// The label is not the recorded one.
    WrongStore,
    /// The ledger gives no receipts in this state.
    Closed(State),
}

impl Claim {
    /// In place of a key, it says that nothing was written. Only a repeat then gets a receipt.
    pub const UNWRITTEN: &str = "unwritten";

    fn repeats(&self, photo: &Photo) -> bool {
        let mut known = photo.extras.iter();
        photo.digest == Some(self.digest) && known.all(|it| it.headers == self.extras.headers)
    }
}

impl Operation for Claim {
    type Output = Claimed;

    fn write(&self, script: &mut Script) {
        let id = lock_driver(script, &self.driver);
        // The verdicts are those of `read`. Without the LIMIT, PostgreSQL decides anew at each use of the verdict.
        sql!(
            script,
            "UPDATE drivers SET
                 verdict = decided.verdict,
                 stored_bytes = stored_bytes + CASE decided.verdict WHEN 1 THEN :bytes ELSE 0 END,
                 day_bytes = decided.today + CASE decided.verdict WHEN 1 THEN :bytes ELSE 0 END,
                 day = :now / 86400000000
             FROM (
                 SELECT today, CASE
                     WHEN state <> 1 THEN 10 + state
                     WHEN label <> :label THEN 2
                     WHEN EXISTS (SELECT 1 FROM revocations
                                  WHERE driver = :driver AND until_s > :lifted AND until_s >= :expiry) THEN 3
                     WHEN age >= :barred_at OR EXISTS (SELECT 1 FROM barred WHERE id = :key_id) THEN 4
                     WHEN EXISTS (SELECT 1 FROM photos WHERE driver = :driver AND delivery = :delivery) THEN 5
                     WHEN :is_unwritten = 1 THEN 4
                     WHEN :bytes > :stored_limit - stored OR :bytes > :daily_limit - today THEN 6
                     ELSE 1 END AS verdict
                 FROM head, (
                     SELECT stored_bytes AS stored,
                            CASE WHEN day = :now / 86400000000 THEN day_bytes ELSE 0 END AS today
                     FROM drivers WHERE id = :id
                 ) AS used
                 LIMIT 1
             ) AS decided
             WHERE id = :id
             RETURNING drivers.verdict",
            id = id.clone(),
            driver = &self.driver,
            delivery = &self.item,
            bytes = Quota::charge(self.bytes),
            label = &self.label,
            key_id = &fingerprint(&self.key)[..],
            barred_at = barred_at(&self.key),
            is_unwritten = self.key == Self::UNWRITTEN,
            lifted = wide(0),
            expiry = wide(self.token_expiry_s),
            stored_limit = self.quota.stored_bytes,
            daily_limit = self.quota.daily_bytes,
        );
        sql!(
            script,
            "INSERT INTO photos (driver, delivery, digest, bytes, object, at_us, extras)
             SELECT :driver, :delivery, :digest, :bytes, :key, :now, :extras FROM drivers WHERE id = :id AND verdict = 1",
            id = id.clone(),
            driver = &self.driver,
            delivery = &self.item,
            digest = &self.digest[..],
            bytes = self.bytes,
            key = &self.key,
            extras = Extras::column(Some(&self.extras)),
        );
        super::events::announce(script, id, &self.driver, &self.item, &self.origin);
        select_photo(script, &self.driver, &self.item);
    }

    fn read(&self, results: &mut Results) -> Claimed {
        let verdict = results.one().int();
        match (verdict, results.optional().map(Photo::from_row)) {
            (1, Some(photo)) => Claimed::New(photo),
            (2, _) => Claimed::WrongStore,
            (3, _) => Claimed::Revoked,
            (4, _) => Claimed::Barred,
            (5, Some(photo)) if self.repeats(&photo) => Claimed::Repeat(photo),
            (5, Some(photo)) if photo.digest.is_none() && !photo.erased => {
                Claimed::Undigested(photo)
            }
            (5, _) => Claimed::Conflict,
            (6, _) => Claimed::OverQuota,
            (state, _) => Claimed::Closed(State::from_column(state - 10)),
        }
    }
}

/// Whether a [`Claim`] of an item of this size would surely be over its quota now, even without the item's own pieces.
#[derive(Clone, Debug)]
pub struct IsOverQuota {
    pub driver: String,
    pub item: ItemId,
    pub bytes: u64,
    pub quota: Quota,
}

impl Operation for IsOverQuota {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        let id = fingerprint(&self.driver);
        script.drivers.push(id);
        sql!(
            script,
            "SELECT 1 FROM (
                 SELECT :bytes - coalesce(sum(pieces.bytes + :overhead), 0) AS more FROM drafts, pieces
                 WHERE drafts.driver = :driver AND delivery = :delivery AND ended = 0
                   AND pieces.driver = :driver AND pieces.number = drafts.number
             ) AS item LEFT JOIN drivers ON id = :id
             WHERE NOT EXISTS (SELECT 1 FROM photos WHERE driver = :driver AND delivery = :delivery)
               AND (more > :stored_limit - coalesce(stored_bytes, 0)
                    OR more > :daily_limit - CASE WHEN day = :now / 86400000000 THEN day_bytes ELSE 0 END)",
            id = &id[..],
            driver = &self.driver,
            delivery = &self.item,
            bytes = Quota::charge(self.bytes),
            overhead = Quota::charge(0),
            stored_limit = self.quota.stored_bytes,
            daily_limit = self.quota.daily_bytes,
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}
