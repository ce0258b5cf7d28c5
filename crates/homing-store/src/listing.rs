//! What a store holds. A listing is whole, or it says what it could not see.

pub(crate) mod hidden;
pub(crate) mod renewals;

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt, future};
use object_store::ObjectMeta;
use walkdir::WalkDir;

use crate::PhotoStore;
use crate::layout::{self, PHOTOS};
use crate::objects::Objects;
use crate::threads::blocking;

/// How many of a folder's entries are read on one trip to a blocking thread.
const BATCH: usize = 1024;

/// A photo in a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub driver: String,
    pub delivery: String,
    pub bytes: u64,
    /// When it was written, or last uploaded again, by the store's clock.
    pub stored: SystemTime,
}

#[derive(Debug)]
pub(crate) struct Object {
    pub key: String,
    pub bytes: u64,
    pub stored: SystemTime,
}

impl From<ObjectMeta> for Object {
    fn from(object: ObjectMeta) -> Self {
        Self {
            key: object.location.into(),
            bytes: object.size,
            stored: object.last_modified.into(),
        }
    }
}

impl Object {
    pub fn photo(&self) -> Option<Entry> {
        layout::names(&self.key).map(|(driver, delivery)| Entry {
            driver,
            delivery,
            bytes: self.bytes,
            stored: self.stored,
        })
    }
}

impl PhotoStore {
    /// Every photo, or one driver's, in no set order. Poll it inside a tokio runtime.
    /// An error stands for photos that may be missing or dated too early, and a folder's listing goes on after it.
    pub fn list(&self, driver: Option<&str>) -> impl Stream<Item = io::Result<Entry>> + use<> {
        let (store, driver) = (self.clone(), driver.map(str::to_owned));
        let listing = async move {
            let objects = &store.0.shelf.objects;
            let doubtful = Arc::new(match store.0.shelf.folder {
                // A folder hides no name.
                Some(_) => HashSet::new(),
                None => objects.doubtful_keys(driver.as_deref()).await?,
            });
            let (renewals, unread) = objects.renewals(driver.as_deref()).await;
            let parent = driver.as_deref().map(layout::escape).unwrap_or_default();
            let listed = objects.under(&format!("{PHOTOS}/{parent}")).try_filter({
                let doubtful = doubtful.clone();
                move |object| future::ready(!doubtful.contains(&object.key))
            });
            let objects = objects.clone();
            let asked = stream::iter(HashSet::clone(&doubtful)).filter_map(move |key| {
                let objects = objects.clone();
                async move { objects.head(&key).await.transpose() }
            });
            // A folder that was unmounted meanwhile would look like one with no more photos.
            let end = stream::once(async move { store.0.shelf.identify().await.err() });
            let end = end.filter_map(|error| future::ready(error.map(Err)));
            let photos = listed.chain(asked).map_ok(move |it| renewals.apply(it));
            io::Result::Ok(stream::iter(unread).map(Err).chain(photos).chain(end))
        };
        (listing.try_flatten_stream()).try_filter_map(|object| future::ok(object.photo()))
    }
}

impl Objects {
    /// Everything below `parent`, at any depth.
    pub fn under(&self, parent: &str) -> BoxStream<'static, io::Result<Object>> {
        match (&self.2, layout::path(parent)) {
            (_, Err(error)) => stream::once(future::err(error)).boxed(),
            (Some(root), Ok(parent)) => walk(root.clone(), parent.as_ref()).boxed(),
            (None, Ok(parent)) => {
                let objects = self.0.list(Some(&parent));
                objects.map_ok(Object::from).err_into().boxed()
            }
        }
    }
}

/// The local store of `object_store` cannot do this, because it skips what it cannot stat.
fn walk(root: PathBuf, parent: &str) -> impl Stream<Item = io::Result<Object>> + use<> {
    let entries = WalkDir::new(root.join(parent)).follow_links(true);
    let files = (entries.min_depth(1).into_iter()).filter_map(move |it| file(&root, it));
    let batches = stream::try_unfold(files, |mut files| {
        blocking(move || {
            let batch = Vec::from_iter(files.by_ref().take(BATCH));
            io::Result::Ok((!batch.is_empty()).then(|| (stream::iter(batch), files)))
        })
    });
    batches.try_flatten()
}

fn file(root: &Path, entry: walkdir::Result<walkdir::DirEntry>) -> Option<io::Result<Object>> {
    let (metadata, entry) = match entry.and_then(|entry| Ok((entry.metadata()?, entry))) {
        Ok(found) => found,
        Err(error) if error.path().is_some_and(is_absent) => return None,
        Err(error) => return Some(Err(error.into())),
    };
    let key = entry.path().strip_prefix(root).expect("it is in the root");
    (!metadata.is_dir()).then(|| {
        Ok(Object {
            key: key.to_string_lossy().into_owned(),
            bytes: metadata.len(),
            stored: metadata.modified()?,
        })
    })
}

/// A link that leads nowhere is not absent: its target may be on a disk that is not mounted.
fn is_absent(path: &Path) -> bool {
    (path.symlink_metadata()).is_err_and(|error| error.kind() == ErrorKind::NotFound)
}
