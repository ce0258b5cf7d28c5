//! Makes a store, migrates an earlier release's, accepts a copy, and starts again after a restore.
//!
//! All four are one sequence, which can be cut short anywhere and run again: close the ledger,
//! label the store, record what the store holds, and open the ledger.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, future};
use homing_ledger::{
    AcceptLoss, Banish, EndEpoch, Error, Head, Import, IsSealed, LedgerId, List, LoseEvents, Part,
    Photo, PhotoKey, ReadBar, ReadClock, ReadEvents, ReadHead, Refusal, Seal, SetSite, SetState,
    SkipEpochs, State,
};

use super::earlier::{self, Found};
use super::rebuild::Loss;
use super::{AT_ONCE, Selection, places, source};
use crate::PhotoStore;
use crate::folder::Folder;
use crate::label::{self, Label, Mismatch};
use crate::layout::{COMMITS, HIDING_SUFFIX, LABEL, MARKS};
use crate::rules::Services;
use crate::shelf::Shelf;
use crate::store::Inner;
use crate::threads::blocking;

/// How many photos are recorded at once.
const BATCH: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Created {
    /// The store was a copy, which lacks whatever was confirmed after it was made.
    pub was_copy: bool,
    /// The time of the last receipt that a restored ledger knew of, in the part that went back furthest.
    pub restored_to: Option<SystemTime>,
    /// How many photos the ledger now has by the keys that were listed.
    pub photos: u64,
    pub revocations: u64,
    /// Objects that stand among the photos, and are not named as one.
    pub strays: Vec<String>,
    /// The keys that got no receipt since their bytes may be another item's, and where those are set aside.
    pub doubted: BTreeMap<String, String>,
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
        let _ballast = store.free_ballast().await?;
        let mut mismatch = store.compare(None).await?.err();
        if mismatch.is_none() && store.has_marks() {
            mismatch = (store.find_newest_photos().await?.err()).map(|_| Mismatch::Copy);
        }
        let head = store.head().await?;
        let need = match &mismatch {
            None => None,
            // A folder's own ledger was copied with it.
            Some(Mismatch::Copy) if store.settings.ledger.is_none() => Some(Need::Rebuild),
            Some(Mismatch::Copy | Mismatch::Endpoint) => Some(Need::Label),
            Some(Mismatch::Closed) if store.was_closed_for_a_label().await? => Some(Need::Label),
            Some(Mismatch::Closed) => Some(Need::Import),
            Some(found @ (Mismatch::NoLabel | Mismatch::EarlierRelease)) => {
                store.expect_no_other_store(head.as_ref(), found).await?;
                Some(Need::Import)
            }
            Some(found @ Mismatch::OtherLedger(id)) => {
                match store.take_over_own_ledger(*id, false).await? {
                    Some(true) => Some(Need::Label),
                    Some(false) => Some(Need::Rebuild),
                    None => return Err(found.clone().into()),
                }
            }
            Some(mismatch) => return Err(mismatch.clone().into()),
        };
        if need == Some(Need::Label) {
            store.expect_no_restore().await?;
        }
        let mut created = match need {
            Some(need) => store.establish(need, mismatch.as_ref()).await?,
            None => Created::default(),
        };
        created.was_copy = mismatch == Some(Mismatch::Copy);
        store.finish().await.map(|()| created)
    }

    /// Joins the ledger and the store as they now are, whichever was restored or lost, and gives a
    /// receipt to each delivery that has a photo and none. [`verify`](Self::verify) then says what is missing.
    pub async fn recover(&self) -> io::Result<Created> {
        let store = &self.0;
        let _ballast = store.free_ballast().await?;
        let (mismatch, head) = (store.compare(None).await?.err(), store.head().await?);
        let stated = store.stated_ledger().await.ok().flatten();
        let is_another = stated.is_some_and(|id| head.iter().any(|it| it.id != id));
        match mismatch {
            // A folder that is not mounted must not pass for one that has lost everything.
            Some(Mismatch::NoLabel)
                if store
                    .shelf
                    .folder()
                    .is_some_and(|it| !it.root.join("v2").is_dir()) =>
            {
                return Err(io::Error::other(
                    "there is no store here: mount it or restore it. If all of it is lost, make the directory v2 in it, and run this again",
                ));
            }
            // Nor must the unused store that `init` made beneath it.
            None | Some(Mismatch::Copy)
                if is_another && store.is_unused(mismatch.is_some()).await? =>
            {
                let path = store.id_file().unwrap_or_default();
                return Err(Mismatch::OtherFleet(path.display().to_string()).into());
            }
            Some(Mismatch::OtherLedger(id))
                if store.take_over_own_ledger(id, true).await?.is_none()
                    && head.is_some_and(|it| it.id != id && !it.id.succeeds(id))
                    && store.has_receipts().await?
                    && !(store.has_first_receipt_in(&store.shelf).await?
                        && store
                            .run(&ReadBar(source::key_of_imported(id)))
                            .await?
                            .is_none()
                        && store.knows_receipts_of_own_ledger(id).await?) =>
            {
                return Err(io::Error::other(
                    "the ledger has another store's receipts: correct courier.ledger or courier.photos, or name an empty database",
                ));
            }
            _ => {}
        }
        let created = store.establish(Need::Rebuild, mismatch.as_ref()).await?;
        store.finish().await.map(|()| created)
    }

    /// Whether the store is an earlier release's, or its migration was cut short.
    pub async fn awaits_migration(&self) -> io::Result<bool> {
        Ok(match self.0.compare(None).await?.err() {
            Some(Mismatch::Closed) if self.0.settings.ledger.is_none() => {
                !self.0.run(&IsSealed).await?
            }
            mismatch => matches!(mismatch, Some(Mismatch::EarlierRelease | Mismatch::Closed)),
        })
    }
}

