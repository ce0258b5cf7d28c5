//! The hand-over of updates to the application, one at a time, so that "read" means read.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::{self, error::TryRecvError};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::folder::Folder;
use super::gate::Gate;
use crate::UpdateId;

/// An application may die between taking an update and seeing it. It has surely seen it once it asks
/// for the next. One that is busy with it instead is believed when it has lived this long.
const HAND_OVER: Duration = Duration::from_millis(200);

type Offer = (Option<UpdateId>, Vec<u8>);
/// It ends when the application comes back for another update.
type Absence = oneshot::Receiver<()>;

/// Route updates. Leaving them unread holds back later updates, but no photo or ping. Drop it to
/// discard them.
#[derive(Debug)]
pub struct Updates {
    offers: mpsc::Receiver<Offer>,
    taken: mpsc::Sender<Absence>,
    away: Option<oneshot::Sender<()>>,
    gate: Arc<Gate>,
    folder: Option<Arc<Folder>>,
}

/// The end of [`Updates`] that the client's task holds.
pub(super) struct Hatch {
    offers: mpsc::Sender<Offer>,
    taken: mpsc::Receiver<Absence>,
    is_occupied: bool,
    folder: Option<Arc<Folder>>,
    confirming: Option<Pin<Box<dyn Future<Output = ()> + Send>>>,
}

pub(super) fn channel(gate: Arc<Gate>, folder: Option<Arc<Folder>>) -> (Hatch, Updates) {
    let (offering, offered) = mpsc::channel(1);
    let (taking, taken) = mpsc::channel(1);
    let hatch = Hatch {
        offers: offering,
        taken,
        is_occupied: false,
        folder: folder.clone(),
        confirming: None,
    };
    let updates = Updates {
        offers: offered,
        taken: taking,
        away: None,
        gate,
        folder,
    };
    (hatch, updates)
}

impl Updates {
    /// The next update, or `None` once the client is gone. Once this has returned it, its sender is
    /// told that it was read, at the next call or within 200 ms. It is cancel-safe.
    pub async fn recv(&mut self) -> Option<Vec<u8>> {
        self.away = None;
        let offer = self.offers.recv().await?;
        self.take(offer)
    }

    /// Like [`Self::recv`], but it does not wait.
    pub fn try_recv(&mut self) -> Result<Vec<u8>, TryRecvError> {
        self.away = None;
        let offer = self.offers.try_recv()?;
        self.take(offer).ok_or(TryRecvError::Disconnected)
    }

    fn take(&mut self, (id, update): Offer) -> Option<Vec<u8>> {
        self.gate.pass(|| {
            if let (Some(id), Some(folder)) = (id, &self.folder) {
                folder.update_log.lock().begin(id);
            }
        })?;
        let (away, absence) = oneshot::channel();
        self.away = Some(away);
        _ = self.taken.try_send(absence);
        Some(update)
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
        if self.confirming.is_none()
            && let Some(absence) = self.taken.recv().await
        {
            self.confirming = Some(Box::pin(confirm(absence, self.folder.clone())));
        }
        if let Some(confirming) = &mut self.confirming {
            confirming.await;
        }
        self.is_occupied = false;
        self.confirming.take().is_some()
    }
}

/// Waits until the update that was taken can be called read, and lets later runs call it so too.
async fn confirm(absence: Absence, folder: Option<Arc<Folder>>) {
    let seen = tokio::time::timeout(HAND_OVER, absence);
    let Some(folder) = folder else {
        return drop(seen.await);
    };
    let (gate, file) = (folder.gate.clone(), folder.update_log.lock().file.clone());
    _ = spawn_blocking(move || gate.pass(|| file.sync_data())).await;
    _ = seen.await;
    // If a loss of power undoes this, a retry is called unknown, and is still not shown.
    folder.gate.pass(|| folder.update_log.lock().finish());
}
