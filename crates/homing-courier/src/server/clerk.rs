//! Takes one session's photos. The disk is touched only on blocking threads.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use homing::StreamId;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinHandle, spawn_blocking};

use super::Shared;
use crate::protocol::Desk;
use crate::{Draft, Name, PhotoStore, Refusal, StoreError};

/// A photo is written in pieces of this size. While one is being written, one more may gather.
const BATCH_BYTES: usize = 128 * 1024;

type Turn = dyn Future<Output = Result<OwnedSemaphorePermit, AcquireError>> + Send;

pub(super) struct Clerk {
    shared: Arc<Shared>,
    photos: Vec<Photo>,
}

pub(super) enum Progress {
    /// The stream may be read again.
    Room,
    Done(Result<(), Refusal>),
}

struct Photo {
    stream: StreamId,
    names: Arc<(Name, Name)>,
    batch: Vec<u8>,
    whole: bool,
    draft: Option<Draft>,
    /// Its place in the queue for the disk.
    turn: Option<Pin<Box<Turn>>>,
    /// Gives the draft back, unless it committed it.
    writing: Option<JoinHandle<Result<Option<Draft>, StoreError>>>,
}

impl Clerk {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            photos: Vec::new(),
        }
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<(StreamId, Progress)> {
        let Some(store) = &self.shared.store else {
            return Poll::Pending;
        };
        for photo in &mut self.photos {
            let Poll::Ready(progress) = photo.poll(cx, store, &self.shared.writes) else {
                continue;
            };
            let stream = photo.stream;
            if let Progress::Done(_) = progress {
                self.abandon_photo(stream);
            }
            return Poll::Ready((stream, progress));
        }
        Poll::Pending
    }

    fn photo(&mut self, stream: StreamId) -> Option<&mut Photo> {
        self.photos.iter_mut().find(|photo| photo.stream == stream)
    }
}

impl Desk for Clerk {
    fn begin_photo(
        &mut self,
        stream: StreamId,
        driver: &Name,
        delivery: &Name,
    ) -> Result<(), Refusal> {
        self.shared.store.as_ref().ok_or(Refusal::StoreFailed)?;
        let names = Arc::new((driver.clone(), delivery.clone()));
        self.photos.push(Photo {
            stream,
            names,
            batch: Vec::new(),
            whole: false,
            draft: None,
            turn: None,
            writing: None,
        });
        Ok(())
    }

    fn wants_photo_bytes(&mut self, stream: StreamId) -> bool {
        self.photo(stream)
            .is_some_and(|photo| photo.batch.len() < BATCH_BYTES)
    }

    fn photo_bytes(&mut self, stream: StreamId, bytes: &[u8]) {
        if let Some(photo) = self.photo(stream) {
            photo.batch.extend_from_slice(bytes);
        }
    }

    fn end_photo(&mut self, stream: StreamId) {
        if let Some(photo) = self.photo(stream) {
            photo.whole = true;
        }
    }

    fn abandon_photo(&mut self, stream: StreamId) {
        self.photos.retain(|photo| photo.stream != stream);
        self.photos.shrink_to_fit();
    }
}

impl Photo {
    fn poll(
        &mut self,
        cx: &mut Context<'_>,
        store: &PhotoStore,
        writes: &Arc<Semaphore>,
    ) -> Poll<Progress> {
        if let Some(writing) = &mut self.writing {
            let written = ready!(Pin::new(writing).poll(cx));
            self.writing = None;
            match written.unwrap_or_else(|panic| Err(StoreError::Io(panic.into()))) {
                Ok(Some(draft)) => self.draft = Some(draft),
                Ok(None) => return Poll::Ready(Progress::Done(Ok(()))),
                Err(error) => {
                    let (driver, delivery) = &*self.names;
                    tracing::warn!(%driver, %delivery, %error, "refused a photo");
                    return Poll::Ready(Progress::Done(Err(error.refusal())));
                }
            }
        }
        if !self.whole && self.batch.len() < BATCH_BYTES {
            return Poll::Pending;
        }
        let join_queue = || Box::pin(writes.clone().acquire_owned()) as _;
        let permit = ready!(self.turn.get_or_insert_with(join_queue).as_mut().poll(cx));
        self.turn = None;
        let (store, names, whole) = (store.clone(), self.names.clone(), self.whole);
        let (draft, batch) = (self.draft.take(), std::mem::take(&mut self.batch));
        self.writing = Some(spawn_blocking(move || {
            let _permit = permit;
            let mut draft = draft.map_or_else(|| store.begin(&names.0, &names.1), Ok)?;
            draft.write(&batch)?;
            if whole {
                draft.commit().map(|()| None)
            } else {
                Ok(Some(draft))
            }
        }));
        Poll::Ready(Progress::Room)
    }
}

impl Drop for Photo {
    fn drop(&mut self) {
        // Deleting a file can wait for the disk too.
        if let (Some(draft), Ok(runtime)) =
            (self.draft.take(), tokio::runtime::Handle::try_current())
        {
            runtime.spawn_blocking(|| drop(draft));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;
    use crate::{Config, Courier, TokenKey};

    #[test]
    fn photos_that_are_cut_off_do_not_pile_up_behind_a_stalled_disk() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.max_blocking_threads(1).build().unwrap();
        let _entered = runtime.enter();
        let (resume, stall) = std::sync::mpsc::channel::<()>();
        spawn_blocking(move || stall.recv());

        let root = tempfile::tempdir().unwrap();
        let store = PhotoStore::open(root.path()).unwrap();
        let courier = Courier::new(Config::new(TokenKey::new(&[7; 32])), Some(store.clone()));
        let (mut clerk, name) = (Clerk::new(courier.0), Name::from(1));
        let mut begin = |stream| {
            clerk.begin_photo(stream, &name, &name).unwrap();
            clerk.photo_bytes(stream, &[1; BATCH_BYTES]);
            _ = clerk.poll(&mut Context::from_waker(Waker::noop()));
            let held = Arc::downgrade(&clerk.photos[0].names);
            clerk.abandon_photo(stream);
            held
        };
        let held: Vec<_> = (0..600)
            .map(|index| begin(StreamId(8 + 4 * index)))
            .collect();
        let waiting = held.iter().filter(|names| names.strong_count() > 0).count();
        assert!(waiting <= 256, "{waiting} writes wait");

        // A photo that had to wait for its turn is stored when the disk resumes.
        let stream = StreamId(8000);
        clerk.begin_photo(stream, &name, &name).unwrap();
        clerk.photo_bytes(stream, b"whole");
        clerk.end_photo(stream);
        _ = clerk.poll(&mut Context::from_waker(Waker::noop()));
        drop(resume);
        let mut next = || {
            runtime
                .block_on(std::future::poll_fn(|cx| clerk.poll(cx)))
                .1
        };
        while !matches!(next(), Progress::Done(_)) {}
        assert_eq!(std::fs::read(store.path(&name, &name)).unwrap(), b"whole");
    }
}
