//! Spare copies of the packets that a transfer's end waits for.
//!
//! A loss in the middle of a photo is repaired while the rest is sent. The loss of a repair, of the
//! last packet or of the receipt costs a round trip or more. So on a lossy path those go twice, once
//! there is nothing else to send. The copies obey the window and the pacer.

use super::{SentFrame, SentFrames, SentLog, SentPacket};

/// Copies add at most one packet to this many.
const PACKETS_FOR_A_COPY: u8 = 10;
const MAX_DUE: usize = (u8::MAX / PACKETS_FOR_A_COPY) as usize;

#[derive(Debug, Default)]
pub(super) struct Spares {
    /// The numbers of the newest packets that are worth a copy, oldest first.
    due: Vec<u64>,
    /// The number of the newest packet with stream data.
    last: Option<u64>,
    /// Stream bytes that were lost. A stream sends those first, so the next bytes are repairs.
    to_repair: u32,
    /// The next packet with stream data is a copy.
    copying: bool,
    /// Packets sent that have not yet paid for a copy.
    earned: u8,
    /// The other direction loses packets, which is all that the sender of a receipt can know.
    pub is_peer_lossy: bool,
}

impl Spares {
    pub fn on_lost(&mut self, packet: &SentPacket) {
        self.to_repair = self.to_repair.saturating_add(stream_bytes(packet));
    }

    pub fn on_sent(&mut self, packet: &SentPacket, is_lossy: bool) {
        let bytes = stream_bytes(packet);
        if bytes == 0 || std::mem::take(&mut self.copying) {
            return;
        }
        self.last = Some(packet.number);
        let is_end = |frame: &SentFrame| matches!(frame, SentFrame::Stream { fin: true, .. });
        let is_end = packet.frames.iter().any(is_end);
        if is_end && self.is_peer_lossy {
            // The upload has paid for the copy of its receipt.
            self.earned = self.earned.max(PACKETS_FOR_A_COPY);
        }
        if (is_lossy && self.to_repair > 0) || (is_end && (is_lossy || self.is_peer_lossy)) {
            if self.due.len() == MAX_DUE {
                self.due.remove(0);
            }
            self.due.push(packet.number);
        }
        self.to_repair = self.to_repair.saturating_sub(bytes);
        self.earned = self.earned.saturating_add(1);
    }

    /// Takes the frames of the oldest packet that is due a copy. The packet stays in flight.
    /// A path that `is_cold` has a probe timeout of three round trips, so its last packet is due one too.
    pub fn take(&mut self, log: &mut SentLog, is_cold: bool) -> Option<SentFrames> {
        self.due.extend(self.last.take().filter(|_| is_cold));
        (self.to_repair, self.copying) = (0, false);
        while !self.due.is_empty() && self.earned >= PACKETS_FOR_A_COPY {
            let number = self.due.remove(0);
            if let Ok(index) = log.packets.binary_search_by_key(&number, |it| it.number) {
                self.earned -= PACKETS_FOR_A_COPY;
                self.copying = true;
                return Some(log.packets.take_frames(index));
            }
        }
        self.due = Vec::new();
        None
    }
}

fn stream_bytes(packet: &SentPacket) -> u32 {
    let len = |frame: &SentFrame| match *frame {
        SentFrame::Stream { len, .. } => u32::from(len),
        _ => 0,
    };
    packet.frames.iter().map(len).sum()
}
