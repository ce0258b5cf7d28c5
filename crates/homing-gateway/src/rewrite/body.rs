//! Finds the end of an HTTP/1 body (RFC 9112 §6 and §7.1). Chunk extensions and trailers are dropped.

use httparse::Status;

use super::{NotHttp, Step, pass};

const BAD_CHUNK: NotHttp = NotHttp("a malformed chunk");

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Body {
    #[default]
    Over,
    Bytes(u64),
    ChunkSize,
    Chunk(u64),
    ChunkEnd,
    Trailers,
    /// All that follows.
    Endless,
}

impl Body {
    /// The body that these headers announce, if any. Whatever a service might read differently is refused.
    pub fn announced(headers: &[httparse::Header<'_>]) -> Result<Option<Self>, NotHttp> {
        let mut framings = headers
            .iter()
            .filter_map(|httparse::Header { name, value }| {
                if name.eq_ignore_ascii_case("transfer-encoding") {
                    return Some(
                        value
                            .eq_ignore_ascii_case(b"chunked")
                            .then_some(Self::ChunkSize),
                    );
                }
                name.eq_ignore_ascii_case("content-length")
                    .then(|| Self::of_length(value))
            });
        match (framings.next(), framings.next()) {
            (None, _) => Ok(None),
            (Some(body @ Some(_)), None) => Ok(body),
            _ => Err(NotHttp(
                "a body that has neither one length nor plain chunks",
            )),
        }
    }

    fn of_length(digits: &[u8]) -> Option<Self> {
        let text = str::from_utf8(digits)
            .ok()
            .filter(|it| !it.starts_with('+'))?;
        Some(match text.parse().ok()? {
            0 => Self::Over,
            length => Self::Bytes(length),
        })
    }

    pub fn step(&mut self, input: &[u8], out: &mut Vec<u8>) -> Result<Step, NotHttp> {
        let step = match self {
            Self::Over => Step::Replace(0),
            Self::Endless => Step::Pass(input.len()),
            Self::Bytes(left) | Self::Chunk(left) => pass(left, input),
            Self::ChunkSize => {
                let Status::Complete((length, size)) =
                    httparse::parse_chunk_size(input).or(Err(BAD_CHUNK))?
                else {
                    return Ok(Step::NeedsInput);
                };
                out.extend(format!("{size:x}\r\n").bytes());
                *self = if size == 0 {
                    Self::Trailers
                } else {
                    Self::Chunk(size)
                };
                Step::Replace(length)
            }
            Self::ChunkEnd if input == b"\r" => Step::NeedsInput,
            Self::ChunkEnd if input.starts_with(b"\r\n") => {
                *self = Self::ChunkSize;
                Step::Pass(2)
            }
            Self::ChunkEnd => return Err(BAD_CHUNK),
            Self::Trailers => {
                let Some(end) = input.iter().position(|&it| it == b'\n') else {
                    return Ok(Step::NeedsInput);
                };
                if let b"" | b"\r" = &input[..end] {
                    out.extend(b"\r\n");
                    *self = Self::Over;
                }
                Step::Replace(end + 1)
            }
        };
        match self {
            Self::Bytes(0) => *self = Self::Over,
            Self::Chunk(0) => *self = Self::ChunkEnd,
            _ => {}
        }
        Ok(step)
    }
}
