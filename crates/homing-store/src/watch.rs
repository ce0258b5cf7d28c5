//! Keeps checking a backend's store, and tells the fleet when the backend cannot take photos.

pub(crate) mod answers;
mod keeper;
mod stall;
mod tester;
mod trials;

use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::{sleep, timeout};

use crate::PhotoStore;
use crate::client::PROGRESS;
use crate::folder::Lineage;
use crate::health::{Cause, Trouble};
use crate::pace::Condition;
use crate::proof::{Doubt, Peers, Proof, Site};
use crate::repeats::Repeats;
use crate::shelf::Identity;
use crate::store::Inner;
use crate::threads::{RUNTIME, blocking};
use crate::trail::memory::{HEARD_FILE, NOTE_FILE};
use crate::trail::step::Step;
use answers::Answers;
use keeper::Passed;
use stall::{STALL, Sign};
use tester::Tester;
use trials::Trials;

/// How often the notes of other backends are looked at. That costs no request in a settled fleet.
const ROUND: Duration = Duration::from_millis(200);
/// A start waits for several rounds in a row, so a small fleet's are only this long for each backend.
const EAGER_ROUND: Duration = Duration::from_millis(10);
/// How often the store is read, and the least time between two trial writes.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The longest time between two looks.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// A backend takes new phones for this long while it waits for a witness.
const GRACE: Duration = Duration::from_secs(3);
/// A prompt write speaks for the store for this long, which is enough for the next trial to end.
const PROMPT_LASTS: Duration = Duration::from_secs(8);
/// The time between calls of [`Fleet::review`].
pub const REVIEW_EVERY: Duration = Duration::from_millis(250);

/// The backend, as its store sees it. `homing_courier::PhotoStore::watch` implements it for a server.
pub trait Fleet: Send + Sync + 'static {
    /// Sets what this backend's heartbeats tell the others.
    fn set_note(&self, note: &[u8]);
    /// `None` means that the fleet has not answered lately.
    fn peers(&self) -> Option<Peers>;
    /// An impaired backend gets no new phones while others are ready.
    fn set_impaired(&self, impaired: bool);
    /// While any backend is impaired, all try their stores, so that it can tell whose trouble it is.
    fn is_any_impaired(&self) -> bool;
    /// Takes how the store does now, and says whether the backend is sending its phones away.
    fn review(&self, condition: Condition) -> bool;
    /// Gives the balancers this backend's note, and brings [`peers`](Self::peers) up to date.
    /// It does not wait long for balancers that do not answer.
    fn exchange_notes(&self) -> impl Future<Output = ()> + Send {
        async {}
    }
    /// Waits until the balancers would still know `note`, or a later one, if they were all killed.
    /// It gives `false` if their disks have taken too long.
    fn keep_note(&self, _note: &[u8]) -> impl Future<Output = bool> + Send {
        async { true }
    }
    /// The watch ends when this is true.
    fn is_gone(&self) -> bool;
}

impl PhotoStore {
    /// The files in its state directory that a backend has once it has used a store, or heard of one.
    pub const MEMORY_FILES: [&str; 2] = [NOTE_FILE, HEARD_FILE];

    /// Checks the store, proves that it is the fleet's, and goes on doing both in the background.
    /// With a `state_dir`, the backend remembers its store across restarts.
    pub fn watch(&self, fleet: impl Fleet, state_dir: Option<PathBuf>) {
        let (fleet, trials) = (Arc::new(fleet), Arc::new(Trials::default()));
        let mut reporter = Reporter {
            store: self.clone(),
            fleet: Arc::clone(&fleet),
            trials: Arc::clone(&trials),
            note: Vec::new(),
            unproven_since: None,
            reported: None,
        };
        reporter.announce(Proof::first_note());
        RUNTIME.spawn(trials.keep_trying(self.clone(), Arc::clone(&fleet)));
        RUNTIME.spawn(self.clone().keep_reviewing(fleet));
        RUNTIME.spawn(async move {
            let Some(proof) = reporter.recall(state_dir).await else {
                return;
            };
            let mut checker = Checker {
                proof,
                tester: Tester::new(),
                identity: None,
                lineage: Lineage::Copy,
                next_look: None,
                is_shunned: false,
                answers: Answers::new(),
                keeper: keeper::start(Arc::clone(&reporter.fleet)),
                repeats: Repeats::new(),
            };
            while !reporter.fleet.is_gone() {
                let pause = reporter.round(&mut checker).await;
                _ = timeout(pause, checker.answers.until_due(&reporter.store.0.trail)).await;
            }
            reporter.store.0.trail.close();
            reporter
                .store
                .0
                .trail
                .hand_over_written(&mut Default::default());
        });
    }

    async fn keep_reviewing(self, fleet: Arc<impl Fleet>) {
        let health = &self.0.health;
        while !fleet.is_gone() {
            let stored = health.stored.load(Relaxed);
            sleep(REVIEW_EVERY).await;
            let keeps_up = health.pace.lock().has_kept_up_within(PROMPT_LASTS);
            let has_stored = health.stored.load(Relaxed) != stored;
            let is_emptying = fleet.review(match self.trouble().map(|it| it.cause) {
                Some(Cause::Stalled) if has_stored => Condition::Uncertain,
                Some(_) => Condition::Failing,
                None if keeps_up => Condition::Prompt,
                None => Condition::Uncertain,
            });
            health.is_emptying.store(is_emptying, Relaxed);
        }
    }
}

