//! Keeps checking a backend's store, and says when the backend cannot take photos.
//!
//! A *look* reads the label and asks the ledger about it. Photos go only to a store that the last
//! look accepted, and each is [proved](crate::proof) afterwards.
//! A *trial* writes as much as a photo, and decides only whether the backend is
//! impaired, so photos go on while a trial is slow and after one has failed.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::health::{Cause, Trouble};
use crate::label::Accepted;
use crate::parts::Needs;
use crate::proof::Joining;
use crate::store::Inner;
use crate::threads::RUNTIME;
use crate::trial::{Garbled, Leftover, TRIAL_BYTES};
use crate::{PhotoStore, layout};

/// The time between looks, and the least time between trials.
const EVERY: Duration = Duration::from_secs(2);
/// The time between looks while the store is suspect.
const SOON: Duration = Duration::from_millis(250);
/// A store is stalled if a look or trial takes this long, and no photo is stored meanwhile.
const STALL: Duration = Duration::from_secs(4);
/// A slow store needs no trial for this long after it has taken a write.
const WRITE_SPEAKS: Duration = Duration::from_secs(15);
/// A trial is lost once it has taken this many times as long as a later look.
const LOOKS_IN_A_TRIAL: u32 = 32;
/// The time between looks at the bucket's rules.
const RULES_EVERY: Duration = Duration::from_secs(3600);
/// The time between a backend's reviews of its store.
pub const REVIEW_EVERY: Duration = Duration::from_millis(250);

/// How the store does for one backend, at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Failing,
    Slow,
    /// Nothing is known against it.
    Well,
}

/// What the backend answers to a review.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlook {
    /// While any backend is impaired, all try their stores, so that it can tell whose trouble it is.
    pub is_any_impaired: bool,
    /// This backend is sending its phones to others.
    pub is_emptying: bool,
}

struct StoreMonitor {
    store: Arc<Inner>,
    findings: Mutex<Findings>,
}

struct Findings {
    /// The last verdict of a look, which stands while the next is under way.
    look: Result<Accepted, Trouble>,
    /// When that look began, and how long it took.
    look_time: (Instant, Duration),
    trial: Result<(), Trouble>,
    /// The store has confirmed a write and given back other bytes, and no trial has passed since.
    has_garbled: bool,
    /// When the look and the trial that are under way began.
    looking: Option<Instant>,
    trying: Option<Instant>,
    is_any_impaired: bool,
}

impl PhotoStore {
    /// Checks the store in the background, and calls `review` every [`REVIEW_EVERY`] until that gives `None`.
    pub fn watch(&self, review: impl FnMut(Condition) -> Option<Outlook> + Send + 'static) {
        let unchecked = Cause::Unchecked.because("the store has not been checked yet");
        let watch = StoreMonitor {
            store: self.0.clone(),
            findings: Mutex::new(Findings {
                look: Err(unchecked.clone()),
                look_time: (Instant::now(), Duration::ZERO),
                trial: Err(unchecked),
                has_garbled: false,
                looking: None,
                trying: None,
                is_any_impaired: false,
            }),
        };
        let run = async move {
            tokio::select! {
                () = watch.keep_reviewing(review) => {}
                () = watch.keep_looking() => {}
                () = watch.keep_trying() => {}
                () = watch.store.keep_marking() => {}
                () = watch.store.keep_sweeping() => {}
                () = watch.store.keep_linking() => {}
                () = watch.store.keep_ballast() => {}
                () = watch.keep_warning() => {}
            }
        };
        // A node tells by the thread whether a panic has ended a lasting task.
        let thread = std::thread::Builder::new().name("store-watch".into());
        (thread.spawn(|| RUNTIME.block_on(Box::pin(run)))).expect("the system can start threads");
    }
}

impl StoreMonitor {
    async fn keep_reviewing(&self, mut review: impl FnMut(Condition) -> Option<Outlook>) {
        loop {
            let condition = match self.note(|_| {}) {
                Some(Cause::Unchecked) | None if self.store.writer.pace().is_slow() => {
                    Condition::Slow
                }
                Some(Cause::Unchecked) | None => Condition::Well,
                Some(_) => Condition::Failing,
            };
            let Some(outlook) = review(condition) else {
                return;
            };
            self.findings.lock().is_any_impaired = outlook.is_any_impaired;
            (self.store.health.is_emptying).store(outlook.is_emptying, Relaxed);
            // A backend that starts on the wrong store should get no phone meanwhile.
            let mut trouble = self.store.health.trouble.subscribe();
            let begins_to_fail = trouble.wait_for(|it| {
                condition != Condition::Failing && it.iter().any(|it| it.cause != Cause::Unchecked)
            });
            _ = timeout(REVIEW_EVERY, begins_to_fail).await;
        }
    }

    /// A rule may be set long after `homing check` has passed, and months before it takes effect.
    async fn keep_warning(&self) {
        loop {
            self.store.health.usable().await;
            if let Err(error) = self.store.expect_lasting_label().await {
                tracing::warn!(%error, "the photo store's label may not last");
            }
            sleep(RULES_EVERY).await;
        }
    }

    async fn keep_looking(&self) {
        let mut suspicion = self.store.health.suspicion.subscribe();
        let mut joining = Joining::default();
        loop {
            self.findings.lock().looking = Some(Instant::now());
            let (began, verdict) = self.look(&mut joining).await;
            (self.store.health.label).send_if_modified(|held| replace(held, joining.label()));
            let pause = match &verdict {
                Ok(_) => EVERY,
                Err(it) if it.cause == Cause::Unchecked => SOON,
                Err(_) => 4 * SOON,
            };
            self.note(|findings| {
                if verdict.is_ok() && findings.look != verdict {
                    // The store may have changed while it was away.
                    findings.trial = Err(Cause::Unchecked.because("the store is being tried"));
                }
                (findings.look, findings.looking) = (verdict, None);
                findings.look_time = (began, began.elapsed());
            });
            sleep(SOON).await;
            _ = timeout(pause - SOON, suspicion.changed()).await;
        }
    }

