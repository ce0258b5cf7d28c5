//! One photo on its way from a stream to the store, within the backend's budget.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use homing_host::Descriptor;
use homing_ledger::{Claim, IsOverQuota};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::time::{Sleep, sleep};

use crate::budget::{BLOCK_BYTES, Grant, Share};
use crate::layout::INCOMING;
use crate::pieces::{MAX_PIECE_BYTES, OwnDraft, Resuming};
use crate::rules::{Answer, Services};
use crate::spool::Spool;
use crate::threads::{RUNTIME, blocking, detached};
use crate::unwritten::Unwritten;
use crate::{Cause, Item, ItemId, PhotoStore, Sender, StoreError, drafts};

/// A photo of up to this many blocks reaches the store in one step, if it arrives quickly.
const BATCH_BLOCKS: usize = 16;
/// Bytes leave memory after this long, so that slow or abandoned uploads hold none.
const LINGER: Duration = Duration::from_secs(2);

/// Offer it bytes while it has [`room`](Self::room), and [`poll`](Self::poll) it after each change.
/// Dropping it leaves only its saved pieces behind, though a photo that was whole may still be stored.
pub struct Upload {
    job: Arc<Job>,
    blocks: Vec<Block>,
    whole: bool,
    kept: Option<Kept>,
    /// Its place in the queue for a block.
    starved: Option<BoxFuture<'static, Grant>>,
    /// Runs from when the first of `blocks` was taken.
    linger: Option<Pin<Box<Sleep>>>,
    /// Gives the spool back, unless the photo was whole.
    writing: Option<BoxFuture<'static, Result<Option<Kept>, StoreError>>>,
    saving: Saving,
}

/// How far the upload's draft reaches.
#[derive(Default)]
struct Saving {
    /// A piece is wanted, once `blocks` are in the spool.
    is_asked: bool,
    is_due: bool,
    saved: u64,
    /// Where the piece that is being written ends.
    piece: Option<(u64, BoxFuture<'static, Result<bool, StoreError>>)>,
}

#[derive(Debug)]
pub enum Progress {
    /// More bytes may be offered.
    Room,
    /// The first `bytes` of the item are in the store, and any backend can resume from there.
    Saved { draft: u64, bytes: u64 },
    /// `Ok` means that the store has confirmed the photo.
    Done(Result<(), StoreError>),
}

pub(crate) struct Job {
    pub store: PhotoStore,
    pub sender: Sender,
    pub item: Item,
    pub draft: OwnDraft,
    pub share: Arc<Share>,
    may_commit: watch::Sender<bool>,
}

struct Block {
    bytes: Vec<u8>,
    _grant: Grant,
}

/// A spool, and its places among the driver's and among the process's open files.
#[derive(Default)]
struct Kept(
    Option<Start>,
    Option<OwnedSemaphorePermit>,
    Option<Descriptor>,
);

/// What has become of the bytes so far.
enum Start {
    Spooled(Spool),
    Unwritten(Unwritten),
}

impl Start {
    fn spooled_bytes(&self) -> u64 {
        match self {
            Self::Spooled(spool) => spool.bytes,
            Self::Unwritten(_) => 0,
        }
    }
}

impl Upload {
    pub(crate) fn new(store: PhotoStore, sender: Sender, item: Item) -> Self {
        let job = Job {
            share: store.0.budget.share(&sender.driver),
            may_commit: watch::Sender::new(true),
            sender,
            draft: OwnDraft::new(item.resumption),
            item,
            store,
        };
        Self {
            saving: Saving {
                saved: job.item.offset(),
                ..Saving::default()
            },
            job: Arc::new(job),
            blocks: Vec::new(),
            whole: false,
            kept: None,
            starved: None,
            linger: None,
            writing: None,
        }
    }

    /// The driver and the item.
    pub fn names(&self) -> (&str, &ItemId) {
        (&self.job.sender.driver, &self.job.item.id)
    }

    /// How many bytes [`push`](Self::push) takes now. After a zero, wait for [`Progress::Room`].
    pub fn room(&mut self) -> usize {
        if self.spare() == 0 && self.starved.is_none() && self.blocks.len() < BATCH_BLOCKS {
            let blocks = &self.job.share.blocks;
            match blocks.try_take() {
                Some(grant) => self.add_block(grant),
                None => self.starved = Some(Box::pin(blocks.clone().take())),
            }
        }
        self.spare()
    }

    /// # Panics
    /// If there is no room for `bytes`.
    pub fn push(&mut self, bytes: &[u8]) {
        assert!(bytes.len() <= self.spare(), "an upload was overfilled");
        if let Some(block) = self.blocks.last_mut() {
            block.bytes.extend_from_slice(bytes);
        }
    }