/// Adds that the fleet gives no receipts meanwhile.
pub(super) fn left_closed(error: io::Error) -> io::Error {
    let text =
        format!("{error}. The ledger gives no receipts until this command has been run to its end");
    io::Error::new(error.kind(), text)
}

/// A ledger bars this before it is closed only for a new label or a move. Each recovery closes it in a new epoch.
fn key_of_labelling(heads: &[Head]) -> PhotoKey {
    let epochs = Vec::from_iter(heads.iter().map(|it| it.epoch.to_string()));
    PhotoKey {
        key: format!("{LABEL}/labelling/{}/{}", heads[0].id, epochs.join("/")),
        ..Photo::default().photo_key()
    }
}

impl Inner {
    /// Closes a folder's own ledger for a move. If that is given up, it needs only a label, unless it was unfit before.
    pub(super) async fn seal(&self) -> io::Result<()> {
        let is_as_labelled = self.compare(None).await?.is_ok();
        // That has turned to the label's ledger, which may be the one that this has moved into.
        let heads = Vec::from_iter(self.head().await?);
        if is_as_labelled && !heads.is_empty() && self.lacks_commits().await?.is_none() {
            // Another run may just have sealed it.
            _ = self.run(&Banish(key_of_labelling(&heads))).await;
        }
        self.run(&Seal(true)).await
    }

    /// Whether a closed ledger is known to lack no receipt, so that its store's orphans never had one.
    pub(super) async fn was_closed_for_a_label(&self) -> io::Result<bool> {
        let heads = self.ledger.run_everywhere(&ReadHead).await?;
        let is_barred = self
            .run(&ReadBar(key_of_labelling(&heads)))
            .await?
            .is_some();
        Ok(is_barred
            && self.has_no_later_label(&heads).await?
            && self.expect_no_restore().await.is_ok())
    }

    /// A backup of a closed ledger has its bar too, but lacks the label under which the store then served.
    /// A command that was cut short may have written the next label, and nothing is confirmed under that.
    async fn has_no_later_label(&self, heads: &[Head]) -> io::Result<bool> {
        let Ok((Label { name, .. }, _)) = label::read(self.shelf.label().await?) else {
            return Ok(false);
        };
        if heads[0].site.iter().any(|it| it.label == name) {
            return Ok(true);
        }
        let has_served = match self.has_marks() {
            true => {
                self.shelf
                    .list(MARKS)
                    .try_any(|it| future::ready(it.key.contains(&name)))
                    .await?
            }
            false => {
                (self.shelf.get(COMMITS).await?).is_some_and(|it| it.starts_with(name.as_bytes()))
            }
        };
        Ok(!has_served && label::generation(&name) == label::generation(&Label::next(heads).name))
    }

