//! The server's packets that go missing. A phone that only acknowledges has no other sign of a fade.

use crate::paths::Arrival;
use crate::recovery::is_full_size;

/// So many arrivals make up for a missing packet.
const MISSING: u64 = 8;
/// Three that go missing close together are too many.
const MOST: u64 = 2 * MISSING;

#[derive(Debug, Default)]
pub(in crate::paths::client) struct Gaps {
    expected: Option<u64>,
    score: u64,
}

impl Gaps {
    /// A download may overflow a healthy link's queue, so each of its gaps counts as one packet.
    pub fn on_arrival(&mut self, arrival: &Arrival) {
        let expected = self.expected.unwrap_or(arrival.number);
        let most = if is_full_size(arrival.len) { 1 } else { 3 };
        self.score = match arrival.number.checked_sub(expected) {
            Some(missing) => (self.score.min(MOST) + missing.min(most) * MISSING).saturating_sub(1),
            None => self.score.saturating_sub(MISSING),
        };
        self.expected = Some(expected.max(arrival.number + 1));
    }

    /// More than a single loss explains.
    pub fn are_several(&self) -> bool {
        self.score > MISSING
    }

    pub fn are_many(&self) -> bool {
        self.score > MOST
    }
}