struct Checker {
    proof: Proof,
    tester: Tester,
    identity: Option<Identity>,
    lineage: Lineage,
    next_look: Option<Instant>,
    /// Nothing may be written there.
    is_shunned: bool,
    answers: Answers,
    keeper: UnboundedSender<Passed>,
    repeats: Repeats,
}

impl Checker {
    async fn check(&mut self, store: &Inner, fleet: &impl Fleet) -> Result<Identity, Trouble> {
        let backends = fleet.peers().map_or(0, |it| it.noted) + 1;
        let errand =
            (self.answers.begin_round(&store.trail, backends)).or(self.proof.errand_of_its_own());
        if errand.is_some() {
            fleet.exchange_notes().await;
        }
        self.proof.set_errand(errand);
        let verdict = self.prove(store, fleet).await;
        store.trail.require(self.proof.latest_steps());
        if let Some(batch) = self.answers.end_round(verdict.as_ref().err()) {
            let (note, steps) = (
                self.proof.note(&store.trail, true),
                self.proof.latest_steps(),
            );
            _ = self.keeper.send(Passed { batch, note, steps });
        }
        let readable = match verdict.as_ref().map_err(|trouble| trouble.cause) {
            Err(Cause::Full | Cause::Failed) => self.may_read(store, fleet).await.ok().flatten(),
            _ => None,
        };
        *store.health.readable.lock() = readable;
        verdict
    }

    async fn may_read(&mut self, store: &Inner, fleet: &impl Fleet) -> io::Result<Option<Step>> {
        let site = self.site(store, store.shelf.identify().await?);
        self.proof.may_read(site, fleet.peers().as_ref()).await
    }

    fn site<'a>(&self, Inner { shelf, trail, .. }: &'a Inner, identity: Identity) -> Site<'a> {
        Site {
            shelf,
            trail,
            identity,
            lineage: self.lineage,
        }
    }

    async fn prove(&mut self, store: &Inner, fleet: &impl Fleet) -> Result<Identity, Trouble> {
        let is_due = self.next_look.is_none_or(|at| at <= Instant::now())
            || self.proof.is_broken(&store.trail);
        let began = Instant::now();
        self.proof.hear(fleet.peers().as_ref(), began).await;
        let identity = match self.identity {
            Some(identity) if !is_due => identity,
            _ => {
                self.next_look = None;
                self.repeats.clone().allow(self.look(store)).await?
            }
        };
        let (site, peers) = (self.site(store, identity), fleet.peers());
        self.proof.settle_inheritance(site).await?;
        let shunned = self.proof.shuns(site, peers.as_ref(), began).await?;
        self.is_shunned = shunned.is_some();
        if let Some(doubt) = shunned {
            (self.next_look, self.tester.passed) = (None, None);
            return Err(Cause::Unproven.because(doubt));
        }
        if self.tester.passed.is_none() {
            store.shelf.sweep().await?;
        }
        // Neither rests on the other, and no photo is written until both have passed.
        let (tested, verdict) = tokio::join!(
            self.tester.test_if_due(&store.shelf, identity),
            (self.repeats).allow((self.proof).advance(
                site,
                peers.as_ref(),
                is_due,
                Instant::now()
            )),
        );
        let verdict = tested.and(verdict)?;
        if is_due {
            // On a slow store, looks would leave no time for the rounds that proofs and answers wait for.
            self.next_look =
                Some(Instant::now() + began.elapsed().clamp(LOOK_EVERY, LONGEST_PAUSE));
        }
        if matches!(verdict, Err(Doubt::Unwitnessed)) && self.proof.has_found_the_latest_step() {
            store.health.has_seemed_right.store(true, Relaxed);
        }
        let unproven = |doubt: Doubt| Cause::Unproven.because(doubt);
        verdict.map(|()| identity).map_err(unproven)
    }

    async fn look(&mut self, Inner { shelf, trail, .. }: &Inner) -> io::Result<Identity> {
        let mut identity = shelf.identify().await?;
        if self.identity != Some(identity) {
            trail.close();
            (self.identity, self.tester.passed, self.lineage) = (None, None, Lineage::Copy);
            if let Some(folder) = shelf.folder.clone() {
                identity = blocking(move || {
                    folder.settle_birth();
                    folder.identity()
                })
                .await?;
            }
        }
        if self.lineage != Lineage::Original || !trail.is_open() {
            self.lineage = shelf.lineage().await?;
        }
        Ok(*self.identity.insert(identity))
    }

    /// The store may have been changed or replaced while it was away.
    fn start_over(&mut self) {
        (self.next_look, self.tester.passed) = (None, None);
        self.proof.interrupt();
    }
}

struct Reporter<F> {
    store: PhotoStore,
    fleet: Arc<F>,
    trials: Arc<Trials>,
    note: Vec<u8>,
    unproven_since: Option<Instant>,
    /// What the log and the fleet were last told: `Some(None)` is that all is well.
    reported: Option<Option<Trouble>>,
}

