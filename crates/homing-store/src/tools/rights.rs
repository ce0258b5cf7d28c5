//! Tries what a store allows.

use std::io;

use futures_util::TryStreamExt;
use homing_ledger::TryRoom;
use tokio::time::Instant;

use crate::folder::Folder;
use crate::label::Accepted;
use crate::layout::{self, PHOTOS};
use crate::shelf::Shelf;
use crate::store::Inner;
use crate::trial::TRIAL_BYTES;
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

    /// Writes as much as a photo has and reads it back, and says when that began. The caller deletes it.
    pub(crate) async fn try_a_photo(&self, key: &str, store: &Accepted) -> io::Result<Instant> {
        self.shelf.in_folder(Folder::sweep).await?;
        self.spare_ballast(TRIAL_BYTES as u64).await?;
        trial::try_spool(&self.failed_spool).await?;
        let began = Instant::now();
        trial::write_and_read(&self.shelf, key, TRIAL_BYTES, Some(store.written)).await?;
        Ok(began)
    }

    pub(crate) async fn expect_lasting_label(&self) -> io::Result<()> {
        match &self.shelf {
            Shelf::Bucket(service) => service.expect_lasting_label().await,
            Shelf::Folder(_) => Ok(()),
        }
    }
}

impl PhotoStore {
    /// Fails if a backend that started now, and alone, would not come to store photos, or a rule of the bucket's will stop it.
    /// Only a folder's owner may write there, so for anyone else that trial is left out.
    pub async fn check_service(&self) -> io::Result<()> {
        let (store, key) = (&self.0, layout::trial_key());
        let accepted = store.look().await?;
        if store.has_marks() {
            store.find_newest_photos().await??;
        }
        if store.shelf.in_folder(Folder::expect_owner).await.is_ok() {
            let tried = store.try_a_photo(&key, &accepted).await;
            tried.and(store.shelf.delete(&key).await)?;
        }
        store.expect_lasting_label().await
    }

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

    /// Fails if a database has no room for a few hundred more receipts, or if a folder's disk is too small for its own ledger.
    pub async fn check_room(&self) -> io::Result<()> {
        if let Some(ledger) = &self.0.settings.ledger {
            // PostgreSQL would compress any other.
            let mut filler = vec![0; 256 << 10];
            fastrand::fill(&mut filler);
            ledger.run_everywhere(&TryRoom(filler)).await?;
        } else {
            self.0
                .shelf
                .in_folder(|it| it.expect_disk_for_ledger())
                .await?;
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
