//! A stock quinn client for a fleet's TCP forwarding.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use quinn::crypto::rustls::QuicClientConfig;
use quinn::{Connection, ConnectionError, Endpoint, RecvStream, SendStream};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::{Fleet, any_port, payload, within};

pub const ALPN: &[u8] = b"homing/tcp";

pub fn roots(ca: &Path) -> rustls::RootCertStore {
    let mut roots = rustls::RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(ca).unwrap())
        .unwrap();
    roots
}

pub fn tls() -> rustls::ConfigBuilder<rustls::ClientConfig, rustls::WantsVerifier> {
    let tls = rustls::ClientConfig::builder_with_provider(homing::tls::provider());
    tls.with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
}

pub fn endpoint(fleet: &Fleet) -> Endpoint {
    let tls = tls().with_root_certificates(roots(&fleet.manifest.ca));
    endpoint_with(tls.with_no_client_auth())
}

pub fn endpoint_with(tls: rustls::ClientConfig) -> Endpoint {
    endpoint_for(ALPN, tls)
}

pub fn endpoint_for(alpn: &[u8], mut tls: rustls::ClientConfig) -> Endpoint {
    tls.alpn_protocols = vec![alpn.to_vec()];
    let crypto = QuicClientConfig::try_from(tls).unwrap();
    let mut endpoint = Endpoint::client(any_port()).unwrap();
    endpoint.set_default_client_config(quinn::ClientConfig::new(Arc::new(crypto)));
    endpoint
}

async fn try_connect(endpoint: &Endpoint, to: SocketAddr) -> Result<Connection, ConnectionError> {
    within("the handshake", endpoint.connect(to, "localhost").unwrap()).await
}

/// A session with a fleet of `Fleet::echoing`, which has carried data.
pub async fn session(fleet: &Fleet) -> Connection {
    session_at(&endpoint(fleet), fleet.manifest.public).await
}

pub async fn session_at(endpoint: &Endpoint, to: SocketAddr) -> Connection {
    let connection = try_connect(endpoint, to).await.unwrap();
    echo(&connection, 1000).await;
    connection
}

/// Whether a new session can reach the echo service.
pub async fn is_served(endpoint: &Endpoint, to: SocketAddr) -> bool {
    let attempt = async || -> anyhow::Result<()> {
        let (mut send, mut receive) = try_connect(endpoint, to).await?.open_bi().await?;
        send.write_all(b".").await?;
        Ok(receive.read_exact(&mut [0]).await?)
    };
    within("an answer or a refusal", attempt()).await.is_ok()
}

/// A stream that the backend knows of, and that stays open while it is held.
pub async fn open_stream(connection: &Connection) -> (SendStream, RecvStream) {
    let (mut send, mut receive) = connection.open_bi().await.unwrap();
    send.write_all(b".").await.unwrap();
    receive.read_exact(&mut [0]).await.unwrap();
    (send, receive)
}

/// Waits for the backend to close the session. Call it before the close comes.
pub async fn assert_is_closed(connection: &Connection) {
    match within("the close", connection.closed()).await {
        ConnectionError::ApplicationClosed(_) => {}
        // quinn answers a close. If the backend has gone by then, the reset replaces the reason.
        ConnectionError::Reset => assert!(connection.stats().frame_rx.connection_close > 0),
        reason => panic!("{reason}"),
    }
}

pub async fn echo(connection: &Connection, len: usize) {
    echo_in_parts(connection, len, 1, async |_| {}).await;
}

/// Sends `len` bytes and checks that they all come back. `midway` runs once for each part, when half
/// of that part has come back and the rest is still in flight.
pub async fn echo_in_parts(
    connection: &Connection,
    len: usize,
    parts: usize,
    mut midway: impl AsyncFnMut(usize),
) {
    let sent = payload(len);
    within("the echo", async {
        let (mut send, mut receive) = connection.open_bi().await.unwrap();
        for (number, part) in sent.chunks(len.div_ceil(parts)).enumerate() {
            let mut back = vec![0; part.len()];
            let (first, second) = back.split_at_mut(part.len() / 2);
            tokio::join!(async { send.write_all(part).await.unwrap() }, async {
                receive.read_exact(first).await.unwrap();
                midway(number).await;
                receive.read_exact(second).await.unwrap();
            });
            assert!(back == part, "part {number} came back changed");
        }
        send.finish().unwrap();
        // quinn's `read_to_end` reads out of order, and can then give a retransmission again.
        assert_eq!(receive.read(&mut [0]).await.unwrap(), None);
    })
    .await;
}
