//! A receipt rests on proof from after its write, and never on an earlier look.
//!
//! After a write, a backend reads the label and the [mark](marks) that the ledger has by then, and then
//! finds what it wrote. Before its first write, it [joins](joining) the backends that serve.
//! `journal/proof-after-the-write.md` gives the reasons.

mod commits;
mod devices;
mod joining;
mod marks;

use std::io;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use homing_ledger::ReadHead;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

pub(crate) use self::joining::Joining;
use self::marks::Seen;
use crate::health::{Cause, Trouble};
use crate::label::{self, Accepted};
use crate::store::Inner;

/// A proof that takes this long may have lost a request.
const LATE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Proofs {
    /// When the last proof began, and what it found. Whoever makes the next one holds the lock.
    last: tokio::sync::Mutex<Option<(Instant, Result<Accepted, Trouble>)>>,
    seen: Mutex<Option<Seen>>,
    /// A receipt has been given, so the copies of the store and the ledger that lack it need to be outdated.
    wants_mark: Notify,
    /// A photo was missed as a mark was written, so the backend must join again.
    lacks_photo: AtomicBool,
}

impl Inner {
    /// Shows that the store is the ledger's, by requests that begin after this call. Concurrent calls share them.
    pub async fn prove(&self) -> Result<Accepted, Trouble> {
        let called = Instant::now();
        let mut last = self.proofs.last.lock().await;
        if let Some((_, verdict)) = last.as_ref().filter(|(began, _)| *began > called) {
            return verdict.clone();
        }
        let (_, verdict) = last.insert(self.with_company(LATE, || self.read_proof()).await);
        verdict.clone().inspect_err(|_| self.health.suspect())
    }

    async fn read_proof(&self) -> Result<Accepted, Trouble> {
        let sighting = async {
            match self.has_marks() {
                true => self.sight().await.map(|it| (it.head, it.verdict.err())),
                false => Ok((self.ledger.run(&ReadHead).await?, None)),
            }
        };
        let (found, sighting) = tokio::join!(self.shelf.label(), sighting);
        let (found, (head, mismatch)) = (label::read(found?)?, sighting?);
        label::judge(&found, &self.location, &head)?;
        let (label, written) = (found.0.name, found.1);
        mismatch.map_or(Ok(Accepted { label, written }), |it| Err(it.into()))
    }

    /// Shows that a write which has ended is in the ledger's store, and that this is the `store` that it was meant for.
    pub async fn prove_write(&self, store: &Accepted, key: &str, bytes: u64) -> io::Result<()> {
        // The address may have led elsewhere for the write, and have been turned back since.
        if self.prove().await? == *store && self.shelf.holds(key, bytes).await? {
            return Ok(());
        }
        let stray = "the store lacks a write that was confirmed: see that its address leads to one store only";
        Err(Cause::Failed.because(stray).into())
    }

    /// Gives the first outcome of `read`, and when that try began. A request may have been lost, so a
    /// late try at a bucket gets company.
    pub async fn with_company<F: Future>(
        &self,
        mut late: Duration,
        read: impl Fn() -> F,
    ) -> (Instant, F::Output) {
        let mut tries = FuturesUnordered::new();
        loop {
            if tries.is_empty() || self.shelf.folder().is_none() {
                let (began, outcome) = (Instant::now(), read());
                tries.push(async move { (began, outcome.await) });
            }
            if let Ok(Some(outcome)) = timeout(late, tries.next()).await {
                return outcome;
            }
            late = (2 * late).min(4 * LATE);
        }
    }

    /// A folder's own ledger is copied with it, so marks would show nothing there.
    pub fn has_marks(&self) -> bool {
        self.settings.ledger.is_some()
    }
}
