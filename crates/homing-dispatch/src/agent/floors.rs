//! How high the sequences must be that are picked for a phone which is ahead of the counter.
//!
//! Only the phone remembers a clock that was ahead and has gone. Its word moves its own driver's
//! sequences, and nobody else's.

use std::collections::HashMap;

/// A sequence keeps the counter's part of a second, so two backends are no likelier to pick the same
/// one. The lead shrinks by each whole second between updates.
const STEP_US: u64 = 1_000_000;
/// It clears the updates that may be on their way on an earlier session, which holds 10 s of them.
const MARGIN_US: u64 = 15_000_000;

#[derive(Default)]
pub struct Floors {
    /// The sequence that the next must pass, by driver and sender.
    floors: HashMap<(String, u64), u64>,
}

impl Floors {
    /// Takes a phone's highest sequence, and says whether to pick above it. A phone gives none for a
    /// sender that numbers its own updates.
    pub fn raise(&mut self, driver: &str, sender: u64, highest: u64, count: u64) -> bool {
        if !is_a_clocks(highest, count) {
            return false;
        }
        let floor = self.floors.entry((driver.into(), sender)).or_default();
        if highest > *floor {
            *floor = highest + highest.saturating_sub(count).min(MARGIN_US);
        }
        true
    }

    /// The sequence to use in place of one from the counter.
    pub fn lift(&mut self, driver: &str, sender: u64, drawn: u64) -> u64 {
        if self.floors.is_empty() {
            return drawn;
        }
        match self.floors.get_mut(&(driver.into(), sender)) {
            Some(floor) if *floor >= drawn => {
                let step = STEP_US - (*floor - drawn) % STEP_US;
                floor.checked_add(step).map_or(drawn, |next| {
                    *floor = next;
                    next
                })
            }
            _ => drawn,
        }
    }

    pub fn sweep(&mut self, count: u64, is_here: impl Fn(&str) -> bool) {
        (self.floors).retain(|(driver, _), floor| *floor >= count && is_here(driver));
    }
}

/// Whether a backend's clock could have given this sequence. Nanoseconds and written dates are far
/// beyond that.
fn is_a_clocks(sequence: u64, count: u64) -> bool {
    sequence / 2 <= count && sequence.checked_add(2 * MARGIN_US).is_some()
}
