//! Passes the service's response to the client.

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use h3::error::Code;
use h3::qpack::HeaderField;
use homing::{SendStream, StreamError};
use http::StatusCode;
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout_at};

use super::frames::{self, DATA, HEADERS};
use super::head::Head;
use super::response_head::{self, ResponseHead};
use super::{Client, Failure};
use crate::http1::{Body, Step};
use crate::relay::Socket;
use crate::tab::{Charge, Tab};

/// A service that speaks HTTP/1.0 sends no 100, so it has only this long to refuse a held body.
const PATIENCE_FOR_100: Duration = Duration::from_secs(1);

/// What a response needs to flow while memory is tight. It is set aside before the service is asked.
const RESPONSE_BYTES: usize = 24 << 10;

/// The client's half of a stream.
pub(super) struct Reply {
    pub send: SendStream,
    stage: Stage,
    reserve: Charge,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unanswered,
    Begun,
    Finished,
}

/// A connection to the service, and what a request's two directions tell each other.
pub(super) struct Link {
    pub socket: Socket,
    pub has_body: bool,
    /// The request before this one had a body, which the service may have answered before it read it.
    pub follows_body: bool,
    pub awaits_client: AtomicBool,
    /// A write has had the socket's error, so its end of file is no orderly one.
    pub is_reset: AtomicBool,
    /// The service has agreed to a WebSocket.
    pub is_upgraded: SetOnce<()>,
}

impl Link {
    pub fn new(socket: Socket, has_body: bool, follows_body: bool) -> Self {
        Self {
            socket,
            has_body,
            follows_body,
            awaits_client: false.into(),
            is_reset: false.into(),
            is_upgraded: SetOnce::new(),
        }
    }

    /// If the service takes no more, that is no failure, since a response may have come first.
    pub fn note_failed_write(&self, error: &io::Error) -> Result<(), Failure> {
        match error.kind() {
            ErrorKind::OutOfMemory => return Err(Failure::Reset(Code::H3_INTERNAL_ERROR)),
            // A broken pipe means that an orderly close came before the reset.
            kind => self.is_reset.store(kind != ErrorKind::BrokenPipe, Relaxed),
        }
        Ok(())
    }
}

/// How a whole response ended.
#[derive(Clone, Copy)]
pub(super) struct Ending {
    pub is_success: bool,
    pub keeps_alive: bool,
}

struct Response<'a> {
    client: &'a Client,
    link: &'a Link,
    reply: &'a mut Reply,
    input: Vec<u8>,
    /// How much of the input has been dealt with.
    done: usize,
    deadline: Instant,
    /// When the client gets a 100, while it waits for one.
    go_ahead: Option<Instant>,
    /// How far the service had read at the last deadline.
    progress: Option<(u64, libc::c_int)>,
}

/// Counts a request among its session's unanswered ones.
pub(super) struct Unanswered<'a>(&'a Client);

impl<'a> Unanswered<'a> {
    pub fn new(client: &'a Client) -> Self {
        client.requests.lock().unanswered += 1;
        Self(client)
    }
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        self.0.requests.lock().unanswered -= 1;
    }
}

impl Reply {
    pub fn new(send: SendStream, tab: &Tab) -> Self {
        Self {
            send,
            stage: Stage::Unanswered,
            reserve: tab.charge(0),
        }
    }

    pub fn reserve(&mut self) {
        self.reserve.set(RESPONSE_BYTES);
    }

    pub async fn pass_on(
        &mut self,
        client: &Client,
        request: &Head,
        link: &Link,
    ) -> Result<Ending, Failure> {
        let now = Instant::now();
        let mut response = Response {
            client,
            link,
            reply: self,
            input: Vec::new(),
            done: 0,
            deadline: now + client.gateway.response_timeout,
            go_ahead: request.expects_100.then(|| now + PATIENCE_FOR_100),
            progress: None,
        };
        let unanswered = Unanswered::new(client);
        let head = response.pass_head(request).await?;
        if head.is_upgrade {
            _ = link.is_upgraded.set(());
        }
        drop(unanswered);
        response.pass_body(&head).await?;
        let ending = Ending {
            is_success: head.status < 300,
            keeps_alive: head.keeps_alive && response.unread().is_empty(),
        };
        self.send.finish()?;
        self.stage = Stage::Finished;
        Ok(ending)
    }

    pub async fn go_ahead(&mut self) -> Result<(), Failure> {
        let block = response_head::own(100, Vec::new(), 0);
        Ok(frames::write(&mut self.send, HEADERS, &block).await?)
    }

    /// Sends a whole response of the gateway's own.
    pub async fn answer(
        &mut self,
        status: StatusCode,
        fields: Vec<HeaderField>,
        body: &[u8],
    ) -> Result<(), Failure> {
        self.stage = Stage::Begun;
        let block = response_head::own(status.into(), fields, body.len());
        frames::write(&mut self.send, HEADERS, &block).await?;
        if !body.is_empty() {
            frames::write(&mut self.send, DATA, body).await?;
        }
        self.send.finish()?;
        self.stage = Stage::Finished;
        Ok(())
    }

    pub async fn fail(mut self, failure: Failure) {
        match (failure, self.stage) {
            (Failure::Session(code), _) => {
                (self.send.session()).close(code.value(), "a request breaks HTTP/3's rules")
            }
            (_, Stage::Finished) => {}
            (Failure::Status(status), Stage::Unanswered) => {
                _ = self.answer(status, Vec::new(), &[]).await;
            }
            (Failure::Challenge(challenge), Stage::Unanswered) => {
                let fields = vec![
                    HeaderField::new("www-authenticate", challenge),
                    // Otherwise a page of another origin could not tell that it needs a new token.
                    HeaderField::new("access-control-allow-origin", "*"),
                ];
                _ = self.answer(StatusCode::UNAUTHORIZED, fields, &[]).await;
            }
            (Failure::Reset(code), _) => self.send.reset(code.value()),
            _ => self.send.reset(Code::H3_INTERNAL_ERROR.value()),
        }
    }
}

