//! The application's calls on streams, as far as they depend on the state of the session.

use super::Connection;
use crate::streams::Streams;
use crate::{Dir, Inflow, Owed, ReadError, StreamId, WriteError};

impl Connection {
    /// Client: the handshake needs only the server's confirmation, and no stream is open. One may be
    /// opened now, and what is written before the next `poll_transmit` leaves with the last flight.
    pub fn may_speak_early(&self) -> bool {
        !self.confirmed
            && self.is_tls_complete()
            && self.closing.is_none()
            && self.open_streams() == 0
    }

    /// `None` until TLS is complete, after a close, or at the peer's limit (`Event::Openable` follows).
    pub fn open(&mut self, dir: Dir) -> Option<StreamId> {
        if self.is_tls_complete() && self.closing.is_none() {
            self.streams.open(dir)
        } else {
            None
        }
    }

    /// Works after a close too, so that acknowledged bytes can be read.
    pub fn accept(&mut self, dir: Dir) -> Option<StreamId> {
        self.streams.accept(dir)
    }

    /// Marks a two-way stream that carries another program's connection, and so may stay open or
    /// unread for long. It then holds up no upload, of this session or another. Both ends must call it.
    pub fn mark_lasting(&mut self, id: StreamId) {
        self.streams.mark_lasting(id);
    }

    /// Whether another [lasting](Self::mark_lasting) stream would leave a few for other work, and make at `most` so many
    /// in use. One that has only its last bytes to send is not. No event tells of a change.
    pub fn may_open_lasting(&self, most: usize) -> bool {
        self.streams.may_open_lasting(most)
    }

    /// How many of the open streams are [lasting](Self::mark_lasting).
    pub fn lasting_streams(&self) -> usize {
        self.streams.lasting()
    }

    /// Takes as much as there is room for; never `Ok(0)` for a non-empty `data`. An empty first
    /// write makes the stream known to the peer, for protocols in which the peer speaks first.
    pub fn write(&mut self, id: StreamId, data: &[u8]) -> Result<usize, WriteError> {
        if !self.paths.is_server() && self.streams.set_asked(id, true) {
            self.idle.reply_gaps = Some(0);
        }
        self.sending(id)?.write(id, data)
    }

    /// How many bytes `write` would take now; `Blocked` instead of 0.
    pub fn write_room(&mut self, id: StreamId) -> Result<usize, WriteError> {
        self.sending(id)?.write_room(id)
    }

    /// The stream's offsets from its first unacknowledged byte to its first unsent one, or `None`
    /// once it has ended. The next acknowledgement of its bytes brings `Writable` or `Finished`.
    pub fn watch_delivery(&mut self, id: StreamId) -> Option<std::ops::Range<u64>> {
        self.sending(id).ok()?.watch(id)
    }

    /// How many of the stream's bytes a reset could still cost the peer.
    pub fn unacknowledged(&self, id: StreamId) -> usize {
        self.streams.unacknowledged(id)
    }

    /// Whether some of those are bytes that the peer has room for.
    pub fn awaits_network(&self, id: StreamId) -> bool {
        self.streams.awaits_network(id)
    }

    pub(crate) fn leave_streams(&mut self) {
        if self.closing.is_none() {
            self.streams.leave();
        }
    }

    pub(crate) fn owes_lasting_bytes(&self) -> bool {
        self.streams.owes_lasting_bytes()
    }

    pub fn finish(&mut self, id: StreamId) -> Result<(), WriteError> {
        self.sending(id)?.finish(id)
    }

    /// Abandons the sending half, if there is one. A half is freed once it has been finished or
    /// reset, or has reported `Stopped`.
    pub fn reset(&mut self, id: StreamId, code: u64) {
        self.streams.reset(id, code);
    }

    /// Higher goes first; equals take turns. The default is 0. A fleet that is overloaded treats a
    /// client's stream above 0 as small messages, however many have piled up, so leave bulk data at 0 or below.
    pub fn set_priority(&mut self, id: StreamId, priority: i8) {
        self.streams.set_priority(id, priority);
    }

    /// Client: says how long the stream will be, so that the session knows whether the rest is worth
    /// a move to its standby. It binds the writer to nothing.
    pub fn expect_length(&mut self, id: StreamId, length: u64) {
        self.streams.expect_length(id, length);
    }

    /// `Ok(0)` is the end of the stream (for a non-empty `buffer`), reported once.
    pub fn read(&mut self, id: StreamId, buffer: &mut [u8]) -> Result<usize, ReadError> {
        let bytes = self.peek(id)?;
        let len = bytes.len().min(buffer.len());
        buffer[..len].copy_from_slice(&bytes[..len]);
        self.consume(id, len);
        Ok(len)
    }

    /// The next bytes, without a copy; empty at the end of the stream. Follow with `consume`.
    pub fn peek(&mut self, id: StreamId) -> Result<&[u8], ReadError> {
        let is_over = self.closing.is_some() || self.streams.is_left;
        match self.streams.peek(id) {
            Err(ReadError::Blocked) if is_over => Err(ReadError::Closed),
            other => other,
        }
    }

    /// Called when every byte has been consumed already, it takes the stream's end and frees the
    /// receiving half.
    pub fn consume(&mut self, id: StreamId, len: usize) {
        self.end_question(id);
        self.streams.consume(id, len);
    }

    /// Lets the peer send up to `window` bytes ahead of the reader, even past `stream_window`, as far as the
    /// session's window has room. Returns what that adds, which is nothing on a server that is short of memory or
    /// busy. A [lasting](Self::mark_lasting) stream takes none of that room, and stops at `stream_window`.
    /// The stream keeps it until it ends.
    pub fn widen(&mut self, id: StreamId, window: u32) -> u32 {
        self.streams.widen(id, window)
    }

    /// The active path's round trip with no queue.
    pub fn base_rtt(&self) -> std::time::Duration {
        self.recovery.least_rtt()
    }

    /// Abandons the receiving half. One that is not stopped or read to its end is never freed.
    pub fn stop(&mut self, id: StreamId, code: u64) {
        self.end_question(id);
        self.streams.stop(id, code);
    }

    /// Streams with a half that is not yet done with (a finished half counts until acknowledged).
    pub fn open_streams(&self) -> usize {
        self.streams.len()
    }

    /// Whether the peer has opened a stream that `accept` has not given.
    pub fn has_unaccepted(&self) -> bool {
        self.streams.has_unaccepted()
    }

    /// Looks past the unread bytes. A reset brings `Event::Readable` even while some are unread.
    pub fn inflow(&self, id: StreamId) -> Inflow {
        self.streams.inflow(id)
    }

    /// What a close would lose, for an application that has done with the session. From this call
    /// on, an event follows whenever the answer changes.
    pub fn watch_ends(&mut self) -> Owed {
        match self.closing {
            Some(_) => Owed::Nothing,
            None => self.streams.watch_ends(),
        }
    }

    fn end_question(&mut self, id: StreamId) {
        let is_open = self.idle.reply_gaps.is_some();
        if is_open && self.streams.set_asked(id, false) && !self.streams.has_asked() {
            self.idle.reply_gaps = None;
        }
    }

    fn sending(&mut self, id: StreamId) -> Result<&mut Streams, WriteError> {
        if self.closing.is_some() {
            let stop = self.streams.untold_stop(id);
            Err(stop.map_or(WriteError::Closed, WriteError::Stopped))
        } else {
            Ok(&mut self.streams)
        }
    }
}
