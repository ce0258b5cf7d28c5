//! The hand-over of updates to the application, one at a time, so that "read" means read.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, error::TryRecvError};
use tokio::task::JoinHandle;

use super::folder::Folder;
use super::gate::Gate;
use super::update_log::UpdateLog;
use crate::UpdateId;

/// An update's ID, whether it is kept, and its bytes.
type Offer = (UpdateId, bool, Vec<u8>);

/// Route updates. Leaving them unread holds back later updates, but no photo or ping. Drop it to
/// discard them, except for those that dispatch keeps, which wait for a later run.
#[derive(Debug)]
pub struct Updates {
    offers: mpsc::Receiver<Offer>,
    confirmed: mpsc::Sender<()>,
    next: Option<Next>,
    gate: Arc<Gate>,
    folder: Option<Arc<Folder>>,
    runtime: Handle,
}

/// An update that is in the log, and has yet to be called read.
#[derive(Debug, Default)]
struct Next {
    update: Vec<u8>,
    syncing: Option<JoinHandle<()>>,
    is_synced: bool,
    was_shown: bool,
    /// The application will confirm it by asking for another.
    was_received: bool,
}

/// The end of [`Updates`] that the client's task holds.
pub(super) struct Hatch {
    offers: mpsc::Sender<Offer>,
    confirmed: mpsc::Receiver<()>,
    is_occupied: bool,
}

pub(super) fn channel(gate: Arc<Gate>, folder: Option<Arc<Folder>>) -> (Hatch, Updates) {
    let (offering, offered) = mpsc::channel(1);
    let (confirming, confirmed) = mpsc::channel(1);
    let hatch = Hatch {
        offers: offering,
        confirmed,
        is_occupied: false,
    };
    let updates = Updates {
        offers: offered,
        confirmed: confirming,
        next: None,
        gate,
        folder,
        runtime: Handle::current(),
    };
    (hatch, updates)
}

impl Updates {
    /// Confirms the update that it gave last time, and then gives the next, or `None` once the client
    /// is gone. So ask again, or [`confirm`](Self::confirm), as soon as an update has been dealt
    /// with. It is cancel-safe.
    pub async fn recv(&mut self) -> Option<Vec<u8>> {
        self.confirm_received();
        self.prepare().await?;
        self.show(true)
    }

    /// Like [`Self::recv`], but it waits for nothing except the disk.
    pub fn try_recv(&mut self) -> Result<Vec<u8>, TryRecvError> {
        self.confirm_received();
        if self.next.is_none() {
            let offer = self.offers.try_recv()?;
            self.record(offer).ok_or(TryRecvError::Disconnected)?;
        }
        self.folder.as_deref().map(sync);
        self.show(true).ok_or(TryRecvError::Disconnected)
    }

    /// Gives the oldest update that has not been confirmed, and confirms nothing.
    pub async fn peek(&mut self) -> Option<Vec<u8>> {
        self.prepare().await?;
        self.show(false)
    }

    /// Says that the application has dealt with the update that it was last given, if any. Only then
    /// is it read. If the application ends first, the next run gets a kept update again. No later run
    /// shows any other, and its outcome is unknown.
    pub fn confirm(&mut self) {
        if self.next.take_if(|next| next.was_shown).is_some() {
            // If a loss of power undoes this, a retry is called unknown, and is still not shown.
            self.log(UpdateLog::confirm);
            _ = self.confirmed.try_send(());
        }
    }

    fn confirm_received(&mut self) {
        if self.next.as_ref().is_some_and(|next| next.was_received) {
            self.confirm();
        }
    }

    /// Waits until there is a next update, and a loss of power can no longer have it shown again.
    async fn prepare(&mut self) -> Option<()> {
        if self.next.is_none() {
            let offer = self.offers.recv().await?;
            self.record(offer)?;
        }
        if let (Some(next), Some(folder)) = (&mut self.next, &self.folder)
            && !next.is_synced
        {
            let folder = folder.clone();
            let begin = || self.runtime.spawn_blocking(move || sync(&folder));
            _ = next.syncing.get_or_insert_with(begin).await;
            next.is_synced = true;
        }
        Some(())
    }

    fn record(&mut self, (id, is_kept, update): Offer) -> Option<()> {
        self.log(|log| log.begin(id, is_kept))?;
        self.next = Some(Next {
            update,
            ..Next::default()
        });
        Some(())
    }

    fn show(&mut self, is_received: bool) -> Option<Vec<u8>> {
        self.log(UpdateLog::shown)?;
        let next = self.next.as_mut()?;
        (next.was_shown, next.was_received) = (true, is_received);
        Some(next.update.clone())
    }

    /// Gives `None` if the client has closed.
    fn log(&self, note: impl FnOnce(&mut UpdateLog)) -> Option<()> {
        (self.gate).pass(|| {
            _ = self
                .folder
                .as_ref()
                .map(|it| note(&mut it.update_log.lock()))
        })
    }
}

fn sync(folder: &Folder) {
    let file = folder.update_log.lock().file.clone();
    _ = folder.gate.pass(|| file.sync_data());
}

impl Hatch {
    pub fn is_occupied(&self) -> bool {
        self.is_occupied
    }

    pub fn offer(&mut self, offer: Offer) {
        self.is_occupied = true;
        _ = self.offers.try_send(offer);
    }

    /// Waits for the update on offer to go, and says whether the application read it. It is cancel-safe.
    pub async fn emptied(&mut self) -> bool {
        if !self.is_occupied {
            return std::future::pending().await;
        }
        let was_read = self.confirmed.recv().await.is_some();
        self.is_occupied = false;
        was_read
    }
}
