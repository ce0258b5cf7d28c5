//! The framing of HTTP/1 messages (RFC 9112 §6 and §7.1).

use std::io::Write;

use httparse::Status;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the connection carried {0}")]
pub struct NotHttp(pub(crate) &'static str);

/// What became of the start of the input.
pub(crate) enum Step {
    /// So many bytes go to the service as they are.
    Pass(usize),
    /// So many are dropped, and anything that takes their place has been written.
    Replace(usize),
    NeedsInput,
    NeedsAnswer,
    NeedsConnection,
}

const BAD_CHUNK: NotHttp = NotHttp("a malformed chunk");

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Body {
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
                    .then(|| parse_length(value).map(Self::of_length))
            });
        match (framings.next(), framings.next()) {
            (None, _) => Ok(None),
            (Some(body @ Some(_)), None) => Ok(body),
            _ => Err(NotHttp(
                "a body that has neither one length nor plain chunks",
            )),
        }
    }

    /// RFC 9112 §6.3. HTTP/3 has no label for a transfer coding that is left on a body.
    pub fn of_response(headers: &[httparse::Header<'_>]) -> Result<Self, NotHttp> {
        let mut codings =
            items(headers, "transfer-encoding").filter(|it| !it.eq_ignore_ascii_case(b"identity"));
        let mut lengths = items(headers, "content-length").map(parse_length);
        match (codings.next(), lengths.next()) {
            (Some(coding), _)
                if coding.eq_ignore_ascii_case(b"chunked") && codings.next().is_none() =>
            {
                Ok(Self::ChunkSize)
            }
            (Some(_), _) => Err(NotHttp("a transfer coding other than chunked")),
            (None, None) => Ok(Self::Endless),
            (None, Some(Some(length))) if lengths.all(|it| it == Some(length)) => {
                Ok(Self::of_length(length))
            }
            (None, Some(_)) => Err(NotHttp("a malformed length")),
        }
    }

    pub fn of_length(length: u64) -> Self {
        match length {
            0 => Self::Over,
            _ => Self::Bytes(length),
        }
    }

    /// Only the body's own bytes pass. Its framing is written anew, without chunk extensions or trailers.
    pub fn step(&mut self, input: &[u8], out: &mut impl Write) -> Result<Step, NotHttp> {
        let step = match self {
            _ if input.is_empty() => Step::NeedsInput,
            Self::Over => Step::Replace(0),
            Self::Endless => Step::Pass(input.len()),
            Self::Bytes(left) | Self::Chunk(left) => pass(left, input),
            Self::ChunkSize if !input[0].is_ascii_hexdigit() => return Err(BAD_CHUNK),
            Self::ChunkSize => {
                let Status::Complete((length, size)) =
                    httparse::parse_chunk_size(input).or(Err(BAD_CHUNK))?
                else {
                    return Ok(Step::NeedsInput);
                };
                _ = write!(out, "{size:x}\r\n");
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
                _ = out.write_all(b"\r\n");
                Step::Replace(2)
            }
            Self::ChunkEnd => return Err(BAD_CHUNK),
            Self::Trailers => {
                let Some(end) = input.iter().position(|&it| it == b'\n') else {
                    return Ok(Step::NeedsInput);
                };
                if let b"" | b"\r" = &input[..end] {
                    _ = out.write_all(b"\r\n");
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

/// The members of a header that is a list.
pub(crate) fn items<'a>(
    headers: &'a [httparse::Header<'_>],
    name: &'a str,
) -> impl Iterator<Item = &'a [u8]> {
    let named = headers
        .iter()
        .filter(|it| it.name.eq_ignore_ascii_case(name));
    named
        .flat_map(|it| it.value.split(|&byte| byte == b','))
        .map(<[u8]>::trim_ascii)
}

/// Passes as much of `input` as is `left`.
pub(crate) fn pass(left: &mut u64, input: &[u8]) -> Step {
    let length = (*left).min(input.len() as u64);
    *left -= length;
    Step::Pass(length as usize)
}

pub(crate) fn parse_length(digits: &[u8]) -> Option<u64> {
    let text = str::from_utf8(digits).ok()?;
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

pub(crate) fn write_header(out: &mut Vec<u8>, name: &str, value: &[u8]) {
    for part in [name.as_bytes(), b": ", value, b"\r\n"] {
        out.extend_from_slice(part);
    }
}
