//! The hand-over of updates to the application, one at a time, so that "read" means read.

use std::fs::File;
use std::sync::Arc;

use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::update_log::UpdateLog;
use crate::UpdateId;

type Offer = (Option<UpdateId>, Vec<u8>);

/// Route updates. Leaving them unread holds back later updates, but no photo or ping. Drop it to
/// discard them.
#[derive(Debug)]
pub struct Updates {
    offers: mpsc::Receiver<Offer>,
    taken: mpsc::Sender<()>,
    log: Option<UpdateLog>,
}

/// The end of [`Updates`] that the client's task holds.
pub(super) struct Hatch {
    offers: mpsc::Sender<Offer>,
    taken: mpsc::Receiver<()>,
    is_occupied: bool,
    log: Option<Arc<File>>,
    /// Makes the record of the update that was taken durable.
    syncing: Option<JoinHandle<()>>,
}

pub(super) fn channel(log: Option<UpdateLog>) -> (Hatch, Updates) {
    let (offering, offered) = mpsc::channel(1);
    let (taking, taken) = mpsc::channel(1);
    let hatch = Hatch {
        offers: offering,
        taken,
        is_occupied: false,
        log: log.as_ref().map(|log| log.file.clone()),
        syncing: None,
    };
    let updates = Updates {
        offers: offered,
        taken: taking,
        log,
    };
    (hatch, updates)
}

impl Updates {
    /// The next update, or `None` once the client is gone. Its sender is told that it was read when
    /// this returns it. It is cancel-safe.
    pub async fn recv(&mut self) -> Option<Vec<u8>> {
        let offer = self.offers.recv().await?;
        Some(self.take(offer))
    }

    /// Like [`Self::recv`], but it does not wait.
    pub fn try_recv(&mut self) -> Result<Vec<u8>, mpsc::error::TryRecvError> {
        let offer = self.offers.try_recv()?;
        Ok(self.take(offer))
    }

    fn take(&mut self, (id, update): Offer) -> Vec<u8> {
        if let (Some(id), Some(log)) = (id, &mut self.log) {
            // If the disk fails, this run of the application still remembers the update.
            _ = log.record(id);
        }
        _ = self.taken.try_send(());
        update
    }
}

impl Hatch {
    pub fn is_occupied(&self) -> bool {
        self.is_occupied
    }

    pub fn offer(&mut self, id: Option<UpdateId>, update: &[u8]) {
        self.is_occupied = true;
        _ = self.offers.try_send((id, update.to_vec()));
    }

    /// Waits for the update on offer to go, and says whether the application read it. With a folder,
    /// that is said only once a loss of power can no longer undo it. It is cancel-safe.
    pub async fn emptied(&mut self) -> bool {
        if !self.is_occupied {
            return std::future::pending().await;
        }
        let was_read = self.syncing.is_some() || self.taken.recv().await.is_some();
        if let Some(log) = self.log.clone().filter(|_| was_read) {
            let sync = || spawn_blocking(move || drop(log.sync_data()));
            _ = self.syncing.get_or_insert_with(sync).await;
            self.syncing = None;
        }
        self.is_occupied = false;
        was_read
    }
}
