//! Erases photos. A row is marked first and forgotten last, so that no byte outlives all record of it.

use std::fs::File;
use std::io;

use futures_util::{StreamExt, TryStreamExt, future, stream};
use homing_ledger::{
    Banish, Barred, Checkpoint, Draft, DropRemnant, Erase, ForgetContent, ListRemnants, Part,
    Photo, ReadBar, ReadHead, TrimEvents, key_times_us,
};

use super::rebuild::is_rebuilt;
use super::{AT_ONCE, Selection, earlier, micros, places};
use crate::label::Accepted;
use crate::layout::{self, NAMED};
use crate::reconcile::{self, is_undecided, key_by_content};
use crate::rules::Services;
use crate::store::Inner;
use crate::{PhotoStore, drafts};

impl PhotoStore {
    /// Erases photos with all their copies, and says how many. Each delivery keeps its photo's digest, and so takes no
    /// other photo, unless told to `forget`. It finishes what an earlier call began. Erasing all by age
    /// also drops their published events. The pieces of unfinished uploads go too.
    pub async fn delete(&self, selection: &Selection, forget: bool) -> io::Result<u64> {
        let (_ballast, accepted) = self.begin_deletion().await?;
        self.erase_all(&accepted, selection, forget).await
    }

    /// It comes before any use of the ledger, which a full folder may have no room to open.
    pub(super) async fn begin_deletion(&self) -> io::Result<(Option<File>, Accepted)> {
        let ballast = match self.0.settings.ledger {
            None => self.0.free_ballast().await?,
            Some(_) => None,
        };
        Ok((ballast, self.0.look().await?))
    }

    pub(super) async fn erase_all(
        &self,
        accepted: &Accepted,
        selection: &Selection,
        forget: bool,
    ) -> io::Result<u64> {
        let (store, driver) = (&self.0, selection.driver.as_deref());
        store.shelf.in_folder(|it| it.expect_owner()).await?;
        store.shelf.in_folder(|it| it.clear_abandoned()).await?;
        store.remove_moved_ledger().await?;
        store.record_hidden(driver).await?;
        let clear = async |draft: Draft| drafts::clear(&**store, &draft.id).await;
        store
            .drafts(selection)
            .try_for_each_concurrent(AT_ONCE, clear)
            .await?;
        let erased = store.rows(selection).map_ok(|it| store.erase(it));
        let add = |count, was_whole| future::ok(count + u64::from(was_whole));
        let erased = erased
            .try_buffer_unordered(AT_ONCE)
            .try_fold(0, add)
            .await?;
        let copies = places::all(&store.shelf, driver)
            .try_filter(|it| future::ready(selection.has_item(&it.item)));
        let erase_copy = |it: Photo| store.erase_copy(selection.has_time(it.at_us), it);
        copies.try_for_each_concurrent(AT_ONCE, erase_copy).await?;
        for part in 0..store.ledger.parts() - 1 {
            store.clear_remnants(part, Some(selection)).await?;
        }
        // Deleting from another store succeeds too.
        let again = "so the photos may be left: run this again on the fleet's store";
        match store.look().await {
            Ok(found) if found == *accepted => {}
            Ok(_) => return Err(io::Error::other(format!("the store was replaced, {again}"))),
            Err(error) => {
                return Err(io::Error::other(format!(
                    "{error}. That came meanwhile, {again}"
                )));
            }
        }
        if forget {
            let rows = store
                .rows(selection)
                .try_filter(|it| future::ready(it.erased));
            let before_us = selection.before.map_or(u64::MAX, micros);
            rows.try_for_each_concurrent(AT_ONCE, |it| store.forget(it, before_us))
                .await?;
        }
        if let Selection {
            before: Some(before),
            driver: None,
            delivery: None,
            name: None,
            since: None,
        } = selection
        {
            let trim = TrimEvents {
                before_us: micros(*before),
                limit: 10_000,
            };
            while store
                .ledger
                .run_everywhere(&trim)
                .await?
                .iter()
                .any(|&it| it > 0)
            {}
        }
        if store.settings.ledger.is_none() {
            store.wipe_log().await.map_err(|error| {
                io::Error::other(format!(
                    "{erased} photos erased, but the ledger's log may still have their headers and small bodies: {error}. Run this again once no backup reads the ledger"
                ))
            })?;
        }
        Ok(erased)
    }

    /// The photos that this deletion may have missed, if it repeats one that a restored ledger has lost. The first release with
    /// a ledger put no time in its keys, so a receipt that was rebuilt for one may have the time of a copying.
    pub async fn undated(&self, selection: &Selection) -> io::Result<Vec<Photo>> {
        let (store, Some(before)) = (&self.0, selection.before) else {
            return Ok(Vec::new());
        };
        // An epoch is the second of a recovery.
        let mut is_repeat = false;
        for part in 0..store.ledger.parts() {
            let epoch = store.ledger.run_on(part, &ReadHead).await?.epoch;
            is_repeat |= micros(before) / 1_000_000 <= epoch
                && store.ledger.last_receipt_us(part).await? < Some(micros(before));
        }
        if !is_repeat {
            return Ok(Vec::new());
        }
        let spared = Selection {
            since: Some(before),
            before: None,
            ..selection.clone()
        };
        let is_undated = |it: &Photo| is_rebuilt(it) && key_times_us(&it.key).is_none();
        store
            .rows(&spared)
            .try_filter(|it| future::ready(is_undated(it)))
            .try_collect()
            .await
    }
}

