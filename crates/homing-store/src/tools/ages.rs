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
        Ok(earlier_by(age, *self.clocks_us().await?.start()))
    }

    /// The time before which items have surely reached this age, and the latest that any clock would give.
    pub async fn age_bounds(&self, age: Duration) -> io::Result<RangeInclusive<SystemTime>> {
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

    /// Whether any of these items is dated between the [bounds](Self::age_bounds) of an age.
    pub async fn has_doubtful_age(
        &self,
        selection: &Selection,
        bounds: &RangeInclusive<SystemTime>,
    ) -> io::Result<bool> {
        let doubtful = Selection {
            since: Some(*bounds.start()),
            before: Some(earlier_by(TOLERANCE, micros(*bounds.end()))),
            ..selection.clone()
        };
        let rows = self.0.rows(&doubtful);
        pin!(rows).try_any(async |it| !it.erased).await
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
