//! Makes a store, migrates an earlier release's, accepts a copy, and starts again after a restore.
//!
//! All four are one sequence, which can be cut short anywhere and run again: close the ledger,
//! label the store, shut earlier backends out, record what the store holds, and open the ledger.

use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use homing_ledger::{
    AcceptLoss, Error, Head, Import, LedgerId, List, Photo, ReadHead, Refusal, SetSite, SetState,
    State,
};

use super::earlier::{self, Found};
use super::rebuild;
use crate::folder::Folder;
use crate::label::{self, Label, Mismatch};
use crate::layout::{self, HIDING_SUFFIX, PHOTOS};
use crate::store::Inner;
use crate::threads::blocking;
use crate::{PhotoStore, Selection, Settings, trial};

/// How many photos are recorded at once.
const BATCH: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Created {
    /// The store was a copy, which lacks whatever was confirmed after it was made.
    pub was_copy: bool,
    /// The time of the last receipt that a restored ledger knew of.
    pub restored_to: Option<SystemTime>,
    /// How many photos the ledger now has by the keys that were listed.
    pub photos: u64,
    pub revocations: u64,
    /// Objects that stand among the photos, and are not named as one.
    pub strays: Vec<String>,
}

/// What must be done before the store may give receipts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// A new label, and no more.
    Label,
    /// Also the photos and revocations of an earlier release, if there are any.
    Import,
    /// Also the receipts that the ledger has lost.
    Rebuild,
}

impl PhotoStore {
    /// Makes the store and its ledger, or migrates an earlier release's, or accepts a copy or another
    /// endpoint. A bucket must exist already. It refuses a ledger and a store that do not go together.
    pub async fn create(&self) -> io::Result<Created> {
        let store = &self.0;
        let mismatch = store.compare(None).await?.err();
        let head = store.head().await?;
        let need = match &mismatch {
            None => None,
            Some(Mismatch::Endpoint) => store.state_endpoint().await.map(|()| Some(Need::Label))?,
            // A folder's own ledger was copied with it.
            Some(Mismatch::Copy) if store.settings.ledger.is_none() => Some(Need::Rebuild),
            Some(Mismatch::Copy) => Some(Need::Label),
            Some(Mismatch::Closed) => Some(Need::Import),
            Some(found @ (Mismatch::NoLabel | Mismatch::EarlierRelease)) => {
                store.expect_no_other_store(head.as_ref(), found).await?;
                Some(Need::Import)
            }
            Some(Mismatch::OtherLedger(id)) if store.take_over_own_ledger(*id).await? => {
                Some(Need::Label)
            }
            Some(mismatch) => return Err(mismatch.clone().into()),
        };
        let mut created = match need {
            Some(need) => store.establish(need).await?,
            None => Created::default(),
        };
        created.was_copy = mismatch == Some(Mismatch::Copy);
        store.write_id_file().await.map(|()| created)
    }

    /// Joins the ledger and the store as they now are, whichever was restored or lost, and gives a
    /// receipt to each delivery that has a photo and none. [`verify`](Self::verify) then says what is missing.
    pub async fn recover(&self) -> io::Result<Created> {
        let store = &self.0;
        let (mismatch, _) = (store.compare(None).await?.err(), store.head().await?);
        match mismatch {
            // A folder that is not mounted must not pass for one that has lost everything.
            Some(Mismatch::NoLabel) if store.shelf.folder().is_some_and(|it| !it.root.is_dir()) => {
                return Err(Mismatch::NoLabel.into());
            }
            Some(Mismatch::OtherLedger(_)) if store.has_receipts_since(0).await? => {
                return Err(io::Error::other(
                    "the ledger has another store's receipts: correct courier.ledger or courier.photos, or name an empty database",
                ));
            }
            _ => {}
        }
        let created = store.establish(Need::Rebuild).await?;
        store.write_id_file().await.map(|()| created)
    }

    /// Whether the store is an earlier release's, or its migration was cut short.
    pub async fn awaits_migration(&self) -> io::Result<bool> {
        let mismatch = self.0.compare(None).await?.err();
        Ok(matches!(
            mismatch,
            Some(Mismatch::EarlierRelease | Mismatch::Closed)
        ))
    }

    /// Fails unless a bucket's key has every right that backends and commands need.
    pub async fn check_rights(&self) -> io::Result<()> {
        let (shelf, key) = (&self.0.shelf, layout::trial_key());
        if shelf.folder().is_some() {
            return Ok(());
        }
        let lacks = |right: &'static str| {
            move |error| {
                io::Error::other(format!(
                    "the bucket's key must be allowed to {right} under {PHOTOS}/, and a trial failed: {error}"
                ))
            }
        };
        let written = trial::write_and_read(shelf, &key, 16, None).await;
        let parent = key.rsplit_once('/').map_or("", |it| it.0);
        let listed = shelf.list(parent).try_next().await;
        let deleted = shelf.delete(&key).await;
        written.map_err(lacks("write and read"))?;
        let unlisted = || io::Error::other("it does not list what was just written");
        (listed.and_then(|it| it.ok_or_else(unlisted))).map_err(lacks("list"))?;
        deleted.map_err(lacks("delete"))
    }

    /// Fails if a bucket's prefix leaves no room for the longest names. It works for all others.
    pub async fn check_prefix(&self) -> io::Result<()> {
        let (shelf, key) = (&self.0.shelf, layout::longest_key());
        if shelf.folder().is_some() {
            return Ok(());
        }
        let tried = async {
            shelf.put(&key, &[], None).await?;
            shelf.delete(&key).await
        };
        tried.await.map_err(|error| {
            let remedy = "if the service finds it too long, give the store a shorter prefix";
            io::Error::other(format!(
                "cannot use the longest key that a photo needs; {remedy}: {error}"
            ))
        })
    }
}