impl Response<'_> {
    async fn pass_head(&mut self, request: &Head) -> Result<ResponseHead, Failure> {
        loop {
            let parsed = ResponseHead::parse(self.unread(), request);
            let Some((length, mut head)) = parsed.map_err(|it| self.client.bad_gateway(it))? else {
                let is_untouched = self.input.is_empty();
                match self.read().await? {
                    Ok(1..) => continue,
                    _ if is_untouched => return Err(Failure::Unanswered),
                    _ => return Err(self.client.bad_gateway("its head was cut off")),
                }
            };
            self.done += length;
            if head.status >= 200 {
                self.client.lull.pass().await;
                (self.reply.stage, self.go_ahead) = (Stage::Begun, None);
            } else if head.status != 100 || self.go_ahead.take().is_none() {
                continue;
            }
            let block = std::mem::take(&mut head.block);
            write(
                self.link,
                self.reply,
                HEADERS,
                &block,
                self.input.capacity() + block.capacity(),
            )
            .await?;
            if self.reply.stage == Stage::Begun {
                return Ok(head);
            }
        }
    }

    async fn pass_body(&mut self, head: &ResponseHead) -> Result<(), Failure> {
        let (mut body, mut trailers) = (head.body, Vec::new());
        while body != Body::Over {
            let step = match body {
                Body::Trailers => head.parse_trailers(self.unread()).map(|parsed| {
                    parsed.map_or(Step::NeedsInput, |(length, block)| {
                        (body, trailers) = (Body::Over, block);
                        Step::Replace(length)
                    })
                }),
                _ => body.step(self.unread(), &mut std::io::sink()),
            };
            self.done += match step.map_err(|it| self.client.bad_gateway(it))? {
                Step::Pass(length) => {
                    self.reply.reserve.set(0);
                    let piece = &self.input[self.done..][..length];
                    write(self.link, self.reply, DATA, piece, self.input.capacity()).await?;
                    length
                }
                Step::Replace(length) => length,
                _ => {
                    self.deadline = Instant::now() + self.client.gateway.response_timeout;
                    // An answer that has named its length is no endless stream, however long it pauses.
                    let _owed =
                        matches!(body, Body::Bytes(_)).then(|| Unanswered::new(self.client));
                    match self.read().await? {
                        Ok(1..) => continue,
                        Ok(0) if body == Body::Endless && !self.link.is_reset.load(Relaxed) => {
                            break;
                        }
                        _ => return Err(self.client.bad_gateway("its body was cut off")),
                    }
                }
            };
        }
        match trailers.is_empty() {
            true => Ok(()),
            false => {
                write(
                    self.link,
                    self.reply,
                    HEADERS,
                    &trailers,
                    self.input.capacity() + trailers.capacity(),
                )
                .await
            }
        }
    }

    fn unread(&self) -> &[u8] {
        &self.input[self.done..]
    }

    /// Adds to the input, and says how much. It fails if the client leaves, or if at the deadline the
    /// service has neither read more of the request nor waits for the client.
    async fn read(&mut self) -> Result<std::io::Result<usize>, Failure> {
        (self.input, self.done) = (self.unread().to_vec(), 0);
        response_head::check_size(self.input.len()).map_err(|it| self.client.bad_gateway(it))?;
        let (_charge, socket) = (self.client.tab.charge(self.input.len()), &self.link.socket);
        loop {
            let wake = self
                .go_ahead
                .map_or(self.deadline, |it| it.min(self.deadline));
            let read = timeout_at(
                wake,
                pin!(socket.read_for(&mut self.reply.send, &mut self.input)),
            )
            .await;
            match read {
                Ok(read) => return Ok(read?),
                Err(_) if self.go_ahead.take().is_some() => self.reply.go_ahead().await?,
                Err(_) if self.has_progressed() => {
                    self.deadline = Instant::now() + self.client.gateway.response_timeout
                }
                Err(_) => {
                    tracing::warn!(service = %self.client.gateway.to.service, "the service did not answer in time");
                    return Err(Failure::Status(StatusCode::GATEWAY_TIMEOUT));
                }
            }
        }
    }

    /// The kernel takes megabytes at once, and the service's reading of those shows only in its queue.
    fn has_progressed(&mut self) -> bool {
        let now = self
            .link
            .socket
            .progress()
            .ok()
            .filter(|_| self.link.has_body);
        std::mem::replace(&mut self.progress, now) != now || self.link.awaits_client.load(Relaxed)
    }
}

/// Counts `held_bytes` if it has to wait.
async fn write(
    link: &Link,
    reply: &mut Reply,
    kind: u64,
    payload: &[u8],
    held_bytes: usize,
) -> Result<(), Failure> {
    let id = reply.send.id();
    let written = link
        .socket
        .holding(
            id,
            held_bytes,
            pin!(frames::write(&mut reply.send, kind, payload)),
        )
        .await;
    Ok(written.or(Err(Failure::Reset(Code::H3_INTERNAL_ERROR)))??)
}

impl Client {
    pub(super) fn bad_gateway(&self, error: impl std::fmt::Display) -> Failure {
        tracing::warn!(service = %self.gateway.to.service, %error, "the service gave no whole response");
        Failure::Status(StatusCode::BAD_GATEWAY)
    }
}

impl From<StreamError> for Failure {
    fn from(error: StreamError) -> Self {
        match error {
            StreamError::Closed(_) => Self::SessionEnded,
            _ => Self::Cancelled,
        }
    }
}
