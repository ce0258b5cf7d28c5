//! The reading half of a stream.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

#[cfg(feature = "server")]
use homing_quic::Valve;
use homing_quic::{Inflow, ReadError, StreamId};
use tokio::io::{AsyncRead, ReadBuf};

use crate::waiters::{Ticket, Topic};
use crate::{Session, StreamError};

/// The reading half of a stream. Dropping it before its end stops it with code 0.
#[derive(Debug)]
pub struct RecvStream {
    session: Session,
    id: StreamId,
    /// The transport reports an end once, and a reader may ask again.
    end: Option<Result<(), ReadError>>,
    /// Tells the futures of `cut_off` of a reset that a read has taken from the transport.
    reset: OnceLock<Arc<OnceLock<u64>>>,
    #[cfg(feature = "server")]
    fuse: Option<(Arc<Valve>, u64)>,
}

impl RecvStream {
    pub(crate) fn new(session: Session, id: StreamId) -> Self {
        Self {
            session,
            id,
            end: None,
            reset: OnceLock::new(),
            #[cfg(feature = "server")]
            fuse: None,
        }
    }

    pub fn id(&self) -> StreamId {
        self.id
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    /// A read that finds `valve` shut stops the stream with `code`, and fails.
    #[cfg(feature = "server")]
    pub fn set_fuse(&mut self, valve: Arc<Valve>, code: u64) {
        self.fuse = Some((valve, code));
    }

    /// Asks the peer to send no more, and discards what is unread.
    pub fn stop(&mut self, code: u64) {
        if self.end.is_none() {
            self.end = Some(Err(ReadError::UnknownStream));
            let id = self.id;
            self.session
                .with_connection(|session| session.stop(id, code));
        }
    }

    /// Waits, without reading, until the stream is known never to arrive whole. What has arrived
    /// stays readable. For a stream that does arrive whole it waits for ever, and holds the session.
    pub fn cut_off(&self) -> impl Future<Output = StreamError> + Send + use<> {
        let (session, id) = (self.session.for_stream(), self.id);
        let taken = self.reset.get_or_init(Arc::default).clone();
        if let Some(Err(ReadError::Reset(code))) = self.end {
            _ = taken.set(code);
        }
        async move {
            let cause = session.wait(Topic::Read(id), |state, key, _| {
                let connection = state.core.connection(key);
                match connection.inflow(id) {
                    Inflow::Open => connection.close_reason().cloned().map(StreamError::Closed),
                    Inflow::Reset(code) => Some(StreamError::Reset(code)),
                    Inflow::Over => taken.get().copied().map(StreamError::Reset),
                }
            });
            cause.await
        }
    }

    /// Reads without a copy. `take` is shown the waiting bytes, piece by piece, and returns how
    /// many it took; taking less than a whole piece ends the call. It must not use or drop any
    /// handle. Returns the total taken, or `None` at the end of the stream.
    pub async fn read_with(
        &mut self,
        mut take: impl FnMut(&[u8]) -> usize,
    ) -> Result<Option<usize>, StreamError> {
        poll_fn(|cx| self.poll_read_with(cx, &mut take)).await
    }

    /// See [`read_with`](Self::read_with).
    pub fn poll_read_with(
        &mut self,
        cx: &mut Context<'_>,
        mut take: impl FnMut(&[u8]) -> usize,
    ) -> Poll<Result<Option<usize>, StreamError>> {
        #[cfg(feature = "server")]
        if let Some((_, code)) = self.fuse.take_if(|it| !it.0.is_open()) {
            self.stop(code);
        }
        let Self {
            session,
            id,
            end,
            reset,
            ..
        } = self;
        session.poll(cx, Topic::Read(*id), &mut Ticket::POLL.into(), |state| {
            let connection = state.core.connection_mut(session.key);
            let mut total = None;
            while end.is_none() {
                match connection.peek(*id) {
                    Ok([]) => {
                        connection.consume(*id, 0);
                        *end = Some(Ok(()));
                    }
                    Ok(piece) => {
                        let (offered, taken) = (piece.len(), take(piece).min(piece.len()));
                        connection.consume(*id, taken);
                        *total.get_or_insert(0) += taken;
                        if taken < offered {
                            break;
                        }
                    }
                    Err(ReadError::Blocked) => break,
                    Err(error) => *end = Some(Err(error)),
                }
            }
            if let (Some(Err(ReadError::Reset(code))), Some(taken)) = (*end, reset.get()) {
                _ = taken.set(code);
            }
            let outcome = match (total, *end) {
                (None, None) => return None,
                (Some(_), _) | (None, Some(Ok(()))) => Ok(total),
                (None, Some(Err(ReadError::Reset(code)))) => Err(StreamError::Reset(code)),
                (None, Some(Err(_))) => Err(StreamError::gone(connection)),
            };
            state.touch();
            Some(outcome)
        })
    }
}

impl AsyncRead for RecvStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let copy = |piece: &[u8]| {
            let len = piece.len().min(buffer.remaining());
            buffer.put_slice(&piece[..len]);
            len
        };
        let read = self.poll_read_with(cx, copy);
        read.map(|read| read.map(drop).map_err(Into::into))
    }
}

impl Drop for RecvStream {
    fn drop(&mut self) {
        self.stop(0);
        let mut state = self.session.lock();
        let waiters = &mut state.entry(self.session.key).waiters;
        waiters.remove(Topic::Read(self.id), Ticket::POLL);
    }
}
