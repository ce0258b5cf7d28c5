//! Copies one store into another, as for a move, or when each backend had a folder of its own.

use std::io;
use std::path::PathBuf;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};

use crate::claims::Storage;
use crate::folder::Folder;
use crate::layout::{self, CONFLICTS, MARKS, PHOTOS, TWINS};
use crate::listing::{Object, hidden};
use crate::{Entry, PhotoStore, StoreError};

/// The parts of a store that cannot be made again.
const KEPT: [&str; 4] = [MARKS, CONFLICTS, PHOTOS, TWINS];
const AT_ONCE: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Imported {
    New,
    Present,
    /// The delivery has a different photo, which stays. The imported one is kept at this key.
    Conflict(String),
    /// A photo that the source had set aside, which stays so.
    SetAside,
    /// One of the application's marks, such as a revocation.
    Mark,
}

impl PhotoStore {
    /// Copies all that `source` keeps, and gives each file's path and outcome. Nothing is left
    /// behind without an error. Poll it inside a tokio runtime.
    pub fn import_all(
        &self,
        source: &Self,
    ) -> io::Result<impl Stream<Item = (PathBuf, Result<Imported, StoreError>)>> {
        if let Some(folder) = &self.0.shelf.folder {
            folder.expect_owner()?;
            let theirs = source.0.shelf.folder.as_ref().map(Folder::identity);
            if theirs.transpose()? == Some(folder.identity()?) {
                let remedy = "this is the store itself: point courier.photos at the new store";
                return Err(io::Error::new(io::ErrorKind::InvalidInput, remedy));
            }
            folder.make_incoming()?;
        }
        let objects = stream::iter(KEPT).flat_map(|area| source.0.shelf.objects.under(area));
        // Dots in names are escaped, so a name that begins with one is a file manager's or NFS's.
        let is_litter = |object: &Object| {
            object.key.rsplit('/').take(1).any(|it| it.starts_with('.'))
                || (object.bytes == 0 && layout::is_bookend(&object.key))
        };
        let objects =
            objects.filter(move |it| std::future::ready(!it.as_ref().is_ok_and(is_litter)));
        let copies = objects.map(async |object| match object {
            Ok(object) => (source.place(&object.key), self.copy(source, object).await),
            Err(error) => (source.place(""), Err(error.into())),
        });
        // A source that was unmounted meanwhile would look like one with nothing more.
        let end = stream::once(source.0.shelf.identify())
            .filter_map(async |found| Some((source.place(""), Err(found.err()?.into()))));
        Ok(copies.buffer_unordered(AT_ONCE).chain(end))
    }

    async fn copy(&self, source: &Self, object: Object) -> Result<Imported, StoreError> {
        let outcome = match layout::names(&object.key).or(hidden::twin_names(&object.key)) {
            Some((driver, delivery)) => {
                let bytes = source.whole(object.key).await?;
                return self.take(&driver, &delivery, bytes).await;
            }
            None if object.key.starts_with(MARKS) => Imported::Mark,
            None if object.key.starts_with(CONFLICTS) => Imported::SetAside,
            None => {
                let stray = "it is not named as a photo is: rename it, or move it away";
                return Err(io::Error::other(stray).into());
            }
        };
        let bytes = source.whole(object.key.clone()).await?;
        self.keep(object.key, bytes).await?;
        Ok(outcome)
    }

    /// Copies one photo from `source`, which is left as it was. Doing so again changes nothing.
    pub async fn import(&self, source: &Self, photo: &Entry) -> Result<Imported, StoreError> {
        let (driver, delivery) = (&photo.driver, &photo.delivery);
        let bytes = source.whole(layout::key(driver, delivery)).await?;
        self.take(driver, delivery, bytes).await
    }

    async fn take(
        &self,
        driver: &str,
        delivery: &str,
        bytes: Bytes,
    ) -> Result<Imported, StoreError> {
        let found = match self.read(driver, delivery).await? {
            Some(_) => Imported::Present,
            None => Imported::New,
        };
        // A photo that is there may not be durable yet, if an earlier import was killed.
        match self.put(driver, delivery, bytes.clone()).await {
            Err(StoreError::Conflict) => {}
            outcome => return outcome.map(|()| found),
        }
        let parent = layout::under(CONFLICTS, driver, delivery);
        let key = format!("{parent}/{}", layout::digest([&bytes]));
        self.keep(key.clone(), bytes).await?;
        Ok(Imported::Conflict(key))
    }

    async fn whole(&self, key: String) -> io::Result<Bytes> {
        let bytes = self.run(async move |it| it.0.shelf.objects.get(&key).await);
        bytes.await?.ok_or(io::ErrorKind::NotFound.into())
    }

    /// Durably writes something whose key settles its contents.
    async fn keep(&self, key: String, bytes: Bytes) -> io::Result<()> {
        self.run(async move |it| match &it.0.shelf {
            shelf if shelf.folder.is_some() => shelf.write(&key, bytes).await,
            shelf => shelf.objects.put_new(&key, bytes).await,
        })
        .await
    }
}