    /// Asks that the bytes so far be saved as a piece. [`Progress::Saved`] follows, if the store can spare the write.
    pub fn save(&mut self) {
        self.saving.is_asked = true;
    }

    /// Drops the upload and its pieces, since its sender will not resume it.
    pub fn cancel(self) {
        let job = self.job;
        // This outlives its stream. Past the driver's limit, the pieces are left to the sweep.
        if let Ok(place) = job.share.spools.clone().try_acquire_owned() {
            RUNTIME.spawn(async move {
                job.end_draft().await;
                drop(place);
            });
        }
    }

    /// Says that the photo is whole.
    pub fn finish(&mut self) {
        self.whole = true;
        self.starved = None;
    }

    /// While this is off, the photo is written but not committed, so that photos can keep their order.
    pub fn allow_commit(&mut self, is_allowed: bool) {
        let change = |held: &mut bool| std::mem::replace(held, is_allowed) != is_allowed;
        self.job.may_commit.send_if_modified(change);
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Progress> {
        if let Some(Poll::Ready(written)) = self.writing.as_mut().map(|it| it.as_mut().poll(cx)) {
            self.writing = None;
            match written {
                Ok(Some(kept)) => self.kept = Some(kept),
                done => return self.conclude(done.map(drop)),
            }
        }
        if let Poll::Ready(saved) = self.poll_saving(cx) {
            let draft = self.job.draft.number;
            return match saved {
                Ok(bytes) => Poll::Ready(Progress::Saved { draft, bytes }),
                Err(error) => self.conclude(Err(error)),
            };
        }
        if let Some(Poll::Ready(grant)) = self.starved.as_mut().map(|it| it.as_mut().poll(cx)) {
            self.starved = None;
            self.add_block(grant);
            return Poll::Ready(Progress::Room);
        }
        if self.writing.is_some() || !self.is_due(cx) {
            return Poll::Pending;
        }
        self.linger = None;
        self.saving.is_due |= std::mem::take(&mut self.saving.is_asked);
        let blocks = std::mem::take(&mut self.blocks);
        if !self.whole && blocks.iter().all(|block| block.bytes.is_empty()) {
            return Poll::Pending;
        }
        let write = self.job.clone().write(self.kept.take(), blocks, self.whole);
        self.writing = Some(Box::pin(write));
        Poll::Ready(Progress::Room)
    }

    fn conclude(&self, outcome: Result<(), StoreError>) -> Poll<Progress> {
        self.job.store.0.health.count(&outcome);
        Poll::Ready(Progress::Done(outcome))
    }

    /// Pieces are written one at a time from the spool, while the upload goes on.
    fn poll_saving(&mut self, cx: &mut Context<'_>) -> Poll<Result<u64, StoreError>> {
        let saving = &mut self.saving;
        if saving.is_due
            && saving.piece.is_none()
            && !self.whole
            && let Some(Kept(Some(Start::Spooled(spool)), ..)) = &self.kept
        {
            let spooled = self.job.item.offset() + spool.bytes;
            let part = saving.saved..spooled.min(saving.saved + MAX_PIECE_BYTES);
            saving.is_due = part.end < spooled;
            if !part.is_empty() {
                let save = self.job.clone().save(spool.reader(), part.clone());
                saving.piece = Some((part.end, Box::pin(detached(save))));
            }
        }
        let Some((end, piece)) = &mut saving.piece else {
            return Poll::Pending;
        };
        let (end, is_saved) = (*end, ready!(piece.as_mut().poll(cx)));
        saving.piece = None;
        if !is_saved? {
            saving.is_due = false;
            return Poll::Pending;
        }
        saving.saved = end;
        Poll::Ready(Ok(end))
    }

    fn spare(&self) -> usize {
        (self.blocks.last()).map_or(0, |block| BLOCK_BYTES - block.bytes.len())
    }

    fn add_block(&mut self, grant: Grant) {
        self.blocks.push(Block {
            bytes: Vec::with_capacity(BLOCK_BYTES),
            _grant: grant,
        });
    }

    /// An upload that waits for a block gives up those it has, so that uploads cannot deadlock.
    fn is_due(&mut self, cx: &mut Context<'_>) -> bool {
        if self.blocks.is_empty() {
            return self.whole;
        }
        let is_full = self.blocks.len() >= BATCH_BLOCKS && self.spare() == 0;
        self.whole || is_full || self.saving.is_asked || self.starved.is_some() || {
            let linger = self.linger.get_or_insert_with(|| Box::pin(sleep(LINGER)));
            linger.as_mut().poll(cx).is_ready()
        }
    }
}

impl Job {
    /// Until its turn comes, a write goes when its upload does. After that it runs to its end.
    async fn write(
        self: Arc<Self>,
        kept: Option<Kept>,
        blocks: Vec<Block>,
        whole: bool,
    ) -> Result<Option<Kept>, StoreError> {
        let health = &self.store.0.health;
        let in_turn = async {
            let mut kept = kept.unwrap_or_default();
            // A piece is read whole, however little of it is needed.
            let start = self
                .item
                .resumption
                .map_or(0, |it| it.offset.max(MAX_PIECE_BYTES));
            let spooled = start + kept.0.as_ref().map_or(0, Start::spooled_bytes);
            let room = self.share.room_to_send(spooled * u64::from(whole)).await;
            // A small item writes nothing, so it must not wait for those that do.
            let places = match self.item.is_small {
                true => &self.share.commits,
                false => &self.share.writes,
            };
            let turn = (room, places.clone().take().await);
            match &kept.0 {
                _ if self.item.is_small => _ = health.label().await,
                Some(Start::Unwritten(_)) => _ = health.label().await,
                Some(Start::Spooled(_)) => _ = health.usable().await,
                None => kept.0 = self.begin().await?,
            }
            // A photo that waits for an earlier one is in the store, and under no quota.
            let will_wait = !self.item.is_small && !*self.may_commit.borrow();
            if (!whole || will_wait) && kept.1.is_none() {
                let place = self.share.spools.clone().try_acquire_owned();
                let too_many = |_| io::Error::other("the driver has too many unfinished photos");
                kept.1 = Some(place.map_err(too_many)?);
            }
            if !whole && kept.2.is_none() {
                kept.2 = Some(self.share.descriptor().map_err(io::Error::from)?);
            }
            let (job, (_is_wanted, unwanted)) = (self.clone(), watch::channel(()));
            let written = detached(async move {
                let spool = kept.0.take();
                let pieces = blocks.into_iter().map(Bytes::from_owner).collect();
                if whole {
                    let outcome = job.store(spool, pieces, turn, unwanted).await;
                    if !matches!(outcome, Err(StoreError::Io(_))) {
                        job.end_draft().await;
                    }
                    return outcome.map(|()| None);
                }
                kept.0 = Some(job.append(spool, pieces).await?);
                Ok(Some(kept))
            });
            let written = written.await;
            if let Err(StoreError::Io(_)) = written {
                health.suspect();
                // Its phone would only send it again.
                health.until_well().await;
            }
            written
        };
        health.patiently(in_turn).await
    }

