//! Lets a busy backend's writes wait for each other, so that they share one proof and one commit. It does no I/O.
//!
//! A write waits only if many drivers have been sending photos here. So a quiet backend adds no wait, and nor
//! does one phone's backlog. `journal/shared-receipts.md` has the figures.

use std::collections::HashSet;
use std::time::Duration;

use tokio::time::Instant;

/// The longest that a write waits. The ledger's own wait for the claims brings that to 300 ms.
const LONGEST: Duration = Duration::from_millis(285);
/// Drivers are counted over periods of this length.
const PERIOD: Duration = Duration::from_secs(2);
/// A party is full with one write for so many of the last period's drivers. The rest go on sending meanwhile.
const DRIVERS_FOR_EACH: usize = 2;
/// A party that would be smaller is not worth a wait, and one that is larger gains no more.
const SIZES: std::ops::RangeInclusive<usize> = 8..=32;

#[derive(Debug, Default)]
pub(super) struct Gathering {
    /// When this period began, and its drivers so far.
    period: Option<Instant>,
    drivers: HashSet<String>,
    /// How many writes fill a party in this period.
    size: usize,
    /// When the open party leaves, and how many it has.
    party: Option<(Instant, usize)>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Departure {
    Alone,
    /// This write fills its party, so all may go now.
    Full,
    /// Then, or once the party is full.
    At(Instant),
}

impl Gathering {
    pub fn is_busy(&self) -> bool {
        SIZES.contains(&self.size)
    }

    pub fn join(&mut self, now: Instant, driver: &str) -> Departure {
        let age = now - *self.period.get_or_insert(now);
        if age >= PERIOD {
            let drivers = std::mem::take(&mut self.drivers).len();
            let is_recent = age < PERIOD + PERIOD / 2;
            (self.period, self.size) = (
                Some(now),
                drivers / DRIVERS_FOR_EACH * usize::from(is_recent),
            );
        }
        if self.drivers.len() < SIZES.end() * DRIVERS_FOR_EACH {
            self.drivers.insert(driver.into());
        }
        let (leaves, count) = match self.party.take().filter(|it| now < it.0) {
            Some((leaves, count)) => (leaves, count + 1),
            None if self.is_busy() => (now + LONGEST, 1),
            None => return Departure::Alone,
        };
        self.party = Some((leaves, count)).filter(|_| count < self.size);
        self.party
            .map_or(Departure::Full, |_| Departure::At(leaves))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes end at random for a minute. Gives the proofs for each, and the longest wait.
    fn play(each_second: f64, drivers: u32) -> (f64, Duration) {
        let (mut gathering, mut dice) = (Gathering::default(), fastrand::Rng::with_seed(1));
        let (mut now, mut open) = (Instant::now(), None::<(Instant, Instant)>);
        let (writes, mut proofs, mut longest) = (60.0 * each_second, 0.0, Duration::ZERO);
        for _ in 0..writes as u32 {
            now += Duration::from_secs_f64(-dice.f64().ln() / each_second);
            let departure = gathering.join(now, &dice.u32(..drivers).to_string());
            let left = open.take_if(|it| now >= it.1 || departure == Departure::Full);
            longest = longest.max(left.map_or(Duration::ZERO, |it| now.min(it.1) - it.0));
            proofs += f64::from(open.is_none() && departure != Departure::Full);
            if let Departure::At(leaves) = departure {
                assert_eq!(open.get_or_insert((now, leaves)).1, leaves);
            }
        }
        (proofs / writes, longest)
    }

    #[test]
    fn only_a_backend_that_many_drivers_keep_busy_makes_them_wait() {
        assert_eq!(play(2.0, 5000), (1.0, Duration::ZERO));
        assert_eq!(play(500.0, 10), (1.0, Duration::ZERO));
        let (thin, full) = (play(21.0, 5000), play(1000.0, 5000));
        assert!(thin.0 < 0.2 && thin.1 == LONGEST, "{thin:?}");
        assert!(full.0 < 0.07 && full.1 < LONGEST / 4, "{full:?}");
    }

    #[test]
    fn a_photo_that_comes_after_a_lull_does_not_wait() {
        let (mut gathering, start) = (Gathering::default(), Instant::now());
        (0..100).for_each(|it| _ = gathering.join(start, &it.to_string()));
        assert_eq!(gathering.join(start + 2 * PERIOD, "ann"), Departure::Alone);
    }
}
