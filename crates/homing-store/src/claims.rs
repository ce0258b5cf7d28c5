//! One photo for each delivery in a bucket, whether or not its service refuses to overwrite.
//!
//! All that is asked of the service is that a confirmed write shows in every later read and list.
//! Writers choose the photo by numbered ballots, as in Disk Paxos, and each step is a write to a key
//! that nobody else uses, and then a list:
//!
//! 1. A writer opens a *ballot*, and looks for the *vote* with the highest ballot.
//! 2. It takes that vote's photo, or its own if there was no vote. Unless a confirmed *claim* holds
//!    the photo's bytes already, it stores one.
//! 3. It votes for that photo in its own ballot.
//! 4. If it has seen no higher ballot, the photo is chosen, and it copies the claim to the photo's key.
//!
//! A higher ballot that the writer did not see was opened after its vote was confirmed, so it finds
//! that vote and carries the same photo on. Only one photo is ever copied, however long a writer
//! pauses, and a later writer finishes the work of any that died. No clock takes part in that.
//!
//! Ballots and votes are empty, and a claim serves every later ballot. So a writer that is outbid,
//! or that tries again after a failure, needs no more room and sends no more claims.
//!
//! Another store, such as a half-made copy, can take the address between any two requests. What a
//! writer reads there says nothing of the delivery, and a vote or photo that it left there would
//! displace the true one. So it has the store [confirmed](Confirm) after it opens a ballot, and its vote
//! is a copy of that ballot, which no other store has. It has the store confirmed again after its last
//! read. The photo is then the delivery's only one, and does no harm wherever it lands.
//!
//! A single request can also stray to another store between two that reach the proven one. So a list counts
//! only if it shows what the writer has just written, and a vote only if its claim is listed with it.
//! A read that finds no photo names no store. So before a copy that could overwrite, the writer copies its
//! ballot to a *bookend*, whose key follows the photo's, and one list must show the bookend and no photo.
//!
//! In a store that is labelled for create-if-absent, release 0.2 makes no claims. So the chosen photo
//! is put in place on that condition, which only that release depends on, and the claims are then deleted.

mod names;

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use object_store::PutPayload;
use tokio::time::{Instant, sleep, timeout};

use crate::layout;
use crate::listing::renewals::Written;
use crate::shelf::Confirm;
use crate::{Races, StoreError};
pub(crate) use names::longest_name;
use names::{Ballot, Claim, Digest, Listing, VOID};

const ROUNDS: u32 = 10;
const LEAST_PACE: Duration = Duration::from_millis(100);
const MOST_PACE: Duration = Duration::from_secs(2);
/// An opening, a vote and a list after each.
const REQUESTS_IN_A_BALLOT: u32 = 4;
/// MinIO hangs up after it refuses a write, so the next one on that connection fails at once.
const HANG_UPS: u32 = 4;
const AT_ONCE: Duration = Duration::from_secs(1);
/// An answer waits this long for claims to be deleted, since they take room, and a tool may exit.
const CLEARING: Duration = Duration::from_secs(2);

/// The calls that claims are made of. A write that fails may still take effect, at any later time.
///
/// A `put` that fails may also erase what its key held, as Garage 2's does. So a photo's key is only
/// ever written by `copy`, and a ballot's, a vote's or a claim's by one request.
pub(crate) trait Storage: Clone + Send + Sync + 'static {
    fn put(&self, key: &str, bytes: PutPayload) -> impl Future<Output = io::Result<()>> + Send;
    /// Like `put`, but the request is never repeated.
    fn put_once(&self, key: &str, bytes: PutPayload)
    -> impl Future<Output = io::Result<()>> + Send;
    fn copy(&self, from: &str, to: &str) -> impl Future<Output = io::Result<()>> + Send;
    /// Like `copy`, but the request is never repeated.
    fn copy_once(&self, from: &str, to: &str) -> impl Future<Output = io::Result<()>> + Send;
    /// Reads `from` and puts it once at `to`, unless it is absent. Unlike a copy, it is safe with
    /// a source whose write may yet be undone.
    fn relay(&self, from: &str, to: &str) -> impl Future<Output = io::Result<bool>> + Send;
    /// Puts the photo of `claim` at `key` unless that exists, and says whether it did.
    /// The claim is read only if its `bytes` are not given.
    fn create_from(
        &self,
        claim: &str,
        bytes: Option<PutPayload>,
        key: &str,
    ) -> impl Future<Output = io::Result<bool>> + Send;
    fn get(&self, key: &str) -> impl Future<Output = io::Result<Option<Bytes>>> + Send;
    /// Whether the object has these bytes, if there is one. It is never held in memory.
    fn holds(
        &self,
        key: &str,
        bytes: &PutPayload,
    ) -> impl Future<Output = io::Result<Option<bool>>> + Send;
    fn delete(&self, key: &str) -> impl Future<Output = io::Result<()>> + Send;
    /// The last parts of the keys under `parent`.
    fn names(&self, parent: &str) -> impl Future<Output = io::Result<Vec<String>>> + Send;
    /// Whether a list shows the photo at `key`. It gives `None` if it shows neither that nor `bookend`.
    fn lists_beside(
        &self,
        key: &str,
        bookend: &str,
    ) -> impl Future<Output = io::Result<Option<bool>>> + Send;
}

