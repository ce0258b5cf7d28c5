//! Tells from the store which of an item's objects had the receipt that a ledger has lost.

use std::io;

use bytes::Bytes;
use homing_ledger::{Banish, Barred, Origin, Photo, ReadBar, ReadHead, Supplant, key_times_us};

use super::places;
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

/// Whether a receipt was rebuilt from only the start of these bytes, which have its key.
/// Zeros alone do not show that, since a damaged disk pads files with them.
pub(super) fn was_cut_short(row: &Photo, whole: &Bytes) -> bool {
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
            if write.digest.is_some() && photos.iter().all(|it| it.digest != write.digest) {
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

    /// Corrects a receipt whose whole photo has been copied over its start.
    async fn lengthen(&self, row: &Photo) -> io::Result<()> {
        if let Some(whole) = self
            .get(&row.key)
            .await?
            .filter(|it| was_cut_short(row, it))
        {
            let corrected = Supplant {
                old_key: Some(row.key.clone()),
                announce: Some(Origin::default()),
                photo: Photo {
                    bytes: whole.len() as u64,
                    digest: Some(shelf::digest(&[whole])),
                    ..row.clone()
                },
            };
            self.run(&corrected).await?;
        }
        Ok(())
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
            {
                self.lengthen(row).await?;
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
