//! Streams that can wait for their turn when the server is short of something.
//!
//! The server raises an upload's limit only when its listener grants a turn, which holds back any
//! client. Homing's client does more: while the server says that it is busy, an upload sends only
//! its opening until MAX_STREAM_DATA comes. The opening is its request for a turn.

use super::{StreamId, Streams};

/// What an upload may send before its first turn when the server is busy. It fits in one packet.
pub(super) const OPENING: u64 = 1000;

/// What an upload may send before its first turn otherwise, between Homing's ends. Most photos
/// then leave without waiting for credit, however long the path.
pub(crate) const HEAD_START: u32 = 512 << 10;

/// Where a stream stands in taking turns. A client's upload needs only its first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    NotAnUpload,
    Wanted,
    /// The listener has it in its queue.
    #[cfg(feature = "server")]
    Queued,
    Granted,
}

impl Streams {
    pub fn mark_upload(&mut self, id: StreamId) {
        let Some(index) = self.find(id) else { return };
        // The session's window has room for one head start beside the other streams' windows.
        let is_alone = self.table.iter().all(|it| it.turn != Turn::Wanted);
        let stream = &mut self.table[index];
        if stream.turn != Turn::NotAnUpload {
            return;
        }
        stream.turn = Turn::Wanted;
        if self.is_server {
            stream.receive.credit.freeze();
            self.turns_wanted = true;
        } else {
            stream.send.held = self.is_busy;
            if is_alone {
                stream.send.limit = stream.send.limit.max(self.head_start.into());
            }
        }
        self.review(index);
    }

    /// While the server is busy, it lends no stream a wider window, and a client's uploads wait.
    #[inline]
    pub fn set_busy(&mut self, is_busy: bool) {
        if std::mem::replace(&mut self.is_busy, is_busy) == is_busy || self.is_server {
            return;
        }
        for index in (0..self.table.len()).rev() {
            let stream = &mut self.table[index];
            stream.send.held = is_busy && stream.turn == Turn::Wanted;
            self.review(index);
        }
    }
}

#[cfg(feature = "server")]
impl Streams {
    /// An upload that wants a turn and is not yet in the listener's queue.
    #[inline]
    pub fn poll_turn_wanted(&mut self) -> Option<StreamId> {
        if !self.turns_wanted {
            return None;
        }
        let wanting = self.table.iter_mut().find(|it| it.turn == Turn::Wanted);
        self.turns_wanted = wanting.is_some();
        wanting.map(|stream| {
            stream.turn = Turn::Queued;
            stream.id
        })
    }

    /// Whether more of the stream is to come.
    pub fn is_arriving(&self, id: StreamId) -> bool {
        (self.find(id)).is_some_and(|index| self.table[index].receive.is_arriving())
    }

    /// Lets an upload send up to `most` bytes ahead of its reader.
    pub fn grant_turn(&mut self, id: StreamId, most: u32) {
        let Some(index) = self.find(id) else { return };
        let stream = &mut self.table[index];
        stream.turn = Turn::Granted;
        self.windows.resize(&mut stream.receive.credit, most);
        stream.receive.credit.raise();
        self.review(index);
    }
}
