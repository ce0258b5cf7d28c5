//! A folder that is imported, and how far its ledger is believed.

use std::io;
use std::path::Path;

use homing_ledger::{LedgerId, Photo, PhotoKey};

use crate::label::{self, Label};
use crate::layout::{LABEL, LEDGER};
use crate::{Location, PhotoStore, Settings};

pub(super) struct Source {
    pub store: PhotoStore,
    /// An earlier release's folder has none.
    pub label: Option<Label>,
    /// It has a ledger of its own, which its label names.
    pub has_ledger: bool,
    /// Why its own ledger cannot be read.
    pub fault: Option<io::Error>,
    /// Its own ledger lacks commits that it has confirmed.
    pub is_behind: bool,
    /// It is a backup of the store that imports it, or what is left of that.
    pub is_own: bool,
}

/// A ledger bars this before it takes another store's keys, so that it never takes that store for its own backup.
pub(super) fn key_of_imported(ledger: LedgerId) -> PhotoKey {
    PhotoKey {
        key: format!("{LABEL}/imported/{ledger}"),
        ..Photo::default().photo_key()
    }
}

impl Source {
    /// Whether a write that neither ledger knows may have had a receipt.
    pub fn has_lost_receipts(&self) -> bool {
        self.is_own || self.is_behind
    }

    pub async fn open(folder: &Path, importer: LedgerId) -> io::Result<Self> {
        let store = PhotoStore::new(Location::Folder(folder.into()), Settings::default())?;
        let label = label::read(store.0.shelf.label().await?)
            .ok()
            .map(|it| it.0);
        let (id, fault) = match folder.join(LEDGER).try_exists()? {
            false => (None, None),
            true => match store.0.head().await {
                Ok(head) => (head.map(|it| it.id), None),
                Err(error) => {
                    let remedy =
                        "If that ledger is beyond repair, move it away, to import the photos alone";
                    (None, Some(io::Error::other(format!("{error}. {remedy}"))))
                }
            },
        };
        let named = label.as_ref().map(|it| it.ledger).or(id);
        let has_ledger = id.is_some() && id == named;
        Ok(Self {
            has_ledger,
            is_behind: has_ledger && store.0.lacks_commits().await?.is_some(),
            is_own: named.is_some_and(|it| it == importer || importer.succeeds(it)),
            store,
            label,
            fault,
        })
    }
}
