//! Whether the backend knows who is revoked. While it does not, it acts for no driver.

use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use homing::Server;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Courier;

pub(super) type Wait<T> = Pin<Box<dyn Future<Output = T> + Send>>;

pub(super) struct Vetting {
    serves: Limit,
    in_touch: Limit,
    read: Limit,
    renewed: Notify,
    server: OnceLock<Weak<Server>>,
}

/// A time until which something holds, or none.
struct Limit {
    born: Instant,
    /// In microseconds since `born`.
    until_us: AtomicU64,
}

impl Limit {
    fn none() -> Self {
        Self {
            born: Instant::now(),
            until_us: AtomicU64::new(u64::MAX),
        }
    }

    /// True if that changes it.
    fn set(&self, until: Option<Instant>) -> bool {
        let until_us = until.map_or(u64::MAX, |it| (it - self.born).as_micros() as u64);
        self.until_us.swap(until_us, Ordering::AcqRel) != until_us
    }

    fn holds(&self) -> bool {
        let until_us = self.until_us.load(Ordering::Acquire);
        until_us == u64::MAX || (self.born.elapsed().as_micros() as u64) < until_us
    }
}

impl Vetting {
    pub fn new() -> Self {
        Self {
            serves: Limit::none(),
            in_touch: Limit::none(),
            read: Limit::none(),
            renewed: Notify::new(),
            server: OnceLock::new(),
        }
    }

    pub fn serve_until(&self, until: Option<Instant>) {
        self.serves.set(until);
        if self.is_serving() {
            self.renewed.notify_waiters();
        }
    }

    fn server(&self) -> Option<Arc<Server>> {
        self.server.get()?.upgrade()
    }

    pub fn is_serving(&self) -> bool {
        self.serves.holds()
    }

    pub async fn serving(self: Arc<Self>) {
        loop {
            let renewed = pin!(self.renewed.notified());
            if self.is_serving() {
                return;
            }
            renewed.await;
        }
    }
}

/// By these, whoever follows the ledger tells its outage from a cut of this backend alone.
impl Courier {
    /// Names the server whose sessions it serves.
    pub fn attach(&self, server: &Arc<Server>) {
        self.0.vetting.server.get_or_init(|| Arc::downgrade(server));
    }

    /// The fingerprints of its fleet's secrets, by which backends of two regions tell each other apart.
    pub fn fleet_fingerprints(&self) -> Vec<[u8; 4]> {
        let report = self.0.vetting.server().and_then(|it| it.reports().pop());
        let secrets = report
            .into_iter()
            .flat_map(|it| it.secrets.new.into_iter().chain([it.secrets.old]));
        secrets.map(|it| it.0).collect()
    }

    /// As [`Server::ledger_unread_for`].
    pub fn ledger_unread_for(&self) -> Option<Duration> {
        self.0.vetting.server()?.ledger_unread_for()
    }

    /// Says until when this backend counts as reading the ledger. `None`, as at the start, sets no limit.
    pub fn set_in_touch_until(&self, until: Option<Instant>) {
        self.0.vetting.in_touch.set(until);
    }

    /// As [`Server::note_ledger_read`], but a repeat costs nothing.
    pub fn note_ledger_read(&self, at: Instant) {
        if self.0.vetting.read.set(Some(at))
            && let Some(server) = self.0.vetting.server()
        {
            server.note_ledger_read(at.into_std());
        }
    }

    /// While this is false its server should be impaired, so that new sessions go elsewhere.
    pub fn is_in_touch(&self) -> bool {
        self.0.vetting.in_touch.holds()
    }
}
