//! Packets whose IDs no key opened, kept for a moment in case it is this balancer that is behind.
//!
//! One that wakes from a pause, or starts with an old disk, may read phones' packets before the
//! first datagram that tells it the epoch.

use std::collections::VecDeque;
use std::time::Duration;

use homing_quic::Time;
use homing_route::tunnel::Header;

/// By then the phone has sent again.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// Newer packets push out none, so this is also the most that a flood has copied each second.
const MAX_BYTES: usize = 128 << 10;

pub(super) struct Packet {
    pub header: Header,
    pub relayed: bool,
    /// Room for a tunnel header, and the datagram.
    pub buffer: Vec<u8>,
    came: Time,
}

#[derive(Default)]
pub(super) struct Held {
    packets: VecDeque<Packet>,
    bytes: usize,
}

impl Packet {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.buffer.len()
    }
}

impl Held {
    /// False if there is no room.
    #[inline]
    pub fn keep(&mut self, now: Time, header: Header, relayed: bool, buffer: &[u8]) -> bool {
        self.expire(now);
        let has_room = self.bytes + size_of::<Packet>() + buffer.len() <= MAX_BYTES;
        if has_room {
            let packet = Packet {
                header,
                relayed,
                buffer: buffer.to_vec(),
                came: now,
            };
            self.bytes += self.packets.push_back_mut(packet).bytes();
        }
        has_room
    }

    /// Takes out the packets that `pick` chooses, oldest first.
    pub fn take(&mut self, now: Time, pick: impl Fn(&Packet) -> bool) -> VecDeque<Packet> {
        self.expire(now);
        let taken;
        (taken, self.packets) = self.packets.drain(..).partition(pick);
        self.bytes = self.packets.iter().map(Packet::bytes).sum();
        taken
    }

    #[inline]
    fn expire(&mut self, now: Time) {
        while let Some(old) = self.packets.pop_front_if(|it| now - it.came > LONGEST_WAIT) {
            self.bytes -= old.bytes();
        }
    }
}
