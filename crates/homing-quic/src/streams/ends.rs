//! How far the ends of streams have got, in either direction.

use super::lasting::{SHED_CODE, Talk};
use super::receive::ReceiveState;
use super::send::SendState;
use super::{Stream, StreamId, Streams};

/// The most that the peer has yet to acknowledge of the ways in which streams were ended here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owed {
    Nothing,
    /// A reset or a stop.
    Code,
    /// A finished stream.
    Bytes,
}

/// How much of what the peer sends on a stream has arrived, whether or not it has been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Inflow {
    /// More may come.
    Open,
    /// Every byte and the end have come, or the reader has done with the stream.
    Over,
    /// The peer has reset it, with this code.
    Reset(u64),
}

impl Stream {
    pub(super) fn owed(&self) -> Owed {
        match (self.send.state, self.receive.state) {
            (SendState::Finishing(_), _) => Owed::Bytes,
            (SendState::Resetting(_), _) | (_, ReceiveState::Stopped { .. }) => Owed::Code,
            _ => Owed::Nothing,
        }
    }
}

impl Streams {
    pub fn watch_ends(&mut self) -> Owed {
        self.ends_watched = true;
        let each = self.table.iter().map(Stream::owed);
        each.max().unwrap_or(Owed::Nothing)
    }

    pub fn inflow(&self, id: StreamId) -> Inflow {
        let Some(Stream { receive, talk, .. }) = self.find(id).map(|it| &self.table[it]) else {
            return Inflow::Over;
        };
        match receive.state {
            _ if *talk == Talk::Shed => Inflow::Reset(SHED_CODE),
            ReceiveState::Reset => Inflow::Reset(receive.code),
            ReceiveState::Open if !receive.is_whole() => Inflow::Open,
            _ => Inflow::Over,
        }
    }

    pub fn has_unaccepted(&self) -> bool {
        (self.theirs.iter()).any(|theirs| theirs.accepted < theirs.credit.used())
    }

    /// The code of a stop that the stream's writer has not been told of.
    pub fn untold_stop(&self, id: StreamId) -> Option<u64> {
        let send = &self.table[self.find(id)?].send;
        send.stopped.then_some(send.reset_code)
    }
}
