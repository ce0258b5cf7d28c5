//! The handle that backends and tools hold.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use homing_ledger::{Error, Ledger, LedgerId, Part, Quota, ReadHead, Refusal};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::budget::Budget;
use crate::health::{Health, Stats, Trouble};
use crate::label::{self, Accepted, Mismatch};
use crate::layout::{self, LEDGER, NAMED};
use crate::links::FailedLinks;
use crate::parts::{Needs, Parts};
use crate::proof::Proofs;
use crate::shelf::{Location, Shelf};
use crate::threads::{RUNTIME, blocking, detached};
use crate::trial::FailedSpool;
use crate::writer::Writer;
use crate::{Item, Sender, StoreError, Upload};

/// A store that any number of processes may share. Clones share one budget.
#[derive(Clone, Debug)]
pub struct PhotoStore(pub(crate) Arc<Inner>);

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// Without one, a folder uses its own, and every process must run on one machine.
    pub ledger: Option<Ledger>,
    /// A folder that has its own ledger agrees with itself, even if it is the wrong folder. So
    /// [`create`](PhotoStore::create) writes that ledger's ID into this file, and no other is then accepted.
    pub id_file: Option<PathBuf>,
    /// Names this backend in photos' events. It is 0 for a command.
    pub backend: u64,
}

/// What one driver may store, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Without one, it is half of a folder's file system, and a bucket has none.
    pub stored: Option<u64>,
    /// In one day of UTC.
    pub daily: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            stored: None,
            daily: 4 << 30,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Inner {
    pub location: Location,
    pub settings: Settings,
    pub shelf: Shelf,
    pub ledger: Ledger,
    pub health: Health,
    pub proofs: Proofs,
    pub budget: Budget,
    pub writer: Writer,
    pub failed_spool: FailedSpool,
    pub failed_links: FailedLinks,
    /// When a folder was last seen to be far from needing a ballast.
    pub roomy_at: Mutex<Option<Instant>>,
    limits: Mutex<Limits>,
    /// The size of a folder's file system at the last look, or 0.
    capacity: AtomicU64,
    pub parts: Parts,
}

impl Inner {
    pub fn quota(&self) -> Quota {
        let (limits, half) = (*self.limits.lock(), self.capacity.load(Relaxed) / 2);
        Quota {
            stored_bytes: (limits.stored.or((half > 0).then_some(half))).unwrap_or(u64::MAX),
            daily_bytes: limits.daily,
        }
    }

    pub async fn fresh_key(&self, driver: &str, item: &crate::ItemId) -> Result<String, Trouble> {
        let part = Part::of_driver(driver, self.ledger.parts()).index;
        let (age, at_us) = self.age_and_time(part).await?;
        Ok(layout::fresh_key(driver, item, age, at_us))
    }

    /// Whether the store may give receipts. A command must see a restore as a backend that joins would.
    pub async fn look(&self) -> Result<Accepted, Trouble> {
        let store = self.look_at(Needs::EveryPart).await?;
        self.expect_no_restore().await.map(|()| store)
    }

    pub async fn look_at(&self, needs: Needs) -> Result<Accepted, Trouble> {
        let store = self
            .compare_with(self.stated_ledger().await?, needs)
            .await??;
        if let Some(folder) = self.shelf.folder().cloned() {
            let capacity = blocking(move || folder.capacity()).await?;
            self.capacity.store(capacity, Relaxed);
        }
        Ok(store)
    }

    pub async fn stated_ledger(&self) -> io::Result<Option<LedgerId>> {
        let Some(path) = self.id_file() else {
            return Ok(None);
        };
        blocking(move || read_ledger_id(&path)).await
    }

    /// Reads the label and the ledger, and says whether they go together. From then on the ledger's
    /// handle, which others share, refuses any ledger but the `stated` one, or else the label's.
    pub async fn compare(
        &self,
        stated: Option<LedgerId>,
    ) -> Result<Result<Accepted, Mismatch>, Trouble> {
        self.compare_with(stated, Needs::EveryPart).await
    }

