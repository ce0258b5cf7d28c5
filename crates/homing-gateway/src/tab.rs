//! Counts what a gateway holds for a session in its worker's memory budget.

use std::future::poll_fn;
use std::net::IpAddr;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use homing::quic::{Account, Connection, Inflow};
use homing::{Session, StreamId};
use tokio::time::Instant;

use crate::places::Place;
use crate::relay::{CHUNK_BYTES, LEAST_CHUNK_BYTES, STALL};

/// The session is told of a change only in these steps, since that takes its worker's lock.
const STEP_BYTES: usize = 4 << 10;

/// How often a session is asked about its worker's memory, by those who wait for a change.
const MEMORY_CHECK: Duration = Duration::from_millis(200);

/// A client that is still being refused after this long has not obeyed a hold.
const HOLD_PATIENCE: Duration = Duration::from_secs(10);
const STALL_CHECK: Duration = Duration::from_secs(1);

/// While memory is tight, a driver's stream is reset once it has stood still for this long, and a
/// driver may have only this many. Otherwise a stuck service would cost drivers their sessions.
const DRIVER_STALL: Duration = Duration::from_secs(3);
const DRIVER_STREAMS: usize = 4;
/// A phone with this many streams will soon have to wait for one to end.
const CROWDED_STREAMS: usize = 48;

/// The sum of a session's charges. Clones share it.
#[derive(Clone)]
pub(crate) struct Tab(Arc<Sum>);

struct Sum {
    session: Session,
    bytes: AtomicUsize,
    /// The part of `bytes` that services have put in the kernel.
    unread: AtomicUsize,
    was_tight: AtomicBool,
    /// Is set if the session is the courier's, which keeps its own account.
    drivers_stream: Option<StreamId>,
}

/// Memory that counts until this is dropped.
pub(crate) struct Charge {
    tab: Tab,
    bytes: usize,
}

/// What the kernel holds for a connection. A driver's stream answers for what its reset would free,
/// so that it goes before its session does.
pub(crate) struct KernelCharge {
    of_session: Charge,
    of_stream: usize,
    unread: usize,
}

/// How far a stream has come. It changes as either end takes bytes.
#[derive(Clone, PartialEq)]
pub(crate) struct Progress {
    /// To the service's socket.
    pub written: u64,
    /// The part of `written` that the service has not taken.
    pub queued: libc::c_int,
    /// From what the client has acknowledged to what it was sent.
    pub delivery: Option<Range<u64>>,
}

impl Tab {
    /// Makes the session's client answer for it, unless the server has named someone else.
    pub fn open(session: Session) -> Self {
        let client = client_of(&session);
        session.with_connection(|it| {
            if it.account() == Account::Own {
                it.set_account(client);
            }
        });
        Self::new(session, None)
    }

    /// For one stream of a courier's session.
    pub fn of_driver(session: Session, stream: StreamId) -> Self {
        Self::new(session, Some(stream))
    }

    fn new(session: Session, drivers_stream: Option<StreamId>) -> Self {
        let bytes = AtomicUsize::new(0);
        Self(Arc::new(Sum {
            session,
            bytes,
            unread: AtomicUsize::new(0),
            was_tight: AtomicBool::new(false),
            drivers_stream,
        }))
    }

    pub fn session(&self) -> &Session {
        &self.0.session
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        let tab = self.clone();
        let mut charge = Charge { tab, bytes: 0 };
        charge.set(bytes);
        charge
    }

    /// Counts `bytes` only if `step` has to wait, and until it is done.
    pub async fn while_waiting<T>(&self, bytes: usize, step: impl Future<Output = T>) -> T {
        let (mut step, mut charge) = (pin!(step), None);
        poll_fn(|cx| {
            let polled = step.as_mut().poll(cx);
            if polled.is_pending() {
                charge.get_or_insert_with(|| self.charge(bytes));
            }
            polled
        })
        .await
    }

    /// Waits while the worker is nearly full and the session's client holds much of it, unless the
    /// work becomes exempt. False if the deadline comes first.
    pub async fn room(
        &self,
        deadline: Instant,
        is_exempt: impl Fn(&mut Connection) -> bool,
    ) -> bool {
        let must_wait = |it: &mut Connection| it.should_wait_for_memory() && !is_exempt(it);
        while self.session().with_connection(must_wait) {
            if Instant::now() >= deadline {
                return false;
            }
            Box::pin(tokio::time::sleep(MEMORY_CHECK)).await;
        }
        true
    }

    /// Ends when a stream that the service has not seen is to be refused: its client is over its
    /// share and can still be told, and `may_refuse` agrees.
    pub async fn refusal(&self, may_refuse: impl Fn(&mut Connection) -> bool) {
        while !self.refuses(&may_refuse) {
            Box::pin(tokio::time::sleep(MEMORY_CHECK)).await;
        }
    }

    pub fn refuses(&self, may_refuse: impl Fn(&mut Connection) -> bool) -> bool {
        self.session().with_connection(|it| {
            let is_over_share = match self.0.drivers_stream.is_some() {
                true => it.is_memory_tight() && it.lasting_streams() > DRIVER_STREAMS,
                false => it.is_over_memory_share(),
            };
            is_over_share && it.close_reason().is_none() && may_refuse(it)
        })
    }

