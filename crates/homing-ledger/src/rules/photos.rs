//! Photos that have their receipts: finding, erasing, importing and mending them.
//!
//! Bytes may be deleted only when [`Bar`](crate::Bar) or [`Erase`] says so. From then on no photo can take
//! their key, even by a claim that a paused backend sends much later.

use super::bars::{NEVER, bar, barred_at};
use super::events::{Origin, announce};
use super::items::{Extras, ItemId};
use super::lock_driver;
use super::receipts::Quota;
use crate::script::{Operation, Results, Row, Script, Value, fingerprint, sql};

/// A SHA-256.
pub type Digest = [u8; 32];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Photo {
    pub driver: String,
    pub item: ItemId,
    /// `None` for an imported photo that nobody has read yet.
    pub digest: Option<Digest>,
    pub bytes: u64,
    /// Where its bytes are in the store, or were.
    pub key: String,
    /// When it got its first receipt, in microseconds since 1970.
    pub at_us: u64,
    pub erased: bool,
    /// `None` once it is erased, or if it was recorded from the store alone.
    pub extras: Option<Extras>,
}

impl Photo {
    /// The body of a small item, which is in the ledger alone.
    pub fn body(&self) -> Option<&[u8]> {
        self.extras.as_ref()?.body.as_deref()
    }

    pub fn photo_key(&self) -> PhotoKey {
        PhotoKey {
            driver: self.driver.clone(),
            item: self.item.clone(),
            key: self.key.clone(),
        }
    }

    pub(super) fn from_row(mut row: Row) -> Self {
        Self {
            driver: row.text(),
            item: ItemId::read(&mut row),
            digest: row.bytes().try_into().ok(),
            bytes: row.count(),
            key: row.text(),
            at_us: row.count(),
            erased: row.int() != 0,
            extras: Extras::read(&mut row),
        }
    }
}

/// A key in the store, and the delivery that it was written for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PhotoKey {
    pub driver: String,
    pub item: ItemId,
    pub key: String,
}

pub(super) fn select_photo(script: &mut Script, driver: &String, item: &ItemId) {
    sql!(
        script,
        "SELECT driver, delivery, digest, bytes, object, at_us, erased, extras FROM photos
         WHERE driver = :driver AND delivery = :delivery",
        driver = driver,
        delivery = item,
    );
}

#[derive(Clone, Debug)]
pub struct Get {
    pub driver: String,
    pub item: ItemId,
}

impl Operation for Get {
    type Output = Option<Photo>;

    fn write(&self, script: &mut Script) {
        script.drivers.push(fingerprint(&self.driver));
        select_photo(script, &self.driver, &self.item);
    }

    fn read(&self, results: &mut Results) -> Option<Photo> {
        results.optional().map(Photo::from_row)
    }
}

/// Gives a page of photos, erased ones included. One driver's come in the order of their
/// deliveries' names. Without a driver they come in order of time, and each part lists its own.
#[derive(Clone, Debug)]
pub struct List {
    pub driver: Option<String>,
    pub since_us: u64,
    /// Photos of exactly this time are left out.
    pub before_us: u64,
    /// The last photo of the page before. An empty page is the last.
    pub after: Option<Photo>,
    pub limit: u64,
}

impl Default for List {
    fn default() -> Self {
        Self {
            driver: None,
            since_us: 0,
            before_us: u64::MAX,
            after: None,
            limit: 1000,
        }
    }
}

impl Operation for List {
    type Output = Vec<Photo>;

