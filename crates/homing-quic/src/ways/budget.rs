//! What a phone may spend on further ports, the copies that they carry, and further handshakes.
//!
//! A dead node, a stalled radio and a full fleet are all silent, and only the first is cured by
//! sending more. So a search goes at full speed while the budget lasts, and is patient after that.
//! Prompt answers earn it back, which bounds the waste by the useful traffic.

/// The cost of a port or a handshake at full speed, in prompt answers.
pub(crate) const TRY: u8 = 3;
/// This pays for a session's six quick ports, and two full searches by handshakes.
const FULL: u8 = 24 * TRY;
/// A silence that has ended by itself, and that no doubt explained.
pub(crate) const FALSE_ALARM: u8 = FULL / 3;

#[derive(Debug)]
pub(crate) struct Budget(u8);

impl Default for Budget {
    fn default() -> Self {
        Self(FULL)
    }
}

impl Budget {
    pub fn is_spent(&self) -> bool {
        self.0 < TRY
    }

    /// False after several searches with few answers between them.
    pub fn is_ample(&self) -> bool {
        self.0 >= FULL / 3 * 2
    }

    pub fn spend(&mut self, cost: u8) {
        self.0 = self.0.saturating_sub(cost);
    }

    pub fn earn(&mut self, prompt_answers: u8) {
        self.0 = self.0.saturating_add(prompt_answers).min(FULL);
    }
}
