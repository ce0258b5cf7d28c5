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
/// A long one. A wrong guess about the clock may take this much off an age.
const WEEKEND_US: u64 = 4 * DAY_US;
/// A fast clock dated a burst of receipts that is this far ahead of both the clock and those before it, and is no longer than a weekend.
const FAR_US: u64 = 30 * DAY_US;

/// Gives the clock, and what the receipts say against it.
#[derive(Clone, Copy, Debug)]
pub struct ReadDate;

#[derive(Clone, Copy, Debug)]
pub struct Date {
    pub clock_us: u64,
    /// The latest receipt's time, if the clock has gone back from it.
    latest_us: Option<u64>,
}

impl Date {
    /// The least time for a key that is made so long after this reading, and so for its receipt.
    ///
    /// It runs at half speed. So receipts still differ in time, and a clock that was rightly set back catches up.
    pub fn least_us(&self, elapsed_us: u64) -> u64 {
        // A receipt has the start of its key's tick. To pass that at each reading would outrun the clock.
        (self.latest_us).map_or(0, |it| it + (elapsed_us / 2).max(TICK_US - 1))
    }
}

impl Operation for ReadDate {
    type Output = Date;

    fn write(&self, script: &mut Script) {
        // The latest receipt is found once any bursts from a fast clock are passed over.
        sql!(
            script,
            "SELECT :now, latest_us, coalesce((SELECT max(at_us) FROM photos WHERE at_us < latest_us - :burst), 0),
                 coalesce((SELECT at_us FROM pending ORDER BY id DESC LIMIT 1),
                          (SELECT at_us FROM events ORDER BY number DESC LIMIT 1), 0)
             FROM (SELECT coalesce((
                 WITH RECURSIVE ends (end_us) AS (
                     SELECT max(at_us) FROM photos
                     UNION ALL
                     SELECT (SELECT max(at_us) FROM photos WHERE at_us < end_us - :burst) FROM ends
                     WHERE end_us > :now + :far
                       AND (SELECT max(at_us) FROM photos WHERE at_us < end_us - :burst) BETWEEN 1 AND end_us - :far)
                 SELECT min(end_us) FROM ends), 0) AS latest_us FROM head LIMIT 1) AS found",
            burst = WEEKEND_US,
            far = FAR_US,
        );
    }

    fn read(&self, results: &mut Results) -> Date {
        let mut row = results.one();
        let [clock_us, latest_us, before_burst_us, announced_us] = [(); 4].map(|()| row.count());
        let ahead_us = clock_us + SLACK_US;
        // The last commit bears the clock out, so the burst that lies ahead was passed over then. If more than a
        // burst follows the last event, that is an old photo's, as after an import or a repair, and shows nothing.
        let is_sound = (clock_us.saturating_sub(FAR_US).max(1)..=ahead_us).contains(&announced_us)
            && before_burst_us <= announced_us + SLACK_US;
        Date {
            clock_us,
            latest_us: (latest_us > ahead_us && !is_sound).then_some(latest_us),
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
            longest_stretch_us: age_us.clamp(HOUR_US, WEEKEND_US).max(age_us / 10),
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
    use crate::{Claim, Claimed, Import, LedgerId, Model, Photo, key_ending};

    const START_US: u64 = 20_000 * DAY_US;
    const AGE_US: u64 = 90 * DAY_US;

    fn ledger() -> Model {
        Model::open(LedgerId([1; 16]), "label")
    }

    /// Gives the receipt's date.
    fn receipt(ledger: &mut Model, clock_us: u64, number: u64) -> u64 {
        receipt_after(ledger, clock_us, 0, number)
    }

    /// The same, so long after the backend's reading of the date.
    fn receipt_after(ledger: &mut Model, read_us: u64, elapsed_us: u64, number: u64) -> u64 {
        let (date, clock_us) = (ledger.run(read_us, &ReadDate), read_us + elapsed_us);
        let claim = Claim {
            driver: "ann".into(),
            item: number.to_string().as_str().into(),
            key: key_ending(0, clock_us.max(date.least_us(elapsed_us)), number),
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
    fn a_clock_that_went_back_dates_no_receipt_before_the_last() {
        let mut ledger = ledger();
        let dates =
            Vec::from_iter((0..20).map(|it| receipt(&mut ledger, START_US - it * DAY_US, it)));
        assert!(dates.is_sorted() && dates[19] < START_US + SLACK_US);
    }

    #[test]
    fn dates_return_to_a_clock_that_was_set_back_however_often_it_is_read() {
        for apart_us in [50_000, 1_000_000] {
            let mut ledger = ledger();
            receipt(&mut ledger, START_US + 90_000_000, 0);
            let steps = 61_000_000 / apart_us;
            let next =
                |it| receipt_after(&mut ledger, START_US + (it - 1) * apart_us, apart_us, it);
            let last_us = (1..=steps + 1).map(next).last();
            assert_eq!(last_us, Some(START_US + (steps + 1) * apart_us));
        }
    }

    #[test]
    fn a_slow_clock_follows_days_of_receipts_though_it_lands_before_a_quiet_year() {
        let mut ledger = ledger();
        for day in [0, 400, 403, 406] {
            receipt(&mut ledger, START_US + day * DAY_US, day);
        }
        assert!(receipt(&mut ledger, START_US + DAY_US, 1) >= START_US + 406 * DAY_US);
    }

    #[test]
    fn an_old_photos_event_bears_no_slow_clock_out() {
        for seed in 0..50 {
            let (mut random, mut ledger) = (fastrand::Rng::with_seed(seed), ledger());
            for day in 0..=100 {
                receipt(&mut ledger, START_US + day * DAY_US, day);
            }
            let at_us = START_US + random.u64(..90 * DAY_US);
            let photo = Photo {
                driver: "zed".into(),
                key: "old".into(),
                at_us,
                ..Photo::default()
            };
            let announce = true;
            ledger.run(START_US + 100 * DAY_US, &Import { photo, announce });
            let clock_us = at_us + random.u64(..9 * DAY_US);
            assert!(receipt(&mut ledger, clock_us, 101) >= START_US + 100 * DAY_US);
        }
    }

    #[test]
    fn one_receipt_from_far_ahead_dates_no_other() {
        let mut ledger = ledger();
        receipt(&mut ledger, START_US, 0);
        receipt(&mut ledger, START_US + 365 * DAY_US, 1);
        assert_eq!(receipt(&mut ledger, START_US + 1, 2), START_US + 1);
        assert!((START_US..START_US + HOUR_US).contains(&receipt(
            &mut ledger,
            START_US - DAY_US,
            3
        )));
        for day in 3..400 {
            let clock_us = START_US + day * DAY_US;
            assert_eq!(receipt(&mut ledger, clock_us, day + 1), clock_us);
        }
    }
}
