//! Puts a stream's bytes back in order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::range_set::RareRanges;
use crate::{ErrorCode, TransportError, spare};

/// More gaps than loss could cause within a window.
const MAX_GAPS: usize = 2048;

/// A frame this large is likely to be followed by more before the application reads.
const BULK_FRAME: usize = 1100;

/// How much gap a byte that arrives pays for, so that a peer cannot have a window zeroed for nothing.
const ZEROS_PER_BYTE: u64 = 16;

/// What a frame counts for beyond its data. It keeps the frames set aside smaller than their gap.
const FRAME_BYTES: u64 = 8;

/// What a frame that is set aside takes beyond its data: its entry, and the allocator's share.
const ASIDE_OVERHEAD: usize = 80;

/// A full buffer grows only if less than this part of it has been read.
const READ_PART: usize = 8;

/// Callers bound how far ahead of the reader data may lie.
#[derive(Debug, Default)]
pub(crate) struct ReceiveBuffer {
    /// With zeros in the gaps.
    bytes: Vec<u8>,
    /// The offset of `bytes[0]`.
    base: u64,
    read: u64,
    /// The end of the bytes that arrived in order.
    ordered: u64,
    later: RareRanges,
    aside: Option<Box<Aside>>,
}

/// Frames that lie beyond a gap which is not yet paid for.
#[derive(Debug, Default)]
struct Aside {
    frames: BinaryHeap<Reverse<(u64, Box<[u8]>)>>,
    paid: u64,
    /// No less than the memory that the frames take.
    allocated: usize,
}

impl ReceiveBuffer {
    #[inline]
    pub fn insert(&mut self, offset: u64, data: &[u8]) -> Result<(), TransportError> {
        let is_next = offset == self.ordered && self.later.is_empty() && self.aside.is_none();
        if is_next && data.len() <= self.bytes.capacity() - self.bytes.len() {
            self.bytes.extend_from_slice(data);
            self.ordered += data.len() as u64;
            return Ok(());
        }
        self.insert_anywhere(offset, data)
    }

    fn insert_anywhere(&mut self, offset: u64, data: &[u8]) -> Result<(), TransportError> {
        let worth = (data.len() as u64 + FRAME_BYTES) * ZEROS_PER_BYTE;
        if data.is_empty() || self.gap_before(offset) <= worth {
            self.place(offset, data)?;
        } else {
            let aside = self.aside.get_or_insert_default();
            aside.frames.push(Reverse((offset, data.into())));
            aside.paid += worth;
            aside.allocated += data.len() + ASIDE_OVERHEAD;
        }
        let Some(mut aside) = self.aside.take() else {
            return Ok(());
        };
        while let Some(Reverse((offset, data))) = aside.frames.peek() {
            let Some(left) = aside.paid.checked_sub(self.gap_before(*offset)) else {
                self.aside = Some(aside);
                break;
            };
            aside.paid = left;
            aside.allocated -= data.len();
            // Frames that were kept aside to save memory must not double the buffer as they leave.
            if left == 0 && self.bytes.capacity() - self.bytes.len() < data.len() {
                self.bytes.reserve_exact(data.len() + spare::BULK);
            }
            self.place(*offset, data)?;
            aside.frames.pop();
        }
        Ok(())
    }

    fn gap_before(&self, offset: u64) -> u64 {
        offset.saturating_sub(self.base + self.bytes.len() as u64)
    }

    fn place(&mut self, offset: u64, data: &[u8]) -> Result<(), TransportError> {
        let end = offset + data.len() as u64;
        if end <= self.ordered || data.is_empty() {
            return Ok(());
        }
        let start = offset.max(self.ordered);
        let data = &data[(start - offset) as usize..];
        if self.bytes.capacity() == 0 {
            self.bytes = spare::take(match data.len() {
                ..BULK_FRAME => spare::Size::Small,
                _ => spare::Size::Bulk,
            });
        }
        if end - self.base > self.bytes.capacity() as u64 {
            self.make_room(end);
        }
        let at = (start - self.base) as usize;
        if at > self.bytes.len() {
            self.bytes.resize(at, 0);
        }
        let (inside, beyond) = data.split_at(data.len().min(self.bytes.len() - at));
        self.bytes[at..at + inside.len()].copy_from_slice(inside);
        self.bytes.extend_from_slice(beyond);
        if start == self.ordered {
            self.ordered = self.later.extend_run(end);
        } else {
            self.later.insert(start..end);
        }
        if self.later.len() > MAX_GAPS {
            return Err(ErrorCode::PROTOCOL_VIOLATION.because("too many gaps in a stream"));
        }
        Ok(())
    }

    #[cfg(feature = "server")]
    pub fn allocated(&self) -> usize {
        let aside = self.aside.as_ref().map_or(0, |aside| aside.allocated);
        self.bytes.capacity() + self.later.allocated() + aside
    }