/// Each try waits a second for the ledger's readers.
const WIPES: usize = 10;

impl Inner {
    async fn wipe_log(&self) -> io::Result<()> {
        for _ in 1..WIPES {
            if self.run(&Checkpoint::Wipe).await.is_ok() {
                return Ok(());
            }
        }
        self.run(&Checkpoint::Wipe).await
    }

    /// Erases a receipt's photo, and says whether it was whole. It may have been mended under another key since its row was read.
    pub(super) async fn erase(&self, mut photo: Photo) -> io::Result<bool> {
        loop {
            let was_whole = self.erase_key(&photo).await?;
            if was_whole || photo.erased {
                return Ok(was_whole);
            }
            match self.row(&photo.driver, &photo.item).await? {
                Some(now) if now.at_us == photo.at_us && now.key != photo.key => photo = now,
                _ => return Ok(false),
            }
        }
    }

    /// Marks the row, and deletes what it names. The key goes first, so that a repeat or `verify` cannot link it again.
    async fn erase_key(&self, photo: &Photo) -> io::Result<bool> {
        if photo.digest.is_none() && !photo.erased {
            reconcile::examine(self, photo).await?;
        }
        // A part is split only from earlier ones.
        for part in 0..Part::of_driver(&photo.driver, self.ledger.parts()).index {
            self.drop_remnant(part, photo).await?;
        }
        let was_whole = self
            .run(&Erase {
                photo: photo.photo_key(),
                forget: false,
            })
            .await?;
        if !is_undecided(photo) {
            self.shelf.delete(&photo.key).await?;
        }
        // A bucket's listing may hide these. A folder's link holds room that the next commits may need.
        if !places::is_write(photo) || (was_whole && self.shelf.folder().is_some()) {
            self.shelf
                .delete(&layout::under(NAMED, &photo.driver, &photo.item))
                .await?;
            earlier::delete_claims(&self.shelf, photo).await?;
        }
        Ok(was_whole)
    }

    /// Deletes one of an erased item's objects, or one that has no receipt if it `is_selected` by its own time.
    pub(super) async fn erase_copy(&self, is_selected: bool, copy: Photo) -> io::Result<()> {
        let goes = match self.row(&copy.driver, &copy.item).await? {
            None => is_selected,
            // A later write of other bytes may have had a receipt that a restore has lost.
            Some(row) => {
                row.erased
                    && (is_selected
                        || !places::is_write(&copy)
                        || self.is_barred(&self.shelf, &copy).await?
                        || (self.digest(&copy.key).await? == row.digest
                            && !self.may_be_resent(&row, &copy).await?))
            }
        };
        // The delivery's next photo may have the plain name.
        let is_plain = layout::below(NAMED, &copy.key).is_some();
        if goes && (is_plain || self.run(&Banish(copy.photo_key())).await?) {
            self.shelf.delete(&copy.key).await?;
        }
        Ok(())
    }

    async fn drop_remnant(&self, part: usize, of: &Photo) -> io::Result<()> {
        let (driver, item) = (of.driver.clone(), of.item.clone());
        Ok(self
            .ledger
            .run_on(part, &DropRemnant { driver, item })
            .await?)
    }

    /// Drops the remnants of erased receipts, which a part's restore can bring back. One whose
    /// receipt a later part has lost may be all that is left of its item, so it goes only if it is `selected`.
    pub(super) async fn clear_remnants(
        &self,
        part: usize,
        selected: Option<&Selection>,
    ) -> io::Result<()> {
        let clear = |remnant: Photo| async move {
            let goes = match self.row(&remnant.driver, &remnant.item).await? {
                Some(row) if row.erased || row.at_us == remnant.at_us => row.erased,
                _ => {
                    selected
                        .is_some_and(|it| it.has_item(&remnant.item) && it.has_time(remnant.at_us))
                        || self.run(&ReadBar(remnant.photo_key())).await? == Some(Barred::AsErased)
                }
            };
            match goes {
                true => self.drop_remnant(part, &remnant).await,
                false => Ok(()),
            }
        };
        let list = |after| ListRemnants {
            driver: selected.and_then(|it| it.driver.clone()),
            after,
        };
        let mut next = Some(Photo::default());
        while let Some(after) = next {
            let page = self.ledger.run_on(part, &list(after)).await?;
            next = page.last().cloned();
            stream::iter(page)
                .map(Ok)
                .try_for_each_concurrent(AT_ONCE, clear)
                .await?;
        }
        Ok(())
    }

    /// Removes an erased photo's row. A backup may still have its bytes under another key.
    async fn forget(&self, photo: Photo, before_us: u64) -> io::Result<()> {
        if let Some(digest) = photo.digest {
            let content = key_by_content(&photo, &digest);
            self.run(&ForgetContent { content, before_us }).await?;
        }
        self.run(&Erase {
            photo: photo.photo_key(),
            forget: true,
        })
        .await
        .map(drop)
    }
}
