//! A fresh clone has the latest mark, and an overlay or a mirror shows each new one too. So a backend
//! gives no receipt and writes no mark until one that serves has seen a write of its own.
//!
//! It writes an empty object, its *ask*, and says so in the ledger. It has joined once the ledger's
//! mark lists that ask. If no backend serves, it writes that mark itself.

use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use homing_ledger::{ReadHead, ReadHolders};
use tokio::time::Instant;

use super::devices;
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
    has_joined: bool,
    ask: Option<Ask>,
    _device: Option<UnixDatagram>,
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
            *self = Self::default();
            self.store = Some(store.clone());
        }
        if !self.has_joined {
            self.join(inner, &store).await?;
            (self.has_joined, self.ask) = (true, None);
        }
        Ok(store)
    }

    fn note_trouble(&mut self, trouble: &Trouble) {
        // Whatever comes in its place may be a clone.
        if matches!(trouble.cause, Cause::Wrong | Cause::Missing) {
            (self.has_joined, self._device) = (false, None);
        }
        // The others may have had the same trouble, and no chance to answer.
        if let Some(ask) = &mut self.ask {
            ask.quiet.1 = Instant::now();
        }
    }

    async fn join(&mut self, inner: &Inner, store: &Accepted) -> Result<(), Trouble> {
        if !inner.has_marks() {
            let store = store.clone();
            self._device = Some(blocking(move || devices::hold(&store)).await?);
            return Ok(());
        }
        let label = &store.label;
        let listed = inner.list_marks(label).await?;
        if let Some(head) = inner.lags(label, &listed).await? {
            return Err(inner.close_as_restored(&head).await?.into());
        }
        let ask = self.ask(inner, label, &listed).await?;
        let sighting = inner.sight().await?;
        let (_, record) = record_of(&sighting.head, label)?;
        let answered = sighting.verdict.clone()?;
        if answered.contains(&ask.key.name) {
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
        let none_serves = ask.quiet.1.elapsed() >= PATIENCE
            || inner.ledger.run(&ReadHolders).await?.iter().all(is_joining);
        if record.is_asked && none_serves && inner.write_mark(store, sighting).await? {
            return Ok(());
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
