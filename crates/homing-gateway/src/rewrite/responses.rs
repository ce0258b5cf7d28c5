//! Follows an HTTP/1 service's responses, to know which request each one answers. They pass as they are.

use std::collections::VecDeque;
use std::mem::MaybeUninit;

use httparse::{ParserConfig, Status};

use super::MAX_HEAD_BYTES;
use super::http1::MAX_HEADERS;
use crate::http1::{Body, Step, items};

#[derive(Default)]
pub(super) struct Responses {
    /// The requests whose responses have yet to begin.
    pub awaited: VecDeque<Asked>,
    body: Body,
    /// The response that is under way is the connection's last, and ends so.
    last: Option<End>,
    /// The start of a head or of a chunk's framing.
    partial: Vec<u8>,
    /// Bytes came that answer no request, so a 101 may not be the answer that it seems.
    has_strayed: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Asked {
    Head,
    WebSocket,
    /// It has a body, so no request follows it.
    Last,
    Other,
}

/// Why responses are followed no further.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum End {
    WebSocket,
    /// The last request has its whole answer.
    Answered {
        /// It lets the client send another.
        keeps_alive: bool,
    },
    /// The service has closed, or its bytes cannot be followed.
    Lost,
}

impl Responses {
    /// Drops whatever follows the last answer.
    pub fn follow(&mut self, fresh: &mut Vec<u8>) -> Result<(), End> {
        if fresh.is_empty() {
            return Err(End::Lost);
        }
        let (mut joined, mut done) = (std::mem::take(&mut self.partial), 0);
        let earlier = joined.len();
        let bytes = match earlier {
            0 => &*fresh,
            _ => {
                joined.extend_from_slice(fresh);
                &joined
            }
        };
        while done < bytes.len() {
            let step = match self.body {
                Body::Over => self.read_head(&bytes[done..])?,
                _ => (self.body.step(&bytes[done..], &mut std::io::sink())).or(Err(End::Lost))?,
            };
            let (Step::Pass(length) | Step::Replace(length)) = step else {
                break;
            };
            done += length;
            if let (Some(end), Body::Over) = (self.last, self.body) {
                fresh.truncate(done - earlier);
                return Err(end);
            }
        }
        if bytes.len() - done >= MAX_HEAD_BYTES {
            return Err(End::Lost);
        }
        self.partial = bytes[done..].to_vec();
        Ok(())
    }

    pub fn is_idle(&self) -> bool {
        self.awaited.is_empty() && self.body == Body::Over
    }

    pub fn held_bytes(&self) -> usize {
        self.partial.capacity()
    }

    /// RFC 9112 §6.3.
    fn read_head(&mut self, bytes: &[u8]) -> Result<Step, End> {
        // Clients overlook a line end after a body, or a body after a 204.
        let Some(&asked) = self.awaited.front() else {
            self.has_strayed = true;
            return Ok(Step::Pass(bytes.len()));
        };
        let (mut usual, mut many) = ([MaybeUninit::uninit(); MAX_HEADERS], Vec::new());
        let mut response = httparse::Response::new(&mut []);
        let mut parser = ParserConfig::default();
        parser
            .allow_obsolete_multiline_headers_in_responses(true)
            .allow_spaces_after_header_name_in_responses(true)
            .allow_multiple_spaces_in_response_status_delimiters(true)
            .ignore_invalid_headers_in_responses(true);
        let mut parsed =
            parser.parse_response_with_uninit_headers(&mut response, bytes, &mut usual);
        if parsed == Err(httparse::Error::TooManyHeaders) {
            many.resize(
                memchr::memchr_iter(b'\n', bytes).count(),
                MaybeUninit::uninit(),
            );
            parsed = parser.parse_response_with_uninit_headers(&mut response, bytes, &mut many);
        }
        let Status::Complete(length) = parsed.or(Err(End::Lost))? else {
            return Ok(Step::NeedsInput);
        };
        let body = match (response.code.ok_or(End::Lost)?, asked) {
            (101, Asked::WebSocket) if !self.has_strayed => return Err(End::WebSocket),
            (101, _) => return Err(End::Lost),
            (100..200, _) => return Ok(Step::Pass(length)),
            (204 | 304, _) | (_, Asked::Head) => Some(Body::Over),
            _ if ends_in_chunks(response.headers) => Some(Body::ChunkSize),
            _ => Body::of_response(response.headers)
                .ok()
                .filter(|it| *it != Body::Endless),
        };
        self.awaited.pop_front();
        if asked == Asked::Last {
            let keeps_alive = keeps_alive(&response);
            self.last = Some(End::Answered { keeps_alive });
        }
        self.body = body.ok_or(End::Lost)?;
        Ok(Step::Pass(length))
    }
}

/// Any codings within the chunks are the client's to undo.
fn ends_in_chunks(headers: &[httparse::Header<'_>]) -> bool {
    let last = items(headers, "transfer-encoding").last();
    last.is_some_and(|it| it.eq_ignore_ascii_case(b"chunked"))
}

/// Whether a client may take it that it can ask again.
fn keeps_alive(response: &httparse::Response<'_, '_>) -> bool {
    let says =
        |name, word: &[u8]| items(response.headers, name).any(|it| it.eq_ignore_ascii_case(word));
    !says("connection", b"close")
        && (response.version == Some(1)
            || says("connection", b"keep-alive")
            || says("proxy-connection", b"keep-alive")
            || items(response.headers, "keep-alive").next().is_some())
}
