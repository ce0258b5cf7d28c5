//! One photo on its way from a stream to the store, within the backend's budget.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::{Sleep, sleep};

use crate::budget::{BLOCK_BYTES, Grant, Share};
use crate::shelf::{Draft, Identity};
use crate::store::Inner;
use crate::threads::{RUNTIME, detached};
use crate::trail::locate::Sample;
use crate::{PhotoStore, StoreError};

/// A photo of up to this many blocks reaches the store in one step, if it arrives quickly.
const BATCH_BLOCKS: usize = 16;
/// Bytes leave memory after this long, so that slow or abandoned uploads hold none.
const LINGER: Duration = Duration::from_secs(2);

/// Offer it bytes while it has [`room`](Self::room), and [`poll`](Self::poll) it after each change.
/// Dropping it leaves nothing behind, though a photo that was whole may still be stored.
pub struct Upload {
    job: Arc<Job>,
    blocks: Vec<Block>,
    whole: bool,
    kept: Option<Kept>,
    /// Its place in the queue for a block.
    starved: Option<BoxFuture<'static, Grant>>,
    /// Runs from when the first of `blocks` was taken.
    linger: Option<Pin<Box<Sleep>>>,
    /// Gives the draft back, unless it committed it.
    writing: Option<BoxFuture<'static, Result<Option<Kept>, StoreError>>>,
}

#[derive(Debug)]
pub enum Progress {
    /// More bytes may be offered.
    Room,
    /// `Ok` means that the store has confirmed the photo.
    Done(Result<(), StoreError>),
}

struct Job {
    store: PhotoStore,
    names: (String, String),
    share: Arc<Share>,
}

struct Block {
    bytes: Vec<u8>,
    _grant: Grant,
}

/// A draft, and its place among the driver's drafts.
struct Kept(Option<Draft>, Option<OwnedSemaphorePermit>);

impl Upload {
    pub(crate) fn new(store: PhotoStore, driver: &str, delivery: &str) -> Self {
        let job = Job {
            share: store.0.budget.share(driver),
            names: (driver.into(), delivery.into()),
            store,
        };
        Self {
            job: Arc::new(job),
            blocks: Vec::new(),
            whole: false,
            kept: None,
            starved: None,
            linger: None,
            writing: None,
        }
    }

    /// The driver and the delivery.
    pub fn names(&self) -> &(String, String) {
        &self.job.names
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

    /// Says that the photo is whole.
    pub fn finish(&mut self) {
        self.whole = true;
        self.starved = None;
    }

    /// Counts the photo as failed, when the caller refuses it for a fault of the store.
    pub fn count_failure(&self) {
        self.job.store.0.health.failures.fetch_add(1, Relaxed);
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Progress> {
        if let Some(Poll::Ready(written)) = self.writing.as_mut().map(|it| it.as_mut().poll(cx)) {
            self.writing = None;
            match written {
                Ok(Some(kept)) => self.kept = Some(kept),
                done => {
                    let outcome = done.map(drop);
                    self.job.store.0.health.count(&outcome);
                    return Poll::Ready(Progress::Done(outcome));
                }
            }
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
        let blocks = std::mem::take(&mut self.blocks);
        if !self.whole && blocks.iter().all(|block| block.bytes.is_empty()) {
            return Poll::Pending;
        }
        let write = self.job.clone().write(self.kept.take(), blocks, self.whole);
        self.writing = Some(Box::pin(write));
        Poll::Ready(Progress::Room)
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
        self.whole || is_full || self.starved.is_some() || {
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
            let draft = kept
                .as_ref()
                .and_then(|kept| kept.0.as_ref())
                .filter(|_| whole);
            let room = self
                .share
                .room_to_send(draft.map_or(0, Draft::spooled_bytes))
                .await;
            let turn = (room, self.share.writes.clone().take().await);
            health.usable().await;
            // The first part of a photo may go no further than a local disk, so it needs no place.
            let place = match whole {
                true => health.place_in_a_slow_store().await,
                false => None,
            };
            let identity = health.usable().await;
            let (job, mut kept) = (self.clone(), kept.unwrap_or(Kept(None, None)));
            if !whole && kept.1.is_none() {
                let place = self.share.drafts.clone().try_acquire_owned();
                let too_many = |_| io::Error::other("the driver has too many unfinished photos");
                kept.1 = Some(place.map_err(too_many)?);
            }
            let (_is_wanted, dropped) = oneshot::channel();
            let written = detached(async move {
                let (_turn, store) = (turn, &job.store.0);
                let pieces = blocks.into_iter().map(Bytes::from_owner).collect();
                let (shelf, draft) = (&store.shelf, kept.0.take());
                if whole {
                    let commit = job.commit(identity, draft, pieces, place, dropped);
                    return store.answer(commit).await.map(|()| None);
                }
                let append = shelf.append(identity, &job.names, draft, pieces);
                kept.0 = Some(store.health.suspect(append).await?);
                Ok(Some(kept))
            });
            let written = written.await;
            if let Err(StoreError::Io(_)) = written {
                // Its phone would only send it again.
                health.until_well().await;
            }
            written
        };
        health.patiently(in_turn).await
    }

    /// A write that has given way in a jam waits for a new turn, and goes if its upload is `dropped` first.
    async fn commit(
        &self,
        identity: Identity,
        draft: Option<Draft>,
        pieces: Vec<Bytes>,
        mut place: Option<OwnedSemaphorePermit>,
        mut dropped: oneshot::Receiver<()>,
    ) -> Result<Option<Sample>, StoreError> {
        let store @ Inner { shelf, health, .. } = &*self.store.0;
        let (mut draft, pieces) = shelf.unspool(draft, pieces).await?;
        loop {
            let write = store.commit(identity, &self.names, draft.take(), pieces.clone(), true);
            if let Some(outcome) = health.time(write, shelf.folder.is_none(), place).await {
                return outcome;
            }
            let turn = async {
                let place = health.place_in_a_slow_store().await;
                identity.expect(health.usable().await).map(|()| place)
            };
            place = tokio::select! {
                turn = turn => turn?,
                _ = &mut dropped => return Err(io::Error::other("the photo was given up").into()),
            };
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
        // Deleting a file can wait for the disk too, and counts as a draft until it is done.
        if let Some(draft) = self.0.take() {
            let place = self.1.take();
            RUNTIME.spawn_blocking(|| drop((draft, place)));
        }
    }
}
