//! The application's handle on a session.

use std::fmt;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use homing_quic::{CloseReason, Connection, ConnectionId, Dir, Event, SessionStats, StreamId};
use parking_lot::MutexGuard;
use rustls::pki_types::CertificateDer;

use crate::hub::{Core, Hub, State};
use crate::waiters::{Ticket, Topic};
use crate::{Attendant, RecvStream, SendStream};

/// One session, at either end. Clones share it.
///
/// Once every clone and stream is dropped, and the ends of its streams are acknowledged, it
/// closes with code 0. A `poll_` method wakes only the task that called it last.
pub struct Session {
    hub: Arc<Hub<dyn Core>>,
    pub(crate) key: u32,
    /// It belongs to a half of a stream.
    is_for_stream: bool,
}

impl Session {
    /// Takes over a handle that has been counted already.
    pub(crate) fn new(hub: Arc<Hub<dyn Core>>, key: u32) -> Self {
        Self {
            hub,
            key,
            is_for_stream: false,
        }
    }

    /// A handle that keeps the session, but is not taken to be looking out for the peer's streams.
    pub(crate) fn for_stream(&self) -> Self {
        let mut state = self.lock();
        let entry = state.entry(self.key);
        entry.handles += 1;
        entry.stream_handles += 1;
        Self {
            hub: self.hub.clone(),
            key: self.key,
            is_for_stream: true,
        }
    }

    /// Opens a stream in both directions. It waits while the peer's limit on streams is reached.
    pub async fn open_bi(&self) -> Result<(SendStream, RecvStream), CloseReason> {
        let id = self.wait(Topic::Open(Dir::Bidi), Self::try_stream).await?;
        Ok(self.handles(id))
    }

    pub async fn open_uni(&self) -> Result<SendStream, CloseReason> {
        let id = self.wait(Topic::Open(Dir::Uni), Self::try_stream).await?;
        Ok(SendStream::new(self.for_stream(), id))
    }

    /// The peer's next stream. The peer is heard of only once it has written to the stream.
    pub async fn accept_bi(&self) -> Result<(SendStream, RecvStream), CloseReason> {
        let id = self.wait(Topic::Accept(Dir::Bidi), Self::try_stream);
        Ok(self.handles(id.await?))
    }

    pub async fn accept_uni(&self) -> Result<RecvStream, CloseReason> {
        let id = self.wait(Topic::Accept(Dir::Uni), Self::try_stream).await?;
        Ok(RecvStream::new(self.for_stream(), id))
    }

