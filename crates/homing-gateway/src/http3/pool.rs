//! One session's connections to the service, which are kept between its requests.
//!
//! No other client ever uses them.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::time::{Instant, sleep_until};

use crate::Service;
use crate::line::{Grant, Line};

/// Shorter than any common server's keep-alive, so that few requests race the service's close.
const IDLE: Duration = Duration::from_secs(1);

/// A phone may be out of coverage for this long, and a service may wait for it before it reads on.
const PHONE_PATIENCE: Duration = Duration::from_secs(180);

#[derive(Clone, Default)]
pub(super) struct ConnectionPool(Arc<Mutex<Kept>>);

/// A connection whose last request has been answered.
pub(super) struct Spent {
    pub tcp: Line,
    pub had_body: bool,
    /// That request was too small for any of it to be waiting in a proxy.
    pub is_light: bool,
}

impl Spent {
    /// An orderly close holds a port for a minute, so 500 clients a second would use them all.
    pub fn close(self) {
        if self.is_light {
            self.tcp.abandon();
        }
    }
}

#[derive(Default)]
struct Kept {
    /// With the times at which they are closed, which rise. A reload may change the service.
    connections: VecDeque<(Spent, Instant, Service)>,
    is_swept: bool,
}

impl ConnectionPool {
    /// One on which the service has said nothing since its last response.
    pub fn take(&self, service: &Service) -> Option<Spent> {
        let connections = &mut self.0.lock().connections;
        let is_quiet = |spent: &Spent| {
            spent
                .tcp
                .try_read(&mut [0])
                .is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        };
        std::iter::from_fn(|| connections.pop_back())
            .filter_map(|(spent, _, to)| (to == *service).then_some(spent))
            .find(is_quiet)
    }

    pub fn keep(&self, service: &Service, spent: Spent) {
        let mut kept = self.0.lock();
        (kept.connections).push_back((spent, Instant::now() + IDLE, service.clone()));
        if !std::mem::replace(&mut kept.is_swept, true) {
            tokio::spawn(sweep(self.0.clone()));
        }
    }
}

pub(super) async fn connect(
    service: &Service,
    response_timeout: Duration,
    grant: Grant,
) -> io::Result<Line> {
    let tcp = service.connect(grant).await?;
    crate::relay::tune(&tcp)?;
    // Nothing else ends a write to a service that has answered and reads no more.
    SockRef::from(&*tcp).set_tcp_user_timeout(Some(PHONE_PATIENCE.max(response_timeout * 2)))?;
    Ok(tcp)
}

async fn sweep(kept: Arc<Mutex<Kept>>) {
    let next_expiry = || {
        let (mut kept, now) = (kept.lock(), Instant::now());
        while let Some((spent, ..)) = kept.connections.pop_front_if(|it| it.1 <= now) {
            spent.close();
        }
        kept.is_swept = !kept.connections.is_empty();
        kept.connections.front().map(|it| it.1)
    };
    while let Some(expiry) = next_expiry() {
        sleep_until(expiry).await;
    }
}
