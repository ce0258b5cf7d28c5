//! A folder that is imported, and how far its ledger is believed.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use homing_ledger::{Head, IsSealed, Ledger, LedgerId, Photo, PhotoKey};

use super::shared::{self, Shared};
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
    /// The names whose bytes may be another item's.
    pub shared: HashMap<String, Shared>,
}

/// A ledger bars this before it takes another store's keys, so that it never takes that store for its own backup.
pub(super) fn key_of_imported(ledger: LedgerId) -> PhotoKey {
    PhotoKey {
        key: format!("{LABEL}/imported/{ledger}"),
        ..Photo::default().photo_key()
    }
}

/// A finished move labels its folder for the importer, with a name that no labelling gives. No receipt was given there
/// since, so the folder's own ledger still tells all of it, and the move can be made again.
fn label_before_move(label: &Label, own: &Head, importer: LedgerId) -> Option<Label> {
    let has_moved = (label.ledger == importer || importer.succeeds(label.ledger))
        && !label.name.contains('-')
        && label.ledger != own.id
        && !label.ledger.succeeds(own.id);
    let name = own.site.as_ref().filter(|_| has_moved)?.label.clone();
    Some(Label {
        ledger: own.id,
        name,
    })
}

impl Source {
    /// Whether a write that neither ledger knows may have had a receipt.
    pub fn has_lost_receipts(&self) -> bool {
        self.is_own || self.is_behind
    }

    pub async fn open(folder: &Path, importer: LedgerId) -> io::Result<Self> {
        let mut store = PhotoStore::new(Location::Folder(folder.into()), Settings::default())?;
        let file = std::path::absolute(folder.join(LEDGER))?;
        Arc::get_mut(&mut store.0).expect("it is new").ledger =
            Ledger::new(homing_ledger::Location::Source(file)).for_a_command();
        let mut label = label::read(store.0.shelf.label().await?)
            .ok()
            .map(|it| it.0);
        let (head, fault) = match folder.join(LEDGER).try_exists()? {
            false => (None, None),
            true => match store.0.head().await {
                Ok(head) => (head, None),
                Err(error) => {
                    let remedy =
                        "If that ledger is beyond repair, move it away, to import the photos alone";
                    (None, Some(io::Error::other(format!("{error}. {remedy}"))))
                }
            },
        };
        if let Some((label, head)) = label.as_mut().zip(head.as_ref())
            && let Some(former) = label_before_move(label, head, importer)
            && store.ledger().run(&IsSealed).await?
        {
            *label = former;
        }
        let id = head.map(|it| it.id);
        let named = label.as_ref().map(|it| it.ledger).or(id);
        let has_ledger = id.is_some() && id == named;
        Ok(Self {
            has_ledger,
            is_behind: has_ledger && store.0.lacks_commits().await?.is_some(),
            is_own: named.is_some_and(|it| it == importer || importer.succeeds(it)),
            // Before the ledger, no photo had two names.
            shared: match label {
                Some(_) => shared::find(&store.0.shelf).await?,
                None => HashMap::new(),
            },
            store,
            label,
            fault,
        })
    }
}
