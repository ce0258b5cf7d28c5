//! A session's cancelled uploads whose service has yet to read them.
//!
//! Each keeps a socket and no longer has a stream, so the limit on streams does not bound them.

use homing::Session;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// While a session has this many, its new requests wait.
const MOST: usize = 100;

#[derive(Default)]
pub(super) struct Departed(watch::Sender<usize>);

impl Departed {
    /// Counts one for as long as `step` takes.
    pub async fn count(&self, step: impl Future) {
        self.0.send_modify(|count| *count += 1);
        _ = step.await;
        self.0.send_modify(|count| *count -= 1);
    }

    pub fn is_full(&self) -> bool {
        *self.0.borrow() >= MOST
    }

    /// Waits until there are few enough, the session can bring no more, or the deadline has come.
    pub async fn room(&self, session: &Session, deadline: Instant) {
        let mut count = self.0.subscribe();
        tokio::select! {
            _ = timeout_at(deadline, count.wait_for(|&it| it < MOST)) => {}
            _ = session.closed() => {}
        }
    }
}
