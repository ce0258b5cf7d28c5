//! The sending half of a stream (RFC 9000 §3.1).

use std::ops::Range;

use super::StreamId;
use super::send_buffer::SendBuffer;
use super::uploads::OPENING;
use crate::recovery::{Delivery, Fate, SentFrame};
use crate::wire::frame::kind;
use crate::wire::varint::{Writer, varint_len};

/// A stream holding no more than this counts as a small message: it may pass a full congestion
/// window, and is copied across a move.
const SMALL_BACKLOG: usize = 2400;
/// A message up to this long costs little to send twice.
const SHORT_BACKLOG: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SendState {
    Open,
    /// With the state of the FIN.
    Finishing(Delivery),
    /// With the state of the RESET_STREAM.
    Resetting(Delivery),
    Done,
}

#[derive(Debug)]
pub(super) struct SendHalf {
    pub buffer: SendBuffer,
    pub state: SendState,
    pub limit: u64,
    /// The part of `limit` that the server has taken back for now. Lost bytes there wait too.
    pub withdrawn: u32,
    /// The length that the writer has said the stream will reach, or 0.
    pub expected_length: u32,
    pub reset_code: u64,
    /// The peer asked for the reset, and the writer has not yet given the stream up.
    pub stopped: bool,
    /// An empty frame is owed, to open the stream at the peer.
    pub announce: bool,
    pub priority: i8,
    pub queued: bool,
    /// It is an upload that may send only its opening for now.
    pub held: bool,
    pub writer_waiting: bool,
    /// The writer wants to hear of the next acknowledgement.
    pub watched: bool,
}

impl SendHalf {
    /// With no limit, the half does not exist: the stream is the peer's, and one-way.
    pub fn new(limit: Option<u64>) -> Self {
        Self {
            buffer: SendBuffer::default(),
            state: if limit.is_some() {
                SendState::Open
            } else {
                SendState::Done
            },
            limit: limit.unwrap_or(0),
            withdrawn: 0,
            expected_length: 0,
            reset_code: 0,
            stopped: false,
            announce: false,
            priority: 0,
            queued: false,
            held: false,
            writer_waiting: false,
            watched: false,
        }
    }

    pub fn is_live(&self) -> bool {
        matches!(self.state, SendState::Open | SendState::Finishing(_))
    }

    pub fn is_small(&self) -> bool {
        self.buffer.len() <= SMALL_BACKLOG
    }

    pub fn is_short(&self) -> bool {
        self.is_live() && self.buffer.len() <= SHORT_BACKLOG
    }

    /// Whether it has a frame to send, given the session's credit.
    pub fn is_ready(&self, session_credit: u64) -> bool {
        let unsent = self.buffer.unsent();
        // A waiting upload's losses wait too, since they may be a full balancer's doing.
        let may_resend = !self.held || self.buffer.next_offset() < OPENING;
        (self.buffer.has_lost() && may_resend && self.buffer.next_offset() < self.ceiling())
            || self.announce
            || self.has_new_bytes(session_credit)
            || (unsent == 0
                && may_resend
                && self.state == SendState::Finishing(Delivery::Unsent)
                && self.buffer.end() <= self.ceiling())
    }

    pub fn has_new_bytes(&self, session_credit: u64) -> bool {
        self.buffer.unsent().min(self.credit()).min(session_credit) > 0
    }

    /// Writes one STREAM frame if there is room, and charges new bytes to `session_credit`.
    pub fn write_frame(
        &mut self,
        id: StreamId,
        out: &mut Writer<'_>,
        session_credit: &mut u64,
    ) -> Option<SentFrame> {
        let room = payload_room(id, self.buffer.next_offset(), out)?;
        let room = room.min(self.ceiling().saturating_sub(self.buffer.next_offset()));
        self.announce = false;
        let unsent = self.buffer.unsent();
        let range = self.buffer.take(room, self.credit().min(*session_credit));
        *session_credit -= unsent - self.buffer.unsent();
        let fin =
            range.end == self.buffer.end() && self.state == SendState::Finishing(Delivery::Unsent);
        if fin {
            self.state = SendState::Finishing(Delivery::InFlight);
        }
        self.encode(id, range.clone(), fin, out);
        Some(SentFrame::Stream {
            id,
            offset: range.start,
            len: (range.end - range.start) as u16,
            fin,
        })
    }

