//! The frames of a stream (RFC 9114 §7). It holds only one that is not DATA, and none of over 64 KiB.

use std::future::poll_fn;
use std::io::IoSlice;
use std::task::{Context, Poll, ready};

use h3::error::Code;
use h3::proto::varint::{BufExt, BufMutExt};
use homing::{RecvStream, SendStream, StreamError};
use http::StatusCode;

use super::{Failure, MAX_HEADER_BYTES};
use crate::relay::append;
use crate::tab::{Charge, Tab};

pub(super) const DATA: u64 = 0x00;
pub(super) const HEADERS: u64 = 0x01;
pub(super) const GOAWAY: u64 = 0x07;
/// The types besides DATA that §7.2 defines or forbids. Any other is skipped (§9).
const KNOWN: [u64; 10] = [1, 2, 3, 4, 5, 6, 7, 8, 9, 0x0d];
const MAX_HEADER: usize = 16;

/// A type and a payload. That of DATA is a piece of the body, and never empty.
pub(super) type Frame = (u64, Vec<u8>);

pub(super) struct Frames {
    pub stream: RecvStream,
    parser: Parser,
    charge: Charge,
}

#[derive(Default)]
struct Parser {
    expecting: Expecting,
    header: [u8; MAX_HEADER],
    header_length: usize,
    payload: Vec<u8>,
    /// The payload so far is of DATA frames.
    is_data: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Expecting {
    #[default]
    Header,
    Data(u64),
    Whole {
        kind: u64,
        length: u64,
    },
    Skipped(u64),
}

impl Frames {
    pub fn new(stream: RecvStream, tab: &Tab) -> Self {
        Self {
            stream,
            parser: Parser::default(),
            charge: tab.charge(0),
        }
    }

    pub fn tab(&self) -> &Tab {
        self.charge.tab()
    }

    /// `None` at the stream's end. `piece_bytes` says how much DATA to take at most.
    pub async fn next(&mut self, piece_bytes: fn(&Tab) -> usize) -> Result<Option<Frame>, Failure> {
        poll_fn(|cx| {
            let polled = self.poll_next(cx, piece_bytes(self.tab()));
            self.charge.set(self.parser.payload.capacity());
            polled
        })
        .await
    }

    fn poll_next(
        &mut self,
        cx: &mut Context<'_>,
        limit: usize,
    ) -> Poll<Result<Option<Frame>, Failure>> {
        let parser = &mut self.parser;
        loop {
            if let Some(frame) = parser.frame()? {
                return Poll::Ready(Ok(Some(frame)));
            }
            return Poll::Ready(
                match ready!(self.stream.poll_read_with(cx, |it| parser.take(it, limit))) {
                    Ok(Some(_)) => continue,
                    Ok(None) => parser.end().map(|()| None),
                    Err(_) => Err(Failure::Reset(Code::H3_REQUEST_INCOMPLETE)),
                },
            );
        }
    }
}

impl Parser {
    /// Takes the bytes that belong in the next frame, and returns how many.
    fn take(&mut self, piece: &[u8], limit: usize) -> usize {
        let mut taken = 0;
        while let rest @ &[first, ..] = &piece[taken..] {
            let length = match self.expecting {
                Expecting::Header => self.take_header(first),
                Expecting::Data(left) => {
                    let rest = &rest[..left.min(rest.len() as u64) as usize];
                    let length = append(&mut self.payload, rest, limit);
                    self.expecting = unless_over(left - length as u64, Expecting::Data);
                    self.is_data = true;
                    length
                }
                Expecting::Whole { length, .. } if self.is_data || is_too_long(length) => 0,
                Expecting::Whole { length, .. } => append(&mut self.payload, rest, length as usize),
                Expecting::Skipped(left) => {
                    let length = left.min(rest.len() as u64);
                    self.expecting = unless_over(left - length, Expecting::Skipped);
                    length as usize
                }
            };
            if length == 0 {
                break;
            }
            taken += length;
        }
        taken
    }

    fn take_header(&mut self, byte: u8) -> usize {
        self.header[self.header_length] = byte;
        self.header_length += 1;
        let mut header = &self.header[..self.header_length];
        if let Ok(kind) = header.get_var()
            && let Ok(length) = header.get_var()
        {
            self.header_length = 0;
            self.expecting = match kind {
                DATA => unless_over(length, Expecting::Data),
                _ if KNOWN.contains(&kind) => Expecting::Whole { kind, length },
                _ => unless_over(length, Expecting::Skipped),
            };
        }
        1
    }

