//! What is common to a folder and a bucket, and the one place that chooses between them.

use std::fmt;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use tokio::sync::Mutex;

use crate::bucket::{Bucket, Races};
use crate::claims::Storage;
use crate::folder::{self, Folder, Lineage};
use crate::listing::renewals::{self, Written};
pub(crate) use crate::objects::Objects;
use crate::registry::Registry;
use crate::spool::Spool;
use crate::threads::blocking;
use crate::trail::origin::Origin;
use crate::trial::FailedSpool;
use crate::{StoreError, layout, races};

/// A photo is entrusted to create-if-absent for this long after the service was seen to keep to it.
const REFUSAL_LASTS: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Folder(PathBuf),
    Bucket(Bucket),
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(root) => root.display().fmt(f),
            Self::Bucket(bucket) => write!(f, "{} at {}", bucket.url, bucket.endpoint),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Shelf {
    pub location: Location,
    pub objects: Objects,
    /// Does the writing, unless the store is a bucket.
    pub folder: Option<Folder>,
    pub failed_spool: FailedSpool,
    /// When the service last refused to overwrite, when it was tried.
    refused: parking_lot::Mutex<Option<Instant>>,
    /// It has since been seen to overwrite, so races must be tried again.
    pub has_overwritten: AtomicBool,
    /// One write at a time for each delivery, so that a process does not race with itself.
    deliveries: Registry<Mutex<()>>,
}

/// What was found at the location. If it changes, another store has taken the first one's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Identity {
    /// A new disk can give a copy the same numbers, but not the same time of birth, if it keeps one.
    Folder {
        device: u64,
        inode: u64,
        origin: Option<Origin>,
    },
    Bucket(Races, Origin),
}

impl Identity {
    pub fn origin(self) -> Option<Origin> {
        match self {
            Self::Bucket(_, origin) => Some(origin),
            Self::Folder { origin, .. } => origin,
        }
    }

    pub fn expect(self, found: Self) -> io::Result<()> {
        let replaced = || io::Error::other("another store has taken this one's place");
        (found == self).then_some(()).ok_or_else(replaced)
    }
}

