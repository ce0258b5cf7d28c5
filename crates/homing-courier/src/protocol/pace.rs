//! Decides when a piece of an upload is worth saving. `journal/resumed-uploads.md` has the reasons.

/// An upload that takes less than this is never saved in pieces, and so costs one write.
const SLOW_US: u64 = 5_000_000;
/// A sender needs this long to find its link's rate.
const FIRST_LOOK_US: u64 = 2_000_000;
/// Longer waits are the backend's own doing or an outage, and say nothing of the link.
const LONGEST_GAP_US: u64 = 500_000;

/// A piece is this part of its item, within the limits below. So much is the most that a fault costs.
const PIECES: u64 = 20;
const PIECE_BYTES: (u64, u64) = (8 << 10, 256 << 10);
const LEAST_PIECE_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct Pace {
    last_arrival_us: Option<u64>,
    total: Stretch,
    since_piece: Stretch,
}

#[derive(Debug, Default)]
struct Stretch {
    bytes: u64,
    micros: u64,
}

impl Pace {
    /// Takes bytes that came while the backend was busy. Their pace is its own doing, and a piece would add
    /// a write and a commit just when it has none to spare.
    pub fn pass(&mut self, bytes: u64) {
        self.last_arrival_us = None;
        self.since_piece.bytes += bytes;
    }

    /// Counts bytes of an item of this `size`, and says whether a piece is due.
    pub fn count(&mut self, bytes: u64, size: u64, now_us: u64) -> bool {
        let last_us = self.last_arrival_us.replace(now_us).unwrap_or(now_us);
        for stretch in [&mut self.total, &mut self.since_piece] {
            stretch.bytes += bytes;
            stretch.micros += now_us.saturating_sub(last_us).min(LONGEST_GAP_US);
        }
        let is_due = self.total.micros >= FIRST_LOOK_US
            && self.total.micros.saturating_mul(size) >= SLOW_US.saturating_mul(self.total.bytes)
            && self.since_piece.micros >= LEAST_PIECE_US
            && self.since_piece.bytes >= (size / PIECES).clamp(PIECE_BYTES.0, PIECE_BYTES.1);
        if is_due {
            self.since_piece = Stretch::default();
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The upload is held back for `held_us` after its first packet.
    fn pieces(size: u64, bits_per_s: u64, held_us: u64) -> usize {
        let mut pace = Pace::default();
        let arrivals =
            (0..size / 1000).map(|n| n * 8_000_000_000 / bits_per_s + held_us * n.min(1));
        arrivals
            .filter(|&at_us| pace.count(1000, size, at_us))
            .count()
    }

    #[test]
    fn a_busy_time_makes_no_link_seem_slow_or_fast() {
        // A packet comes each 100 ms while the backend is busy, and each `gap_us` after that.
        let pieces = |gap_us: u64| {
            let mut pace = Pace::default();
            (0..150).for_each(|_| pace.pass(1000));
            let arrivals = (0..100).map(|n| 15_000_000 + n * gap_us);
            (arrivals.filter(|&at_us| pace.count(1000, 250_000, at_us))).count()
        };
        assert_eq!((pieces(4000), pieces(100_000)), (0, 7));
    }

    #[test]
    fn only_an_upload_whose_link_is_slow_is_saved_in_pieces() {
        assert_eq!(pieces(250_000, 500_000, 0), 0);
        assert_eq!(pieces(2_500_000, 5_000_000, 0), 0);
        assert_eq!(pieces(250_000, 2_000_000, 60_000_000), 0);
        assert_eq!(pieces(2_500_000, 250_000, 0), 20);
        assert_eq!(pieces(250_000, 32_000, 0), 19);
    }
}