    /// `None` if more must be taken first.
    fn frame(&mut self) -> Result<Option<Frame>, Failure> {
        let kind = match self.expecting {
            _ if std::mem::take(&mut self.is_data) => DATA,
            Expecting::Whole { length, .. } if is_too_long(length) => {
                return Err(Failure::Status(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE));
            }
            Expecting::Whole { kind, length } if self.payload.len() as u64 == length => {
                self.expecting = Expecting::Header;
                kind
            }
            _ => return Ok(None),
        };
        Ok(Some((kind, std::mem::take(&mut self.payload))))
    }

    fn end(&self) -> Result<(), Failure> {
        match (self.expecting, self.header_length) {
            (Expecting::Header, 0) => Ok(()),
            _ => Err(Failure::Session(Code::H3_FRAME_ERROR)),
        }
    }
}

fn is_too_long(length: u64) -> bool {
    length > MAX_HEADER_BYTES as u64
}

fn unless_over(left: u64, rest: impl FnOnce(u64) -> Expecting) -> Expecting {
    match left {
        0 => Expecting::Header,
        _ => rest(left),
    }
}

/// Whether a stream's bytes are exactly one frame, as those of a request without a body are.
pub(super) fn is_one_frame(mut stream: &[u8]) -> bool {
    stream.get_var().is_ok() && stream.get_var().ok() == Some(stream.len() as u64)
}

pub(super) async fn write(
    send: &mut SendStream,
    kind: u64,
    payload: &[u8],
) -> Result<(), StreamError> {
    let mut header = [0; MAX_HEADER];
    let mut room = &mut header[..];
    room.write_var(kind);
    room.write_var(payload.len() as u64);
    let length = MAX_HEADER - room.len();
    let mut parts = &mut [IoSlice::new(&header[..length]), IoSlice::new(payload)][..];
    while !parts.is_empty() {
        let written = poll_fn(|cx| send.poll_write_parts(cx, parts)).await?;
        IoSlice::advance_slices(&mut parts, written);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pieces of DATA that follow each other are joined.
    fn frames(stream: &[u8], step: usize) -> Result<Vec<Frame>, Failure> {
        let (mut parser, mut frames) = (Parser::default(), Vec::<Frame>::new());
        for mut piece in stream.chunks(step) {
            while !piece.is_empty() {
                piece = &piece[parser.take(piece, 2)..];
                assert!(parser.payload.len() <= 2);
                while let Some(frame) = parser.frame()? {
                    match (frames.last_mut(), frame) {
                        (Some((DATA, body)), (DATA, piece)) => body.extend(piece),
                        (_, frame) => frames.push(frame),
                    }
                }
            }
        }
        parser.end().map(|()| frames)
    }

    #[test]
    fn headers_and_payloads_come_apart_and_empty_data_is_dropped() {
        let stream = [0, 0, 1, 2, 7, 7, 0, 0, 0, 0x40, 3, 8, 8, 8, 1, 1, 9];
        let expected = [
            (HEADERS, vec![7; 2]),
            (DATA, vec![8; 3]),
            (HEADERS, vec![9]),
        ];
        for step in 1..=stream.len() {
            assert_eq!(frames(&stream, step).unwrap(), expected);
        }
    }

    #[test]
    fn an_end_inside_a_frame_is_an_error() {
        let stream = [0, 0x40, 2, 8, 8];
        for end in 1..stream.len() {
            assert_eq!(
                frames(&stream[..end], 1),
                Err(Failure::Session(Code::H3_FRAME_ERROR))
            );
        }
    }

    #[test]
    fn a_long_frame_is_refused_before_its_payload() {
        assert!(matches!(
            frames(&[1, 0x80, 0x01, 0x00, 0x01], 9),
            Err(Failure::Status(_))
        ));
    }

    #[test]
    fn an_unknown_frame_of_any_length_is_skipped_and_never_held() {
        let stream = [&[0x21, 0x80, 0x10, 0, 0][..], &vec![7; 1 << 20], &[4, 0]].concat();
        assert_eq!(frames(&stream, 999).unwrap(), [(4, vec![])]);
    }
}
