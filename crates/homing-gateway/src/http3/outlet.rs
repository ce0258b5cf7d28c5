//! What an upload and its connection to the service tell each other, since hyper tells neither.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Waker};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::half_close::HalfClose;

pub(super) struct Outlet {
    /// The body has a receiver, as has each piece that hyper has yet to write.
    pub underway: watch::Sender<()>,
    pub half_close: HalfClose,
    /// Set when the service has read, or has wanted to.
    pub progress: AtomicBool,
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
