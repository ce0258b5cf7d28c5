//! HTTP/1 requests, one after another.
//!
//! A service may leave a body unread, so a request that has one is the last on its connection to the service.
//! Neither end is told so, since many would then give up on a body that has its answer.
//! Bytes pass unread only once the service has agreed to a WebSocket.

use std::mem::MaybeUninit;

use httparse::Status;

use super::responses::{Asked, End, Responses};
use super::{LastAnswer, MAX_HEAD_BYTES, Stamp};
use crate::caller::{is_misspelt_framing, is_vouched, spelling};
use crate::http1::{Body, NotHttp, Step, items, write_header};
use crate::smuggling::{Forgeries, SMALL_BODY_BYTES, is_request};

pub(super) const MAX_HEADERS: usize = 256;
/// Further requests wait for responses to these.
const MAX_PIPELINED: usize = 1024;

pub(super) struct Http1 {
    body: Body,
    /// It sees a WebSocket's bytes too, since a service's proxy can be made to take a response's body for a 101.
    forgeries: Forgeries,
    /// Or why they are followed no further. No upgrade is agreed after that.
    responses: Result<Responses, End>,
    /// The connection has had its last request's head.
    is_spent: bool,
    pub wait: Wait,
}

/// Whether the next head waits for its small body.
#[derive(PartialEq)]
pub(super) enum Wait {
    None,
    ForBody,
    Over,
}

impl Http1 {
    pub fn new() -> Self {
        Self {
            body: Body::Over,
            forgeries: Forgeries::new(false),
            responses: Ok(Responses::default()),
            is_spent: false,
            wait: Wait::None,
        }
    }

    pub fn unanswered() -> Self {
        Self {
            responses: Err(End::Lost),
            ..Self::new()
        }
    }

    pub fn step(
        &mut self,
        input: &[u8],
        stamp: Stamp<'_>,
        out: &mut Vec<u8>,
    ) -> Result<Step, NotHttp> {
        if self.body != Body::Over {
            let step = self.body.step(input, out)?;
            self.search(input, &step)?;
            return Ok(step);
        }
        if self.is_spent {
            return Ok(match input[0] {
                b'\r' | b'\n' => Step::Replace(1),
                _ => Step::NeedsConnection,
            });
        }
        if let Ok(Responses { awaited, .. }) = &self.responses
            && (awaited.back() == Some(&Asked::WebSocket) || awaited.len() >= MAX_PIPELINED)
        {
            return Ok(Step::NeedsAnswer);
        }
        let mut headers = [MaybeUninit::uninit(); MAX_HEADERS];
        let mut request = httparse::Request::new(&mut []);
        let parsed = request.parse_with_uninit_headers(input, &mut headers);
        let Status::Complete(length) = parsed.or(Err(NotHttp("no plain HTTP request")))? else {
            return Ok(Step::NeedsInput);
        };
        let body = Body::announced(request.headers)?.unwrap_or_default();
        let asked = classify(&request, body)?;
        let mut closes = false;
        if let (Body::Bytes(size @ ..=SMALL_BODY_BYTES), None) = (body, stamp.key) {
            let is_held_back = items(request.headers, "expect").next().is_some();
            match input[length..].get(..size as usize) {
                Some(whole) => closes = is_request(whole),
                None if is_held_back
                    || self.wait == Wait::Over
                    || input.len() >= MAX_HEAD_BYTES => {}
                None => {
                    self.wait = Wait::ForBody;
                    return Ok(Step::NeedsInput);
                }
            }
        }
        (self.body, self.is_spent, self.wait) = (body, asked == Asked::Last, Wait::None);
        self.forgeries = Forgeries::new(stamp.key.is_some());
        self.forgeries
            .set_bare(matches!(body, Body::Bytes(_)) && !closes);
        self.responses
            .iter_mut()
            .for_each(|it| it.awaited.push_back(asked));
        out.reserve(length + 256);
        write_head(&request, asked, closes, stamp, out);
        Ok(Step::Replace(length))
    }

    fn search(&mut self, input: &[u8], step: &Step) -> Result<(), NotHttp> {
        match *step {
            Step::Pass(_) if self.body == Body::Endless => {
                self.forgeries.check_identities(input)?
            }
            Step::Pass(length) => self.forgeries.check(&input[..length])?,
            _ => self.forgeries.end_chunk(),
        }
        match self.body {
            Body::Over | Body::Trailers => self.forgeries.end(),
            _ => Ok(()),
        }
    }

