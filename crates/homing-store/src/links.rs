//! Makes the links of a folder's photos whose backend died between its commit and its link.

use std::io;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use homing_ledger::{List, Photo, ReadHolders};
use tokio::time::sleep;

use crate::layout::{self, NAMED};
use crate::store::Inner;

const EVERY: Duration = Duration::from_secs(5);
/// Longer than a backend takes to die, and its lease to lapse. It is counted back from a receipt.
const REACH_US: u64 = 60_000_000;

impl Inner {
    /// Looks at the latest receipts when this backend starts, and whenever another has gone.
    pub async fn keep_linking(&self) {
        if self.shelf.folder().is_none() {
            return std::future::pending().await;
        }
        let mut known: Option<Vec<u64>> = None;
        loop {
            self.health.usable().await;
            if let Ok(holders) = self.ledger.run(&ReadHolders).await {
                let are_all_there = (known.as_ref())
                    .is_some_and(|known| known.iter().all(|it| holders.contains(it)));
                if are_all_there || self.link_latest().await.is_ok() {
                    known = Some(holders);
                }
            }
            sleep(EVERY).await;
        }
    }

    async fn link_latest(&self) -> io::Result<()> {
        for part in 0..self.ledger.parts() {
            let Some(last_us) = self.ledger.last_receipt_us(part).await? else {
                continue;
            };
            let mut list = List {
                since_us: last_us.saturating_sub(REACH_US),
                before_us: last_us + 1,
                ..List::default()
            };
            loop {
                let page = self.ledger.run_on(part, &list).await?;
                list.after = page.last().cloned();
                stream::iter(page)
                    .for_each_concurrent(8, |it| self.link_if_absent(it))
                    .await;
                if list.after.is_none() {
                    break;
                }
            }
        }
        Ok(())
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
