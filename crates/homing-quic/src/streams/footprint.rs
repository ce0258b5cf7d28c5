//! The memory that a server's streams take, and how it is kept from growing or given up.

use std::ops::Range;

use super::receive::ReceiveState;
use super::uploads::Turn;
use super::{Stream, StreamId, Streams};
use crate::Dir;
use crate::heap::spilled;

/// What an application and the listener keep for an upload, apart from its bytes.
const UPLOAD_BYTES: usize = 1536;

/// Bytes of memory, by what frees them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Footprint {
    /// The application does, by reading.
    pub unread: usize,
    /// The peer does, by filling a gap or by acknowledging.
    pub in_transit: usize,
    /// They last as long as their stream or their handshake.
    pub standing: usize,
}

fn is_waited_on(Stream { receive, .. }: &Stream) -> bool {
    receive.reader_waiting && receive.state == ReceiveState::Open && !receive.has_news()
}

impl Streams {
    #[inline]
    pub fn footprint(&self) -> Footprint {
        let mut sum = Footprint {
            standing: spilled(&self.table) + spilled(&self.queue),
            ..Footprint::default()
        };
        for stream in &self.table {
            let received = &stream.receive.buffer;
            if stream.is_lasting {
                sum.standing += received.allocated() + stream.send.buffer.allocated();
                sum.standing += usize::from(stream.outside_kib) << 10;
                continue;
            }
            match received.ordered_end() > received.read_offset() {
                true => sum.unread += received.allocated(),
                false => sum.in_transit += received.allocated(),
            }
            sum.in_transit += stream.send.buffer.allocated();
            sum.standing += usize::from(stream.turn != Turn::NotAnUpload) * UPLOAD_BYTES;
        }
        sum
    }

    pub fn is_tight(&self) -> bool {
        self.is_tight
    }

    /// While memory is tight, send buffers give up their spare capacity. So do narrow streams' receive
    /// buffers, or one packet each would take a bulk buffer for every waiting reader.
    pub fn set_tight(&mut self, is_tight: bool) {
        self.is_tight = is_tight;
        for stream in self.table.iter_mut().filter(|_| is_tight) {
            stream.send.buffer.shrink();
            if self.is_narrow {
                stream.receive.buffer.shrink();
            }
        }
    }

    /// Narrow streams are granted little ahead of their readers, so their buffers shrink as they are read.
    pub fn set_narrow(&mut self, is_narrow: bool) {
        self.is_narrow = is_narrow;
        for Stream { receive, .. } in &mut self.table {
            receive.credit.set_narrow(is_narrow);
            if !is_narrow {
                receive.hold.widen();
            }
            self.control_pending |= receive.announcement().is_some();
        }
    }

    pub fn has(&self, id: StreamId) -> bool {
        self.find(id).is_some()
    }

    pub fn is_upload(&self, id: StreamId) -> bool {
        (self.find(id)).is_some_and(|index| self.table[index].turn != Turn::NotAnUpload)
    }

    /// Whether these bytes fill a gap, or are the next for a reader that has read all before them.
    pub fn awaits(&self, id: StreamId, bytes: Range<u64>) -> bool {
        let Some(receive) = self.find(id).map(|index| &self.table[index].receive) else {
            return bytes.start == 0;
        };
        !receive.is_arriving()
            || bytes.end <= receive.credit.used()
            || (bytes.start <= receive.buffer.ordered_end() && receive.buffer.readable().is_empty())
    }

    /// Whether these bytes take no room, or are the next for a reader that is waiting for them.
    pub fn is_asked_for(&self, id: StreamId, bytes: Range<u64>) -> bool {
        self.find(id).is_some_and(|index| {
            let receive = &self.table[index].receive;
            let next = receive.buffer.ordered_end();
            receive.state != ReceiveState::Open
                || bytes.end <= receive.buffer.placed_end()
                || (bytes.start <= next && is_waited_on(&self.table[index]))
        })
    }

    /// Whether this stream is new or has unread bytes, while the reader of a two-way one is waiting.
    pub fn holds_up_a_reader(&self, id: StreamId) -> bool {
        let is_unread = |index: usize| !self.table[index].receive.buffer.readable().is_empty();
        self.find(id).is_none_or(is_unread)
            && (self.table.iter()).any(|it| it.id.dir() == Dir::Bidi && is_waited_on(it))
    }

    /// For a closed session: drops what lies beyond gaps, which nothing will fill.
    pub fn discard_unordered(&mut self) {
        for Stream { receive, .. } in &mut self.table {
            receive.buffer.drop_unordered();
        }
    }

    /// For a closed session that no application can reach.
    pub fn discard_all(&mut self) {
        (self.table, self.queue, self.events) = Default::default();
    }
}
