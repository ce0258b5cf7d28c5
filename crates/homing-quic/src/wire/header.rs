//! Packet headers (RFC 9000 §17), as far as they can be read without keys.

use std::ops::Range;

use super::varint::{Reader, Writer};
use crate::{ConnectionId, Space};

pub(crate) const VERSION_1: u32 = 1;
pub(crate) const LONG_FORM: u8 = 0x80;
pub(crate) const FIXED_BIT: u8 = 0x40;
pub(crate) const KEY_PHASE: u8 = 0x04;
pub(crate) const TAG_LEN: usize = 16;
/// Every path must carry this much, and a datagram with an Initial packet is padded to it.
pub(crate) const MIN_DATAGRAM: usize = 1200;

/// The first packet of a datagram, or of what is left of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Header {
    /// It takes the rest of the datagram.
    Short,
    Long(LongHeader),
    /// Never accepted, but other packets may follow it.
    ZeroRtt {
        len: usize,
    },
    Retry {
        source: ConnectionId,
        token: Range<usize>,
    },
    VersionNegotiation {
        source: Range<usize>,
        versions: Range<usize>,
    },
    OtherVersion {
        destination: Range<usize>,
        source: Range<usize>,
    },
}

/// The header of an Initial or Handshake packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LongHeader {
    pub space: Space,
    pub destination: ConnectionId,
    pub source: ConnectionId,
    pub token: Range<usize>,
    pub number_offset: usize,
    /// Of the whole packet.
    pub len: usize,
}

impl Header {
    #[inline]
    pub fn parse(packet: &[u8]) -> Option<Self> {
        match packet.first()? & (LONG_FORM | FIXED_BIT) {
            0 => None,
            FIXED_BIT => Some(Self::Short),
            _ => Self::parse_long(packet),
        }
    }

    fn parse_long(packet: &[u8]) -> Option<Self> {
        let mut reader = Reader(packet);
        let first = reader.byte()?;
        let position = |reader: &Reader<'_>| packet.len() - reader.0.len();
        let just_read = |len: usize, reader: &Reader<'_>| position(reader) - len..position(reader);
        let version = u32::from_be_bytes(reader.array()?);
        let destination = just_read(reader.byte_prefixed()?.len(), &reader);
        let source = just_read(reader.byte_prefixed()?.len(), &reader);
        let rest = position(&reader)..packet.len();
        match version {
            0 => {
                return Some(Self::VersionNegotiation {
                    source,
                    versions: rest,
                });
            }
            VERSION_1 if first & FIXED_BIT == 0 => return None,
            VERSION_1 => {}
            _ => {
                return Some(Self::OtherVersion {
                    destination,
                    source,
                });
            }
        }
        let destination = ConnectionId::new(&packet[destination])?;
        let source = ConnectionId::new(&packet[source])?;
        let (space, token) = match first >> 4 & 3 {
            0 => (
                Some(Space::Initial),
                just_read(reader.prefixed()?.len(), &reader),
            ),
            1 => (None, 0..0),
            2 => (Some(Space::Handshake), 0..0),
            _ => {
                let token = rest.start..rest.start + rest.len().checked_sub(TAG_LEN)?;
                return Some(Self::Retry { source, token });
            }
        };
        let Range {
            start: number_offset,
            end: len,
        } = just_read(reader.prefixed()?.len(), &reader);
        Some(match space {
            Some(space) => Self::Long(LongHeader {
                space,
                destination,
                source,
                token,
                number_offset,
                len,
            }),
            None => Self::ZeroRtt { len },
        })
    }
}

/// Writes a long header up to its packet number, leaving two bytes for `set_long_length`.
pub(crate) fn write_long(
    out: &mut Writer<'_>,
    space: Space,
    destination: &[u8],
    source: &[u8],
    token: &[u8],
) {
    let initial = space == Space::Initial;
    out.byte(LONG_FORM | FIXED_BIT | if initial { 0x00 } else { 0x20 });
    out.bytes(&VERSION_1.to_be_bytes());
    out.byte_prefixed(destination);
    out.byte_prefixed(source);
    if initial {
        out.prefixed(token);
    }
    out.bytes(&[0; 2]);
}

pub(crate) fn set_long_length(packet: &mut [u8], number_offset: usize) {
    let length = (packet.len() - number_offset) as u16 | 0x4000;
    packet[number_offset - 2..number_offset].copy_from_slice(&length.to_be_bytes());
}

/// RFC 9000 appendix A.2, but never one byte: a packet that arrives behind raced copies of
/// hundreds of later ones must still decode.
pub(crate) fn number_len(number: u64, largest_acked: Option<u64>) -> usize {
    match number - largest_acked.unwrap_or(0) {
        0..0x4000 => 2,
        0x4000..0x40_0000 => 3,
        _ => 4,
    }
}

/// RFC 9000 appendix A.3.
pub(crate) fn expand_number(truncated: u64, len: usize, expected: u64) -> u64 {
    let window = 1 << (8 * len);
    let candidate = expected & !(window - 1) | truncated;
    if candidate + window / 2 <= expected && candidate < (1 << 62) - window {
        candidate + window
    } else if candidate > expected + window / 2 && candidate >= window {
        candidate - window
    } else {
        candidate
    }
}