impl Inner {
    /// Turns to whichever ledger the settings name, and gives its head.
    async fn head(&self) -> io::Result<Option<Head>> {
        match self.ledger.run(&ReadHead).await {
            Err(Error::Refused(Refusal::Missing(_))) => Ok(None),
            Err(Error::Refused(Refusal::OtherLedger { found, .. })) => {
                self.ledger.expect(found);
                Ok(Some(self.ledger.run(&ReadHead).await?))
            }
            head => Ok(Some(head?)),
        }
    }

    async fn has_receipts_since(&self, since_us: u64) -> io::Result<bool> {
        let first = List {
            since_us,
            limit: 1,
            ..List::default()
        };
        match self.ledger.run_everywhere(&first).await {
            Err(Error::Refused(Refusal::Missing(_))) => Ok(false),
            pages => Ok(!pages?.iter().all(Vec::is_empty)),
        }
    }

    /// Closes a folder's own ledger, if that is `id`, and copies it into a database that no store has used.
    async fn take_over_own_ledger(&self, id: LedgerId) -> io::Result<bool> {
        let head = self.head().await?;
        let is_unused = head
            .as_ref()
            .is_none_or(|it| it.state == State::Importing && it.epoch == 1);
        if !is_unused || self.settings.ledger.is_none() || self.shelf.folder().is_none() {
            return Ok(false);
        }
        let own = PhotoStore::new(self.location.clone(), Settings::default())?;
        if own.0.head().await?.is_none_or(|it| it.id != id) {
            return Ok(false);
        }
        if head.is_none() {
            // With an ID of its own, the new ledger is never taken for the old one.
            self.ledger.expect(LedgerId(layout::random()));
        }
        self.ledger.create().await?;
        own.ledger().run(&SetState(State::Importing)).await?;
        for revocation in own.0.revocations().await? {
            self.ledger.revoke(&revocation).await?;
        }
        let rows = own.0.rows(&Selection::default()).map_ok(Found::Photo);
        (self.record(rows.boxed(), false, &mut Created::default())).await?;
        Ok(true)
    }

    /// A ledger that has receipts takes a store with no label of its own only if that is the same
    /// bucket, as an earlier release's `create` leaves it, or if its own `create` was cut short.
    async fn expect_no_other_store(&self, head: Option<&Head>, found: &Mismatch) -> io::Result<()> {
        let Some((site, head)) = head.and_then(|it| it.site.as_ref()).zip(head) else {
            return Ok(());
        };
        let is_here = site.bucket == label::bucket_of(&self.location);
        let was_relabelled = *found == Mismatch::EarlierRelease && self.shelf.folder().is_none();
        let was_cut_short = head.state == State::Importing;
        if (is_here && (was_relabelled || was_cut_short)) || !self.has_receipts_since(0).await? {
            return Ok(());
        }
        Err(io::Error::other(
            "the ledger has receipts, and this is not their store: correct courier.photos or courier.ledger, copy the store here with its label, or run `homing photos recover` if it is lost",
        ))
    }

    /// It may lead to a copy that kept its times. So the ledger stays closed until the store has a new
    /// label, which the other endpoints show only if they lead to the same bucket.
    async fn state_endpoint(&self) -> io::Result<()> {
        (self.ledger.run_everywhere(&SetState(State::Importing))).await?;
        let (label, written) = label::read(self.shelf.label().await?)?;
        let mut site = label::site(&label, written, &self.location);
        let known = self.head().await?.and_then(|it| it.site);
        site.endpoints
            .extend(known.into_iter().flat_map(|it| it.endpoints));
        Ok(self.ledger.run_everywhere(&SetSite(site)).await.map(drop)?)
    }