    pub fn poll_open_bi(
        &self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<(SendStream, RecvStream), CloseReason>> {
        let id = self.poll_stream(cx, Topic::Open(Dir::Bidi));
        id.map_ok(|id| self.handles(id))
    }

    pub fn poll_open_uni(&self, cx: &mut Context<'_>) -> Poll<Result<SendStream, CloseReason>> {
        let id = self.poll_stream(cx, Topic::Open(Dir::Uni));
        id.map_ok(|id| SendStream::new(self.for_stream(), id))
    }

    pub fn poll_accept_bi(
        &self,
        cx: &mut Context<'_>,
    ) -> Poll<Result<(SendStream, RecvStream), CloseReason>> {
        let id = self.poll_stream(cx, Topic::Accept(Dir::Bidi));
        id.map_ok(|id| self.handles(id))
    }

    pub fn poll_accept_uni(&self, cx: &mut Context<'_>) -> Poll<Result<RecvStream, CloseReason>> {
        let id = self.poll_stream(cx, Topic::Accept(Dir::Uni));
        id.map_ok(|id| RecvStream::new(self.for_stream(), id))
    }

    /// Closes at once. What the peer has not acknowledged is lost: see [`SendStream::stopped`].
    pub fn close(&self, code: u64, reason: &str) {
        let now = self.hub.clock.now();
        self.with_connection(|connection| connection.close(now, code, reason));
    }

    /// Closes a client's session with code 0, whoever holds it, once the finished streams that are
    /// [lasting](Connection::mark_lasting) have been acknowledged, or after three minutes.
    /// `Client::session` gives another meanwhile. A server's session closes at once.
    pub fn leave(&self) {
        self.lock().leave(self.hub.clock.now(), self.key);
    }

    /// Waits until the session has ended, or some holder has [left](Self::leave) it.
    pub async fn left(&self) {
        self.wait(Topic::Close, |state, key, _| {
            let has_ended = state.core.connection(key).close_reason().is_some();
            (has_ended || state.entry(key).is_left).then_some(())
        })
        .await
    }

    /// Closes the session after this long, if it lasts. The wait does not keep it open.
    pub async fn close_after(self, wait: Duration, code: u64, reason: &str) {
        let session = self.into_bystander();
        let _ = tokio::time::timeout(wait, session.closed()).await;
        session.close(code, reason);
    }

    /// Says that nothing more of what the peer has sent should be acted on. Close the session next.
    pub fn disown(&self) {
        self.lock().entry(self.key).is_disowned = true;
    }

    /// Waits until the session ends after [`disown`](Self::disown). If it ends otherwise, this never does.
    pub async fn disowned(&self) {
        self.wait(Topic::Close, |state, key, _| {
            state.entry(key).is_disowned.then_some(())
        })
        .await
    }

    /// Makes this a handle that does not keep the session open.
    pub fn into_bystander(self) -> Bystander {
        let mut state = self.lock();
        state.entry(self.key).bystanders += 1;
        state.release_if_done(self.hub.clock.now(), self.key);
        drop(state);
        Bystander(self)
    }

    pub fn close_reason(&self) -> Option<CloseReason> {
        self.inspect(|connection| connection.close_reason().cloned())
    }

    /// Waits for the session's end.
    pub async fn closed(&self) -> CloseReason {
        self.wait(Topic::Close, |state, key, _| {
            state.core.connection(key).close_reason().cloned()
        })
        .await
    }

    /// Waits until the backend wants this session to make way, or it has ended. Start nothing new
    /// on it afterwards.
    pub async fn draining(&self) {
        self.wait(Topic::Drain, |state, key, _| {
            let entry = state.entry(key);
            (entry.draining || entry.closed).then_some(())
        })
        .await
    }

    /// Lets a backend that holds more than its share ask this session to [make way](Self::draining),
    /// whenever it has no more than `lasting_streams` open.
    pub fn allow_moving(&self, lasting_streams: u8) {
        self.with_connection(|connection| connection.allow_moving(lasting_streams));
    }

    pub fn is_draining(&self) -> bool {
        self.lock().entry(self.key).draining
    }

    /// Waits for the session's next move, and returns the peer's validated address.
    pub async fn moved(&self) -> Result<SocketAddr, CloseReason> {
        let moves = self.stats().moves;
        self.wait(Topic::Move, |state, key, _| {
            let connection = state.core.connection(key);
            if connection.stats().moves != moves {
                return Some(Ok(state.core.peer_address(key)));
            }
            connection.close_reason().cloned().map(Err)
        })
        .await
    }

    /// A name that both ends know and that never changes, for logs. `{:?}` prints it in hex.
    pub fn id(&self) -> ConnectionId {
        self.inspect(Connection::first_id)
    }

    /// The address that the session runs on now. It has answered a challenge.
    pub fn peer_address(&self) -> SocketAddr {
        self.lock().core.peer_address(self.key)
    }

    /// On a server, the certificate that the client proved, if one was demanded.
    pub fn client_certificate(&self) -> Option<CertificateDer<'static>> {
        self.inspect(|connection| connection.client_certificate().cloned())
    }

    pub fn alpn(&self) -> Vec<u8> {
        self.inspect(|connection| connection.alpn().to_vec())
    }

    pub fn is_resumed(&self) -> bool {
        self.inspect(Connection::is_resumed)
    }

    /// How long ago the peer's last packet came.
    pub fn heard_ago(&self) -> Duration {
        self.inspect(|it| it.heard_ago(self.hub.clock.now()))
    }

    pub fn stats(&self) -> SessionStats {
        self.inspect(Connection::stats)
    }

    /// The transport's next event, for an application that serves all of a session's streams from
    /// one task through [`with_connection`](Self::with_connection). `Closed` repeats.
    ///
    /// # Panics
    /// If a stream has been opened or accepted as a handle. Use [`handles`](Self::handles) for those.
    pub fn poll_event(&self, cx: &mut Context<'_>) -> Poll<Event> {
        self.poll(cx, Topic::AnyEvent, &mut Ticket::POLL.into(), |state| {
            state.entry(self.key).pop_event()
        })
    }

    /// Hands over a two-way stream that was opened or accepted through
    /// [`with_connection`](Self::with_connection). Call it once, and ignore that stream's later events.
    pub fn handles(&self, id: StreamId) -> (SendStream, RecvStream) {
        let send = SendStream::new(self.for_stream(), id);
        (send, RecvStream::new(self.for_stream(), id))
    }

    /// Has [`poll_event`](Self::poll_event) give one `Event::Alarm` after this long, in place of any
    /// that was set before. It costs less than a timer of the runtime's for each session.
    pub fn set_alarm(&self, after: Duration) {
        let at = self.hub.clock.now() + after;
        self.with_connection(|connection| connection.set_alarm(at));
    }