    fn write(&self, script: &mut Script) {
        let after = self.after.clone().unwrap_or_default();
        // The least name that sorts after the last one.
        let next = self
            .after
            .as_ref()
            .map_or(Vec::new(), |photo| [photo.item.column(), vec![0]].concat());
        match &self.driver {
            Some(driver) => {
                script.drivers.push(fingerprint(driver));
                // Adding 0 keeps the planner off the index of times.
                sql!(
                    script,
                    "SELECT driver, delivery, digest, bytes, object, at_us, erased, extras FROM photos
                     WHERE driver = :driver AND delivery >= :next AND at_us + 0 >= :since AND at_us + 0 < :before
                     ORDER BY delivery LIMIT :limit",
                    driver = driver,
                    next = &next[..],
                    since = self.since_us,
                    before = self.before_us,
                    limit = self.limit,
                );
            }
            None => sql!(
                script,
                "SELECT driver, delivery, digest, bytes, object, at_us, erased, extras FROM photos
                 WHERE at_us >= :since AND at_us < :before AND (at_us, driver, delivery) >= (:at, :driver, :next)
                 ORDER BY at_us, driver, delivery LIMIT :limit",
                since = self.since_us.max(after.at_us),
                before = self.before_us,
                at = after.at_us,
                driver = &after.driver,
                next = &next[..],
                limit = self.limit,
            ),
        }
    }

    fn read(&self, results: &mut Results) -> Vec<Photo> {
        results.rows().map(Photo::from_row).collect()
    }
}

/// Erases the delivery's photo if it has this key, and frees its share of the quota. The key's
/// bytes may then be deleted in any case. Gives `true` if a photo that was whole is now erased.
///
/// The digest stays, so the delivery takes no other photo. One with no digest refuses every photo.
#[derive(Clone, Debug)]
pub struct Erase {
    pub photo: PhotoKey,
    /// Removes the row as well, so that the delivery can get another receipt.
    pub forget: bool,
}

impl Operation for Erase {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        let PhotoKey { driver, item, key } = &self.photo;
        let id = lock_driver(script, driver);
        sql!(
            script,
            "UPDATE drivers SET stored_bytes = stored_bytes - photos.bytes - :overhead FROM photos
             WHERE id = :id AND driver = :driver AND delivery = :delivery AND object = :key AND erased = 0
             RETURNING 1",
            id = id,
            overhead = Quota::charge(0),
            driver = driver,
            delivery = item,
            key = key,
        );
        match self.forget {
            true => sql!(
                script,
                "DELETE FROM photos WHERE driver = :driver AND delivery = :delivery AND object = :key",
                driver = driver,
                delivery = item,
                key = key,
            ),
            false => sql!(
                script,
                "UPDATE photos SET erased = 1, extras = :unknown
                 WHERE driver = :driver AND delivery = :delivery AND object = :key",
                driver = driver,
                delivery = item,
                key = key,
                unknown = Extras::column(None),
            ),
        }
        bar(script, &self.photo, NEVER);
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}

/// Records a photo that is already in the store, whatever the state, revocations and quota, unless
/// the delivery has one or the key is barred. Gives the delivery's photo, so another key in the
/// answer shows a rival.
#[derive(Clone, Debug)]
pub struct Import {
    pub photo: Photo,
    /// Gives a newly recorded photo an event, with the default origin.
    pub announce: bool,
}

impl Operation for Import {
    type Output = Option<Photo>;

    fn write(&self, script: &mut Script) {
        let import = Supplant {
            photo: self.photo.clone(),
            old_key: None,
            announce: self.announce.then(Origin::default),
        };
        import.write(script);
    }

    fn read(&self, results: &mut Results) -> Option<Photo> {
        results.optional().map(Photo::from_row)
    }
}

/// Like [`Import`], but it also takes the place of a photo that has `old_key`, which is then forgotten.
/// If that is its own key, the row was wrong about those bytes, so an event that waits is dropped too.
#[derive(Clone, Debug)]
pub struct Supplant {
    pub photo: Photo,
    pub old_key: Option<String>,
    pub announce: Option<Origin>,
}

impl Operation for Supplant {
    type Output = Option<Photo>;

