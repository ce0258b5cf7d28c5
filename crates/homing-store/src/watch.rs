//! Keeps checking a backend's store, and tells the fleet when the backend cannot take photos.

use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures_util::{FutureExt, TryStreamExt};
use tokio::time::{sleep, timeout};

use crate::PhotoStore;
use crate::claims::Storage;
use crate::health::{Cause, Trouble};
use crate::layout::{self, CHECKS};
use crate::proof::{Peers, Proof};
use crate::shelf::{Identity, Objects, Shelf};
use crate::threads::{RUNTIME, blocking};
use crate::trail::Trail;

/// How often the notes of other backends are looked at. That costs no request in a settled fleet.
const ROUND: Duration = Duration::from_millis(200);
/// How often the store is read, and the least time between two trial writes.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// How often a store that nobody suspects is written to.
const WRITE_EVERY: Duration = Duration::from_secs(300);
/// A store is stalled if a check takes this long and no photo is stored meanwhile.
const STALL: Duration = Duration::from_secs(4);
/// A backend keeps its phones for this long while it waits for a witness.
const GRACE: Duration = Duration::from_secs(3);
/// A store that is nearly full takes a mark but no photo, so a suspect is tried with this much.
const TRIAL_BYTES: usize = 512 * 1024;
/// A live backend rewrites its mark, so anything this old is a dead one's.
const STALE: Duration = Duration::from_secs(7 * 24 * 3600);

/// The backend, as its store sees it. `homing_courier::PhotoStore::watch` implements it for a server.
pub trait Fleet: Send + Sync + 'static {
    /// Sets what this backend's heartbeats tell the others.
    fn set_note(&self, note: Option<&[u8]>);
    /// `None` means that the fleet has not answered lately.
    fn peers(&self) -> Option<Peers>;
    /// An impaired backend sends its phones elsewhere.
    fn set_impaired(&self, impaired: bool);
    /// The watch ends when this is true.
    fn is_gone(&self) -> bool;
}

impl PhotoStore {
    /// Checks the store, proves that it is the fleet's, and goes on doing both in the background.
    /// With a `state_dir`, the backend remembers its store across restarts.
    pub fn watch(&self, fleet: impl Fleet, state_dir: Option<PathBuf>) {
        let proof = Proof::new();
        let mut reporter = Reporter {
            store: self.clone(),
            fleet,
            note: None,
            unproven_since: None,
            reported: None,
        };
        // Said at once, so that no backend that starts with this one takes itself to be alone.
        reporter.announce(proof.note(true));
        RUNTIME.spawn(async move {
            let file = state_dir.map(|dir| dir.join("photo-store"));
            let mut checker = Checker {
                proof,
                trail: Trail::load(file, &reporter.store.0.shelf).await,
                identity: None,
                is_copy: false,
                looked: None,
                written: Instant::now(),
                is_suspect: false,
            };
            while !reporter.fleet.is_gone() {
                let pause = reporter.round(&mut checker).await;
                sleep(pause).await;
            }
        });
    }
}

struct Checker {
    proof: Proof,
    trail: Trail,
    /// The store that holds this backend's mark.
    identity: Option<Identity>,
    /// It is not the store that was created, or not the one that this backend last used.
    is_copy: bool,
    looked: Option<Instant>,
    written: Instant,
    is_suspect: bool,
}

impl Checker {
    async fn check(
        &mut self,
        store: &PhotoStore,
        peers: Option<Peers>,
    ) -> Result<Identity, Trouble> {
        let shelf = &store.0.shelf;
        let is_due = self.looked.is_none_or(|at| at.elapsed() >= LOOK_EVERY);
        let identity = match self.identity {
            Some(identity) if !is_due => identity,
            _ => {
                self.is_suspect |= store.0.health.suspicion.notified().now_or_never().is_some();
                let identity = self.look(shelf).await?;
                (self.looked, self.is_suspect) = (Some(Instant::now()), false);
                identity
            }
        };
        let verdict = self.proof.advance(shelf, peers.as_ref(), Instant::now());
        (verdict.await?).map_err(|reason| Cause::Unproven.because(reason))?;
        if self.trail.is_due() {
            // A copy gets this far only with a witness, whose word outweighs the trail.
            if !self.is_copy && !self.trail.leads_to(shelf).await? {
                (self.identity, self.proof) = (None, Proof::new());
                return Err(Cause::Unproven.because("the store has gone back to an older state"));
            }
            self.trail.extend(shelf).await?;
            self.is_copy = self.is_copy && self.finds_copy(shelf).await?;
        }
        Ok(identity)
    }

