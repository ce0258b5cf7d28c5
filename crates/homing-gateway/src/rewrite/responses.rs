//! Follows an HTTP/1 service's responses, to know which request each one answers.
//!
//! They pass as they are, but for the answer to a connection's last request, which is made to say so.

use std::collections::VecDeque;
use std::mem::MaybeUninit;

use httparse::{ParserConfig, Status};

use super::MAX_HEAD_BYTES;
use super::http1::MAX_HEADERS;
use crate::http1::{Body, Step};

#[derive(Default)]
pub(super) struct Responses {
    /// The requests whose responses have yet to begin.
    pub awaited: VecDeque<Asked>,
    body: Body,
    /// The response that is under way is the last.
    is_last: bool,
    /// The start of a head or of a chunk's framing, which has not been passed on.
    partial: Vec<u8>,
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
pub(super) enum End {
    WebSocket,
    /// The last request has its whole answer.
    Answered,
    /// The service has closed, or its bytes cannot be followed.
    Lost,
}

impl Responses {
    /// Turns the service's `bytes` into those for the client.
    pub fn follow(&mut self, bytes: &mut Vec<u8>) -> Result<(), End> {
        if bytes.is_empty() {
            return Err(End::Lost);
        }
        bytes.splice(..0, std::mem::take(&mut self.partial));
        let mut done = 0;
        while done < bytes.len() {
            let step = match self.body {
                Body::Over => self.read_head(bytes, done)?,
                _ => (self.body.step(&bytes[done..], &mut std::io::sink())).or(Err(End::Lost))?,
            };
            let (Step::Pass(length) | Step::Replace(length)) = step else {
                break;
            };
            done += length;
            if self.is_last && self.body == Body::Over {
                bytes.truncate(done);
                return Err(End::Answered);
            }
        }
        if bytes.len() - done >= MAX_HEAD_BYTES {
            return Err(End::Lost);
        }
        self.partial = bytes.drain(done..).collect();
        Ok(())
    }

    pub fn held_bytes(&self) -> usize {
        self.partial.capacity()
    }

    /// RFC 9112 §6.3.
    fn read_head(&mut self, bytes: &mut Vec<u8>, start: usize) -> Result<Step, End> {
        let asked = *self.awaited.front().ok_or(End::Lost)?;
        let mut headers = [MaybeUninit::uninit(); MAX_HEADERS];
        let mut response = httparse::Response::new(&mut []);
        let parsed = ParserConfig::default()
            .allow_obsolete_multiline_headers_in_responses(true)
            .allow_spaces_after_header_name_in_responses(true)
            .parse_response_with_uninit_headers(&mut response, &bytes[start..], &mut headers);
        let Status::Complete(mut length) = parsed.or(Err(End::Lost))? else {
            return Ok(Step::NeedsInput);
        };
        let body = match (response.code.ok_or(End::Lost)?, asked) {
            (101, Asked::WebSocket) => return Err(End::WebSocket),
            (101, _) => return Err(End::Lost),
            (100..200, _) => return Ok(Step::Pass(length)),
            (204 | 304, _) | (_, Asked::Head) => Some(Body::Over),
            _ => Body::announced(response.headers).ok().flatten(),
        };
        self.awaited.pop_front();
        if asked == Asked::Last {
            let (head, end) = (closing(&bytes[start..][..length]), start + length);
            (self.is_last, length) = (true, head.len());
            bytes.splice(start..end, head);
        }
        self.body = body.ok_or(End::Lost)?;
        Ok(Step::Pass(length))
    }
}

/// The same head, but with `Connection: close` in place of what it says of its connection.
fn closing(head: &[u8]) -> Vec<u8> {
    let (mut out, mut is_dropped) = (Vec::with_capacity(head.len() + 32), false);
    let mut lines = head.split_inclusive(|&it| it == b'\n');
    let _empty = lines.next_back();
    for line in lines {
        if !matches!(line[0], b' ' | b'\t') {
            let name = line
                .split(|&it| it == b':')
                .next()
                .unwrap_or(line)
                .trim_ascii();
            is_dropped = [b"connection", b"keep-alive"]
                .iter()
                .any(|it| name.eq_ignore_ascii_case(*it));
        }
        if !is_dropped {
            out.extend_from_slice(line);
        }
    }
    out.extend(b"Connection: close\r\n\r\n");
    out
}
