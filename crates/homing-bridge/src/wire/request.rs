//! The request that opens a WebSocket (RFC 6455 §4.2).

use std::net::{IpAddr, SocketAddr};

use httparse::{EMPTY_HEADER, Error, Status};
use tungstenite::handshake::derive_accept_key;

use super::{Ending, MAX_HEAD, Message, Parsed};

const PATH: &str = "/homing";
const SUBPROTOCOL: &str = "homing.1";

#[derive(Debug, PartialEq, Eq)]
pub struct Request {
    accept_key: String,
    /// The last address of `X-Forwarded-For`, which the nearest proxy has added. Anyone can write the others.
    pub forwarded_for: Option<IpAddr>,
}

impl Request {
    pub fn write_acceptance(&self, out: &mut Vec<u8>) {
        let response = format!(
            "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
             Sec-WebSocket-Accept: {}\r\nSec-WebSocket-Protocol: {SUBPROTOCOL}\r\n\r\n",
            self.accept_key
        );
        out.extend(response.bytes());
    }
}

pub(super) fn parse(bytes: &[u8]) -> Parsed<Message<'static>> {
    let mut fields = [EMPTY_HEADER; 64];
    let mut request = httparse::Request::new(&mut fields);
    let len = match request.parse(&bytes[..bytes.len().min(MAX_HEAD)]) {
        Ok(Status::Complete(len)) => len,
        Ok(Status::Partial) if bytes.len() < MAX_HEAD => return Ok(None),
        Ok(Status::Partial) | Err(Error::TooManyHeaders) => return Err(Ending::Oversized),
        Err(_) => return Err(Ending::Malformed),
    };
    let items = |name: &'static str| {
        let named = (request.headers.iter()).filter(move |it| it.name.eq_ignore_ascii_case(name));
        named.flat_map(|it| it.value.split(|byte| *byte == b',').map(<[u8]>::trim_ascii))
    };
    let has = |name, item: &str| items(name).any(|it| it.eq_ignore_ascii_case(item.as_bytes()));
    let is_upgrade = (request.method, request.path, request.version)
        == (Some("GET"), Some(PATH), Some(1))
        && has("Connection", "Upgrade")
        && has("Upgrade", "websocket")
        && has("Sec-WebSocket-Version", "13")
        && has("Sec-WebSocket-Protocol", SUBPROTOCOL);
    let key = items("Sec-WebSocket-Key").next().filter(|_| is_upgrade);
    let request = Request {
        accept_key: derive_accept_key(key.ok_or(Ending::Malformed)?),
        forwarded_for: items("X-Forwarded-For").next_back().and_then(last_address),
    };
    Ok(Some((Message::Request(request), len)))
}

/// The last of a list of addresses. Some proxies add the port.
pub(crate) fn last_address(list: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(list).ok()?.rsplit(',').next()?.trim_ascii();
    let with_port = || text.parse().ok().map(|it: SocketAddr| it.ip());
    text.parse().ok().or_else(with_port)
}

pub(super) fn write_refusal(status: &str, out: &mut Vec<u8>) {
    let response = format!(
        "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: 0\r\nSec-WebSocket-Version: 13\r\n\r\n"
    );
    out.extend(response.bytes());
}
