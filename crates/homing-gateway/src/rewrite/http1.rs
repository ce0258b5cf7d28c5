//! HTTP/1 requests, one after another.
//!
//! A service may leave a body unread, so a request that has one is its connection's last, and both ends are
//! told so. Bytes pass unread only once the service has agreed to a WebSocket.

use std::mem::MaybeUninit;

use httparse::Status;

use super::responses::{Asked, End, Responses};
use super::{MAX_HEAD_BYTES, Stamp};
use crate::caller::{is_misspelt_framing, is_vouched, spelling};
use crate::http1::{Body, NotHttp, Step, write_header};
use crate::smuggling::Forgeries;

pub(super) const MAX_HEADERS: usize = 256;
/// Further requests wait for responses to these.
const MAX_PIPELINED: usize = 1024;

pub(super) struct Http1 {
    body: Body,
    /// It sees a WebSocket's bytes too, since a service's proxy can be made to take a response's body for a 101.
    forgeries: Forgeries,
    /// `None` once they have ended or cannot be followed. No upgrade is agreed after that.
    responses: Option<Responses>,
    pub is_closing: bool,
    pub is_answered: bool,
}

impl Http1 {
    pub fn new() -> Self {
        Self {
            body: Body::Over,
            forgeries: Forgeries::default(),
            responses: Some(Responses::default()),
            is_closing: false,
            is_answered: false,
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
        stamp: Stamp<'_>,
        out: &mut Vec<u8>,
    ) -> Result<Step, NotHttp> {
        if self.body != Body::Over {
            let step = self.body.step(input, out)?;
            if stamp.key.is_none() {
                self.search(input, &step)?;
            }
            return Ok(step);
        }
        if self.is_closing {
            return Ok(Step::Replace(input.len().min(MAX_HEAD_BYTES)));
        }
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
        self.is_closing = asked == Asked::Last;
        self.responses
            .iter_mut()
            .for_each(|it| it.awaited.push_back(asked));
        out.reserve(length + 256);
        write_head(&request, asked, stamp, out);
        Ok(Step::Replace(length))
    }

    fn search(&mut self, input: &[u8], step: &Step) -> Result<(), NotHttp> {
        match *step {
            Step::Pass(length) => self.forgeries.check(&input[..length])?,
            _ => self.forgeries.end_chunk(),
        }
        match self.body {
            Body::Over | Body::Trailers => self.forgeries.end(),
            _ => Ok(()),
        }
    }

    pub fn note_answer(&mut self, bytes: &mut Vec<u8>) {
        let Some(Err(end)) = self.responses.as_mut().map(|it| it.follow(bytes)) else {
            return;
        };
        self.responses = None;
        match end {
            End::WebSocket => self.body = Body::Endless,
            End::Answered => self.is_answered = true,
            End::Lost => {}
        }
    }

    pub fn is_complete(&self) -> bool {
        self.is_closing && self.body == Body::Over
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
        let is_like = |it: &str| name.len() == it.len() && spelling(name).eq(it.bytes());
        if is_like("connection") {
            for option in value.split(|&it| it == b',').map(<[u8]>::trim_ascii) {
                let is = |it: &str| option.eq_ignore_ascii_case(it.as_bytes());
                if matches!(asked, Asked::Head | Asked::Other) && (is("close") || is("keep-alive"))
                {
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
    if asked == Asked::Last {
        write("Connection", b"close");
    }
    let [method, target] = [request.method, request.path].map(Option::unwrap_or_default);
    for (name, value) in stamp.headers(method, target) {
        write(name.as_str(), value.as_bytes());
    }
    out.extend(b"\r\n");
}
