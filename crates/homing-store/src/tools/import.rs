//! Copies another store's folder into this store, as for a move or after a restore.

use std::io;
use std::path::{Path, PathBuf};

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use homing_ledger::{Import, Photo, ReadRevocations, Revoke};

use super::earlier::{self, Found};
use super::{AT_ONCE, Selection};
use crate::label::Accepted;
use crate::layout::{self, CONFLICTS, LEDGER, NAMED};
use crate::rules::{self, Services};
use crate::store::Inner;
use crate::{Location, PhotoStore, Settings, shelf};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Imported {
    New,
    Present,
    /// The delivery has a different photo, which stays. The imported one is kept at this key.
    Conflict(String),
    /// A photo that the source had set aside, which stays so.
    SetAside,
    /// A revocation or lift.
    Revocation,
}

impl PhotoStore {
    /// Copies all that the folder of a store of any release keeps, and reports each file's path and
    /// outcome. Nothing is left behind without an error, and doing it again changes nothing.
    pub async fn import(
        &self,
        folder: &Path,
        mut report: impl FnMut(PathBuf, io::Result<Imported>),
    ) -> io::Result<()> {
        let (store, named) = (&*self.0, folder.join(NAMED).canonicalize()?);
        let own = store.shelf.folder().map(|it| it.root.join(NAMED));
        if own.and_then(|it| it.canonicalize().ok()) == Some(named) {
            let remedy = "this is the store itself: point courier.photos at the new store";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, remedy));
        }
        let accepted = store.compare(None).await??;
        store.shelf.in_folder(|it| it.expect_owner()).await?;
        store.shelf.in_folder(|it| it.sweep()).await?;
        let source = Self::new(Location::Folder(folder.into()), Settings::default())?;
        let source = &*source.0;
        let has_ledger = folder.join(LEDGER).try_exists()?;

        let mut revocations: Vec<_> = earlier::revocations(&source.shelf).try_collect().await?;
        if has_ledger {
            match source.revocations().await {
                Ok(more) => revocations.extend(more),
                Err(error) => report(folder.join(LEDGER), Err(error)),
            }
        }
        for revocation in revocations {
            store.ledger.revoke(&revocation).await?;
            report(folder.into(), Ok(Imported::Revocation));
        }

        let photos: BoxStream<_> = match has_ledger {
            true => source.all_photos(),
            false => earlier::photos(&source.shelf, None),
        };
        let photos = photos.map(async |found| match found {
            Ok(Found::Photo(photo)) => (
                photo.key.clone(),
                store.take(source, photo, &accepted).await,
            ),
            Ok(Found::Stray(key)) => {
                let stray = "it is not named as a photo is: rename it, or move it away";
                (key, Err(io::Error::other(stray)))
            }
            Err(error) => (String::new(), Err(error)),
        });
        let set_aside = source
            .shelf
            .list(CONFLICTS)
            .map(async |object| match object {
                Ok(object) => (
                    object.key.clone(),
                    store.keep_aside(source, &object.key).await,
                ),
                Err(error) => (String::new(), Err(error)),
            });
        let outcomes =
            (photos.buffer_unordered(AT_ONCE)).chain(set_aside.buffer_unordered(AT_ONCE));
        let outcomes = outcomes.map(|(key, outcome)| report(folder.join(key), outcome));
        outcomes.count().await;
        // A source that was unmounted meanwhile would look like one with nothing more.
        folder.join(NAMED).metadata().map(drop)
    }
}

impl Inner {
    pub(super) async fn revocations(&self) -> io::Result<Vec<Revoke>> {
        let (mut read, mut all) = (ReadRevocations { after: 0, epoch: 0 }, Vec::new());
        loop {
            let page = self.run(&read).await?;
            all.extend(page.revocations.into_iter().map(Revoke::from));
            if !page.more {
                return Ok(all);
            }
            (read.after, read.epoch) = (page.revision, page.epoch);
        }
    }

    /// A folder's receipts, and the named photos that its ledger lacks or cannot tell of.
    fn all_photos(&self) -> BoxStream<'_, io::Result<Found>> {
        let unrecorded = earlier::photos(&self.shelf, None).try_filter_map(async |found| {
            let is_recorded = match &found {
                Found::Photo(it) => matches!(self.row(&it.driver, &it.item).await, Ok(Some(_))),
                Found::Stray(_) => false,
            };
            Ok((!is_recorded).then_some(found))
        });
        let rows = self.rows(&Selection::default()).map_ok(Found::Photo);
        rows.chain(unrecorded).boxed()
    }

    async fn take(
        &self,
        source: &Self,
        mut photo: Photo,
        store: &Accepted,
    ) -> io::Result<Imported> {
        let mut bytes = Vec::new();
        if !photo.erased {
            bytes.push(source.whole(&photo).await?);
            photo.digest = Some(shelf::digest(&bytes));
        }
        let row = match self.row(&photo.driver, &photo.item).await? {
            Some(row) => row,
            None => {
                photo.key = self.fresh_key(&photo.driver, &photo.item).await?;
                if !photo.erased && photo.body().is_none() {
                    self.put_as(&photo, &photo.key, &bytes, store).await?;
                }
                let (photo, announce) = (photo.clone(), false);
                let import = Import { photo, announce };
                let cleared = || io::Error::other("it was cleared as an orphan meanwhile");
                let row = self.run(&import).await?.ok_or_else(cleared)?;
                if row.key == import.photo.key {
                    self.link(&row).await;
                    return Ok(Imported::New);
                }
                rules::discard(self, import.photo.photo_key()).await?;
                row
            }
        };
        let Some(digest) = photo.digest.filter(|_| !photo.erased) else {
            return Ok(Imported::Present);
        };
        if rules::learn_digest(self, &row, None).await? != Some(digest) {
            let parent = layout::under(CONFLICTS, &photo.driver, &photo.item);
            let key = format!("{parent}/{}", hex::encode(digest));
            self.put_new(&key, &bytes).await?;
            return Ok(Imported::Conflict(key));
        }
        if row.erased || row.body().is_some() || self.digest(&row.key).await? == Some(digest) {
            return Ok(Imported::Present);
        }
        let mended = self.mend(&row, &bytes, digest, store).await?;
        Ok(mended.map_or(Imported::Present, |_| Imported::New))
    }

    async fn keep_aside(&self, source: &Self, key: &str) -> io::Result<Imported> {
        let bytes = source.shelf.get(key).await?;
        self.put_new(key, &[bytes.ok_or(io::ErrorKind::NotFound)?])
            .await?;
        Ok(Imported::SetAside)
    }

    /// Leaves an object that is there alone, since on Garage an interrupted write can erase it.
    async fn put_new(&self, key: &str, bytes: &[bytes::Bytes]) -> io::Result<()> {
        match self.digest(key).await? {
            Some(_) => Ok(()),
            None => self.shelf.put(key, bytes, None).await,
        }
    }
}
