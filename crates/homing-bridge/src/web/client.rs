//! One web client's connection.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use h3::error::Code;
use homing_fleet::Time;
use hyper::body::Incoming;
use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, Version};
use tokio::sync::{Notify, SetOnce};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{sleep, timeout};

use super::exchange::{self, Answer};
use super::heads::MAX_HEAD_BYTES;
use super::link::{self, PIECE_BYTES, Reader, Writer};
use super::session::Session;
use super::socket::Socket;
use super::{Thread, Visitor};
use crate::connection::{canonical, holds};
use crate::wire::{Ending, last_address};

/// What an HTTP/2 client may upload in a round trip.
const UPLOAD_WINDOW: u32 = 1 << 20;
/// As many as a session carries.
const MAX_STREAMS: u32 = 100;
/// What hyper holds for an answer whose client is behind, and for any request.
const BEHIND_BYTES: usize = 2 * PIECE_BYTES;
const REQUEST_BYTES: usize = 4 << 10;
/// How long a request waits for a backend to take it.
const DIAL_PATIENCE: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// How long a client that has no request under way gets to leave.
const FAREWELL: Duration = Duration::from_secs(5);

pub(super) struct Client {
    thread: Rc<Thread>,
    address: SocketAddr,
    /// Each with the address in whose name it was dialled.
    sessions: RefCell<Vec<(SocketAddr, Rc<Session>)>>,
    /// Requests that have no answer yet.
    asking: Cell<usize>,
    /// Its latest request has been neither sent whole nor cut off. Only HTTP/1 heeds it.
    pub is_sending: Cell<bool>,
    /// Two bounds on what hyper holds of uploads: the rest of those that wait, and all that it has read and not passed on as a body.
    blocked: Cell<usize>,
    untaken: Arc<AtomicUsize>,
    /// Its latest answer has no length and no chunks, so only the connection's end delimits it.
    is_open_ended: Arc<AtomicBool>,
    last_busy: Cell<Time>,
    pub is_http2: bool,
    is_sent_away: Cell<bool>,
    announcement: RefCell<Option<(u16, HeaderValue)>>,
    /// The tasks of its WebSockets.
    sockets: RefCell<JoinSet<()>>,
    leave: Notify,
    ending: SetOnce<Ending>,
}

/// What a client holds, and for how long it has held something up.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub bytes: usize,
    still: Duration,
}

/// How far a drain has come.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Leaving {
    No,
    /// An idle HTTP/1 connection cannot be told. The longer it is left, the likelier that an answer tells it.
    Told,
    /// Those are closed too, since a request that began any later might be cut after it had run.
    All,
}

/// Takes back a count when it is dropped.
pub(super) struct Counted<F: Fn()>(F);

/// The exchange of an HTTP/1 connection's latest request, until it has an answer.
type Latest = RefCell<Option<Pin<Box<dyn Future<Output = Result<Response<Answer>, Infallible>>>>>>;

#[derive(Clone)]
struct OnThisThread;

pub(super) async fn serve(thread: Rc<Thread>, visitor: Visitor) {
    let (shared, _place) = (&thread.shared, visitor.place);
    let web = thread.limits();
    let place = shared.web_places.take(visitor.address, web.max_clients);
    let client = Rc::new(Client {
        thread: thread.clone(),
        address: visitor.address,
        sessions: RefCell::default(),
        asking: 0.into(),
        is_sending: false.into(),
        blocked: 0.into(),
        untaken: Arc::new(visitor.text.len().into()),
        is_open_ended: Arc::default(),
        last_busy: shared.now().into(),
        is_http2: visitor.text.starts_with(b"PRI * HTTP/2"),
        is_sent_away: false.into(),
        announcement: None.into(),
        sockets: RefCell::default(),
        leave: Notify::new(),
        ending: SetOnce::new(),
    });
    let ending = match (
        &place,
        Socket::new(
            visitor.stream,
            visitor.text,
            client.untaken.clone(),
            client.is_open_ended.clone(),
        ),
    ) {
        (Ok(_), Ok(socket)) => {
            let key = thread.clients.borrow_mut().insert(client.clone());
            let _listed = Counted(|| drop(thread.clients.borrow_mut().remove(key)));
            tokio::select! {
                biased;
                () = client.converse(socket) => Ending::Left,
                ending = client.ending.wait() => *ending,
            }
        }
        _ => Ending::Full,
    };
    client.end(ending);
    drop(client.sockets.take());
    (client.sessions.take().iter()).for_each(|(_, session)| session.retire());
    *thread.uplink.counts().closed.entry(ending).or_default() += 1;
}

