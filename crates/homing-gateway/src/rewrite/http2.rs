//! HTTP/2 frames. Those with headers go through `h2`'s codec, and the others pass as they are.

use std::io::Cursor;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures_core::Stream;
use h2::frame::{Data, Frame, HEADER_LEN, Head, Headers, Kind};
use http::Method;
use tokio::io::Join;

use super::calls::Calls;
use super::{MAX_HEAD_BYTES, Stamp};
use crate::caller::is_vouched;
use crate::http1::{NotHttp, Step, pass};

pub(super) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

pub(super) const END_HEADERS: u8 = 0x04;
const PADDED: u8 = 0x08;
const PRIORITY: u8 = 0x20;

/// The codec's first buffers, and a table of the usual size.
const CODEC_BYTES: usize = 28 << 10;
/// The largest table that a client may ask for. Its service tells it how large one may be.
const TABLE_BYTES: usize = 64 << 10;

const MALFORMED: NotHttp = NotHttp("malformed or oversized HTTP/2 headers");

/// It reads from one buffer and writes to another, so it never waits.
type Codec = h2::Codec<Join<Cursor<Vec<u8>>, Vec<u8>>, Bytes>;

pub(super) struct Http2 {
    codec: Codec,
    pub calls: Calls,
    /// What is left of a frame that passes as it is.
    passing: u64,
    /// The codec's buffers have grown to hold it.
    largest_block: usize,
    has_resized_table: bool,
}

impl Http2 {
    pub fn new() -> Self {
        let buffers = tokio::io::join(Cursor::default(), Vec::new());
        let mut codec = Codec::with_max_recv_frame_size(buffers, MAX_HEAD_BYTES);
        codec.set_max_recv_header_list_size(MAX_HEAD_BYTES);
        codec.set_recv_header_table_size(TABLE_BYTES);
        // No table is right whatever the service's settings are, so they need not be read.
        codec.set_send_header_table_size(0);
        Self {
            codec,
            calls: Calls::default(),
            passing: 0,
            largest_block: 0,
            has_resized_table: false,
        }
    }

    pub fn held_bytes(&self) -> usize {
        CODEC_BYTES + 4 * self.largest_block + usize::from(self.has_resized_table) * TABLE_BYTES
    }

    pub fn step(
        &mut self,
        input: &[u8],
        stamp: Stamp<'_>,
        out: &mut Vec<u8>,
    ) -> Result<Step, NotHttp> {
        if self.passing == 0 {
            let Some((head, length)) = frame(input) else {
                return Ok(Step::NeedsInput);
            };
            match head.kind() {
                Kind::Continuation | Kind::PushPromise => return Err(MALFORMED),
                Kind::Headers => {
                    let Some(frames) = header_frames(input)? else {
                        return Ok(Step::NeedsInput);
                    };
                    let rewritten = self.rewrite(frames, stamp).ok_or(MALFORMED)?;
                    self.calls.note_request(head);
                    self.has_resized_table |= resizes_table(head, frames);
                    self.largest_block = self.largest_block.max(frames.len().max(rewritten.len()));
                    out.extend(rewritten);
                    return Ok(Step::Replace(frames.len()));
                }
                _ => {
                    self.calls.note_request(head);
                    self.passing = length as u64;
                }
            }
        }
        Ok(pass(&mut self.passing, input))
    }

    fn rewrite(&mut self, frames: &[u8], stamp: Stamp<'_>) -> Option<Vec<u8>> {
        let (codec, cx) = (&mut self.codec, &mut Context::from_waker(Waker::noop()));
        *codec.get_mut().reader_mut() = Cursor::new(frames.to_vec());
        let Poll::Ready(Some(Ok(Frame::Headers(headers)))) = Pin::new(&mut *codec).poll_next(cx)
        else {
            return None;
        };
        codec.buffer(vouch(headers, stamp)?).ok()?;
        let is_written = matches!(codec.flush(cx), Poll::Ready(Ok(())));
        is_written.then(|| std::mem::take(codec.get_mut().writer_mut()))
    }
}

/// Trailers become a bare end of their request.
fn vouch(headers: Headers, stamp: Stamp<'_>) -> Option<Frame> {
    let (id, is_last) = (headers.stream_id(), headers.is_end_stream());
    let (pseudo, mut fields) = (!headers.is_over_size()).then(|| headers.into_parts())?;
    let Some(method) = &pseudo.method else {
        let mut end = Data::new(id, Bytes::new());
        end.set_end_stream(true);
        return is_last.then_some(end.into());
    };
    // The service's own proxy may write these into an HTTP/1 head.
    let target = [&pseudo.scheme, &pseudo.authority, &pseudo.path];
    let is_plain = (target.into_iter().flatten()).all(|it| it.bytes().all(|byte| byte > b' '));
    let is_websocket = pseudo
        .protocol
        .as_ref()
        .map(|it| it.as_str() == "websocket");
    if !is_plain || !is_websocket.unwrap_or(method != Method::CONNECT) {
        return None;
    }
    let forged = fields.keys().filter(|name| is_vouched(name.as_str()));
    for name in Vec::from_iter(forged.cloned()) {
        fields.remove(name);
    }
    let kept = fields
        .iter()
        .map(|(name, it)| (name.as_str(), it.as_bytes()));
    let added = stamp.headers(
        method.as_str(),
        pseudo.path.as_deref().unwrap_or_default(),
        kept,
        !is_last,
    );
    fields.extend(added);
    let mut headers = Headers::new(id, pseudo, fields);
    if is_last {
        headers.set_end_stream();
    }
    Some(headers.into())
}

/// The head and the whole length of the frame that `input` begins.
pub(super) fn frame(input: &[u8]) -> Option<(Head, usize)> {
    let header @ &[a, b, c, ..] = input.first_chunk::<HEADER_LEN>()?;
    Some((
        Head::parse(header),
        HEADER_LEN + u32::from_be_bytes([0, a, b, c]) as usize,
    ))
}

/// A HEADERS frame and its continuations, once they are whole.
fn header_frames(input: &[u8]) -> Result<Option<&[u8]>, NotHttp> {
    let mut end = 0;
    while let Some((head, length)) = input.get(end..).and_then(frame) {
        if end > 0 && head.kind() != Kind::Continuation {
            return Err(MALFORMED);
        }
        end += length;
        if head.flag() & END_HEADERS != 0 {
            return Ok(input.get(..end));
        }
    }
    Ok(None)
}

/// Only a block's first bytes can (RFC 7541 §4.2), and in a continued one they may be anywhere.
fn resizes_table(head: Head, frames: &[u8]) -> bool {
    let has = |flag| usize::from(head.flag() & flag != 0);
    let first = frames.get(HEADER_LEN + has(PADDED) + 5 * has(PRIORITY));
    has(END_HEADERS) == 0 || first.is_some_and(|it| it >> 5 == 1)
}
