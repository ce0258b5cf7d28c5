//! One session's connections to the service, which are kept between its requests.
//!
//! No other client ever uses them, and none is kept once it has carried a body.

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
pub(super) struct Pool(Arc<Mutex<Kept>>);

#[derive(Default)]
struct Kept {
    /// With the times at which they are closed, which rise. A reload may change the service.
    connections: VecDeque<(Line, Instant, Service)>,
    is_swept: bool,
}

impl Pool {
    /// One on which the service has said nothing since its last response.
    pub fn take(&self, service: &Service) -> Option<Line> {
        let connections = &mut self.0.lock().connections;
        let is_quiet = |tcp: &Line| {
            tcp.try_read(&mut [0])
                .is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        };
        std::iter::from_fn(|| connections.pop_back())
            .filter_map(|(tcp, _, to)| (to == *service).then_some(tcp))
            .find(is_quiet)
    }

    pub fn keep(&self, service: &Service, tcp: Line) {
        let mut kept = self.0.lock();
        (kept.connections).push_back((tcp, Instant::now() + IDLE, service.clone()));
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
        while let Some((tcp, ..)) = kept.connections.pop_front_if(|it| it.1 <= now) {
            // An orderly close holds a port for a minute, so 500 clients a second would use them all.
            _ = crate::relay::prepare(&tcp);
        }
        kept.is_swept = !kept.connections.is_empty();
        kept.connections.front().map(|it| it.1)
    };
    while let Some(expiry) = next_expiry() {
        sleep_until(expiry).await;
    }
}
