//! Connections to the service that are kept between requests.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use socket2::SockRef;
use thread_local::ThreadLocal;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};

use crate::Service;

/// Shorter than any common server's keep-alive, so that few requests race the service's close.
const IDLE: Duration = Duration::from_secs(1);

/// A phone may be out of coverage for this long, and a service may wait for it before it reads on.
const PHONE_PATIENCE: Duration = Duration::from_secs(180);

pub(super) struct Pool {
    pub service: Service,
    /// One for each worker, so that a request never crosses threads.
    kept: ThreadLocal<Arc<Mutex<Kept>>>,
}

#[derive(Default)]
struct Kept {
    /// With the times at which they are closed, which rise.
    connections: VecDeque<(TcpStream, Instant)>,
    is_swept: bool,
}

impl Pool {
    pub fn new(service: Service) -> Self {
        let kept = ThreadLocal::new();
        Self { service, kept }
    }

    /// One on which the service has said nothing since its last response.
    pub fn take(&self) -> Option<TcpStream> {
        let connections = &mut self.kept.get()?.lock().connections;
        let is_quiet = |tcp: &TcpStream| {
            tcp.try_read(&mut [0])
                .is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        };
        std::iter::from_fn(|| connections.pop_back())
            .map(|it| it.0)
            .find(is_quiet)
    }

    pub fn keep(&self, tcp: TcpStream) {
        let shared = self.kept.get_or_default();
        let mut kept = shared.lock();
        kept.connections.push_back((tcp, Instant::now() + IDLE));
        if !std::mem::replace(&mut kept.is_swept, true) {
            tokio::spawn(sweep(shared.clone()));
        }
    }

    pub async fn connect(&self, response_timeout: Duration) -> io::Result<TcpStream> {
        let tcp = self.service.connect().await?;
        tcp.set_nodelay(true)?;
        // Nothing else ends a write to a service that has answered and reads no more.
        SockRef::from(&tcp).set_tcp_user_timeout(Some(PHONE_PATIENCE.max(response_timeout * 2)))?;
        Ok(tcp)
    }
}

async fn sweep(kept: Arc<Mutex<Kept>>) {
    let next_expiry = || {
        let (mut kept, now) = (kept.lock(), Instant::now());
        while kept.connections.pop_front_if(|it| it.1 <= now).is_some() {}
        kept.is_swept = !kept.connections.is_empty();
        kept.connections.front().map(|it| it.1)
    };
    while let Some(expiry) = next_expiry() {
        sleep_until(expiry).await;
    }
}
