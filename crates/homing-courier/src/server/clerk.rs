//! Turns a revoked driver away, and hands one session's items to the store.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use homing::{ConnectionId, StreamId};
use homing_store::drafts::Resumption;
use homing_store::{Item, ItemId, Sender, StoreError, Trouble, Upload};
use thin_vec::ThinVec;

use super::Shared;
use crate::protocol::{Desk, Heading, Saved};
use crate::{Fault, Name, Refusal};

/// A failure may be the first sign of an outage, so an item is deferred this often before it is blamed.
const EXCUSES: usize = 2;
const REMEMBERED_EXCUSES: usize = 64;

pub(super) struct Clerk {
    shared: Arc<Shared>,
    session: ConnectionId,
    pub token_expiry_s: u64,
    uploads: Vec<(StreamId, Upload)>,
    /// The items of the latest failures that were excused. The oldest is first.
    excused: ThinVec<ItemId>,
    pub met_revocation: bool,
    pub doubted_token: Option<Box<str>>,
    /// They are handed on once the session is unlocked.
    pub service_streams: ThinVec<(StreamId, Name)>,
}

pub(super) enum Progress {
    /// The stream may be read again.
    Room,
    Saved(Saved),
    Done(Result<(), Refusal>),
}

impl Clerk {
    pub fn new(shared: Arc<Shared>, session: ConnectionId) -> Self {
        Self {
            shared,
            session,
            token_expiry_s: 0,
            uploads: Vec::new(),
            excused: ThinVec::new(),
            met_revocation: false,
            doubted_token: None,
            service_streams: ThinVec::new(),
        }
    }

    pub fn has_uploads(&self) -> bool {
        !self.uploads.is_empty()
    }

    pub fn poll(
        &mut self,
        cx: &mut Context<'_>,
        may_commit: impl Fn(StreamId) -> bool,
    ) -> Poll<(StreamId, Progress)> {
        for (stream, upload) in &mut self.uploads {
            upload.allow_commit(may_commit(*stream));
            let (stream, Poll::Ready(progress)) = (*stream, upload.poll(cx)) else {
                continue;
            };
            let progress = match progress {
                homing_store::Progress::Room => Progress::Room,
                homing_store::Progress::Saved { draft, bytes } => {
                    Progress::Saved(Saved { draft, bytes })
                }
                homing_store::Progress::Done(outcome) => {
                    let outcome = outcome.map_err(|error| match refuse(upload, &error) {
                        Refusal::StoreFailed if excuse(&mut self.excused, upload.names().1) => {
                            Refusal::Deferred
                        }
                        refusal => refusal,
                    });
                    self.abandon_item(stream, false);
                    Progress::Done(outcome)
                }
            };
            return Poll::Ready((stream, progress));
        }
        Poll::Pending
    }

    fn with_upload<T: Default>(
        &mut self,
        stream: StreamId,
        act: impl FnOnce(&mut Upload) -> T,
    ) -> T {
        let found = self.uploads.iter_mut().find(|(it, _)| *it == stream);
        found.map(|(_, upload)| act(upload)).unwrap_or_default()
    }
}

fn excuse(excused: &mut ThinVec<ItemId>, id: &ItemId) -> bool {
    let is_excused = excused.iter().filter(|it| *it == id).count() < EXCUSES;
    excused.extend(is_excused.then(|| id.clone()));
    if excused.len() > REMEMBERED_EXCUSES {
        excused.remove(0);
    }
    is_excused
}

fn refuse(upload: &Upload, error: &StoreError) -> Refusal {
    let (driver, ItemId { delivery, name }) = upload.names();
    let (driver, delivery) = (driver.escape_debug(), delivery.escape_debug());
    let name = (!name.is_empty()).then_some(name);
    tracing::warn!(%driver, %delivery, name, %error, "refused a photo");
    match error {
        StoreError::Conflict => Refusal::Conflict,
        StoreError::PiecesLost => Refusal::PiecesLost,
        StoreError::OverQuota => Refusal::DiskFull,
        _ if error.is_full() => Refusal::DiskFull,
        // These would meet any of the driver's items.
        StoreError::Revoked => Refusal::Deferred,
        StoreError::Io(error) if error.get_ref().is_some_and(|it| it.is::<Trouble>()) => {
            Refusal::Deferred
        }
        _ => Refusal::StoreFailed,
    }
}

impl Desk for Clerk {
    fn admit(&mut self, driver: &Name, expiry_s: u64) -> Result<(), Fault> {
        self.token_expiry_s = expiry_s;
        self.met_revocation = self.shared.roster.lock().is_revoked(driver, expiry_s);
        if self.met_revocation {
            return Err(Fault::InvalidToken);
        }
        let is_closed = self.shared.roster.lock().is_closed;
        match &*self.shared.admission.load() {
            _ if is_closed => Err(Fault::Busy),
            Some(admits) if !admits(driver) => Err(Fault::Busy),
            _ => Ok(()),
        }
    }

    fn doubt(&mut self, token: &str) {
        self.doubted_token = Some(token.into());
    }

    fn open_service(&mut self, stream: StreamId, service: Name) -> Result<(), Refusal> {
        self.service_streams.push((stream, service));
        Ok(())
    }

    fn begin_item(
        &mut self,
        stream: StreamId,
        driver: &Name,
        heading: &Heading,
    ) -> Result<(), Refusal> {
        let store = self.shared.store.as_ref().ok_or(Refusal::StoreFailed)?;
        let sender = Sender {
            driver: driver.as_str().into(),
            token_expiry_s: self.token_expiry_s,
            session: match self.shared.lease.load(Relaxed) {
                0 => format!("{:?}", self.session),
                lease => format!("{:?} {lease}", self.session),
            },
        };
        let item = Item {
            id: ItemId {
                delivery: heading.id.delivery.as_str().into(),
                name: heading.id.name.as_ref().map_or("", Name::as_str).into(),
            },
            headers: heading.headers.as_map().clone(),
            is_small: heading.is_small(),
            resumption: heading.resumption.map(|it| Resumption {
                draft: it.saved.draft,
                offset: it.saved.bytes,
                digest: it.digest,
            }),
        };
        self.uploads.push((stream, store.upload_from(sender, item)));
        Ok(())
    }

    fn item_room(&mut self, stream: StreamId) -> usize {
        self.with_upload(stream, Upload::room)
    }

    fn item_bytes(&mut self, stream: StreamId, bytes: &[u8]) {
        self.with_upload(stream, |upload| upload.push(bytes));
    }

    fn save_piece(&mut self, stream: StreamId) {
        self.with_upload(stream, Upload::save);
    }

    fn end_item(&mut self, stream: StreamId) {
        self.with_upload(stream, Upload::finish);
    }

    fn abandon_item(&mut self, stream: StreamId, is_cancelled: bool) {
        let abandoned = self.uploads.extract_if(.., |(it, _)| *it == stream);
        (abandoned.filter(|_| is_cancelled)).for_each(|(_, upload)| upload.cancel());
        self.uploads.shrink_to_fit();
    }
}