impl Client {
    async fn converse(self: &Rc<Self>, socket: Socket) {
        let client = self.clone();
        // The two have no trait in common.
        macro_rules! until_it_has_left {
            ($connection:expr) => {{
                let mut connection = $connection;
                tokio::select! {
                    biased;
                    _ = &mut connection => {}
                    () = self.leave.notified() => {
                        connection.as_mut().graceful_shutdown();
                        _ = connection.await;
                    }
                }
            }};
        }
        if self.is_http2 {
            let service = service_fn(move |request| client.clone().answer(request));
            let mut builder = http2::Builder::new(OnThisThread);
            builder
                .enable_connect_protocol()
                .max_concurrent_streams(MAX_STREAMS)
                .max_header_list_size(MAX_HEAD_BYTES as u32)
                .max_send_buf_size(PIECE_BYTES)
                .initial_stream_window_size(UPLOAD_WINDOW / 2)
                .initial_connection_window_size(UPLOAD_WINDOW);
            let connection = pin!(builder.serve_connection(socket, service));
            until_it_has_left!(connection);
        } else {
            let latest = &Latest::default();
            let service = service_fn(move |request| {
                client.is_sending.set(true);
                latest.replace(Some(Box::pin(client.clone().answer(request))));
                poll_fn(|cx| poll_latest(latest, cx))
            });
            let mut builder = http1::Builder::new();
            // `review` times the heads.
            builder
                .header_read_timeout(None)
                .max_buf_size(MAX_HEAD_BYTES);
            let mut connection =
                Box::pin(builder.serve_connection(socket, service).with_upgrades());
            until_it_has_left!(connection.as_mut());
            // Hyper gives a request up when its client's side ends, although it may have come whole.
            // It has failed any body that has not.
            poll_fn(|cx| {
                let is_under_way = || self.is_sending.get() && latest.borrow().is_some();
                match is_under_way() && poll_latest(latest, cx).is_pending() && is_under_way() {
                    true => Poll::Pending,
                    false => Poll::Ready(()),
                }
            })
            .await;
            if latest.borrow().is_some() {
                (self.sessions.borrow().iter()).for_each(|(_, it)| it.act().is_abandoned = true);
            }
            drop((latest.take(), connection));
            self.sockets.take().join_all().await;
        }
    }

