//! Turns a web client's heads into HTTP/3's, and back. The gateway judges what is in them.

use h3::proto::headers::Header;
use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{Method, StatusCode, Version};
use tungstenite::handshake::derive_accept_key;

pub(super) const MAX_HEAD_BYTES: usize = 64 << 10;

/// RFC 9110 §7.6.1, and those that are written anew.
const NOT_PASSED: [&str; 9] = [
    "connection",
    "content-length",
    "host",
    "keep-alive",
    "proxy-connection",
    "sec-websocket-key",
    "te",
    "transfer-encoding",
    "upgrade",
];

pub(super) struct Head {
    pub block: Vec<u8>,
    pub upgrade: Option<Upgrade>,
    pub expects_100: bool,
    /// The one that the client has dialled, which is the fleet's on UDP too.
    pub port: u16,
}

/// A request for a WebSocket.
pub(super) enum Upgrade {
    /// With the answer to its key.
    Http1(String),
    Http2,
}

impl Head {
    /// `length` is that by which the body is really read, whatever the headers say.
    pub fn translate(request: &Parts, length: Option<u64>) -> Result<Self, StatusCode> {
        let headers = &request.headers;
        let (authority, upgrade) = (authority(request)?, upgrade(request, length)?);
        if items(headers, header::TRANSFER_ENCODING).any(|it| !it.eq_ignore_ascii_case(b"chunked"))
        {
            return Err(StatusCode::NOT_IMPLEMENTED);
        }
        // RFC 9204 §4.5.1: it uses no table.
        let mut block = Vec::with_capacity(512);
        block.extend([0, 0]);
        let mut add = |name: &str, value: &[u8]| write_field(&mut block, name, value);
        if upgrade.is_some() {
            add(":method", b"CONNECT");
            add(":protocol", b"websocket");
        } else {
            add(":method", request.method.as_str().as_bytes());
        }
        add(":scheme", b"https");
        add(":authority", authority.as_str().as_bytes());
        let query = request.uri.query().map_or(["", ""], |it| ["?", it]);
        add(
            ":path",
            [request.uri.path(), query[0], query[1]].concat().as_bytes(),
        );
        for (name, value) in headers {
            let is_listed = |it: &[u8]| it.eq_ignore_ascii_case(name.as_ref());
            if !NOT_PASSED.contains(&name.as_str())
                && !items(headers, header::CONNECTION).any(is_listed)
            {
                add(name.as_str(), value.as_bytes());
            }
        }
        if let Some(length) =
            length.filter(|_| upgrade.is_none() && headers.contains_key(header::CONTENT_LENGTH))
        {
            add("content-length", length.to_string().as_bytes());
        }
        Ok(Self {
            block,
            upgrade,
            expects_100: has(headers, header::EXPECT, "100-continue"),
            port: authority.port_u16().unwrap_or(443),
        })
    }
}

/// RFC 9112 §3.2.
fn authority(request: &Parts) -> Result<Authority, StatusCode> {
    let mut hosts = request.headers.get_all(header::HOST).iter();
    let authority = match (request.uri.authority(), hosts.next(), hosts.next()) {
        (Some(authority), _, None) => Some(authority.clone()),
        (None, Some(host), None) => host.as_bytes().try_into().ok(),
        _ => None,
    };
    authority.ok_or(StatusCode::BAD_REQUEST)
}

/// RFC 6455 §4.2.1, and RFC 8441 §5. A request for any other upgrade is served without it.
fn upgrade(request: &Parts, length: Option<u64>) -> Result<Option<Upgrade>, StatusCode> {
    let headers = &request.headers;
    if request.method == Method::CONNECT {
        return match request.extensions.get::<hyper::ext::Protocol>() {
            Some(it) if it.as_str() == "websocket" => Ok(Some(Upgrade::Http2)),
            _ => Err(StatusCode::NOT_IMPLEMENTED),
        };
    }
    if request.version != Version::HTTP_11
        || !has(headers, header::UPGRADE, "websocket")
        || !has(headers, header::CONNECTION, "upgrade")
    {
        return Ok(None);
    }
    match headers.get(header::SEC_WEBSOCKET_KEY) {
        Some(key) if request.method == Method::GET && length == Some(0) => {
            Ok(Some(Upgrade::Http1(derive_accept_key(key.as_bytes()))))
        }
        _ => Err(StatusCode::BAD_REQUEST),
    }
}

fn has(headers: &HeaderMap, name: HeaderName, item: &str) -> bool {
    items(headers, name).any(|it| it.eq_ignore_ascii_case(item.as_bytes()))
}

fn items(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &[u8]> {
    let lists = headers.get_all(name).into_iter().map(HeaderValue::as_bytes);
    (lists.flat_map(|it| it.split(|byte| *byte == b','))).map(<[u8]>::trim_ascii)
}

/// A literal with no Huffman coding (RFC 9204 §4.5.6). The library always codes, a bit at a time, which
/// costs more inside a fleet than the bytes that it saves.
fn write_field(block: &mut Vec<u8>, name: &str, value: &[u8]) {
    for (flags, most, text) in [(0x20, 7, name.as_bytes()), (0, 127, value)] {
        block.push(flags | text.len().min(most) as u8);
        let mut rest = text.len().checked_sub(most);
        while let Some(number) = rest {
            rest = Some(number >> 7).filter(|it| *it > 0);
            block.push(number as u8 & 127 | u8::from(rest.is_some()) << 7);
        }
        block.extend_from_slice(text);
    }
}

/// A response's head or its trailers. The gateway has limited their size.
pub(super) fn decode(mut block: &[u8]) -> Option<Header> {
    let decoded = h3::qpack::decode_stateless(&mut block, 4 * MAX_HEAD_BYTES as u64);
    Header::try_from(decoded.ok()?.fields).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_library_reads_fields_of_any_length_back() {
        let mut random = fastrand::Rng::with_seed(1);
        for len in (0..400).chain([16_510, 16_511, 16_512, 60_000]) {
            let name = "n".repeat(1 + len % 300);
            let value = Vec::from_iter((0..len).map(|_| random.u8(..)));
            let mut block = vec![0, 0];
            write_field(&mut block, &name, &value);
            let decoded = h3::qpack::decode_stateless(&mut &block[..], u64::MAX).unwrap();
            assert_eq!(decoded.fields, [h3::qpack::HeaderField::new(name, value)]);
        }
    }
}
