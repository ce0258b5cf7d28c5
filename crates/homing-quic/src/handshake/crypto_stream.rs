//! The TLS bytes of one packet number space (RFC 9000 §7.5, §19.6).

use crate::recovery::{Fate, SentFrame, SentFrames};
use crate::streams::receive_buffer::ReceiveBuffer;
use crate::streams::send_buffer::SendBuffer;
use crate::wire::frame::kind;
use crate::wire::varint::{Writer, varint_len};
use crate::{ErrorCode, TransportError};

/// How far ahead of a gap data is held.
const MAX_AHEAD: u64 = 32 << 10;

#[derive(Debug, Default)]
pub(crate) struct CryptoStream {
    pub(super) outgoing: SendBuffer,
    pub(super) incoming: ReceiveBuffer,
}

impl CryptoStream {
    pub(super) fn insert(&mut self, offset: u64, data: &[u8]) -> Result<(), TransportError> {
        if offset + data.len() as u64 > self.incoming.read_offset() + MAX_AHEAD {
            return Err(ErrorCode::CRYPTO_BUFFER_EXCEEDED.because("TLS data too far ahead"));
        }
        self.incoming.insert(offset, data)
    }

    #[cfg(feature = "server")]
    pub(super) fn allocated(&self) -> usize {
        self.incoming.allocated() + self.outgoing.allocated()
    }

    pub fn has_unsent(&self) -> bool {
        self.outgoing.has_lost() || self.outgoing.unsent() > 0
    }

    pub fn write_frames(&mut self, out: &mut Writer<'_>, sent: &mut SentFrames) {
        while self.has_unsent() {
            let header = 1 + varint_len(self.outgoing.next_offset()) + 2;
            if out.room() <= header {
                return;
            }
            let range = self.outgoing.take((out.room() - header) as u64, u64::MAX);
            let len = range.end - range.start;
            out.try_varints(&[kind::CRYPTO, range.start, len]);
            self.outgoing.copy(range.start, out.advance(len as usize));
            sent.push(SentFrame::Crypto {
                offset: range.start,
                len: len as u16,
            });
        }
    }

    pub fn settle(&mut self, offset: u64, len: u16, fate: Fate) {
        let range = offset..offset + u64::from(len);
        match fate {
            Fate::Acked => self.outgoing.on_acked(range),
            Fate::Lost => self.outgoing.on_lost(range),
        }
    }
}