    async fn answer(
        self: Rc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Answer>, Infallible> {
        self.asking.set(self.asking.get() + 1);
        let _asking = Counted(|| {
            self.asking.set(self.asking.get() - 1);
            self.last_busy.set(self.now());
        });
        let version = request.version();
        let mut response = exchange::run(&self, request).await;
        let status = response.status().as_u16();
        self.thread.uplink.counts().answers[usize::from(status.min(599) / 100 - 1)] += 1;
        let has_length = response.headers().contains_key(header::CONTENT_LENGTH);
        (self.is_open_ended).store(version == Version::HTTP_10 && !has_length, Relaxed);
        // A close alone would race the next request.
        if version < Version::HTTP_2 && status != 101 && self.is_sent_away.get() {
            (response.headers_mut()).insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }

    pub fn now(&self) -> Time {
        self.thread.shared.now()
    }

    pub fn patience(&self) -> Duration {
        self.thread.limits().patience
    }

    /// A proxy that is trusted to name its clients may send several clients' requests on one connection.
    pub fn address_of(&self, headers: &HeaderMap) -> Result<SocketAddr, StatusCode> {
        let proxies = &self.thread.shared.admission.load().forwarded_for_from;
        if !holds(proxies, self.address.ip()) {
            return Ok(self.address);
        }
        let list = headers.get_all("x-forwarded-for").iter().next_back();
        let ip = list.and_then(|it| last_address(it.as_bytes()));
        Ok(canonical(
            (ip.ok_or(StatusCode::BAD_REQUEST)?, self.address.port()).into(),
        ))
    }

    pub fn announcement(&self, port: u16) -> HeaderValue {
        let mut known = self.announcement.borrow_mut();
        known.take_if(|it| it.0 != port);
        let make = || format!("h3=\":{port}\"; ma=86400").try_into();
        let known = known.get_or_insert_with(|| (port, make().expect("it is printable")));
        known.1.clone()
    }

    /// A new stream, on a session that is in this address's name.
    pub async fn open(
        &self,
        address: SocketAddr,
        may_repeat: bool,
    ) -> Result<(Writer, Reader), StatusCode> {
        let opening = async {
            let mut pause = Duration::ZERO;
            loop {
                let session = self.session(address)?;
                if !may_repeat {
                    session.check(self.now());
                }
                if let Some(halves) = link::open(session).await {
                    return Some(halves);
                }
                sleep(pause).await;
                pause = (2 * pause).clamp(FIRST_PAUSE, 50 * FIRST_PAUSE);
            }
        };
        let opened = timeout(DIAL_PATIENCE, opening).await;
        opened.ok().flatten().ok_or(StatusCode::SERVICE_UNAVAILABLE)
    }

    fn session(&self, address: SocketAddr) -> Option<Rc<Session>> {
        let mut sessions = self.sessions.borrow_mut();
        let is_fit = |(name, it): &&(SocketAddr, Rc<Session>)| *name == address && !it.is_retired();
        if let Some((_, session)) = sessions.iter().find(is_fit) {
            return Some(session.clone());
        }
        if self.ending.initialized() {
            return None;
        }
        // This list and the uplink are then their only holders.
        let unused = sessions.extract_if(.., |(_, it)| {
            it.state.borrow().streams.is_empty() && Rc::strong_count(it) <= 2
        });
        unused.for_each(|(_, session)| session.retire());
        let session = self.thread.uplink.dial(address)?;
        sessions.push((address, session.clone()));
        Some(session)
    }

    /// Takes `piece` bytes of an upload from hyper. Until the result is dropped, hyper may be holding the `rest`.
    pub fn pass_upload(&self, piece: usize, rest: Option<u64>) -> Counted<impl Fn() + use<'_>> {
        _ = (self.untaken).fetch_update(Relaxed, Relaxed, |it| Some(it.saturating_sub(piece)));
        let rest = rest.unwrap_or(u64::MAX).min(UPLOAD_WINDOW.into()) as usize;
        self.blocked.update(|it| it + rest);
        Counted(move || self.blocked.update(|it| it - rest))
    }

    /// Runs a WebSocket's task for no longer than the connection lasts.
    pub fn adopt(&self, socket: impl Future<Output = ()> + 'static) {
        let mut sockets = self.sockets.borrow_mut();
        while sockets.try_join_next().is_some() {}
        sockets.spawn_local(socket);
    }

    /// Makes the request that is under way the connection's last.
    pub fn take_no_more(&self) {
        self.leave.notify_one();
    }

    pub fn end(&self, ending: Ending) {
        _ = self.ending.set(ending);
    }

    /// Call several times a second. It gives up each request that has stood still for too long, and
    /// sends the client away if it is idle or its time for `leaving` has come.
    pub fn review(&self, now: Time, patience: Duration, leaving: Leaving) -> Load {
        self.is_sent_away.set(leaving > Leaving::No);
        let (mut load, mut is_busy) = (Load::default(), self.asking.get() > 0);
        load.bytes = self.asking.get() * REQUEST_BYTES;
        let window = if self.is_http2 {
            UPLOAD_WINDOW as usize
        } else {
            BEHIND_BYTES
        };
        load.bytes += self
            .blocked
            .get()
            .min(self.untaken.load(Relaxed))
            .min(window);
        for (_, session) in self.sessions.borrow().iter() {
            let mut overdue = Vec::new();
            let state = session.state.borrow();
            if !state.streams.is_empty() {
                load.bytes += state.quic.held_bytes();
            }
            for (key, slot) in &state.streams {
                let still = now - slot.awaits_body.min(slot.awaits_reader);
                load.bytes +=
                    slot.held_bytes + BEHIND_BYTES * usize::from(slot.awaits_reader != Time::NEVER);
                load.still = load.still.max(still);
                is_busy |= !slot.is_overdue;
                overdue.extend((still >= patience && !slot.is_overdue).then_some(key));
            }
            drop(state);
            for key in overdue {
                let state = &mut *session.act();
                let (slot, code) = (&mut state.streams[key], Code::H3_REQUEST_CANCELLED.value());
                state.quic.reset(slot.id, code);
                state.quic.stop(slot.id, code);
                slot.is_overdue = true;
                slot.wake();
            }
        }
        if is_busy {
            self.last_busy.set(now);
        }
        let idle = now - self.last_busy.get();
        if idle >= patience
            || leaving == Leaving::All
            || (leaving == Leaving::Told && self.is_http2)
        {
            self.take_no_more();
        }
        if idle >= patience + FAREWELL {
            self.end(Ending::Silent);
        }
        load
    }
}

fn poll_latest(
    latest: &Latest,
    cx: &mut std::task::Context<'_>,
) -> Poll<Result<Response<Answer>, Infallible>> {
    let mut latest = latest.borrow_mut();
    let answer = (latest.as_mut()).map_or(Poll::Pending, |it| it.as_mut().poll(cx));
    latest.take_if(|_| answer.is_ready());
    answer
}

impl Load {
    /// While memory is short, the client with the most is closed first.
    pub fn blame(&self) -> u64 {
        self.bytes as u64 * (100 + self.still.as_millis() as u64)
    }
}

impl<F: Fn()> Drop for Counted<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl<F: Future + 'static> hyper::rt::Executor<F> for OnThisThread {
    fn execute(&self, task: F) {
        spawn_local(task);
    }
}
