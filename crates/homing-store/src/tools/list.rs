//! Finds photos by the ledger.

use std::io;
use std::time::SystemTime;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use homing_ledger::{Get, List, Part, Photo};

use super::micros;
use crate::label::Mismatch;
use crate::rules::Services;
use crate::store::Inner;
use crate::{PhotoStore, shelf};

/// The default is every photo. Times are those of first receipts.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    pub driver: Option<String>,
    pub delivery: Option<String>,
    pub since: Option<SystemTime>,
    pub before: Option<SystemTime>,
}

impl Inner {
    /// A copy can be read, but only with its own ledger.
    async fn expect_own_ledger(&self) -> io::Result<()> {
        match self.compare(None).await? {
            Ok(_) | Err(Mismatch::Copy | Mismatch::Endpoint) => Ok(()),
            Err(mismatch) => Err(mismatch.into()),
        }
    }

    pub(super) async fn row(&self, driver: &str, delivery: &str) -> io::Result<Option<Photo>> {
        let (driver, delivery) = (driver.into(), delivery.into());
        self.run(&Get { driver, delivery }).await
    }

    /// Includes the photos that are erased.
    pub(super) fn rows(
        &self,
        selection: &Selection,
    ) -> impl Stream<Item = io::Result<Photo>> + use<'_> {
        let first = List {
            driver: selection.driver.clone(),
            since_us: selection.since.map_or(0, micros),
            before_us: selection.before.map_or(u64::MAX, micros),
            ..List::default()
        };
        let parts = match (&selection.driver, self.ledger.parts()) {
            (Some(driver), parts) => vec![Part::of_driver(driver, parts).index],
            (None, parts) => Vec::from_iter(0..parts),
        };
        let pages = stream::iter(parts).flat_map(move |part| {
            stream::try_unfold(first.clone(), move |list| async move {
                let page = self.ledger.run_on(part, &list).await?;
                let next = (page.last().cloned()).map(|last| List {
                    after: Some(last),
                    ..list
                });
                io::Result::Ok(next.map(|next| (stream::iter(page).map(Ok), next)))
            })
        });
        let delivery = selection.delivery.clone();
        let is_selected = move |photo: &Photo| delivery.iter().all(|it| *it == photo.delivery);
        (pages.try_flatten()).try_filter(move |it| future::ready(is_selected(it)))
    }
}

impl PhotoStore {
    /// The photos that have receipts and are not erased, from the ledger's index.
    pub fn list(&self, selection: &Selection) -> impl Stream<Item = io::Result<Photo>> + use<'_> {
        let photos = (self.0.rows(selection)).try_filter(|it| future::ready(!it.erased));
        (self.0.expect_own_ledger().map_ok(|()| photos)).try_flatten_stream()
    }

    /// Gives `None` if the delivery has no receipt or its photo is erased, and fails with
    /// `InvalidData` if that is missing or damaged.
    pub async fn read(&self, driver: &str, delivery: &str) -> io::Result<Option<Bytes>> {
        self.0.expect_own_ledger().await?;
        match self.0.row(driver, delivery).await? {
            Some(photo) if !photo.erased => self.0.whole(&photo).await.map(Some),
            _ => Ok(None),
        }
    }
}

impl Inner {
    pub(super) async fn whole(&self, photo: &Photo) -> io::Result<Bytes> {
        let fault = |what| {
            let text = format!("the photo at {} is {what}", photo.key);
            io::Error::new(io::ErrorKind::InvalidData, text)
        };
        let bytes = [(self.shelf.get(&photo.key).await?).ok_or_else(|| fault("missing"))?];
        if photo.digest.is_some_and(|it| it != shelf::digest(&bytes)) {
            return Err(fault("damaged"));
        }
        let [bytes] = bytes;
        Ok(bytes)
    }
}