/// Stores `photo` at `key`, unless the delivery has another. Its claims go under `claims`.
pub(crate) async fn put(
    storage: &impl Storage,
    races: Races,
    key: &str,
    claims: &str,
    photo: PutPayload,
    confirm: Confirm<'_>,
) -> Result<Written, StoreError> {
    if races == Races::Claims {
        contend(storage, races, key, claims, photo, confirm).await?;
        return Ok(Written::Now);
    }
    let held = storage.holds(key, &photo).await?;
    let written = held.map_or(Written::Now, |_| Written::Earlier);
    let is_same = match held {
        Some(is_same) => is_same,
        None => match contend(storage, races, key, claims, photo.clone(), confirm).await {
            Ok(()) => true,
            // A writer without claims may have won, and a service may refuse a repeat by hanging up.
            Err(failure) => match (storage.holds(key, &photo).await?, failure) {
                (Some(is_same), _) => is_same,
                (None, StoreError::Io(error)) => return Err(error.into()),
                (None, _) => return Err(io::Error::other("a stored photo has gone").into()),
            },
        },
    };
    let clearing = tokio::spawn(clear(storage.clone(), claims.to_owned()));
    _ = timeout(CLEARING, clearing).await;
    is_same.then_some(written).ok_or(StoreError::Conflict)
}

/// Only for a delivery that has its photo. What a failure leaves goes at the next repeat.
async fn clear(storage: impl Storage, claims: String) -> io::Result<()> {
    let names = storage.names(&claims).await?;
    let keys = Vec::from_iter(names.iter().map(|name| format!("{claims}/{name}")));
    let deletions = Vec::from_iter(keys.iter().map(|key| storage.delete(key)));
    try_join_all(deletions).await.map(drop)
}

async fn contend(
    storage: &impl Storage,
    races: Races,
    key: &str,
    claims: &str,
    photo: PutPayload,
    confirm: Confirm<'_>,
) -> Result<(), StoreError> {
    let mut writer = Writer {
        storage,
        confirm,
        races,
        key,
        claims,
        digest: Digest::of(&photo),
        photo,
        seen: Listing::default(),
        own_claim: None,
        pace: LEAST_PACE,
        hang_ups: 0,
    };
    for round in 0..ROUNDS {
        if round > 0 {
            sleep((writer.pace * round).mul_f64(fastrand::f64())).await;
        }
        if writer.try_ballot().await? {
            return Ok(());
        }
    }
    let remedy = match writer.seen.choice() {
        Ok(_) => "the next try can settle it",
        Err(_) => "if that lasts once no backend runs release 0.2.0, delete those claims",
    };
    Err(io::Error::other(format!(
        "different photos are contending under {claims}: {remedy}"
    ))
    .into())
}

struct Writer<'a, 'c, S> {
    storage: &'a S,
    confirm: Confirm<'c>,
    races: Races,
    key: &'a str,
    claims: &'a str,
    photo: PutPayload,
    digest: Digest,
    /// The latest list of the delivery's ballots, votes and claims.
    seen: Listing,
    /// The name of a claim of its own photo that this writer has stored.
    own_claim: Option<String>,
    /// About how long a rival needs to finish a ballot.
    pace: Duration,
    hang_ups: u32,
}

impl<S: Storage> Writer<'_, '_, S> {
    /// Says whether the photo is stored. If not, another ballot is needed.
    async fn try_ballot(&mut self) -> Result<bool, StoreError> {
        let ballot = self.seen.next_ballot();
        let opening = self.place(ballot);
        let (storage, confirm) = (self.storage, self.confirm);
        if !(self.write(storage.put_once(&opening, PutPayload::new()))).await? {
            return Ok(false);
        }
        let (confirmed, looked) = tokio::join!(confirm(), self.look(ballot.to_string()));
        confirmed.and(looked)?;
        // It went to another store, or was deleted because the delivery has its photo.
        let lost_claim = self.own_claim.take_if(|claim| !self.seen.shows(claim));
        if (self.seen.has_photos() || lost_claim.is_some()) && self.is_stored().await? {
            return self.repeat().await;
        }
        let digest = match self.seen.choice() {
            Ok(choice) if !self.seen.outbids(ballot) => choice.unwrap_or(self.digest),
            _ => return Ok(false),
        };
        let Some(claim) = self.claim(digest, ballot).await? else {
            return Ok(false);
        };
        let vote = self.place(digest.voted_in(ballot));
        if !self.write(storage.copy_once(&opening, &vote)).await? {
            return Ok(false);
        }
        self.look(digest.voted_in(ballot)).await?;
        if !self.seen.allows(ballot, digest) || !self.seen.shows(&claim) {
            // A vote that stays only makes the next writer carry its photo on.
            _ = self.storage.put(&(vote + VOID), PutPayload::new()).await;
            return Ok(false);
        }
        // Reading the photo after the list lets anyone delete the claims of stored photos.
        if self.is_stored().await? {
            return self.repeat().await;
        }
        if self.races == Races::Claims && !self.is_shown_absent(ballot).await? {
            return Ok(false);
        }
        self.settle_on(&claim, digest).await?;
        (digest == self.digest)
            .then_some(true)
            .ok_or(StoreError::Conflict)
    }