    async fn look(&mut self, shelf: &Shelf) -> io::Result<Identity> {
        let mark = self.proof.mark();
        // A bucket's label never changes, so one request shows that all is as it was.
        if let Some(known) = self.identity
            && shelf.objects.exists(&mark).await?
            && (shelf.folder.is_none() || shelf.identify().await? == known)
            && (!self.is_copy || self.finds_copy(shelf).await?)
        {
            if self.is_suspect || self.written.elapsed() > WRITE_EVERY {
                self.try_writing(shelf).await?;
            }
            return Ok(known);
        }
        let identity = shelf.identify().await?;
        if self.identity.take().is_some() {
            self.proof = Proof::new();
        }
        self.try_writing(shelf).await?;
        if let Identity::Bucket(races) = identity {
            races.check(&shelf.objects, &self.proof.mark()).await?;
        }
        self.is_copy = self.finds_copy(shelf).await?;
        if self.is_copy {
            self.proof.doubt();
        }
        Ok(*self.identity.insert(identity))
    }

    /// Writes this backend's mark and reads it back.
    async fn try_writing(&mut self, shelf: &Shelf) -> io::Result<()> {
        if let Some(folder) = shelf.folder.clone() {
            blocking(move || folder.sweep()).await?;
        }
        let mut contents = vec![0; if self.is_suspect { TRIAL_BYTES } else { 16 }];
        fastrand::fill(&mut contents);
        let (mark, contents) = (self.proof.mark(), Bytes::from(contents));
        shelf.write(&mark, contents.clone()).await?;
        if shelf.objects.get(&mark).await? != Some(contents) {
            return Err(io::Error::other(
                "the store does not give back what was just written",
            ));
        }
        if self.is_suspect {
            // The room that the trial has found must be there for photos.
            shelf.write(&mark, Bytes::new()).await?;
        }
        // Every backend does this, so each does it seldom.
        if fastrand::u16(..300) == 0 && self.identity.is_some() && !self.is_suspect {
            RUNTIME.spawn(forget_the_dead(shelf.objects.clone()));
        }
        self.written = Instant::now();
        Ok(())
    }

    async fn finds_copy(&self, shelf: &Shelf) -> io::Result<bool> {
        let is_original = match shelf.folder.clone() {
            Some(folder) => blocking(move || folder.is_original()).await?,
            None => true,
        };
        Ok(!is_original || !self.trail.leads_to(shelf).await?)
    }
}

async fn forget_the_dead(objects: Objects) -> io::Result<()> {
    let mut listing = objects.0.list(Some(&layout::path(CHECKS)?));
    while let Some(object) = listing.try_next().await? {
        let age = SystemTime::from(object.last_modified).elapsed();
        if age.is_ok_and(|age| age > STALE) {
            objects.delete(object.location.as_ref()).await?;
        }
    }
    Ok(())
}

struct Reporter<F> {
    store: PhotoStore,
    fleet: F,
    note: Option<Vec<u8>>,
    unproven_since: Option<Instant>,
    /// What the log and the fleet were last told: `Some(None)` is that all is well.
    reported: Option<Option<Cause>>,
}

impl<F: Fleet> Reporter<F> {
    /// Makes one check, and says how long to wait before the next.
    async fn round(&mut self, checker: &mut Checker) -> Duration {
        let (store, ailing) = (self.store.clone(), checker.proof.note(false));
        let verdict = {
            // A check is never abandoned, or those of a stalled disk would pile up.
            let mut check = pin!(checker.check(&store, self.fleet.peers()));
            loop {
                let stored = store.0.health.stored.load(Relaxed);
                match timeout(STALL, &mut check).await {
                    Ok(verdict) => break verdict,
                    Err(_) if store.0.health.stored.load(Relaxed) > stored => {}
                    Err(_) => {
                        self.announce(ailing.clone());
                        self.publish(Err(Cause::Stalled.because("the store does not answer")));
                    }
                }
            }
        };
        let works = !matches!(&verdict, Err(trouble) if trouble.cause != Cause::Unproven);
        self.announce(checker.proof.note(works));
        self.publish(verdict);
        if works {
            return ROUND;
        }
        checker.is_suspect = true;
        LOOK_EVERY
    }

    fn announce(&mut self, note: Option<Vec<u8>>) {
        if note != self.note {
            self.fleet.set_note(note.as_deref());
            self.note = note;
        }
    }

    fn publish(&mut self, verdict: Result<Identity, Trouble>) {
        let cause = verdict.as_ref().err().map(|trouble| trouble.cause);
        self.unproven_since = (cause == Some(Cause::Unproven))
            .then(|| self.unproven_since.unwrap_or_else(Instant::now));
        let in_grace = self.unproven_since.is_some_and(|at| at.elapsed() < GRACE);
        if !in_grace && self.reported.replace(cause) != Some(cause) {
            let store = self.store.location();
            match &verdict {
                Ok(_) => tracing::info!(%store, "the photo store is ready"),
                Err(error) => {
                    let cause = error.cause.name();
                    tracing::error!(%store, cause, %error, "the photo store cannot be used");
                }
            }
            self.fleet.set_impaired(cause.is_some());
        }
        let changed = |old: &mut _| std::mem::replace(old, verdict.clone()) != verdict;
        self.store.0.health.verdict.send_if_modified(changed);
    }
}