/// Fails unless the store that now has the address is the one that a photo is meant for.
pub(crate) type Confirm<'a> = &'a (dyn Fn() -> BoxFuture<'a, io::Result<()>> + Sync);

/// A [`Confirm`] that any store passes.
#[cfg(test)]
pub(crate) fn trust<'a>() -> BoxFuture<'a, io::Result<()>> {
    Box::pin(async { Ok(()) })
}

/// The first part of a photo, moved out of memory.
#[derive(Debug)]
pub(crate) enum Draft {
    InFolder(folder::Draft),
    Spooled(Spool),
}

impl Shelf {
    /// Touches neither the disk nor the network.
    pub fn new(location: Location) -> io::Result<Self> {
        let (objects, folder) = match &location {
            Location::Bucket(bucket) => (bucket.connect()?, None),
            Location::Folder(root) => {
                let folder = Folder::new(root)?;
                let local = LocalFileSystem::new();
                let rooted = Arc::new(PrefixStore::new(local, prefix_of(&folder.root)?));
                let objects = Objects(rooted.clone(), rooted, Some(folder.root.clone()), None);
                (objects, Some(folder))
            }
        };
        Ok(Self {
            location,
            objects,
            folder,
            failed_spool: FailedSpool::default(),
            refused: Default::default(),
            has_overwritten: false.into(),
            deliveries: Registry::new(),
        })
    }

    /// Fails with `NotFound` if no store was created there.
    pub async fn identify(&self) -> io::Result<Identity> {
        let found = match self.folder.clone() {
            Some(folder) => blocking(move || folder.identity()).await,
            None => (Races::of(&self.objects).await)
                .map(|(races, at)| Identity::Bucket(races, Origin::at(at))),
        };
        found.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => io::Error::new(
                error.kind(),
                "there is no store here: mount it, or make one with `homing photos create`",
            ),
            _ => error,
        })
    }

    /// Fails unless the store is still the one that was found before.
    pub async fn confirm(&self, identity: Identity) -> io::Result<()> {
        identity.expect(self.identify().await?)
    }

    pub async fn lineage(&self) -> io::Result<Lineage> {
        let folder = self.folder.clone();
        blocking(move || folder.map_or(Ok(Lineage::Original), |it| it.lineage())).await
    }

    /// Clears a folder of what dead processes left half written.
    pub async fn sweep(&self) -> io::Result<()> {
        let folder = self.folder.clone();
        blocking(move || folder.iter().try_for_each(Folder::sweep)).await
    }

    /// Durably writes something other than a photo.
    pub async fn write(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        match (self.folder.clone(), key.to_owned()) {
            (Some(folder), key) => blocking(move || folder.write(&key, &bytes)).await,
            (None, key) => self.objects.put(&key, bytes.into()).await,
        }
    }

    /// Writes an empty object, which a power loss may take. Only its own directory may be new.
    pub async fn touch(&self, key: &str) -> io::Result<()> {
        match (self.folder.clone(), key.to_owned()) {
            (Some(folder), key) => blocking(move || folder.touch(&key)).await,
            (None, key) => self.write(&key, Bytes::new()).await,
        }
    }

    /// Writes an empty object, and only into the store `identity`.
    pub async fn sign(&self, identity: Identity, key: String) -> io::Result<()> {
        match self.folder.clone() {
            Some(folder) => blocking(move || folder.sign(identity, &key)).await,
            None => self.write(&key, Bytes::new()).await,
        }
    }

    /// Adds `pieces` to a photo's draft, or begins one with them.
    pub async fn append(
        &self,
        identity: Identity,
        (driver, delivery): &(String, String),
        draft: Option<Draft>,
        pieces: Vec<Bytes>,
    ) -> Result<Draft, StoreError> {
        let key = layout::key(driver, delivery);
        let added: usize = pieces.iter().map(Bytes::len).sum();
        let size = draft.as_ref().map_or(0, Draft::spooled_bytes) + added as u64;
        let append = move |folder| Draft::append(draft, folder, key, pieces);
        (self.on_disk(identity, append).await).inspect_err(|_| self.note_failed_spool(size))
    }

    fn note_failed_spool(&self, size: u64) {
        if self.folder.is_none() {
            self.failed_spool.note(size);
        }
    }

    /// A folder that has taken the store's place gets no photo, and neither its receipt nor its
    /// conflict is believed.
    async fn on_disk<T: Send + 'static>(
        &self,
        identity: Identity,
        work: impl FnOnce(Option<Folder>) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let folder = self.folder.clone();
        blocking(move || {
            let confirm = || (folder.iter()).try_for_each(|it| identity.expect(it.identity()?));
            confirm()?;
            let outcome = work(folder.clone());
            confirm()?;
            outcome
        })
        .await
    }

    /// Puts what was spooled before the last `pieces`, since a bucket's photo is sent from memory.
    pub async fn unspool(
        &self,
        draft: Option<Draft>,
        pieces: Vec<Bytes>,
    ) -> io::Result<(Option<folder::Draft>, Vec<Bytes>)> {
        let spool = match draft {
            Some(Draft::Spooled(spool)) => spool,
            Some(Draft::InFolder(draft)) => return Ok((Some(draft), pieces)),
            None => return Ok((None, pieces)),
        };
        let (size, first) = (spool.bytes, blocking(move || spool.read()));
        let first = first.await.inspect_err(|_| self.note_failed_spool(size))?;
        Ok((None, [first].into_iter().chain(pieces).collect()))
    }

    /// Adds the last `pieces`, and returns once the store has confirmed the photo.
    ///
    /// A check before a write cannot tell which store the write will reach. So something harmless is
    /// written first, a folder's draft or a bucket's ballot, and `confirm` follows it. What takes the
    /// delivery is made out of that, in one request, which fails in any store that has come since.
    pub async fn commit(
        &self,
        identity: Identity,
        names: &(String, String),
        draft: Option<folder::Draft>,
        pieces: Vec<Bytes>,
        confirm: Confirm<'_>,
    ) -> Result<Written, StoreError> {
        let key = layout::key(&names.0, &names.1);
        let Identity::Bucket(races, _) = identity else {
            let draft = draft.map(Draft::InFolder);
            let draft = self.append(identity, names, draft, pieces).await?;
            // A draft that is refused is deleted, which waits for the disk too.
            let confirmed = confirm().await;
            let commit = move |_| match confirmed.map(|()| draft)? {
                Draft::InFolder(draft) => draft.commit(),
                Draft::Spooled(_) => unreachable!("only a bucket's photos are spooled"),
            };
            return self.on_disk(identity, commit).await;
        };
        let delivery = self.deliveries.get(&key, Mutex::default);
        let _turn = delivery.lock().await;
        self.objects.point_to(names).await?;
        if races == Races::CreateIfAbsent {
            self.expect_a_recent_refusal().await?;
        }
        let photo = pieces.into_iter().collect();
        races.put(&self.objects, names, photo, confirm).await
    }

    /// Makes listings give the present time for a photo that was written [earlier](Written::Earlier).
    pub async fn renew(
        &self,
        identity: Identity,
        names: &(String, String),
    ) -> Result<(), StoreError> {
        let (key, renewal) = (layout::key(&names.0, &names.1), renewals::key(names));
        let Some(folder) = self.folder.clone() else {
            return Ok(self.write(&renewal, Bytes::new()).await?);
        };
        let renew = move |_| match folder.renew(&key)? {
            true => Ok(()),
            false => Ok(folder.sign(identity, &renewal)?),
        };
        self.on_disk(identity, renew).await
    }

    async fn expect_a_recent_refusal(&self) -> io::Result<()> {
        if (self.refused.lock()).is_none_or(|at| at.elapsed() >= REFUSAL_LASTS) {
            races::expect_a_refusal(&self.objects)
                .await
                .inspect_err(|error| {
                    let has_overwritten = error.kind() == io::ErrorKind::Unsupported;
                    self.has_overwritten.fetch_or(has_overwritten, Relaxed);
                })?;
            *self.refused.lock() = Some(Instant::now());
        }
        Ok(())
    }
}

