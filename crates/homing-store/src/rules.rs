//! The rules of receipts. They do no I/O and read no clock, so a simulation can run them.
//!
//! A backend writes the photo under a key that no other write has used, and then calls [`settle`].
//! It calls [`discard`] for that key unless the receipt's photo has it. After an error it gives no
//! answer, and it may call `settle` again or leave the bytes as an orphan.

use std::io;

use bytes::Bytes;
use homing_ledger::{
    Bar, Claim, Claimed, Digest, Operation, Photo, PhotoKey, ReplaceKey, SetDigest, State,
};

use crate::label::Mismatch;

/// A claim is made again only after this or another backend has changed the delivery's row.
const ROUNDS: usize = 4;

/// An operation that a simulation can keep, to deliver it late.
pub trait Request: Operation<Output: Send> + Clone + Send + Sync + 'static {}

impl<T: Operation<Output: Send> + Clone + Send + Sync + 'static> Request for T {}

/// A ledger and a store. An error means that the request may or may not have taken effect.
pub trait Services {
    fn run<T: Request>(&self, operation: &T) -> impl Future<Output = io::Result<T::Output>> + Send;
    /// Reads an object, and gives `None` if the store says that it has none.
    fn get(&self, key: &str) -> impl Future<Output = io::Result<Option<Bytes>>> + Send;
    /// The same, for only its digest.
    fn digest(&self, key: &str) -> impl Future<Output = io::Result<Option<Digest>>> + Send;
    fn delete(&self, key: &str) -> impl Future<Output = io::Result<()>> + Send;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The photo is whole in the store, unless an operator has erased it.
    Receipt(Photo),
    Conflict,
    Revoked,
    OverQuota,
    /// The bytes were taken for an orphan, so write them under another key.
    WriteAgain,
}

/// Decides the answer for a photo that the store has confirmed under `claim.key`.
pub async fn settle(services: &impl Services, claim: &Claim) -> io::Result<Answer> {
    for _ in 0..ROUNDS {
        match services.run(claim).await? {
            Claimed::New(photo) => return Ok(Answer::Receipt(photo)),
            Claimed::Repeat(photo) => {
                // The phone erases its copy at a receipt, so this is the last chance to mend the store's.
                if photo.key == claim.key
                    || photo.erased
                    || photo.body().is_some()
                    || services.digest(&photo.key).await? == Some(claim.digest)
                {
                    return Ok(Answer::Receipt(photo));
                }
                if claim.extras.body.is_some() {
                    return Err(io::Error::other(format!(
                        "{} is missing or damaged",
                        photo.key
                    )));
                }
                let mend = ReplaceKey {
                    old: photo.photo_key(),
                    new_key: claim.key.clone(),
                    digest: claim.digest,
                    origin: claim.origin.clone(),
                };
                services.run(&mend).await?;
            }
            Claimed::Undigested(photo) => {
                if learn_digest(services, &photo, Some(claim)).await?.is_none() {
                    return Err(io::Error::other(format!(
                        "the delivery's photo, {}, is missing and its digest is unknown: put it back, or run `homing photos delete --forget`",
                        photo.key
                    )));
                }
            }
            Claimed::Conflict => return Ok(Answer::Conflict),
            Claimed::Revoked => return Ok(Answer::Revoked),
            Claimed::OverQuota => return Ok(Answer::OverQuota),
            Claimed::Barred => return Ok(Answer::WriteAgain),
            Claimed::WrongStore => return Err(Mismatch::Copy.into()),
            Claimed::Closed(State::Restored) => return Err(Mismatch::Restored.into()),
            Claimed::Closed(_) => return Err(Mismatch::Closed.into()),
        }
    }
    Err(io::Error::other("the delivery's photo keeps changing"))
}

/// Deletes the bytes under a key, once no photo has that key or can ever take it. Says whether it did.
pub async fn discard(services: &impl Services, spare: PhotoKey) -> io::Result<bool> {
    let bar = Bar(spare);
    let is_barred = services.run(&bar).await?;
    if is_barred {
        services.delete(&bar.0.key).await?;
    }
    Ok(is_barred)
}

/// Gives a photo's digest, which an imported one gets when it is first read. It is `None` if such a
/// photo is missing. A `claim` for the same photo gives it an event, which it may never have had.
pub async fn learn_digest(
    services: &impl Services,
    photo: &Photo,
    claim: Option<&Claim>,
) -> io::Result<Option<Digest>> {
    if photo.digest.is_some() || photo.erased {
        return Ok(photo.digest);
    }
    let Some(digest) = services.digest(&photo.key).await? else {
        return Ok(None);
    };
    let set = SetDigest {
        photo: photo.photo_key(),
        digest,
        announce: claim
            .filter(|it| it.digest == digest)
            .map(|it| it.origin.clone()),
    };
    services.run(&set).await.map(|()| Some(digest))
}
