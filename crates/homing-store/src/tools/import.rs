//! Copies another store's folder into this store, as for a move or after a restore.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;

use futures_util::{StreamExt, TryStreamExt, future, stream};
use homing_ledger::{
    Banish, Barred, Erase, Origin, Photo, PhotoKey, ReadBar, ReadHead, ReadRevocations, Revoke,
};

use super::earlier::{self, Found};
use super::source::{Source, key_of_imported};
use super::take::{Taking, stand_in};
use super::{AT_ONCE, Selection, places};
use crate::PhotoStore;
use crate::label::Label;
use crate::layout::{self, CONFLICTS, LABEL, LEDGER, NAMED};
use crate::reconcile::{self, Held, key_by_content};
use crate::rules::{self, Services};
use crate::store::Inner;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Imported {
    New,
    Present,
    /// The delivery has a different photo, which stays, or nothing shows which is its own. The imported one is kept at this key.
    Conflict(String),
    /// One of the two stores had erased it, so this one does not have it.
    Erased,
    /// A photo that the source had set aside, which stays so.
    SetAside,
    /// A revocation or lift.
    Revocation,
}

type Report<'a> = &'a mut (dyn FnMut(&str, io::Result<Imported>) + 'a);

impl PhotoStore {
    /// Copies all that the folder of a store of any release keeps, and reports each file's path and
    /// outcome. The folder does not change, and doing it again changes nothing.
    pub async fn import(
        &self,
        folder: &Path,
        report: impl FnMut(PathBuf, io::Result<Imported>),
    ) -> io::Result<()> {
        self.0.import(folder, false, report).await
    }

    /// Like [`import`](Self::import), as the last step of a move. It first closes the folder's own ledger, so that
    /// nothing is left behind. Once all is here, no command or backend uses that ledger again.
    pub async fn move_in(
        &self,
        folder: &Path,
        report: impl FnMut(PathBuf, io::Result<Imported>),
    ) -> io::Result<()> {
        self.0.import(folder, true, report).await
    }
}

impl Inner {
    async fn import(
        &self,
        folder: &Path,
        is_final: bool,
        mut tell: impl FnMut(PathBuf, io::Result<Imported>),
    ) -> io::Result<()> {
        let named = folder.join(NAMED).canonicalize()?;
        let own = self.shelf.folder().map(|it| it.root.join(NAMED));
        if own.and_then(|it| it.canonicalize().ok()) == Some(named) {
            let remedy = "this is the store itself: point courier.photos at the new store";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, remedy));
        }
        let stated = self.stated_ledger().await?;
        let accepted = self.compare(stated).await??;
        self.expect_no_restore().await?;
        self.shelf.in_folder(|it| it.expect_owner()).await?;
        self.shelf.in_folder(|it| it.sweep()).await?;
        let ledger = self.run(&ReadHead).await?.id;
        let source = Source::open(folder, ledger).await?;
        let from = &*source.store.0;
        let hands_over = is_final && source.has_ledger;
        let mut _ballast = None;
        if hands_over {
            if source.is_own {
                return Err(io::Error::other(
                    "it is a copy of this store: import it without --final",
                ));
            }
            self.expect_rights().await?;
            _ballast = from.free_ballast().await?;
            from.expect_rights().await?;
            from.seal().await?;
        } else if is_final && source.label.is_some() && !source.is_own && source.fault.is_none() {
            return Err(io::Error::other(
                "its ledger is not in the folder: move it by copying v1/ and v2/",
            ));
        }
        if let Some(label) = source.label.as_ref().filter(|_| !source.is_own)
            && !self.has_first_receipt_in(&from.shelf).await.unwrap_or(true)
        {
            self.run(&Banish(key_of_imported(label.ledger))).await?;
        }

        let mut is_whole = true;
        let mut report = |key: &str, outcome: io::Result<Imported>| {
            is_whole &= outcome.is_ok();
            tell(folder.join(key), outcome);
        };
        if let Some(fault) = &source.fault {
            report(LEDGER, Err(io::Error::other(fault.to_string())));
        } else if source.is_behind {
            let folder = folder.display();
            tracing::warn!(%folder, "its ledger has lost commits, so its last photos come with no headers, small items, revocations or deletions");
        } else if !source.has_ledger && source.label.is_some() && !source.is_own {
            let folder = folder.display();
            tracing::warn!(%folder, "its ledger is elsewhere, so its photos come with no headers, small items or revocations");
        }
        let mut revocations: Vec<_> = earlier::revocations(&from.shelf).try_collect().await?;
        if source.has_ledger {
            revocations.extend(from.revocations(0).await?);
        }
        for revocation in revocations {
            self.ledger.revoke(&revocation).await?;
            report("", Ok(Imported::Revocation));
        }
        let taking = Taking {
            store: self,
            source: &source,
            accepted,
        };
        if source.has_ledger {
            taking.erasures(&mut report).await?;
            taking.receipts(&mut report).await?;
            taking.rest_of_ledger(is_final).await?;
        }
        taking.objects(&mut report).await;
        // A source that was unmounted meanwhile would look like one with nothing more.
        folder.join(NAMED).metadata()?;
        if self.compare(stated).await?? != taking.accepted {
            return Err(io::Error::other("the store was replaced meanwhile"));
        }
        if hands_over && is_whole {
            let name = layout::fresh_name();
            from.shelf
                .write_label(Label { ledger, name }.text().into())
                .await?;
        }
        Ok(())
    }

    pub(super) async fn revocations(&self, part: usize) -> io::Result<Vec<Revoke>> {
        let (mut read, mut all) = (ReadRevocations { after: 0, epoch: 0 }, Vec::new());
        loop {
            let page = self.ledger.run_on(part, &read).await?;
            all.extend(page.revocations.into_iter().map(Revoke::from));
            if !page.more {
                return Ok(all);
            }
            (read.after, read.epoch) = (page.revision, page.epoch);
        }
    }
}

