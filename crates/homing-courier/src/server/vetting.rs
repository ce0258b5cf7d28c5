//! Whether the backend knows who is revoked. While it does not, it acts for no driver.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::Notify;
use tokio::time::Instant;

pub(super) type Wait<T> = Pin<Box<dyn Future<Output = T> + Send>>;

pub(super) struct Vetting {
    born: Instant,
    /// Until when sessions are served, in microseconds since `born`.
    until_us: AtomicU64,
    renewed: Notify,
}

impl Vetting {
    pub fn new() -> Self {
        Self {
            born: Instant::now(),
            until_us: AtomicU64::new(u64::MAX),
            renewed: Notify::new(),
        }
    }

    pub fn serve_until(&self, until: Option<Instant>) {
        let until_us = until.map_or(u64::MAX, |it| (it - self.born).as_micros() as u64);
        self.until_us.store(until_us, Ordering::Release);
        self.renewed.notify_waiters();
    }

    pub fn is_serving(&self) -> bool {
        let until_us = self.until_us.load(Ordering::Acquire);
        until_us == u64::MAX || (self.born.elapsed().as_micros() as u64) < until_us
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