    /// Bytes that end here or earlier take no more room.
    #[cfg(feature = "server")]
    pub fn placed_end(&self) -> u64 {
        self.base + self.bytes.len() as u64
    }

    pub fn read_offset(&self) -> u64 {
        self.read
    }

    pub fn ordered_end(&self) -> u64 {
        self.ordered
    }

    pub fn readable(&self) -> &[u8] {
        &self.bytes[(self.read - self.base) as usize..(self.ordered - self.base) as usize]
    }

    /// Returns how many bytes there were to consume.
    pub fn consume(&mut self, len: usize) -> u64 {
        let len = (len as u64).min(self.ordered - self.read);
        self.read += len;
        let done = (self.read - self.base) as usize;
        if done == self.bytes.len() {
            spare::give(std::mem::take(&mut self.bytes));
            self.base = self.read;
        } else if self.bytes.capacity() > spare::LARGEST_BULK && self.compact(2) {
            // Or streams that were each once full could together hold more than the window.
            self.bytes.shrink_to(spare::BULK.max(4 * self.bytes.len()));
        }
        len
    }

    /// Bytes that were read must not double the buffer, or a slow reader's would take two windows.
    fn make_room(&mut self, end: u64) {
        self.compact(READ_PART);
        if end - self.base > self.bytes.capacity() as u64 {
            let unread = ((end - self.read) as usize).next_power_of_two();
            let read = usize::from(self.read > self.base) * unread.div_ceil(READ_PART - 1);
            let capacity = (unread + read).max((end - self.base) as usize);
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
    }

    /// Drops the bytes that were read, if they are at least this part. A reader that keeps up empties
    /// the buffer, so this waits until the room is needed.
    fn compact(&mut self, part: usize) -> bool {
        let done = (self.read - self.base) as usize;
        let is_worth_it = done >= self.bytes.len() / part;
        if is_worth_it {
            self.bytes.drain(..done);
            self.base = self.read;
        }
        is_worth_it
    }

    /// Gives up most of a buffer that is nearly empty. Frames that are set aside stay there until
    /// their gap is filled, since to place one could take a whole window.
    #[cfg(feature = "server")]
    pub fn shrink(&mut self) {
        if let Some(aside) = &mut self.aside {
            aside.paid = 0;
        }
        if self.bytes.len() < self.bytes.capacity() / 4 {
            self.bytes.shrink_to_fit();
        }
    }

    /// Keeps only what can be read.
    pub fn drop_unordered(&mut self) {
        (self.later, self.aside) = (RareRanges::default(), None);
        self.bytes.truncate((self.ordered - self.base) as usize);
        self.bytes.drain(..(self.read - self.base) as usize);
        self.base = self.read;
        self.bytes.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn gives_bytes_in_order_from_bounded_memory() {
        const WINDOW: usize = 300_000;
        let mut stream = vec![0; 2_000_000];
        StdRng::seed_from_u64(0).fill_bytes(&mut stream);
        for seed in 0..20 {
            let (mut rng, mut buffer) = (StdRng::seed_from_u64(seed), ReceiveBuffer::default());
            let (gaps, reads) = (rng.random_range(0.0..0.05), rng.random_range(0.005..0.9));
            while (buffer.read as usize) < stream.len() {
                let limit = stream.len().min(buffer.read as usize + WINDOW);
                let start = match rng.random_bool(gaps) {
                    true => rng.random_range(buffer.read as usize..limit),
                    false => buffer.ordered as usize,
                };
                let end = limit.min(start + rng.random_range(1..1400));
                buffer.insert(start as u64, &stream[start..end]).unwrap();
                if rng.random_bool(reads) {
                    let len = buffer.readable().len().min(1 << rng.random_range(8..20));
                    assert!(buffer.readable()[..len] == stream[buffer.read as usize..][..len]);
                    assert_eq!(buffer.consume(len), len as u64);
                }
                assert!(buffer.bytes.capacity() <= 4 * WINDOW, "seed {seed}");
            }
            assert_eq!(buffer.bytes.capacity(), 0);
        }
    }

    #[test]
    fn a_few_bytes_far_ahead_cost_little_and_are_read_in_their_turn() {
        let stream: Vec<u8> = (0..1 << 20).map(|at| (at % 251) as u8).collect();
        let mut buffer = ReceiveBuffer::default();
        let far = [stream.len() - 1, 500_000, 1000, 500_000];
        for at in far {
            buffer.insert(at as u64, &stream[at..][..1]).unwrap();
        }
        assert!(buffer.bytes.len() < 2000, "{} bytes", buffer.bytes.len());
        for gap in [0..1000, 1001..500_000, 500_001..stream.len() - 1] {
            buffer
                .insert(gap.start as u64, &stream[gap.clone()])
                .unwrap();
            assert!(buffer.readable() == &stream[gap.start..=gap.end]);
            buffer.consume(usize::MAX);
        }
    }
}
