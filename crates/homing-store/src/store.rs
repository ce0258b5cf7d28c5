//! The handle that backends and tools hold.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use bytes::Bytes;
use futures_util::FutureExt;

use crate::budget::Budget;
use crate::claims::Storage;
use crate::folder::{self, Folder, Lineage};
use crate::health::{Health, Stats, Trouble};
use crate::layout::{self, MARKS};
use crate::listing::renewals::Written;
use crate::proof::{self, Doubt};
use crate::shelf::{Identity, Location, Shelf};
use crate::threads::{blocking, detached};
use crate::trail::Trail;
use crate::trail::acceptance::Acceptance;
use crate::trail::locate::Sample;
use crate::trail::step;
use crate::{Races, StoreError, Upload};

/// A store that any number of processes may share. Clones share one budget.
#[derive(Clone, Debug)]
pub struct PhotoStore(pub(crate) Arc<Inner>);

#[derive(Debug)]
pub(crate) struct Inner {
    pub shelf: Shelf,
    pub health: Health,
    pub budget: Budget,
    pub trail: Trail,
}

impl Inner {
    /// Ends a photo with `pieces`. What a backend writes to a bucket is settled only by its sample.
    pub async fn commit(
        &self,
        identity: Identity,
        names: &(String, String),
        draft: Option<folder::Draft>,
        pieces: Vec<Bytes>,
        is_upload: bool,
    ) -> Result<Option<Sample>, StoreError> {
        let confirm = || self.trail.confirm(&self.shelf, identity).boxed();
        let commit = (self.shelf).commit(identity, names, draft, pieces.clone(), &confirm);
        let outcome = match commit.await {
            Ok(Written::Earlier) if is_upload => self.shelf.renew(identity, names).await,
            outcome => outcome.map(drop),
        };
        if matches!(outcome, Err(StoreError::Io(_))) || self.shelf.folder.is_some() {
            return outcome.map(|()| None);
        }
        let (objects, key) = (&self.shelf.objects, layout::key(&names.0, &names.1));
        if outcome.is_ok() {
            objects.keep_twin(&key).await?;
        }
        if !self.trail.has_begun() {
            return outcome.map(|()| None);
        }
        let sample = self.trail.sample(objects, &key, &pieces, outcome.is_err());
        Ok(Some(sample.await?))
    }

    /// Runs a write, and gives its receipt or conflict only if the store is still the fleet's.
    pub async fn answer(
        &self,
        write: impl Future<Output = Result<Option<Sample>, StoreError>>,
    ) -> Result<(), StoreError> {
        let outcome = match self.trail.answer(write).await {
            Ok((Some(sample), anchors)) => anchors.locate(&self.shelf, sample).await,
            outcome => outcome.map(drop),
        };
        if let Err(StoreError::Io(_)) = outcome {
            self.health.suspicion.notify_one();
        }
        outcome
    }
}

impl PhotoStore {
    /// A backend's handle. It takes no upload until [`watch`](Self::watch) has shown that the store
    /// is the fleet's. This call only checks the form of `location`.
    pub fn new(location: Location) -> io::Result<Self> {
        Ok(Self(Arc::new(Inner {
            shelf: Shelf::new(location)?,
            health: Health::new(),
            budget: Budget::new(),
            trail: Trail::new(step::now),
        })))
    }

    /// A tool's handle to a store that exists. The caller vouches that it is the right one.
    pub async fn connect(location: Location) -> io::Result<Self> {
        let store = Self::new(location)?;
        let identity = store.run(async |it| it.0.shelf.identify().await).await?;
        Ok(store.trusting(identity))
    }

    /// Like [`connect`](Self::connect), but makes the store if there is none. A copy or an older
    /// state of a store becomes a store in its own right. A bucket must exist already.
    pub async fn create(location: Location) -> io::Result<Self> {
        Ok(Self::create_dated(location).await?.0)
    }

