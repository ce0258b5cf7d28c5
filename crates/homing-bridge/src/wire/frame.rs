//! WebSocket frames (RFC 6455 §5). Each binary message is a whole datagram.

use std::io::Cursor;

use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::{Ending, MAX_DATAGRAM, Message, Parsed};

pub(super) const MAX_LEN: usize = 14 + MAX_DATAGRAM;
const MAX_CONTROL: usize = 125;

/// A payload as a client sends it.
#[derive(Debug, PartialEq, Eq)]
pub struct Masked<'a> {
    bytes: &'a [u8],
    mask: [u8; 4],
}

impl Masked<'_> {
    /// Writes the payload at the start of `out`, which holds [`MAX_DATAGRAM`] bytes, and gives it.
    #[inline]
    pub fn unmask<'a>(&self, out: &'a mut [u8]) -> &'a [u8] {
        let (out, mask) = (&mut out[..self.bytes.len()], self.mask);
        let ((from, from_rest), (to, to_rest)) = (self.bytes.as_chunks(), out.as_chunks_mut());
        for (to, from) in to.iter_mut().zip(from) {
            *to = (u32::from_ne_bytes(*from) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
        }
        for ((to, from), mask) in to_rest.iter_mut().zip(from_rest).zip(mask) {
            *to = from ^ mask;
        }
        out
    }
}

/// The start of a message that a proxy has cut into several frames (RFC 6455 §5.4).
pub(super) struct Fragments {
    is_binary: bool,
    bytes: Vec<u8>,
}

/// The last frame of a message that came in several puts it in `whole`.
#[inline]
pub(super) fn parse<'a>(
    bytes: &'a [u8],
    fragments: &mut Option<Box<Fragments>>,
    whole: &'a mut Vec<u8>,
) -> Parsed<Message<'a>> {
    let mut cursor = Cursor::new(bytes);
    let Some((header, len)) = FrameHeader::parse(&mut cursor).map_err(|_| Ending::Malformed)?
    else {
        return Ok(None);
    };
    let is_plain = !(header.rsv1 || header.rsv2 || header.rsv3);
    let mask = header.mask.filter(|_| is_plain).ok_or(Ending::Malformed)?;
    let most = match header.opcode {
        OpCode::Data(kind) if (kind == Data::Continue) != fragments.is_some() => {
            return Err(Ending::Malformed);
        }
        OpCode::Data(_) => MAX_DATAGRAM - fragments.as_ref().map_or(0, |it| it.bytes.len()),
        OpCode::Control(_) if header.is_final => MAX_CONTROL,
        OpCode::Control(_) => return Err(Ending::Malformed),
    };
    if len > most as u64 {
        return Err(Ending::Oversized);
    }
    let (start, end) = (
        cursor.position() as usize,
        (cursor.position() + len) as usize,
    );
    let Some(bytes) = bytes.get(start..end) else {
        return Ok(None);
    };
    let message = match header.opcode {
        OpCode::Data(kind) if kind == Data::Continue || !header.is_final => {
            let begun = fragments.get_or_insert_with(|| {
                let (is_binary, bytes) = (kind == Data::Binary, Vec::with_capacity(MAX_DATAGRAM));
                Box::new(Fragments { is_binary, bytes })
            });
            begun
                .bytes
                .extend(Masked { bytes, mask }.unmask(&mut [0; MAX_DATAGRAM]));
            match fragments
                .take_if(|_| header.is_final)
                .filter(|it| it.is_binary)
            {
                Some(ended) => {
                    *whole = ended.bytes;
                    Message::Datagram(Masked {
                        bytes: whole,
                        mask: [0; 4],
                    })
                }
                None => Message::Other,
            }
        }
        OpCode::Data(Data::Binary) => Message::Datagram(Masked { bytes, mask }),
        OpCode::Control(Control::Ping) => Message::Ping(Masked { bytes, mask }),
        OpCode::Data(Data::Text) | OpCode::Control(Control::Pong) => Message::Other,
        OpCode::Control(Control::Close) => return Err(Ending::Left),
        _ => return Err(Ending::Malformed),
    };
    Ok(Some((message, end)))
}

#[inline]
pub fn write_datagram(datagram: &[u8], out: &mut Vec<u8>) {
    write(OpCode::Data(Data::Binary), datagram, out);
}

/// Asks the phone to move to a new connection.
pub fn write_drain(out: &mut Vec<u8>) {
    write(OpCode::Data(Data::Text), b"drain", out);
}

pub fn write_pong(ping: &Masked<'_>, out: &mut Vec<u8>) {
    write(
        OpCode::Control(Control::Pong),
        ping.unmask(&mut [0; MAX_CONTROL]),
        out,
    );
}

pub(super) fn write_close(code: u16, out: &mut Vec<u8>) {
    write(OpCode::Control(Control::Close), &code.to_be_bytes(), out);
}

#[inline]
fn write(opcode: OpCode, payload: &[u8], out: &mut Vec<u8>) {
    let header = FrameHeader {
        opcode,
        ..FrameHeader::default()
    };
    (header.format(payload.len() as u64, out)).expect("a Vec takes any write");
    out.extend_from_slice(payload);
}
