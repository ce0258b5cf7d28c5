//! Frames (RFC 9000 §19).

use std::ops::RangeInclusive;

use super::varint::{Reader, VARINT_MAX};
use crate::{ConnectionId, Dir, ErrorCode, Load, ResetToken, StreamId, TransportError};

/// Frame types.
pub(crate) mod kind {
    pub const PADDING: u64 = 0x00;
    pub const PING: u64 = 0x01;
    pub const ACK: u64 = 0x02;
    pub const ACK_ECN: u64 = 0x03;
    pub const RESET_STREAM: u64 = 0x04;
    pub const STOP_SENDING: u64 = 0x05;
    pub const CRYPTO: u64 = 0x06;
    pub const NEW_TOKEN: u64 = 0x07;
    pub const STREAM: u64 = 0x08;
    pub const STREAM_FIN: u64 = 0x01;
    pub const STREAM_LEN: u64 = 0x02;
    pub const STREAM_OFFSET: u64 = 0x04;
    pub const STREAM_LAST: u64 = 0x0f;
    pub const MAX_DATA: u64 = 0x10;
    pub const MAX_STREAM_DATA: u64 = 0x11;
    pub const MAX_STREAMS_BIDI: u64 = 0x12;
    pub const MAX_STREAMS_UNI: u64 = 0x13;
    pub const DATA_BLOCKED: u64 = 0x14;
    pub const STREAM_DATA_BLOCKED: u64 = 0x15;
    pub const STREAMS_BLOCKED_BIDI: u64 = 0x16;
    pub const STREAMS_BLOCKED_UNI: u64 = 0x17;
    pub const NEW_CONNECTION_ID: u64 = 0x18;
    pub const RETIRE_CONNECTION_ID: u64 = 0x19;
    pub const PATH_CHALLENGE: u64 = 0x1a;
    pub const PATH_RESPONSE: u64 = 0x1b;
    pub const TRANSPORT_CLOSE: u64 = 0x1c;
    pub const APPLICATION_CLOSE: u64 = 0x1d;
    pub const HANDSHAKE_DONE: u64 = 0x1e;
    /// Homing's own; sent only to a client that offered the `homing` transport parameter.
    pub const DRAIN: u64 = 0x3d48;
    /// Homing's own, likewise.
    pub const DRAIN_NOTICE: u64 = 0x3d4f;
    /// Homing's own; sent only to a client that offered a head start for uploads.
    pub const LOAD: u64 = 0x3d50;
}

/// The most streams of one kind that a session can ever have (RFC 9000 §4.6).
pub(crate) const MAX_STREAM_COUNT: u64 = 1 << 60;

/// A parsed frame, borrowing from its packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// A whole run of padding.
    Padding,
    Ping,
    Ack(Ack<'a>),
    ResetStream {
        id: StreamId,
        code: u64,
        final_size: u64,
    },
    StopSending {
        id: StreamId,
        code: u64,
    },
    Crypto {
        offset: u64,
        data: &'a [u8],
    },
    NewToken(&'a [u8]),
    Stream {
        id: StreamId,
        offset: u64,
        data: &'a [u8],
        fin: bool,
    },
    MaxData(u64),
    MaxStreamData {
        id: StreamId,
        limit: u64,
    },
    MaxStreams {
        dir: Dir,
        limit: u64,
    },
    DataBlocked(u64),
    StreamDataBlocked {
        id: StreamId,
        limit: u64,
    },
    StreamsBlocked {
        dir: Dir,
        limit: u64,
    },
    NewConnectionId {
        sequence: u64,
        retire_prior_to: u64,
        id: ConnectionId,
        token: ResetToken,
    },
    RetireConnectionId(u64),
    PathChallenge(u64),
    PathResponse(u64),
    Close {
        application: bool,
        code: u64,
        reason: &'a [u8],
    },
    HandshakeDone,
    Drain,
    /// The client is to act on a `Drain` after this long, whether or not one has come.
    DrainNotice {
        millis: u64,
    },
    /// What the server is holding back.
    /// A load, and the steps that the queues take to cross.
    Load(Load, u8),
}

impl Frame<'_> {
    /// RFC 9000 §9.1.
    pub fn is_probing(&self) -> bool {
        matches!(
            self,
            Self::Padding
                | Self::PathChallenge(_)
                | Self::PathResponse(_)
                | Self::NewConnectionId { .. }
        )
    }

    /// RFC 9002 §2.
    pub fn is_ack_eliciting(&self) -> bool {
        !matches!(
            self,
            Self::Padding | Self::Ack(_) | Self::Close { .. } | Self::Load(..)
        )
    }
}

/// An ACK frame whose ranges are known to be well formed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack<'a> {
    pub largest: u64,
    /// In the sender's units (its `ack_delay_exponent`).
    pub delay: u64,
    first_len: u64,
    later: Reader<'a>,
}

impl<'a> Ack<'a> {
    /// The acknowledged packet numbers, highest first.
    pub fn ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> + use<'a> {
        let mut later = self.later;
        let first = self.largest - self.first_len..=self.largest;
        std::iter::successors(Some(first), move |above| {
            next_range(*above.start(), &mut later)
        })
    }

    fn parse(reader: &mut Reader<'a>, with_ecn: bool) -> Option<Self> {
        let (largest, delay) = (reader.varint()?, reader.varint()?);
        let (count, first_len) = (reader.varint()?, reader.varint()?);
        let mut lowest = largest.checked_sub(first_len)?;
        let start = reader.0;
        for _ in 0..count {
            lowest = *next_range(lowest, reader)?.start();
        }
        let later = Reader(&start[..start.len() - reader.0.len()]);
        if with_ecn {
            for _ in 0..3 {
                reader.varint()?;
            }
        }
        Some(Self {
            largest,
            delay,
            first_len,
            later,
        })
    }
}

