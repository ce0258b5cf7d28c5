//! Runs the [rules of drafts](crate::drafts) against the real store and ledger.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use homing_ledger::{AddPiece, Added, Digest, DraftId, EndDraft, FindDrafts, Piece, TakeDueDraft};
use tokio::time::sleep;

use crate::bucket::is_throttled;
use crate::drafts::{self, Resumption};
use crate::rules::{Request, Services};
use crate::spool::SpoolReader;
use crate::store::Inner;
use crate::threads::{blocking, chore};
use crate::upload::Job;
use crate::{StoreError, layout};

/// The mean time between one backend's looks for drafts that are due.
const SWEEP_EVERY: Duration = Duration::from_secs(60);
pub(crate) const MAX_PIECE_BYTES: u64 = 1 << 20;

/// One upload's draft, which most uploads never begin.
pub(crate) struct OwnDraft {
    pub number: u64,
    is_begun: AtomicBool,
    is_over: AtomicBool,
}

impl OwnDraft {
    pub fn new(resumption: Option<Resumption>) -> Self {
        Self {
            number: resumption.map_or_else(|| u64::from_le_bytes(layout::random()), |it| it.draft),
            // A phone that only asks whether its item is wanted names draft 0, which needs no commit to end it.
            is_begun: resumption.is_some_and(|it| it.draft != 0).into(),
            is_over: false.into(),
        }
    }
}

/// The services of a resumed upload. Its phone has every byte, so a piece that cannot be read is as good as lost.
pub(crate) struct Resuming<'a>(pub &'a Inner);

impl Services for Resuming<'_> {
    async fn run<T: Request>(&self, operation: &T) -> io::Result<T::Output> {
        self.0.run(operation).await
    }

    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        self.0.unless_rotten(|| self.0.get(key)).await
    }

    async fn digest(&self, key: &str) -> io::Result<Option<Digest>> {
        self.0.digest(key).await
    }

    async fn delete(&self, key: &str) -> io::Result<()> {
        self.0.delete(key).await
    }
}

impl Job {
    fn draft_id(&self) -> DraftId {
        DraftId {
            driver: self.sender.driver.clone(),
            number: self.draft.number,
        }
    }

    /// Says whether this part of the item is now in the store. A store that is slow or in trouble is
    /// spared, since no receipt needs a piece.
    pub async fn save(
        self: Arc<Self>,
        spool: SpoolReader,
        part: Range<u64>,
    ) -> Result<bool, StoreError> {
        let store = &*self.store.0;
        if store.is_troubled_for(&self.sender.driver) || store.writer.is_strained() {
            return Ok(false);
        }
        let (driver, item) = (&*self.sender.driver, &self.item.id);
        let bytes = part.end - part.start;
        let _room = self.share.room_to_send(bytes).await;
        let _write = self.share.writes.clone().take().await;
        let piece = AddPiece {
            draft: self.draft_id(),
            item: item.clone(),
            piece: Piece {
                start: part.start,
                bytes,
                key: layout::piece_key(&self.draft_id()),
            },
            token_expiry_s: self.sender.token_expiry_s,
            quota: store.quota(),
        };
        let write = async {
            let start = part.start - self.item.offset();
            let contents = [blocking(move || spool.read(start, bytes)).await?];
            let (turn, label) = (store.writer.turn(bytes).await, store.health.usable().await);
            let written =
                store.write_in_turn(turn, &piece.piece.key, (&contents, None), label.written);
            written
                .await?
                .map(drop)
                .ok_or(io::ErrorKind::TimedOut.into())
        };
        self.draft.is_begun.store(true, SeqCst);
        let added = store
            .health
            .patiently(drafts::save(store, &piece, write))
            .await;
        if self.draft.is_over.load(SeqCst) {
            self.end_draft().await;
            return Ok(false);
        }
        if let (Ok(Added::Lost), Some(resumption)) = (&added, &self.item.resumption)
            && let Ok(None) = drafts::stored_copy(store, (driver, item), resumption).await
        {
            return Err(StoreError::PiecesLost);
        }
        Ok(matches!(added, Ok(Added::Recorded)))
    }

    /// Frees the draft's quota, and has its pieces deleted. Says whether there were any. If it fails, a sweep does it later.
    pub async fn end_draft(&self) -> bool {
        self.draft.is_over.store(true, SeqCst);
        if !self.draft.is_begun.load(SeqCst) {
            return false;
        }
        self.end(self.draft_id()).await
    }

    /// The drafts of this item's interrupted uploads, which the phone has not resumed.
    pub async fn other_drafts(&self) -> Vec<DraftId> {
        if self.item.is_small {
            return Vec::new();
        }
        let (driver, item) = (self.sender.driver.clone(), self.item.id.clone());
        let drafts = self.store.0.run(&FindDrafts { driver, item }).await;
        let ids = drafts.into_iter().flatten().map(|it| it.id);
        ids.filter(|it| it.number != self.draft.number).collect()
    }

    pub async fn end(&self, draft: DraftId) -> bool {
        let store = self.store.0.clone();
        let pieces = store.run(&EndDraft(draft)).await.unwrap_or_default();
        let had_any = !pieces.is_empty();
        chore(async move { drafts::delete(&*store, pieces).await });
        had_any
    }
}

impl Inner {
    /// Takes a piece for lost if it cannot be read while the label can.
    async fn unless_rotten<T, F: Future<Output = io::Result<Option<T>>>>(
        &self,
        read: impl Fn() -> F,
    ) -> io::Result<Option<T>> {
        if let found @ Ok(_) = read().await {
            return found;
        }
        self.prove().await?;
        let error = match read().await {
            Err(error) if !is_throttled(&error) => error,
            found => return found,
        };
        self.prove().await?;
        tracing::warn!(%error, "an object cannot be read, so the phone's bytes take its place");
        Ok(None)
    }

    pub async fn keep_sweeping(&self) {
        loop {
            self.health.usable().await;
            for part in 0..self.ledger.parts() {
                // Deleting from another store would leave the pieces without their rows.
                while self.health.accepted.borrow().is_some()
                    && let Ok(Some(draft)) = self.ledger.run_on(part, &TakeDueDraft).await
                    && drafts::sweep(self, draft).await.is_ok()
                {}
            }
            sleep(SWEEP_EVERY.mul_f32(0.5 + fastrand::f32())).await;
        }
    }
}
