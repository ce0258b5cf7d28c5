//! The hand-over of updates to the application, one at a time, so that "read" means read.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, error::TryRecvError};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use super::folder::Folder;
use super::gate::Gate;
use super::update_log::UpdateLog;
use crate::UpdateId;
use crate::protocol::Chooser;

/// An application may die between taking an update and seeing it. It has surely seen it once it asks
/// for the next. One that is busy with it instead is believed when it has lived this long.
const HAND_OVER: Duration = Duration::from_millis(200);

/// An update's ID, who chose its sequence, and its bytes.
type Offer = (Option<UpdateId>, Option<Chooser>, Vec<u8>);

/// The time that the application spends with an update.
#[derive(Debug)]
struct Absence {
    /// When the call that gave it had nothing left to do but return.
    began: Arc<OnceLock<Instant>>,
    /// The application has come back for another.
    ended: oneshot::Receiver<()>,
}

/// Route updates. Leaving them unread holds back later updates, but no photo or ping. Drop it to
/// discard them.
#[derive(Debug)]
pub struct Updates {
    offers: mpsc::Receiver<Offer>,
    taken: mpsc::Sender<Absence>,
    away: Option<oneshot::Sender<()>>,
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
        next: None,
        gate,
        folder,
        runtime: Handle::current(),
    };
    (hatch, updates)
}

impl Updates {
    /// The next update, or `None` once the client is gone. Once this has returned it, its sender is
    /// told that it was read, at the next call or within 200 ms. It is cancel-safe.
    pub async fn recv(&mut self) -> Option<Vec<u8>> {
        self.prepare().await?;
        self.hand_over()
    }

    /// Like [`Self::recv`], but it waits for nothing except the disk.
    pub fn try_recv(&mut self) -> Result<Vec<u8>, TryRecvError> {
        self.away = None;
        if self.next.is_none() {
            let offer = self.offers.try_recv()?;
            self.record(offer).ok_or(TryRecvError::Disconnected)?;
        }
        self.folder.as_deref().map(sync);
        self.hand_over().ok_or(TryRecvError::Disconnected)
    }

    /// Like [`Self::recv`], but the update is not called read, and stays the next, until
    /// [`Self::confirm`]. If the application ends first, its outcome stays unknown.
    pub async fn peek(&mut self) -> Option<Vec<u8>> {
        self.prepare().await?;
        self.log(UpdateLog::shown)?;
        let next = self.next.as_mut()?;
        next.was_shown = true;
        Some(next.update.clone())
    }

    /// Says that the application has dealt with the update that [`Self::peek`] gave, if any.
    pub fn confirm(&mut self) {
        if self.next.as_ref().is_some_and(|next| next.was_shown) {
            self.hand_over();
            self.log(UpdateLog::finish);
            self.away = None;
        }
    }

    /// Waits until there is a next update, and a loss of power can no longer have it shown again.
    async fn prepare(&mut self) -> Option<()> {
        self.away = None;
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

    fn record(&mut self, (id, chooser, update): Offer) -> Option<()> {
        self.log(|log| id.into_iter().for_each(|id| log.begin(id, chooser)))?;
        self.next = Some(Next {
            update,
            ..Next::default()
        });
        Some(())
    }

    fn hand_over(&mut self) -> Option<Vec<u8>> {
        self.log(UpdateLog::handed_over)?;
        let (update, (away, ended)) = (self.next.take()?.update, oneshot::channel());
        self.away = Some(away);
        let began = Arc::new(OnceLock::new());
        _ = self.taken.try_send(Absence {
            began: began.clone(),
            ended,
        });
        // Waking the client's task can cost this thread its turn, so that comes first.
        _ = began.set(Instant::now());
        Some(update)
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
async fn confirm(mut absence: Absence, folder: Option<Arc<Folder>>) {
    loop {
        let began = absence.began.get().copied();
        let end = began.unwrap_or_else(Instant::now) + HAND_OVER;
        if timeout_at(end, &mut absence.ended).await.is_ok() || began.is_some() {
            break;
        }
    }
    // If a loss of power undoes this, a retry is called unknown, and is still not shown.
    folder.map(|folder| folder.gate.pass(|| folder.update_log.lock().finish()));
}
