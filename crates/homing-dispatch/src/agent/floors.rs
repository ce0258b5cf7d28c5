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

/// By driver and sender, the sequence that the next must pass.
#[derive(Default)]
pub struct Floors(HashMap<(String, u64), u64>);

impl Floors {
    /// Takes a phone's highest sequence, and says whether there is room above it.
    pub fn raise(&mut self, driver: &str, sender: u64, highest: u64, count: u64) -> bool {
        if highest.checked_add(2 * MARGIN_US).is_none() {
            return false;
        }
        let floor = self.0.entry((driver.into(), sender)).or_default();
        if highest > *floor {
            *floor = highest + highest.saturating_sub(count).min(MARGIN_US);
        }
        true
    }

    /// The sequence to use in place of one from the counter.
    pub fn lift(&mut self, driver: &str, sender: u64, drawn: u64) -> u64 {
        if self.0.is_empty() {
            return drawn;
        }
        match self.0.get_mut(&(driver.into(), sender)) {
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
        (self.0).retain(|(driver, _), floor| *floor >= count && is_here(driver));
    }
}