    /// Turns to whichever ledger the settings name, and gives its head.
    pub(super) async fn head(&self) -> io::Result<Option<Head>> {
        match self.ledger.run(&ReadHead).await {
            Err(Error::Refused(Refusal::Missing(_))) => Ok(None),
            Err(Error::Refused(Refusal::OtherLedger { found, .. })) => {
                self.ledger.expect(found);
                Ok(Some(self.ledger.run(&ReadHead).await?))
            }
            head => Ok(Some(head?)),
        }
    }

    /// A copy may be a backup on a new machine, so it must also have no photo and no revocation.
    async fn is_unused(&self, is_copy: bool) -> io::Result<bool> {
        let has_more = is_copy
            && (places::all(&self.shelf, None).next().await.is_some()
                || !self.revocations(0).await?.is_empty());
        Ok(!has_more && !self.has_receipts().await?)
    }

    async fn has_receipts(&self) -> io::Result<bool> {
        let first = List {
            limit: 1,
            ..List::default()
        };
        for part in 0..self.ledger.parts() {
            match self.ledger.run_on(part, &first).await {
                Err(Error::Refused(Refusal::Missing(_))) => {}
                Ok(page) if page.is_empty() => {}
                page => return Ok(page.map(|_| true)?),
            }
        }
        Ok(false)
    }

    /// The ID of a ledger that the last release moved does not name its predecessor, but its folder has its keys.
    pub(super) async fn has_first_receipt_in(&self, shelf: &Shelf) -> io::Result<bool> {
        let (head, rows) = self.run(&(ReadHead, List::default())).await?;
        let is_folder =
            shelf.folder().is_some() && head.site.is_some_and(|it| it.bucket.is_empty());
        let is_stored = |it: &&Photo| places::is_write(it) && !it.erased && it.body().is_none();
        let has_moved = is_folder && self.settings.ledger.is_some();
        match rows.iter().find(is_stored).filter(|_| has_moved) {
            Some(first) => Ok(shelf.digest(&first.key).await?.is_some()),
            None => Ok(false),
        }
    }

    /// The folder's own ledger must have no receipt that would be lost.
    pub(super) async fn knows_receipts_of_own_ledger(&self, id: LedgerId) -> io::Result<bool> {
        let Some(own) = self.with_own_ledger()? else {
            return Ok(false);
        };
        if own.0.head().await?.is_none_or(|it| it.id != id) {
            return Ok(false);
        }
        let is_known = |theirs: Photo| async move {
            let row = self.row(&theirs.driver, &theirs.item).await?;
            io::Result::Ok(
                row.is_some_and(|it| it.at_us == theirs.at_us)
                    || self.run(&ReadBar(theirs.photo_key())).await?.is_some(),
            )
        };
        let known = own.0.rows(&Selection::default()).map_ok(is_known);
        known
            .try_buffer_unordered(AT_ONCE)
            .try_all(future::ready)
            .await
    }

    /// A ledger that has receipts takes a store with no label of its own only if that is the same
    /// bucket, as an earlier release's `create` leaves it, or if its own `create` was cut short.
    async fn expect_no_other_store(&self, head: Option<&Head>, found: &Mismatch) -> io::Result<()> {
        let Some((site, head)) = head.and_then(|it| it.site.as_ref()).zip(head) else {
            return Ok(());
        };
        let is_here = site.bucket == label::bucket_of(&self.location);
        let was_relabelled = *found == Mismatch::EarlierRelease && self.shelf.folder().is_none();
        // A write that is cut short can erase a bucket's label, but not a folder's.
        let was_cut_short = head.state == State::Importing && self.shelf.folder().is_none();
        if (is_here && (was_relabelled || was_cut_short)) || !self.has_receipts().await? {
            return Ok(());
        }
        Err(io::Error::other(
            "the ledger has receipts, and this is not their store: correct courier.photos or courier.ledger, copy the store here with its label, or run `homing photos recover` if it is lost",
        ))
    }