    /// Waits for the store. A backend that starts on a full one cannot join it, which a repeat does not need.
    async fn begin(&self) -> Result<Option<Start>, StoreError> {
        let health = &self.store.0.health;
        let is_spared = async {
            health.until_unwritable().await;
            self.may_be_a_repeat().await
        };
        tokio::select! {
            biased;
            _ = health.usable() => Ok(None),
            true = is_spared => self.without_room(None, &[]).await.map(Some),
        }
    }

    async fn without_room(
        &self,
        spool: Option<Spool>,
        pieces: &[Bytes],
    ) -> Result<Start, StoreError> {
        match self.item.resumption {
            // Its digest must be taken from its first byte.
            Some(_) => Err(StoreError::PiecesLost),
            None => Ok(Start::Unwritten(Unwritten::after(spool).await?.and(pieces))),
        }
    }

    /// Writes a whole photo if it can, and gives the claim for it.
    async fn claim(
        &self,
        start: Option<Start>,
        pieces: Vec<Bytes>,
        unwanted: &mut watch::Receiver<()>,
    ) -> Result<Claim, StoreError> {
        let store = &self.store.0;
        let mut photo = match start {
            Some(Start::Unwritten(start)) => return Ok(start.and(&pieces).claim(self).await?),
            Some(Start::Spooled(spool)) => self.unspool(spool, pieces).await?,
            None => pieces,
        };
        if let Some(resumption) = &self.item.resumption {
            let names = (&*self.sender.driver, &self.item.id);
            let bytes = resumption.offset + photo.iter().map(|it| it.len() as u64).sum::<u64>();
            match drafts::complete(&Resuming(store), names, resumption, photo).await? {
                Some(whole) => photo = whole,
                None => return Err(self.without_pieces(bytes).await?),
            }
        }
        match store
            .write_photo(&self.sender, &self.item, photo.clone(), unwanted)
            .await
        {
            Err(error) if Cause::of(&error).is_a_failed_write() && self.may_be_a_repeat().await => {
                Ok(Unwritten::after(None)
                    .await?
                    .and(&photo)
                    .claim(self)
                    .await?)
            }
            written => Ok(written?),
        }
    }

