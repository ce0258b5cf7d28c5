//! What bare packets took on one hop, all through a run. Times are in milliseconds since time 0.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

/// Each such time keeps the worst delay of the packets that were sent in it.
const SLOT: u32 = 100;
/// Delays are rounded down to this, so that most take one byte.
const UNIT: u32 = 10;
/// How many gaps back a packet that was only overtaken is looked for.
const REORDERED: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delays {
    slots: Vec<u16>,
    /// The latest. Each earlier one has set a bit for each of its slots in `lossy`.
    gaps: VecDeque<Gap>,
    lossy: Vec<u8>,
}

/// Packets that have not come.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Gap {
    numbers: Range<u32>,
    missing: u32,
    /// When the packets on either side of them were sent.
    between: (u32, u32),
}

impl Delays {
    /// A hop keeps its order, so what was sent while this packet was on its way came no sooner.
    pub fn record(&mut self, sent: u32, arrived: u32) {
        if arrived < sent + UNIT {
            return;
        }
        let last = ((arrived - UNIT) / SLOT) as usize;
        self.slots.resize(self.slots.len().max(last + 1), 0);
        for slot in (sent / SLOT) as usize..=last {
            let delay = (arrived - sent.max(slot as u32 * SLOT)) / UNIT;
            self.slots[slot] = self.slots[slot].max(delay.try_into().unwrap_or(u16::MAX));
        }
    }

    pub fn record_gap(&mut self, numbers: Range<u32>, between: (u32, u32)) {
        self.gaps.push_back(Gap {
            missing: numbers.len() as u32,
            numbers,
            between,
        });
        if self.gaps.len() > REORDERED {
            let oldest = self.gaps.pop_front().filter(|it| it.missing > 0);
            for slot in oldest.into_iter().flat_map(|it| slots(it.between)) {
                self.lossy.resize(self.lossy.len().max(slot / 8 + 1), 0);
                self.lossy[slot / 8] |= 1 << (slot % 8);
            }
        }
    }

    /// A packet has come after a later one.
    pub fn record_straggler(&mut self, number: u32) {
        let mut recent = self.gaps.iter_mut();
        if let Some(gap) = recent.find(|it| it.numbers.contains(&number)) {
            gap.missing = gap.missing.saturating_sub(1);
        }
    }

    /// When a bare packet that was sent at this time arrived, at the latest.
    pub fn arrival(&self, sent: u32) -> u32 {
        sent + self.delay(sent / SLOT)
    }

    /// When one that arrived at this time was sent, at the earliest. All that a stall has held arrives at once.
    pub fn departure(&self, arrived: u32) -> u32 {
        let mut slot = arrived / SLOT;
        while slot > 0 && slot * SLOT + self.delay(slot - 1) > arrived {
            slot -= 1;
        }
        arrived.saturating_sub(self.delay(slot)).max(slot * SLOT)
    }

    /// Whether a bare packet that was sent at some time in this span may have been lost.
    pub fn lost_one(&self, from: u32, until: u32) -> bool {
        let mut recent = self.gaps.iter().filter(|it| it.missing > 0);
        let is_lossy = |slot: usize| {
            self.lossy
                .get(slot / 8)
                .is_some_and(|it| it >> (slot % 8) & 1 > 0)
        };
        recent.any(|it| it.between.0 <= until && from <= it.between.1)
            || slots((from, until)).any(is_lossy)
    }

    fn delay(&self, slot: u32) -> u32 {
        (self.slots.get(slot as usize)).map_or(0, |it| u32::from(*it) * UNIT)
    }
}

fn slots((from, until): (u32, u32)) -> RangeInclusive<usize> {
    (from / SLOT) as usize..=(until / SLOT) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_delays_what_is_sent_in_it_and_nothing_else() {
        let mut delays = Delays::default();
        delays.record(1000, 3500);
        let arrivals = [999, 1000, 2000, 3400, 3500].map(|it| delays.arrival(it));
        assert_eq!(arrivals, [999, 3500, 3500, 3500, 3500]);
        let departures = [900, 3500, 3700].map(|it| delays.departure(it));
        assert_eq!(departures, [900, 1000, 3700]);
    }

    #[test]
    fn a_packet_that_is_only_overtaken_is_not_lost() {
        let mut delays = Delays::default();
        delays.record_gap(5..7, (400, 700));
        let lost = |it: &Delays| [399, 400, 700, 701].map(|at| it.lost_one(at, at));
        delays.record_straggler(5);
        assert_eq!(lost(&delays), [false, true, true, false]);
        delays.record_straggler(6);
        assert_eq!(lost(&delays), [false; 4]);
    }

    #[test]
    fn many_losses_take_little_room_and_are_not_forgotten() {
        let mut delays = Delays::default();
        for at in 1000..9000 {
            delays.record_gap(2 * at..2 * at + 1, (at, at));
        }
        let lost = [999, 1000, 5000, 8999, 9000].map(|at| delays.lost_one(at, at));
        assert_eq!(lost, [false, true, true, true, false]);
        assert!(postcard::to_stdvec(&delays).unwrap().len() < 300);
    }
}
