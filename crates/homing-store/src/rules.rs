//! The rules of receipts. They do no I/O and read no clock, so a simulation can run them.
//!
//! A backend writes the photo under a key that no other write has used, and then calls [`settle`].
//! It calls [`discard`] for that key unless the receipt's photo has it. After an error it gives no
//! answer, and it may call `settle` again or leave the bytes as an orphan.

use std::io;

use bytes::Bytes;
use homing_ledger::{
    Bar, Claim, Claimed, Condemn, Digest, Operation, Photo, PhotoKey, ReplaceKey, State,
};

use crate::label::Mismatch;
use crate::reconcile::{self, Bearer, Verdict, reconcile};
pub use crate::reconcile::{Held, examine};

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
    /// Fails unless the store's address now leads to the ledger's store.
    fn expect_store(&self) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }
    /// Writes a receipt's own bytes over its object, which cannot be read.
    fn rewrite(&self, _: &Photo, _: Bytes) -> impl Future<Output = io::Result<()>> + Send {
        async { Err(io::ErrorKind::Unsupported.into()) }
    }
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
            Claimed::Repeat(photo) if photo.key == claim.key && photo.extras.is_some() => {
                return Ok(Answer::Receipt(photo));
            }
            Claimed::Repeat(photo) | Claimed::Undigested(photo) => {
                if let Some(answer) = repeat(services, claim, photo).await? {
                    return Ok(answer);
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

/// The phone erases its copy at a receipt, so this is the last chance to mend the store's, and to learn
/// its headers. Gives `None` if the row has changed, so that the claim must be made again.
async fn repeat(services: &impl Services, claim: &Claim, row: Photo) -> io::Result<Option<Answer>> {
    let copy = Photo {
        digest: Some(claim.digest),
        bytes: claim.bytes,
        key: claim.key.clone(),
        extras: Some(claim.extras.clone()),
        ..row.clone()
    };
    let is_written = claim.key != Claim::UNWRITTEN;
    let content = async {
        match is_written {
            true => services.get(&claim.key).await,
            false => Ok(None),
        }
    };
    match reconcile(services, &row, &copy, Bearer::Phone(&claim.origin), content).await? {
        Verdict::Spare if row.erased || (row.digest.is_some() && row.extras.is_some()) => {
            Ok(Some(Answer::Receipt(row)))
        }
        Verdict::Spare | Verdict::Rewritten => Ok(None),
        Verdict::Different => Ok(Some(Answer::Conflict)),
        Verdict::Mends if !is_written || copy.body().is_some() || copy.key == row.key => Err(
            io::Error::other(format!("{} is missing or damaged", row.key)),
        ),
        Verdict::Mends => {
            let mend = ReplaceKey {
                old: row.photo_key(),
                new_key: copy.key,
                digest: claim.digest,
                origin: claim.origin.clone(),
            };
            reconcile::replace(services, &mend).await.map(|_| None)
        }
        Verdict::Unknown => {
            // The phone keeps the photo, and would leave another copy at each try.
            if is_written {
                discard(services, copy.photo_key()).await?;
            }
            Err(io::Error::other(format!(
                "nothing shows whether this is the delivery's photo, {}: run `homing photos verify`, and then `import` the photo or `delete --forget` it",
                row.key
            )))
        }
    }
}

/// Deletes the bytes under a key, once no photo has that key or can ever take it. Says whether it did.
pub async fn discard(services: &impl Services, spare: PhotoKey) -> io::Result<bool> {
    let is_barred = services.run(&Condemn(spare.clone())).await?;
    if is_barred {
        services.delete(&spare.key).await?;
        services.run(&Bar(spare)).await?;
    }
    Ok(is_barred)
}