    /// Like [`create`](Self::create), but also says when a backend had last used the store.
    /// No photo that was confirmed later is in it, unless imported.
    pub async fn create_dated(location: Location) -> io::Result<(Self, Option<SystemTime>)> {
        let store = Self::new(location.clone())?;
        let former = store.run(async |it| it.0.shelf.identify().await).await;
        match store.0.shelf.folder.clone() {
            Some(folder) => blocking(move || folder.create()).await?,
            None => {
                store
                    .run(async |it| Races::settle(&it.0.shelf.objects).await)
                    .await?
            }
        }
        let used = store
            .run(async move |it| {
                let identity = it.0.shelf.identify().await?;
                // Running backends go on with their trails until they notice a new label.
                let former = former.ok().and_then(Identity::origin);
                Acceptance::take_in(&it.0.shelf, identity, former, u64::MAX).await?;
                it.0.shelf.restore_hidden(identity).await?;
                let now = Acceptance::date(&it.0.shelf, step::now()).await?;
                Acceptance::give(&it.0.shelf, now).await
            })
            .await?;
        Ok((Self::connect(location).await?, used))
    }

    /// Creates or opens a folder for a fleet on one machine, and blocks meanwhile. Nothing checks that
    /// backends share it, so a fleet of several machines needs [`new`](Self::new).
    pub fn open(root: &Path) -> io::Result<Self> {
        let folder = Folder::new(root)?;
        if folder.identity().is_err() {
            folder.create()?;
        }
        folder.sweep()?;
        let identity = folder.identity()?;
        Ok(Self::new(Location::Folder(folder.root))?.trusting(identity))
    }

    pub(crate) fn trusting(self, identity: Identity) -> Self {
        self.0.health.proven.send_replace(Some(identity));
        self.0.health.trouble.send_replace(None);
        self
    }

    pub fn location(&self) -> &Location {
        &self.0.shelf.location
    }

    /// How a bucket in use settles races. A folder has only one way.
    pub fn races(&self) -> Option<Races> {
        match *self.0.health.proven.borrow() {
            Some(Identity::Bucket(races, _)) => Some(races),
            _ => None,
        }
    }

    /// Fails if the store is a copy of a folder, which no operator has accepted.
    pub async fn check_copy(&self) -> io::Result<()> {
        match self.0.shelf.lineage().await? {
            Lineage::Copy => Err(io::Error::other(Doubt::Copy)),
            _ => Ok(()),
        }
    }

    /// Fails if the store lacks a step that the backend with this state directory remembers.
    pub async fn check_memory(&self, state_dir: PathBuf) -> io::Result<()> {
        self.run(async move |it| proof::check_memory(&it.0.shelf, &state_dir).await)
            .await
    }

    /// Fails if a bucket's service does not settle races in the way that its label says.
    pub async fn check_races(&self) -> io::Result<()> {
        let Some(races) = self.races() else {
            return Ok(());
        };
        self.run(async move |it| races.check(&it.0.shelf.objects, true).await)
            .await
    }

    /// Fails if a bucket's prefix leaves no room for the longest names. No such store is made,
    /// but one can be copied there, and then works for all other names.
    pub async fn check_prefix(&self) -> io::Result<()> {
        if self.0.shelf.folder.is_some() {
            return Ok(());
        }
        self.run(async |it| Races::try_longest_key(&it.0.shelf.objects).await)
            .await
    }

    /// Why the store cannot be relied on now, if that is so. One that is full still takes a photo that fits.
    pub fn trouble(&self) -> Option<Trouble> {
        self.0.health.trouble.borrow().clone()
    }

    /// Whether the store has once taken a write and had the fleet's latest step, and lacked only a witness.
    pub fn has_seemed_right(&self) -> bool {
        self.0.health.has_seemed_right.load(Relaxed)
    }

    pub fn stats(&self) -> Stats {
        let health = &self.0.health;
        Stats {
            stored: health.stored.load(Relaxed),
            conflicts: health.conflicts.load(Relaxed),
            failures: health.failures.load(Relaxed),
            buffered_bytes: self.0.budget.buffered_bytes(),
        }
    }

