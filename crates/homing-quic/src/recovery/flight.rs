//! A queue of sent packets. A lone one lies in the session, and is loaded with it.

use std::ops::{Deref, DerefMut, Range};

use smallvec::SmallVec;

use super::SentPacket;

#[derive(Debug, Default)]
pub(crate) struct Flight {
    packets: SmallVec<[SentPacket; 1]>,
    /// The packets before this have been taken.
    head: usize,
}

impl Flight {
    pub fn push_back(&mut self, packet: SentPacket) {
        if self.packets.len() == self.packets.capacity() && self.head >= self.len() {
            self.packets.drain(..std::mem::take(&mut self.head));
        }
        self.packets.push(packet);
    }

    pub fn pop_front(&mut self) -> Option<SentPacket> {
        let packet = std::mem::take(self.first_mut()?);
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
            self[..places.end].rotate_right(places.len());
        }
        places.filter_map(|_| self.pop_front()).for_each(&mut take);
    }
}

impl IntoIterator for Flight {
    type Item = SentPacket;
    type IntoIter = std::iter::Skip<smallvec::IntoIter<[SentPacket; 1]>>;

    fn into_iter(self) -> Self::IntoIter {
        self.packets.into_iter().skip(self.head)
    }
}

impl Deref for Flight {
    type Target = [SentPacket];

    fn deref(&self) -> &Self::Target {
        &self.packets[self.head..]
    }
}

impl DerefMut for Flight {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.packets[self.head..]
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
