//! Turns the head of an HTTP/3 request into one for an HTTP/1.1 service.

use h3::error::Code;
use h3::ext::Protocol;
use h3::qpack::{self, DecoderError, HeaderField};
use http::{HeaderMap, Method, StatusCode, Uri, header};

use super::websocket::Key;
use super::{Failure, MAX_HEADER_BYTES};
use crate::SigningKey;
use crate::caller::{Header, field, is_misspelt_framing, is_vouched};
use crate::http1::{parse_length, write_header};
use crate::signature::Signing;

const BAD_REQUEST: Failure = Failure::Status(StatusCode::BAD_REQUEST);

/// RFC 9110 §7.6.1.
pub(super) const HOP_BY_HOP: [&[u8]; 6] = [
    b"connection",
    b"keep-alive",
    b"proxy-connection",
    b"te",
    b"transfer-encoding",
    b"upgrade",
];

/// As its client sent it.
pub(super) struct Request {
    pub method: Method,
    uri: Uri,
    /// With its query.
    pub path: String,
    pub headers: HeaderMap,
    protocol: Option<Protocol>,
}

pub(super) struct Head {
    /// It lacks its last lines until [`Self::finish`].
    pub text: Vec<u8>,
    pub method: Method,
    pub length: Option<u64>,
    /// The client holds its body back until it gets a 100 (RFC 9110 §10.1.1).
    pub expects_100: bool,
    /// It asks for a WebSocket.
    pub upgrade: Option<Key>,
    signing: Option<Box<Signing>>,
}

impl Head {
    pub fn translate(
        request: &Request,
        vouched: [&[Header]; 2],
        key: Option<&SigningKey>,
    ) -> Result<Self, Failure> {
        let Request {
            uri, path, headers, ..
        } = request;
        let upgrade = (request.protocol == Some(Protocol::WEBSOCKET)).then(Key::new);
        let method = match upgrade {
            Some(_) if headers.contains_key(header::CONTENT_LENGTH) => return Err(BAD_REQUEST),
            Some(_) => Method::GET,
            None if request.method.as_str().eq_ignore_ascii_case("CONNECT") => {
                return Err(Failure::Status(StatusCode::NOT_IMPLEMENTED));
            }
            None => request.method.clone(),
        };
        let host = uri.authority().ok_or(BAD_REQUEST)?;
        let path = path.as_str();
        if !(path.starts_with('/') || path == "*" && method == Method::OPTIONS) {
            return Err(BAD_REQUEST);
        }
        let mut text = Vec::with_capacity(512);
        for part in [method.as_str(), " ", path, " HTTP/1.1\r\n"] {
            text.extend_from_slice(part.as_bytes());
        }
        write_header(&mut text, "host", host.as_str().as_bytes());
        let (mut fields, mut crumbs) = (Vec::new(), Vec::new());
        for (name, value) in headers {
            match name.as_str() {
                "cookie" => crumbs.push(value.as_bytes()),
                "host" | "te" | "sec-websocket-key" => {}
                name if is_vouched(name) || is_misspelt_framing(name) => {}
                name => fields.push((name, value.as_bytes())),
            }
        }
        // RFC 9114 §4.2.1.
        let cookie = crumbs.join(&b"; "[..]);
        fields.extend((!crumbs.is_empty()).then_some(("cookie", &cookie[..])));
        fields.extend(vouched.into_iter().flatten().map(field));
        if let Some(Key(key)) = &upgrade {
            fields.push(("sec-websocket-key", key.as_bytes()));
            text.extend(b"connection: upgrade\r\nupgrade: websocket\r\n");
        }
        let signing = key.map(|it| it.begin(method.as_str(), path, fields.iter().copied()));
        for (name, value) in fields {
            write_header(&mut text, name, value);
        }
        text.extend(b"x-forwarded-proto: https\r\nvia: 3 homing\r\n");
        Ok(Self {
            text,
            method,
            signing: signing.map(Box::new),
            length: request.length()?,
            expects_100: request.expects_100(),
            upgrade,
        })
    }