    fn write(&self, script: &mut Script) {
        let photo = &self.photo;
        let id = lock_driver(script, &photo.driver);
        sql!(
            script,
            "UPDATE drivers SET verdict = 1, stored_bytes = stored_bytes + :stored - coalesce((
                 SELECT bytes + :overhead FROM photos WHERE driver = :driver AND delivery = :delivery AND erased = 0), 0)
             WHERE id = :id AND NOT EXISTS (SELECT 1 FROM barred WHERE barred.id = :key_id)
             AND NOT EXISTS (SELECT 1 FROM photos WHERE driver = :driver AND delivery = :delivery AND object <> :old)",
            "INSERT INTO photos (driver, delivery, digest, bytes, object, at_us, erased, extras)
             SELECT :driver, :delivery, :digest, :bytes, :key, :at, :erased, :extras
             FROM drivers WHERE id = :id AND verdict = 1
             ON CONFLICT (driver, delivery) DO UPDATE SET digest = excluded.digest, bytes = excluded.bytes,
                 object = excluded.object, at_us = excluded.at_us, erased = excluded.erased, extras = excluded.extras",
            id = id.clone(),
            stored = if photo.erased {
                0
            } else {
                Quota::charge(photo.bytes)
            },
            overhead = Quota::charge(0),
            old = &self.old_key.clone().unwrap_or_default(),
            key_id = &fingerprint(&photo.key)[..],
            driver = &photo.driver,
            delivery = &photo.item,
            digest = photo.digest.as_ref().map_or(&[][..], |digest| digest),
            bytes = photo.bytes,
            key = &photo.key,
            at = photo.at_us,
            erased = photo.erased,
            extras = Extras::column(photo.extras.as_ref()),
        );
        if self.old_key.as_ref() == Some(&photo.key) {
            sql!(
                script,
                "DELETE FROM pending WHERE object = :key AND (SELECT verdict FROM drivers WHERE drivers.id = :id) = 1",
                key = &photo.key,
                id = id.clone(),
            );
        }
        if let Some(origin) = &self.announce {
            announce(script, id, &photo.driver, &photo.item, origin);
        }
        if let Some(key) = self.old_key.clone() {
            bar(
                script,
                &PhotoKey {
                    key,
                    ..photo.photo_key()
                },
                NEVER,
            );
        }
        select_photo(script, &photo.driver, &photo.item);
    }

    fn read(&self, results: &mut Results) -> Option<Photo> {
        results.optional().map(Photo::from_row)
    }
}

/// Gives a photo a key that names no object, and no digest, since nothing shows which bytes were its own. An event that
/// waits is dropped. Unlike [`Supplant`] it bars nothing, so the old key can get the receipt back.
#[derive(Clone, Debug)]
pub struct Unsettle {
    pub old: PhotoKey,
    pub new_key: String,
}

impl Operation for Unsettle {
    type Output = ();

