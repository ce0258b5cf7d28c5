//! The receiving half of a stream (RFC 9000 §3.2).

use super::credit::Credit;
use super::receive_buffer::ReceiveBuffer;
use crate::{ErrorCode, TransportError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReceiveState {
    Open,
    /// By the peer. What arrived in order is read first.
    Reset,
    /// By the application. Arriving bytes are thrown away until the final size is known.
    Stopped {
        announce: bool,
    },
    Done,
}

#[derive(Debug)]
pub(super) struct ReceiveHalf {
    pub buffer: ReceiveBuffer,
    pub credit: Credit,
    pub state: ReceiveState,
    /// Of the reset, or of the stop.
    pub code: u64,
    /// `credit.used()` is the final size.
    pub size_known: bool,
    pub reader_waiting: bool,
    #[cfg(feature = "server")]
    pub hold: super::holds::Hold,
}

impl ReceiveHalf {
    /// With no window, the half does not exist: the stream is ours, and one-way.
    pub fn new(window: Option<u32>) -> Self {
        Self {
            buffer: ReceiveBuffer::default(),
            credit: Credit::new(window.unwrap_or(0)),
            state: if window.is_some() {
                ReceiveState::Open
            } else {
                ReceiveState::Done
            },
            code: 0,
            size_known: false,
            reader_waiting: true,
            #[cfg(feature = "server")]
            hold: Default::default(),
        }
    }

    pub fn on_data(
        &mut self,
        mut offset: u64,
        pieces: &[&[u8]],
        fin: bool,
        session: &mut Credit,
    ) -> Result<(), TransportError> {
        let len: usize = pieces.iter().map(|piece| piece.len()).sum();
        self.extend_to(offset + len as u64, fin, session)?;
        if self.state == ReceiveState::Open {
            for piece in pieces {
                self.buffer.insert(offset, piece)?;
                offset += piece.len() as u64;
            }
        }
        Ok(())
    }

    pub fn on_reset(
        &mut self,
        code: u64,
        final_size: u64,
        session: &mut Credit,
    ) -> Result<(), TransportError> {
        let whole = self.is_whole();
        self.extend_to(final_size, true, session)?;
        if self.state == ReceiveState::Open && !whole {
            self.state = ReceiveState::Reset;
            self.code = code;
            // A reader that has paused must hear of it too.
            self.reader_waiting = true;
            self.buffer.drop_unordered();
            session.release(final_size - self.buffer.ordered_end());
        }
        Ok(())
    }

    pub fn stop(&mut self, code: u64, session: &mut Credit) {
        let held_until = match self.state {
            ReceiveState::Open => self.credit.used(),
            ReceiveState::Reset => self.buffer.ordered_end(),
            _ => return,
        };
        session.release(held_until - self.buffer.read_offset());
        self.buffer = ReceiveBuffer::default();
        self.code = code;
        self.state = match self.size_known {
            true => ReceiveState::Done,
            false => ReceiveState::Stopped { announce: true },
        };
    }

    /// Whether bytes are still to come. The last may have overtaken others, which come unasked.
    pub fn is_arriving(&self) -> bool {
        self.state == ReceiveState::Open && !self.size_known
    }

    pub fn is_whole(&self) -> bool {
        self.size_known && self.buffer.ordered_end() == self.credit.used()
    }

    pub fn is_at_end(&self) -> bool {
        self.size_known && self.buffer.read_offset() == self.credit.used()
    }

    /// Whether a read would give bytes, the end or the reset.
    pub fn has_news(&self) -> bool {
        match self.state {
            ReceiveState::Open => !self.buffer.readable().is_empty() || self.is_at_end(),
            ReceiveState::Reset => true,
            _ => false,
        }
    }

    /// A new limit that the peer should be told.
    pub fn announcement(&self) -> Option<u64> {
        #[cfg(feature = "server")]
        if let Some(announcement) = self.held_announcement() {
            return announcement;
        }
        self.credit
            .announcement()
            .filter(|_| self.state == ReceiveState::Open && !self.size_known)
    }

    /// Whether the peer has yet to acknowledge the end of the last hold.
    pub fn is_releasing(&self) -> bool {
        #[cfg(feature = "server")]
        return self.hold.notice == super::holds::Notice::Releasing;
        #[cfg(not(feature = "server"))]
        false
    }

    pub fn end_release(&mut self) {
        #[cfg(feature = "server")]
        std::mem::take(&mut self.hold);
    }

    /// RFC 9000 §4.1 and §4.5.
    fn extend_to(
        &mut self,
        end: u64,
        is_final: bool,
        session: &mut Credit,
    ) -> Result<(), TransportError> {
        let highest = self.credit.used();
        if (self.size_known && end > highest) || (is_final && end < highest) {
            return Err(ErrorCode::FINAL_SIZE_ERROR.because("a stream's size changed"));
        }
        let growth = end.saturating_sub(highest);
        if !self.credit.spend(growth) || !session.spend(growth) {
            return Err(ErrorCode::FLOW_CONTROL_ERROR.because("data beyond the limit"));
        }
        self.size_known |= is_final;
        if let ReceiveState::Stopped { .. } = self.state {
            session.release(growth);
            if is_final {
                self.state = ReceiveState::Done;
            }
        }
        Ok(())
    }
}