    /// Says how a body whose length the client left open is framed.
    pub fn finish(&mut self, has_body: bool) {
        if let Some((name, value)) = self.signing.take().map(|it| it.finish(has_body)) {
            write_header(&mut self.text, name.as_str(), value.as_bytes());
        }
        let framing = match (self.length, has_body, &self.method) {
            (None, true, _) => "transfer-encoding: chunked\r\n\r\n",
            // RFC 9110 §8.6.
            (None, false, &Method::POST | &Method::PUT | &Method::PATCH) => {
                "content-length: 0\r\n\r\n"
            }
            _ => "\r\n",
        };
        self.text.extend_from_slice(framing.as_bytes());
    }
}

impl Request {
    pub fn expects_100(&self) -> bool {
        (self.headers.get(header::EXPECT))
            .is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"100-continue"))
    }

    /// About the memory that it takes.
    pub fn size(&self) -> usize {
        let fields = self.headers.iter();
        fields.fold(self.path.len(), |sum, (name, value)| {
            sum + name.as_str().len() + value.len() + 128
        })
    }

    pub fn length(&self) -> Result<Option<u64>, Failure> {
        content_length(&self.headers)
    }
}

pub(super) fn decode(mut block: &[u8]) -> Result<Request, Failure> {
    let malformed = |error: &dyn std::fmt::Display| {
        tracing::debug!(%error, "a request's head is malformed");
        Failure::Reset(Code::H3_MESSAGE_ERROR)
    };
    let mut fields = match qpack::decode_stateless(&mut block, MAX_HEADER_BYTES as u64) {
        Ok(decoded) => decoded.fields,
        Err(DecoderError::HeaderTooLong(_)) => {
            return Err(Failure::Status(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE));
        }
        Err(_) => return Err(Failure::Session(Code::QPACK_DECOMPRESSION_FAILED)),
    };
    if let Some(fault) = fields.iter().find_map(fault) {
        return Err(malformed(&fault));
    }
    // The library refuses marks such as `>` and `"`, which clients send and services take.
    let path = fields.iter_mut().find(|it| *it.name == *b":path");
    let path = path.map(|it| std::mem::replace(&mut it.value, b"/".into()).into_owned());
    let mut path = String::from_utf8(path.unwrap_or_default()).map_err(|it| malformed(&it))?;
    path.truncate(path.find('#').unwrap_or(path.len()));
    let parts = h3::proto::headers::Header::try_from(fields).and_then(|it| it.into_request_parts());
    let (method, uri, protocol, headers) = parts.map_err(|error| malformed(&error))?;
    if protocol.is_some() && method != Method::CONNECT {
        return Err(malformed(&"a protocol with no CONNECT"));
    }
    Ok(Request {
        method,
        uri,
        path,
        headers,
        protocol,
    })
}

/// What RFC 9114 §4.2 and §4.3 forbid, and `h3` would let through.
fn fault(HeaderField { name, value }: &HeaderField) -> Option<&'static str> {
    match &**name {
        b":status" => Some("a response's pseudo-header"),
        b":authority" | b"host" if value.contains(&b'@') => Some("a user's name in its authority"),
        b":path" if value.iter().any(|it| *it == b' ' || it.is_ascii_control()) => {
            Some("a blank or a control in its path")
        }
        b"te" if value.eq_ignore_ascii_case(b"trailers") => None,
        name if HOP_BY_HOP.contains(&name) => Some("a field that is about the connection"),
        _ => None,
    }
}

/// Anything but one plain number is refused, since the service might read it differently.
fn content_length(headers: &HeaderMap) -> Result<Option<u64>, Failure> {
    let mut values = headers.get_all(header::CONTENT_LENGTH).iter();
    match (values.next(), values.next()) {
        (None, _) => Ok(None),
        (Some(only), None) => parse_length(only.as_bytes()).map(Some).ok_or(BAD_REQUEST),
        _ => Err(BAD_REQUEST),
    }
}
