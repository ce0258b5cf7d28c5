//! A folder's own ledger, and its move into a database.

use std::{fs, io};

use homing_ledger::{Error, LedgerId, Refusal, State};

use crate::folder::{self, Folder};
use crate::label::Mismatch;
use crate::layout::LEDGER;
use crate::store::Inner;
use crate::{PhotoStore, Settings};

/// Stands in a folder whose own ledger has moved, so that old settings do not make it a new one.
const MOVED: &str = "v1/ledger-has-moved";

impl Inner {
    /// This folder with its own ledger, if it has one and the settings name a database.
    pub(super) fn with_own_ledger(&self) -> io::Result<Option<PhotoStore>> {
        let folder = self
            .shelf
            .folder()
            .filter(|_| self.settings.ledger.is_some());
        let has_own = folder.map_or(Ok(false), |it| it.root.join(LEDGER).try_exists())?;
        has_own
            .then(|| PhotoStore::new(self.location.clone(), Settings::default()))
            .transpose()
    }

    /// Seals the folder's own ledger, if that is `id`, and copies it into a database that no store has used.
    /// If it did, it says whether that ledger was fit to give receipts. If `id` `is_lost`, a backup of the one that moved into it will do.
    pub(super) async fn take_over_own_ledger(
        &self,
        id: LedgerId,
        is_lost: bool,
    ) -> io::Result<Option<bool>> {
        let head = self.head().await?;
        let is_unused = (head.iter())
            .all(|it| it.id.succeeds(id) && it.site.is_none() && it.state == State::Importing);
        let Some(own) = self.with_own_ledger()?.filter(|_| is_unused) else {
            return Ok(None);
        };
        let own_id = own.0.head().await?.map(|it| it.id);
        if !own_id.is_some_and(|it| it == id || (is_lost && id.succeeds(it))) {
            return Ok(None);
        }
        let was_fit = own_id == Some(id)
            && match own.0.compare(None).await? {
                // An earlier run of this move was cut short.
                Err(Mismatch::Closed) => own.0.was_closed_for_a_label().await?,
                compared => compared.is_ok(),
            }
            && own.0.lacks_commits().await?.is_none();
        self.expect_rights().await?;
        self.ledger.expect(head.map_or(id.successor(), |it| it.id));
        // Another run of this command may have been quicker to make it.
        if let Err(Error::Refused(Refusal::OtherLedger { found, .. })) = self.ledger.create().await
            && found.succeeds(id)
        {
            self.ledger.expect(found);
        }
        self.ledger.create().await?;
        own.0.seal().await?;
        let copied = self.ledger.copy_from(own.ledger()).await;
        copied.map_err(|it| super::create::left_closed(it.into()))?;
        Ok(Some(was_fit))
    }

    /// Call it once the database is accepted. The ledger that it came from holds small items, which no erasure would reach.
    pub(super) async fn remove_moved_ledger(&self) -> io::Result<()> {
        let Some(own) = self.with_own_ledger()? else {
            return Ok(());
        };
        // One with the database's ID was replaced and not moved, so it may hold what nothing else does.
        let id = self.head().await?.map(|it| it.id);
        let is_marked = self.shelf.get(MOVED).await?.is_some();
        let has_moved = match own.0.head().await {
            Ok(Some(head)) if head.state != State::Open => Some(head.id) != id,
            // A backup from before the move has brought it back.
            Ok(Some(head)) if is_marked || id.is_some_and(|it| it.succeeds(head.id)) => {
                self.knows_receipts_of_own_ledger(head.id).await?
            }
            // An earlier run was cut short as it deleted the files.
            _ => is_marked,
        };
        if !has_moved {
            if is_marked {
                tracing::warn!(
                    "{LEDGER} may have receipts that the database lacks, and no deletion reaches it: `import` the whole backup that it came from, and then delete it"
                );
            }
            return Ok(());
        }
        self.shelf.in_folder(remove_ledger).await
    }

    /// Makes the file of a folder's own ledger, if it is to have one.
    pub(super) async fn make_own_ledger(&self) -> io::Result<()> {
        if self.settings.ledger.is_some() {
            return Ok(());
        }
        if self.shelf.get(MOVED).await?.is_some() {
            return Err(io::Error::other(format!(
                "this folder's ledger has moved into a database: name that in courier.ledger. If it is lost, name an empty one, or delete {MOVED}"
            )));
        }
        self.shelf.in_folder(Folder::make_ledger_file).await
    }
}

/// The ledger's own name goes last, so that another run finds what this one leaves.
fn remove_ledger(folder: &Folder) -> io::Result<()> {
    folder.write(
        MOVED,
        &["This folder's ledger has moved into a database.\n".into()],
    )?;
    let directory = folder.root.join("v2");
    for entry in fs::read_dir(&directory)? {
        let key = format!("v2/{}", entry?.file_name().display());
        if key.starts_with(LEDGER) && key != LEDGER {
            folder.delete(&key)?;
        }
    }
    folder.delete(LEDGER)?;
    folder::sync(&directory)
}
