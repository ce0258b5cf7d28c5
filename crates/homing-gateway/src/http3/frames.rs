//! Hands `h3` a stream one frame header or piece of payload at a time.
//!
//! Left to read as it likes, `h3` 0.0.8 buffers frames of any length, reads ahead without limit
//! when DATA frames are small, takes an empty DATA frame for the end of the body, and can take a
//! stream that ends inside one for a whole body. Framing is all that is looked at here.

use super::MAX_HEADER_BYTES;
use crate::relay::{CHUNK_BYTES, append};

/// hyper takes pieces of a body until it has `CHUNK_BYTES`, so it holds up to one piece more.
const PIECE_BYTES: u64 = 16 << 10;

const DATA_FRAME: u64 = 0x00;
const CONTROL_STREAM: u64 = 0x00;
/// `h3` reads this frame type as having no length.
const WEBTRANSPORT_FRAME: u64 = 0x41;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum FrameError {
    #[error("a frame other than DATA is too long, or of a kind that was not negotiated")]
    Refused,
    #[error("the stream ended inside a frame")]
    Truncated,
}

#[derive(Debug)]
pub(super) struct FrameGate {
    expecting: Expecting,
    chunk: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Expecting {
    StreamType,
    Header,
    Payload(u64),
    /// The payload of any frame but DATA, which `h3` would keep piece by piece until it is whole.
    Whole(usize),
    /// `h3` does not read on past the type of such a stream.
    Unframed,
}

impl FrameGate {
    pub fn for_request() -> Self {
        Self {
            expecting: Expecting::Header,
            chunk: Vec::new(),
        }
    }

    pub fn for_unidirectional() -> Self {
        Self {
            expecting: Expecting::StreamType,
            chunk: Vec::new(),
        }
    }

    /// Takes the bytes that belong in the next chunk, and returns how many.
    pub fn take(&mut self, piece: &[u8]) -> usize {
        let numbers = match self.expecting {
            Expecting::StreamType => 1,
            Expecting::Header => 2,
            Expecting::Payload(left) => {
                return append(&mut self.chunk, piece, left.min(PIECE_BYTES) as usize);
            }
            Expecting::Whole(length) => return append(&mut self.chunk, piece, length),
            Expecting::Unframed => return append(&mut self.chunk, piece, CHUNK_BYTES),
        };
        let mut taken = 0;
        while taken < piece.len() && varints(&self.chunk).count() < numbers {
            self.chunk.push(piece[taken]);
            taken += 1;
        }
        taken
    }

    /// `None` if more must be taken first.
    pub fn next_chunk(&mut self) -> Result<Option<Vec<u8>>, FrameError> {
        let [first, second] = {
            let mut numbers = varints(&self.chunk);
            [numbers.next(), numbers.next()]
        };
        let payload = |left| {
            if left == 0 {
                Expecting::Header
            } else {
                Expecting::Payload(left)
            }
        };
        self.expecting = match (self.expecting, first, second) {
            _ if self.chunk.is_empty() => return Ok(None),
            (Expecting::Payload(left), ..) => payload(left - self.chunk.len() as u64),
            (Expecting::Whole(length), ..) if self.chunk.len() == length => Expecting::Header,
            (Expecting::StreamType, Some(CONTROL_STREAM), _) => Expecting::Header,
            (Expecting::StreamType, Some(_), _) | (Expecting::Unframed, ..) => Expecting::Unframed,
            (Expecting::Header, Some(DATA_FRAME), Some(0)) => {
                self.chunk.clear();
                return Ok(None);
            }
            (Expecting::Header, Some(kind), Some(length)) => {
                if kind == WEBTRANSPORT_FRAME || (kind != DATA_FRAME && length > MAX_HEADER_BYTES) {
                    return Err(FrameError::Refused);
                }
                match (kind, length) {
                    (DATA_FRAME, _) | (_, 0) => payload(length),
                    _ => Expecting::Whole(length as usize),
                }
            }
            _ => return Ok(None),
        };
        Ok(Some(std::mem::take(&mut self.chunk)))
    }

    /// The memory taken by the frame that is being gathered whole, if one is.
    pub fn allocated(&self) -> usize {
        match self.expecting {
            Expecting::Whole(_) => self.chunk.capacity(),
            _ => 0,
        }
    }

    pub fn end(&self) -> Result<(), FrameError> {
        let inside = matches!(self.expecting, Expecting::Payload(_) | Expecting::Whole(_))
            || !self.chunk.is_empty();
        if inside {
            Err(FrameError::Truncated)
        } else {
            Ok(())
        }
    }
}

/// Whether a stream's bytes are exactly one frame, as those of a request without a body are.
pub(super) fn is_one_frame(stream: &[u8]) -> bool {
    let mut gate = FrameGate::for_request();
    let payload = stream.len() - gate.take(stream);
    varints(&gate.chunk).nth(1) == Some(payload as u64)
}

/// The whole variable-length integers that `bytes` begins with (RFC 9000 §16).
fn varints(mut bytes: &[u8]) -> impl Iterator<Item = u64> {
    std::iter::from_fn(move || {
        let number = bytes.split_off(..1 << (bytes.first()? >> 6))?;
        let high = u64::from(number[0] & 0x3f);
        Some(
            number[1..]
                .iter()
                .fold(high, |value, &byte| value << 8 | u64::from(byte)),
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chunks(mut gate: FrameGate, stream: &[u8], step: usize) -> Result<Vec<Vec<u8>>, FrameError> {
        let mut chunks = Vec::new();
        for mut piece in stream.chunks(step) {
            while !piece.is_empty() {
                piece = &piece[gate.take(piece)..];
                chunks.extend(gate.next_chunk()?);
            }
        }
        gate.end().map(|()| chunks)
    }

    #[test]
    fn headers_and_payloads_come_apart_and_empty_data_is_dropped() {
        let stream = [1, 2, 7, 7, 0, 0, 0, 0x40, 3, 8, 8, 8];
        let expected = [&stream[..2], &stream[2..4], &stream[6..9], &stream[9..]];
        assert_eq!(
            chunks(FrameGate::for_request(), &stream, 99).unwrap(),
            expected
        );
        for step in 1..stream.len() {
            assert_eq!(
                chunks(FrameGate::for_request(), &stream, step)
                    .unwrap()
                    .concat(),
                expected.concat()
            );
        }
    }

    #[test]
    fn an_end_inside_a_frame_is_an_error() {
        let stream = [0, 0x40, 2, 8, 8];
        for end in 1..stream.len() {
            assert_eq!(
                chunks(FrameGate::for_request(), &stream[..end], 1),
                Err(FrameError::Truncated)
            );
        }
    }

    #[test]
    fn a_long_frame_is_refused_before_its_payload_on_requests_and_control_streams() {
        let stream = [0, 0x21, 0x80, 0x01, 0x00, 0x01];
        assert_eq!(
            chunks(FrameGate::for_unidirectional(), &stream, 9),
            Err(FrameError::Refused)
        );
        assert_eq!(
            chunks(FrameGate::for_request(), &stream[1..], 9),
            Err(FrameError::Refused)
        );
    }
}
