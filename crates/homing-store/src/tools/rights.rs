//! Tries what a store allows.

use std::io;

use futures_util::TryStreamExt;
use homing_ledger::TryRoom;

use crate::layout::{self, PHOTOS};
use crate::store::Inner;
use crate::{PhotoStore, trial};

impl Inner {
    /// A command calls this before it closes a ledger that it could not open again without writing here.
    pub(super) async fn expect_rights(&self) -> io::Result<()> {
        let key = layout::trial_key();
        self.shelf
            .in_folder(|it| it.expect_owner().and_then(|()| it.sweep()))
            .await?;
        self.shelf.put(&key, &["a trial".into()], None).await?;
        self.shelf.delete(&key).await
    }
}

impl PhotoStore {
    /// Fails unless a bucket's key has every right that backends and commands need.
    pub async fn check_rights(&self) -> io::Result<()> {
        let (shelf, key) = (&self.0.shelf, layout::trial_key());
        if shelf.folder().is_some() {
            return Ok(());
        }
        let lacks = |right: &'static str| {
            move |error| {
                io::Error::other(format!(
                    "the bucket's key must be allowed to {right} under {PHOTOS}/, and a trial failed: {error}"
                ))
            }
        };
        let written = trial::write_and_read(shelf, &key, 16, None).await;
        let parent = key.rsplit_once('/').map_or("", |it| it.0);
        let listed = shelf.list(parent).try_next().await;
        let deleted = shelf.delete(&key).await;
        written.map_err(lacks("write and read"))?;
        let unlisted = || io::Error::other("it does not list what was just written");
        (listed.and_then(|it| it.ok_or_else(unlisted))).map_err(lacks("list"))?;
        deleted.map_err(lacks("delete"))
    }

    /// Fails if a database has no room for a few hundred more receipts.
    pub async fn check_room(&self) -> io::Result<()> {
        if let Some(ledger) = &self.0.settings.ledger {
            // PostgreSQL would compress any other.
            let mut filler = vec![0; 256 << 10];
            fastrand::fill(&mut filler);
            ledger.run_everywhere(&TryRoom(filler)).await?;
        }
        Ok(())
    }

    /// Fails if a bucket's prefix leaves no room for the longest names. It works for all others.
    pub async fn check_prefix(&self) -> io::Result<()> {
        let (shelf, key) = (&self.0.shelf, layout::longest_key());
        if shelf.folder().is_some() {
            return Ok(());
        }
        let tried = async {
            shelf.put(&key, &[], None).await?;
            shelf.delete(&key).await
        };
        tried.await.map_err(|error| {
            let remedy = "if the service finds it too long, give the store a shorter prefix";
            io::Error::other(format!(
                "cannot use the longest key that a photo needs; {remedy}: {error}"
            ))
        })
    }
}
