//! Plain streams, for a protocol of the application's own.

use std::future::poll_fn;
use std::io::IoSlice;
use std::sync::Arc;

use homing::{CloseReason, RecvStream, SendStream, Session, StreamError};
use parking_lot::Mutex;

use crate::arrivals::{Arrival, Arrivals, InUse};
use crate::link::Link;
use crate::runtime::apart;
use crate::{HomingError, LinkEvent, Networks, Settings};

/// Opens streams to a fleet. They survive a change of network, and end with their backend.
#[derive(uniffi::Object)]
pub struct StreamClient {
    link: Arc<Link>,
    arrivals: Arc<Arrivals>,
}

/// A stream in both directions. Releasing it before `finish` resets it.
#[derive(uniffi::Object)]
pub struct ByteStream {
    link: Arc<Link>,
    send: Half<SendStream>,
    recv: Half<RecvStream>,
    _session: InUse,
}

/// Callers take turns, and `abort` can still reach the stream while one of them waits.
struct Half<S> {
    stream: Mutex<S>,
    turn: tokio::sync::Mutex<()>,
    aborted: tokio::sync::Notify,
}

#[uniffi::export]
impl StreamClient {
    /// `alpn` names the protocol, such as `homing/tcp` for a forwarded TCP service. Without
    /// `networks`, it uses the default route.
    #[uniffi::constructor(default(networks = None))]
    pub fn new(
        settings: Settings,
        alpn: String,
        networks: Option<Arc<Networks>>,
    ) -> Result<Self, HomingError> {
        let link = Link::open(settings, alpn.as_bytes(), networks)?;
        let arrivals = Arc::new(Arrivals::new());
        Ok(Self { link, arrivals })
    }

    /// A new stream on the newest session, which is dialled first if need be. A call that waits for
    /// one of a session's streams to end takes one of the next session's, if that comes first.
    pub async fn open_stream(&self) -> Result<ByteStream, HomingError> {
        let (link, client) = (self.link.clone(), self.link.client()?);
        let arrivals = self.arrivals.clone();
        self.link
            .run(apart(async move {
                let dial = async || client.session().await.map_err(|it| link.dial_failure(it));
                let mut session = dial().await?;
                let ((send, recv), in_use) = loop {
                    let in_use = arrivals.watch(&client, &session);
                    if is_spent(&session) {
                        session = dial().await?;
                        continue;
                    }
                    session = tokio::select! {
                        biased;
                        opened = session.open_bi() => break (opened.map_err(StreamError::Closed)?, in_use),
                        next = client.session_after(&session) => next,
                    };
                };
                // An empty write announces the stream, for services that speak first.
                _ = session.with_connection(|connection| connection.write(send.id(), &[]));
                Ok(ByteStream::new(link, ((send, recv), in_use)))
            }))
            .await
    }

    /// The next stream that a backend has opened, on any of the last 16 sessions, even one that has
    /// ended. The client stays connected while this waits.
    pub async fn accept_stream(&self) -> Result<ByteStream, HomingError> {
        let (link, client) = (self.link.clone(), self.link.client()?);
        let arrivals = self.arrivals.clone();
        let stay_connected = apart(async move {
            let mut session = client.session().await.map_err(|it| link.dial_failure(it))?;
            loop {
                arrivals.watch(&client, &session);
                session = client.session_after(&session).await;
            }
        });
        let accept = async {
            tokio::select! {
                biased;
                Some(arrival) = self.arrivals.next() => Ok(ByteStream::new(self.link.clone(), arrival)),
                failure = stay_connected => failure,
            }
        };
        self.link.run(accept).await
    }

    /// The next event. Only the latest 16 are kept.
    pub async fn next_event(&self) -> Result<LinkEvent, HomingError> {
        self.link.next_event().await
    }

    /// Ends every call that is waiting. The session closes once its streams are released too.
    pub async fn shutdown(&self) {
        self.arrivals.close();
        self.link.shutdown().await;
    }
}

#[uniffi::export]
impl ByteStream {
    /// Returns once all of `data` is queued. A call that is cancelled may have queued a part.
    pub async fn write(&self, data: Vec<u8>) -> Result<(), HomingError> {
        let mut rest = &data[..];
        let write = poll_fn(|cx| {
            let mut send = self.send.stream.lock();
            while !rest.is_empty() {
                rest =
                    &rest[std::task::ready!(send.poll_write_parts(cx, &[IoSlice::new(rest)]))?..];
            }
            Ok(()).into()
        });
        self.link.run(self.send.in_turn(write)).await
    }

    /// Ends the stream, and returns once the backend's transport has every byte.
    pub async fn finish(&self) -> Result<(), HomingError> {
        let finish = async {
            self.send.stream.lock().finish()?;
            let stopped = poll_fn(|cx| self.send.stream.lock().poll_stopped(cx)).await?;
            stopped.map_or(Ok(()), |code| Err(StreamError::Stopped(code)))
        };
        self.link.run(self.send.in_turn(finish)).await
    }

    /// Returns once `read` would not wait. It takes nothing, so a timeout belongs around this call.
    pub async fn readable(&self) -> Result<(), HomingError> {
        let wait = poll_fn(|cx| self.recv.stream.lock().poll_read_with(cx, |_| 0));
        self.link.run(self.recv.in_turn(wait)).await.map(drop)
    }

    /// The bytes that have arrived, as soon as there are any, or nothing at the stream's end.
    /// A call that is cancelled takes nothing, but a Kotlin block around it can drop what it returned.
    /// If a timeout ends the block in which the last call returned, later calls throw `InvalidInput`.
    pub async fn read(&self) -> Result<Option<Vec<u8>>, HomingError> {
        let mut data = Vec::new();
        let mut take = |piece: &[u8]| {
            data.extend_from_slice(piece);
            piece.len()
        };
        let read = poll_fn(|cx| self.recv.stream.lock().poll_read_with(cx, &mut take));
        let read = self.link.run(self.recv.in_turn(read)).await?;
        Ok(read.map(|_| data))
    }

    /// Abandons both directions, tells the backend `code`, and ends the calls that are waiting.
    pub fn abort(&self, code: u32) {
        self.send.stream.lock().reset(code.into());
        self.recv.stream.lock().stop(code.into());
        self.send.aborted.notify_waiters();
        self.recv.aborted.notify_waiters();
    }
}

/// Whether the client gave this session only for the streams that came on it. One that its backend
/// has refused is not, since the caller must hear of that.
fn is_spent(session: &Session) -> bool {
    let is_refusal = |reason| matches!(reason, CloseReason::Application { code: 1.., .. });
    session.close_reason().is_some_and(|it| !is_refusal(it))
}

impl ByteStream {
    fn new(link: Arc<Link>, ((send, recv), in_use): Arrival) -> Self {
        let (send, recv) = (Half::new(send), Half::new(recv));
        Self {
            link,
            send,
            recv,
            _session: in_use,
        }
    }
}

impl<S> Half<S> {
    fn new(stream: S) -> Self {
        Self {
            stream: stream.into(),
            turn: ().into(),
            aborted: tokio::sync::Notify::new(),
        }
    }

    async fn in_turn<T>(
        &self,
        call: impl Future<Output = Result<T, StreamError>>,
    ) -> Result<T, StreamError> {
        let _turn = self.turn.lock().await;
        tokio::select! {
            biased;
            () = self.aborted.notified() => Err(StreamError::Ended),
            outcome = call => outcome,
        }
    }
}
