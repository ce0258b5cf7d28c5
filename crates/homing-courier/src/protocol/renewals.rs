//! How often a session's fresh tokens are verified, since a signature takes its worker's time.

#[cfg(feature = "server")]
use {crate::Name, parking_lot::Mutex, std::collections::HashMap};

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
        run_up(&mut self.paid_at_us, now_us, was_useful);
    }

    #[cfg(feature = "server")]
    pub fn held_bytes(&self) -> usize {
        self.waiting.as_ref().map_or(0, |it| it.len())
    }
}

fn run_up(paid_at_us: &mut u64, now_us: u64, was_useful: bool) {
    let cost_us = if was_useful { USEFUL_US } else { USELESS_US };
    *paid_at_us = (*paid_at_us).clamp(now_us, now_us + MOST_DEBT_US) + cost_us;
}

/// What each driver's tokens have run up. All of its sessions owe it, so more of them buy no more tries.
#[cfg(feature = "server")]
#[derive(Debug, Default)]
pub(crate) struct Debts(Mutex<HashMap<Name, u64>>);

#[cfg(feature = "server")]
impl Debts {
    pub(super) fn charge(&self, driver: &Name, now_us: u64, was_useful: bool) {
        let mut debts = self.0.lock();
        if debts.len() == debts.capacity() {
            debts.retain(|_, paid_at_us| *paid_at_us > now_us);
            let owing = debts.len();
            debts.reserve(owing);
        }
        run_up(debts.entry(driver.clone()).or_default(), now_us, was_useful);
    }

    pub(super) fn lay_on(&self, driver: &Name, renewals: &mut Renewals) {
        if let Some(paid_at_us) = self.0.lock().get(driver) {
            renewals.paid_at_us = renewals.paid_at_us.max(*paid_at_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(feature = "server")]
    #[test]
    fn a_drivers_debt_holds_up_only_its_own_tokens_and_ends_no_session() {
        let (debts, now_us) = (Debts::default(), 1 << 40);
        let [ann, bob] = ["ann", "bob"].map(|it| it.parse::<Name>().unwrap());
        (0..7).for_each(|_| debts.charge(&ann, now_us, false));
        let is_verified = |driver, now_us, needs_it| {
            let mut renewals = Renewals::default();
            renewals.offer(b"token");
            debts.lay_on(driver, &mut renewals);
            renewals.take(now_us, needs_it).is_some()
        };
        assert!(!is_verified(&ann, now_us, false));
        assert!(is_verified(&bob, now_us, false));
        assert!(is_verified(&ann, now_us, true));
        assert!(is_verified(&ann, now_us + USELESS_US, false));
    }

    #[cfg(feature = "server")]
    #[test]
    fn more_sessions_buy_a_driver_no_more_useful_tokens() {
        let (debts, now_us, ann) = (Debts::default(), 1 << 40, Name::from(17));
        let is_verified = |_: &u32| {
            let mut renewals = Renewals::default();
            renewals.offer(b"token");
            debts.lay_on(&ann, &mut renewals);
            let taken = renewals.take(now_us, false);
            taken
                .inspect(|_| debts.charge(&ann, now_us, true))
                .is_some()
        };
        assert_eq!((0..1000).filter(is_verified).count(), 31);
    }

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