    /// Where a photo is, or would be: a file that is always whole, or an `s3://` URL.
    pub fn path(&self, driver: &str, delivery: &str) -> PathBuf {
        self.place(&layout::key(driver, delivery))
    }

    pub(crate) fn place(&self, key: &str) -> PathBuf {
        let root = match self.location() {
            Location::Folder(root) => root,
            Location::Bucket(bucket) => Path::new(&bucket.url),
        };
        root.join(key)
    }

    /// Begins a photo that arrives in pieces.
    pub fn upload(&self, driver: &str, delivery: &str) -> Upload {
        Upload::new(self.clone(), driver, delivery)
    }

    /// Stores a photo that is in memory, outside the budget for uploads.
    pub async fn put(&self, driver: &str, delivery: &str, photo: Bytes) -> Result<(), StoreError> {
        let unusable = || {
            self.trouble()
                .map_or(io::ErrorKind::Other.into(), io::Error::from)
        };
        let identity = { *self.0.health.proven.borrow() }.ok_or_else(unusable)?;
        let names = (driver.to_owned(), delivery.to_owned());
        self.run(async move |it| {
            let commit = it.0.commit(identity, &names, None, vec![photo], false);
            it.0.answer(commit).await
        })
        .await
    }

    pub async fn read(&self, driver: &str, delivery: &str) -> io::Result<Option<Bytes>> {
        let key = layout::key(driver, delivery);
        self.run(async move |it| it.0.shelf.objects.get(&key).await)
            .await
    }

    /// Durably records `name` in a set that the whole fleet shares. Both are file names.
    pub async fn mark(&self, set: &str, name: &str) -> io::Result<()> {
        let key = format!("{MARKS}/{set}/{name}");
        layout::path(&key)?;
        self.in_proven_store(async move |it| {
            let answered = detached(async move {
                let write =
                    async { Ok(it.0.shelf.write(&key, Bytes::new()).await.map(|()| None)?) };
                it.0.answer(write).await
            });
            answered.await.map_err(|error| match error {
                StoreError::Io(error) => error,
                other => io::Error::other(other),
            })
        })
        .await
    }

    /// The names in a set. It never answers from another store, and may from one that is full.
    pub async fn marks(&self, set: &str) -> io::Result<Vec<String>> {
        let parent = format!("{MARKS}/{set}");
        let readable = self.0.health.readable.lock().clone();
        if let Some(step) = readable {
            let read = self.run(async move |it| {
                let names = it.0.shelf.objects.names(&parent).await?;
                let replaced = || io::Error::other("another store has taken this one's place");
                let identity = it.0.shelf.identify().await?;
                (!step.is_lacking(&it.0.shelf, identity).await?)
                    .then_some(names)
                    .ok_or_else(replaced)
            });
            return self.0.health.patiently(read).await;
        }
        self.in_proven_store(async move |it| {
            let Inner { shelf, trail, .. } = &*it.0;
            trail.read(shelf, shelf.objects.names(&parent)).await
        })
        .await
    }

    async fn in_proven_store<T, F>(&self, work: impl FnOnce(Self) -> F) -> io::Result<T>
    where
        T: Send + 'static,
        F: Future<Output = io::Result<T>> + Send + 'static,
    {
        let work = work(self.clone());
        self.run(async move |it| {
            let Inner { shelf, health, .. } = &*it.0;
            let checked = async {
                let (identity, value) = (health.usable().await, work.await?);
                shelf.confirm(identity).await.map(|()| value)
            };
            health.patiently(checked).await
        })
        .await
    }

    pub(crate) async fn run<T, E, F>(&self, work: impl FnOnce(Self) -> F) -> Result<T, E>
    where
        T: Send + 'static,
        E: From<io::Error> + Send + 'static,
        F: Future<Output = Result<T, E>> + Send + 'static,
    {
        detached(work(self.clone())).await
    }
}
