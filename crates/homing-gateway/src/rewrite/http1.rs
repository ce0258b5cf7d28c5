//! HTTP/1 requests, one after another.
//!
//! Bytes pass unread only once the service has agreed to a WebSocket. To know which response is that
//! request's, it follows them all.

use std::collections::VecDeque;
use std::mem::MaybeUninit;

use httparse::Status;

use super::MAX_HEAD_BYTES;
use crate::caller::{Header, is_misspelt_framing, is_vouched, spelling};
use crate::http1::{Body, NotHttp, Step, write_header};
use crate::smuggling::Forgeries;

const MAX_HEADERS: usize = 256;
/// Further requests wait for responses to these.
const MAX_PIPELINED: usize = 1024;

pub(super) struct Http1 {
    body: Body,
    /// It sees a WebSocket's bytes too, since a smuggled request can make a response's body pass for a 101.
    forgeries: Forgeries,
    /// `None` once they have ended or cannot be followed. No upgrade is agreed after that.
    responses: Option<Responses>,
}

#[derive(Default)]
struct Responses {
    /// The requests whose responses have yet to begin.
    awaited: VecDeque<Asked>,
    body: Body,
    /// The start of a head or of a chunk's framing.
    partial: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Asked {
    Head,
    WebSocket,
    Other,
}

impl Http1 {
    pub fn new() -> Self {
        Self {
            body: Body::Over,
            forgeries: Forgeries::default(),
            responses: Some(Responses::default()),
        }
    }

    pub fn unanswered() -> Self {
        Self {
            responses: None,
            ..Self::new()
        }
    }

    pub fn step(
        &mut self,
        input: &[u8],
        vouched: &[Header],
        out: &mut Vec<u8>,
    ) -> Result<Step, NotHttp> {
        if self.body != Body::Over {
            let step = self.body.step(input, out)?;
            match step {
                Step::Pass(length) => self.forgeries.check(&input[..length])?,
                _ => self.forgeries.end_line(),
            }
            return Ok(step);
        }
        self.forgeries = Forgeries::default();
        if let Some(Responses { awaited, .. }) = &self.responses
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
        self.body = Body::announced(request.headers)?.unwrap_or_default();
        let asked = classify(&request, self.body)?;
        self.responses
            .iter_mut()
            .for_each(|it| it.awaited.push_back(asked));
        out.reserve(length + 256);
        write_head(&request, asked, vouched, out);
        Ok(Step::Replace(length))
    }

    pub fn note_answer(&mut self, bytes: &[u8]) {
        let Some(responses) = &mut self.responses else {
            return;
        };
        if bytes.is_empty() || responses.follow(bytes).is_none() {
            self.responses = None;
        } else if responses.body == Body::Endless {
            (self.body, self.responses) = (Body::Endless, None);
        }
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
    vouched: &[Header],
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
        let is_like = |it: &str| name.len() == it.len() && spelling(name).eq(it.bytes());
        if is_like("connection") {
            for option in value.split(|&it| it == b',').map(<[u8]>::trim_ascii) {
                let is = |it: &str| option.eq_ignore_ascii_case(it.as_bytes());
                if asked != Asked::WebSocket && (is("close") || is("keep-alive")) {
                    write(name, option);
                }
            }
        } else if !(is_vouched(name) || is_like("upgrade") || is_misspelt_framing(name)) {
            write(name, value);
        }
    }
    if asked == Asked::WebSocket {
        write("Connection", b"Upgrade");
        write("Upgrade", b"websocket");
    }
    for (name, value) in vouched {
        write(name.as_str(), value.as_bytes());
    }
    out.extend(b"\r\n");
}

impl Responses {
    fn follow(&mut self, bytes: &[u8]) -> Option<()> {
        let mut joined = std::mem::take(&mut self.partial);
        let mut input = bytes;
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
            input = &joined;
        }
        while !input.is_empty() {
            let step = match self.body {
                Body::Over => self.read_head(input)?,
                _ => self.body.step(input, &mut std::io::sink()).ok()?,
            };
            let (Step::Pass(length) | Step::Replace(length)) = step else {
                break;
            };
            input = &input[length..];
        }
        self.partial = input.to_vec();
        (input.len() < MAX_HEAD_BYTES).then_some(())
    }

    /// RFC 9112 §6.3.
    fn read_head(&mut self, input: &[u8]) -> Option<Step> {
        let asked = *self.awaited.front()?;
        let mut headers = [MaybeUninit::uninit(); MAX_HEADERS];
        let mut response = httparse::Response::new(&mut []);
        let parsed = httparse::ParserConfig::default().parse_response_with_uninit_headers(
            &mut response,
            input,
            &mut headers,
        );
        let Status::Complete(length) = parsed.ok()? else {
            return Some(Step::NeedsInput);
        };
        self.body = match (response.code?, asked) {
            (101, _) => (asked == Asked::WebSocket).then_some(Body::Endless)?,
            (100..200, _) => return Some(Step::Pass(length)),
            (204 | 304, _) | (_, Asked::Head) => Body::Over,
            _ => Body::announced(response.headers).ok()??,
        };
        self.awaited.pop_front();
        Some(Step::Pass(length))
    }
}