    /// On a server, has the worker hand events straight to `attendant`, for as long as that lives.
    /// It costs less than waking a task for each. [`poll_event`](Self::poll_event) still gives
    /// `Closed`, and every event that comes while earlier ones wait there.
    pub fn set_attendant<A: Attendant>(&self, attendant: &Arc<A>) {
        let mut state = self.lock();
        if state.core.calls_attendants() {
            let entry = state.entry(self.key);
            entry.attendant = Some(Arc::downgrade(attendant) as _);
            entry.attendant_bytes = size_of::<A>().try_into().unwrap_or(0);
        }
    }

    /// Acts on the connection itself; whatever that queues is sent. Leave its datagrams, timers and
    /// events alone. `act` must not use or drop any handle, which would deadlock.
    pub fn with_connection<R>(&self, act: impl FnOnce(&mut Connection) -> R) -> R {
        let mut state = self.lock();
        state.touch();
        act(state.core.connection_mut(self.key))
    }

    /// Looks at the connection, with the time by its clock. `look` must not use or drop any handle.
    pub fn look<R>(&self, look: impl FnOnce(&Connection, homing_quic::Time) -> R) -> R {
        self.inspect(|it| look(it, self.hub.clock.now()))
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, State<dyn Core>> {
        self.hub.state.lock()
    }

    pub(crate) fn inspect<R>(&self, look: impl FnOnce(&Connection) -> R) -> R {
        look(self.lock().core.connection(self.key))
    }

    fn try_stream(
        state: &mut State<dyn Core>,
        key: u32,
        topic: Topic,
    ) -> Option<Result<StreamId, CloseReason>> {
        state.entry(key).events = None;
        let connection = state.core.connection_mut(key);
        let id = match topic {
            Topic::Open(dir) => connection.open(dir),
            Topic::Accept(dir) => connection.accept(dir),
            _ => unreachable!("streams are opened or accepted"),
        };
        let failure = || connection.close_reason().cloned().map(Err);
        let outcome = id.map(Ok).or_else(failure);
        state.touch();
        outcome
    }

    fn poll_stream(
        &self,
        cx: &mut Context<'_>,
        topic: Topic,
    ) -> Poll<Result<StreamId, CloseReason>> {
        self.poll(cx, topic, &mut Ticket::POLL.into(), |state| {
            Self::try_stream(state, self.key, topic)
        })
    }

    /// Makes one attempt, and if that gives nothing, waits on `topic` under `ticket` or a new one.
    pub(crate) fn poll<R>(
        &self,
        cx: &mut Context<'_>,
        topic: Topic,
        ticket: &mut Option<Ticket>,
        attempt: impl FnOnce(&mut State<dyn Core>) -> Option<R>,
    ) -> Poll<R> {
        let mut state = self.lock();
        if let Some(outcome) = attempt(&mut state) {
            return Poll::Ready(outcome);
        }
        let waiters = &mut state.entry(self.key).waiters;
        let ticket = *ticket.get_or_insert_with(|| waiters.ticket());
        waiters.add(topic, ticket, cx.waker());
        Poll::Pending
    }

    pub(crate) fn wait<R>(
        &self,
        topic: Topic,
        mut attempt: impl FnMut(&mut State<dyn Core>, u32, Topic) -> Option<R>,
    ) -> impl Future<Output = R> {
        let mut waiting = Waiting {
            session: self,
            topic,
            ticket: None,
        };
        poll_fn(move |cx| {
            let Waiting {
                session,
                topic,
                ticket,
            } = &mut waiting;
            session.poll(cx, *topic, ticket, |state| {
                attempt(state, session.key, *topic)
            })
        })
    }
}

/// Withdraws a cancelled future, so that short tasks do not pile up on a long session.
struct Waiting<'a> {
    session: &'a Session,
    topic: Topic,
    ticket: Option<Ticket>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket {
            let mut state = self.session.lock();
            let waiters = &mut state.entry(self.session.key).waiters;
            waiters.remove(self.topic, ticket);
        }
    }
}

/// A handle that can watch a session and close it, but does not count as a use of it.
pub struct Bystander(Session);

impl std::ops::Deref for Bystander {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.0
    }
}

impl Drop for Bystander {
    fn drop(&mut self) {
        self.0.lock().entry(self.0.key).bystanders -= 1;
    }
}

impl Clone for Session {
    fn clone(&self) -> Self {
        self.lock().entry(self.key).handles += 1;
        Self::new(self.hub.clone(), self.key)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let mut state = self.lock();
        let entry = state.entry(self.key);
        entry.handles -= 1;
        entry.stream_handles -= u32::from(self.is_for_stream);
        if entry.is_unused() {
            state.release_if_done(self.hub.clock.now(), self.key);
        }
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Session").field(&self.id()).finish()
    }
}
