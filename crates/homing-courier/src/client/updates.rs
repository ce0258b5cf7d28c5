//! The hand-over of updates to the application, one at a time, so that "read" means read.
//!
//! The disk has an update before the application is shown it, and has a kept update's confirmation
//! before a backend is told of that.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, error::TryRecvError};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

use super::folder::Folder;
use super::gate::Gate;
use super::update_log::UpdateLog;
use crate::UpdateLabel;

/// Between tries of a disk that is full or failing.
const DISK_PAUSE: Duration = Duration::from_secs(1);

type Offer = (UpdateLabel, Vec<u8>);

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
    saving: Option<JoinHandle<Option<()>>>,
    is_saved: bool,
    was_shown: bool,
    /// The application will confirm it by asking for another.
    was_received: bool,
}

/// The end of [`Updates`] that the client's task holds.
pub(super) struct Hatch {
    offers: mpsc::Sender<Offer>,
    confirmed: mpsc::Receiver<()>,
    offered: Option<UpdateLabel>,
    folder: Option<Arc<Folder>>,
    /// The confirmation of the update on offer, on its way to the disk.
    saving: Option<JoinHandle<Option<()>>>,
}

pub(super) fn channel(gate: Arc<Gate>, folder: Option<Arc<Folder>>) -> (Hatch, Updates) {
    let (offering, offered) = mpsc::channel(1);
    let (confirming, confirmed) = mpsc::channel(1);
    let hatch = Hatch {
        offers: offering,
        confirmed,
        offered: None,
        folder: folder.clone(),
        saving: None,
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

    /// Like [`Self::recv`], but it waits for nothing except one try of the disk.
    pub fn try_recv(&mut self) -> Result<Vec<u8>, TryRecvError> {
        self.confirm_received();
        if self.next.is_none() {
            let offer = self.offers.try_recv()?;
            self.record(offer).ok_or(TryRecvError::Disconnected)?;
        }
        if let Some(folder) = &self.folder
            && !try_save(folder).ok_or(TryRecvError::Disconnected)?
        {
            return Err(TryRecvError::Empty);
        }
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
            && !next.is_saved
        {
            let begin = || self.runtime.spawn(save(folder.clone()));
            let saved = next.saving.get_or_insert_with(begin).await;
            next.saving = None;
            saved.ok()??;
            next.is_saved = true;
        }
        Some(())
    }

    fn record(&mut self, (label, update): Offer) -> Option<()> {
        self.log(|log| log.begin(label))?;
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

/// Returns once the log is on the disk, or gives `None` if the client closes first.
async fn save(folder: Arc<Folder>) -> Option<()> {
    loop {
        let folder = folder.clone();
        if spawn_blocking(move || try_save(&folder)).await.ok()?? {
            return Some(());
        }
        sleep(DISK_PAUSE).await;
    }
}

fn try_save(folder: &Folder) -> Option<bool> {
    folder.gate.pass(|| UpdateLog::save(&folder.update_log))
}

impl Hatch {
    pub fn is_occupied(&self) -> bool {
        self.offered.is_some()
    }

    pub fn offer(&mut self, offer: Offer) {
        self.offered = Some(offer.0);
        _ = self.offers.try_send(offer);
    }

    /// Waits for the update on offer to go, and says whether the application read it. It is cancel-safe.
    pub async fn emptied(&mut self) -> bool {
        let Some(label) = self.offered else {
            return std::future::pending().await;
        };
        let was_read = self.saving.is_some() || self.confirmed.recv().await.is_some();
        // If a plain update's confirmation is lost, a retry is called unknown, and is still not shown.
        if let Some(folder) = self.folder.as_ref().filter(|_| was_read && label.is_kept) {
            let begin = || tokio::spawn(save(folder.clone()));
            _ = self.saving.get_or_insert_with(begin).await;
        }
        (self.offered, self.saving) = (None, None);
        was_read
    }
}
