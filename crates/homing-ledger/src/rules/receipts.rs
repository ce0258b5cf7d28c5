//! The decision that gives a receipt.

use super::bars::barred_at;
use super::photos::{Digest, Photo};
use super::queue_of;
use crate::script::{Operation, Results, Script, fingerprint, sql, wide};
use crate::{Extras, ItemId, Origin, State, key_times_us};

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

    /// A receipt is never older than its key, which has the time of [`ReadDate`](crate::ReadDate).
    fn made_us(&self) -> u64 {
        key_times_us(&self.key).map_or(0, |it| *it.start())
    }

    fn repeats(&self, photo: &Photo) -> bool {
        let mut known = photo.extras.iter();
        photo.digest == Some(self.digest) && known.all(|it| it.headers == self.extras.headers)
    }
}

impl Operation for Claim {
    type Output = Claimed;

    fn write(&self, script: &mut Script) {
        let id = fingerprint(&self.driver);
        script.drivers.push(id);
        script.must_last = true;
        // PostgreSQL must keep `:each` outermost, even in a plan that it made for empty tables. So every other
        // table is reached by a LEFT JOIN or a scalar subquery.
        sql!(
            script,
            // As `lock_driver`, but it writes no new version of the row.
            "INSERT INTO drivers (id) SELECT :id FROM :each WHERE :queue IS NOT NULL
             ON CONFLICT (id) DO UPDATE SET verdict = 0 WHERE false",
            "SELECT :id, driver, delivery, digest, bytes, object, at_us, erased, extras
             FROM :each LEFT JOIN photos ON driver = :driver AND delivery = :delivery WHERE coalesce(bytes, -1) >= 0",
            // The verdicts are those of `read`. Without the LIMIT, PostgreSQL decides anew at each use of the verdict.
            "INSERT INTO drivers (id, verdict, stored_bytes, day_bytes, day)
             SELECT id, verdict, stored + CASE verdict WHEN 1 THEN charge ELSE 0 END,
                    today + CASE verdict WHEN 1 THEN charge ELSE 0 END, :now / 86400000000
             FROM (
                 SELECT :id AS id, :charge AS charge, stored_bytes AS stored,
                     CASE WHEN day = :now / 86400000000 THEN day_bytes ELSE 0 END AS today, CASE
                     WHEN coalesce((SELECT state FROM head), 0) <> 1 THEN 10 + coalesce((SELECT state FROM head), 0)
                     WHEN (SELECT label FROM head) <> :label THEN 2
                     WHEN (SELECT 1 FROM revocations
                           WHERE driver = :driver AND until_s > :lifted AND until_s >= :expiry) = 1 THEN 3
                     WHEN (SELECT age FROM head) >= :barred_at
                          OR (SELECT 1 FROM barred WHERE barred.id = :key_id) = 1 THEN 4
                     WHEN (SELECT 1 FROM photos WHERE driver = :driver AND delivery = :delivery) = 1 THEN 5
                     WHEN :is_unwritten = 1 THEN 4
                     WHEN :charge > :stored_limit - stored_bytes
                          OR :charge > :daily_limit - CASE WHEN day = :now / 86400000000 THEN day_bytes ELSE 0 END THEN 6
                     ELSE 1 END AS verdict
                 FROM :each LEFT JOIN drivers ON drivers.id = :id
                 LIMIT 1000000
             ) AS decided WHERE true
             ON CONFLICT (id) DO UPDATE SET verdict = excluded.verdict, stored_bytes = excluded.stored_bytes,
                 day_bytes = excluded.day_bytes, day = excluded.day
             RETURNING id, verdict, (SELECT :now FROM head)",
            "INSERT INTO photos (driver, delivery, digest, bytes, object, at_us, extras)
             SELECT :driver, :delivery, :digest, :bytes, :key, CASE WHEN :made > :now THEN :made ELSE :now END, :extras FROM :each
             WHERE (SELECT verdict FROM drivers WHERE id = :id) = 1",
            "INSERT INTO pending (driver, delivery, digest, bytes, object, at_us, backend, note)
             SELECT :driver, :delivery, :digest, :bytes, :key, CASE WHEN :made > :now THEN :made ELSE :now END, :backend, :note FROM :each
             WHERE (SELECT verdict FROM drivers WHERE drivers.id = :id) = 1",
            id = &id[..],
            queue = queue_of(id),
            driver = &self.driver,
            delivery = &self.item,
            charge = Quota::charge(self.bytes),
            label = &self.label,
            key_id = &fingerprint(&self.key)[..],
            barred_at = barred_at(&self.key),
            is_unwritten = self.key == Self::UNWRITTEN,
            lifted = wide(0),
            expiry = wide(self.token_expiry_s),
            stored_limit = self.quota.stored_bytes,
            daily_limit = self.quota.daily_bytes,
            digest = &self.digest[..],
            bytes = self.bytes,
            key = &self.key,
            made = self.made_us(),
            extras = Extras::column(Some(&self.extras)),
            backend = wide(self.origin.backend),
            note = &self.origin.note[..],
        );
    }

    fn read(&self, results: &mut Results) -> Claimed {
        let earlier = results
            .optional()
            .map(|it| Photo::from_row(it.without_driver()));
        let mut decision = results.one().without_driver();
        let (verdict, at_us) = (decision.int(), decision.count().max(self.made_us()));
        match (verdict, earlier) {
            (1, _) => Claimed::New(Photo {
                driver: self.driver.clone(),
                item: self.item.clone(),
                digest: Some(self.digest),
                bytes: self.bytes,
                key: self.key.clone(),
                at_us,
                erased: false,
                extras: Some(self.extras.clone()),
            }),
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