    /// Writes what is in flight once more, untracked, if it is small. If it does not all fit, the
    /// newest bytes go: the older ones were copied when they were the newest. The frame that it
    /// returns leaves the stream's end to the original, and may only be settled as acknowledged.
    pub fn write_copy(&self, id: StreamId, out: &mut Writer<'_>) -> Option<SentFrame> {
        let all = self.buffer.outstanding();
        let room = payload_room(id, all.end, out)?;
        let range = all.start.max(all.end.saturating_sub(room))..all.end;
        let fin = self.state == SendState::Finishing(Delivery::InFlight);
        if !self.is_small() || self.buffer.has_lost() || (!fin && range.is_empty()) {
            return None;
        }
        Some(self.encode_copy(id, range, out))
    }

    /// The same for as much of `range` as fits, whatever the stream's size.
    pub fn write_part(
        &self,
        id: StreamId,
        range: Range<u64>,
        out: &mut Writer<'_>,
    ) -> Option<SentFrame> {
        let end = (range.start + payload_room(id, range.start, out)?).min(range.end);
        (range.start < end).then(|| self.encode_copy(id, range.start..end, out))
    }

    fn encode_copy(&self, id: StreamId, range: Range<u64>, out: &mut Writer<'_>) -> SentFrame {
        let fin = range.end == self.buffer.end()
            && self.state == SendState::Finishing(Delivery::InFlight);
        self.encode(id, range.clone(), fin, out);
        SentFrame::Stream {
            id,
            offset: range.start,
            len: (range.end - range.start) as u16,
            fin: false,
        }
    }

    /// Returns whether the stream has now been delivered whole.
    pub fn settle(&mut self, range: Range<u64>, fin: bool, fate: Fate) -> bool {
        if !self.is_live() {
            return false;
        }
        self.announce |= fate == Fate::Lost && range.end == 0 && !fin;
        match fate {
            Fate::Acked => self.buffer.on_acked(range),
            Fate::Lost => self.buffer.on_lost(range),
        }
        if fin {
            self.state = SendState::Finishing(fate.into());
        }
        let finished =
            self.state == SendState::Finishing(Delivery::Acked) && self.buffer.len() == 0;
        if finished {
            (self.state, self.announce) = (SendState::Done, false);
        }
        finished
    }

    pub fn reset(&mut self, code: u64) {
        self.buffer.abandon();
        self.announce = false;
        self.reset_code = code;
        self.state = SendState::Resetting(Delivery::Unsent);
    }

    fn ceiling(&self) -> u64 {
        self.limit - u64::from(self.withdrawn)
    }

    fn credit(&self) -> u64 {
        let limit = self
            .ceiling()
            .min(if self.held { OPENING } else { u64::MAX });
        limit.saturating_sub(self.buffer.outstanding().end)
    }

    fn encode(&self, id: StreamId, range: Range<u64>, fin: bool, out: &mut Writer<'_>) {
        let fin = if fin { kind::STREAM_FIN } else { 0 };
        out.varint(kind::STREAM | kind::STREAM_OFFSET | kind::STREAM_LEN | fin);
        out.varint(id.0);
        out.varint(range.start);
        out.varint(range.end - range.start);
        self.buffer
            .copy(range.start, out.advance((range.end - range.start) as usize));
    }
}

fn payload_room(id: StreamId, offset: u64, out: &Writer<'_>) -> Option<u64> {
    let header = 1 + varint_len(id.0) + varint_len(offset) + 2;
    out.room()
        .checked_sub(header)
        .filter(|&room| room > 0)
        .map(|room| room as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_that_waits_for_its_turn_resends_only_its_opening() {
        let mut send = SendHalf::new(Some(u64::MAX));
        send.buffer.push(&[7; 20_000]);
        send.buffer.take(12_000, u64::MAX);
        send.held = true;
        send.settle(0..12_000, false, Fate::Lost);
        assert!(send.is_ready(u64::MAX));
        assert_eq!(send.buffer.take(1200, 0), 0..1200);
        assert!(!send.is_ready(u64::MAX));
        send.held = false;
        assert!(send.is_ready(0));
    }
}
