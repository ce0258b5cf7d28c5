//! A request's body, which fails unless it ends as the client said that it would.

use std::error::Error;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use h3::error::StreamError;
use h3::server::RequestStream;
use homing::StreamId;
use hyper::body::{Body, Frame};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::outlet::Outlet;
use super::transport::Receiver;
use crate::tab::Tab;

pub(super) struct RequestBody {
    outlet: Arc<Outlet>,
    shared: Arc<Shared>,
    /// What is left of the content length, if one was given.
    missing: Option<u64>,
    next: Option<Bytes>,
    phase: Phase,
    underway: watch::Receiver<()>,
}

/// A request's stream, which its exchange owns. hyper keeps a body for as long as the service
/// neither reads nor closes, so it only borrows the stream. Dropping this stops it.
pub(super) struct Upload {
    shared: Arc<Shared>,
    pub outlet: Arc<Outlet>,
}

struct Shared {
    reading: Mutex<Option<Reading>>,
    awaiting_client: AtomicBool,
    id: StreamId,
    tab: Tab,
    /// The pieces that hyper holds, and who waits for it to let go of them.
    pieces: Mutex<(usize, Option<Waker>)>,
}

struct Reading {
    stream: RequestStream<Receiver, Bytes>,
    reader: Waker,
}

struct Piece {
    bytes: Bytes,
    shared: Arc<Shared>,
    _underway: watch::Receiver<()>,
}

impl Drop for Piece {
    fn drop(&mut self) {
        let (count, waker) = &mut *self.shared.pieces.lock();
        *count -= 1;
        waker.take().inspect(|it| it.wake_by_ref());
    }
}

impl Shared {
    /// While memory is tight, hyper gets one piece at a time.
    fn poll_room(&self, cx: &Context<'_>) -> Poll<()> {
        if self.pieces.lock().0 == 0 || !self.tab.is_tight() {
            return Poll::Ready(());
        }
        match &mut *self.pieces.lock() {
            (0, _) => Poll::Ready(()),
            (_, waker) => {
                *waker = Some(cx.waker().clone());
                Poll::Pending
            }
        }
    }
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Upload {
    pub fn new(stream: RequestStream<Receiver, Bytes>, id: StreamId, tab: Tab) -> Self {
        let reader = Waker::noop().clone();
        let shared = Shared {
            reading: Mutex::new(Some(Reading { stream, reader })),
            awaiting_client: AtomicBool::new(false),
            id,
            tab,
            pieces: Mutex::default(),
        };
        Self {
            shared: Arc::new(shared),
            outlet: Arc::new(Outlet::new()),
        }
    }

    /// Waits until the service's socket has taken all of the body, or will take no more.
    pub async fn passed_on(&self) {
        tokio::select! {
            biased;
            () = self.outlet.underway.closed() => {}
            () = self.outlet.broken.notified() => {}
        }
    }

    /// Whether the service, since the last call, has read or has wanted to. That tells a stuck
    /// service from a slow upload.
    pub fn has_progressed(&self) -> bool {
        self.outlet.take_progress() || self.awaits_client()
    }

    pub fn awaits_client(&self) -> bool {
        self.shared.awaiting_client.load(Relaxed)
    }

    /// Tells the client that no more is wanted (RFC 9114 §4.1), and fails the body.
    pub fn stop(&self) {
        self.outlet.abandon();
        if let Some(reading) = self.shared.reading.lock().take() {
            reading.reader.wake();
        }
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.stop();
    }
}

#[derive(PartialEq)]
enum Phase {
    Data,
    Trailers,
    Ended,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum BodyError {
    #[error("the body does not match its content-length")]
    Length,
    #[error("the request was refused before its end")]
    Stopped,
    #[error(transparent)]
    Stream(#[from] StreamError),
}

impl BodyError {
    pub fn caused(error: &(dyn Error + 'static)) -> bool {
        std::iter::successors(Some(error), |&error| error.source()).any(|error| error.is::<Self>())
    }
}

impl RequestBody {
    /// Where the headers leave it open, waits to see whether there is a body at all, unless the
    /// client has one that it holds back.
    pub async fn begin(
        upload: &Upload,
        length: Option<u64>,
        is_held_back: bool,
    ) -> Result<Self, BodyError> {
        let mut body = Self {
            shared: upload.shared.clone(),
            missing: length,
            next: None,
            phase: Phase::Data,
            underway: upload.outlet.underway.subscribe(),
            outlet: upload.outlet.clone(),
        };
        if length.map_or(!is_held_back, |length| length == 0) {
            poll_fn(|cx| body.poll_fill(cx)).await?;
        }
        Ok(body)
    }

    pub fn is_empty(&self) -> bool {
        self.phase == Phase::Ended && self.next.is_none()
    }

    /// The last bytes of a declared length are held until the stream has ended well, because they
    /// would make the request complete.
    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), BodyError>> {
        let mut reading = self.shared.reading.lock();
        let Reading { stream, reader } = reading.as_mut().ok_or(BodyError::Stopped)?;
        reader.clone_from(cx.waker());
        while self.phase == Phase::Data && (self.next.is_none() || self.missing == Some(0)) {
            let Some(mut data) = ready!(stream.poll_recv_data(cx))? else {
                self.phase = Phase::Trailers;
                break;
            };
            if let Some(missing) = &mut self.missing {
                *missing = missing
                    .checked_sub(data.remaining() as u64)
                    .ok_or(BodyError::Length)?;
            }
            self.next = Some(data.copy_to_bytes(data.remaining()));
        }
        if self.phase == Phase::Trailers {
            // They are dropped: few services read them, and they could overrule our headers.
            ready!(stream.poll_recv_trailers(cx))?;
            if self.missing.is_some_and(|missing| missing > 0) {
                return Poll::Ready(Err(BodyError::Length));
            }
            self.phase = Phase::Ended;
        }
        Poll::Ready(Ok(()))
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        self.shared.awaiting_client.store(false, Relaxed);
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = BodyError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BodyError>>> {
        ready!(self.shared.poll_room(cx));
        let filled = self.poll_fill(cx);
        self.outlet.note_progress();
        (self.shared.awaiting_client).store(filled.is_pending(), Relaxed);
        ready!(filled).inspect_err(|_| self.outlet.abandon())?;
        Poll::Ready(self.next.take().map(|bytes| {
            if self.shared.tab.is_tight() {
                (self.shared.tab).note_piece(self.shared.id, self.outlet.is_behind());
            }
            self.shared.pieces.lock().0 += 1;
            Ok(Frame::data(Bytes::from_owner(Piece {
                bytes,
                shared: self.shared.clone(),
                _underway: self.underway.clone(),
            })))
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.is_empty()
    }
}
