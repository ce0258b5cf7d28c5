//! How often a session's fresh tokens are verified, since a signature takes its worker's time.

/// A token is verified at once unless those before it have run up this much.
const MOST_DEBT_US: u64 = 30_000_000;
/// What a token costs if it extends the session, and if it does not.
const USEFUL_US: u64 = 1_000_000;
const USELESS_US: u64 = 5_000_000;

#[derive(Debug, Default)]
pub(super) struct Renewals {
    paid_at_us: u64,
    /// When one last went out of turn.
    hurried_at_us: u64,
    /// The newest token that has not been verified.
    waiting: Option<Box<[u8]>>,
}

impl Renewals {
    pub fn offer(&mut self, token: &[u8]) {
        self.waiting = Some(token.into());
    }

    pub fn deadline_us(&self) -> Option<u64> {
        (self.waiting.as_ref()).map(|_| self.paid_at_us.saturating_sub(MOST_DEBT_US))
    }

    /// Gives the token to verify, if its turn has come or the session `needs_it` now.
    /// That counts once in an instant, or a backlog that is read at the expiry would all be verified.
    pub fn take(&mut self, now_us: u64, needs_it: bool) -> Option<Box<[u8]>> {
        let is_due = self.deadline_us()? <= now_us;
        self.waiting.take_if(|_| {
            is_due || (needs_it && std::mem::replace(&mut self.hurried_at_us, now_us) != now_us)
        })
    }

    pub fn charge(&mut self, now_us: u64, was_useful: bool) {
        let cost_us = if was_useful { USEFUL_US } else { USELESS_US };
        self.paid_at_us = self.paid_at_us.clamp(now_us, now_us + MOST_DEBT_US) + cost_us;
    }

    #[cfg(feature = "server")]
    pub fn held_bytes(&self) -> usize {
        self.waiting.as_ref().map_or(0, |it| it.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_has_a_few_tokens_verified_and_then_its_newest() {
        let (mut renewals, now_us, mut verified) = (Renewals::default(), 1 << 40, 0);
        for number in 0..=255 {
            renewals.offer(&[number]);
            if renewals.take(now_us, false).is_some() {
                renewals.charge(now_us, false);
                verified += 1;
            }
        }
        assert_eq!(verified, 7);
        assert_eq!(renewals.deadline_us(), Some(now_us + USELESS_US));
        assert_eq!(renewals.take(now_us, true), Some([255].into()));
        assert_eq!(renewals.deadline_us(), None);
        renewals.offer(&[0]);
        assert_eq!(renewals.take(now_us, true), None);
    }
}
