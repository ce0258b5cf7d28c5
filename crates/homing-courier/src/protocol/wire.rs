//! Stream roles, error codes and the framing of the control stream.

use bytes::{Buf, BufMut};

use homing::quic::{Connection, StreamId};
use thin_vec::ThinVec;

use super::LoadPlan;

pub const ALPN: &[u8] = b"homing/courier";

/// The longest hello, ping or route update.
pub const MAX_MESSAGE_BYTES: usize = 64 * 1024;

const VERSION: u8 = 1;

/// The phone's first two bidirectional streams. Each later one carries an item, a connection to a service, or the latest values.
pub const CONTROL_STREAM: StreamId = StreamId(0);
pub const PROBE_STREAM: StreamId = StreamId(4);

/// Higher goes first, so that small messages pass photos.
pub(super) mod priority {
    pub const PHOTO: i8 = 0;
    /// Its small messages pass a photo, and its bulk takes turns with the first.
    pub const SERVICE: i8 = PHOTO;
    pub const MESSAGE: i8 = 1;
    pub const PROBE: i8 = 2;
    pub const LATEST: i8 = 2;
}

pub const PROBE_BYTES: usize = 32;

/// Follows an origin if the phone keeps its pings until it is told their outcomes.
pub(super) const KEEPS_PINGS: u8 = 1;
/// Follows that if the phone can resume its uploads.
pub(super) const RESUMES: u8 = 1;

/// A phone resets an item's stream with this code if it will not resume it.
pub(super) const CANCELLED: u64 = 0x17;

/// The kinds of message on the control stream.
pub(super) mod kind {
    pub const HELLO: u8 = 0x01;
    pub const WELCOME: u8 = 0x02;
    pub const PING: u8 = 0x03;
    pub const UPDATE: u8 = 0x04;
    pub const ORIGIN: u8 = 0x05;
    pub const PING_NUMBER: u8 = 0x06;
    pub const UPDATE_ID: u8 = 0x07;
    pub const UPDATE_ANSWER: u8 = 0x08;
    pub const TOKEN_WANTED: u8 = 0x09;
    pub const TOKEN: u8 = 0x0a;
    pub const PINGS_SETTLED: u8 = 0x0b;
    pub const PINGS_WANTED: u8 = 0x0c;
    pub const PINGS_AWAITED: u8 = 0x0d;
    pub const SAVED: u8 = 0x0e;
    pub const NETWORK: u8 = 0x0f;
    pub const TEST_PING: u8 = 0x10;
    pub const TEST_UPDATE: u8 = 0x11;
    pub const STAMP: u8 = 0x12;
    pub const UPDATES_ENDED: u8 = 0x13;
    pub const WRONG_BYTE: u8 = 0x14;
    pub const WAITS: u8 = 0x15;
    pub const TOKEN_JUDGED: u8 = 0x16;
    pub const NAMING_CLAIM: u8 = 0x17;
    pub const HISTORY: u8 = 0x18;
    /// Is skipped. It only draws an acknowledgement from the phone's transport.
    pub const NUDGE: u8 = 0x20;
}

/// Why a session must end. Its driver closes it with [`Fault::code`] and this text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("the peer broke the courier protocol")]
    Malformed = 1,
    #[error("the backend does not speak this version of the courier protocol")]
    Version = 2,
    #[error("the driver's token is not valid")]
    InvalidToken = 3,
    #[error("the driver's token has expired")]
    ExpiredToken = 4,
    #[error("no hello came in time")]
    NoHello = 5,
    #[error("the backend's config does not allow load tests")]
    LoadOff = 6,
    #[error("the backend cannot take this driver for now")]
    Busy = 7,
    /// It has the code of [`Self::InvalidToken`], so only its text tells it from that.
    #[error("the token is another driver's")]
    OtherDriver,
}

impl Fault {
    pub fn code(self) -> u64 {
        match self {
            Self::OtherDriver => Self::InvalidToken as u64,
            _ => self as u64,
        }
    }

    pub fn from_code(code: u64) -> Option<Self> {
        use Fault::*;
        [
            Malformed,
            Version,
            InvalidToken,
            ExpiredToken,
            NoHello,
            LoadOff,
            Busy,
        ]
        .into_iter()
        .find(|fault| fault.code() == code)
    }
}

