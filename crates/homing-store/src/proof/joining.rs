//! A fresh clone has the latest mark, and an overlay or a mirror shows each new one too. So a backend
//! stores no photo and writes no mark until one that serves has seen a write of its own.
//!
//! It writes an empty object, its *ask*, and says so in the ledger. It has joined once the ledger's
//! mark lists that ask. If no backend answers, it writes that mark itself.
//!
//! But silence proves nothing. A backend that nobody vouches for must find the newest photo that no mark covers,
//! and must never have seen its label [served from another folder](super::devices).

use std::io;
use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use homing_ledger::{ReadHead, ReadHolders, ReadNewestPhoto};
use tokio::time::Instant;

use super::devices::Device;
use super::marks::{MarkKey, record_of};
use crate::health::{Cause, Trouble};
use crate::label::{Accepted, Mismatch};
use crate::store::Inner;
use crate::threads::blocking;
use crate::trial::Leftover;

/// A backend that holds a lease, and writes no mark for this long after an ask, does not serve.
const PATIENCE: Duration = Duration::from_secs(8);

/// How far one backend has come.
#[derive(Default)]
pub(crate) struct Joining {
    /// The store that the rest is about.
    store: Option<Accepted>,
    /// Others have served this label from another folder. That they stop does not make this one the store.
    is_clone: bool,
    /// The last look passed, and the ledger is neither behind the store's marks nor a clone's own.
    trusts_ledger: bool,
    has_joined: bool,
    ask: Option<Ask>,
    device: Option<UnixDatagram>,
}

struct Ask {
    key: MarkKey,
    object: Leftover,
    /// The number of the latest mark, and since when no other has come.
    quiet: (u64, Instant),
    /// The number of the latest mark when this backend told the ledger of its ask.
    told_at: Option<u64>,
}

impl Joining {
    /// Takes the verdict of a look, and passes a store on once this backend has joined it.
    pub async fn admit(
        &mut self,
        inner: &Inner,
        verdict: Result<Accepted, Trouble>,
    ) -> Result<Accepted, Trouble> {
        let store = verdict.inspect_err(|trouble| self.note_trouble(trouble))?;
        if self.store.as_ref() != Some(&store) {
            *self = Self {
                store: Some(store.clone()),
                ..Self::default()
            };
        }
        if !self.has_joined {
            let joined = self.join(inner, &store).await;
            joined.inspect_err(|it| self.trusts_ledger &= it.cause != Cause::Wrong)?;
            (self.has_joined, self.ask) = (true, None);
        }
        self.trusts_ledger = true;
        Ok(store)
    }

    /// The label under which small items may be claimed. They write nothing, so they need no join.
    pub fn label(&self) -> Option<String> {
        let store = self.store.as_ref().filter(|_| self.trusts_ledger);
        store.map(|it| it.label.clone())
    }

    fn note_trouble(&mut self, trouble: &Trouble) {
        self.trusts_ledger = false;
        // Whatever comes in its place may be a clone.
        if matches!(trouble.cause, Cause::Wrong | Cause::Missing) {
            (self.has_joined, self.device) = (false, None);
        }
        // The others may have had the same trouble, and no chance to answer.
        if let Some(ask) = &mut self.ask {
            ask.quiet.1 = Instant::now();
        }
    }

    /// Holds a folder's device for a backend that no mark vouches for.
    async fn claim_device(
        &mut self,
        inner: &Inner,
        store: &Accepted,
    ) -> Result<Option<UnixDatagram>, Trouble> {
        let Some(served) = on_device(inner, store, Device::served).await? else {
            return Ok(None);
        };
        // A disk that is mounted anew can change its device. The others then follow it here.
        self.is_clone = !served.is_here && (self.is_clone || served.is_elsewhere);
        if !self.is_clone {
            // Another may be starting at this moment.
            let held = on_device(inner, store, |it| Ok((it.hold()?, it.served()?))).await?;
            if let Some((socket, _)) = held.filter(|it| !it.1.is_elsewhere) {
                return Ok(Some(socket));
            }
        }
        Err(Mismatch::Unseen.into())
    }