    async fn establish(&self, mut need: Need) -> io::Result<Created> {
        let (ledger, shelf, mut created) = (&self.ledger, &self.shelf, Created::default());
        shelf.in_folder(Folder::create).await?;
        if self.settings.ledger.is_none() {
            shelf.in_folder(Folder::make_ledger_file).await?;
        }
        let head = ledger.create().await?;
        // Such photos had a ledger, and nothing shows that this one has all of their receipts.
        if need == Need::Import && rebuild::winners(shelf).try_next().await?.is_some() {
            need = Need::Rebuild;
        }
        if need == Need::Rebuild {
            created.restored_to = self.last_receipt().await?;
            ledger.run_everywhere(&AcceptLoss).await?;
        }
        ledger.run_everywhere(&SetState(State::Importing)).await?;

        let was_earlier = label::read(shelf.label().await?) == Err(Mismatch::EarlierRelease);
        shelf.in_folder(earlier::shut_folder).await?;
        self.label(&head).await?;
        if need != Need::Label {
            if shelf.folder().is_none() {
                earlier::shut_bucket(shelf, was_earlier).await?;
            }
            let mut revocations = earlier::revocations(shelf);
            while let Some(revocation) = revocations.try_next().await? {
                ledger.revoke(&revocation).await?;
                created.revocations += 1;
            }
            // Consumers may have missed the events that a ledger lost, but not all that it ever had.
            let announce = need == Need::Rebuild && head.site.is_some();
            let mut passes = vec![(earlier::photos(shelf, None), false)];
            if need == Need::Rebuild {
                // A named photo had a receipt. In a folder it may be a link, whose own key is better.
                let place = usize::from(shelf.folder().is_none());
                passes.insert(place, (rebuild::winners(shelf), announce));
            }
            for (found, announce) in passes {
                self.record(found, announce, &mut created).await?;
            }
        }

        // A folder that was unmounted meanwhile would look like one with no more photos.
        label::read(shelf.label().await?)?;
        ledger.run_everywhere(&SetState(State::Open)).await?;
        // The ledger may be a restored one, or another command may have labelled the store meanwhile.
        self.compare(None).await??;
        Ok(created)
    }

    /// A new label ends the claims of backends that still use any other copy.
    async fn label(&self, head: &Head) -> io::Result<()> {
        let label = Label {
            ledger: head.id,
            name: layout::fresh_name(),
        };
        self.shelf.write_label(label.text().into()).await?;
        let (found, written) = label::read(self.shelf.label().await?)?;
        if found != label {
            return Err(io::Error::other("another command is labelling the store"));
        }
        let mut site = label::site(&label, written, &self.location);
        // Any other endpoint serves this label only if it leads to this bucket, or to a later mirror.
        let known = head.site.iter().filter(|it| it.bucket == site.bucket);
        let known = Vec::from_iter(known.flat_map(|it| it.endpoints.clone()));
        if site.endpoints.iter().all(|it| known.contains(it)) {
            site.endpoints = known;
        }
        Ok(self.ledger.run_everywhere(&SetSite(site)).await.map(drop)?)
    }

    /// Records the earlier photos of a driver whom MinIO lists only by name, so that a migration cannot find them.
    pub(super) async fn record_hidden(&self, driver: Option<&str>) -> io::Result<()> {
        if self.shelf.folder().is_some() || driver.is_none_or(|it| !it.ends_with(HIDING_SUFFIX)) {
            return Ok(());
        }
        let photos = earlier::photos(&self.shelf, driver);
        self.record(photos, false, &mut Created::default()).await
    }

    async fn record(
        &self,
        found: BoxStream<'_, io::Result<Found>>,
        announce: bool,
        created: &mut Created,
    ) -> io::Result<()> {
        let mut batches = found.chunks(BATCH);
        while let Some(batch) = batches.next().await {
            let mut imports = Vec::new();
            for found in batch {
                match found? {
                    Found::Photo(photo) => imports.push(Import { photo, announce }),
                    Found::Stray(key) => created.strays.push(key),
                }
            }
            let keys = Vec::from_iter(imports.iter().map(|it| it.photo.key.clone()));
            let rows = self.ledger.run_all(imports).await?;
            let has_key = |(row, key): &(Option<Photo>, String)| {
                row.as_ref().is_some_and(|it| it.key == *key)
            };
            created.photos += rows.into_iter().zip(keys).filter(has_key).count() as u64;
        }
        Ok(())
    }

    /// The ledger lists forwards only, so this halves the span until it has the second.
    async fn last_receipt(&self) -> io::Result<Option<SystemTime>> {
        let (mut least, mut beyond) = (0, 1 << 34);
        while beyond - least > 1 {
            let middle = u64::midpoint(least, beyond);
            match self.has_receipts_since(middle * 1_000_000).await? {
                true => least = middle,
                false => beyond = middle,
            }
        }
        Ok((least > 0).then(|| UNIX_EPOCH + Duration::from_secs(least)))
    }

    async fn write_id_file(&self) -> io::Result<()> {
        let Some(path) = self.id_file() else {
            return Ok(());
        };
        let text = format!("{}\n", self.ledger.run(&ReadHead).await?.id);
        blocking(move || {
            if std::fs::read_to_string(&path).is_ok_and(|it| it == text) {
                return Ok(());
            }
            let written = std::fs::write(&path, text);
            // With no such file, backends take whichever store the settings name.
            match written.and_then(|()| std::fs::File::open(&path)?.sync_all()) {
                Err(error) if path.exists() => {
                    Err(io::Error::other(format!("{}: {error}", path.display())))
                }
                _ => Ok(()),
            }
        })
        .await
    }
}
