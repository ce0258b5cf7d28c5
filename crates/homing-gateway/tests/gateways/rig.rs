//! A gateway, a client's settings for it, and a service that the test plays.

use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::panic::Location;
use std::time::Duration;

use homing::rustls::pki_types::PrivateKeyDer;
use homing::{ClientConfig, Server, Session};
use homing_gateway::{Service, transport_config};
use socket2::{SockRef, Type};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;

/// More than every buffer on the way can hold, the kernel's included.
const FLOOD_BYTES: usize = 64 << 20;

/// The least that a backend gives a worker.
pub const MEMORY: usize = 32 << 20;

pub struct Rig {
    pub server: Server,
    pub config: ClientConfig,
    pub service: Option<TcpListener>,
    /// Bound and not listening, so that no other test's service draws a dead one's port.
    port: TcpSocket,
    evicts: watch::Sender<bool>,
}

impl Rig {
    pub async fn start<F: Future<Output = ()> + Send + 'static>(
        alpn: &[u8],
        serve: impl Fn(Service, Session) -> F + Send + Sync + 'static,
    ) -> Self {
        Self::start_with_memory(MEMORY, alpn, serve).await
    }

    pub async fn start_with_memory<F: Future<Output = ()> + Send + 'static>(
        memory: usize,
        alpn: &[u8],
        serve: impl Fn(Service, Session) -> F + Send + Sync + 'static,
    ) -> Self {
        let port = TcpSocket::new_v4().unwrap();
        port.bind(([127, 0, 0, 1], 0).into()).unwrap();
        port.set_reuseaddr(true).unwrap();
        let listener = TcpListener::bind(port.local_addr().unwrap()).await.unwrap();
        let service: Service = listener.local_addr().unwrap().to_string().parse().unwrap();
        let rcgen::CertifiedKey { cert, signing_key } =
            rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let chain = vec![cert.der().clone()];
        let key = PrivateKeyDer::Pkcs8(signing_key.serialize_der().into());
        let mut config = homing::tls::server_config(chain.clone(), key, alpn).unwrap();
        config.transport = transport_config().into();
        config.memory = memory;
        let (evicts, evicting) = watch::channel(false);
        let server = Server::bind(([127, 0, 0, 1], 0).into(), config, move |session| {
            let serving = serve(service.clone(), session.clone());
            let overfilling = overfill(session, evicting.clone());
            async {
                tokio::select! { () = serving => {}, () = overfilling => {} }
            }
        })
        .unwrap();
        let mut config =
            homing::tls::client_config(server.local_addr(), "localhost", chain, alpn).unwrap();
        config.transport = transport_config().into();
        Self {
            server,
            config,
            service: Some(listener),
            port,
            evicts,
        }
    }

    pub async fn accept(&self) -> TcpStream {
        soon(self.service.as_ref().unwrap().accept())
            .await
            .unwrap()
            .0
    }

    /// Has the worker close its one session for memory.
    pub async fn evict(&self) {
        self.evicts.send_replace(true);
        until(|| self.server.stats().listener.overload.evictions > 0).await;
    }

    /// Waits until this process has no connection to the service.
    pub async fn sockets_closed(&self) {
        let service = self.port.local_addr().unwrap();
        // The search is slow, and must not hold up the clients that run on this thread.
        let search = || tokio::task::spawn_blocking(move || is_connected_to(service));
        soon(async {
            while search().await.unwrap() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        })
        .await;
    }
}

fn is_connected_to(service: SocketAddr) -> bool {
    let names = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
    let mut descriptors = names.filter_map(|it| it.file_name().to_str()?.parse().ok());
    descriptors.any(|descriptor| {
        // SAFETY: It is only asked about, which fails if it has just been closed.
        let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
        let socket = SockRef::from(&descriptor);
        (socket.peer_addr()).is_ok_and(|it| it.as_socket() == Some(service))
            && socket.r#type().is_ok_and(|it| it == Type::STREAM)
    })
}

/// Never ends.
async fn overfill(session: Session, mut evicting: watch::Receiver<bool>) {
    if evicting.wait_for(|&it| it).await.is_ok() {
        while session.close_reason().is_none() {
            session.with_connection(|it| it.set_application_bytes(2 * MEMORY));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    std::future::pending().await
}

async fn until(is_so: impl Fn() -> bool) {
    soon(async {
        while !is_so() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

/// Fails a test that would otherwise hang, and says where it waited.
#[track_caller]
pub fn soon<T>(future: impl Future<Output = T>) -> impl Future<Output = T> {
    let caller = Location::caller();
    async move {
        let outcome = tokio::time::timeout(Duration::from_secs(30), future).await;
        outcome.unwrap_or_else(|_| panic!("the wait at {caller} did not end"))
    }
}

pub fn contents(length: usize) -> Vec<u8> {
    (0..length).map(|at| (at % 251) as u8).collect()
}

/// Writes until nothing more is taken, and returns how much was.
pub async fn flood(writer: &mut (impl AsyncWrite + Unpin)) -> usize {
    let (block, mut total) = (contents(251 * 256), 0);
    while let Ok(written) = tokio::time::timeout(
        Duration::from_millis(400),
        writer.write(&block[total % 251..]),
    )
    .await
    {
        total += written.unwrap();
        assert!(total < FLOOD_BYTES, "there is no back-pressure");
    }
    total
}
