//! A backend's door: gRPC over TLS, by which dispatchers push updates without NATS between.
//!
//! It only listens and carries. The [`Desk`] hands each update to the agent, which treats it like any
//! other, so an answer means the same on either way. `journal/doors.md` gives the reasons.

mod call;
mod desk;
mod gathered;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::server::TlsStream;

pub use self::call::Knock;
pub use self::desk::Desk;
use self::gathered::{Bustle, Gathered};
use crate::message::BackendId;

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);
/// Past this the oldest is ended, so that strangers who only connect cannot keep dispatchers out.
const MAX_HANDSHAKES: usize = 256;
/// Of connections, and also of calls. Each call may hold its credit and one batch.
const MAX_CALLERS: usize = 512;
const CALLS_PER_CONNECTION: u32 = 8;
/// What a dispatcher may send ahead. More would only wait, and less would slow a distant one.
const CREDIT_BYTES: u32 = 256 << 10;
/// TLS by itself would read 4 KiB at a time.
const READ_BYTES: usize = 64 << 10;
/// A connection that has no call is closed after this.
const IDLE_LIMIT: Duration = Duration::from_secs(60);
/// The least time between readings of the certificates' files, and between complaints of strangers.
const REST: Duration = Duration::from_secs(1);

pub struct Door {
    pub listener: std::net::TcpListener,
    /// Where dispatchers are told to find it.
    pub address: String,
    /// It must demand a client's certificate. It is called again for new connections, so that files can be renewed.
    pub tls: Arc<dyn Fn() -> io::Result<ServerConfig> + Send + Sync>,
}

/// What a door's calls share.
pub(crate) struct Porch {
    pub backend: BackendId,
    pub knocks: mpsc::Sender<Knock>,
    connections: Arc<Semaphore>,
    calls: Arc<Semaphore>,
    bustle: Arc<Bustle>,
}

impl Porch {
    pub fn new(backend: BackendId) -> (Arc<Self>, mpsc::Receiver<Knock>) {
        let (knocks, knocked) = mpsc::channel(1);
        let porch = Self {
            backend,
            knocks,
            connections: Arc::new(Semaphore::new(MAX_CALLERS)),
            calls: Arc::new(Semaphore::new(MAX_CALLERS)),
            bustle: Arc::default(),
        };
        (Arc::new(porch), knocked)
    }

    pub fn open_calls(&self) -> usize {
        MAX_CALLERS - self.calls.available_permits()
    }
}

impl Door {
    /// Call it within the runtime that is to serve the door.
    pub(crate) fn open(self, porch: Arc<Porch>) -> io::Result<impl Future<Output = ()> + use<>> {
        self.listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(self.listener)?;
        let read_tls = move || {
            let mut config = (self.tls)()?;
            // A ticket would outlive the roots that judged its certificate.
            (config.alpn_protocols, config.send_tls13_tickets) = (vec![b"h2".into()], 0);
            io::Result::Ok(TlsAcceptor::from(Arc::new(config)))
        };
        let (mut tls, mut read_at) = (read_tls()?, Instant::now());
        let mut handshakes = VecDeque::<AbortHandle>::new();
        Ok(async move {
            loop {
                let (socket, peer) = match listener.accept().await {
                    Ok(accepted) => accepted,
                    Err(error) => {
                        tracing::warn!(%error, "the door cannot take a connection");
                        sleep(REST / 10).await;
                        continue;
                    }
                };
                let has_rested = read_at.elapsed() >= REST;
                if has_rested {
                    read_at = Instant::now();
                    match read_tls() {
                        Ok(renewed) => tls = renewed,
                        Err(error) => {
                            tracing::warn!(%error, "keeping the door's last certificates")
                        }
                    }
                }
                handshakes.retain(|it| !it.is_finished());
                if handshakes.len() == MAX_HANDSHAKES {
                    handshakes.pop_front().iter().for_each(AbortHandle::abort);
                }
                let admit = admit(tls.clone(), (socket, peer), porch.clone(), has_rested);
                handshakes.push_back(tokio::spawn(admit).abort_handle());
            }
        })
    }
}

async fn admit(
    tls: TlsAcceptor,
    (socket, peer): (TcpStream, SocketAddr),
    porch: Arc<Porch>,
    may_complain: bool,
) {
    let admitted = async {
        socket.set_nodelay(true)?;
        let socket =
            BufReader::with_capacity(READ_BYTES, Gathered::new(socket, porch.bustle.clone()));
        let stream = timeout(HANDSHAKE_LIMIT, tls.accept(socket)).await??;
        let place = porch.connections.clone().try_acquire_owned();
        let full = |_| io::Error::other(format!("it has {MAX_CALLERS} connections"));
        io::Result::Ok((stream, place.map_err(full)?))
    };
    match admitted.await {
        Ok((stream, place)) => drop(tokio::spawn(async move {
            if let Err(error) = serve(stream, porch, place).await {
                tracing::debug!(%peer, %error, "a dispatcher's connection ended");
            }
        })),
        Err(error) if may_complain => {
            tracing::warn!(%peer, %error, "the door refused a connection")
        }
        Err(_) => {}
    }
}

async fn serve(
    stream: TlsStream<BufReader<Gathered>>,
    porch: Arc<Porch>,
    _place: OwnedSemaphorePermit,
) -> Result<(), h2::Error> {
    let mut settings = h2::server::Builder::new();
    settings
        .max_concurrent_streams(CALLS_PER_CONNECTION)
        .max_header_list_size(16 << 10)
        .max_frame_size(CREDIT_BYTES)
        .initial_window_size(CREDIT_BYTES)
        .initial_connection_window_size(CREDIT_BYTES * CALLS_PER_CONNECTION)
        // A dispatcher may spend all its credit on batches of one small update each.
        .data_frame_budget(32 * CREDIT_BYTES as usize);
    let Ok(connection) = timeout(HANDSHAKE_LIMIT, settings.handshake(stream)).await else {
        return Ok(());
    };
    let (mut connection, mut calls) = (connection?, tokio::task::JoinSet::new());
    loop {
        tokio::select! {
            accepted = connection.accept() => {
                let Some((request, respond)) = accepted.transpose()? else {
                    return Ok(());
                };
                calls.spawn(call::serve(request, respond, porch.clone()));
            }
            Some(_) = calls.join_next() => {}
            () = sleep(IDLE_LIMIT), if calls.is_empty() => return Ok(()),
        }
    }
}
