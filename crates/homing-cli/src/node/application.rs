//! All that a backend knows of what it serves.

use std::any::Any;
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use homing::{Server, Session};
use prometheus_client::registry::Registry;

use super::access::Pass;

/// Something that a backend waits for.
pub type Wait<'a> = Pin<Box<dyn Future<Output = ()> + Send + 'a>>;

/// What a backend does with the sessions of some ALPN protocols. The courier and the gateways
/// implement it, and [`Program::serve`](crate::Program::serve) takes one of your own.
pub trait Application: Any + Send + Sync {
    /// The ALPN protocols that it serves. If two applications name one, the first gets its sessions.
    fn protocols(&self) -> &[&'static [u8]];

    /// Takes a session that may be served. It runs on the session's worker thread, so it should
    /// spawn a task and return.
    fn serve(&self, session: Session, pass: Pass);

    /// Says why it refuses a client. The backend has verified any certificate that was shown.
    fn admits(&self, _has_certificate: bool) -> Result<(), &'static str> {
        Ok(())
    }

    /// True if it checks credentials of its own, and ends its sessions itself when they lapse. The
    /// backend then keeps no task for a session that showed no certificate.
    fn is_own_judge(&self) -> bool {
        false
    }

    /// Called once the server runs, and again after each reload.
    fn attach(&self, _server: &Arc<Server>) {}

    /// `/ready` passes only while every application is.
    fn is_ready(&self) -> bool {
        true
    }

    /// Adds to one scrape of `/metrics`. Each name gets the prefix `homing_`.
    fn metrics(&self, _registry: &mut Registry) {}

    /// Finishes what it still owes, once a drain has ended the last session. The backend waits no
    /// longer than [`Drain::left`].
    fn settle(&self, _drain: Drain) -> Wait<'_> {
        Box::pin(async {})
    }

    /// Gives up what it holds, just before the process exits.
    fn stop(&self) -> Wait<'_> {
        Box::pin(async {})
    }
}

/// The times of a drain. However it began, they count from then.
#[derive(Clone, Copy, Debug)]
pub struct Drain {
    pub(super) began: Instant,
    pub(super) grace: Duration,
    pub(super) limit: Duration,
}

impl Drain {
    /// What remains of `backend.drain`.
    pub fn grace_left(&self) -> Duration {
        self.grace.saturating_sub(self.began.elapsed())
    }

    /// What remains of `backend.drain_limit`, which is for work that still advances. A drain with no
    /// grace has none.
    pub fn left(&self) -> Duration {
        match self.grace.is_zero() {
            true => Duration::ZERO,
            false => (self.limit.max(self.grace)).saturating_sub(self.began.elapsed()),
        }
    }
}
