//! Makes the links of a folder's photos whose backend died between its commit and its link, and those that failed.

use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use homing_ledger::{List, Photo, ReadHolders};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::layout::{self, NAMED};
use crate::store::Inner;

const EVERY: Duration = Duration::from_secs(5);
/// Longer than a backend takes to die, and its lease to lapse. It is counted back from a receipt.
const REACH_US: u64 = 60_000_000;

/// Spans the times of the receipts whose links have failed.
#[derive(Debug, Default)]
pub(crate) struct FailedLinks(Mutex<Option<RangeInclusive<u64>>>);

impl FailedLinks {
    pub fn add(&self, times: RangeInclusive<u64>) {
        let mut held = self.0.lock();
        let (first, last) = held.take().unwrap_or(times.clone()).into_inner();
        *held = Some(first.min(*times.start())..=last.max(*times.end()));
    }
}

impl Inner {
    /// Looks at the latest receipts when this backend starts, and whenever another has gone.
    pub async fn keep_linking(&self) {
        if self.shelf.folder().is_none() {
            return std::future::pending().await;
        }
        let started = Instant::now();
        // A fault that lasts is tried ever less often.
        let (mut failing_rounds, mut known) = (0_u64, None::<Vec<u64>>);
        loop {
            self.health.usable().await;
            if let Ok(holders) = self.ledger.run(&ReadHolders).await {
                let are_all_there = (known.as_ref())
                    .is_some_and(|known| known.iter().all(|it| holders.contains(it)));
                let first_run = known.is_none().then_some(started);
                if are_all_there || self.link_latest(first_run).await.is_ok() {
                    known = Some(holders);
                }
            }
            failing_rounds = self
                .failed_links
                .0
                .lock()
                .as_ref()
                .map_or(0, |_| failing_rounds + 1);
            let is_due = failing_rounds.is_power_of_two() || failing_rounds.is_multiple_of(64);
            let failed = self.failed_links.0.lock().take_if(|_| is_due);
            if let Some(times) = failed {
                for part in 0..self.ledger.parts() {
                    if self.link_all(part, &times).await.is_err() {
                        self.failed_links.add(times.clone());
                    }
                }
            }
            sleep(EVERY).await;
        }
    }

    /// A receipt that has been given since this backend `started` must not hide those of before an outage.
    async fn link_latest(&self, started: Option<Instant>) -> io::Result<()> {
        for part in 0..self.ledger.parts() {
            let mut lasts = vec![self.ledger.last_receipt_us(part).await?];
            if let Some(started) = started {
                let now_us = self.age_and_time(part).await?.1;
                let then_us = now_us.saturating_sub(started.elapsed().as_micros() as u64);
                lasts.push(self.ledger.last_receipt_before(part, then_us).await?);
            }
            lasts.dedup();
            for last_us in lasts.into_iter().flatten() {
                self.link_all(part, &(last_us.saturating_sub(REACH_US)..=last_us))
                    .await?;
            }
        }
        Ok(())
    }

    async fn link_all(&self, part: usize, times: &RangeInclusive<u64>) -> io::Result<()> {
        let mut list = List {
            since_us: *times.start(),
            before_us: times.end() + 1,
            ..List::default()
        };
        loop {
            let page = self.ledger.run_on(part, &list).await?;
            list.after = page.last().cloned();
            stream::iter(page)
                .for_each_concurrent(8, |it| self.link_if_absent(it))
                .await;
            if list.after.is_none() {
                return Ok(());
            }
        }
    }

    async fn link_if_absent(&self, photo: Photo) {
        let link = layout::under(NAMED, &photo.driver, &photo.item);
        if self
            .shelf
            .holds(&link, photo.bytes)
            .await
            .is_ok_and(|it| !it)
        {
            self.link(&photo).await;
        }
    }
}
