//! Terminates HTTP/3, and passes each request to an HTTP/1.1 service.
//!
//! `h3` and `httparse` read and write the heads. One task carries a request and its response, on the
//! same socket code as forwarding: see `journal/gateways.md`.

mod body;
mod departed;
mod exchange;
mod frames;
mod head;
mod one_way;
mod pool;
mod response;
mod response_head;

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use h3::error::Code;
use h3::proto::varint::BufMutExt;
use homing::quic::Owed;
use homing::{SendStream, Session};
use http::StatusCode;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use self::departed::Departed;
use self::pool::Pool;
use crate::caller::Vouched;
use crate::tab::Tab;
use crate::{Service, SigningKey};

pub const HTTP3_ALPN: &[u8] = b"h3";

const MAX_HEADER_BYTES: usize = 64 << 10;

/// A control stream's type, and SETTINGS that give [`MAX_HEADER_BYTES`] and allow no dynamic table.
const GREETING: &[u8] = b"\0\x04\x05\x06\x80\x01\0\0";

/// The least that a session stays open once its GOAWAY has arrived, for requests that crossed it.
const GOAWAY_LINGER: Duration = Duration::from_secs(1);

const GOAWAY_CHECK: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct HttpGateway {
    service: Service,
    key: Option<SigningKey>,
    response_timeout: Duration,
}

/// A request's gateway, and what it shares with the others of its session.
#[derive(Clone)]
struct Client {
    gateway: HttpGateway,
    tab: Tab,
    pool: Pool,
    vouched: Arc<Mutex<Vouched>>,
    departed: Arc<Departed>,
    requests: Arc<Mutex<Requests>>,
}

#[derive(Default)]
struct Requests {
    accepted: u64,
    ended: u64,
    are_refused: bool,
}

/// Why a request gets no whole response from the service.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Failure {
    /// The client gets this, or a reset if the response has begun.
    Status(StatusCode),
    Reset(Code),
    /// The client has broken a rule of the whole session.
    Session(Code),
    /// The service's connection ended before any response.
    Unanswered,
    Cancelled,
    SessionEnded,
}

impl HttpGateway {
    pub fn new(service: Service) -> Self {
        Self {
            service,
            key: None,
            response_timeout: Duration::from_secs(60),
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

    /// Signs each request. The service must check that, since bodies are no longer searched for forged headers.
    pub fn with_signing_key(self, key: Option<SigningKey>) -> Self {
        Self { key, ..self }
    }

    /// Serves a session until it ends, or has drained.
    pub async fn serve(self, session: Session) {
        Self::serve_with(session, || Some(self.clone())).await;
    }

    /// Like [`Self::serve`], but asks for a gateway at each request. It stops at the first `None`.
    pub async fn serve_with(session: Session, mut current: impl FnMut() -> Option<Self>) {
        let Some(gateway) = current() else { return };
        let client = Arc::new(Client {
            gateway,
            tab: Tab::open(session.clone()),
            vouched: Arc::new(Mutex::new(Vouched::new(&session, None))),
            pool: Pool::default(),
            departed: Arc::default(),
            requests: Arc::default(),
        });
        // In a task of their own, the other streams are not polled for each request.
        tokio::spawn(client.clone().serve_other_streams());
        while let Ok((mut send, mut recv)) = poll_fn(|cx| session.poll_accept_bi(cx)).await
            && let Some(gateway) = current()
        {
            let mut requests = client.requests.lock();
            if requests.are_refused {
                exchange::reject(&mut send, &mut recv);
            } else {
                requests.accepted += 1;
                let client = Client {
                    gateway,
                    ..Client::clone(&client)
                };
                tokio::spawn(exchange::run(Arc::new(client), send, recv));
            }
        }
    }
}

impl Client {
    async fn serve_other_streams(self: Arc<Self>) {
        let session = self.tab.session();
        let speak = async {
            let mut control = session.open_uni().await.ok()?;
            let code = match self.speak(&mut control).await {
                Ok(()) => Code::H3_NO_ERROR,
                Err(_) => Code::H3_CLOSED_CRITICAL_STREAM,
            };
            session.close(code.value(), "");
            Some(())
        };
        tokio::select! {
            _ = speak => {}
            () = one_way::serve(&self.tab) => {}
        }
    }

    /// Ends when the session has drained.
    async fn speak(&self, control: &mut SendStream) -> std::io::Result<()> {
        let session = self.tab.session();
        // SETTINGS and GOAWAY must not wait behind responses.
        control.set_priority(i8::MAX);
        control.write_all(GREETING).await?;
        session.draining().await;
        Box::pin(self.drain(control)).await
    }

    async fn drain(&self, control: &mut SendStream) -> std::io::Result<()> {
        let (session, began) = (self.tab.session(), Instant::now());
        // GOAWAY names the first request that will not be served (RFC 9114 §5.2).
        self.requests.lock().are_refused = true;
        let mut first = Vec::new();
        first.write_var(4 * self.requests.lock().accepted);
        frames::write(control, frames::GOAWAY, &first).await?;
        let in_flight = || session.with_connection(|it| it.watch_delivery(control.id()));
        loop {
            sleep(GOAWAY_CHECK).await;
            if in_flight().is_none_or(|bytes| bytes.is_empty()) {
                break;
            }
        }
        // A client that was out of reach may wait as long again before it resends a request.
        sleep(began.elapsed()).await;
        loop {
            sleep(GOAWAY_LINGER).await;
            let Requests {
                accepted, ended, ..
            } = *self.requests.lock();
            if accepted == ended && session.with_connection(|it| it.watch_ends()) != Owed::Bytes {
                return Ok(());
            }
        }
    }
}