    /// The name of a confirmed claim of this photo. One is stored only if none is known.
    async fn claim(&mut self, digest: Digest, ballot: Ballot) -> io::Result<Option<String>> {
        // A service that can refuse a create shows no write that it may yet undo.
        let is_atomic = self.races == Races::CreateIfAbsent;
        let is_confirmed = |claim: &&Claim| is_atomic || self.seen.confirms(claim);
        if let Some(known) = self.seen.claims_of(digest).find(is_confirmed) {
            return Ok(Some(known.name.clone()));
        }
        if digest == self.digest {
            return self.claim_own(ballot).await;
        }
        let claim = self.seen.name_claim(digest, ballot);
        for theirs in self.seen.claims_of(digest) {
            if (self
                .storage
                .relay(&self.place(&theirs.name), &self.place(&claim)))
            .await?
            {
                return Ok(Some(claim));
            }
        }
        Ok(None)
    }

    async fn claim_own(&mut self, ballot: Ballot) -> io::Result<Option<String>> {
        let claim = self.seen.name_claim(self.digest, ballot);
        let (storage, key, photo) = (self.storage, self.place(&claim), self.photo.clone());
        if self.own_claim.is_none() && self.write(storage.put_once(&key, photo)).await? {
            self.own_claim = Some(claim);
        }
        Ok(self.own_claim.clone())
    }

    /// Writes a ballot, vote, claim or bookend, and says whether it did. Its key is never written again, so
    /// a write that fails at once is made good by another ballot, as if its writer had died.
    async fn write(&mut self, request: impl Future<Output = io::Result<()>>) -> io::Result<bool> {
        let began = Instant::now();
        match request.await {
            Err(_) if self.hang_ups < HANG_UPS && began.elapsed() < AT_ONCE => {
                self.hang_ups += 1;
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        }
    }

    /// Gives `Conflict` if the delivery has another photo.
    async fn is_stored(&self) -> Result<bool, StoreError> {
        match self.storage.holds(self.key, &self.photo).await? {
            Some(false) => Err(StoreError::Conflict),
            same => Ok(same.is_some()),
        }
    }

    /// Whether the very store that has this ballot lacks the photo.
    async fn is_shown_absent(&mut self, ballot: Ballot) -> io::Result<bool> {
        let (storage, opening) = (self.storage.clone(), self.place(ballot));
        let bookend = format!("{}{}{ballot}", self.key, layout::BOOKEND);
        let is_absent = match self.write(storage.copy_once(&opening, &bookend)).await {
            Ok(true) => (storage.lists_beside(self.key, &bookend).await)
                .and_then(|is_listed| Ok(!is_listed.ok_or_else(astray)?)),
            unwritten => unwritten,
        };
        tokio::spawn(async move { storage.delete(&bookend).await });
        is_absent
    }

    /// A photo can be read before the service has all its copies, if its writer died meanwhile.
    /// Writing the same bytes again is the only way to have the service confirm them.
    async fn repeat(&mut self) -> Result<bool, StoreError> {
        if self.races == Races::CreateIfAbsent {
            return Ok(true);
        }
        // An operator may be deleting older claims. This one stays, since a try at the copy that
        // timed out may still be reading it.
        let Some(claim) = self.claim_own(self.seen.next_ballot()).await? else {
            return Ok(false);
        };
        self.settle_on(&claim, self.digest).await?;
        Ok(true)
    }

    /// Puts the photo of a claim in place.
    async fn settle_on(&self, claim: &str, digest: Digest) -> io::Result<()> {
        (self.confirm)().await?;
        let claim = &self.place(claim);
        if self.races == Races::Claims {
            return self.storage.copy(claim, self.key).await;
        }
        let own = (digest == self.digest).then(|| self.photo.clone());
        match self.storage.create_from(claim, own, self.key).await? {
            true => Ok(()),
            // S3 also refuses a write while another of the same key is unfinished.
            false => Err(io::Error::other(
                "another write of this delivery is under way",
            )),
        }
    }

    /// Lists the claims in the store that has the name which was just `written`.
    async fn look(&mut self, written: String) -> io::Result<()> {
        let began = Instant::now();
        self.seen = Listing::of(&self.storage.names(self.claims).await?);
        if !self.seen.shows(&written) {
            return Err(astray());
        }
        self.pace = (began.elapsed() * REQUESTS_IN_A_BALLOT).clamp(LEAST_PACE, MOST_PACE);
        Ok(())
    }

    fn place(&self, name: impl std::fmt::Display) -> String {
        format!("{}/{name}", self.claims)
    }
}

pub(crate) fn astray() -> io::Error {
    io::Error::other(
        "the store lacks what was just written: see that its address leads to one store",
    )
}

#[cfg(test)]
mod tests;
