//! The short datagrams that wait, by destination, to be packed into [bundles](crate::bundle).

use std::net::SocketAddr;
use std::ops::Range;

use super::{Envelope, SendBatch, bucket, resident};
use crate::bundle::{FULL_LEN, HEAD_LEN, MARK, PREFIX_LEN, can_hold};
use crate::{Framing, Sender};

/// This bounds the search for a phone in a pile.
const MAX_PILE: usize = 48;

#[derive(Default)]
pub(super) struct Piles {
    piles: Vec<Pile>,
    loose: Vec<Loose>,
    /// The most that packing them can take.
    packed_len: usize,
}

#[derive(Clone, Copy)]
struct Pile {
    to: SocketAddr,
    first: usize,
    last: usize,
    count: usize,
}

#[derive(Clone)]
struct Loose {
    bytes: Range<usize>,
    phone: Sender,
    next: usize,
}

impl Piles {
    pub fn with_room(datagrams: usize, runs: usize) -> Self {
        let to = SocketAddr::from(([0; 4], 0));
        let (bytes, phone, next) = (0..1, to.into(), 0);
        Self {
            piles: resident(Pile::new(to, 0), runs),
            loose: resident(Loose { bytes, phone, next }, datagrams),
            packed_len: 0,
        }
    }

    /// The most bytes, datagrams and runs that they will add to the batch.
    pub fn needs(&self) -> (usize, usize, usize) {
        (self.packed_len, self.loose.len(), self.piles.len())
    }

    fn has_phone(&self, pile: Pile, phone: Sender) -> bool {
        let members = std::iter::successors(Some(pile.first), |&it| Some(self.loose[it].next));
        (members.take(pile.count)).any(|it| self.loose[it].phone == phone)
    }
}

impl Pile {
    fn new(to: SocketAddr, first: usize) -> Self {
        Self {
            to,
            first,
            last: first,
            count: 1,
        }
    }
}

impl SendBatch {
    /// Like [`commit`](Self::commit), for a phone's datagram in the tunnel, to a node that takes
    /// bundles. Only the datagrams of one phone keep their order.
    #[inline]
    pub fn commit_bundled(&mut self, to: SocketAddr, len: usize) {
        let bytes = self.used..self.used + len;
        let phone = Framing::Tunnel.sender(to, &self.bytes[bytes.clone()]);
        self.used += len;
        let place = self.open[bucket(to)].pile as usize;
        if let Some(&pile) = self.piles.piles.get(place)
            && bucket(pile.to) == bucket(to)
            && (pile.to != to
                || pile.count == MAX_PILE
                || !can_hold(len) && self.piles.has_phone(pile, phone))
        {
            self.pack(place);
        }
        if !can_hold(len) {
            return self.queue(Envelope::to(to), bytes, 1);
        }
        let Piles { piles, loose, .. } = &mut self.piles;
        let next = loose.len();
        loose.push(Loose { bytes, phone, next });
        match piles.get_mut(place) {
            Some(pile) if pile.to == to && pile.count > 0 => {
                loose[pile.last].next = next;
                (pile.last, pile.count) = (next, pile.count + 1);
            }
            _ => {
                piles.push(Pile::new(to, next));
                self.open(to).pile = piles.len() as u32 - 1;
            }
        }
        // Padding is shorter than the datagram that did not fit in its place.
        self.piles.packed_len += 2 * (HEAD_LEN + PREFIX_LEN + len);
    }

    pub(super) fn pack_all(&mut self) {
        (0..self.piles.piles.len()).for_each(|place| self.pack(place));
        self.piles.piles.clear();
        self.piles.loose.clear();
        self.piles.packed_len = 0;
    }

    fn pack(&mut self, place: usize) {
        let pile = &mut self.piles.piles[place];
        let (envelope, mut at) = (Envelope::to(pile.to), pile.first);
        let mut left = std::mem::take(&mut pile.count);
        while left > 1 {
            let kind = self.bytes[self.piles.loose[at].bytes.start + 1];
            self.space(FULL_LEN)[..HEAD_LEN].copy_from_slice(&[MARK, kind]);
            let (start, full, before) = (self.used, self.used + FULL_LEN, left);
            self.used += HEAD_LEN;
            while left > 0 {
                let Loose { bytes, next, .. } = self.piles.loose[at].clone();
                let (prefix, end) = (self.used, self.used + PREFIX_LEN + bytes.len());
                if end > full {
                    self.bytes[prefix..full].fill(0);
                    self.used = full;
                    break;
                }
                let len = (bytes.len() as u16).to_be_bytes();
                self.bytes[prefix..][..PREFIX_LEN].copy_from_slice(&len);
                self.bytes.copy_within(bytes, prefix + PREFIX_LEN);
                (self.used, at, left) = (end, next, left - 1);
            }
            self.queue(envelope, start..self.used, before - left);
        }
        if left == 1 {
            self.queue(envelope, self.piles.loose[at].bytes.clone(), 1);
        }
    }
}
