//! Puts the gateway's headers on every request of an HTTP connection, and takes the client's own off.
//!
//! It does no I/O, and ends no connection: responses, bodies and flow control pass as they are, so an
//! idle connection holds almost nothing. Every head is parsed and written anew, so the service cannot
//! find a request where this found none.

mod http1;
mod http2;
#[cfg(test)]
mod tests;

use self::http1::Http1;
use self::http2::{Http2, PREFACE};
use crate::caller::Header;
use crate::http1::{NotHttp, Step};
use crate::relay::CHUNK_BYTES;

const MAX_HEAD_BYTES: usize = 64 << 10;

#[derive(Debug, PartialEq, Eq)]
pub enum Pulled {
    Bytes(Vec<u8>),
    NeedsInput,
    /// What comes next depends on a response.
    NeedsAnswer,
}

#[derive(Default)]
pub struct Rewriter {
    input: Vec<u8>,
    version: Version,
}

#[derive(Default)]
enum Version {
    #[default]
    Unknown,
    One(Http1),
    Two(Box<Http2>),
}

impl Rewriter {
    /// Takes more of the client's bytes, after [`Pulled::NeedsInput`].
    pub fn push(&mut self, chunk: Vec<u8>) {
        match self.input.is_empty() {
            true => self.input = chunk,
            false => self.input.extend(chunk),
        }
    }

    /// Gives about a chunk at most, since a few bytes can unpack to a long head.
    pub fn pull(&mut self, vouched: &[Header]) -> Result<Pulled, NotHttp> {
        let (mut out, mut read, mut want) = (Vec::new(), 0, Pulled::NeedsInput);
        while read < self.input.len() && out.len() < CHUNK_BYTES {
            let input = &self.input[read..];
            read += match self.version.step(input, vouched, &mut out)? {
                Step::Pass(length) if length == self.input.len() => {
                    return Ok(Pulled::Bytes(std::mem::take(&mut self.input)));
                }
                Step::Pass(length) => {
                    out.extend_from_slice(&input[..length]);
                    length
                }
                Step::Replace(length @ ..=MAX_HEAD_BYTES) => length,
                Step::NeedsInput if input.len() < MAX_HEAD_BYTES => break,
                Step::Replace(_) | Step::NeedsInput => {
                    return Err(NotHttp("a head of over 64 KiB"));
                }
                Step::NeedsAnswer => {
                    want = Pulled::NeedsAnswer;
                    break;
                }
            };
        }
        self.input = self.input[read..].to_vec();
        Ok(if out.is_empty() {
            want
        } else {
            Pulled::Bytes(out)
        })
    }

    /// Shows it the service's bytes, and then none for their end.
    pub fn note_answer(&mut self, bytes: &[u8]) {
        match &mut self.version {
            Version::One(http1) => http1.note_answer(bytes),
            Version::Unknown if bytes.is_empty() => {
                self.version = Version::One(Http1::unanswered())
            }
            Version::Unknown | Version::Two(_) => {}
        }
    }

    pub fn held_bytes(&self) -> usize {
        match &self.version {
            Version::Two(http2) => self.input.capacity() + http2.held_bytes(),
            _ => self.input.capacity(),
        }
    }
}

impl Version {
    fn step(
        &mut self,
        input: &[u8],
        vouched: &[Header],
        out: &mut Vec<u8>,
    ) -> Result<Step, NotHttp> {
        match self {
            Self::One(http1) => http1.step(input, vouched, out),
            Self::Two(http2) => http2.step(input, vouched, out),
            Self::Unknown if input.starts_with(PREFACE) => {
                *self = Self::Two(Box::new(Http2::new()));
                Ok(Step::Pass(PREFACE.len()))
            }
            Self::Unknown if PREFACE.starts_with(input) => Ok(Step::NeedsInput),
            Self::Unknown => {
                *self = Self::One(Http1::new());
                Ok(Step::Replace(0))
            }
        }
    }
}
