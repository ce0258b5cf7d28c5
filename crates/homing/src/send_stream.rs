//! The writing half of a stream.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
#[cfg(feature = "server")]
use std::sync::Arc;
use std::task::{Context, Poll};

#[cfg(feature = "server")]
use homing_quic::Valve;
use homing_quic::{Connection, StreamId, WriteError};
use tokio::io::AsyncWrite;

use crate::hub::Finishing;
use crate::waiters::{Ticket, Topic};
use crate::{Session, StreamError};

/// The writing half of a stream. `shutdown` is [`finish`](Self::finish), and `flush` is not needed.
///
/// Dropping it unfinished resets it with code 0, so that a cut-off stream never looks complete.
#[derive(Debug)]
pub struct SendStream {
    session: Session,
    id: StreamId,
    phase: Phase,
    #[cfg(feature = "server")]
    fuse: Option<(Arc<Valve>, u64)>,
    /// Set while a write waits for the session's valve.
    #[cfg(feature = "server")]
    held: Option<Pin<Box<tokio::time::Sleep>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Open,
    Finished,
    Reset,
    Stopped(u64),
}

impl SendStream {
    pub(crate) fn new(session: Session, id: StreamId) -> Self {
        Self {
            session,
            id,
            phase: Phase::Open,
            #[cfg(feature = "server")]
            fuse: None,
            #[cfg(feature = "server")]
            held: None,
        }
    }

    /// A peer whose bytes are not taken is given none either. A valve tells nobody when it opens.
    #[cfg(feature = "server")]
    fn poll_valve(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        const LOOK: std::time::Duration = std::time::Duration::from_millis(100);
        while self
            .session
            .inspect(|it| it.is_shut() && it.close_reason().is_none())
        {
            let pause = self
                .held
                .get_or_insert_with(|| Box::pin(tokio::time::sleep(LOOK)));
            std::task::ready!(pause.as_mut().poll(cx));
            self.held = None;
        }
        Poll::Ready(())
    }

    pub fn id(&self) -> StreamId {
        self.id
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    /// A write that finds `valve` shut resets the stream with `code`, and fails.
    #[cfg(feature = "server")]
    pub fn set_fuse(&mut self, valve: Arc<Valve>, code: u64) {
        self.fuse = Some((valve, code));
    }

    /// Higher goes first; equals take turns. The default is 0. A fleet that is overloaded treats a
    /// client's stream above 0 as small messages, however many have piled up, so leave bulk data at 0 or below.
    pub fn set_priority(&mut self, priority: i8) {
        let set = |connection: &mut Connection| connection.set_priority(self.id, priority);
        self.session.with_connection(set);
    }

    /// Ends the stream after what was written. That is sent even if every handle is then dropped.
    pub fn finish(&mut self) -> Result<(), StreamError> {
        if self.phase == Phase::Finished {
            return Ok(());
        }
        let mut state = self.session.lock();
        let connection = state.core.connection_mut(self.session.key);
        let id = self.id;
        let finished = self.phase.attempt(connection, |it| it.finish(id));
        finished.unwrap_or(Err(StreamError::Ended))?;
        self.phase = Phase::Finished;
        state
            .entry(self.session.key)
            .finishing
            .push(Finishing { id, answer: None });
        state.touch();
        Ok(())
    }

    /// Abandons the stream. The peer reads what has reached it in order, then the error.
    pub fn reset(&mut self, code: u64) {
        let mut state = self.session.lock();
        let finishing = &mut state.entry(self.session.key).finishing;
        finishing.retain(|stream| stream.id != self.id);
        let connection = state.core.connection_mut(self.session.key);
        connection.reset(self.id, code);
        state.touch();
        self.phase = Phase::Reset;
    }

    /// Waits until the peer has acknowledged all of the finished stream (`None`), or has stopped it
    /// (its code). Acknowledged means received by the transport, not stored by the application.
    pub async fn stopped(&mut self) -> Result<Option<u64>, StreamError> {
        poll_fn(|cx| self.poll_stopped(cx)).await
    }

    pub fn poll_stopped(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<u64>, StreamError>> {
        let Self {
            session, id, phase, ..
        } = self;
        session.poll(cx, Topic::Write(*id), &mut Ticket::POLL.into(), |state| {
            let mut finishing = state.entry(session.key).finishing.iter();
            let answer = finishing.find(|stream| stream.id == *id);
            if let Some(answer) = answer.and_then(|stream| stream.answer) {
                return Some(Ok(answer.err()));
            }
            let closed = state.entry(session.key).closed;
            let connection = state.core.connection_mut(session.key);
            if *phase == Phase::Finished {
                return closed.then(|| Err(StreamError::gone(connection)));
            }
            match phase.attempt(connection, |it| it.write_room(*id))?.err()? {
                StreamError::Stopped(code) => Some(Ok(Some(code))),
                error => Some(Err(error)),
            }
        })
    }

    /// Writes as much of `parts` as there is room for, with a typed error.
    pub fn poll_write_parts(
        &mut self,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<Result<usize, StreamError>> {
        #[cfg(feature = "server")]
        std::task::ready!(self.poll_valve(cx));
        #[cfg(feature = "server")]
        if let Some((_, code)) = self.fuse.take_if(|it| !it.0.is_open()) {
            self.reset(code);
        }
        let Self {
            session, id, phase, ..
        } = self;
        session.poll(cx, Topic::Write(*id), &mut Ticket::POLL.into(), |state| {
            let connection = state.core.connection_mut(session.key);
            let mut total = 0;
            for part in parts.iter().filter(|part| !part.is_empty()) {
                let written = match phase.attempt(connection, |it| it.write(*id, part)) {
                    Some(Ok(written)) => written,
                    _ if total > 0 => break,
                    refusal => {
                        state.touch();
                        return refusal;
                    }
                };
                total += written;
                if written < part.len() {
                    break;
                }
            }
            state.touch();
            Some(Ok(total))
        })
    }
}

impl Phase {
    /// Acts on an open stream, and remembers a stop, which the transport may report only once.
    /// `None` if the stream is blocked.
    fn attempt<R>(
        &mut self,
        connection: &mut Connection,
        act: impl FnOnce(&mut Connection) -> Result<R, WriteError>,
    ) -> Option<Result<R, StreamError>> {
        let outcome = match *self {
            Self::Open => act(connection),
            Self::Stopped(code) => Err(WriteError::Stopped(code)),
            Self::Finished | Self::Reset => Err(WriteError::UnknownStream),
        };
        Some(match outcome {
            Ok(value) => Ok(value),
            Err(WriteError::Blocked) => return None,
            Err(WriteError::Stopped(code)) => {
                *self = Self::Stopped(code);
                Err(StreamError::Stopped(code))
            }
            Err(_) => Err(StreamError::gone(connection)),
        })
    }
}

impl AsyncWrite for SendStream {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_parts(cx, parts).map_err(Into::into)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.finish().map_err(Into::into))
    }
}

impl Drop for SendStream {
    fn drop(&mut self) {
        if matches!(self.phase, Phase::Open | Phase::Stopped(_)) {
            self.reset(0);
        }
        let mut state = self.session.lock();
        let entry = state.entry(self.session.key);
        entry.waiters.remove(Topic::Write(self.id), Ticket::POLL);
        entry.finishing.retain(|stream| stream.id != self.id);
    }
}
