//! Keeps checking a backend's store, and tells the fleet when the backend cannot take photos.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use futures_util::{FutureExt, TryStreamExt};
use tokio::time::{sleep, timeout};

use crate::claims::Storage;
use crate::health::{Cause, Trouble};
use crate::layout::{self, CHECKS};
use crate::pace::{Condition, SLOW};
use crate::proof::{Peers, Proof};
use crate::shelf::{Identity, Objects, Shelf};
use crate::threads::{RUNTIME, blocking};
use crate::trail::Trail;
use crate::{PhotoStore, trial};

/// How often the notes of other backends are looked at. That costs no request in a settled fleet.
const ROUND: Duration = Duration::from_millis(200);
/// How often the store is read, and the least time between two trial writes.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// How often a store that nobody suspects is written to.
const WRITE_EVERY: Duration = Duration::from_secs(300);
/// A store is stalled if a check takes this long and no photo is stored meanwhile.
const STALL: Duration = Duration::from_secs(4);
const MARK_BYTES: usize = 16;
/// No check is as much work as this many trials.
const TRIALS_IN_A_CHECK: u32 = 32;
/// A backend takes new phones for this long while it waits for a witness.
const GRACE: Duration = Duration::from_secs(3);
/// A prompt write speaks for the store for this long, which is enough for the next trial to end.
const PROMPT_LASTS: Duration = Duration::from_secs(8);
/// The time between calls of [`Fleet::review`].
pub const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// A live backend rewrites its mark, so anything this old is a dead one's.
const STALE: Duration = Duration::from_secs(7 * 24 * 3600);

/// The backend, as its store sees it. `homing_courier::PhotoStore::watch` implements it for a server.
pub trait Fleet: Send + Sync + 'static {
    /// Sets what this backend's heartbeats tell the others.
    fn set_note(&self, note: Option<&[u8]>);
    /// `None` means that the fleet has not answered lately.
    fn peers(&self) -> Option<Peers>;
    /// An impaired backend gets no new phones while others are ready.
    fn set_impaired(&self, impaired: bool);
    /// While any backend is impaired, all try their stores, so that it can tell whose trouble it is.
    fn is_any_impaired(&self) -> bool;
    /// Takes how the store does now, and says whether the backend is sending its phones away.
    fn review(&self, condition: Condition) -> bool;
    /// The watch ends when this is true.
    fn is_gone(&self) -> bool;
}

