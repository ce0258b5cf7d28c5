//! Whether a photo that a planned stop cut short could have finished within the grace period.
//!
//! The time that a photo needs is the time that it took when it was sent again. If it resumed, that
//! is scaled up to the bytes that the earlier attempt had to send.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use homing_courier::Name;

/// The photos that are under way, by phone and delivery.
#[derive(Default)]
pub(super) struct Uploads(HashMap<(u32, Name), Upload>);

#[derive(Default)]
struct Upload {
    /// When its latest attempt began.
    began: Duration,
    /// The share of the photo that this attempt need not send.
    skipped: f64,
    /// The most time for a whole photo that a grace period left to an attempt that was cut short.
    had: Option<Duration>,
}

impl Upload {
    fn for_whole_photo(&self, time: Duration) -> Duration {
        time.div_f64(1.0 - self.skipped)
    }
}

impl super::Judge {
    /// The photo that has just begun sends only this part of itself.
    pub fn photo_resumed(&mut self, phone: u32, delivery: &Name, part: Range<u64>) {
        self.results.photos.resumed += 1;
        if let Some(upload) = self.uploads.0.get_mut(&(phone, delivery.clone())) {
            upload.skipped = part.start as f64 / (part.end + 1) as f64;
        }
    }

    /// A photo that a silent session is still carrying is sent on another too.
    pub fn photo_copied(&mut self) {
        self.results.photos.restarted += 1;
    }
}

impl Uploads {
    pub fn begin(&mut self, at: Duration, phone: u32, delivery: &Name) {
        let upload = self.0.entry((phone, delivery.clone())).or_default();
        (upload.began, upload.skipped) = (at, 0.0);
    }

    /// `usable_until` is `None` if it was no planned stop that ended the session.
    pub fn cut_short(&mut self, phone: u32, delivery: &Name, usable_until: Option<Duration>) {
        if let Some(upload) = self.0.get_mut(&(phone, delivery.clone())) {
            let had = usable_until.and_then(|until| until.checked_sub(upload.began));
            upload.had = upload.had.max(had.map(|it| upload.for_whole_photo(it)));
        }
    }

    /// Whether an earlier attempt had the time that this one took.
    pub fn finish(&mut self, at: Duration, phone: u32, delivery: &Name) -> bool {
        (self.0.remove(&(phone, delivery.clone()))).is_some_and(|upload| {
            upload.had >= Some(upload.for_whole_photo(at.saturating_sub(upload.began)))
        })
    }
}
