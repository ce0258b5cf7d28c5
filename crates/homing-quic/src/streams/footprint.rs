//! The memory that a server's streams take, and how a closed session gives it up.

use super::uploads::Turn;
use super::{Stream, Streams};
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

impl Streams {
    #[inline]
    pub fn footprint(&self) -> Footprint {
        let mut sum = Footprint {
            standing: spilled(&self.table) + spilled(&self.queue),
            ..Footprint::default()
        };
        for stream in &self.table {
            let received = &stream.receive.buffer;
            match received.ordered_end() > received.read_offset() {
                true => sum.unread += received.allocated(),
                false => sum.in_transit += received.allocated(),
            }
            sum.in_transit += stream.send.buffer.allocated();
            sum.standing += usize::from(stream.turn != Turn::NotAnUpload) * UPLOAD_BYTES;
        }
        sum
    }

    /// For a closed session: drops what lies beyond gaps, which nothing will fill.
    pub fn discard_unordered(&mut self) {
        for Stream { receive, .. } in &mut self.table {
            receive.buffer.drop_unordered();
        }
    }

    /// For a closed session: drops what was received and not read.
    pub fn discard_received(&mut self) {
        for Stream { receive, .. } in &mut self.table {
            receive.discard();
        }
    }

    /// For a closed session that no application can reach.
    pub fn discard_all(&mut self) {
        (self.table, self.queue, self.events) = Default::default();
    }
}
