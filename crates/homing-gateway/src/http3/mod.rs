//! Terminates HTTP/3, and passes each request to an HTTP/1.1 service.

mod body;
mod connector;
mod departed;
mod exchange;
mod frames;
mod go_ahead;
mod half_close;
mod head;
mod headers;
mod one_way;
mod outlet;
mod read_limit;
mod transport;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use h3::error::ConnectionError;
use h3::frame::FrameStream;
use h3::server::Connection;
use h3::stream::BufRecvStream;
use homing::Session;
use hyper::body::Body;
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use thread_local::ThreadLocal;

use self::body::RequestBody;
use self::connector::Connector;
use self::departed::Departed;
use self::transport::{Bidi, Transport};
use crate::Service;
use crate::relay::CHUNK_BYTES;
use crate::tab::Tab;

pub const HTTP3_ALPN: &[u8] = b"h3";

const MAX_HEADER_BYTES: u64 = 64 * 1024;

/// HTTP/3 counts 32 bytes for each header beside its text, so no more fit in [`MAX_HEADER_BYTES`].
const MAX_HEADERS: usize = MAX_HEADER_BYTES as usize / 32;

/// What a request takes that has yet to be read. A session's own state is bounded by `max_sessions`.
const WAITING_BYTES: usize = 1536;

/// Shorter than any common server's keep-alive, so that few requests race the service's close.
const POOL_IDLE: Duration = Duration::from_secs(1);

/// The least that a session stays open once its GOAWAY has arrived, for requests that crossed it.
const GOAWAY_LINGER: Duration = Duration::from_secs(1);

const GOAWAY_CHECK: Duration = Duration::from_millis(100);

/// The first stream that `h3` opens.
const CONTROL_STREAM: homing::StreamId = homing::StreamId(3);

/// Clones share their connections to the service.
#[derive(Clone)]
pub struct HttpGateway {
    service: Service,
    response_timeout: Duration,
    /// One for each worker, so that a request never crosses threads.
    pools: Arc<ThreadLocal<Client<Connector, RequestBody>>>,
}

impl HttpGateway {
    pub fn new(service: Service) -> Self {
        Self {
            service,
            response_timeout: Duration::from_secs(60),
            pools: Arc::default(),
        }
    }

    /// A service that neither reads the request nor goes on with its response for this long (a minute
    /// by default) is given up on, with a 504 or a reset.
    pub fn with_response_timeout(self, response_timeout: Duration) -> Self {
        Self {
            response_timeout,
            ..self
        }
    }

    /// Serves a session until it ends, or has drained.
    pub async fn serve(self, session: Session) {
        if let Err(error) = self.accept_requests(&session).await
            && !error.is_h3_no_error()
        {
            tracing::debug!(session = ?session.id(), %error, "HTTP/3 ended with an error");
        }
    }

    async fn accept_requests(&self, session: &Session) -> Result<(), ConnectionError> {
        let tab = Tab::open(session.clone());
        let mut builder = h3::server::builder();
        builder
            .max_field_section_size(MAX_HEADER_BYTES)
            .send_grease(false);
        let mut connection =
            Box::pin(builder.build::<_, Bytes>(Transport::new(tab.clone()))).await?;
        // Each request holds a clone. Joining requests instead would wake this task once more for each.
        let requests = Arc::new(Departed::default());
        let mut draining = pin!(session.draining());
        let (mut accepting, mut next_request) = (true, 0);
        loop {
            tokio::select! {
                biased;
                Ok(halves) = poll_fn(|cx| session.poll_accept_bi(cx)) => {
                    let stream = Bidi::new(halves, &tab);
                    if !accepting {
                        stream.reject();
                        continue;
                    }
                    next_request += 4;
                    let (watch, cut_off) = (stream.watch(), stream.cut_off());
                    let stream = FrameStream::new(BufRecvStream::new(stream));
                    let resolver = connection.create_resolver(stream);
                    let charge = tab.charge(WAITING_BYTES);
                    tokio::spawn(exchange::run(self.clone(), resolver, watch, cut_off, charge, requests.clone()));
                }
                error = poll_fn(|cx| poll_control(&mut connection, cx)) => return Err(error),
                () = &mut draining, if accepting => {
                    // GOAWAY names the first request that will not be served (RFC 9114 §5.2).
                    accepting = false;
                    let first = transport::h3_id(homing::StreamId(next_request));
                    connection.inner.shutdown(&mut None, first).await?;
                }
                () = requests_done(session, &requests), if !accepting => return Ok(()),
            }
        }
    }

    fn pool(&self) -> &Client<Connector, RequestBody> {
        self.pools.get_or(|| self.new_pool())
    }

    fn new_pool<B: Body<Data: Send> + Send>(&self) -> Client<Connector, B> {
        Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(POOL_IDLE)
            .http1_max_buf_size(CHUNK_BYTES)
            .http1_max_headers(MAX_HEADERS)
            .build(Connector::new(self.service.clone(), self.response_timeout))
    }
}

/// Serves the client's control streams. `h3` is given no request to accept, and a client's GOAWAY,
/// which is about pushes alone, changes nothing.
fn poll_control(
    connection: &mut Connection<Transport, Bytes>,
    cx: &mut Context<'_>,
) -> Poll<ConnectionError> {
    match connection.poll_accept_request_stream(cx) {
        Poll::Ready(Err(error)) => Poll::Ready(error),
        _ => Poll::Pending,
    }
}

/// Waits until the client has the GOAWAY, then for `GOAWAY_LINGER`, and until no request holds a
/// clone of `requests`.
async fn requests_done(session: &Session, requests: &Arc<Departed>) {
    let began = tokio::time::Instant::now();
    let in_flight = || session.with_connection(|it| it.watch_delivery(CONTROL_STREAM));
    loop {
        Box::pin(tokio::time::sleep(GOAWAY_CHECK)).await;
        if in_flight().is_none_or(|bytes| bytes.is_empty()) {
            break;
        }
    }
    // A client that was out of reach may wait as long again before it resends a request.
    Box::pin(tokio::time::sleep(began.elapsed())).await;
    loop {
        Box::pin(tokio::time::sleep(GOAWAY_LINGER)).await;
        if Arc::strong_count(requests) == 1 {
            return;
        }
    }
}