    async fn join(&mut self, inner: &Inner, store: &Accepted) -> Result<(), Trouble> {
        if !inner.has_marks() {
            inner.expect_count().await?;
            self.device = self.claim_device(inner, store).await?;
            return Ok(());
        }
        let label = &store.label;
        let listed = inner.list_marks(label).await?;
        if let Some(head) = inner.lags(label, &listed).await? {
            return Err(inner.close_as_restored(&head).await?.into());
        }
        self.trusts_ledger = true;
        let ask = self.ask(inner, label, &listed).await?;
        let sighting = inner.sight().await?;
        let (_, record) = record_of(&sighting.head, label)?;
        let answered = sighting.verdict.clone()?;
        if answered.contains(&ask.key.name) {
            self.device = on_device(inner, store, Device::hold).await?;
            return Ok(());
        }
        if ask.quiet.0 != record.number() {
            ask.quiet = (record.number(), Instant::now());
        }
        let is_passed_over = ask.told_at.is_some_and(|it| it < record.number());
        if !record.is_asked {
            ask.tell(inner, label).await?;
        }
        if is_passed_over {
            return Err(Mismatch::Unseen.into());
        }
        let is_joining = |backend: &u64| {
            let waits = |it: &MarkKey| it.is_ask && it.number == record.number() + 1;
            *backend == inner.settings.backend
                || listed.iter().any(|it| it.backend == *backend && waits(it))
        };
        let is_alone = inner.ledger.run(&ReadHolders).await?.iter().all(is_joining);
        let none_serves = is_alone || ask.quiet.1.elapsed() >= PATIENCE;
        if record.is_asked && none_serves {
            inner.find_newest_photos().await??;
            let device = self.claim_device(inner, store).await?;
            if inner.write_mark(store, sighting).await? {
                self.device = device;
                return Ok(());
            }
        }
        Err(Cause::Unchecked.because("no backend that serves has seen this one's write yet"))
    }

    /// Writes an ask, unless the store still has this backend's last.
    async fn ask(
        &mut self,
        inner: &Inner,
        label: &str,
        listed: &[MarkKey],
    ) -> Result<&mut Ask, Trouble> {
        if let Some(ask) = self.ask.as_ref().filter(|it| !listed.contains(&it.key))
            && !inner.shelf.holds(&ask.object.1, 0).await?
        {
            self.ask = None;
        }
        match &mut self.ask {
            Some(ask) => Ok(ask),
            none => {
                let (_, record) = record_of(&inner.ledger.run(&ReadHead).await?, label)?;
                let key = inner.next_key(&record, true);
                let object = Leftover(inner.shelf.clone(), key.under(label));
                inner.shelf.put_mark(&object.1, "".into()).await?;
                let ask = none.insert(Ask {
                    key,
                    object,
                    quiet: (record.number(), Instant::now()),
                    told_at: None,
                });
                ask.tell(inner, label).await.map(|()| ask)
            }
        }
    }
}

/// Gives `None` for a bucket.
async fn on_device<T: Send + 'static>(
    inner: &Inner,
    store: &Accepted,
    work: fn(&Device) -> io::Result<T>,
) -> io::Result<Option<T>> {
    let (folder, store) = (inner.shelf.folder().cloned(), store.clone());
    blocking(move || folder.map(|it| work(&Device::of(&it, &store)?)).transpose()).await
}

impl Inner {
    /// Looks for each part's newest photo that no mark covers, since a snapshot can have the latest mark and lack it.
    pub async fn find_newest_photos(&self) -> Result<Result<(), Mismatch>, Trouble> {
        let head = &self.ledger.run(&ReadHead).await?;
        let label = head.site.as_ref().map_or("", |it| &it.label);
        let all = ReadNewestPhoto {
            // The `recover` of 0.3.0 recorded what it had accepted only by the epoch, which is its second.
            after_us: (record_of(head, label)?.1.covers_us).max((head.epoch + 1) * 1_000_000),
            until_us: u64::MAX,
        };
        for part in (0..self.ledger.parts()).filter(|&it| !self.parts.is_away(it)) {
            let mut page = (None, Some(all));
            while let (None, Some(read)) = page {
                page = self.ledger.run_on(part, &read).await?;
            }
            if let Some(photo) = page.0
                && !self.shelf.holds(&photo.key, photo.bytes).await?
                // One that is there with another size is damaged, which is no sign of a copy.
                && self.shelf.digest(&photo.key).await?.is_none()
                // It may just have been erased or mended.
                && self.row(&photo.driver, &photo.item).await?.as_ref() == Some(&photo)
            {
                return Ok(Err(Mismatch::Stale(photo.key)));
            }
        }
        Ok(Ok(()))
    }
}

impl Ask {
    /// A mark that was begun before this can no longer become the ledger's.
    async fn tell(&mut self, inner: &Inner, label: &str) -> Result<(), Trouble> {
        let head = inner.ledger.run(&ReadHead).await?;
        let (site, mut record) = record_of(&head, label)?;
        let was_asked = std::mem::replace(&mut record.is_asked, true);
        if !was_asked && inner.change_record(site, &record).await? {
            self.told_at.get_or_insert(record.number());
        }
        Ok(())
    }
}
