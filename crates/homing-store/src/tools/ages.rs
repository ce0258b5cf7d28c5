//! Turns an age, such as 90 days, into a time. No single clock is believed.

use std::io;
use std::ops::{ControlFlow, RangeInclusive};
use std::pin::pin;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::TryStreamExt;
use homing_ledger::{CountBack, ReadClock};

use super::{Selection, micros};
use crate::PhotoStore;

/// Clocks that are closer than this agree.
const TOLERANCE: Duration = Duration::from_secs(60);

impl PhotoStore {
    /// The time that was so long ago, by the slowest of this machine's clock and the ledger's.
    pub async fn ago(&self, age: Duration) -> io::Result<SystemTime> {
        self.0.expect_own_ledger().await?;
        Ok(earlier_by(age, *self.clocks_us().await?.start()))
    }

    /// [Erases](Self::delete) what has surely reached this age, and puts the time that it used in `selection`. With
    /// the count it gives the times of any items that it spared only for doubt.
    pub async fn delete_older(
        &self,
        age: Duration,
        selection: &mut Selection,
        forget: bool,
    ) -> io::Result<(u64, Option<RangeInclusive<SystemTime>>)> {
        let (_ballast, accepted) = self.begin_deletion().await?;
        let bounds = self.age_bounds(age).await?;
        selection.before = Some(*bounds.start());
        let erased = self.erase_all(&accepted, selection, forget).await?;
        let doubtful = Selection {
            since: selection.before,
            before: Some(earlier_by(TOLERANCE, micros(*bounds.end()))),
            ..selection.clone()
        };
        let has_doubt = doubtful.since < doubtful.before
            && (pin!(self.0.rows(&doubtful)).try_any(async |it| !it.erased)).await?;
        Ok((erased, has_doubt.then_some(bounds)))
    }

    /// The time before which items have surely reached this age, and the latest that any clock would give.
    async fn age_bounds(&self, age: Duration) -> io::Result<RangeInclusive<SystemTime>> {
        let (now_us, ledger) = (self.clocks_us().await?, &self.0.ledger);
        let age_us = age.as_micros().try_into().unwrap_or(u64::MAX);
        let mut sure_us = u64::MAX;
        for part in 0..ledger.parts() {
            let mut step = CountBack::new(*now_us.start(), age_us);
            sure_us = sure_us.min(loop {
                match ledger.run_on(part, &step).await? {
                    ControlFlow::Continue(next) => step = next,
                    ControlFlow::Break(before_us) => break before_us,
                }
            });
        }
        Ok(earlier_by(Duration::ZERO, sure_us)..=earlier_by(age, *now_us.end()))
    }

    /// What the slowest and the fastest show.
    async fn clocks_us(&self) -> io::Result<RangeInclusive<u64>> {
        let ledgers_us = self.0.ledger.run_everywhere(&ReadClock).await?;
        let (own_us, others) = (micros(SystemTime::now()), ledgers_us.iter().copied());
        Ok(others.clone().fold(own_us, u64::min)..=others.fold(own_us, u64::max))
    }
}

fn earlier_by(age: Duration, time_us: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_micros(time_us).saturating_sub(age)
}
