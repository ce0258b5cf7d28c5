//! What a backend may do for drivers. Its lease is the only thing that decides this.

use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use homing::Server;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Courier;

/// One renewal may be slow, but new phones should go elsewhere well before the lease lapses.
const IN_TOUCH: Duration = Duration::from_secs(5);

pub(super) type Wait<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// What its lease lets a backend do. See [`Courier::set_permit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permit {
    /// Everything, since it follows no ledger.
    Unlimited,
    /// Nothing, since it has never held a lease and does not know who is revoked.
    Pending,
    /// It serves sessions, and until its term ends it also passes traffic to services and gateways.
    Leased {
        term_ends: Instant,
        /// When it last read an open ledger.
        read_at: Instant,
    },
}

impl Permit {
    fn admits(self) -> bool {
        self != Self::Pending
    }

    fn passes_traffic(self) -> bool {
        match self {
            Self::Leased { term_ends, .. } => Instant::now() < term_ends,
            _ => self.admits(),
        }
    }

    fn is_in_touch(self) -> bool {
        match self {
            Self::Leased { read_at, .. } => read_at.elapsed() < IN_TOUCH,
            _ => self.admits(),
        }
    }
}

pub(super) struct Vetting {
    permit: ArcSwap<Permit>,
    changed: Notify,
    server: OnceLock<Weak<Server>>,
}

impl Vetting {
    pub fn new() -> Self {
        Self {
            permit: ArcSwap::from_pointee(Permit::Unlimited),
            changed: Notify::new(),
            server: OnceLock::new(),
        }
    }

    pub fn admits(&self) -> bool {
        self.permit.load().admits()
    }

    pub fn passes_traffic(&self) -> bool {
        self.permit.load().passes_traffic()
    }

    pub async fn until(self: Arc<Self>, holds: fn(&Self) -> bool) {
        loop {
            let changed = pin!(self.changed.notified());
            if holds(&self) {
                return;
            }
            changed.await;
        }
    }

    fn server(&self) -> Option<Arc<Server>> {
        self.server.get()?.upgrade()
    }
}

impl Courier {
    /// Names the server whose sessions it serves.
    pub fn attach(&self, server: &Arc<Server>) {
        self.0.vetting.server.get_or_init(|| Arc::downgrade(server));
    }

    /// Says what this backend may do, which at the start is everything. First pass every revocation
    /// that the lease has brought to [`Self::revoke`].
    pub fn set_permit(&self, permit: Permit) {
        let vetting = &self.0.vetting;
        if *vetting.permit.swap(Arc::new(permit)) == permit {
            return;
        }
        vetting.changed.notify_waiters();
        // A backend of cf46680e that is cut off holds its traffic only if it is told of these reads.
        if let (Permit::Leased { read_at, .. }, Some(server)) = (permit, vetting.server()) {
            server.set_note(read_at.into_std());
        }
    }

    /// Whether new sessions are served. Until then they wait, with no welcome.
    pub fn admits(&self) -> bool {
        self.0.vetting.admits()
    }

    pub async fn admitting(&self) {
        self.0.vetting.clone().until(Vetting::admits).await;
    }

    /// While this is false, streams to services fail and [guarded](Self::guard) gateways' sessions are held.
    pub fn passes_traffic(&self) -> bool {
        self.0.vetting.passes_traffic()
    }

    pub async fn passing_traffic(&self) {
        self.0.vetting.clone().until(Vetting::passes_traffic).await;
    }

    /// If no driver has a session, refuses each as [`Busy`](crate::Fault::Busy) until [`Self::reopen`], and says so.
    pub fn close_if_empty(&self) -> bool {
        self.0.roster.lock().close_if_empty()
    }

    pub fn reopen(&self) {
        self.0.roster.lock().is_closed = false;
    }

    pub fn is_closed(&self) -> bool {
        self.0.roster.lock().is_closed
    }

    /// As [`Server::has_stand_in`].
    pub fn has_stand_in(&self) -> bool {
        self.0.vetting.server().is_some_and(|it| it.has_stand_in())
    }

    /// While this is false its server should be impaired, so that new sessions go elsewhere.
    pub fn is_in_touch(&self) -> bool {
        self.0.vetting.permit.load().is_in_touch()
    }
}
