//! The service: `GET /START/END` gives that part of `CONTENTS`, and `PUT` checks it.

use std::net::SocketAddr;
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{Method, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use tokio::net::TcpSocket;

pub static CONTENTS: LazyLock<Vec<u8>> =
    LazyLock::new(|| (0..40_000_000).map(|_| fastrand::u8(..)).collect());

pub const STORED: &[u8] = b"stored";

/// Runs on four threads of its own.
pub fn start() -> Result<SocketAddr> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(([127, 0, 0, 1], 0).into())?;
    let address = socket.local_addr()?;
    let listener = socket.listen(4096)?.into_std()?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .enable_all()
        .build()?;
    std::thread::spawn(move || {
        runtime
            .block_on(accept(listener))
            .expect("the service failed")
    });
    Ok(address)
}

async fn accept(listener: std::net::TcpListener) -> Result<()> {
    let listener = tokio::net::TcpListener::from_std(listener)?;
    loop {
        let (tcp, _) = listener.accept().await?;
        tcp.set_nodelay(true)?;
        let server = auto::Builder::new(TokioExecutor::new());
        tokio::spawn(
            server
                .serve_connection(TokioIo::new(tcp), service_fn(answer))
                .into_owned(),
        );
    }
}

async fn answer(request: Request<Incoming>) -> Result<Response<Full<Bytes>>> {
    let (start, end) = request.uri().path()[1..]
        .split_once('/')
        .context("no range")?;
    let part = CONTENTS
        .get(start.parse()?..end.parse()?)
        .context("no such range")?;
    if request.method() == Method::GET {
        return Ok(Response::new(part.into()));
    }
    expect(request.into_body(), part).await?;
    Ok(Response::new(STORED.into()))
}

pub async fn expect(mut body: Incoming, mut expected: &[u8]) -> Result<()> {
    while let Some(frame) = body.frame().await {
        let data = frame?.into_data().unwrap_or_default();
        expected = expected.strip_prefix(&data[..]).context("wrong bytes")?;
    }
    ensure!(expected.is_empty(), "a short body");
    Ok(())
}
