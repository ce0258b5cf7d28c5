//! What an upload and its connection to the service tell each other, since hyper tells neither.

use std::sync::Weak;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};
use std::task::{Context, Waker};

use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};

use super::half_close::HalfClose;
use crate::relay::queued;

pub(super) type Socket = Mutex<TokioIo<TcpStream>>;

pub(super) struct Outlet {
    /// The body has a receiver, as has each piece that hyper has yet to write.
    pub underway: watch::Sender<()>,
    pub half_close: HalfClose,
    /// Set when the service has read, or has wanted to.
    progress: AtomicBool,
    pub socket: Mutex<Weak<Socket>>,
    /// What the kernel had yet to deliver when progress was last asked about.
    queued: AtomicI32,
    /// Told when the socket will take no more.
    pub broken: Notify,
    writer: Mutex<Writer>,
}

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
            socket: Mutex::default(),
            queued: AtomicI32::new(0),
            broken: Notify::new(),
            writer: Mutex::default(),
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
        let socket = self.socket.lock().upgrade();
        let queued = socket.map_or(0, |it| queued(it.lock().inner()).unwrap_or(0));
        self.progress.swap(false, Relaxed) | (self.queued.swap(queued, Relaxed) != queued)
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