    fn write(&self, script: &mut Script) {
        let PhotoKey { driver, item, key } = &self.old;
        lock_driver(script, driver);
        sql!(
            script,
            "DELETE FROM pending WHERE object = :key",
            "UPDATE photos SET object = :new_key, digest = :none
             WHERE driver = :driver AND delivery = :delivery AND object = :key AND erased = 0",
            driver = driver,
            delivery = item,
            key = key,
            new_key = &self.new_key,
            none = &b""[..],
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Records the headers of a photo that has this key and digest, if they are unknown. If there are any,
/// it announces the photo again, with the default origin.
#[derive(Clone, Debug)]
pub struct FillHeaders {
    pub photo: PhotoKey,
    pub digest: Digest,
    pub headers: Vec<u8>,
}

impl Operation for FillHeaders {
    type Output = ();

    fn write(&self, script: &mut Script) {
        let PhotoKey { driver, item, key } = &self.photo;
        let (id, headers) = (lock_driver(script, driver), self.headers.clone());
        sql!(
            script,
            "UPDATE drivers SET verdict = 1 WHERE id = :id AND EXISTS (
                 SELECT 1 FROM photos WHERE driver = :driver AND delivery = :delivery AND object = :key
                 AND erased = 0 AND digest = :digest AND extras = :unknown)",
            "UPDATE photos SET extras = :extras FROM drivers
             WHERE id = :id AND verdict = 1 AND driver = :driver AND delivery = :delivery",
            id = id.clone(),
            driver = driver,
            delivery = item,
            key = key,
            digest = &self.digest[..],
            unknown = Extras::column(None),
            extras = Extras::column(Some(&Extras { headers, body: None })),
        );
        if !self.headers.is_empty() {
            announce(script, id, driver, item, &Origin::default());
        }
    }

    fn read(&self, _: &mut Results) {}
}

/// Sets the verdict to 1 if the delivery's photo has this key, is not erased, and lacks a digest
/// or has this one. Any new key must not be barred.
fn require_photo(script: &mut Script, id: Value, at: &PhotoKey, digest: &[u8], new_key: &str) {
    sql!(
        script,
        "UPDATE drivers SET verdict = 1 WHERE id = :id AND (SELECT age FROM head) < :barred_at
         AND NOT EXISTS (SELECT 1 FROM barred WHERE barred.id = :key_id)
         AND EXISTS (SELECT 1 FROM photos WHERE driver = :driver AND delivery = :delivery AND object = :key
                     AND erased = 0 AND digest = :digest)",
        id = id,
        key_id = &fingerprint(new_key)[..],
        barred_at = if new_key == at.key { NEVER } else { barred_at(new_key) },
        driver = &at.driver,
        delivery = &at.item,
        key = &at.key,
        digest = digest,
    );
}

/// Records the digest of an imported photo's bytes, if the photo has this key and no digest yet.
#[derive(Clone, Debug)]
pub struct SetDigest {
    pub photo: PhotoKey,
    pub digest: Digest,
    /// Gives the photo an event with this origin. Use it when a phone sends the same photo again, since
    /// the backend that stored it may have died before it announced it.
    pub announce: Option<Origin>,
}

impl Operation for SetDigest {
    type Output = ();

    fn write(&self, script: &mut Script) {
        let PhotoKey { driver, item, .. } = &self.photo;
        let id = lock_driver(script, driver);
        require_photo(script, id.clone(), &self.photo, &[], "");
        sql!(
            script,
            "UPDATE photos SET digest = :digest FROM drivers
             WHERE id = :id AND verdict = 1 AND driver = :driver AND delivery = :delivery",
            id = id.clone(),
            digest = &self.digest[..],
            driver = driver,
            delivery = item,
        );
        if let Some(origin) = &self.announce {
            announce(script, id, driver, item, origin);
        }
    }

    fn read(&self, _: &mut Results) {}
}

/// Gives a photo whose bytes are missing or damaged the key of a good copy, bars the old key, and
/// announces the photo again. Nothing changes unless the photo has the old key and this digest and
/// is not erased, and the new key is not barred. The two may be one key. Gives the delivery's photo as it then is.
#[derive(Clone, Debug)]
pub struct ReplaceKey {
    pub old: PhotoKey,
    pub new_key: String,
    pub digest: Digest,
    pub origin: Origin,
}

impl Operation for ReplaceKey {
    type Output = Option<Photo>;

    fn write(&self, script: &mut Script) {
        let PhotoKey { driver, item, .. } = &self.old;
        let id = lock_driver(script, driver);
        require_photo(script, id.clone(), &self.old, &self.digest, &self.new_key);
        sql!(
            script,
            "UPDATE photos SET object = :new_key FROM drivers
             WHERE id = :id AND verdict = 1 AND driver = :driver AND delivery = :delivery",
            id = id.clone(),
            new_key = &self.new_key,
            driver = driver,
            delivery = item,
        );
        announce(script, id, driver, item, &self.origin);
        bar(script, &self.old, NEVER);
        select_photo(script, driver, item);
    }

    fn read(&self, results: &mut Results) -> Option<Photo> {
        results.optional().map(Photo::from_row)
    }
}
