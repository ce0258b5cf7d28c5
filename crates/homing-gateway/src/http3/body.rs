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
use hyper::body::{Body, Frame};
use parking_lot::Mutex;

use super::transport::Receiver;

pub(super) struct RequestBody {
    upload: Upload,
    /// What is left of the content length, if one was given.
    missing: Option<u64>,
    next: Option<Bytes>,
    phase: Phase,
    progress: Arc<Progress>,
}

/// A request's stream. hyper keeps a body for as long as the service neither reads nor closes, so
/// the exchange needs a handle of its own with which to end it.
#[derive(Clone)]
pub(super) struct Upload(Arc<Mutex<Option<Reading>>>);

struct Reading {
    stream: RequestStream<Receiver, Bytes>,
    reader: Waker,
}

impl Upload {
    pub fn new(stream: RequestStream<Receiver, Bytes>) -> Self {
        let reader = Waker::noop().clone();
        Self(Arc::new(Mutex::new(Some(Reading { stream, reader }))))
    }

    /// Tells the client that no more is wanted (RFC 9114 §4.1), and fails the body.
    pub fn stop(&self) {
        if let Some(reading) = self.0.lock().take() {
            reading.reader.wake();
        }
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

/// Tells a stuck service from a slow upload.
#[derive(Default)]
pub(super) struct Progress {
    service_read: AtomicBool,
    awaiting_client: AtomicBool,
}

impl Progress {
    /// Whether the service, since the last call, has read or has wanted to.
    pub fn was_made(&self) -> bool {
        self.service_read.swap(false, Relaxed) || self.awaiting_client.load(Relaxed)
    }
}

impl RequestBody {
    /// Where the headers leave it open, waits to see whether there is a body at all.
    pub async fn begin(upload: Upload, length: Option<u64>) -> Result<Self, BodyError> {
        let mut body = Self {
            upload,
            missing: length,
            next: None,
            phase: Phase::Data,
            progress: Arc::default(),
        };
        if matches!(length, None | Some(0)) {
            poll_fn(|cx| body.poll_fill(cx)).await?;
        }
        Ok(body)
    }

    pub fn is_empty(&self) -> bool {
        self.phase == Phase::Ended && self.next.is_none()
    }

    pub fn progress(&self) -> Arc<Progress> {
        self.progress.clone()
    }

    /// The last bytes of a declared length are held until the stream has ended well, because they
    /// would make the request complete.
    fn poll_fill(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), BodyError>> {
        let mut reading = self.upload.0.lock();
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

impl Body for RequestBody {
    type Data = Bytes;
    type Error = BodyError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BodyError>>> {
        let filled = self.poll_fill(cx);
        self.progress.service_read.store(true, Relaxed);
        self.progress
            .awaiting_client
            .store(filled.is_pending(), Relaxed);
        ready!(filled)?;
        Poll::Ready(self.next.take().map(|data| Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        self.is_empty()
    }
}
