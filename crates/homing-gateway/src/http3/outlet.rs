//! What an upload and its connection to the service tell each other, since hyper tells neither.

use std::sync::Weak;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Waker};
use std::time::Duration;

use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot, watch};

use super::half_close::HalfClose;
use crate::relay::{self, ReadBy, queued};

pub(super) type Socket = Mutex<TokioIo<TcpStream>>;

/// hyper lets go of an unwanted response's connection at once, unless it has already pooled it.
const HANDOVER: Duration = Duration::from_secs(1);

pub(super) struct Outlet {
    /// The body has a receiver, as has each piece that hyper has yet to write.
    pub underway: watch::Sender<()>,
    pub half_close: HalfClose,
    /// Set when the service has read, or has wanted to.
    progress: AtomicBool,
    written: AtomicUsize,
    pub socket: Mutex<Weak<Socket>>,
    /// What the kernel had yet to deliver when progress was last asked about.
    queued: AtomicI32,
    /// Told when the socket will take no more.
    pub broken: Notify,
    writer: Mutex<Writer>,
    read_by: Mutex<ReadBy>,
    heir: Mutex<Option<oneshot::Sender<socket2::Socket>>>,
}

/// Gets the connection that hyper lets go of. Dropping it lets that close.
pub(super) struct Heir(oneshot::Receiver<socket2::Socket>);

#[derive(Default)]
struct Writer {
    is_abandoned: bool,
    waker: Option<Waker>,
}

impl Outlet {
    pub fn new() -> Self {
        let underway = watch::Sender::new(());
        Self {
            half_close: HalfClose::new(underway.clone()),
            underway,
            progress: AtomicBool::new(false),
            written: AtomicUsize::new(0),
            socket: Mutex::default(),
            queued: AtomicI32::new(0),
            broken: Notify::new(),
            writer: Mutex::default(),
            read_by: Mutex::new(ReadBy::now()),
            heir: Mutex::default(),
        }
    }

    pub fn is_underway(&self) -> bool {
        !self.underway.is_closed()
    }

    pub fn note_progress(&self) {
        self.progress.store(true, Relaxed);
    }

    /// Whether there was progress since the last call. The kernel takes megabytes at once, and the
    /// service's reading of those shows only in the socket's queue.
    pub fn take_progress(&self) -> bool {
        let queued = self.unsent();
        self.progress.swap(false, Relaxed) | (self.queued.swap(queued, Relaxed) != queued)
    }

    pub fn note_written(&self, bytes: usize) {
        self.note_progress();
        self.written.fetch_add(bytes, Relaxed);
        self.read_by.lock().add(bytes);
    }

    /// What has been written, and how much of that is still queued. It changes as the service reads.
    pub fn position(&self) -> (usize, libc::c_int) {
        (self.written.load(Relaxed), self.unsent())
    }

    /// Whether some of the body has yet to reach the service's socket.
    pub fn is_on_its_way(&self) -> bool {
        self.is_underway() || self.unsent() > 0
    }

    pub fn is_behind(&self) -> bool {
        let socket = self.socket.lock().upgrade();
        socket.is_some_and(|it| relay::is_behind(it.lock().inner()))
    }

    fn unsent(&self) -> libc::c_int {
        let socket = self.socket.lock().upgrade();
        socket.map_or(0, |it| queued(it.lock().inner()).unwrap_or(0))
    }

    /// Whether the request had a body, and was given a connection.
    pub fn has_connection(&self) -> bool {
        !self.socket.lock().ptr_eq(&Weak::new())
    }

    pub fn heir(&self) -> Heir {
        let (sender, receiver) = oneshot::channel();
        *self.heir.lock() = Some(sender);
        Heir(receiver)
    }

    /// For the connection, as it is dropped. An abandoned upload ends in a reset, which frees what
    /// the kernel holds too.
    pub fn let_go(&self, tcp: &TcpStream) {
        let heir = self.heir.lock().take().filter(|it| !it.is_closed());
        if self.writer.lock().is_abandoned {
            _ = SockRef::from(tcp).set_linger(Some(Duration::ZERO));
        } else if let Some(heir) = heir
            && (!self.read_by.lock().left().is_zero() || queued(tcp).is_ok_and(|it| it > 0))
            && let Ok(socket) = SockRef::from(tcp).try_clone()
        {
            _ = heir.send(socket);
        }
    }

    /// For a response that nobody wants. If its connection just closed, the service's next write
    /// would draw a reset, which drops the part of the upload that it has yet to read.
    pub async fn see_off(&self, heir: Heir) {
        if let Ok(Ok(socket)) = tokio::time::timeout(HANDOVER, heir.0).await
            && let Ok(tcp) = TcpStream::from_std(socket.into())
        {
            let read_by = *self.read_by.lock();
            _ = relay::see_off_service(tcp, read_by).await;
        }
    }

    /// Gives up what is still unwritten, if anything is.
    pub fn abandon(&self) {
        self.half_close.let_through();
        let mut writer = self.writer.lock();
        writer.is_abandoned |= self.is_underway();
        writer.waker.take().inspect(|it| it.wake_by_ref());
    }

    /// For the connection, which is woken when it becomes true.
    pub fn is_abandoned(&self, cx: &Context<'_>) -> bool {
        let mut writer = self.writer.lock();
        writer.waker = Some(cx.waker().clone());
        writer.is_abandoned
    }
}