    async fn compare_with(
        &self,
        stated: Option<LedgerId>,
        needs: Needs,
    ) -> Result<Result<Accepted, Mismatch>, Trouble> {
        stated.inspect(|&id| self.ledger.expect(id));
        let proved = self.proved_label().filter(|_| needs == Needs::FirstPart);
        let found = match proved.clone() {
            Some(found) => Ok(found),
            None => label::read(self.shelf.label().await?),
        };
        let found = match found {
            Err(Mismatch::NoLabel) if self.has_named_photos().await? => {
                return Ok(Err(Mismatch::EarlierRelease));
            }
            Err(mismatch) => return Ok(Err(mismatch)),
            Ok(found) => found,
        };
        if let Some(path) = self
            .id_file()
            .filter(|_| stated.is_some_and(|it| it != found.0.ledger))
        {
            return Ok(Err(Mismatch::OtherFleet(path.display().to_string())));
        }
        self.ledger.expect(found.0.ledger);
        let heads = match self.heads(needs).await {
            Err(Error::Refused(Refusal::Missing(_) | Refusal::OtherLedger { .. })) => {
                return Ok(Err(Mismatch::OtherLedger(found.0.ledger)));
            }
            heads => heads?,
        };
        let mut verdict =
            (heads.iter()).try_for_each(|it| label::judge(&found, &self.location, it));
        if verdict.is_ok() && self.has_marks() && proved.is_none() {
            verdict = self.sight().await?.verdict.map(drop);
        }
        let (label, written) = (found.0.name, found.1);
        Ok(verdict.map(|()| Accepted { label, written }))
    }

    /// The first release's folders have no label.
    async fn has_named_photos(&self) -> io::Result<bool> {
        let named = self.shelf.folder().map(|it| it.root.join(NAMED));
        blocking(move || named.map_or(Ok(false), |it| it.try_exists())).await
    }

    pub fn id_file(&self) -> Option<PathBuf> {
        (self.settings.id_file.clone()).filter(|_| self.settings.ledger.is_none())
    }
}

/// The ledger that a file such as [`Settings::id_file`] names, if the file exists.
pub fn read_ledger_id(path: &Path) -> io::Result<Option<LedgerId>> {
    let parse = |text: String| {
        text.trim_start_matches('\u{feff}')
            .trim()
            .parse()
            .map_err(io::Error::other)
    };
    let id = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => text.and_then(parse),
    };
    let remedy = "mend it, or run `homing photos create`";
    let fault = |error| io::Error::other(format!("{}: {error}; {remedy}", path.display()));
    id.map(Some).map_err(fault)
}

impl PhotoStore {
    /// It takes no upload until [`watch`](Self::watch) or [`accept`](Self::accept) has accepted the
    /// store. This call only checks the form of `location`.
    pub fn new(location: Location, settings: Settings) -> io::Result<Self> {
        let shelf = Shelf::new(&location)?;
        let ledger = match (settings.ledger.clone(), shelf.folder()) {
            (Some(ledger), _) => ledger,
            (None, Some(folder)) => {
                Ledger::new(homing_ledger::Location::File(folder.root.join(LEDGER)))
            }
            (None, None) => return Err(io::Error::other("a bucket needs a ledger")),
        };
        let ledger = match settings.backend {
            0 => ledger.for_a_command(),
            _ => ledger,
        };
        Ok(Self(Arc::new(Inner {
            location,
            settings,
            shelf,
            parts: Parts::new(ledger.parts()),
            ledger,
            health: Health::new(),
            proofs: Proofs::default(),
            budget: Budget::new(),
            writer: Writer::new(),
            failed_spool: FailedSpool::default(),
            failed_links: FailedLinks::default(),
            roomy_at: Mutex::default(),
            limits: Mutex::default(),
            capacity: AtomicU64::new(0),
        })))
    }

    /// Creates or opens a folder with its own ledger, and blocks meanwhile.
    pub fn open(root: &Path) -> io::Result<Self> {
        Self::open_with(root, Settings::default())
    }

