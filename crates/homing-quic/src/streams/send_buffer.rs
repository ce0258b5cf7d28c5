//! Bytes kept from their writing until their acknowledgement.
//!
//! Each byte is in one state at a time: unsent, in flight, waiting to be sent again, or
//! acknowledged. The acknowledgement of a copy may come first, and what then becomes of the
//! original changes nothing.

use std::collections::VecDeque;
use std::ops::Range;

use crate::range_set::RareRanges;
use crate::spare;

#[derive(Debug, Default)]
pub(crate) struct SendBuffer {
    bytes: VecDeque<u8>,
    /// The offset of `bytes[0]`; all before it is acknowledged.
    base: u64,
    /// The offset of the first byte that was never sent.
    sent: u64,
    acked: RareRanges,
    lost: RareRanges,
}

impl SendBuffer {
    pub fn push(&mut self, data: &[u8]) {
        if self.bytes.capacity() == 0 && !data.is_empty() {
            let size = match data.len() {
                ..spare::BULK => spare::Size::Small,
                _ => spare::Size::Window,
            };
            self.bytes = spare::take(size).into();
        }
        let needed = self.bytes.len() + data.len();
        if needed > self.bytes.capacity() {
            // Doubling from an odd size could take nearly twice a full window.
            (self.bytes).reserve_exact(needed.next_power_of_two() - self.bytes.len());
        }
        self.bytes.extend(data);
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    #[cfg(feature = "server")]
    pub fn allocated(&self) -> usize {
        self.bytes.capacity() + self.acked.allocated() + self.lost.allocated()
    }

    #[cfg(feature = "server")]
    pub fn shrink(&mut self) {
        (self.bytes).shrink_to(self.bytes.len().next_power_of_two().max(spare::BULK / 2));
    }

    pub fn end(&self) -> u64 {
        self.base + self.bytes.len() as u64
    }

    pub fn unacknowledged(&self) -> u64 {
        let beyond_gaps: u64 = self.acked.iter().map(|it| it.end - it.start).sum();
        self.bytes.len() as u64 - beyond_gaps
    }

    pub fn unsent(&self) -> u64 {
        self.end() - self.sent
    }

    /// From the first unacknowledged byte to the first unsent one.
    pub fn outstanding(&self) -> Range<u64> {
        self.base..self.sent
    }

    pub fn has_lost(&self) -> bool {
        !self.lost.is_empty()
    }

    /// Where `take` would start.
    pub fn next_offset(&self) -> u64 {
        self.lost.first().map_or(self.sent, |range| range.start)
    }

    /// Marks up to `room` bytes as in flight: lost ones, or else at most `credit` new ones.
    pub fn take(&mut self, room: u64, credit: u64) -> Range<u64> {
        self.lost.take_lowest(room).unwrap_or_else(|| {
            let start = self.sent;
            self.sent += self.unsent().min(room).min(credit);
            start..self.sent
        })
    }

    pub fn copy(&self, offset: u64, out: &mut [u8]) {
        let start = (offset - self.base) as usize;
        let (front, back) = self.bytes.as_slices();
        let head = front.get(start..).unwrap_or_default();
        let (out_head, out_tail) = out.split_at_mut(head.len().min(out.len()));
        out_head.copy_from_slice(&head[..out_head.len()]);
        out_tail.copy_from_slice(&back[start.saturating_sub(front.len())..][..out_tail.len()]);
    }

    pub fn on_lost(&mut self, range: Range<u64>) {
        self.lost.insert(range.start.max(self.base)..range.end);
        let first = self.acked.partition_point(|it| it.end <= range.start);
        for acked in self.acked[first..]
            .iter()
            .take_while(|it| it.start < range.end)
        {
            self.lost.remove(acked.clone());
        }
    }

    pub fn on_acked(&mut self, range: Range<u64>) {
        self.lost.remove(range.clone());
        if range.start > self.base {
            return self.acked.insert(range);
        }
        let base = self.acked.extend_run(range.end.max(self.base));
        self.bytes.drain(..(base - self.base) as usize);
        self.base = base;
        if self.bytes.is_empty() {
            spare::give(std::mem::take(&mut self.bytes).into());
        }
    }

    /// Drops every byte. `end` is then the number of bytes that were ever sent.
    pub fn abandon(&mut self) {
        *self = Self {
            base: self.sent,
            sent: self.sent,
            ..Self::default()
        };
    }
}
