//! Keeps a service's end of file from hyper while the service may still be reading an upload.
//!
//! hyper gives up a connection at its end of file, and drops the request's body. But a service may
//! answer, half-close and read on. hyper reads only when it has passed on all that came before, so
//! an exchange that still waits for something then needs the end of file, and lets it through.

use std::task::{Context, Waker};

use parking_lot::Mutex;
use tokio::sync::watch;

pub(super) struct HalfClose {
    /// It has receivers while the upload is under way.
    upload: watch::Sender<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_let_through: bool,
    /// Set once the connection has met the end of file.
    connection: Option<Waker>,
    exchange: Option<Waker>,
}

impl HalfClose {
    pub fn new(upload: watch::Sender<()>) -> Self {
        let state = Mutex::default();
        Self { upload, state }
    }

    /// For the connection, at its end of file.
    pub fn holds_back(&self, cx: &Context<'_>) -> bool {
        let mut state = self.state.lock();
        if state.is_let_through || self.upload.is_closed() {
            return false;
        }
        state.connection = Some(cx.waker().clone());
        state.exchange.take().inspect(|it| it.wake_by_ref());
        true
    }

    /// For the exchange, which is woken when it becomes true.
    pub fn is_held_back(&self, cx: &Context<'_>) -> bool {
        let mut state = self.state.lock();
        state.exchange = Some(cx.waker().clone());
        state.connection.is_some()
    }

    pub fn let_through(&self) {
        let mut state = self.state.lock();
        state.is_let_through = true;
        state.connection.take().inspect(|it| it.wake_by_ref());
    }
}