    /// Ends when an upload is to be given up. A reader's buffers hide its progress, so standing still
    /// is no reason by itself. But a client that keeps sending the upload's refused bytes may never get
    /// to those that the service is waiting for. `progress` is `None` while the stream must be kept.
    pub async fn stall(&self, id: StreamId, progress: impl Fn() -> Option<Progress>) {
        let (mut last, mut since, mut first_refused) = (None, Instant::now(), None);
        loop {
            Box::pin(tokio::time::sleep(STALL_CHECK)).await;
            let now = progress();
            if now.is_none() || now != last {
                (last, since, first_refused) = (now, Instant::now(), None);
            } else if self.0.drivers_stream.is_some() {
                if self.is_tight() && since.elapsed() >= DRIVER_STALL {
                    return;
                }
            } else if self.refuses(|it| it.holds_up_session(id))
                && first_refused.get_or_insert_with(Instant::now).elapsed() >= HOLD_PATIENCE
                && since.elapsed() >= STALL
            {
                return;
            }
        }
    }

    /// Whether an upload that was cut off, or has had [`STALL`], is kept after standing still for so long. A gateway's
    /// client can give up for itself. An app has closed its socket, and its phone needs the stream back.
    pub fn keeps_unanswered(&self, still: Duration) -> bool {
        let has_room = |it: &mut Connection| it.lasting_streams() < CROWDED_STREAMS;
        self.0.drivers_stream.is_none()
            || still < DRIVER_STALL
            || (still < STALL && self.session().with_connection(has_room))
    }

    /// A place for one more connection. It waits for one until the deadline, unless `may_refuse` agrees.
    pub async fn place(
        &self,
        patience: Duration,
        may_refuse: impl Fn(&mut Connection) -> bool,
    ) -> Option<Place> {
        let (session, deadline) = (self.session(), Instant::now() + patience);
        loop {
            let place = Place::take(session.with_connection(|it| it.account()));
            if place.is_some() || Instant::now() >= deadline || session.with_connection(&may_refuse)
            {
                return place;
            }
            Box::pin(tokio::time::sleep(MEMORY_CHECK)).await;
        }
    }

    /// How much of an upload to take from its stream. That frees its buffer only once it is empty, so
    /// a chunk that waits adds to it.
    pub fn chunk_bytes(&self) -> usize {
        let is_tight = self.is_tight();
        self.0.was_tight.store(is_tight, Relaxed);
        if is_tight {
            LEAST_CHUNK_BYTES
        } else {
            CHUNK_BYTES
        }
    }

    /// Comes before that chunk is written to the service.
    pub fn note_chunk(&self, id: StreamId, is_service_behind: impl FnOnce() -> bool) {
        if self.0.was_tight.load(Relaxed) {
            let is_behind = is_service_behind();
            (self.session()).with_connection(|it| it.set_reader_behind(id, is_behind));
        }
    }

    pub fn should_wait(&self) -> bool {
        self.session()
            .with_connection(|it| it.should_wait_for_memory())
    }

    fn is_tight(&self) -> bool {
        self.session().with_connection(|it| it.is_memory_tight())
    }

    fn report(&self, before: usize, after: usize) {
        let Sum { session, bytes, .. } = &*self.0;
        let steps = (after / STEP_BYTES) as i32 - (before / STEP_BYTES) as i32;
        if steps != 0 {
            session.with_connection(|it| match self.0.drivers_stream.is_some() {
                true => it.add_lasting_bytes(steps * STEP_BYTES as i32),
                false => {
                    it.set_application_bytes(bytes.load(Relaxed));
                    it.set_kernel_bytes(self.0.unread.load(Relaxed));
                }
            });
        }
    }
}

fn client_of(session: &Session) -> Account {
    match (
        session.client_certificate(),
        session.peer_address().ip().to_canonical(),
    ) {
        (Some(certificate), _) => Account::gateway(&certificate),
        (None, IpAddr::V4(ip)) => Account::gateway(&ip.octets()),
        (None, IpAddr::V6(ip)) => Account::gateway(&ip.octets()[..8]),
    }
}

impl Charge {
    pub fn tab(&self) -> &Tab {
        &self.tab
    }

    pub fn add(&mut self, bytes: usize) {
        self.set(self.bytes + bytes);
    }

    pub fn set(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        if change != 0 {
            let before = self.tab.0.bytes.fetch_add(change, Relaxed);
            self.tab.report(before, before.wrapping_add(change));
        }
    }
}

impl KernelCharge {
    pub fn new(tab: &Tab) -> Self {
        Self {
            of_session: tab.charge(0),
            of_stream: 0,
            unread: 0,
        }
    }

    pub fn set(&mut self, unsent: usize, unread: usize) {
        let tab = self.of_session.tab();
        let change = unread.wrapping_sub(std::mem::replace(&mut self.unread, unread));
        tab.0.unread.fetch_add(change, Relaxed);
        if let Some(id) = tab.0.drivers_stream
            && unsent + unread + self.of_stream > 0
        {
            tab.session().with_connection(|it| {
                // An upload that has arrived whole outlives its stream.
                self.of_stream = unread + usize::from(it.inflow(id) != Inflow::Over) * unsent;
                it.set_sheddable_bytes(id, self.of_stream);
            });
        }
        self.of_session.set(unsent + unread - self.of_stream);
    }
}

impl Drop for KernelCharge {
    fn drop(&mut self) {
        self.set(0, 0);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}