    /// A service may take the client's end for that of a body that is cut short.
    pub fn end(&self) -> Result<(), NotHttp> {
        self.forgeries.end()
    }

    pub fn note_answer(&mut self, bytes: &mut Vec<u8>) {
        match self.responses.as_mut().map(|it| it.follow(bytes)) {
            Ok(Err(end)) => {
                self.responses = Err(end);
                if end == End::WebSocket {
                    self.body = Body::Endless;
                }
            }
            Err(End::Answered { .. }) => bytes.clear(),
            _ => {}
        }
    }

    pub fn retire(&mut self) {
        if !self.is_spent && self.responses.as_ref().is_ok_and(Responses::is_idle) {
            (self.is_spent, self.responses) = (true, Err(End::Answered { keeps_alive: true }));
        }
    }

    pub fn is_complete(&self) -> bool {
        self.is_spent && self.body == Body::Over
    }

    pub fn last_answer(&self) -> LastAnswer {
        match self.responses {
            Ok(_) => LastAnswer::Awaited,
            Err(End::Answered { keeps_alive: true }) => LastAnswer::KeepsAlive,
            Err(End::Answered { keeps_alive: false }) => LastAnswer::Closes,
            Err(End::Lost | End::WebSocket) => LastAnswer::Unknown,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.responses.as_ref().map_or(0, Responses::held_bytes)
    }
}

fn classify(request: &httparse::Request<'_, '_>, body: Body) -> Result<Asked, NotHttp> {
    let is_websocket = |it: &httparse::Header<'_>| {
        it.name.eq_ignore_ascii_case("upgrade") && it.value.eq_ignore_ascii_case(b"websocket")
    };
    match (request.method.unwrap_or_default(), body) {
        (method, _) if method.eq_ignore_ascii_case("CONNECT") => Err(NotHttp("a CONNECT")),
        // Some services would take these bodies for further requests.
        (_, Body::ChunkSize) if request.version == Some(0) => Err(NotHttp("chunks in HTTP/1.0")),
        ("GET" | "HEAD", _) if body != Body::Over => Err(NotHttp("a GET or HEAD with a body")),
        _ if body != Body::Over => Ok(Asked::Last),
        ("GET", _) if request.headers.iter().any(is_websocket) => Ok(Asked::WebSocket),
        ("HEAD", _) => Ok(Asked::Head),
        _ => Ok(Asked::Other),
    }
}

/// Any other upgrade, such as to HTTP/2, would hide later requests. And a name under `connection`
/// would have the service's own proxy drop that header of ours.
fn write_head(
    request: &httparse::Request<'_, '_>,
    asked: Asked,
    closes: bool,
    stamp: Stamp<'_>,
    out: &mut Vec<u8>,
) {
    let version = match request.version {
        Some(0) => " HTTP/1.0\r\n",
        _ => " HTTP/1.1\r\n",
    };
    for part in [request.method, Some(" "), request.path, Some(version)] {
        out.extend_from_slice(part.unwrap_or_default().as_bytes());
    }
    let mut write = |name: &str, value: &[u8]| write_header(out, name, value);
    for &httparse::Header { name, value } in &*request.headers {
        if is_like(name, "connection") {
            for option in value.split(|&it| it == b',').map(<[u8]>::trim_ascii) {
                let is = |it: &str| option.eq_ignore_ascii_case(it.as_bytes());
                if asked != Asked::WebSocket && !closes && (is("close") || is("keep-alive")) {
                    write(name, option);
                }
            }
        } else if is_kept(name) {
            write(name, value);
        }
    }
    if asked == Asked::WebSocket {
        write("Connection", b"Upgrade");
        write("Upgrade", b"websocket");
    }
    if closes {
        write("Connection", b"close");
    }
    let [method, target] = [request.method, request.path].map(Option::unwrap_or_default);
    let all = request.headers.iter().map(|it| (it.name, it.value));
    let kept = all.filter(|it| is_kept(it.0));
    for (name, value) in stamp.headers(method, target, kept, asked == Asked::Last) {
        write(name.as_str(), value.as_bytes());
    }
    out.extend(b"\r\n");
}

fn is_like(name: &str, other: &str) -> bool {
    name.len() == other.len() && spelling(name).eq(other.bytes())
}

fn is_kept(name: &str) -> bool {
    !(is_vouched(name)
        || is_like(name, "connection")
        || is_like(name, "upgrade")
        || is_misspelt_framing(name))
}