    /// It may lead to a copy that kept its times. So the ledger stays closed until the store has a new
    /// label, which the other endpoints show only if they lead to the same bucket.
    async fn state_endpoint(&self) -> io::Result<()> {
        let (label, written) = label::read(self.shelf.label().await?)?;
        let mut site = label::site(&label, written, &self.location);
        let known = self.head().await?.and_then(|it| it.site);
        site.endpoints
            .extend(known.into_iter().flat_map(|it| it.endpoints));
        Ok(self.ledger.run_everywhere(&SetSite(site)).await.map(drop)?)
    }

    async fn establish(&self, mut need: Need, found: Option<&Mismatch>) -> io::Result<Created> {
        let (ledger, shelf, mut created) = (&self.ledger, &self.shelf, Created::default());
        shelf.in_folder(Folder::create).await?;
        self.make_own_ledger().await?;
        ledger.create().await?;
        let heads = ledger.run_everywhere(&ReadHead).await?;
        if heads.iter().any(|it| it.state == State::Open) {
            self.expect_rights().await?;
        }
        if self.settings.ledger.is_none() {
            ledger.run(&Seal(false)).await?;
        }
        // Such photos had a ledger, and nothing shows that this one has all of their receipts.
        if need == Need::Import
            && places::writes_by_item(shelf, None)
                .try_next()
                .await?
                .is_some()
        {
            need = Need::Rebuild;
        }
        let losses = match need {
            Need::Rebuild => self.accept_losses(&heads, found, &mut created).await?,
            _ => Vec::new(),
        };
        if need == Need::Label {
            ledger.run(&Banish(key_of_labelling(&heads))).await?;
        }
        let before = label::read(shelf.label().await?);
        // Backends change the site until the ledger is closed.
        let closed = ledger
            .run_everywhere(&(SetState(State::Importing), ReadHead))
            .await;
        let closed = closed.map_err(|it| left_closed(it.into()))?;
        let labelled = async {
            if found == Some(&Mismatch::Endpoint) {
                self.state_endpoint().await?;
            }
            self.label().await
        };
        if let Err(error) = labelled.await {
            let is_unchanged = need == Need::Label
                && shelf
                    .label()
                    .await
                    .is_ok_and(|it| label::read(it) == before);
            return Err(
                match is_unchanged && self.go_back_to(&heads, closed).await.is_ok() {
                    true => error,
                    false => left_closed(error),
                },
            );
        }
        let opened = async {
            if need != Need::Label {
                shelf.in_folder(earlier::clear_incoming).await?;
                self.record_store(&losses, &mut created).await?;
            }
            // Another store, or a folder that was unmounted meanwhile, would look like one with no more photos.
            self.prove_in_any_state().await?;
            io::Result::Ok(ledger.run_everywhere(&SetState(State::Open)).await?)
        };
        opened.await.map_err(left_closed)?;
        // The ledger may be a restored one, or another command may have labelled the store meanwhile.
        self.compare(None).await??;
        Ok(created)
    }

    async fn go_back_to(&self, heads: &[Head], closed: Vec<(State, Head)>) -> Result<(), Error> {
        for (part, (_, head)) in closed.into_iter().enumerate() {
            let both = (
                SetSite(head.site.unwrap_or_default()),
                SetState(heads[part].state),
            );
            self.ledger.run_on(part, &both).await?;
        }
        Ok(())
    }

