//! What a copy of an item is to that item's receipt. A phone's repeat, `import`, `verify` and `recover` all ask here.
//!
//! Copies are told apart by their content. What is unknown is neither equal nor different, and is filled in once
//! it is known. Like the other [rules](crate::rules), these do no I/O.

use std::io;

use bytes::Bytes;
use homing_ledger::{Digest, FillHeaders, Get, Origin, Photo, PhotoKey, ReplaceKey, SetDigest};

use crate::bucket::is_throttled;
use crate::layout::{self, PHOTOS};
use crate::rules::{self, Services};
use crate::shelf;

/// In a row's key, this is followed by the start of each digest that may be the receipt's. No object has such a key.
const UNDECIDED: &str = ".undecided/";

/// What the store has of a receipt's photo.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Held {
    Whole(Digest),
    Damaged,
    Missing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It is the receipt's photo, which is whole or erased.
    Spare,
    /// It is the receipt's photo, which the store has lost.
    Mends,
    /// It is the receipt's photo, which could not be read, and has been written again under its key.
    Rewritten,
    Different,
    /// Nothing shows whether it is the receipt's photo.
    Unknown,
}

/// Who brings a copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Bearer<'a> {
    /// The backend that first stored the photo may have died before it announced it.
    Phone(&'a Origin),
    /// An operator's backup has it under the receipt's own key.
    Backup,
    Other,
}

/// Judges a `copy`, which has its digest, and gives the row whatever that shows and the row lacks.
/// The copy's `content` is awaited only if the row has no digest, or its photo cannot be read.
pub(crate) async fn reconcile(
    services: &impl Services,
    row: &Photo,
    copy: &Photo,
    bearer: Bearer<'_>,
    content: impl Future<Output = io::Result<Option<Bytes>>>,
) -> io::Result<Verdict> {
    let digest = copy.digest.expect("a copy has been read");
    if let Some((_, candidates)) = row.key.split_once(UNDECIDED) {
        return Ok(match candidates.split('/').any(|it| it == short(&digest)) {
            true => Verdict::Unknown,
            false => Verdict::Different,
        });
    }
    let headers = [row, copy].map(|it| it.extras.as_ref().map(|it| &it.headers));
    if row
        .digest
        .map_or(row.bytes != copy.bytes, |it| it != digest)
        || matches!(headers, [Some(known), Some(other)] if known != other)
    {
        return Ok(Verdict::Different);
    }
    if row.erased {
        return Ok(row.digest.map_or(Verdict::Unknown, |_| Verdict::Spare));
    }
    let verdict = match (look_at(services, row).await, row.digest) {
        (Err(_), Some(_)) => rewrite_if_unreadable(services, row, content).await?,
        (Err(error), None) => return Err(error),
        (Ok(Held::Whole(found)), _) if found != digest => return Ok(Verdict::Different),
        (Ok(Held::Whole(_)), _) => Verdict::Spare,
        (_, Some(_)) => Verdict::Mends,
        (_, None) if bearer == Bearer::Backup => Verdict::Mends,
        // What a copy that was cut short has left is the photo's start.
        (_, None) => match (services.get(&row.key).await?, content.await?) {
            (Some(left), Some(whole)) if !left.is_empty() && whole.starts_with(&left) => {
                Verdict::Mends
            }
            _ => return Ok(Verdict::Unknown),
        },
    };
    if row.digest.is_none() {
        let announce = match (bearer, verdict) {
            (Bearer::Phone(origin), Verdict::Spare) => Some(origin.clone()),
            _ => None,
        };
        services
            .run(&SetDigest {
                photo: row.photo_key(),
                digest,
                announce,
            })
            .await?;
    }
    if let [None, Some(headers)] = headers {
        let (photo, headers) = (row.photo_key(), headers.clone());
        services
            .run(&FillHeaders {
                photo,
                digest,
                headers,
            })
            .await?;
    }
    Ok(verdict)
}

