//! One photo for each delivery, on a service that cannot refuse to overwrite.
//!
//! All that is asked of the service is that a confirmed write shows in every later read and list.
//! A writer stores its photo as a *claim*, under a key that nobody else uses, and then lists the
//! delivery's claims. If every claim that stands is for the same bytes, it copies its claim to the
//! photo's key. Otherwise it marks its claim *void*, and tries again later.
//!
//! Of two writers with different photos, the one whose claim was confirmed last sees the other's.
//! A claim is voided only by a writer that will never copy it. So only one photo is ever copied,
//! however long a writer pauses and wherever it dies. No clock takes part in that.
//!
//! A claim holds the photo, so the next writer can finish the work of one that died. Only the
//! claims of two different photos, both left by dead writers, hold a delivery up.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use bytes::Bytes;
use object_store::PutPayload;
use tokio::time::sleep;

use crate::{StoreError, layout};

const VOID: &str = ".void";
const ROUNDS: u64 = 10;
/// Until this round, the writer of another photo's claim is taken to be alive and about to finish.
const PATIENT_ROUNDS: u64 = 4;

/// The calls that claims are made of. A write that fails may still take effect, at any later time.
///
/// A `put` that fails may also erase what its key held, as Garage 2's does. So a photo's key is only
/// ever written by `copy`, and a claim's by one request.
pub(crate) trait Storage: Clone + Send + Sync + 'static {
    fn put(&self, key: &str, bytes: PutPayload) -> impl Future<Output = io::Result<()>> + Send;
    /// Like `put`, but the request is never repeated.
    fn put_once(&self, key: &str, bytes: PutPayload)
    -> impl Future<Output = io::Result<()>> + Send;
    fn copy(&self, from: &str, to: &str) -> impl Future<Output = io::Result<()>> + Send;
    fn get(&self, key: &str) -> impl Future<Output = io::Result<Option<Bytes>>> + Send;
    fn delete(&self, key: &str) -> impl Future<Output = io::Result<()>> + Send;
    /// The last parts of the keys under `parent`.
    fn names(&self, parent: &str) -> impl Future<Output = io::Result<Vec<String>>> + Send;
}

/// Stores `photo` at `key`, unless the delivery has another. Its claims go under `claims`.
pub(crate) async fn put(
    storage: &impl Storage,
    key: &str,
    claims: &str,
    photo: PutPayload,
) -> Result<(), StoreError> {
    let delivery = Delivery {
        storage,
        key,
        claims,
    };
    let digest = layout::digest(&photo);
    for round in 0..ROUNDS {
        if round > 0 {
            sleep(Duration::from_millis(fastrand::u64(..100 * round))).await;
        }
        let standing = delivery.standing().await?;
        if !standing.is_empty()
            && let Some(stored) = storage.get(key).await?
        {
            return delivery.repeat(&stored, &digest, photo).await;
        }
        let mut rivals = standing.iter().filter(|(rival, _)| **rival != digest);
        match (rivals.next(), standing.len()) {
            (None, _) => match delivery.claim(&digest, photo.clone()).await? {
                Claim::Copied => return Ok(()),
                Claim::Late(stored) => return delivery.repeat(&stored, &digest, photo).await,
                Claim::Contested => {}
            },
            (Some((rival, claim)), 1) if round >= PATIENT_ROUNDS => {
                if let Some(theirs) = storage.get(claim).await? {
                    delivery.claim(rival, theirs.into()).await?;
                }
            }
            _ => {}
        }
    }
    Err(io::Error::other(format!("different photos are contending under {claims}")).into())
}

/// Gives `Conflict` unless the two hold the same bytes.
pub(crate) fn compare(stored: &[u8], photo: &PutPayload) -> Result<(), StoreError> {
    let mut pieces = photo.iter();
    match pieces.try_fold(stored, |rest, piece| rest.strip_prefix(&piece[..])) {
        Some([]) => Ok(()),
        _ => Err(StoreError::Conflict),
    }
}

struct Delivery<'a, S> {
    storage: &'a S,
    key: &'a str,
    claims: &'a str,
}

enum Claim {
    Copied,
    /// The delivery has this photo already.
    Late(Bytes),
    Contested,
}

impl<S: Storage> Delivery<'_, S> {
    /// The digest of each photo that has a claim standing, with the key of one such claim.
    async fn standing(&self) -> io::Result<BTreeMap<String, String>> {
        let names = self.storage.names(self.claims).await?;
        let voided = BTreeSet::from_iter(names.iter().filter_map(|name| name.strip_suffix(VOID)));
        let stands = |name: &&String| !name.ends_with(VOID) && !voided.contains(name.as_str());
        let describe = |name: &String| {
            let (digest, _) = name.split_once('.')?;
            Some((digest.into(), format!("{}/{name}", self.claims)))
        };
        Ok(names.iter().filter(stands).filter_map(describe).collect())
    }

    fn fresh_claim(&self, digest: &str) -> String {
        format!("{}/{digest}.{}", self.claims, layout::fresh_name())
    }

    async fn claim(&self, digest: &str, photo: PutPayload) -> io::Result<Claim> {
        let claim = self.fresh_claim(digest);
        let obstacle = async {
            self.storage.put_once(&claim, photo).await?;
            if self.standing().await?.keys().any(|other| other != digest) {
                return Ok(Some(Claim::Contested));
            }
            // Reading the photo after the list lets an operator delete the claims of stored photos.
            Ok(self.storage.get(self.key).await?.map(Claim::Late))
        };
        let (storage, key) = (self.storage.clone(), self.key.to_owned());
        if let Some(obstacle) = obstacle.await.transpose() {
            tokio::spawn(insist(storage, Ending::Void(claim + VOID)));
            return obstacle;
        }
        let copied = storage.copy(&claim, &key).await;
        if copied.is_err() {
            tokio::spawn(insist(storage, Ending::Copy(claim, key)));
        }
        copied.map(|()| Claim::Copied)
    }

    /// A photo can be read before the service has all its copies, if its writer died meanwhile.
    /// Writing the same bytes again is the only way to have the service confirm them.
    async fn repeat(
        &self,
        stored: &[u8],
        digest: &str,
        photo: PutPayload,
    ) -> Result<(), StoreError> {
        compare(stored, &photo)?;
        // The claim stays, since a try at the copy that timed out may still be reading it.
        let claim = self.fresh_claim(digest);
        self.storage.put_once(&claim, photo).await?;
        Ok(self.storage.copy(&claim, self.key).await?)
    }
}

/// The last write of a claim.
enum Ending {
    Void(String),
    Copy(String, String),
}

/// Keeps trying through an outage of an hour, since a claim that is left may hold up another photo.
async fn insist(storage: impl Storage, ending: Ending) {
    for _ in 0..1800 {
        let outcome = match &ending {
            Ending::Void(key) => storage.put(key, PutPayload::new()).await,
            Ending::Copy(from, to) => storage.copy(from, to).await,
        };
        if outcome.is_ok() {
            return;
        }
        sleep(Duration::from_secs(2)).await;
    }
}

#[cfg(test)]
mod tests;
