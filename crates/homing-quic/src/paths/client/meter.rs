//! What the active way delivers of an upload.

use std::time::Duration;

use crate::Time;
use crate::streams::Transfer;
use crate::time::micros;

/// A slice lasts this long, and two of the path's least round trips.
const SHORTEST_SLICE: Duration = Duration::from_millis(175);

/// It begins again with each path and each kind of port.
#[derive(Debug, Default)]
pub(crate) struct Meter {
    delivered: u64,
    lost: u64,
    spell: Option<Spell>,
}

/// A time in which only the network has held an upload back.
#[derive(Clone, Copy, Debug)]
struct Spell {
    transfer: Transfer,
    /// What had been delivered when the spell began, and when its present slice did.
    delivered_before: u64,
    delivered_before_slice: u64,
    slice_began: Time,
    /// The rates of the last two slices, the newer last.
    rates: [Option<u64>; 2],
}

impl Meter {
    pub fn on_delivered(&mut self, bytes: u16) {
        self.delivered += u64::from(bytes);
    }

    pub fn on_lost(&mut self, bytes: u16) {
        self.lost += u64::from(bytes);
    }

    /// Takes what is now waiting for the network alone, if anything is.
    pub fn follow(&mut self, now: Time, transfer: Option<Transfer>, least_rtt: Duration) {
        let Some(transfer) = transfer else {
            return self.spell = None;
        };
        let spell = self.spell.get_or_insert(Spell {
            transfer,
            delivered_before: self.delivered,
            delivered_before_slice: self.delivered,
            slice_began: now,
            rates: [None; 2],
        });
        spell.transfer = transfer;
        let elapsed = now - spell.slice_began;
        let slice = SHORTEST_SLICE.max(2 * least_rtt);
        let bytes = self.delivered - spell.delivered_before_slice;
        let rate = rate(bytes, elapsed.max(slice));
        if elapsed >= slice {
            spell.rates = [spell.rates[1], Some(rate)];
            (spell.slice_began, spell.delivered_before_slice) = (now, self.delivered);
        } else if let Some(older) = &mut spell.rates[0] {
            // A way that has recovered need not wait for the slice's end to show it.
            *older = rate.max(*older);
        }
    }

    /// Bytes a second, in the better of the last two slices. So neither a start nor one stall counts.
    pub fn rate(&self) -> Option<u64> {
        let [older, newer] = self.spell?.rates;
        Some(older?.max(newer?))
    }

    pub fn is_uploading(&self) -> bool {
        self.spell.is_some()
    }

    /// The bytes still to go. A writer that has not finished is expected to write as much again.
    pub fn bytes_left(&self) -> u64 {
        self.spell.map_or(0, |spell| {
            let written = self.delivered - spell.delivered_before + spell.transfer.bytes;
            spell.transfer.bytes + written * u64::from(spell.transfer.is_open)
        })
    }

    pub fn delivered(&self) -> u64 {
        self.delivered
    }

    pub fn lost(&self) -> u64 {
        self.lost
    }
}

/// Bytes a second.
pub(crate) fn rate(bytes: u64, time: Duration) -> u64 {
    bytes.saturating_mul(1_000_000) / micros(time).max(1)
}