    /// Starts a new epoch, and says how far back each part may have gone.
    async fn accept_losses(
        &self,
        heads: &[Head],
        found: Option<&Mismatch>,
        created: &mut Created,
    ) -> io::Result<Vec<Loss>> {
        let lasts = (0..heads.len()).map(|part| self.ledger.last_receipt_us(part));
        let lasts = future::try_join_all(lasts).await?;
        let earliest = lasts.iter().copied().min().flatten();
        created.restored_to = earliest.map(|it| UNIX_EPOCH + Duration::from_micros(it));
        for (part, head) in heads.iter().enumerate() {
            let now_s = self.ledger.run_on(part, &ReadClock).await? / 1_000_000;
            let skipped = SkipEpochs(head.epoch + 1..now_s);
            let read = (ReadEvents { after: 0, limit: 0 }, ReadHead);
            let (events, head) = self.ledger.run_on(part, &read).await?;
            let ended = EndEpoch(head, events.cursor.numbered);
            self.ledger
                .run_on(part, &(AcceptLoss, (skipped, ended)))
                .await?;
        }
        // A copy may have the times of its copying. An epoch is the second of a recovery, and until
        // the next receipt more may be copied in.
        let has_own_times = !matches!(
            found,
            Some(
                Mismatch::Copy | Mismatch::NoLabel | Mismatch::OtherLedger(_) | Mismatch::Outdated
            )
        );
        let losses = heads.iter().zip(lasts).map(|(head, last)| Loss {
            announces: head.site.is_some() || last.is_some(),
            since_s: last.map_or(u64::MAX, |it| it / 1_000_000),
            is_store_whole: has_own_times && last.is_some_and(|it| it / 1_000_000 > head.epoch),
        });
        let losses = Vec::from_iter(losses);
        for part in (0..losses.len()).filter(|&it| !losses[it].announces) {
            self.ledger.run_on(part, &LoseEvents).await?;
        }
        Ok(losses)
    }

    /// Records what an earlier release left, and rebuilds the receipts of the parts that have `losses`.
    async fn record_store(&self, losses: &[Loss], created: &mut Created) -> io::Result<()> {
        let (ledger, shelf) = (&self.ledger, &self.shelf);
        let mut revocations = earlier::revocations(shelf);
        while let Some(revocation) = revocations.try_next().await? {
            ledger.revoke(&revocation).await?;
            created.revocations += 1;
        }
        if losses.is_empty() {
            return self
                .record(earlier::photos(shelf, None), false, created)
                .await;
        }
        created.doubted = self.part_shared_files().await?;
        // A revocation is in the first part and in its driver's, and either may have lost it.
        for part in (0..losses.len()).filter(|_| losses.len() > 1) {
            for revocation in self.revocations(part).await? {
                ledger.revoke(&revocation).await?;
            }
        }
        let rebuilt = places::writes_by_item(shelf, None).map_ok(|writes| {
            let loss = losses[Part::of_driver(&writes[0].driver, losses.len()).index];
            self.rebuild(writes, loss)
        });
        let add = |count, has_receipt| future::ok(count + u64::from(has_receipt));
        created.photos += rebuilt
            .try_buffer_unordered(4 * AT_ONCE)
            .try_fold(0, add)
            .await?;
        for part in 0..losses.len() - 1 {
            self.clear_remnants(part, None).await?;
        }
        // A new ledger knows of no erasure.
        let announces = losses.iter().any(|it| it.announces);
        let plain =
            earlier::photos(shelf, None).map_ok(|found| self.unless_erased(found, announces));
        let plain = plain.try_buffered(4 * AT_ONCE).try_filter_map(future::ok);
        self.record(plain.boxed(), announces, created).await
    }

    async fn unless_erased(&self, mut found: Found, may_be: bool) -> io::Result<Option<Found>> {
        if let Found::Photo(photo) = &mut found
            && may_be
            && self.row(&photo.driver, &photo.item).await?.is_none()
        {
            photo.digest = self.digest(&photo.key).await?;
            if self.is_erased(photo).await? {
                return Ok(None);
            }
        }
        Ok(Some(found))
    }

    /// A new label ends the claims of backends that still use any other copy.
    async fn label(&self) -> io::Result<()> {
        let heads = self.ledger.run_everywhere(&ReadHead).await?;
        let (label, head) = (Label::next(&heads), &heads[0]);
        self.shelf.write_label(label.text().into()).await?;
        let (found, written) = label::read(self.shelf.label().await?)?;
        if found != label {
            return Err(io::Error::other("another command is labelling the store"));
        }
        let mut site = label::site(&label, written, &self.location);
        self.cover_receipts(&mut site).await?;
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

    async fn finish(&self) -> io::Result<()> {
        self.remove_moved_ledger().await?;
        self.write_id_file().await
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