    /// Like [`open`](Self::open), with settings.
    pub fn open_with(root: &Path, settings: Settings) -> io::Result<Self> {
        let store = Self::new(Location::Folder(root.into()), settings)?;
        let open = || {
            RUNTIME.block_on(async {
                store.create().await?;
                store.0.shelf.in_folder(|it| it.sweep()).await?;
                store.accept().await
            })
        };
        // The caller's thread may belong to another runtime.
        let opened = std::thread::scope(|threads| threads.spawn(open).join());
        opened.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        Ok(store)
    }

    /// Fails unless the store may give receipts. If it may, this handle takes uploads with no watch.
    pub async fn accept(&self) -> io::Result<()> {
        let store = self.0.look().await?;
        self.0.health.accepted.send_replace(Some(store));
        self.0.health.trouble.send_replace(None);
        Ok(())
    }

    /// Like [`accept`](Self::accept), for a command that needs only the ledger's first part. It admits no upload.
    pub async fn expect_first_part(&self) -> io::Result<()> {
        self.0.look_at(Needs::FirstPart).await?;
        Ok(self.0.expect_no_restore_of_first_part().await?)
    }

    /// Fails if the store has no label, or that names another ledger. Unlike [`accept`](Self::accept), it needs no migration.
    pub async fn expect_its_ledger(&self) -> io::Result<()> {
        let (label, _) = label::read(self.0.shelf.label().await?)?;
        let ledger = self.ledger();
        ledger.expect(label.ledger);
        for part in 0..ledger.parts() {
            if let Err(Error::Refused(Refusal::OtherLedger { .. })) =
                ledger.run_on(part, &ReadHead).await
            {
                return Err(Mismatch::OtherLedger(label.ledger).into());
            }
        }
        Ok(())
    }

    pub fn location(&self) -> &Location {
        &self.0.location
    }

    pub fn ledger(&self) -> &Ledger {
        &self.0.ledger
    }

    pub fn set_limits(&self, limits: Limits) {
        *self.0.limits.lock() = limits;
    }

    /// Why the store cannot be relied on now, if that is so. One that is full still takes a photo that fits.
    pub fn trouble(&self) -> Option<Trouble> {
        self.0.health.trouble.borrow().clone()
    }

    pub fn stats(&self) -> Stats {
        let health = &self.0.health;
        Stats {
            stored: health.stored.load(Relaxed),
            conflicts: health.conflicts.load(Relaxed),
            refusals: health.refusals.load(Relaxed),
            failures: health.failures.load(Relaxed),
            buffered_bytes: self.0.budget.buffered_bytes(),
        }
    }

    /// The file that holds a folder's photo once it has a receipt. A bucket's has only its key.
    pub fn path(&self, driver: &str, delivery: &str) -> Option<PathBuf> {
        let root = &self.0.shelf.folder()?.root;
        Some(root.join(layout::under(NAMED, driver, &delivery.into())))
    }

    /// Begins an item that arrives bit by bit, from a driver who has no token.
    pub fn upload(&self, driver: &str, item: impl Into<Item>) -> Upload {
        self.upload_from(without_a_token(driver), item)
    }

    /// Begins an item that arrives bit by bit.
    pub fn upload_from(&self, sender: Sender, item: impl Into<Item>) -> Upload {
        Upload::new(self.clone(), sender, item.into())
    }

    /// Stores a photo that is in memory, outside the budget for uploads.
    pub async fn put(&self, driver: &str, delivery: &str, photo: Bytes) -> Result<(), StoreError> {
        let (store, sender, delivery) =
            (self.clone(), without_a_token(driver), Item::from(delivery));
        let (_is_wanted, mut unwanted) = watch::channel(());
        let receipt = async move {
            let claim = store
                .0
                .write_photo(&sender, &delivery, vec![photo], &mut unwanted);
            let claim = claim.await?;
            let answer = store.0.settle(&claim, &mut unwanted).await;
            store.0.conclude(&claim, answer).await
        };
        self.0.health.patiently(detached(receipt)).await
    }
}

/// Any revocation that stands refuses it.
fn without_a_token(driver: &str) -> Sender {
    Sender {
        driver: driver.into(),
        token_expiry_s: 0,
        session: String::new(),
    }
}
