//! Shares the JWT keys that backends fetch from one URL, through the ledger.
//!
//! A backend that finds a newer set there than its own fetches the keys at once, and takes the ledger's
//! set only while it cannot. So one backend's stale answer from a cache closes no other's sessions.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use homing_courier::{JwtVerifier, LedgerTime};
use homing_ledger::{Edition, Error, Ledger, ReadKeySet, RecordKeySet, Signers};
use tokio::sync::{Notify, watch};

use super::last_fetch::LastFetch;

/// A verifier, and which set it has. It outlives a reload that leaves `[courier.jwt]` as it is.
pub struct KeySet {
    pub verifier: Arc<JwtVerifier>,
    state: Mutex<State>,
    /// Another backend has fetched a newer set.
    pub outdated: Notify,
    /// A fetch has ended.
    fetched: Notify,
}

#[derive(Default)]
struct State {
    held: Option<(Arc<[u8]>, Edition)>,
    /// When the fetch of that set began, if this backend made it. It may have come before the ledger's time.
    fetched_at: Option<Instant>,
    is_failing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Record,
    Fetch,
    Adopt,
}

fn step(held: Option<Edition>, listed: Option<Edition>, is_failing: bool) -> Option<Step> {
    match (held, listed) {
        (None, None) => None,
        (Some(_), None) => Some(Step::Record),
        (Some(held), Some(listed)) if held.digest == listed.digest => None,
        (Some(held), Some(listed)) if held.fetched_us > listed.fetched_us => Some(Step::Record),
        (_, Some(_)) if is_failing => Some(Step::Adopt),
        (Some(_), Some(_)) => Some(Step::Fetch),
        // Its first fetch is under way.
        (None, Some(_)) => None,
    }
}

/// The keys of a set alone, sorted. A login service may write the same keys differently in each answer.
pub fn in_one_order(jwks: &[u8]) -> serde_json::Result<String> {
    #[derive(serde::Deserialize, serde::Serialize)]
    struct Set {
        keys: Vec<serde_json::Value>,
    }
    let mut set: Set = serde_json::from_slice(jwks)?;
    (set.keys.iter_mut()).for_each(serde_json::Value::sort_all_objects);
    set.keys.sort_by_cached_key(ToString::to_string);
    serde_json::to_string(&set)
}

impl State {
    fn edition(&self, time: &LedgerTime) -> Option<Edition> {
        let mut edition = self.held.as_ref()?.1;
        if let Some(at) = self.fetched_at {
            let age_us = at.elapsed().as_micros() as u64;
            edition.fetched_us = time.unix_us().saturating_sub(age_us);
        }
        Some(edition)
    }
}

impl KeySet {
    pub fn new(verifier: JwtVerifier) -> Self {
        Self {
            verifier: Arc::new(verifier),
            state: Mutex::default(),
            outdated: Notify::new(),
            fetched: Notify::new(),
        }
    }

    /// Puts in force the set of a fetch that began `at`. Gives how many of its keys are of use, if it is news.
    pub fn take(&self, jwks: &[u8], at: Instant) -> serde_json::Result<Option<usize>> {
        let jwks = in_one_order(jwks)?;
        let (jwks, mut state) = (jwks.as_bytes(), self.state());
        let count = self.verifier.set_keys(jwks)?;
        self.fetched.notify_one();
        let before = state.held.replace((jwks.into(), Edition::of(jwks, 0)));
        (state.fetched_at, state.is_failing) = (Some(at), false);
        Ok(before.is_none_or(|it| *it.0 != *jwks).then_some(count))
    }

    pub fn fail_fetch(&self) {
        self.state().is_failing = true;
        self.verifier.fail_fetch();
        self.fetched.notify_one();
    }

    /// Compares its set with the ledger's after each renewal and fetch, and calls `review` when it has taken that one.
    ///
    /// It first gives the ledger what this backend fetched before its start, which may never have got there.
    pub async fn share(
        &self,
        url: &str,
        mut link: LedgerLink,
        mut last: Option<LastFetch>,
        review: impl Fn(),
    ) {
        loop {
            tokio::select! {
                Ok(()) = link.signers.changed() => {}
                () = self.fetched.notified() => {}
            }
            let shared = async {
                if let Some(fetch) = &last {
                    let Some(now_us) = link.now_us() else {
                        return Ok(());
                    };
                    if let Some(set) = fetch.to_record(url, now_us) {
                        link.ledger.run(&set).await?;
                    }
                    last = None;
                }
                self.compare(url, &link, &review).await
            };
            if let Err(error) = shared.await {
                tracing::warn!(%error, "cannot share the keys of JWTs through the ledger");
            }
            // A renewal that came meanwhile may not show what that has done.
            link.signers.mark_unchanged();
        }
    }