/// `object_store` refuses `..` in a path, so the part up to the last one is resolved here.
fn prefix_of(root: &std::path::Path) -> io::Result<object_store::path::Path> {
    let resolved = match root.ancestors().find(|part| part.ends_with("..")) {
        Some(part) => part
            .canonicalize()?
            .join(root.strip_prefix(part).unwrap_or(root)),
        None => root.to_owned(),
    };
    object_store::path::Path::from_absolute_path(resolved).map_err(io::Error::other)
}

impl Draft {
    /// How much of it must be in memory to be sent.
    pub fn spooled_bytes(&self) -> u64 {
        match self {
            Self::InFolder(_) => 0,
            Self::Spooled(spool) => spool.bytes,
        }
    }

    fn append(
        draft: Option<Self>,
        folder: Option<Folder>,
        key: String,
        pieces: Vec<Bytes>,
    ) -> Result<Self, StoreError> {
        let mut draft = match (draft, folder) {
            (Some(draft), _) => draft,
            (None, Some(folder)) => Self::InFolder(folder.begin(key)?),
            (None, None) => Self::Spooled(Spool::new()?),
        };
        for piece in pieces {
            match &mut draft {
                Self::InFolder(draft) => draft.write(&piece)?,
                Self::Spooled(spool) => spool.write(&piece)?,
            }
        }
        Ok(draft)
    }
}