    /// Has an item sent from its start, unless that would be in vain.
    async fn without_pieces(&self, bytes: u64) -> io::Result<StoreError> {
        let question = IsOverQuota {
            driver: self.sender.driver.clone(),
            item: self.item.id.clone(),
            bytes,
            quota: self.store.0.quota(),
        };
        Ok(match self.store.0.run(&question).await? {
            true => StoreError::OverQuota,
            false => StoreError::PiecesLost,
        })
    }

    async fn store(
        &self,
        start: Option<Start>,
        pieces: Vec<Bytes>,
        (room, write): (Grant, Grant),
        mut unwanted: watch::Receiver<()>,
    ) -> Result<(), StoreError> {
        let claim = self.claim(start, pieces, &mut unwanted).await?;
        let (store, mut may_commit) = (&self.store.0, self.may_commit.subscribe());
        drop(room);
        // The photo that it waits for may need its place.
        let write = may_commit.borrow().then_some(write);
        let is_allowed = tokio::select! {
            biased;
            _ = may_commit.wait_for(|it| *it) => true,
            _ = unwanted.changed() => false,
        };
        // Many may be woken at once.
        let _write = match write {
            Some(write) => write,
            None if is_allowed || self.item.is_small => self.share.commits.clone().take().await,
            None => self.share.writes.clone().take().await,
        };
        if !is_allowed {
            store.discard(&claim).await;
            return Err(io::Error::other("the photo was given up").into());
        }
        // The claim goes last, since it can start the round trip.
        let (others, mut answer) =
            tokio::join!(self.other_drafts(), store.settle(&claim, &mut unwanted));
        let mut has_freed = false;
        for draft in others.into_iter().filter(|_| answer.is_ok()) {
            has_freed |= self.end(draft).await;
        }
        // Its own pieces may be what fills the quota.
        if matches!(answer, Ok(Answer::OverQuota)) && (self.end_draft().await || has_freed) {
            answer = store.settle(&claim, &mut unwanted).await;
        }
        store.conclude(&claim, answer).await
    }

    async fn append(&self, start: Option<Start>, pieces: Vec<Bytes>) -> Result<Start, StoreError> {
        let size = start.as_ref().map_or(0, Start::spooled_bytes)
            + pieces.iter().map(|it| it.len() as u64).sum::<u64>();
        let spool = match start {
            Some(Start::Unwritten(start)) => return Ok(Start::Unwritten(start.and(&pieces))),
            Some(Start::Spooled(spool)) => Some(spool),
            None => None,
        };
        let directory = self.store.0.shelf.folder().map(|it| it.root.join(INCOMING));
        let added = pieces.clone();
        let append = blocking(move || {
            io::Result::Ok(match spool.map_or_else(|| Spool::new(directory), Ok) {
                Ok(mut spool) => match spool.write(&added) {
                    Ok(()) => Ok(spool),
                    Err(error) => Err((error, Some(spool))),
                },
                Err(error) => Err((error, None)),
            })
        });
        let (error, spool) = match append.await? {
            Ok(spool) => return Ok(Start::Spooled(spool)),
            Err(failed) => failed,
        };
        self.note_failed_spool(size);
        match self.may_be_a_repeat().await {
            true => self.without_room(spool, &pieces).await,
            false => {
                RUNTIME.spawn_blocking(|| drop(spool));
                Err(error.into())
            }
        }
    }

    /// Puts what was spooled before the last `pieces`, since a photo is written in one go.
    async fn unspool(&self, spool: Spool, pieces: Vec<Bytes>) -> io::Result<Vec<Bytes>> {
        let (size, first) = (spool.bytes, blocking(move || spool.read()));
        let first = first.await.inspect_err(|_| self.note_failed_spool(size))?;
        Ok([first].into_iter().chain(pieces).collect())
    }

    fn note_failed_spool(&self, size: u64) {
        if self.store.0.shelf.folder().is_none() {
            self.store.0.failed_spool.note(size);
        }
    }
}

impl AsRef<[u8]> for Block {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        // Deleting a file can wait for the disk too, and counts as unfinished until it is done.
        if let Some(spool) = self.0.take() {
            let places = (self.1.take(), self.2.take());
            RUNTIME.spawn_blocking(|| drop((spool, places)));
        }
    }
}
