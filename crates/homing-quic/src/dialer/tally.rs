//! Which of a silent session's checks draw doubts.
//!
//! A balancer that doubts a backend says so for every packet. If a port has drawn doubts and its next
//! check draws none, either the path has lost a packet or the backend was awake.

use std::mem::take;

/// Each set has one bit for a port. Ports that share a bit can only hide each other's silence.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    /// Those whose last check drew a doubt.
    known: u64,
    checked: u64,
    doubted: u64,
    expected: u32,
    lost: u32,
}

impl Tally {
    pub fn on_check(&mut self, port: u32) {
        self.checked |= bit(port);
    }

    pub fn on_doubt(&mut self, port: u32) {
        self.doubted |= bit(port);
    }

    /// Whether its last check drew one.
    pub fn draws_doubts(&self, port: u32) -> bool {
        self.known & bit(port) != 0
    }

    /// Ends a round, and says whether more ports fell silent in it than drew doubts.
    pub fn end_round(&mut self) -> bool {
        let (checked, doubted) = (take(&mut self.checked), take(&mut self.doubted));
        let lost = (self.known & checked & !doubted).count_ones();
        self.expected += (self.known & checked).count_ones();
        self.lost += lost;
        self.known = self.known & !checked | doubted;
        lost > doubted.count_ones()
    }

    /// Whether any doubt that it expected has not come.
    pub fn has_lost(&self) -> bool {
        self.lost > 0
    }

    /// Whether over a quarter of the doubts that it expected have not come, since it last said so.
    pub fn take_loss(&mut self) -> bool {
        let is_lossy = 4 * self.lost > self.expected;
        if is_lossy {
            (self.expected, self.lost) = (0, 0);
        }
        is_lossy
    }
}

/// The ports of one path differ in their highest byte.
fn bit(port: u32) -> u64 {
    1u64.rotate_left(port.wrapping_add(port >> 24))
}