impl PhotoStore {
    /// Checks the store, proves that it is the fleet's, and goes on doing both in the background.
    /// With a `state_dir`, the backend remembers its store across restarts.
    pub fn watch(&self, fleet: impl Fleet, state_dir: Option<PathBuf>) {
        let (proof, fleet) = (Proof::new(), Arc::new(fleet));
        let mut reporter = Reporter {
            store: self.clone(),
            fleet: Arc::clone(&fleet),
            note: None,
            unproven_since: None,
            reported: None,
        };
        // Said at once, so that no backend that starts with this one takes itself to be alone.
        reporter.announce(proof.note(true));
        RUNTIME.spawn(self.clone().keep_reviewing(fleet));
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

    async fn keep_reviewing(self, fleet: Arc<impl Fleet>) {
        let health = &self.0.health;
        while !fleet.is_gone() {
            let stored = health.stored.load(Relaxed);
            sleep(REVIEW_EVERY).await;
            let keeps_up = health.pace.lock().has_kept_up_within(PROMPT_LASTS);
            let is_emptying = fleet.review(match self.trouble() {
                Some(_) if health.stored.load(Relaxed) == stored => Condition::Failing,
                None if keeps_up => Condition::Prompt,
                _ => Condition::Uncertain,
            });
            health.is_emptying.store(is_emptying, Relaxed);
        }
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
    async fn check(&mut self, store: &PhotoStore, fleet: &impl Fleet) -> Result<Identity, Trouble> {
        let (shelf, health, peers) = (&store.0.shelf, &store.0.health, fleet.peers());
        let is_due = self.looked.is_none_or(|at| at.elapsed() >= LOOK_EVERY);
        let identity = match self.identity {
            Some(identity) if !is_due => identity,
            _ => {
                self.is_suspect |= health.suspicion.notified().now_or_never().is_some();
                let identity = self.look(shelf).await?;
                let is_untried = !health.pace.lock().has_kept_up_within(LOOK_EVERY / 2);
                if self.is_suspect || (is_untried && fleet.is_any_impaired()) {
                    let took = trial::run(shelf, &format!("{}.trial", self.proof.mark())).await?;
                    health.pace.lock().count(took < SLOW);
                }
                (self.looked, self.is_suspect) = (Some(Instant::now()), false);
                identity
            }
        };
        let verdict = self
            .proof
            .advance((shelf, identity), peers.as_ref(), Instant::now());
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
            if self.written.elapsed() > WRITE_EVERY {
                self.write_mark(shelf).await?;
            } else if self.is_suspect {
                shelf.sweep().await?;
            }
            return Ok(known);
        }
        let identity = shelf.identify().await?;
        if self.identity.take().is_some() {
            self.proof = Proof::new();
        }
        self.write_mark(shelf).await?;
        if let Identity::Bucket(races) = identity {
            races.check(&shelf.objects, &self.proof.mark()).await?;
        }
        self.is_copy = self.finds_copy(shelf).await?;
        // The mark may have gone into a folder that has taken this one's place meanwhile.
        if let Err(error) = shelf.confirm(identity).await {
            self.proof = Proof::new();
            return Err(error);
        }
        if self.is_copy {
            self.proof.doubt();
        }
        Ok(*self.identity.insert(identity))
    }

    async fn write_mark(&mut self, shelf: &Shelf) -> io::Result<()> {
        shelf.sweep().await?;
        trial::write_and_read(shelf, &self.proof.mark(), MARK_BYTES).await?;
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
    fleet: Arc<F>,
    note: Option<Vec<u8>>,
    unproven_since: Option<Instant>,
    /// What the log and the fleet were last told: `Some(None)` is that all is well.
    reported: Option<Option<Cause>>,
}

impl<F: Fleet> Reporter<F> {
    /// Makes one check, and says how long to wait before the next.
    async fn round(&mut self, checker: &mut Checker) -> Duration {
        let (store, fleet) = (self.store.clone(), Arc::clone(&self.fleet));
        let (ailing, mark) = (checker.proof.note(false), checker.proof.mark());
        let verdict = tokio::select! {
            verdict = checker.check(&store, &*fleet) => verdict,
            () = self.until_check_is_lost(ailing, &mark) => return Duration::ZERO,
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

    /// Reports a stall. It returns if a bucket answers a new request so quickly that the check's must
    /// have been lost. A folder's check is never abandoned, or those of a stalled disk would pile up.
    async fn until_check_is_lost(&mut self, ailing: Option<Vec<u8>>, mark: &str) {
        let (store, began) = (self.store.clone(), Instant::now());
        loop {
            let stored = store.stats().stored;
            sleep(STALL).await;
            if store.stats().stored == stored {
                break;
            }
        }
        self.announce(ailing);
        self.publish(Err(Cause::Stalled.because("the store does not answer")));
        let (shelf, key) = (&store.0.shelf, format!("{mark}.second-trial"));
        let mut pause = LOOK_EVERY;
        loop {
            // A store that is only slow must not be loaded with trials, so a few bytes go first.
            let (asked, small) = (
                Instant::now(),
                trial::write_and_read(shelf, &key, MARK_BYTES),
            );
            let is_quick = |took: Duration| took * TRIALS_IN_A_CHECK < began.elapsed();
            if shelf.folder.is_none()
                && let Ok(Ok(())) = timeout(STALL, small).await
                && is_quick(asked.elapsed())
            {
                match timeout(STALL, trial::run(shelf, &key)).await {
                    Ok(Ok(took)) if is_quick(took) => return,
                    _ => pause *= 2,
                }
            }
            sleep(pause).await;
        }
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
