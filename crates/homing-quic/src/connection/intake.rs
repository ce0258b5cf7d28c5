//! Which streams' bytes a session takes while its worker is short of memory.
//!
//! Acknowledged bytes are never dropped, so a worker that can hold no more stops acknowledging.
//! To the peer that is loss, and it sends them again.

use std::time::Duration;

use super::receive::Envelope;
use super::{Account, Connection};
use crate::Time;
use crate::frame::{Frame, Frames};
use crate::paths::Arrival;

/// The least time between two prompts, which bounds how fast refused packets come again.
const PROMPT_INTERVAL: Duration = Duration::from_millis(20);

/// From the most generous to the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Intake {
    #[default]
    All,
    /// An upload gets only what fills its gaps, or what its reader is waiting for.
    AwaitedUploads,
    /// So does every stream.
    Awaited,
    /// As below, but the few streams that are read most take a narrow window in any order. A reader
    /// runs only between bursts, so it asks for just the first packet of each.
    AskedNewOrBusy,
    /// As below, but a stream may begin, so that its gateway can refuse it, and a refusal holds the streams.
    AskedOrNew,
    /// Only the next bytes for a reader that has asked for them, with no others in their packet.
    Asked,
}

impl Connection {
    /// Whether a packet has streams' bytes, and is not wanted now.
    #[cold]
    pub(super) fn refuses(&mut self, payload: &[u8]) -> bool {
        let mut refuses = false;
        for frame in Frames::new(payload).flatten() {
            if let Frame::Stream {
                id, offset, data, ..
            } = frame
            {
                let bytes = offset..offset + data.len() as u64;
                let is_wanted = match self.holdings.intake {
                    Intake::AskedNewOrBusy | Intake::AskedOrNew => {
                        if !self.streams.has(id)
                            || self.streams.has_room_for(id, bytes.end)
                            || self.streams.is_asked_for(id, bytes)
                        {
                            continue;
                        }
                        self.streams.hold_for(id);
                        return true;
                    }
                    Intake::Asked if self.streams.is_asked_for(id, bytes.clone()) => continue,
                    Intake::Asked => return true,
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

    /// A peer that hears nothing backs off for ever longer, and may probe with bytes that are never
    /// wanted. So a gateway's client is pinged. Its answer has no room for streams' bytes once its
    /// window is full, and the acknowledgement of that answer shows it what to send again.
    #[cold]
    pub(super) fn prompt(&mut self, now: Time) {
        let is_gateway = matches!(self.account(), Account::Gateway(_));
        if is_gateway && now >= self.holdings.prompted + PROMPT_INTERVAL {
            (self.holdings.prompted, self.ping_owed) = (now, true);
            self.holdings.awaits_answer = true;
        }
    }

    /// Whether the packet just taken is to be acknowledged, whatever it holds.
    #[inline]
    pub(super) fn takes_answer(&mut self) -> bool {
        !self.ping_owed && std::mem::take(&mut self.holdings.awaits_answer)
    }

    /// The number of a short-header packet that is authentic and new, and whether it asks for work.
    /// One that only answers this end, or closes, finishes work. The packet is not taken.
    pub(crate) fn look_into(&mut self, now: Time, datagram: &[u8]) -> Option<(u64, bool)> {
        let mut buffer = [0; crate::MAX_DATAGRAM];
        let packet = buffer.get_mut(..datagram.len())?;
        packet.copy_from_slice(datagram);
        self.unmask_short(&mut [&mut *packet]);
        let expected = self.data.received.expected();
        let opened = self.open_short(now, packet, expected)?;
        let asks = |it: Frame<'_>| it.is_ack_eliciting() && !matches!(it, Frame::PathResponse(_));
        let asks = (Frames::new(&packet[opened.payload.clone()]).flatten()).any(asks);
        (opened.number >= expected).then_some((opened.number, asks))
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
