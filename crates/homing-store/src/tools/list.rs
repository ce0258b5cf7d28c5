//! Finds photos by the ledger.

use std::io;
use std::time::SystemTime;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use homing_ledger::{Draft, DraftId, Get, ItemId, List, ListDrafts, Part, Photo};

use super::micros;
use crate::label::Mismatch;
use crate::reconcile::is_undecided;
use crate::rules::Services;
use crate::store::Inner;
use crate::{PhotoStore, shelf};

/// The default is every photo. Times are those of first receipts.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    pub driver: Option<String>,
    pub delivery: Option<String>,
    /// An item's name, which is empty for a delivery's photo.
    pub name: Option<String>,
    pub since: Option<SystemTime>,
    pub before: Option<SystemTime>,
}

impl Selection {
    pub(super) fn has_item(&self, item: &ItemId) -> bool {
        self.delivery.iter().all(|it| *it == item.delivery)
            && self.name.iter().all(|it| *it == item.name)
    }

    pub(super) fn has_time(&self, at_us: u64) -> bool {
        (self.since.map_or(0, micros)..self.before.map_or(u64::MAX, micros)).contains(&at_us)
    }
}

impl Inner {
    /// A copy can be read, but only with its own ledger.
    pub(super) async fn expect_own_ledger(&self) -> io::Result<()> {
        match self.compare(self.stated_ledger().await?).await? {
            Ok(_) | Err(Mismatch::Copy | Mismatch::Endpoint) => Ok(()),
            Err(mismatch) => Err(mismatch.into()),
        }
    }

    pub(crate) async fn row(&self, driver: &str, item: &ItemId) -> io::Result<Option<Photo>> {
        let (driver, item) = (driver.into(), item.clone());
        self.run(&Get { driver, item }).await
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
        let pages = stream::iter(self.parts(selection)).flat_map(move |part| {
            stream::try_unfold(first.clone(), move |list| async move {
                let page = self.ledger.run_on(part, &list).await?;
                let next = (page.last().cloned()).map(|last| List {
                    after: Some(last),
                    ..list
                });
                io::Result::Ok(next.map(|next| (stream::iter(page).map(Ok), next)))
            })
        });
        let selection = selection.clone();
        (pages.try_flatten()).try_filter(move |it| future::ready(selection.has_item(&it.item)))
    }

    /// Includes those that have ended.
    pub(super) fn drafts(
        &self,
        selection: &Selection,
    ) -> impl Stream<Item = io::Result<Draft>> + use<'_> {
        let (driver, selection) = (selection.driver.clone(), selection.clone());
        let pages = stream::iter(self.parts(&selection)).flat_map(move |part| {
            let first = DraftId {
                driver: driver.clone().unwrap_or_default(),
                number: 0,
            };
            stream::try_unfold((first, driver.clone()), move |(after, driver)| async move {
                let mut page = self.ledger.run_on(part, &ListDrafts { after }).await?;
                page.retain(|draft| driver.iter().all(|it| *it == draft.id.driver));
                let next = page.last().map(|last| (last.id.clone(), driver));
                io::Result::Ok(next.map(|next| (stream::iter(page).map(Ok), next)))
            })
        });
        let is_selected =
            move |it: &Draft| selection.has_item(&it.item) && selection.has_time(it.at_us);
        (pages.try_flatten()).try_filter(move |it| future::ready(is_selected(it)))
    }

    fn parts(&self, selection: &Selection) -> Vec<usize> {
        match (&selection.driver, self.ledger.parts()) {
            (Some(driver), parts) => vec![Part::of_driver(driver, parts).index],
            (None, parts) => Vec::from_iter(0..parts),
        }
    }
}

impl PhotoStore {
    /// The photos that have receipts and are not erased, from the ledger's index.
    pub fn list(&self, selection: &Selection) -> impl Stream<Item = io::Result<Photo>> + use<'_> {
        let photos = (self.0.rows(selection))
            .try_filter(|it| future::ready(!it.erased && !is_undecided(it)));
        let driver = selection.driver.clone();
        let ready = async move {
            self.0.expect_own_ledger().await?;
            self.0.record_hidden(driver.as_deref()).await
        };
        ready.map_ok(|()| photos).try_flatten_stream()
    }

    /// The uploads that have pieces in the store and no outcome, by the time of their last pieces.
    pub fn unfinished(
        &self,
        selection: &Selection,
    ) -> impl Stream<Item = io::Result<Draft>> + use<'_> {
        let drafts = (self.0.drafts(selection)).try_filter(|it| future::ready(!it.has_ended));
        (self.0.expect_own_ledger().map_ok(|()| drafts)).try_flatten_stream()
    }

    /// Gives `None` if the item has no receipt or is erased, and fails with
    /// `InvalidData` if that is missing or damaged.
    pub async fn read(&self, driver: &str, item: impl Into<ItemId>) -> io::Result<Option<Bytes>> {
        self.0.expect_own_ledger().await?;
        self.0.record_hidden(Some(driver)).await?;
        match self.0.row(driver, &item.into()).await? {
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
        if is_undecided(photo) {
            return Err(fault("one of several, which `homing photos verify` names"));
        }
        let bytes = match photo.body() {
            Some(body) => [Bytes::copy_from_slice(body)],
            None => [(self.shelf.get(&photo.key).await?).ok_or_else(|| fault("missing"))?],
        };
        let has_other_size = bytes[0].len() as u64 != photo.bytes;
        if photo
            .digest
            .map_or(has_other_size, |it| it != shelf::digest(&bytes))
        {
            return Err(fault("damaged"));
        }
        let [bytes] = bytes;
        Ok(bytes)
    }
}
