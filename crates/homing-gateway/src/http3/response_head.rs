//! Turns the head and the trailers of an HTTP/1 response into HTTP/3's.

use h3::qpack::{self, HeaderField};
use http::Method;
use httparse::{Header, ParserConfig, Status};

use super::MAX_HEADER_BYTES;
use super::head::{HOP_BY_HOP, Head};
use crate::http1::{Body, NotHttp, items};

/// HTTP/3 counts 32 bytes for each header beside its text, so no more fit in [`MAX_HEADER_BYTES`].
const MAX_HEADERS: usize = MAX_HEADER_BYTES / 32;
const SHORTEST_HEADER: usize = "a:\n".len();

const ACCEPT: &str = "sec-websocket-accept";

const MALFORMED: NotHttp = NotHttp("no HTTP response");

pub(super) struct ResponseHead {
    pub status: u16,
    pub block: Vec<u8>,
    pub body: Body,
    pub is_upgrade: bool,
    /// The connection may carry another request.
    pub keeps_alive: bool,
    /// The names under `connection`, which are removed from trailers too.
    listed: Vec<Vec<u8>>,
}

impl ResponseHead {
    /// Gives the head and its length, once it is whole.
    pub fn parse(input: &[u8], request: &Head) -> Result<Option<(usize, Self)>, NotHttp> {
        let mut room = Vec::with_capacity(MAX_HEADERS.min(input.len() / SHORTEST_HEADER));
        let mut response = httparse::Response::new(&mut []);
        let parsed = ParserConfig::default()
            // RFC 9112 §5.1 has a proxy remove these.
            .allow_spaces_after_header_name_in_responses(true)
            .parse_response_with_uninit_headers(&mut response, input, room.spare_capacity_mut());
        let Status::Complete(length) = parsed.or(Err(MALFORMED))? else {
            return Ok(None);
        };
        check_size(length)?;
        let headers = &*response.headers;
        let (status, is_upgrade) = match (response.code, &request.upgrade) {
            (Some(101), Some(key)) if items(headers, ACCEPT).any(|it| key.is_answered_by(it)) => {
                (200, true)
            }
            // Its client would take any success for an upgrade.
            (Some(101 | 200..300), Some(_)) => {
                return Err(NotHttp("no answer to a WebSocket's key"));
            }
            (Some(status @ (100 | 102..)), _) => (status, false),
            _ => return Err(MALFORMED),
        };
        let body = match request.method == Method::HEAD || matches!(status, 100..200 | 204 | 304) {
            _ if is_upgrade => Body::Endless,
            true => Body::Over,
            false => Body::of_response(headers)?,
        };
        let mut listed =
            Vec::from_iter(items(headers, "connection").map(<[u8]>::to_ascii_lowercase));
        listed.extend(is_upgrade.then(|| ACCEPT.into()));
        // RFC 9110 §8.6 forbids passing on any other length, and some clients end the session at one.
        let keeps_length =
            !is_upgrade && !matches!(status, 100..200 | 204) && Body::announced(headers).is_ok();
        let fields = fields(headers, &listed, keeps_length);
        let head = Self {
            status,
            block: encode([status_field(status)].into_iter().chain(fields)),
            body,
            is_upgrade,
            keeps_alive: response.version == Some(1)
                && body != Body::Endless
                && listed.iter().all(|it| it != b"close"),
            listed,
        };
        Ok(Some((length, head)))
    }

    /// Gives their length once they are whole, and their block. That is left empty if no field remains,
    /// since some clients end the session at a section with none.
    pub fn parse_trailers(&self, input: &[u8]) -> Result<Option<(usize, Vec<u8>)>, NotHttp> {
        let mut room = vec![httparse::EMPTY_HEADER; MAX_HEADERS.min(input.len() / SHORTEST_HEADER)];
        let Status::Complete((length, headers)) =
            httparse::parse_headers(input, &mut room).or(Err(MALFORMED))?
        else {
            return Ok(None);
        };
        check_size(length)?;
        let fields = Vec::from_iter(fields(headers, &self.listed, false));
        Ok(Some((
            length,
            if fields.is_empty() {
                Vec::new()
            } else {
                encode(fields)
            },
        )))
    }
}

pub(super) fn check_size(length: usize) -> Result<(), NotHttp> {
    match length {
        ..=MAX_HEADER_BYTES => Ok(()),
        _ => Err(NotHttp("a head or trailers of over 64 KiB")),
    }
}

/// The block of a response of the gateway's own.
pub(super) fn own(status: u16, fields: Vec<HeaderField>, length: usize) -> Vec<u8> {
    let length = (status >= 200).then(|| HeaderField::new("content-length", length.to_string()));
    encode(
        [status_field(status)]
            .into_iter()
            .chain(length)
            .chain(fields),
    )
}

fn fields(
    headers: &[Header<'_>],
    listed: &[Vec<u8>],
    keeps_length: bool,
) -> impl Iterator<Item = HeaderField> {
    headers.iter().filter_map(move |header| {
        let name = header.name.as_bytes().to_ascii_lowercase();
        let is_hop_by_hop = HOP_BY_HOP.contains(&&name[..]) || listed.contains(&name);
        (!is_hop_by_hop && (keeps_length || name != b"content-length"))
            .then(|| HeaderField::new(name, header.value))
    })
}

fn status_field(status: u16) -> HeaderField {
    HeaderField::new(":status", status.to_string())
}

fn encode(fields: impl IntoIterator<Item = HeaderField>) -> Vec<u8> {
    let mut block = Vec::with_capacity(256);
    qpack::encode_stateless(&mut block, fields).expect("any bytes can be packed");
    block
}
