//! Tells from the store which of an item's objects had the receipt that a ledger has lost.

use std::io;

use bytes::Bytes;
use homing_ledger::{
    Banish, Barred, IsForgotten, Origin, Photo, ReadBar, ReadHead, Supplant, Unsettle, key_times_us,
};

use super::places;
use super::take::stand_in;
use crate::label::Written;
use crate::layout::{self, NAMED};
use crate::reconcile::{self, Held, is_undecided, key_by_content};
use crate::rules::Services;
use crate::shelf::{self, Shelf};
use crate::store::Inner;

/// The objects that may have had an item's receipt. No two have the same content.
#[derive(Default)]
pub(super) struct Candidates {
    pub photos: Vec<Photo>,
    /// There is one, and the item's plain name leads to the same bytes. Only a receipt does that.
    pub is_proved: bool,
}

/// What a recovery knows of one part of the ledger.
#[derive(Clone, Copy)]
pub(super) struct Loss {
    /// Consumers may have missed the events that a ledger lost, but not all that it ever had.
    pub announces: bool,
    /// Only a write of this second or later can be newer than the ledger.
    pub since_s: u64,
    /// The store is no copy, and no more of it is being copied in. So a photo that it lacks was erased.
    pub is_store_whole: bool,
}

/// Whether a receipt was rebuilt from the start of these bytes, which have its key. Either that copy was cut short,
/// or this one has grown. Zeros alone raise no doubt, since a damaged disk pads files with them.
pub(super) fn may_be_cut_short(row: &Photo, whole: &Bytes) -> bool {
    let is_start = |it| it == shelf::digest(&[whole.slice(..row.bytes as usize)]);
    let has_more = whole.iter().skip(row.bytes as usize).any(|&it| it != 0);
    is_rebuilt(row) && has_more && row.digest.is_none_or(is_start)
}

/// Whether a receipt's size and digest are only those of what a recovery found.
pub(super) fn is_rebuilt(row: &Photo) -> bool {
    row.extras.is_none() && !row.erased && places::is_write(row)
}

impl Inner {
    /// Chooses among an item's `writes` in this store or another. A sole one is read only if the caller `wants_digest`.
    pub(super) async fn candidates(
        &self,
        shelf: &Shelf,
        mut writes: Vec<Photo>,
        wants_digest: bool,
    ) -> io::Result<Candidates> {
        // Of writes with the same bytes, the first is the likeliest to have been announced.
        writes.sort_by_key(|it| it.at_us);
        let mut unbarred = Vec::new();
        for write in writes {
            if !self.is_barred(shelf, &write).await? {
                unbarred.push(write);
            }
        }
        let Some(first) = unbarred.first() else {
            return Ok(Candidates::default());
        };
        let plain = places::plain(shelf, first).await?;
        if !wants_digest && unbarred.len() == 1 && plain.as_ref().is_none_or(|it| it.1) {
            return Ok(Candidates {
                photos: unbarred,
                is_proved: plain.is_some(),
            });
        }
        let mut photos: Vec<Photo> = Vec::new();
        for mut write in unbarred {
            write.digest = shelf.digest(&write.key).await?;
            if write.digest.is_some()
                && photos.iter().all(|it| it.digest != write.digest)
                && !self.is_forgotten(&write).await?
            {
                photos.push(write);
            }
        }
        if let Some((mut plain, _)) = plain {
            plain.digest = shelf.digest(&plain.key).await?;
            if let Some(linked) = photos.iter().find(|it| it.digest == plain.digest) {
                return Ok(Candidates {
                    photos: vec![linked.clone()],
                    is_proved: true,
                });
            }
            if !self.is_erased(&plain).await?
                && self.run(&ReadBar(plain.photo_key())).await?.is_none()
            {
                // It is an earlier release's photo, unless it is a link that was cut short in a copy.
                let start = shelf.get(&plain.key).await?.unwrap_or_default();
                for write in std::mem::replace(&mut photos, vec![plain]) {
                    if shelf
                        .get(&write.key)
                        .await?
                        .is_some_and(|it| it.starts_with(&start))
                    {
                        photos.push(write);
                    }
                }
            }
        }
        Ok(Candidates {
            photos,
            is_proved: false,
        })
    }

    /// Whether a write's key is barred. If it was erased, so are its bytes under the item's plain name.
    pub(super) async fn is_barred(&self, shelf: &Shelf, write: &Photo) -> io::Result<bool> {
        let bar = self.run(&ReadBar(write.photo_key())).await?;
        if bar == Some(Barred::AsErased)
            && let Some(digest) = shelf.digest(&write.key).await?
        {
            self.run(&Banish(key_by_content(write, &digest))).await?;
        }
        Ok(bar.is_some())
    }

    /// Whether a write that has been read is a copy that a forgotten photo left, as a backup may bring one back.
    pub(super) async fn is_forgotten(&self, write: &Photo) -> io::Result<bool> {
        let Some(digest) = write.digest.filter(|_| places::is_write(write)) else {
            return Ok(false);
        };
        let (content, write) = (key_by_content(write, &digest), write.key.clone());
        self.run(&IsForgotten { content, write }).await
    }

