//! Photos that a bucket's listing may hide. Each keeps its key, so that every backend races for the
//! same one. A *pointer* lets Homing list it, and a *twin* lets other tools copy it.

use std::collections::HashSet;
use std::io;

use bytes::Bytes;
use futures_util::{FutureExt, TryStreamExt};

use crate::StoreError;
use crate::claims::Storage;
use crate::layout::{self, HIDDEN, PHOTOS, TWINS};
use crate::objects::Objects;
use crate::shelf::{Identity, Shelf};

/// MinIO takes a name with this ending for a directory's, and lists it wrongly or not at all.
const HIDING_SUFFIX: &str = "__XLDIR__";

/// The key in `area`, which every listing shows, of a photo that needs one.
fn listed_key(area: &str, names @ (driver, delivery): &(String, String)) -> Option<String> {
    let may_hide = driver.ends_with(HIDING_SUFFIX) || delivery.ends_with(HIDING_SUFFIX);
    may_hide.then(|| shown_key(area, names))
}

/// A key in `area` that every listing shows.
pub(super) fn shown_key(area: &str, (driver, delivery): &(String, String)) -> String {
    let (driver, delivery) = (layout::escape(driver), layout::escape(delivery));
    format!("{area}/{driver}.d/{delivery}.p")
}

/// What holds those keys, or one driver's.
pub(super) fn shown_parent(area: &str, driver: Option<&str>) -> String {
    let parent = driver.map(|driver| format!("{}.d", layout::escape(driver)));
    format!("{area}/{}", parent.unwrap_or_default())
}

pub(super) fn photo_key(area: &str, listed: &str) -> Option<String> {
    let names = listed.strip_prefix(area)?.strip_suffix(".p")?;
    Some(format!("{PHOTOS}{}", names.replace(".d/", "/")))
}

/// The driver and delivery whose twin has this key, if it is a twin's.
pub(crate) fn twin_names(key: &str) -> Option<(String, String)> {
    layout::names(&photo_key(TWINS, key)?)
}

/// The key of the twin that a listing shows for the photo at `key`, if it needs one.
pub(crate) fn twin_of(key: &str) -> Option<String> {
    listed_key(TWINS, &layout::names(key)?)
}

impl Objects {
    /// Call it before the photo is written.
    pub async fn point_to(&self, names: &(String, String)) -> io::Result<()> {
        match listed_key(HIDDEN, names) {
            Some(pointer) => self.put_new(&pointer, Bytes::new()).await,
            None => Ok(()),
        }
    }

    /// Call it between a photo's write and its receipt. The service makes the copy, so whichever
    /// store is reached gets a twin of its own photo.
    pub async fn keep_twin(&self, key: &str) -> io::Result<()> {
        match twin_of(key) {
            Some(twin) => self.copy(key, &twin).await,
            None => Ok(()),
        }
    }

    /// The photos' keys that must be asked for one by one: those with pointers, and those that
    /// they may be listed as.
    pub async fn doubtful_keys(&self, driver: Option<&str>) -> io::Result<HashSet<String>> {
        let mut pointers = self.under(&shown_parent(HIDDEN, driver));
        let mut keys = HashSet::new();
        while let Some(pointer) = pointers.try_next().await? {
            let Some(key) = photo_key(HIDDEN, &pointer.key) else {
                continue;
            };
            let mistaken = key.strip_suffix(HIDING_SUFFIX);
            keys.extend(mistaken.filter(|it| !it.ends_with('/')).map(str::to_owned));
            keys.insert(key);
        }
        Ok(keys)
    }
}

impl Shelf {
    /// Puts back the photos of which a copy has brought only the twins.
    pub async fn restore_hidden(&self, identity: Identity) -> io::Result<()> {
        let confirm = || self.confirm(identity).boxed();
        let mut twins = self.objects.under(TWINS);
        while let Some(twin) = twins.try_next().await? {
            if let Some(names) = twin_names(&twin.key)
                && !(self.objects.exists(&layout::key(&names.0, &names.1))).await?
                && let Some(photo) = self.objects.get(&twin.key).await?
                && let Err(StoreError::Io(error)) = self
                    .commit(identity, &names, None, vec![photo], &confirm)
                    .await
            {
                return Err(error);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::service::Service;
    use crate::{Imported, Location, PhotoStore, Races};

    #[tokio::test]
    async fn names_that_minio_hides_are_asked_for_and_so_are_those_it_shows_instead() {
        let root = tempfile::tempdir().unwrap();
        let objects = Shelf::new(Location::Folder(root.path().into()))
            .unwrap()
            .objects;
        for (driver, delivery) in [
            ("ann", "a.d/__XLDIR__"),
            ("b.p__XLDIR__", "2"),
            ("cat", "3"),
        ] {
            let names = (driver.to_owned(), delivery.to_owned());
            objects.point_to(&names).await.unwrap();
        }
        let anns = [
            layout::key("ann", "a.d/__XLDIR__"),
            layout::key("ann", "a.d/"),
        ];
        let doubtful = objects.doubtful_keys(Some("ann")).await.unwrap();
        assert_eq!(doubtful, HashSet::from(anns.clone()));
        let all = anns.into_iter().chain([layout::key("b.p__XLDIR__", "2")]);
        assert_eq!(objects.doubtful_keys(None).await.unwrap(), all.collect());
    }

    #[tokio::test]
    async fn a_copy_that_has_only_the_twin_gives_the_photo_to_an_import_and_to_create() {
        let [copy, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, target] = [&copy, &other].map(|it| PhotoStore::open(it.path()).unwrap());
        let (names, photo) = (
            ("b.ob__XLDIR__".to_owned(), "a.d/1".to_owned()),
            Bytes::from("a porch"),
        );
        let objects = &source.0.shelf.objects;
        let key = layout::key(&names.0, &names.1);
        objects.put(&key, photo.clone().into()).await.unwrap();
        objects.keep_twin(&key).await.unwrap();
        objects.delete(&key).await.unwrap();
        assert_eq!(objects.get(&key).await.unwrap(), None);

        let outcomes = futures_util::StreamExt::map(target.import_all(&source).unwrap(), |it| it.1);
        assert_eq!(
            outcomes.try_collect::<Vec<_>>().await.unwrap(),
            [Imported::New]
        );
        PhotoStore::create(source.location().clone()).await.unwrap();
        for store in [&source, &target] {
            assert_eq!(
                store.read(&names.0, &names.1).await.unwrap().unwrap(),
                photo
            );
        }
    }

    #[tokio::test]
    async fn only_the_photo_that_gets_the_receipt_gets_a_twin() {
        let mut store = PhotoStore::new(Location::Folder("/bucket".into())).unwrap();
        let (inner, service) = (
            Arc::get_mut(&mut store.0).unwrap(),
            Arc::new(Service::default()),
        );
        (inner.shelf.folder, inner.shelf.objects) =
            (None, Objects(service.clone(), service, None, None));
        Races::settle(&inner.shelf.objects).await.unwrap();
        let identity = inner.shelf.identify().await.unwrap();
        let names = ("bob__XLDIR__".into(), "1".into());
        let commit =
            |photo: &'static str| inner.commit(identity, &names, None, vec![photo.into()], true);
        commit("a porch").await.unwrap();
        commit("a shed").await.unwrap_err();
        let twin = listed_key(TWINS, &names).unwrap();
        assert_eq!(
            inner.shelf.objects.get(&twin).await.unwrap().unwrap(),
            "a porch"
        );
    }
}
