//! The load's clients. QUIC is stock quinn on every route, so the gateways meet the same peer.

use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use homing_courier::TokenKey;
use http::Request;
use http_body_util::Full;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use quinn::Runtime;
use quinn::crypto::rustls::QuicClientConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::Job;
use crate::delay::Delayed;
use crate::front::{Front, Route};
use crate::service::{self, CONTENTS, STORED};

/// Its sessions share one UDP socket.
#[derive(Clone)]
pub struct Dialer {
    route: Route,
    address: SocketAddr,
    endpoint: Option<quinn::Endpoint>,
    token_key: Option<TokenKey>,
}

pub enum Client {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
    Http3(h3::client::SendRequest<h3_quinn::OpenStreams, Bytes>),
}

impl Dialer {
    pub fn new(front: &Front, round_trip: Duration) -> Result<Self> {
        let endpoint = |front, alpn| endpoint(front, alpn, round_trip);
        let mut token_key = None;
        let endpoint = match front.route {
            Route::Direct | Route::Connect => None,
            Route::Tcp => Some(endpoint(front, b"homing/tcp")?),
            Route::NamedTcp | Route::NamedHttp | Route::NamedHttp2 => {
                let keys = TokenKey::parse_all(&std::fs::read(front.file("token.key"))?);
                token_key = keys.context("no token key")?.pop();
                Some(endpoint(front, homing_courier::ALPN)?)
            }
            Route::Http3 | Route::Caddy => Some(endpoint(front, b"h3")?),
        };
        Ok(Self {
            route: front.route,
            address: front.address,
            endpoint,
            token_key,
        })
    }

    pub async fn dial(self) -> Result<Client> {
        let Some(endpoint) = self.endpoint else {
            let tcp = TcpStream::connect(self.address).await?;
            tcp.set_nodelay(true)?;
            return Client::over(tcp).await;
        };
        let connection = endpoint.connect(self.address, "localhost")?.await?;
        if self.route == Route::Tcp {
            let (send, recv) = connection.open_bi().await?;
            return Client::over(tokio::io::join(recv, send)).await;
        }
        if let Some(key) = &self.token_key {
            let pipe = open_service(&connection, key).await?;
            if self.route != Route::NamedHttp2 {
                return Client::over(pipe).await;
            }
            let (requests, driver) =
                http2::handshake(TokioExecutor::new(), TokioIo::new(pipe)).await?;
            tokio::spawn(driver);
            return Ok(Client::Http2(requests));
        }
        let (mut driver, requests) = h3::client::builder()
            .send_grease(false)
            .build(h3_quinn::Connection::new(connection))
            .await?;
        tokio::spawn(async move { driver.wait_idle().await });
        Ok(Client::Http3(requests))
    }
}

/// Logs in as a new driver, and opens a stream to the service `api`, as `docs/courier-protocol.md` says.
async fn open_service(
    connection: &quinn::Connection,
    key: &TokenKey,
) -> Result<tokio::io::Join<quinn::RecvStream, quinn::SendStream>> {
    let token = key.sign(&fastrand::u64(..).into(), u64::MAX);
    let mut hello = vec![1];
    hello.put_u32(3 + token.len() as u32);
    hello.put_u8(1);
    hello.put_u16(token.len() as u16);
    hello.put_slice(token.as_bytes());
    let (mut control, probe) = (connection.open_bi().await?, connection.open_bi().await?);
    control.0.write_all(&hello).await?;
    let (mut send, recv) = connection.open_bi().await?;
    send.write_all(b"\0\0\0\x03api").await?;
    let ended = send.stopped();
    tokio::spawn(async move { (ended.await, control, probe) });
    Ok(tokio::io::join(recv, send))
}

fn endpoint(front: &Front, alpn: &[u8], round_trip: Duration) -> Result<quinn::Endpoint> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(front.file("ca.pem"))?)?;
    let mut tls = rustls::ClientConfig::builder_with_provider(Arc::new(
        rustls::crypto::aws_lc_rs::default_provider(),
    ))
    .with_safe_default_protocol_versions()?
    .with_root_certificates(roots)
    .with_no_client_auth();
    tls.alpn_protocols = vec![alpn.to_vec()];
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    let mut endpoint = quinn::Endpoint::new_with_abstract_socket(
        Default::default(),
        None,
        Delayed::wrap(quinn::TokioRuntime.wrap_udp_socket(socket)?, round_trip),
        Arc::new(quinn::TokioRuntime),
    )?;
    // These are Chromium's windows.
    let mut transport = quinn::TransportConfig::default();
    transport.stream_receive_window((6_u32 << 20).into());
    transport.receive_window((15_u32 << 20).into());
    let mut config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
    config.transport_config(transport.into());
    endpoint.set_default_client_config(config);
    Ok(endpoint)
}

impl Client {
    async fn over(pipe: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Result<Self> {
        let (requests, driver) = http1::handshake(TokioIo::new(pipe)).await?;
        tokio::spawn(driver);
        Ok(Self::Http1(requests))
    }

    pub async fn request(&mut self, job: Job, part: Range<usize>) -> Result<()> {
        let path = format!("/{}/{}", part.start, part.end);
        let (method, body, mut expected) = match job {
            Job::Upload | Job::LargeUpload => ("PUT", &CONTENTS[part], STORED),
            Job::Small | Job::Download | Job::LargeDownload => ("GET", &[][..], &CONTENTS[part]),
        };
        let request = Request::builder().method(method);
        match self {
            Self::Http1(requests) => {
                requests.ready().await?;
                let request = request
                    .uri(path)
                    .header("host", "localhost")
                    .body(body.into())?;
                service::expect(requests.send_request(request).await?.into_body(), expected).await
            }
            Self::Http2(requests) => {
                let request = request
                    .uri(format!("http://localhost{path}"))
                    .body(body.into())?;
                service::expect(requests.send_request(request).await?.into_body(), expected).await
            }
            Self::Http3(requests) => {
                let request = request
                    .uri(format!("https://localhost{path}"))
                    .header("content-length", body.len());
                let mut stream = requests.send_request(request.body(())?).await?;
                if !body.is_empty() {
                    stream.send_data(body.into()).await?;
                }
                stream.finish().await?;
                let status = stream.recv_response().await?.status();
                ensure!(status == 200, "status {status}");
                while let Some(data) = stream.recv_data().await? {
                    expected = expected.strip_prefix(data.chunk()).context("wrong bytes")?;
                }
                ensure!(expected.is_empty(), "a short body");
                Ok(())
            }
        }
    }
}