impl<F: Fleet> Reporter<F> {
    /// A backend that cannot read what it remembers waits until it can, and holds no other up.
    async fn recall(&mut self, state_dir: Option<PathBuf>) -> Option<Proof> {
        let aside = Proof::note_without_memory();
        while !self.fleet.is_gone() {
            let store = self.store.clone();
            let Inner { shelf, trail, .. } = &*store.0;
            let mut load = pin!(Proof::load(state_dir.as_deref(), shelf, trail));
            let loaded = match timeout(STALL, &mut load).await {
                Ok(loaded) => loaded,
                Err(_) => {
                    self.announce(aside.clone());
                    self.publish(Err(
                        Cause::Stalled.because("the state directory does not answer")
                    ));
                    load.await
                }
            };
            match loaded {
                Ok(proof) => {
                    self.announce(proof.note(trail, true));
                    return Some(proof);
                }
                Err(error) => {
                    self.announce(aside.clone());
                    self.publish(Err(error.into()));
                }
            }
            sleep(LOOK_EVERY).await;
        }
        None
    }

    /// Makes one check, and says how long to wait before the next.
    async fn round(&mut self, checker: &mut Checker) -> Duration {
        let (store, fleet) = (self.store.clone(), Arc::clone(&self.fleet));
        let ailing = checker.proof.note(&store.0.trail, false);
        let key = format!("{}/second-trial", checker.tester.directory);
        let progress = Arc::new(Notify::new());
        let verdict = tokio::select! {
            verdict = PROGRESS.scope(progress.clone(), checker.check(&store.0, &*fleet)) => Some(verdict),
            () = self.until_check_is_lost(ailing, &key, &progress) => None,
        };
        let Some(verdict) = verdict else {
            checker.start_over();
            return Duration::ZERO;
        };
        let works = !matches!(&verdict, Err(trouble) if trouble.cause != Cause::Unproven);
        let standing = self.note.first().copied();
        self.announce(checker.proof.note(&store.0.trail, works));
        if verdict.is_ok() && self.note.first() != standing.as_ref() {
            // A backend that starts once this one's store is ready must not hear that none is proven.
            fleet.exchange_notes().await;
        }
        let failure = verdict.as_ref().err().filter(|_| !works);
        match checker.is_shunned {
            true => self.trials.pause(),
            false => self.trials.follow(failure),
        }
        let was_unproven = self.unproven_since.is_some();
        self.publish(verdict);
        if works {
            return match self.unproven_since {
                // Those that waited with this one now wait for its witness.
                None if was_unproven => Duration::ZERO,
                Some(since) if since.elapsed() < GRACE => {
                    let backends = fleet.peers().map_or(0, |it| it.noted).clamp(4, 1000);
                    ROUND.min(EAGER_ROUND * backends as u32)
                }
                _ => ROUND,
            };
        }
        checker.start_over();
        LOOK_EVERY
    }

    /// Reports a stall, and returns if the check's request must have been lost.
    async fn until_check_is_lost(&mut self, ailing: Vec<u8>, key: &str, progress: &Notify) {
        let (store, began) = (self.store.clone(), Instant::now());
        let (shelf, mut sign) = (&store.0.shelf, Sign::Answer);
        while sign != Sign::None {
            // Photos that are written show that the store has not stalled, but they wait for this check.
            sign = tokio::select! {
                sign = stall::next_sign(&store, progress) => sign,
                () = stall::until_request_is_lost(shelf, key, began), if sign == Sign::Photos => return,
            };
        }
        self.announce(ailing);
        self.trials.pause();
        self.publish(Err(stall::trouble()));
        stall::until_request_is_lost(shelf, key, began).await
    }

    fn announce(&mut self, note: Vec<u8>) {
        if note != self.note {
            self.fleet.set_note(&note);
            self.note = note;
        }
    }

    fn publish(&mut self, verdict: Result<Identity, Trouble>) {
        let health = &self.store.0.health;
        let proven = verdict.as_ref().ok().filter(|_| !self.trials.has_garbled());
        change(&health.proven, proven.copied());
        let verdict = verdict.and_then(|_| self.trials.outcome());
        let cause = verdict.as_ref().err().map(|trouble| trouble.cause);
        self.unproven_since = (cause == Some(Cause::Unproven))
            .then(|| self.unproven_since.unwrap_or_else(Instant::now));
        let in_grace = self.unproven_since.is_some_and(|at| at.elapsed() < GRACE);
        // A service's own words differ each time, but each reason for doubt has its own remedy.
        let news = verdict.as_ref().err().map(|trouble| match trouble.cause {
            Cause::Unproven => trouble.clone(),
            cause => cause.because(""),
        });
        if !in_grace && self.reported.replace(news.clone()) != Some(news) {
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
        change(&health.trouble, verdict.err());
    }
}

fn change<T: PartialEq>(sender: &tokio::sync::watch::Sender<T>, value: T) {
    sender.send_if_modified(|held| std::mem::replace(held, value) != *held);
}
