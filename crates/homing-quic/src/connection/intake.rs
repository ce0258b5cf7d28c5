//! Which streams' bytes a session takes while its worker is short of memory.
//!
//! Acknowledged bytes are never dropped, so a worker that can hold no more stops acknowledging.
//! To the peer that is loss, and it sends them again.

use super::Connection;
use super::receive::Envelope;
use crate::frame::{Frame, Frames};
use crate::paths::Arrival;

/// From the most generous to the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Intake {
    #[default]
    All,
    /// An upload gets only what fills its gaps, or what its reader is waiting for.
    AwaitedUploads,
    /// So does every stream.
    Awaited,
    Nothing,
}

impl Connection {
    /// Whether a packet has streams' bytes, and none that are wanted now.
    #[cold]
    pub(super) fn refuses(&self, payload: &[u8]) -> bool {
        let mut refuses = false;
        for frame in Frames::new(payload).flatten() {
            if let Frame::Stream {
                id, offset, data, ..
            } = frame
            {
                let is_wanted = match self.holdings.intake {
                    Intake::Nothing => false,
                    Intake::AwaitedUploads if !self.streams.is_upload(id) => true,
                    _ => self.streams.awaits(id, offset..offset + data.len() as u64),
                };
                if is_wanted {
                    return false;
                }
                refuses = true;
            }
        }
        refuses
    }

    /// The packet still counts for its path, so that challenges are answered and the session does
    /// not look dead.
    #[cold]
    pub(super) fn pass_over(&mut self, envelope: Envelope, mut arrival: Arrival, payload: &[u8]) {
        (Frames::new(payload).flatten()).for_each(|frame| arrival.note(&frame));
        self.idle.on_received(envelope.now);
        self.on_arrival(envelope.now, &arrival);
    }
}
