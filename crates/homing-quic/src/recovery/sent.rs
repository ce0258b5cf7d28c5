//! The packets of one space that await acknowledgement.

use smallvec::SmallVec;

use super::flight::Flight;
use super::strays::Strays;
use super::suspects::Suspects;
use crate::frame::Ack;
use crate::{Dir, ErrorCode, StreamId, Time, TransportError};

/// What became of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Acked,
    /// Lost, or given up on: send it again.
    Lost,
}

/// The state of a frame that must arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Delivery {
    Unsent,
    InFlight,
    Acked,
}

impl From<Fate> for Delivery {
    fn from(fate: Fate) -> Self {
        match fate {
            Fate::Acked => Self::Acked,
            Fate::Lost => Self::Unsent,
        }
    }
}

/// Enough of a frame to send it again. Each meets one `Fate`, though lost stream bytes may yet be acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SentFrame {
    Stream {
        id: StreamId,
        offset: u64,
        len: u16,
        fin: bool,
    },
    Crypto {
        offset: u64,
        len: u16,
    },
    ResetStream(StreamId),
    StopSending(StreamId),
    MaxData,
    MaxStreamData(StreamId),
    /// The MAX_STREAM_DATA that ends a stream's last hold.
    Release(StreamId),
    MaxStreams(Dir),
    StreamsBlocked(Dir),
    StreamDataBlocked(StreamId),
    NewId(u64),
    RetireId(u64),
    HandshakeDone,
    Drain,
    DrainNotice,
}

pub(crate) type SentFrames = SmallVec<[SentFrame; 1]>;

#[derive(Debug, Default)]
pub(crate) struct SentPacket {
    pub number: u64,
    pub time: Time,
    pub size: u16,
    pub frames: SentFrames,
}

#[derive(Debug, Default)]
pub(crate) struct SentLog {
    /// Ack-eliciting packets on the active path, by number.
    pub packets: Flight,
    pub strays: Strays,
    pub next_number: u64,
    pub largest_acked: Option<u64>,
    /// One more than the largest acknowledged number that went by the active path. A probe on a
    /// faster path says nothing about losses on this one.
    pub loss_horizon: u64,
    /// The newest packet on the active path, of any kind, so that its ACK can time the path.
    pub newest: Option<(u64, Time)>,
    pub last_eliciting: Time,
    pub loss_time: Option<Time>,
    /// Ack-eliciting packets owed to a probe timeout.
    pub probes_owed: u8,
    pub(super) suspects: Suspects,
    /// A number that was left out, to catch a peer that acknowledges blindly (RFC 9000 §21.4).
    skipped: Option<u64>,
}

impl SentLog {
    pub fn skip_number(&mut self) {
        self.skipped = Some(self.next_number);
        self.next_number += 1;
    }

    /// Removes the packets that `ack` covers, and passes each to `on_acked`.
    pub fn acknowledge(
        &mut self,
        ack: &Ack<'_>,
        mut on_acked: impl FnMut(SentPacket),
    ) -> Result<(), TransportError> {
        let never_sent = || ErrorCode::PROTOCOL_VIOLATION.because("ACK of an unsent packet");
        if ack.largest >= self.next_number {
            return Err(never_sent());
        }
        self.largest_acked = self.largest_acked.max(Some(ack.largest));
        for range in ack.ranges() {
            if self.skipped.is_some_and(|skipped| range.contains(&skipped)) {
                return Err(never_sent());
            }
            let start = self
                .packets
                .partition_point(|packet| packet.number < *range.start());
            let end = self
                .packets
                .partition_point(|packet| packet.number <= *range.end());
            self.packets.remove(start..end, |packet| {
                self.loss_horizon = self.loss_horizon.max(packet.number + 1);
                on_acked(packet);
            });
        }
        Ok(())
    }

    /// Removes the packets that are lost (RFC 9002 §6.1): those that `overtakers` later ones have
    /// passed, or one has and `delay` is over. `on_lost` says whether each began a new episode.
    pub fn detect_losses(
        &mut self,
        now: Time,
        (overtakers, delay): (u64, u64),
        mut on_lost: impl FnMut(SentPacket) -> bool,
    ) {
        let horizon = self.loss_horizon;
        while let Some(packet) = self.packets.pop_front_if(|packet| {
            packet.number.saturating_add(overtakers) < horizon
                || (packet.number < horizon && packet.time.after(delay) <= now)
        }) {
            let (number, sent) = (packet.number, packet.time);
            self.strays.on_doubled(now, number, packet.frames.clone());
            self.suspects.push(number, sent, on_lost(packet));
        }
        let overtaken = self
            .packets
            .first()
            .filter(|packet| packet.number < horizon);
        self.loss_time = overtaken.map(|packet| packet.time.after(delay));
        if self.packets.is_empty() {
            self.probes_owed = 0;
        }
    }

    /// Takes the frames of the oldest `count` packets that still have some, to send them again.
    pub fn take_oldest_frames(&mut self, count: usize) -> impl Iterator<Item = SentFrame> {
        let each = (0..self.packets.len()).map(|place| self.packets.take_frames(place));
        each.filter(|frames| !frames.is_empty())
            .take(count)
            .flatten()
    }

    /// Forgets everything in flight, and gives its frames.
    pub fn take_all_frames(&mut self) -> impl Iterator<Item = SentFrame> + use<> {
        self.strays = Strays::default();
        (self.take_flight().into_iter()).flat_map(|packet| packet.frames)
    }

    pub fn take_flight(&mut self) -> Flight {
        (self.loss_time, self.newest, self.probes_owed) = (None, None, 0);
        self.suspects = Suspects::default();
        std::mem::take(&mut self.packets)
    }
}
