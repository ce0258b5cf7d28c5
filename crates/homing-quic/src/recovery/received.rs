//! Which packets of one space have arrived, and when to say so (RFC 9000 §13.2).

use std::ops::Range;

use crate::range_set::RangeSet;
use crate::wire::frame::kind;
use crate::wire::varint::{Writer, varint_len};
use crate::{Ecn, Time};

/// Under the 25 ms that is advertised, by enough for a late timer.
const ACK_DELAY: u64 = 20_000;
const ACK_DELAY_EXPONENT: u32 = 3;
/// Bulk data is acknowledged three times a round trip, or every this many packets.
const ACK_EVERY: u8 = 24;
/// A packet that is older than this many gaps counts as a duplicate.
const MAX_RANGES: usize = 256;
/// Their count takes one byte of an ACK frame.
const MAX_REPORTED_GAPS: usize = 63;
/// A packet is "just seen" for between one and two of these. It covers a raced copy's lead over
/// its original: half a slow round trip, and a link's queue.
const RECENT: u64 = 600_000;

/// The longest that bulk data waits for its acknowledgement.
pub(super) fn ack_interval(rtt: u64) -> u64 {
    ACK_DELAY.min(rtt / 3)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Novelty {
    Fresh,
    RecentDuplicate,
    OldDuplicate,
}

#[derive(Debug)]
pub(crate) struct ReceivedLog {
    ranges: RangeSet,
    /// Numbers below this are no longer tracked, and count as seen.
    floor: u64,
    /// The numbers that never came, below the lowest range.
    forgotten_gaps: u32,
    largest_time: Time,
    /// `expected()` at the start of the last period and of this one, which began at `period_start`.
    marks: [u64; 2],
    period_start: Time,
    /// Ack-eliciting packets since the last ACK.
    unacked: u8,
    ack_due: Time,
    /// Indexed by `Ecn as usize - 1`.
    ecn: [u64; 3],
}

impl Default for ReceivedLog {
    fn default() -> Self {
        Self {
            ranges: RangeSet::default(),
            floor: 0,
            forgotten_gaps: 0,
            largest_time: Time::ZERO,
            marks: [0; 2],
            period_start: Time::ZERO,
            unacked: 0,
            ack_due: Time::NEVER,
            ecn: [0; 3],
        }
    }
}

impl ReceivedLog {
    pub fn expected(&self) -> u64 {
        self.ranges.last().map_or(0, |range| range.end)
    }

    #[cfg(feature = "server")]
    pub fn allocated(&self) -> usize {
        self.ranges.allocated()
    }

    /// Since the newest packet came.
    pub fn silence(&self, now: Time) -> u64 {
        now.micros_since(self.largest_time)
    }

    pub fn novelty(&self, number: u64) -> Novelty {
        if number >= self.floor && !self.ranges.contains(number) {
            Novelty::Fresh
        } else if number >= self.marks[0] {
            Novelty::RecentDuplicate
        } else {
            Novelty::OldDuplicate
        }
    }

    /// Records fresh packets. Without a round trip, they are acknowledged at once.
    #[inline]
    pub fn insert(
        &mut self,
        now: Time,
        numbers: Range<u64>,
        ecn: Ecn,
        eliciting: bool,
        rtt: Option<u64>,
    ) {
        let (in_order, count) = (
            numbers.start == self.expected(),
            numbers.end - numbers.start,
        );
        if numbers.start >= self.expected() {
            self.largest_time = now;
        }
        self.ranges.insert(numbers);
        if self.ranges.len() > MAX_RANGES {
            self.forget_lowest();
        }
        if ecn != Ecn::NotEct {
            self.ecn[ecn as usize - 1] += count;
        }
        if !eliciting {
            return;
        }
        self.unacked = self
            .unacked
            .saturating_add(count.try_into().unwrap_or(u8::MAX));
        let delay = match rtt {
            _ if !in_order || ecn == Ecn::Ce || self.unacked >= ACK_EVERY => 0,
            // One packet waits in the hope of riding on a reply.
            Some(_) if self.unacked == 1 => ACK_DELAY,
            // Below a timer's step, waiting would only stall the sender.
            Some(rtt) if rtt >= 4000 => ack_interval(rtt),
            _ => 0,
        };
        self.ack_due = self.ack_due.min(now.after(delay));
    }

    /// Several packets have gone missing in about the last second.
    pub fn is_lossy(&self) -> bool {
        self.ranges.len() > 4
    }

    /// How many of the peer's packets have not come, of those before its newest.
    pub fn missing(&self) -> u64 {
        let gaps = self.ranges.windows(2).map(|it| it[1].start - it[0].end);
        gaps.sum::<u64>() + u64::from(self.forgotten_gaps)
    }

    pub fn ack_due(&self) -> Time {
        self.ack_due
    }

    /// Puts off the acknowledgement of the packets just logged until `due`, unless enough wait.
    #[cfg(feature = "server")]
    pub fn put_off_ack(&mut self, due: Time) {
        if self.unacked < ACK_EVERY {
            self.ack_due = due;
        }
    }

    pub fn has_unacked(&self) -> bool {
        self.unacked > 0
    }

    pub fn has_bulk_unacked(&self) -> bool {
        self.unacked > 1
    }

    /// The last acknowledgement may have gone by a path that is dead.
    pub fn repeat_ack(&mut self, now: Time) {
        self.unacked = self.unacked.max(1);
        self.ack_due = self.ack_due.min(now.after(ACK_DELAY));
    }

    pub fn on_ack_sent(&mut self) {
        (self.unacked, self.ack_due) = (0, Time::NEVER);
    }

    /// Writes an ACK frame with as many ranges as fit in `limit` bytes. False if none does.
    pub fn write_ack(&self, now: Time, out: &mut Writer<'_>, limit: usize) -> bool {
        let Some(top) = self.ranges.last() else {
            return false;
        };
        let delay = now.micros_since(self.largest_time) >> ACK_DELAY_EXPONENT;
        let [ect1, ect0, ce] = self.ecn;
        let counts = (self.ecn != [0; 3]).then_some([ect0, ect1, ce]);
        let counts = counts.as_ref().map_or([].as_slice(), |counts| counts);
        let kind = if counts.is_empty() {
            kind::ACK
        } else {
            kind::ACK_ECN
        };
        let mut head = [kind, top.end - 1, delay, 0, top.end - 1 - top.start];
        let len = |fields: &[u64]| fields.iter().map(|&field| varint_len(field)).sum::<usize>();
        let Some(mut room) = limit.min(out.room()).checked_sub(len(&head) + len(counts)) else {
            return false;
        };
        let lower = self.ranges.windows(2).rev();
        let lower = lower.map(|pair| {
            [
                pair[1].start - pair[0].end - 1,
                pair[0].end - 1 - pair[0].start,
            ]
        });
        let fits = |fields: &[u64; 2]| {
            room.checked_sub(len(fields))
                .map(|left| room = left)
                .is_some()
        };
        let count = lower
            .clone()
            .take(MAX_REPORTED_GAPS)
            .take_while(fits)
            .count();
        head[3] = count as u64;
        let fields = head
            .into_iter()
            .chain(lower.take(count).flatten())
            .chain(counts.iter().copied());
        fields.for_each(|field| out.varint(field));
        true
    }

    /// Comes before `novelty` and `insert`. A peer whose packet is not `by_active_path` may have
    /// heard no acknowledgement for long, and needs every range to know what to send again.
    pub fn age(&mut self, now: Time, by_active_path: bool) {
        let elapsed = now.micros_since(self.period_start);
        if elapsed < RECENT {
            return;
        }
        // Ranges that stood through a whole period have been reported, and would only cost bytes.
        let is_reported = by_active_path && self.unacked == 0;
        while is_reported && self.ranges.len() > 1 && self.ranges[0].end < self.marks[0] {
            self.forget_lowest();
        }
        let expected = self.expected();
        let quiet = now.micros_since(self.largest_time) >= RECENT;
        self.marks = [if quiet { expected } else { self.marks[1] }, expected];
        // Periods keep their length, though they are only looked at when a packet comes.
        self.period_start = if quiet {
            now
        } else {
            self.period_start.after(RECENT)
        };
    }

    fn forget_lowest(&mut self) {
        self.floor = self
            .ranges
            .take_lowest(u64::MAX)
            .map_or(self.floor, |range| range.end);
        let gap = self.ranges.first().map_or(0, |it| it.start - self.floor);
        self.forgotten_gaps = self.forgotten_gaps.saturating_add(gap as u32);
    }
}
