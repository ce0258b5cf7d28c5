//! Plain streams, for a protocol of the application's own.

use std::future::poll_fn;
use std::io::IoSlice;
use std::sync::Arc;

use homing::{CloseReason, RecvStream, SendStream, Session, StreamError};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::arrivals::{Arrival, Arrivals, InUse};
use crate::link::Link;
use crate::runtime::apart;
use crate::{HomingError, LinkEvent, Networks, Settings};

/// Opens streams to a fleet. They survive a change of network, and end with their backend.
#[derive(uniffi::Object)]
pub struct StreamClient {
    link: Arc<Link>,
    arrivals: Arc<Arrivals>,
    /// The stream that has come from a backend, and has not been confirmed.
    peeked: Mutex<Option<Arc<ByteStream>>>,
    peeking: tokio::sync::Mutex<()>,
}

/// A stream in both directions. Releasing it before `finish` resets it.
#[derive(uniffi::Object)]
pub struct ByteStream {
    link: Arc<Link>,
    send: Arc<Half<SendStream>>,
    /// It queues the rest of a long write, unless the stream is released.
    writer: Mutex<JoinSet<()>>,
    recv: Half<RecvStream>,
    /// The bytes that have left the transport, and have not been confirmed.
    peeked: Mutex<Option<Vec<u8>>>,
    _session: InUse,
}

