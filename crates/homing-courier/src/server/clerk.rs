//! Turns a revoked driver away, and hands one session's photos to the store.

use std::sync::Arc;
use std::task::{Context, Poll};

use homing::{ConnectionId, StreamId};
use homing_store::{Sender, StoreError, Upload};

use super::Shared;
use crate::protocol::Desk;
use crate::{Fault, Name, Refusal};

pub(super) struct Clerk {
    shared: Arc<Shared>,
    session: ConnectionId,
    pub token_expiry_s: u64,
    photos: Vec<Photo>,
    pub met_revocation: bool,
}

pub(super) enum Progress {
    /// The stream may be read again.
    Room,
    Done(Result<(), Refusal>),
}

struct Photo {
    stream: StreamId,
    upload: Upload,
}

impl Clerk {
    pub fn new(shared: Arc<Shared>, session: ConnectionId) -> Self {
        Self {
            shared,
            session,
            token_expiry_s: 0,
            photos: Vec::new(),
            met_revocation: false,
        }
    }

    /// A session's photos are committed in the order of their streams, and `oldest` says whose turn it is.
    pub fn poll(
        &mut self,
        cx: &mut Context<'_>,
        oldest: impl FnOnce() -> Option<StreamId>,
    ) -> Poll<(StreamId, Progress)> {
        let first = self.photos.first().and_then(|_| oldest());
        for Photo { stream, upload } in &mut self.photos {
            upload.allow_commit(Some(*stream) == first);
            let (stream, Poll::Ready(progress)) = (*stream, upload.poll(cx)) else {
                continue;
            };
            let homing_store::Progress::Done(outcome) = progress else {
                return Poll::Ready((stream, Progress::Room));
            };
            let outcome = outcome.map_err(|error| refuse(upload, &error));
            self.abandon_photo(stream);
            return Poll::Ready((stream, Progress::Done(outcome)));
        }
        Poll::Pending
    }

    fn upload(&mut self, stream: StreamId) -> Option<&mut Upload> {
        let photo = self.photos.iter_mut().find(|photo| photo.stream == stream);
        photo.map(|photo| &mut photo.upload)
    }
}

fn refuse(upload: &Upload, error: &StoreError) -> Refusal {
    let (driver, delivery) = upload.names();
    let (driver, delivery) = (driver.escape_debug(), delivery.delivery.escape_debug());
    tracing::warn!(%driver, %delivery, %error, "refused a photo");
    match error {
        StoreError::Conflict => Refusal::Conflict,
        StoreError::OverQuota => Refusal::DiskFull,
        _ if error.is_full() => Refusal::DiskFull,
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
        match &*self.shared.admission.load() {
            Some(admits) if !admits(driver) => Err(Fault::Busy),
            _ => Ok(()),
        }
    }

    fn begin_photo(
        &mut self,
        stream: StreamId,
        driver: &Name,
        delivery: &Name,
    ) -> Result<(), Refusal> {
        let store = self.shared.store.as_ref().ok_or(Refusal::StoreFailed)?;
        let sender = Sender {
            driver: driver.as_str().into(),
            token_expiry_s: self.token_expiry_s,
            session: format!("{:?}", self.session),
        };
        let upload = store.upload_from(sender, delivery.as_str());
        self.photos.push(Photo { stream, upload });
        Ok(())
    }

    fn photo_room(&mut self, stream: StreamId) -> usize {
        self.upload(stream).map_or(0, Upload::room)
    }

    fn photo_bytes(&mut self, stream: StreamId, bytes: &[u8]) {
        if let Some(upload) = self.upload(stream) {
            upload.push(bytes);
        }
    }

    fn end_photo(&mut self, stream: StreamId) {
        if let Some(upload) = self.upload(stream) {
            upload.finish();
        }
    }

    fn abandon_photo(&mut self, stream: StreamId) {
        self.photos.retain(|photo| photo.stream != stream);
        self.photos.shrink_to_fit();
    }
}
