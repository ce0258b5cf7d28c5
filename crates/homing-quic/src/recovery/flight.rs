//! A queue of sent packets. A lone one lies in the session, and is loaded with it.

use std::ops::{Deref, Range};

use smallvec::SmallVec;

use super::{SentFrames, SentPacket};
use crate::heap::spilled;

#[derive(Debug, Default)]
pub(crate) struct Flight {
    packets: SmallVec<[SentPacket; 1]>,
    /// The packets before this have been taken.
    head: u32,
    /// What the packets' lists of frames have allocated.
    frame_bytes: u32,
}

impl Flight {
    pub fn push_back(&mut self, packet: SentPacket) {
        if self.packets.len() == self.packets.capacity() && self.head as usize >= self.len() {
            self.packets
                .drain(..std::mem::take(&mut self.head) as usize);
        }
        self.frame_bytes += spilled(&packet.frames) as u32;
        self.packets.push(packet);
    }

    pub fn pop_front(&mut self) -> Option<SentPacket> {
        let packet = std::mem::take(self.packets.get_mut(self.head as usize)?);
        self.frame_bytes -= spilled(&packet.frames) as u32;
        self.head += 1;
        if self.is_empty() {
            *self = Self::default();
        }
        Some(packet)
    }

    pub fn pop_front_if(&mut self, test: impl FnOnce(&SentPacket) -> bool) -> Option<SentPacket> {
        test(self.first()?).then(|| self.pop_front())?
    }

    /// Passes the packets at `places` to `take`, in order.
    pub fn remove(&mut self, places: Range<usize>, mut take: impl FnMut(SentPacket)) {
        if places.start > 0 {
            self.packets[self.head as usize..][..places.end].rotate_right(places.len());
        }
        places.filter_map(|_| self.pop_front()).for_each(&mut take);
    }

    /// The packet stays in flight, with nothing to send again.
    pub fn take_frames(&mut self, place: usize) -> SentFrames {
        let frames = std::mem::take(&mut self.packets[self.head as usize + place].frames);
        self.frame_bytes -= spilled(&frames) as u32;
        frames
    }

    #[cfg(feature = "server")]
    pub fn allocated(&self) -> usize {
        spilled(&self.packets) + self.frame_bytes as usize
    }
}

impl IntoIterator for Flight {
    type Item = SentPacket;
    type IntoIter = std::iter::Skip<smallvec::IntoIter<[SentPacket; 1]>>;

    fn into_iter(self) -> Self::IntoIter {
        self.packets.into_iter().skip(self.head as usize)
    }
}

impl Deref for Flight {
    type Target = [SentPacket];

    fn deref(&self) -> &Self::Target {
        &self.packets[self.head as usize..]
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn agrees_with_a_plain_list_in_bounded_memory() {
        let (mut flight, mut model) = (Flight::default(), Vec::new());
        let (mut rng, mut most) = (StdRng::seed_from_u64(0), 0);
        for number in 0..20_000 {
            let packet = SentPacket::default();
            flight.push_back(SentPacket { number, ..packet });
            model.push(number);
            most = most.max(model.len());
            if rng.random_bool(0.2) {
                let start = rng.random_range(0..model.len()).saturating_sub(2);
                let places = start..rng.random_range(start..=model.len());
                let mut taken = Vec::new();
                flight.remove(places.clone(), |packet| taken.push(packet.number));
                assert!(model.drain(places).eq(taken));
            }
            assert!(flight.iter().map(|packet| &packet.number).eq(&model));
            assert!(flight.packets.capacity() <= 4 * most);
            assert!(!(model.is_empty() && flight.packets.spilled()));
        }
        assert!(flight.into_iter().map(|packet| packet.number).eq(model));
    }
}
