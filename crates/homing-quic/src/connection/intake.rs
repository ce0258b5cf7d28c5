//! Which streams' bytes a session takes while its worker is short of memory.
//!
//! Acknowledged bytes are never dropped, so a worker that can hold no more stops acknowledging.
//! To the peer that is loss, and it sends them again.

use super::receive::Envelope;
use super::{Account, Connection};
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
    /// As below, but a stream may begin, so that its gateway can refuse it.
    AskedOrNew,
    /// Only the next bytes for a reader that has asked for them, with no others in their packet.
    Asked,
}

impl Connection {
    /// Whether a packet has streams' bytes, and is not wanted now.
    #[cold]
    pub(super) fn refuses(&self, payload: &[u8]) -> bool {
        let mut refuses = false;
        for frame in Frames::new(payload).flatten() {
            if let Frame::Stream {
                id, offset, data, ..
            } = frame
            {
                let bytes = offset..offset + data.len() as u64;
                let is_wanted = match self.holdings.intake {
                    Intake::AskedOrNew if !self.streams.has(id) => continue,
                    Intake::AskedOrNew | Intake::Asked => {
                        if self.streams.is_asked_for(id, bytes) {
                            continue;
                        }
                        return true;
                    }
                    Intake::AwaitedUploads if !self.streams.is_upload(id) => true,
                    _ => self.streams.awaits(id, bytes),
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
        // The peer repeats what is refused, so its other streams hardly get a turn.
        let may_starve =
            self.holdings.intake == Intake::Asked && matches!(self.account(), Account::Gateway(_));
        for frame in Frames::new(payload).flatten() {
            arrival.note(&frame);
            if may_starve && let Frame::Stream { id, .. } = frame {
                self.holdings.starves_a_reader |= self.streams.holds_up_a_reader(id);
            }
        }
        self.idle.on_received(envelope.now);
        self.on_arrival(envelope.now, &arrival);
    }
}