fn next_range(above: u64, reader: &mut Reader<'_>) -> Option<RangeInclusive<u64>> {
    let high = above.checked_sub(reader.varint()? + 2)?;
    Some(high.checked_sub(reader.varint()?)?..=high)
}

/// The frames of a packet's payload. It ends after the first error.
#[derive(Clone, Debug)]
pub struct Frames<'a>(Reader<'a>);

impl<'a> Frames<'a> {
    pub fn new(payload: &'a [u8]) -> Self {
        Self(Reader(payload))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn unread_bytes(&self) -> usize {
        self.0.0.len()
    }
}

impl<'a> Iterator for Frames<'a> {
    type Item = Result<Frame<'a>, TransportError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.0.is_empty() {
            return None;
        }
        Some(parse(&mut self.0).ok_or_else(|| {
            self.0.rest();
            ErrorCode::FRAME_ENCODING_ERROR.because("malformed or unknown frame")
        }))
    }
}

#[inline]
fn parse<'a>(r: &mut Reader<'a>) -> Option<Frame<'a>> {
    use kind::*;
    let kind = r.varint()?;
    let dir = if kind & 1 == 0 { Dir::Bidi } else { Dir::Uni };
    let stream_count = |r: &mut Reader<'_>| r.varint().filter(|&count| count <= MAX_STREAM_COUNT);
    let within_stream = |offset: u64, data: &[u8]| offset + data.len() as u64 <= VARINT_MAX;
    Some(match kind {
        PADDING => {
            r.bytes(r.0.iter().take_while(|&&byte| byte == 0).count())?;
            Frame::Padding
        }
        PING => Frame::Ping,
        ACK | ACK_ECN => Frame::Ack(Ack::parse(r, kind == ACK_ECN)?),
        RESET_STREAM => Frame::ResetStream {
            id: StreamId(r.varint()?),
            code: r.varint()?,
            final_size: r.varint()?,
        },
        STOP_SENDING => Frame::StopSending {
            id: StreamId(r.varint()?),
            code: r.varint()?,
        },
        CRYPTO => {
            let (offset, data) = (r.varint()?, r.prefixed()?);
            within_stream(offset, data).then_some(Frame::Crypto { offset, data })?
        }
        NEW_TOKEN => Frame::NewToken(r.prefixed().filter(|token| !token.is_empty())?),
        STREAM..=STREAM_LAST => {
            let id = StreamId(r.varint()?);
            let offset = if kind & STREAM_OFFSET != 0 {
                r.varint()?
            } else {
                0
            };
            let data = if kind & STREAM_LEN != 0 {
                r.prefixed()?
            } else {
                r.rest()
            };
            let fin = kind & STREAM_FIN != 0;
            within_stream(offset, data).then_some(Frame::Stream {
                id,
                offset,
                data,
                fin,
            })?
        }
        MAX_DATA => Frame::MaxData(r.varint()?),
        MAX_STREAM_DATA => Frame::MaxStreamData {
            id: StreamId(r.varint()?),
            limit: r.varint()?,
        },
        MAX_STREAMS_BIDI | MAX_STREAMS_UNI => Frame::MaxStreams {
            dir,
            limit: stream_count(r)?,
        },
        DATA_BLOCKED => Frame::DataBlocked(r.varint()?),
        STREAM_DATA_BLOCKED => Frame::StreamDataBlocked {
            id: StreamId(r.varint()?),
            limit: r.varint()?,
        },
        STREAMS_BLOCKED_BIDI | STREAMS_BLOCKED_UNI => Frame::StreamsBlocked {
            dir,
            limit: stream_count(r)?,
        },
        NEW_CONNECTION_ID => {
            let sequence = r.varint()?;
            Frame::NewConnectionId {
                sequence,
                retire_prior_to: r.varint().filter(|&prior| prior <= sequence)?,
                id: ConnectionId::new(r.byte_prefixed()?).filter(|id| !id.is_empty())?,
                token: r.array()?,
            }
        }
        RETIRE_CONNECTION_ID => Frame::RetireConnectionId(r.varint()?),
        PATH_CHALLENGE => Frame::PathChallenge(u64::from_be_bytes(r.array()?)),
        PATH_RESPONSE => Frame::PathResponse(u64::from_be_bytes(r.array()?)),
        TRANSPORT_CLOSE | APPLICATION_CLOSE => {
            let (application, code) = (kind == APPLICATION_CLOSE, r.varint()?);
            if !application {
                r.varint()?;
            }
            Frame::Close {
                application,
                code,
                reason: r.prefixed()?,
            }
        }
        HANDSHAKE_DONE => Frame::HandshakeDone,
        DRAIN => Frame::Drain,
        LOAD => {
            let code = r.varint()?;
            let steps = (code >> 2).try_into().unwrap_or(u8::MAX);
            Frame::Load(Load::from_code(code & 3), steps)
        }
        DRAIN_NOTICE => Frame::DrainNotice {
            millis: r.varint()?,
        },
        _ => return None,
    })
}