/// No error shows whether an object is damaged or its store will serve it again. Writing it
/// under its own key is right in both cases, since its receipt and its event stay true.
async fn rewrite_if_unreadable(
    services: &impl Services,
    row: &Photo,
    content: impl Future<Output = io::Result<Option<Bytes>>>,
) -> io::Result<Verdict> {
    // A store that cannot serve the copy either is failing, and is left alone.
    let is_sound = |it: &Bytes| Some(shelf::digest(std::slice::from_ref(it))) == row.digest;
    let bytes = match (
        content.await?.filter(is_sound),
        look_at(services, row).await,
    ) {
        (_, Ok(Held::Whole(_))) => return Ok(Verdict::Spare),
        (_, Ok(_)) => return Ok(Verdict::Mends),
        (Some(bytes), Err(error)) if !is_throttled(&error) => bytes,
        (_, Err(error)) => return Err(error),
    };
    let written = services.rewrite(row, bytes).await;
    let (driver, item) = (row.driver.clone(), row.item.clone());
    let now = services.run(&Get { driver, item }).await?;
    if now.is_none_or(|it| it.erased || it.key != row.key) {
        rules::discard(services, row.photo_key()).await?;
        return Err(io::Error::other("the photo was erased or mended meanwhile"));
    }
    written?;
    match look_at(services, row).await {
        Ok(Held::Whole(_)) => Ok(Verdict::Rewritten),
        Err(error) if is_throttled(&error) => Err(error),
        // The store will not serve that key, so the receipt takes the copy, which it does serve.
        _ => Ok(Verdict::Mends),
    }
}

/// Reads a receipt's photo. One that was recorded with no digest gets it now, if it still has its size.
pub async fn examine(services: &impl Services, row: &Photo) -> io::Result<Held> {
    let held = look_at(services, row).await?;
    if let (Held::Whole(digest), None) = (held, row.digest) {
        services
            .run(&SetDigest {
                photo: row.photo_key(),
                digest,
                announce: None,
            })
            .await?;
    }
    Ok(held)
}

/// The address may have led to another store for a moment, so a fault counts only if it shows again after a proof.
async fn look_at(services: &impl Services, row: &Photo) -> io::Result<Held> {
    match read(services, row).await? {
        Held::Damaged | Held::Missing if !is_undecided(row) => {
            services.expect_store().await?;
            read(services, row).await
        }
        held => Ok(held),
    }
}

async fn read(services: &impl Services, row: &Photo) -> io::Result<Held> {
    let found = match (row.body(), row.digest) {
        _ if is_undecided(row) => None,
        (Some(body), _) => Some(shelf::digest(&[Bytes::copy_from_slice(body)])),
        (None, Some(_)) => services.digest(&row.key).await?,
        (None, None) => match services.get(&row.key).await? {
            Some(bytes) if bytes.len() as u64 != row.bytes => return Ok(Held::Damaged),
            bytes => bytes.map(|it| shelf::digest(&[it])),
        },
    };
    Ok(match found {
        Some(found) if row.digest.is_none_or(|it| it == found) => Held::Whole(found),
        Some(_) => Held::Damaged,
        None => Held::Missing,
    })
}

/// Gives a receipt a good copy's key, and deletes the damaged bytes, which a recovery could take for the photo.
/// What cannot be read, or is sound after all, stays. Gives the photo if it then has that key.
pub(crate) async fn replace(
    services: &impl Services,
    mend: &ReplaceKey,
) -> io::Result<Option<Photo>> {
    let mended = (services.run(mend).await?).filter(|it| it.key == mend.new_key && !it.erased);
    if mended.is_some()
        && mend.old.key != mend.new_key
        && (services.digest(&mend.old.key).await).is_ok_and(|it| it != Some(mend.digest))
        && let Err(error) = services.delete(&mend.old.key).await
    {
        tracing::warn!(key = mend.old.key, %error, "left an orphan for `homing photos verify`");
    }
    Ok(mended)
}

/// The row of a delivery whose receipt went to one of these photos. It refuses every other, and these wait.
pub(crate) fn undecided(candidates: &[Photo]) -> Photo {
    let first = &candidates[0];
    let digests = Vec::from_iter(candidates.iter().flat_map(|it| &it.digest).map(short));
    let path = layout::under(PHOTOS, &first.driver, &first.item);
    Photo {
        key: format!("{path}{UNDECIDED}{}", digests.join("/")),
        digest: None,
        ..first.clone()
    }
}

pub(crate) fn is_undecided(row: &Photo) -> bool {
    row.key.contains(UNDECIDED)
}

/// The key of a photo that has only its plain name, which any photo of its delivery could have. An import
/// stores it there. Once this is barred, those bytes are known to be erased under whatever name they are found.
pub(crate) fn key_by_content(photo: &Photo, digest: &Digest) -> PhotoKey {
    let fresh = layout::fresh_key(&photo.driver, &photo.item, 0, 0);
    let (path, _) = fresh.rsplit_once('.').expect("a key has an ending");
    PhotoKey {
        // With this first digit, it is read as naming no time.
        key: format!("{path}.f{}", &short(digest)[1..]),
        ..photo.photo_key()
    }
}

fn short(digest: &Digest) -> String {
    hex::encode(&digest[..12])
}