/// Why an item got no receipt. It travels as the error code of the item's stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the upload was cut off, or did not have the size that it announced")]
    Malformed = 0x10,
    #[error("the photo is larger than the backend allows")]
    TooLarge = 0x11,
    #[error("a different photo is already stored for this delivery")]
    Conflict = 0x12,
    #[error("the backend's disk is full")]
    DiskFull = 0x13,
    #[error("the backend could not store the photo")]
    StoreFailed = 0x14,
    #[error("a test photo held a wrong byte")]
    WrongByte = 0x15,
    /// The phone then sends the item from its start, so no application sees this.
    #[error("the start of a resumed upload is lost")]
    PiecesLost = 0x16,
    /// The fault is not the item's, so it keeps its place. No application sees this either.
    #[error("the store is away, or an earlier item has yet to be stored")]
    Deferred = 0x18,
}

impl Refusal {
    pub fn code(self) -> u64 {
        self as u64
    }

    /// Whether an item that is behind the refused one must now wait for that to be sent again. One
    /// that may never be stored holds up only its own delivery.
    pub(super) fn holds_back(self, is_same_delivery: bool) -> bool {
        match self {
            Self::Deferred | Self::PiecesLost => true,
            Self::StoreFailed | Self::DiskFull => is_same_delivery,
            Self::Malformed | Self::TooLarge | Self::Conflict | Self::WrongByte => false,
        }
    }

    pub(super) fn end_stream(self, session: &mut Connection, stream: StreamId) {
        session.reset(stream, self.code());
        session.stop(stream, self.code());
    }

    pub(crate) fn from_code(code: u64) -> Self {
        use Refusal::*;
        [
            Malformed, TooLarge, Conflict, DiskFull, WrongByte, PiecesLost, Deferred,
        ]
        .into_iter()
        .find(|refusal| refusal.code() == code)
        .unwrap_or(StoreFailed)
    }
}

/// What a backend under load says about itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Owner {
    pub backend: u32,
    /// This session's updates come this many times as often, and its photos should too.
    pub hot_factor: f64,
    /// When the hello was read. The plan's times count from here.
    pub clock_us: u64,
}

impl Owner {
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        body.put_u32(self.backend);
        body.put_f64(self.hot_factor);
        body.put_u64(self.clock_us);
        body
    }

    pub(super) fn decode(mut body: &[u8]) -> Result<Self, Fault> {
        Ok(Self {
            backend: body.try_get_u32()?,
            hot_factor: body.try_get_f64()?,
            clock_us: body.try_get_u64()?,
        })
    }
}

impl From<bytes::TryGetError> for Fault {
    fn from(_: bytes::TryGetError) -> Self {
        Self::Malformed
    }
}

pub(super) fn encode_hello(token: &str, plan: Option<&LoadPlan>) -> Vec<u8> {
    let mut body = vec![VERSION];
    body.put_u16(token.len() as u16);
    body.put_slice(token.as_bytes());
    if let Some(plan) = plan {
        plan.encode(&mut body);
    }
    body
}

pub(super) fn decode_hello(mut body: &[u8]) -> Result<(&str, Option<LoadPlan>), Fault> {
    if body.try_get_u8()? != VERSION {
        return Err(Fault::Version);
    }
    let length = body.try_get_u16()?.into();
    let (token, plan) = body.split_at_checked(length).ok_or(Fault::Malformed)?;
    let token = str::from_utf8(token).map_err(|_| Fault::InvalidToken)?;
    let plan = (!plan.is_empty()).then(|| LoadPlan::decode(plan));
    Ok((token, plan.transpose()?))
}

const HEADER_BYTES: usize = 5;

pub(super) fn message_header(kind: u8, length: u32) -> [u8; HEADER_BYTES] {
    let [a, b, c, d] = length.to_be_bytes();
    [kind, a, b, c, d]
}

/// Splits the control stream into messages. It buffers only while one is half read.
#[derive(Debug, Default)]
pub(super) struct Deframer {
    header: [u8; HEADER_BYTES],
    header_filled: u8,
    body_read: u32,
    partial: ThinVec<u8>,
}

/// A whole message, or part of a test message: those may be of any size and are never buffered.
pub(super) struct Piece<'a> {
    pub kind: u8,
    pub bytes: &'a [u8],
    /// The message's length, if this piece ends it.
    pub ends: Option<u32>,
}

