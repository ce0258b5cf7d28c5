//! How high the sequences must be that are picked for a phone which is ahead of the counter.
//!
//! Only the phone remembers a clock that was ahead and has gone. Its word moves its own driver's
//! sequences, and nobody else's.

use std::collections::HashMap;

use crate::message::Push;

/// A sequence keeps the counter's part of a second, so two backends are no likelier to pick the same
/// one. The lead shrinks by each whole second between updates.
const STEP_US: u64 = 1_000_000;
/// It clears the updates that may be on their way on an earlier session, which holds 10 s of them.
const MARGIN_US: u64 = 15_000_000;

/// Both maps are by driver and sender.
#[derive(Default)]
pub struct Floors {
    /// The sequence that the next must pass.
    floors: HashMap<(String, u64), u64>,
    /// A dispatcher's own latest sequence that was ahead of the counter, and the count by which its
    /// clock will have passed any floor above that.
    given: HashMap<(String, u64), (u64, u64)>,
}

impl Floors {
    /// Takes an update that came with a sequence.
    pub fn note_given(&mut self, push: &Push, count: u64) {
        if push.sequence > count && is_a_clocks(push.sequence, count) {
            let given = (push.sequence, count + MARGIN_US + STEP_US);
            self.given.insert((push.driver.clone(), push.sender), given);
        }
    }

    /// Takes a phone's highest sequence, and says whether to pick above it. A dispatcher's own is
    /// not passed, since its next updates would then be `superseded`.
    pub fn raise(&mut self, driver: &str, sender: u64, highest: u64, count: u64) -> bool {
        let key = (driver.into(), sender);
        let is_given = |&(given, until): &(u64, u64)| given >= highest && count < until;
        if !is_a_clocks(highest, count) || self.given.get(&key).is_some_and(is_given) {
            return false;
        }
        let floor = self.floors.entry(key).or_default();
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
        self.given.retain(|_, (_, until)| count < *until);
        (self.floors).retain(|(driver, _), floor| *floor >= count && is_here(driver));
    }
}

/// Whether a backend's clock could have given this sequence. Nanoseconds and written dates are far
/// beyond that.
fn is_a_clocks(sequence: u64, count: u64) -> bool {
    sequence / 2 <= count && sequence.checked_add(2 * MARGIN_US).is_some()
}
