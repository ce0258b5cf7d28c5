//! The rules by which a slow upload is kept in pieces, and resumed on any backend. Like the
//! [rules of receipts](crate::rules), they do no I/O.
//!
//! A backend [saves](save) a piece, and only then tells the phone how far its draft reaches. The phone
//! brings that to the next backend, with the digest of its whole item. That backend puts the item
//! [together](complete) and stores it as any other. So a lost or wrong piece costs time, and nothing else.

use std::io;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use homing_ledger::{
    AddPiece, Added, Digest, Draft, DraftId, EndDraft, ForgetDraft, Get, ItemId, Piece, ReadDraft,
};

use crate::rules::Services;
use crate::shelf;

/// How many of a draft's pieces are read or deleted at once.
const AT_ONCE: usize = 8;

/// What a phone says of an upload that it began earlier.
#[derive(Clone, Copy, Debug)]
pub struct Resumption {
    pub draft: u64,
    /// The phone sends what follows this many bytes.
    pub offset: u64,
    /// Of the whole item.
    pub digest: Digest,
}

/// Records a piece, and then has `write` store it. Only `Recorded` may be told to the phone.
pub async fn save(
    services: &impl Services,
    piece: &AddPiece,
    write: impl Future<Output = io::Result<()>>,
) -> io::Result<Added> {
    let added = services.run(piece).await?;
    if added == Added::Recorded {
        write.await?;
    }
    Ok(added)
}

/// Puts the start of a resumed item before the `rest`. Gives `None` unless the whole has the phone's digest.
pub async fn complete(
    services: &impl Services,
    (driver, item): (&str, &ItemId),
    resumption: &Resumption,
    rest: Vec<Bytes>,
) -> io::Result<Option<Vec<Bytes>>> {
    let draft = DraftId {
        driver: driver.into(),
        number: resumption.draft,
    };
    let pieces = services.run(&ReadDraft(draft)).await?;
    let mut start = join(services, pieces, resumption.offset).await?;
    if start.is_none()
        && let Some(whole) = stored_copy(services, (driver, item), resumption).await?
        // Memory was set aside only for the size that the phone gave.
        && whole.bytes == resumption.offset + rest.iter().map(|it| it.len() as u64).sum::<u64>()
    {
        start = join(services, vec![whole], resumption.offset).await?;
    }
    let whole = start.map(|start| [start, rest].concat());
    Ok(whole.filter(|whole| shelf::digest(whole) == resumption.digest))
}

/// A receipt ends its draft, but may never reach the phone. The stored item then serves as one large piece.
pub async fn stored_copy(
    services: &impl Services,
    (driver, item): (&str, &ItemId),
    resumption: &Resumption,
) -> io::Result<Option<Piece>> {
    let (driver, item) = (driver.into(), item.clone());
    let photo = services.run(&Get { driver, item }).await?;
    let copy = photo.filter(|it| it.digest == Some(resumption.digest) && !it.erased);
    Ok(copy.map(|photo| Piece {
        start: 0,
        bytes: photo.bytes,
        key: photo.key,
    }))
}

/// Gives the first `length` bytes, unless some are missing.
async fn join(
    services: &impl Services,
    mut pieces: Vec<Piece>,
    length: u64,
) -> io::Result<Option<Vec<Bytes>>> {
    pieces.retain(|piece| piece.start < length);
    let read = |piece: Piece| async move {
        io::Result::Ok((piece.start, services.get(&piece.key).await?))
    };
    let largest = pieces.iter().map(|it| it.bytes).fold(1, u64::max);
    let at_once = AT_ONCE.min((length / largest).max(1) as usize);
    let mut pieces = stream::iter(pieces).map(read).buffered(at_once);
    let (mut joined, mut reached) = (Vec::new(), 0);
    while let Some((start, bytes)) = pieces.try_next().await? {
        let bytes = bytes.unwrap_or_default();
        let end = length.min(start + bytes.len() as u64);
        if (start..end).contains(&reached) {
            // A slice would keep all of an overlapping piece in memory.
            let new = bytes.slice((reached - start) as usize..(end - start) as usize);
            joined.push(match new.len() > bytes.len() / 2 {
                true => new,
                false => Bytes::copy_from_slice(&new),
            });
            reached = end;
        }
    }
    Ok((reached == length).then_some(joined))
}

/// Ends a draft, and deletes its pieces.
pub async fn clear(services: &impl Services, draft: &DraftId) -> io::Result<()> {
    delete(services, services.run(&EndDraft(draft.clone())).await?).await
}

/// Deletes the pieces that [`EndDraft`] gave.
pub async fn delete(services: &impl Services, pieces: Vec<Piece>) -> io::Result<()> {
    let delete = |piece: Piece| async move { services.delete(&piece.key).await };
    let deleted = stream::iter(pieces).map(delete);
    deleted.buffer_unordered(AT_ONCE).try_collect().await
}

/// Clears a draft that is due. Its rows go only at the second time, and after its bytes.
pub async fn sweep(services: &impl Services, draft: Draft) -> io::Result<()> {
    clear(services, &draft.id).await?;
    match draft.has_ended {
        true => services.run(&ForgetDraft(draft.id)).await,
        false => Ok(()),
    }
}