    async fn look(&self, joining: &mut Joining) -> (Instant, Result<Accepted, Trouble>) {
        let (store, mut patience) = (&*self.store, STALL);
        loop {
            let (began, verdict) = store
                .with_company(STALL, || store.look_at(Needs::FirstPart))
                .await;
            // A request may have been lost. Joining goes on from where it was.
            if let Ok(verdict) = timeout(patience, joining.admit(store, verdict)).await {
                return (began, verdict);
            }
            patience *= 4;
        }
    }

    async fn keep_trying(&self) {
        let mut suspicion = self.store.health.suspicion.subscribe();
        let mut accepted = self.store.health.accepted.subscribe();
        let mut patience = STALL;
        loop {
            let Some(store) = self.due_trial(&mut suspicion) else {
                _ = timeout(SOON, accepted.changed()).await;
                continue;
            };
            let Some(outcome) = self.try_unless_lost(store, patience).await else {
                patience *= 4;
                continue;
            };
            patience = STALL;
            self.note(|findings| {
                match outcome.as_ref().map_err(io::Error::get_ref) {
                    Ok(()) => findings.has_garbled = false,
                    Err(Some(error)) if error.is::<Garbled>() => findings.has_garbled = true,
                    Err(_) => {}
                }
                (findings.trial, findings.trying) = (outcome.map_err(Trouble::from), None);
            });
            _ = timeout(EVERY, accepted.changed()).await;
        }
    }

    fn due_trial(&self, suspicion: &mut watch::Receiver<()>) -> Option<Accepted> {
        let (mut findings, pace) = (self.findings.lock(), self.store.writer.pace());
        let store = findings.look.clone().ok()?;
        // A trial would only add to the load of a slow store.
        let is_spared = pace.is_slow() && pace.has_written_within(WRITE_SPEAKS);
        let is_wanted = suspicion.borrow_and_update().has_changed()
            || ((findings.is_any_impaired || pace.is_slow())
                && !pace.has_written_within(EVERY / 2));
        let is_due =
            findings.trial.is_err() || findings.trying.is_some() || (is_wanted && !is_spared);
        is_due.then(|| {
            findings.trying.get_or_insert_with(Instant::now);
            store
        })
    }

    /// Work in a folder is never abandoned, or that of a stalled disk would pile up.
    async fn try_unless_lost(&self, store: Accepted, patience: Duration) -> Option<io::Result<()>> {
        let (began, shelf) = (Instant::now(), &self.store.shelf);
        let mut trial = pin!(async {
            let object = Leftover(shelf.clone(), layout::trial_key());
            let began = self.store.try_a_photo(&object.1, &store).await?;
            self.store.writer.count_trial(began, TRIAL_BYTES as u64);
            Ok(())
        });
        loop {
            if let Ok(outcome) = timeout(SOON, &mut trial).await {
                return Some(outcome);
            }
            let (looked, look_took) = self.findings.lock().look_time;
            let is_lost = looked > began
                && began.elapsed() >= patience.max(look_took * LOOKS_IN_A_TRIAL)
                && shelf.folder().is_none();
            if is_lost {
                return None;
            }
        }
    }

    /// Changes the findings, tells the uploads and the log what follows, and gives the cause of any trouble.
    fn note(&self, change: impl FnOnce(&mut Findings)) -> Option<Cause> {
        let (mut findings, health) = (self.findings.lock(), &self.store.health);
        change(&mut findings);
        let is_waiting = |since: Option<Instant>| since.is_some_and(|it| it.elapsed() >= STALL);
        let is_stalled = (is_waiting(findings.looking) || is_waiting(findings.trying))
            && !self.store.writer.pace().has_written_within(STALL);
        let found = findings.look.as_ref().and(findings.trial.as_ref()).err();
        let trouble = match found.filter(|it| it.cause != Cause::Unchecked) {
            None if is_stalled => Some(Cause::Stalled.because("the store does not answer")),
            _ => found.cloned(),
        };
        health.is_a_parts_trouble.store(trouble.is_none(), Relaxed);
        let trouble = trouble.or_else(|| self.store.parts.trouble());
        let accepted = findings.look.clone().ok().filter(|_| !findings.has_garbled);
        health
            .accepted
            .send_if_modified(|held| replace(held, accepted));
        // A service's own words differ each time, but each mismatch has its own remedy.
        let gist = |trouble: &Option<Trouble>| {
            let detail = |it: &Trouble| (it.cause == Cause::Wrong).then(|| it.detail.clone());
            trouble.as_ref().map(|it| (it.cause, detail(it)))
        };
        if gist(&trouble) != gist(&health.trouble.borrow()) {
            let store = &self.store.location;
            match &trouble {
                None => tracing::info!(%store, "the photo store is ready"),
                Some(error) if error.cause == Cause::Unchecked => {}
                Some(error) => {
                    let cause = error.cause.name();
                    tracing::error!(%store, cause, %error, "the photo store cannot be used");
                }
            }
        }
        let cause = trouble.as_ref().map(|it| it.cause);
        health
            .trouble
            .send_if_modified(|held| replace(held, trouble));
        cause
    }
}

fn replace<T: PartialEq>(held: &mut T, value: T) -> bool {
    std::mem::replace(held, value) != *held
}