    /// Whether what was read under a plain name was gone, or is a photo that has been forgotten.
    pub(super) async fn is_erased(&self, plain: &Photo) -> io::Result<bool> {
        match &plain.digest {
            Some(digest) => {
                Ok(self.run(&ReadBar(key_by_content(plain, digest))).await?
                    == Some(Barred::AsErased))
            }
            None => Ok(true),
        }
    }

    /// Whether another write of a row's bytes is from between that receipt and the last recovery. The ledger may have
    /// lost that the row was forgotten, and that this write had a receipt. Only a repeated deletion shows that, so it stays.
    pub(super) async fn may_be_resent(&self, row: &Photo, write: &Photo) -> io::Result<bool> {
        let made_us = key_times_us(&write.key).map_or(write.at_us, |it| *it.start());
        let is_later = places::is_write(write) && write.key != row.key && made_us > row.at_us;
        Ok(is_later && made_us / 1_000_000 <= self.run(&ReadHead).await?.epoch)
    }

    /// Keeps both a rebuilt receipt's bytes and the `longer` ones that have its key, and leaves the choice to the
    /// operator. Gives the key of the longer ones.
    pub(super) async fn doubt(
        &self,
        row: &Photo,
        longer: Bytes,
        store: Option<Written>,
    ) -> io::Result<String> {
        let mut both = [longer.slice(..row.bytes as usize), longer].map(|bytes| {
            let (digest, photo) = (shelf::digest(std::slice::from_ref(&bytes)), row.clone());
            (
                Photo {
                    digest: Some(digest),
                    ..photo
                },
                bytes,
            )
        });
        let moves = usize::from(self.digest(&row.key).await? != both[1].0.digest);
        let (other, key) = (&mut both[moves].0, stand_in(row.photo_key()));
        let is_free = self.run(&ReadBar(key.clone())).await?.is_none()
            && (self.digest(&key.key).await?).is_none_or(|it| Some(it) == other.digest);
        other.key = match other.digest.filter(|_| !is_free) {
            Some(digest) => key_by_content(row, &digest).key,
            None => key.key,
        };
        let link = layout::under(NAMED, &row.driver, &row.item);
        for (photo, bytes) in both.clone() {
            let size = bytes.len() as u64;
            if self.digest(&photo.key).await? != photo.digest {
                self.shelf.put(&photo.key, &[bytes], store).await?;
            }
            self.prove_in_any_state().await?;
            self.find_write(&photo.key, size).await?;
        }
        // A link would pass for proof of the receipt.
        if self.shelf.folder().is_some() {
            let linked = self.digest(&link).await?;
            if both.iter().any(|it| it.0.digest == linked) {
                self.shelf.delete(&link).await?;
            }
        }
        let both = both.map(|it| it.0);
        let (old, new_key) = (row.photo_key(), reconcile::undecided(&both).key);
        self.run(&Unsettle { old, new_key }).await?;
        Ok(both[1].key.clone())
    }

    /// Gives an item its receipt back, if it has lost it. Says whether one of these writes then has it.
    pub(super) async fn rebuild(&self, writes: Vec<Photo>, loss: Loss) -> io::Result<bool> {
        let row = self.row(&writes[0].driver, &writes[0].item).await?;
        let has_receipt = |row: &Option<Photo>| {
            row.iter()
                .any(|row| writes.iter().any(|it| it.key == row.key))
        };
        if let Some(row) = row.as_ref().filter(|_| has_receipt(&row)) {
            if writes
                .iter()
                .any(|it| it.key == row.key && it.bytes > row.bytes)
                && let Some(longer) = self.get(&row.key).await?
                && may_be_cut_short(row, &longer)
            {
                return self.doubt(row, longer, None).await.map(|_| false);
            }
            return Ok(true);
        }
        let wants_digest = loss.announces || row.is_some();
        let Candidates {
            mut photos,
            is_proved,
        } = self
            .candidates(&self.shelf, writes.clone(), wants_digest)
            .await?;
        // One with the row's bytes would mend it, so it must not pass for the row's own write.
        if let Some(same) = photos.iter().find(|it| {
            row.iter()
                .any(|row| row.digest.is_some() && row.digest == it.digest)
        }) {
            photos = vec![same.clone()];
        }
        let photo = match (row.as_ref().filter(|it| !is_undecided(it)), &photos[..]) {
            (None, [photo]) => photo.clone(),
            (None, [_, _, ..]) => reconcile::undecided(&photos),
            // The row's photo was forgotten and replaced, in the time that the ledger has lost.
            (Some(row), [photo]) => {
                let is_newer = photo.at_us / 1_000_000 >= loss.since_s;
                let is_same = row
                    .digest
                    .map_or(row.bytes == photo.bytes, |it| photo.digest == Some(it));
                let replaces = !is_same && ((is_newer && loss.is_store_whole) || is_proved);
                if !replaces || matches!(reconcile::examine(self, row).await?, Held::Whole(_)) {
                    return Ok(false);
                }
                photo.clone()
            }
            _ => return Ok(false),
        };
        let supplant = Supplant {
            announce: (loss.announces && !is_undecided(&photo)).then(Origin::default),
            old_key: row.map(|it| it.key),
            photo,
        };
        Ok(has_receipt(&self.run(&supplant).await?))
    }
}
