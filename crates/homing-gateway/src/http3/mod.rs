//! Terminates HTTP/3, and passes each request to an HTTP/1.1 service.

mod body;
mod connector;
mod exchange;
mod frames;
mod headers;
mod transport;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use h3::error::ConnectionError;
use h3::frame::FrameStream;
use h3::stream::BufRecvStream;
use homing::Session;
use hyper::body::Body;
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use thread_local::ThreadLocal;

use self::body::RequestBody;
use self::connector::Connector;
use self::transport::Transport;
use crate::Service;
use crate::relay::CHUNK_BYTES;

pub const HTTP3_ALPN: &[u8] = b"h3";

const MAX_HEADER_BYTES: u64 = 64 * 1024;

/// Shorter than any common server's keep-alive, so that few requests race the service's close.
const POOL_IDLE: Duration = Duration::from_secs(1);

/// How long a drained session stays open, for its GOAWAY to arrive.
const GOAWAY_LINGER: Duration = Duration::from_secs(1);

/// `h3` never forgets a stream that ended before its headers, so after this many a session is
/// sent away.
const MAX_HEADERLESS_STREAMS: u32 = 1000;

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
        let mut builder = h3::server::builder();
        builder
            .max_field_section_size(MAX_HEADER_BYTES)
            .send_grease(false);
        let mut connection =
            Box::pin(builder.build::<_, Bytes>(Transport(session.clone()))).await?;
        // Each request holds a clone. Joining requests instead would wake this task once more for each.
        let headerless = Arc::new(AtomicU32::new(0));
        let mut draining = pin!(session.draining());
        let (mut accepting, mut is_leaving, mut peer_done) = (true, false, false);
        loop {
            tokio::select! {
                biased;
                stream = poll_fn(|cx| connection.poll_accept_request_stream(cx)), if !peer_done => {
                    match stream? {
                        Some(stream) if accepting => {
                            let (watch, cut_off) = (stream.watch(), stream.cut_off());
                            let stream = FrameStream::new(BufRecvStream::new(stream));
                            let resolver = connection.create_resolver(stream);
                            tokio::spawn(exchange::run(self.clone(), resolver, watch, cut_off, headerless.clone()));
                        }
                        Some(stream) => stream.reject(),
                        None => peer_done = true,
                    }
                }
                () = &mut draining, if accepting => is_leaving = true,
                () = requests_done(&headerless), if peer_done || !accepting => return Ok(()),
            }
            if accepting && (is_leaving || headerless.load(Relaxed) > MAX_HEADERLESS_STREAMS) {
                // GOAWAY names the first request that will not be served (RFC 9114 §5.2).
                accepting = false;
                connection.shutdown(1).await?;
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
            .build(Connector::new(self.response_timeout))
    }
}

/// Waits at least `GOAWAY_LINGER`, and until no request holds a clone of `shared`.
async fn requests_done(shared: &Arc<AtomicU32>) {
    loop {
        Box::pin(tokio::time::sleep(GOAWAY_LINGER)).await;
        if Arc::strong_count(shared) == 1 {
            return;
        }
    }
}
