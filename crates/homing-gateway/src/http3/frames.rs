//! Hands `h3` a stream one frame header or piece of payload at a time.
//!
//! Left to read as it likes, `h3` buffers frames of any length, reads ahead without limit
//! when DATA frames are small, takes an empty DATA frame for the end of the body, and can take a
//! stream that ends inside one for a whole body. Framing is all that is looked at here.

use super::MAX_HEADER_BYTES;
use crate::relay::append;

/// hyper takes pieces of a body until it has `CHUNK_BYTES`, so it holds up to one piece more.
const PIECE_BYTES: u64 = 16 << 10;

const DATA_FRAME: u64 = 0x00;
const CONTROL_STREAM: u8 = 0x00;
/// The other types that RFC 9114 §7.2 defines or forbids. Any besides these is skipped (§9).
const KNOWN_FRAMES: [u64; 10] = [1, 2, 3, 4, 5, 6, 7, 8, 9, 0x0d];

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum FrameError {
    #[error("a frame other than DATA is too long")]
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
    /// The chunk holds a control stream's type, which has been read already.
    StreamType,
    Header,
    Payload(u64),
    /// The payload of any frame but DATA, which `h3` would keep piece by piece until it is whole.
    Whole(usize),
    /// What is left of a frame of an unknown type.
    Skipped(u64),
}

impl FrameGate {
    pub fn for_request() -> Self {
        Self {
            expecting: Expecting::Header,
            chunk: Vec::new(),
        }
    }

    pub fn for_control() -> Self {
        Self {
            expecting: Expecting::StreamType,
            chunk: vec![CONTROL_STREAM],
        }
    }

    /// Takes the bytes that belong in the next chunk, and returns how many.
    pub fn take(&mut self, piece: &[u8]) -> usize {
        match self.expecting {
            Expecting::StreamType => 0,
            Expecting::Header => {
                let mut taken = 0;
                while taken < piece.len() && varints(&self.chunk).count() < 2 {
                    self.chunk.push(piece[taken]);
                    taken += 1;
                }
                taken
            }
            Expecting::Payload(left) => {
                append(&mut self.chunk, piece, left.min(PIECE_BYTES) as usize)
            }
            Expecting::Whole(length) => append(&mut self.chunk, piece, length),
            Expecting::Skipped(left) => {
                let taken = left.min(piece.len() as u64);
                self.expecting = unless_over(left - taken, Expecting::Skipped);
                taken as usize
            }
        }
    }

    /// `None` if more must be taken first.
    pub fn next_chunk(&mut self) -> Result<Option<Vec<u8>>, FrameError> {
        let [first, second] = {
            let mut numbers = varints(&self.chunk);
            [numbers.next(), numbers.next()]
        };
        let payload = |left| unless_over(left, Expecting::Payload);
        self.expecting = match (self.expecting, first, second) {
            _ if self.chunk.is_empty() => return Ok(None),
            (Expecting::Payload(left), ..) => payload(left - self.chunk.len() as u64),
            (Expecting::Whole(length), ..) if self.chunk.len() == length => Expecting::Header,
            (Expecting::StreamType, ..) => Expecting::Header,
            (Expecting::Header, Some(DATA_FRAME), Some(length @ 1..)) => payload(length),
            (Expecting::Header, Some(kind), Some(length)) if KNOWN_FRAMES.contains(&kind) => {
                if length > MAX_HEADER_BYTES {
                    return Err(FrameError::Refused);
                }
                unless_over(length, |length| Expecting::Whole(length as usize))
            }
            (Expecting::Header, Some(_), Some(length)) => {
                self.chunk.clear();
                self.expecting = unless_over(length, Expecting::Skipped);
                return Ok(None);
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
        if self.expecting != Expecting::Header || !self.chunk.is_empty() {
            Err(FrameError::Truncated)
        } else {
            Ok(())
        }
    }
}

fn unless_over(left: u64, rest: impl FnOnce(u64) -> Expecting) -> Expecting {
    match left {
        0 => Expecting::Header,
        _ => rest(left),
    }
}

/// Whether a stream's bytes are exactly one frame, as those of a request without a body are.
pub(super) fn is_one_frame(stream: &[u8]) -> bool {
    let mut gate = FrameGate::for_request();
    let payload = stream.len() - gate.take(stream);
    varints(&gate.chunk).nth(1) == Some(payload as u64)
}

/// The whole variable-length integers that `bytes` begins with (RFC 9000 §16).
pub(super) fn varints(mut bytes: &[u8]) -> impl Iterator<Item = u64> {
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
        let mut chunks = Vec::from_iter(gate.next_chunk()?);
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
        let stream = [1, 0x80, 0x01, 0x00, 0x01];
        for gate in [FrameGate::for_control(), FrameGate::for_request()] {
            assert_eq!(chunks(gate, &stream, 9), Err(FrameError::Refused));
        }
    }

    #[test]
    fn an_unknown_frame_of_any_length_is_skipped_and_never_held() {
        let stream = [&[0x21, 0x80, 0x10, 0, 0][..], &vec![7; 1 << 20], &[4, 0]].concat();
        let expected = [vec![CONTROL_STREAM], vec![4, 0]];
        assert_eq!(
            chunks(FrameGate::for_control(), &stream, 999).unwrap(),
            expected
        );
    }
}