impl Taking<'_> {
    /// Erases here what the source has erased or forgotten since this store got it.
    async fn erasures(&self, report: Report<'_>) -> io::Result<()> {
        let store = self.store;
        let erase = async |row: Photo| {
            let Some(forgets) = self.fate(&row).await? else {
                return Ok(None);
            };
            io::Result::Ok(Some((store.erase(row.clone()).await?, forgets, row)))
        };
        let mut erased = pin!(
            store
                .rows(&Selection::default())
                .map_ok(erase)
                .try_buffer_unordered(4 * AT_ONCE)
        );
        let mut items = HashMap::new();
        while let Some(outcome) = erased.try_next().await? {
            if let Some((was_whole, forgets, row)) = outcome {
                // What the source still has a row for is counted with its receipts.
                if was_whole
                    && (self.from().row(&row.driver, &row.item).await?).is_none_or(|it| !it.erased)
                {
                    report(&row.key, Ok(Imported::Erased));
                }
                items.insert((row.driver, row.item), forgets);
            }
        }
        if items.is_empty() {
            return Ok(());
        }
        let is_erased =
            |it: &Photo| future::ready(items.contains_key(&(it.driver.clone(), it.item.clone())));
        let copies = places::all(&store.shelf, None).try_filter(is_erased);
        copies
            .try_for_each_concurrent(AT_ONCE, |it| store.erase_copy(false, it))
            .await?;
        let forgotten = stream::iter(items.iter().filter(|it| *it.1).map(|it| Ok(it.0)));
        let forget = async |(driver, item): &(String, _)| match store.row(driver, item).await? {
            Some(row) if row.erased => store
                .run(&Erase {
                    photo: row.photo_key(),
                    forget: true,
                })
                .await
                .map(drop),
            _ => Ok(()),
        };
        forgotten.try_for_each_concurrent(AT_ONCE, forget).await
    }

    /// If the source has erased this row's photo, says whether its delivery has no row there now.
    async fn fate(&self, row: &Photo) -> io::Result<Option<bool>> {
        let from = self.from();
        let (theirs, is_barred, stands_in) = future::try_join3(
            from.row(&row.driver, &row.item),
            self.has_barred(row.photo_key()),
            self.has_barred(stand_in(row.photo_key())),
        )
        .await?;
        let is_barred = is_barred || (stands_in && places::is_write(row));
        if !is_barred && theirs.as_ref().is_none_or(|it| !it.erased) {
            return Ok(None);
        }
        let mut digest = row.digest;
        if digest.is_none()
            && let Held::Whole(found) = reconcile::examine(self.store, row).await?
        {
            digest = Some(found);
        }
        // Two stores may each have a photo of their own under one plain name.
        let has_own_key = places::is_write(row) || self.source.is_own;
        if let Some(theirs) = &theirs {
            let is_alike = match digest.zip(theirs.digest) {
                Some((own, other)) => own == other,
                None => (row.at_us, row.bytes) == (theirs.at_us, theirs.bytes),
            };
            if !theirs.erased && is_alike {
                return Ok(None);
            }
            if (theirs.key == row.key && (has_own_key || is_alike))
                || (theirs.at_us == row.at_us && is_alike)
            {
                return Ok(theirs.erased.then_some(false));
            }
        }
        let is_forgotten = match digest {
            Some(digest) if !has_own_key => self.has_barred(key_by_content(row, &digest)).await?,
            _ => is_barred && has_own_key,
        };
        Ok(is_forgotten.then_some(theirs.is_none()))
    }

    /// Receipts are recorded in their order, so that each driver's events keep theirs.
    async fn receipts(&self, report: Report<'_>) -> io::Result<()> {
        let (ledger, from) = (&self.store.ledger, self.from());
        // A receipt that a restore has lost, or whose event cannot keep its number, would otherwise have none here.
        let renumbers = self.source.is_own || !ledger.can_adopt_events(&from.ledger).await?;
        // A source that still serves gives further receipts, whose events are not read here.
        let known_us = from.ledger.last_receipt_us(0).await?.unwrap_or(0);
        let origins = from.ledger.origins_of_events(renumbers).await?;
        let prepare = async |row: Photo| {
            let origin = origins.get(&row.key).cloned();
            let is_later = row.at_us > known_us && row.extras.is_some();
            let origin = origin.or_else(|| is_later.then(Origin::default));
            io::Result::Ok((row.key.clone(), self.prepare(row, true, origin).await))
        };
        let mut batches = pin!(
            from.rows(&Selection::default())
                .map_ok(prepare)
                .try_buffered(AT_ONCE)
                .chunks(8 * AT_ONCE)
        );
        while let Some(batch) = batches.next().await {
            let mut steps = Vec::new();
            for prepared in batch {
                match prepared? {
                    (key, Ok(step)) => steps.push((key, step)),
                    (key, Err(error)) => report(&key, Err(error)),
                }
            }
            let (keys, steps): (Vec<_>, _) = steps.into_iter().unzip();
            for (key, outcome) in keys.iter().zip(self.commit(steps).await?) {
                report(key, outcome);
            }
        }
        Ok(())
    }

    /// A backup's kept updates may have been read since, and its events published.
    async fn rest_of_ledger(&self, is_final: bool) -> io::Result<()> {
        let (ledger, theirs) = (&self.store.ledger, &self.from().ledger);
        ledger.add_bars_and_use(theirs).await?;
        // A move that lacks some photos is run again, perhaps long after this store has begun to serve.
        let name = self.source.label.as_ref().map_or("", |it| &it.name);
        let moved = PhotoKey {
            key: format!("{LABEL}/{name}"),
            ..Photo::default().photo_key()
        };
        if self.source.is_own {
            return Ok(ledger.add_jwt_keys(theirs, false).await?);
        }
        if ledger.run(&ReadBar(moved.clone())).await?.is_some() {
            return Ok(());
        }
        ledger.add_jwt_keys(theirs, is_final).await?;
        ledger.outrank(theirs).await?;
        if ledger.add_kept(theirs, is_final).await? {
            ledger.adopt_events(theirs).await?;
        } else {
            tracing::warn!(
                "this store has served, so it takes the folder's kept updates only with --final"
            );
        }
        if is_final {
            let objects = places::all(&self.store.shelf, None);
            objects
                .try_for_each_concurrent(4 * AT_ONCE, |it| self.clear_leftover(it))
                .await?;
            ledger.run(&Banish(moved)).await?;
        }
        Ok(())
    }

    /// An import that was killed may have written a photo that the source has since erased.
    async fn clear_leftover(&self, object: Photo) -> io::Result<()> {
        let (store, key) = (self.store, object.photo_key());
        let is_erased = match store.row(&key.driver, &key.item).await? {
            Some(row) if row.key == key.key => row.erased,
            _ => store.run(&ReadBar(key.clone())).await? == Some(Barred::AsErased),
        };
        if is_erased && places::is_write(&object) {
            rules::discard(store, key).await?;
        }
        Ok(())
    }

    /// Takes what the source's ledger does not tell of.
    async fn objects(&self, report: Report<'_>) {
        let shelf = &self.from().shelf;
        let failed = |key: &str, error| vec![(key.to_owned(), Err(error))];
        let written = places::writes_by_item(shelf, None).map(async |writes| match writes {
            Ok(writes) => {
                let key = writes[0].key.clone();
                self.unrecorded(writes)
                    .await
                    .unwrap_or_else(|it| failed(&key, it))
            }
            Err(error) => failed("", error),
        });
        let plain = earlier::photos(shelf, None).map(async |found| match found {
            Ok(Found::Photo(photo)) => {
                let key = photo.key.clone();
                let mut outcomes = self
                    .unrecorded(vec![photo])
                    .await
                    .unwrap_or_else(|it| failed(&key, it));
                // A link's photo has been counted by its own key.
                outcomes.retain(|it| {
                    self.source.label.is_none()
                        || !matches!(it.1, Ok(Imported::Present | Imported::Erased))
                });
                outcomes
            }
            Ok(Found::Stray(key)) => failed(
                &key,
                io::Error::other("it is not named as a photo is: rename it, or move it away"),
            ),
            Err(error) => failed("", error),
        });
        let set_aside = shelf.list(CONFLICTS).map(async |object| match object {
            Ok(object) => vec![(object.key.clone(), self.keep_aside(&object.key).await)],
            Err(error) => failed("", error),
        });
        let outcomes = (written.buffer_unordered(AT_ONCE))
            .chain(plain.buffer_unordered(AT_ONCE))
            .chain(set_aside.buffer_unordered(AT_ONCE));
        outcomes
            .flat_map(stream::iter)
            .map(|(key, outcome)| report(&key, outcome))
            .count()
            .await;
    }
}