/// Callers take turns, and `abort` can still reach the stream while one of them waits.
struct Half<S> {
    stream: Mutex<S>,
    turn: Arc<tokio::sync::Mutex<()>>,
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
        Ok(Self {
            link,
            arrivals: Arc::new(Arrivals::new()),
            peeked: Mutex::default(),
            peeking: ().into(),
        })
    }

    /// A new stream on the newest session, which is dialled first if need be. A call that waits for
    /// one of a session's streams to end takes one of the next session's, if that comes first.
    pub async fn open_stream(&self) -> Result<ByteStream, HomingError> {
        let (link, client) = (self.link.clone(), self.link.client()?);
        let arrivals = self.arrivals.clone();
        self.link
            .run(apart(async move {
                let watch = |it: &Session| drop(arrivals.watch(&client, it));
                client.pass_over_ended_sessions(watch).await;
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
    /// ended. It gives the same one until `confirm_stream`. The client stays connected while this waits.
    pub async fn peek_stream(&self) -> Result<Arc<ByteStream>, HomingError> {
        self.link.run(self.next_stream(|it| it.clone())).await
    }

    /// Says that the application has the stream that `peek_stream` gave.
    pub fn confirm_stream(&self) {
        let _confirmed = self.peeked.lock().take();
    }

    /// `peek_stream` and `confirm_stream` in one call, which Kotlin does not have.
    pub async fn accept_stream(&self) -> Result<Arc<ByteStream>, HomingError> {
        self.link.run(self.next_stream(Option::take)).await
    }

    pub fn link_state(&self) -> crate::LinkState {
        self.link.state()
    }

    /// Says when a quiet phone checks that the fleet can still reach it. Call it at any time.
    pub fn set_watching(&self, watching: crate::Watching) {
        _ = self
            .link
            .client()
            .map(|it| it.set_watching(watching.into()));
    }

    /// The next event. Only the latest 16 are kept.
    pub async fn next_event(&self) -> Result<LinkEvent, HomingError> {
        self.link.next_event().await
    }

    /// Ends every call that is waiting. The session closes once its streams are released too.
    pub async fn shutdown(&self) {
        self.arrivals.close();
        self.confirm_stream();
        self.link.shutdown().await;
    }
}

/// Clones or takes what has been peeked at.
type Give<T> = fn(&mut Option<T>) -> Option<T>;

impl StreamClient {
    async fn next_stream(
        &self,
        give: Give<Arc<ByteStream>>,
    ) -> Result<Arc<ByteStream>, HomingError> {
        let _turn = self.peeking.lock().await;
        loop {
            if let Some(stream) = give(&mut self.peeked.lock()) {
                return Ok(stream);
            }
            let (link, client) = (self.link.clone(), self.link.client()?);
            let arrivals = self.arrivals.clone();
            let stay_connected = apart(async move {
                let mut session = client.session().await.map_err(|it| link.dial_failure(it))?;
                loop {
                    arrivals.watch(&client, &session);
                    session = client.session_after(&session).await;
                }
            });
            let arrival = tokio::select! {
                biased;
                Some(arrival) = self.arrivals.next() => arrival,
                failure = stay_connected => return failure,
            };
            *self.peeked.lock() = Some(ByteStream::new(self.link.clone(), arrival).into());
        }
    }
}

#[uniffi::export]
impl ByteStream {
    /// Returns once all of `data` is queued. A call that is cancelled sends all of it or none.
    pub async fn write(&self, data: Vec<u8>) -> Result<(), HomingError> {
        let write = async {
            let turn = self.send.turn.clone().lock_owned().await;
            let mut queued = self.send.write_some(&data).await?;
            if queued == data.len() {
                return Ok(());
            }
            // The rest must follow, whatever becomes of the call.
            let (send, (tell, outcome)) = (self.send.clone(), oneshot::channel());
            self.write_apart(async move {
                let rest = async {
                    while queued < data.len() {
                        queued += send.write_some(&data[queued..]).await?;
                    }
                    Ok(())
                };
                _ = tell.send(rest.await);
                drop(turn);
            });
            outcome.await.unwrap_or(Err(StreamError::Ended))
        };
        self.link.run(write).await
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

    /// Returns once `peek` would not wait.
    pub async fn readable(&self) -> Result<(), HomingError> {
        self.peek().await.map(drop)
    }

    /// The bytes that have arrived, as soon as there are any, or nothing at the stream's end. It gives
    /// the same bytes until `confirm`.
    pub async fn peek(&self) -> Result<Option<Vec<u8>>, HomingError> {
        self.next_bytes(|it| it.clone()).await
    }

    /// Says that the application has the bytes that `peek` gave.
    pub fn confirm(&self) {
        *self.peeked.lock() = None;
    }

    /// `peek` and `confirm` in one call, which Kotlin does not have.
    pub async fn read(&self) -> Result<Option<Vec<u8>>, HomingError> {
        self.next_bytes(Option::take).await
    }

    /// Abandons both directions, tells the backend `code`, and ends the calls that are waiting.
    pub fn abort(&self, code: u32) {
        self.send.stream.lock().reset(code.into());
        self.recv.stream.lock().stop(code.into());
        self.confirm();
        self.send.aborted.notify_waiters();
        self.recv.aborted.notify_waiters();
    }
}

/// Whether the client gave this session only for the streams that came on it. One that its backend
/// has just refused is not, since the caller must hear of that.
fn is_spent(session: &Session) -> bool {
    let is_refusal = |reason| matches!(reason, CloseReason::Application { code: 1.., .. });
    session.close_reason().is_some_and(|it| !is_refusal(it))
}

impl ByteStream {
    fn write_apart(&self, write: impl Future<Output = ()> + Send + 'static) {
        let mut writer = self.writer.lock();
        // The last one has ended, since it has given up its turn.
        *writer = JoinSet::new();
        writer.spawn(write);
    }

    async fn next_bytes(&self, give: Give<Vec<u8>>) -> Result<Option<Vec<u8>>, HomingError> {
        let next = poll_fn(|cx| {
            let mut peeked = self.peeked.lock();
            if peeked.is_none() {
                let keep = |piece: &[u8]| {
                    peeked.get_or_insert_default().extend_from_slice(piece);
                    piece.len()
                };
                std::task::ready!(self.recv.stream.lock().poll_read_with(cx, keep))?;
            }
            Ok(give(&mut peeked)).into()
        });
        self.link.run(self.recv.in_turn(next)).await
    }

    fn new(link: Arc<Link>, ((send, recv), in_use): Arrival) -> Self {
        Self {
            link,
            send: Half::new(send).into(),
            writer: Mutex::default(),
            recv: Half::new(recv),
            peeked: Mutex::default(),
            _session: in_use,
        }
    }
}

impl Half<SendStream> {
    async fn write_some(&self, data: &[u8]) -> Result<usize, StreamError> {
        let write = poll_fn(|cx| match data {
            [] => Ok(0).into(),
            _ => (self.stream.lock()).poll_write_parts(cx, &[IoSlice::new(data)]),
        });
        self.unless_aborted(write).await
    }
}

impl<S> Half<S> {
    fn new(stream: S) -> Self {
        Self {
            stream: stream.into(),
            turn: Arc::default(),
            aborted: tokio::sync::Notify::new(),
        }
    }

    async fn in_turn<T>(
        &self,
        call: impl Future<Output = Result<T, StreamError>>,
    ) -> Result<T, StreamError> {
        let _turn = self.turn.lock().await;
        self.unless_aborted(call).await
    }

    async fn unless_aborted<T>(
        &self,
        call: impl Future<Output = Result<T, StreamError>>,
    ) -> Result<T, StreamError> {
        tokio::select! {
            biased;
            () = self.aborted.notified() => Err(StreamError::Ended),
            outcome = call => outcome,
        }
    }
}
