//! The dates of receipts, by which they are erased. A ledger's clock may show any time, so its receipts check it.
//!
//! Tokens, leases and kept updates go by the clock as it is. If they did not, one fast reading would expire them for good.

use std::ops::ControlFlow;

use super::keys::TICK_US;
use crate::script::{Operation, Results, Script, sql};

const HOUR_US: u64 = 3_600_000_000;
const DAY_US: u64 = 24 * HOUR_US;
/// Receipts that are committed during a reading of the clock can be a little later than it.
const SLACK_US: u64 = 60_000_000;
/// If the clock is between two receipts, and the later is this far off, a fast clock dated that one.
const FAR_AHEAD_US: u64 = 30 * DAY_US;

/// The time for a key that is made now, and so the least for its receipt. It is the clock's, or just after
/// the latest receipt's if the clock has gone back.
#[derive(Clone, Copy, Debug)]
pub struct ReadDate;

impl Operation for ReadDate {
    type Output = u64;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT :now, coalesce((SELECT max(at_us) FROM photos), 0),
                 coalesce((SELECT max(at_us) FROM photos WHERE at_us <= (SELECT :now + :slack)), 0),
                 coalesce((SELECT min(at_us) FROM photos WHERE at_us > (SELECT :now + :slack)), 0)
             FROM head",
            slack = SLACK_US,
        );
    }

    fn read(&self, results: &mut Results) -> u64 {
        let mut row = results.one();
        let [now_us, latest_us, before_us, after_us] = [(); 4].map(|()| row.count());
        let were_fast = before_us > 0 && after_us > now_us + FAR_AHEAD_US;
        match after_us == 0 || were_fast {
            true => now_us,
            false => latest_us + TICK_US,
        }
    }
}

/// A step in finding the time before which receipts have surely reached an age. Run it until it breaks with that time.
///
/// A clock that jumps ahead leaves a long stretch with no receipt. So such a stretch adds nothing to any age.
#[derive(Clone, Copy, Debug)]
pub struct CountBack {
    from_us: u64,
    left_us: u64,
    longest_stretch_us: u64,
}

impl CountBack {
    pub fn new(now_us: u64, age_us: u64) -> Self {
        Self {
            from_us: now_us,
            left_us: age_us,
            // A long weekend counts, unless it alone would make up the age.
            longest_stretch_us: age_us.clamp(HOUR_US, 4 * DAY_US).max(age_us / 10),
        }
    }
}

impl Operation for CountBack {
    type Output = ControlFlow<u64, Self>;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT coalesce((SELECT min(at_us) FROM photos WHERE at_us >= :reach), :from),
                 coalesce((SELECT max(at_us) FROM photos WHERE at_us < :from), -1)",
            reach = self.from_us.saturating_sub(self.longest_stretch_us),
            from = self.from_us,
        );
    }

    fn read(&self, results: &mut Results) -> Self::Output {
        let mut row = results.one();
        let (furthest_us, previous_us) = (row.count(), u64::try_from(row.int()));
        let counted_us = self.from_us.saturating_sub(furthest_us);
        match previous_us {
            Ok(previous_us) if counted_us < self.left_us => ControlFlow::Continue(Self {
                from_us: previous_us.min(furthest_us),
                left_us: self.left_us - counted_us,
                ..*self
            }),
            _ => ControlFlow::Break(self.from_us.saturating_sub(self.left_us)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Claim, Claimed, LedgerId, Model, key_ending};

    const START_US: u64 = 20_000 * DAY_US;
    const AGE_US: u64 = 90 * DAY_US;

    fn ledger() -> Model {
        Model::open(LedgerId([1; 16]), "label")
    }

    /// Gives the receipt's date.
    fn receipt(ledger: &mut Model, clock_us: u64, number: u64) -> u64 {
        let claim = Claim {
            driver: "ann".into(),
            item: number.to_string().as_str().into(),
            key: key_ending(0, ledger.run(clock_us, &ReadDate), number),
            label: "label".into(),
            ..Claim::default()
        };
        match ledger.run(clock_us, &claim) {
            Claimed::New(photo) => photo.at_us,
            other => panic!("{other:?}"),
        }
    }

    fn bound(ledger: &mut Model, clock_us: u64, age_us: u64) -> u64 {
        let mut step = CountBack::new(clock_us, age_us);
        loop {
            match ledger.run(clock_us, &step) {
                ControlFlow::Continue(next) => step = next,
                ControlFlow::Break(before_us) => return before_us,
            }
        }
    }

    #[test]
    fn a_sound_clock_dates_receipts_and_counts_their_age_exactly() {
        let (mut random, mut ledger, mut now_us) =
            (fastrand::Rng::with_seed(1), ledger(), START_US);
        for number in 0..200 {
            assert_eq!(receipt(&mut ledger, now_us, number), now_us);
            now_us += random.u64(..4 * DAY_US);
            for age_us in [0, 7 * DAY_US, AGE_US] {
                assert_eq!(bound(&mut ledger, now_us, age_us), now_us - age_us);
            }
        }
    }

    /// The clock is wrong for one spell, which may include the first receipts or the deletion.
    #[test]
    fn a_wrong_clock_takes_at_most_a_tenth_off_any_receipts_time() {
        for seed in 0..100 {
            let (mut random, mut ledger) = (fastrand::Rng::with_seed(seed), ledger());
            let error_us = random.i64(-400..400) * DAY_US as i64 * [1, 10][random.usize(..2)];
            let start = random.u64(..150).saturating_sub(30);
            let spell = start..start + random.u64(1..60);
            let mut dates = Vec::new();
            for day in 0..150 {
                let error_us = error_us * i64::from(spell.contains(&day));
                let clock_us = (START_US + day * DAY_US).saturating_add_signed(error_us);
                let before_us = bound(&mut ledger, clock_us, AGE_US);
                if let Some(youngest) = dates.iter().rposition(|it| *it < before_us) {
                    assert!(day - youngest as u64 >= 81, "seed {seed}, day {day}");
                }
                dates.push(receipt(&mut ledger, clock_us, day));
            }
        }
    }

    #[test]
    fn a_clock_that_went_back_dates_each_receipt_after_the_last() {
        let mut ledger = ledger();
        let dates =
            Vec::from_iter((0..20).map(|it| receipt(&mut ledger, START_US - it * DAY_US, it)));
        assert!(dates.is_sorted_by(|a, b| a < b) && dates[19] < START_US + SLACK_US);
    }

    #[test]
    fn one_receipt_from_far_ahead_dates_no_other() {
        let mut ledger = ledger();
        receipt(&mut ledger, START_US, 0);
        receipt(&mut ledger, START_US + 365 * DAY_US, 1);
        assert_eq!(receipt(&mut ledger, START_US + 1, 2), START_US + 1);
    }
}
