//! A gateway, a client's settings for it, and a service that the test plays.

use std::time::Duration;

use homing::rustls::pki_types::PrivateKeyDer;
use homing::{ClientConfig, Server, Session};
use homing_gateway::{Service, transport_config};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// More than every buffer on the way can hold, the kernel's included.
const FLOOD_BYTES: usize = 64 << 20;

/// The least that a backend gives a worker.
pub const MEMORY: usize = 32 << 20;

pub struct Rig {
    pub server: Server,
    pub config: ClientConfig,
    pub service: Option<TcpListener>,
    /// Bound and not listening, so that no other test's service draws a dead one's port.
    _port: TcpSocket,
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
        let server = Server::bind(([127, 0, 0, 1], 0).into(), config, move |session| {
            serve(service.clone(), session)
        })
        .unwrap();
        let mut config =
            homing::tls::client_config(server.local_addr(), "localhost", chain, alpn).unwrap();
        config.transport = transport_config().into();
        Self {
            server,
            config,
            service: Some(listener),
            _port: port,
        }
    }

    pub async fn accept(&self) -> TcpStream {
        soon(self.service.as_ref().unwrap().accept())
            .await
            .unwrap()
            .0
    }
}

/// Fails a test that would otherwise hang.
pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(30), future)
        .await
        .unwrap()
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
