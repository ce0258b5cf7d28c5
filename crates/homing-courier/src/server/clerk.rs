//! Turns a revoked driver away, and hands one session's photos to the store.

use std::sync::Arc;
use std::task::{Context, Poll};

use homing::StreamId;
use homing_store::{StoreError, Upload};

use super::Shared;
use super::vetting::Wait;
use crate::protocol::Desk;
use crate::{Fault, Name, Refusal};

pub(super) struct Clerk {
    shared: Arc<Shared>,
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
    /// Set while it is whole, and waits to hear whether it may be stored.
    clearance: Option<Wait<bool>>,
}

impl Clerk {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            photos: Vec::new(),
            met_revocation: false,
        }
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<(StreamId, Progress)> {
        for Photo {
            stream,
            upload,
            clearance,
        } in &mut self.photos
        {
            match clearance.as_mut().map(|it| it.as_mut().poll(cx)) {
                Some(Poll::Ready(true)) => {
                    *clearance = None;
                    upload.finish();
                }
                Some(Poll::Ready(false)) => {
                    upload.count_failure();
                    let error = std::io::Error::other("cannot read the revocations in the store");
                    let (stream, refusal) = (*stream, refuse(upload, &error.into()));
                    self.abandon_photo(stream);
                    return Poll::Ready((stream, Progress::Done(Err(refusal))));
                }
                Some(Poll::Pending) | None => {}
            }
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
    let (driver, delivery) = (driver.escape_debug(), delivery.escape_debug());
    tracing::warn!(%driver, %delivery, %error, "refused a photo");
    match error {
        StoreError::Conflict => Refusal::Conflict,
        _ if error.is_full() => Refusal::DiskFull,
        _ => Refusal::StoreFailed,
    }
}

impl Desk for Clerk {
    fn admit(&mut self, driver: &Name, expiry_s: u64) -> Result<(), Fault> {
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
        let upload = store.upload(driver.as_str(), delivery.as_str());
        self.photos.push(Photo {
            stream,
            upload,
            clearance: None,
        });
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
        if let Some(photo) = self.photos.iter_mut().find(|photo| photo.stream == stream) {
            photo.clearance = self.shared.vetting.clearance();
            if photo.clearance.is_none() {
                photo.upload.finish();
            }
        }
    }

    fn abandon_photo(&mut self, stream: StreamId) {
        self.photos.retain(|photo| photo.stream != stream);
        self.photos.shrink_to_fit();
    }
}