    async fn compare(&self, url: &str, link: &LedgerLink, review: impl Fn()) -> Result<(), Error> {
        let is_read = link.now_us().is_some();
        let listed = link.signers.borrow().key_set(url);
        let (jwks, held, is_failing) = {
            let state = self.state();
            let jwks = state.held.as_ref().map(|it| it.0.clone());
            (jwks, state.edition(&link.time), state.is_failing)
        };
        match (
            step(held, listed, is_failing).filter(|_| is_read),
            jwks.zip(held),
        ) {
            (Some(Step::Record), Some((jwks, Edition { fetched_us, .. }))) => {
                let set = RecordKeySet {
                    url,
                    jwks: &jwks,
                    fetched_us,
                };
                link.ledger.run(&set).await?;
            }
            (Some(Step::Fetch), _) => self.outdated.notify_one(),
            (Some(Step::Adopt), _) => {
                let newest = link.ledger.run(&ReadKeySet(url)).await?;
                if newest.is_some_and(|(jwks, at_us)| self.adopt(&jwks, at_us, &link.time)) {
                    review();
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Says whether it has, since a fetch may have succeeded meanwhile.
    fn adopt(&self, jwks: &[u8], fetched_us: u64, time: &LedgerTime) -> bool {
        let (mut state, listed) = (self.state(), Edition::of(jwks, fetched_us));
        let is_due = step(state.edition(time), Some(listed), state.is_failing) == Some(Step::Adopt);
        let is_taken = is_due && self.verifier.set_saved_keys(jwks).is_ok();
        if is_taken {
            (state.held, state.fetched_at) = (Some((jwks.into(), listed)), None);
        }
        is_taken
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("its holders do not panic")
    }
}

/// The ledger, and what renewals bring from it.
#[derive(Clone)]
pub struct LedgerLink {
    pub ledger: Ledger,
    pub signers: watch::Receiver<Signers>,
    pub time: LedgerTime,
}

impl LedgerLink {
    /// The ledger's time, once a renewal has brought it.
    pub fn now_us(&self) -> Option<u64> {
        (self.signers.borrow().now_us > 0).then(|| self.time.unix_us())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The login service changes its set, and backends fetch, fail and lose their memory. Then it goes down.
    #[test]
    fn in_an_outage_every_backend_comes_to_the_newest_set_that_any_has_fetched() {
        for seed in 0..500 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut backends, mut ledger, mut published) = ([None::<Edition>; 4], None, 0);
            for now_us in 1..=60 {
                let held = &mut backends[random.usize(..4)];
                let fetched = Some(Edition::of(&[published], now_us));
                match (random.u8(..5), step(*held, ledger, random.bool())) {
                    (0, _) => published += 1,
                    (1, _) => *held = None,
                    (2, _) | (_, Some(Step::Fetch)) => *held = fetched,
                    (_, Some(Step::Record)) => ledger = *held,
                    (_, Some(Step::Adopt)) => *held = ledger,
                    (_, None) => {}
                }
            }
            let known = backends.into_iter().chain([ledger]).flatten();
            let newest = known.max_by_key(|it| it.fetched_us).map(|it| it.digest);
            for turn in 0..8 {
                let held = &mut backends[turn % 4];
                match step(*held, ledger, true) {
                    Some(Step::Record) => ledger = *held,
                    Some(Step::Adopt) => *held = ledger,
                    _ => {}
                }
            }
            let digests = backends.map(|it| it.map(|it| it.digest));
            assert_eq!(digests, [newest; 4], "seed {seed}");
        }
    }

    #[test]
    fn a_backend_that_can_fetch_takes_no_set_from_the_ledger() {
        let [held, listed] = [1, 2].map(|it| Some(Edition::of(&[it], it.into())));
        assert_eq!(step(held, listed, false), Some(Step::Fetch));
        assert_eq!(step(None, listed, false), None);
    }
}
