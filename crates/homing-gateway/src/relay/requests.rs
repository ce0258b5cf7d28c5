//! Runs a [`Rewriter`] between the two directions of a relay.

use std::io;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::SigningKey;
use crate::caller::Vouched;
use crate::rewrite::{Pulled, Rewriter};
use crate::tab::{Charge, Tab};

pub(crate) struct Requests {
    state: Mutex<(Rewriter, Vouched, Charge)>,
    answered: Notify,
}

impl Requests {
    pub fn new(vouched: Vouched, key: Option<SigningKey>, tab: &Tab) -> Self {
        Self {
            state: Mutex::new((Rewriter::new(key), vouched, tab.charge(0))),
            answered: Notify::new(),
        }
    }

    pub(super) fn push(&self, chunk: Vec<u8>) {
        self.state.lock().0.push(chunk);
    }

    /// The next bytes for the service, or `None` if more must be pushed first.
    pub(super) async fn pull(&self) -> io::Result<Option<Vec<u8>>> {
        loop {
            match self.try_pull()? {
                Pulled::Bytes(bytes) => return Ok(Some(bytes)),
                Pulled::NeedsInput => return Ok(None),
                Pulled::NeedsAnswer => self.answered.notified().await,
            }
        }
    }

    /// No bytes mean that no more will be read from the service.
    pub(super) fn note_answer(&self, bytes: &mut Vec<u8>) {
        let (rewriter, _, charge) = &mut *self.state.lock();
        rewriter.note_answer(bytes);
        charge.set(rewriter.held_bytes());
        self.answered.notify_one();
    }

    pub(super) fn is_closing(&self) -> bool {
        self.state.lock().0.is_closing()
    }

    pub(super) fn is_complete(&self) -> bool {
        self.state.lock().0.is_complete()
    }

    pub(super) fn is_answered(&self) -> bool {
        self.state.lock().0.is_answered()
    }

    fn try_pull(&self) -> io::Result<Pulled> {
        let (rewriter, vouched, charge) = &mut *self.state.lock();
        let pulled = rewriter.pull(vouched.headers(charge.tab().session()));
        charge.set(rewriter.held_bytes());
        pulled.map_err(|it| io::Error::new(io::ErrorKind::InvalidData, it))
    }
}
