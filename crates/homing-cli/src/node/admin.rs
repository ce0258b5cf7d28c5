//! The HTTP endpoints for liveness, readiness and metrics.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use homing_fleet::State;
use http_body_util::{Empty, Full};
use hyper::body::{Bytes, Incoming};
use hyper::header::CONTENT_TYPE;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use percent_encoding::percent_decode_str;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use super::metrics::Metrics;

const MAX_CONNECTIONS: usize = 128;
const MAX_REQUEST_BYTES: usize = 16 * 1024;
const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A word for the node's condition, good or bad.
pub type Verdict = Result<&'static str, &'static str>;

pub trait Observed: Send + Sync + 'static {
    fn liveness(&self) -> Verdict;
    fn readiness(&self) -> Verdict;
    fn grade(&self) -> Verdict;
    /// False if a new session that came to this public address would have no backend.
    fn serves(&self, public: SocketAddr) -> bool;
    fn metrics(&self) -> Metrics;
}

pub async fn serve(listener: TcpListener, node: Arc<impl Observed>) {
    let mut connections = VecDeque::<JoinHandle<()>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // Out of descriptors, most likely: retrying at once would spin.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        connections.retain(|connection| !connection.is_finished());
        // The oldest makes way, since a health check is new and is soon over.
        if connections.len() == MAX_CONNECTIONS {
            connections.pop_front().inspect(|oldest| oldest.abort());
        }
        let node = Arc::clone(&node);
        let service = hyper::service::service_fn(move |request| {
            std::future::ready(Ok::<_, Infallible>(answer(&request, &*node)))
        });
        connections.push_back(tokio::spawn(async move {
            // The timer closes a connection that sends no request for 30 s.
            let mut server = hyper::server::conn::http1::Builder::new();
            let _ = server
                .timer(TokioTimer::new())
                .max_buf_size(MAX_REQUEST_BYTES)
                .serve_connection(TokioIo::new(stream), service)
                .await;
        }));
        // A request that is already here is answered before a crowd behind it can push it out.
        tokio::task::yield_now().await;
    }
}

fn answer(request: &Request<Incoming>, node: &impl Observed) -> Response<Full<Bytes>> {
    let plainly = |verdict: Verdict| match verdict {
        Ok(word) => (StatusCode::OK, TEXT, format!("{word}\n")),
        Err(word) => (StatusCode::SERVICE_UNAVAILABLE, TEXT, format!("{word}\n")),
    };
    let pool = request
        .uri()
        .query()
        .and_then(|it| it.strip_prefix("serves="));
    let pool = pool.map(|it| {
        percent_decode_str(it)
            .decode_utf8_lossy()
            .parse::<SocketAddr>()
    });
    let for_pool = |verdict: Verdict| match &pool {
        Some(Err(_)) => (
            StatusCode::BAD_REQUEST,
            TEXT,
            "use ?serves=IP:PORT\n".into(),
        ),
        Some(Ok(public)) if verdict.is_ok() && !node.serves(*public) => plainly(Err("unserved")),
        _ => plainly(verdict),
    };
    let (status, content_type, body) = match request.uri().path() {
        _ if ![Method::GET, Method::HEAD].contains(request.method()) => {
            (StatusCode::METHOD_NOT_ALLOWED, TEXT, "use GET\n".into())
        }
        "/live" => plainly(node.liveness()),
        "/ready" => match (node.readiness(), request.uri().query()) {
            // HAProxy takes 404 alone for "keep the connections, and send no more".
            (Err(word), Some("draining=404")) if word == State::Draining.name() => {
                (StatusCode::NOT_FOUND, TEXT, format!("{word}\n"))
            }
            (verdict, _) => for_pool(verdict),
        },
        "/grade" => for_pool(node.grade()),
        "/metrics" => (StatusCode::OK, OPEN_METRICS, node.metrics().into_text()),
        _ => (
            StatusCode::NOT_FOUND,
            TEXT,
            "try /live, /ready, /grade or /metrics\n".into(),
        ),
    };
    let response = Response::builder()
        .status(status)
        .header(CONTENT_TYPE, content_type);
    response
        .body(body.into())
        .expect("the header is a valid constant")
}

pub async fn is_ready(admin: SocketAddr) -> bool {
    let ask = async || -> Result<StatusCode> {
        let stream = TokioIo::new(TcpStream::connect(admin).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        tokio::spawn(connection);
        let request = Request::get("/ready").header("host", admin.to_string());
        Ok(sender
            .send_request(request.body(Empty::<Bytes>::new())?)
            .await?
            .status())
    };
    ask().await.is_ok_and(|status| status.is_success())
}
