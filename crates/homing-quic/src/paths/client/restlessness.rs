//! When a session may risk its last IDs.
//!
//! An ID is lost with a path that ends before its answer, and a session that has none can never
//! move again (P9). If paths keep ending unanswered, as when a phone moves faster than a full fleet
//! answers, the next will probably end too. So the last IDs wait for a path that has lasted.
//! See `journal/the-last-ids.md`.

use std::time::Duration;

use crate::Time;

/// P9's 16 dead paths, and the one after them, wait for nothing.
const PROMPT_MOVES: u32 = 17;
/// Each further path must last this much longer, up to a limit.
const STEP: Duration = Duration::from_millis(500);
const LONGEST_WAIT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Restlessness {
    /// Since the server was last heard with no lack of IDs.
    moves: u32,
    /// When the latest path will have lasted.
    pub calm_at: Time,
}

impl Restlessness {
    pub fn on_move(&mut self, now: Time) {
        self.moves = self.moves.saturating_add(1);
        self.calm_at = now + (STEP * self.moves.saturating_sub(PROMPT_MOVES)).min(LONGEST_WAIT);
    }
}