impl Deframer {
    pub fn read(
        &mut self,
        session: &mut Connection,
        mut handle: impl FnMut(Piece<'_>) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        while self.read_slice(session, &mut handle)? {}
        Ok(())
    }

    /// Reads a few kilobytes at most, and says whether there were any.
    pub fn read_slice(
        &mut self,
        session: &mut Connection,
        handle: impl FnMut(Piece<'_>) -> Result<(), Fault>,
    ) -> Result<bool, Fault> {
        const SLICE_BYTES: usize = 4096;
        let Ok(bytes @ [_, ..]) = session.peek(CONTROL_STREAM) else {
            return Ok(false);
        };
        let length = bytes.len().min(SLICE_BYTES);
        self.feed(&bytes[..length], handle)?;
        session.consume(CONTROL_STREAM, length);
        Ok(true)
    }

    /// The length that the message now being read has announced.
    pub fn awaited_bytes(&self) -> usize {
        let [_, length @ ..] = self.header;
        match usize::from(self.header_filled) {
            HEADER_BYTES => u32::from_be_bytes(length) as usize,
            _ => 0,
        }
    }

    /// The kind of the message that is half read.
    pub fn awaited_kind(&self) -> Option<u8> {
        (self.header_filled > 0).then_some(self.header[0])
    }

    #[cfg(feature = "server")]
    pub fn held_bytes(&self) -> usize {
        self.partial.capacity()
    }

    fn feed(
        &mut self,
        mut input: &[u8],
        mut handle: impl FnMut(Piece<'_>) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        loop {
            let missing = &mut self.header[self.header_filled.into()..];
            let taken = missing.len().min(input.len());
            input.copy_to_slice(&mut missing[..taken]);
            self.header_filled += taken as u8;
            if usize::from(self.header_filled) < HEADER_BYTES {
                return Ok(());
            }

            let [kind, length @ ..] = self.header;
            let length = u32::from_be_bytes(length);
            // Test messages and unknown kinds are never held whole, so they may have any length.
            let streamed = !matches!(kind, kind::HELLO..=kind::NETWORK | kind::STAMP..=kind::NAMING_CLAIM | kind::HISTORY);
            if !streamed && length as usize > MAX_MESSAGE_BYTES {
                return Err(Fault::Malformed);
            }
            let (bytes, rest) = input.split_at(input.len().min((length - self.body_read) as usize));
            input = rest;
            self.body_read += bytes.len() as u32;
            let ends = (self.body_read == length).then_some(length);

            if streamed || bytes.len() == length as usize {
                handle(Piece { kind, bytes, ends })?;
            } else {
                self.partial.extend_from_slice(bytes);
                if ends.is_some() {
                    let bytes = &std::mem::take(&mut self.partial);
                    handle(Piece { kind, bytes, ends })?;
                }
            }
            if ends.is_none() {
                return Ok(());
            }
            (self.header_filled, self.body_read) = (0, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::pattern::mix;
    use super::*;

    #[test]
    fn an_unknown_kind_of_any_length_is_never_held() {
        let mut deframer = Deframer::default();
        let unknown = [&message_header(0x40, 100_000)[..], &[0; 100_000]].concat();
        let mut ended = Vec::new();
        for input in unknown
            .chunks(999)
            .chain([&message_header(kind::PING, 0)[..]])
        {
            let collect = |piece: Piece<'_>| {
                ended.extend(piece.ends.map(|_| piece.kind));
                Ok(())
            };
            deframer.feed(input, collect).unwrap();
            assert_eq!(deframer.partial.capacity(), 0);
        }
        assert_eq!(ended, [0x40, kind::PING]);
    }

    #[test]
    fn messages_come_out_whole_wherever_the_stream_is_cut() {
        for seed in 0..200 {
            let mut draws = (seed << 32..).map(mix);
            let mut draw = |below: u64| (draws.next().unwrap() % below) as usize;
            let mut message = |_| {
                (
                    [
                        kind::PING,
                        kind::TEST_PING,
                        kind::TOKEN_JUDGED,
                        kind::NAMING_CLAIM,
                    ][draw(4)],
                    (0..draw(20)).map(|_| draw(256) as u8).collect(),
                )
            };
            let sent: Vec<(u8, Vec<u8>)> = (0..20).map(&mut message).collect();
            let frame = |(kind, body): &(u8, Vec<u8>)| {
                [&message_header(*kind, body.len() as u32), &body[..]].concat()
            };
            let stream: Vec<u8> = sent.iter().flat_map(frame).collect();

            let (mut deframer, mut received, mut body) =
                (Deframer::default(), Vec::new(), Vec::new());
            for input in stream.chunks(1 + draw(40)) {
                let collect = |piece: Piece<'_>| {
                    assert!(piece.ends.is_some() || piece.kind == kind::TEST_PING);
                    body.extend_from_slice(piece.bytes);
                    received.extend(piece.ends.map(|_| (piece.kind, std::mem::take(&mut body))));
                    Ok(())
                };
                deframer.feed(input, collect).unwrap();
            }
            assert_eq!(received, sent, "seed {seed}");
            assert_eq!(deframer.partial.capacity(), 0);
        }
    }
}
