//! Whether a photo that a planned stop cut short could have finished within the grace period.
//!
//! The time that a photo needs is the time that it took when it was sent again.

use std::collections::HashMap;
use std::time::Duration;

use homing_courier::Name;

/// The photos that are under way, by phone and delivery.
#[derive(Default)]
pub(super) struct Uploads(HashMap<(u32, Name), Upload>);

#[derive(Default)]
struct Upload {
    /// When its latest attempt began.
    began: Duration,
    /// The most time that a grace period left to an attempt that was cut short.
    had: Option<Duration>,
}

impl super::Judge {
    /// A photo that a silent session is still carrying is sent from its start on another.
    pub fn photo_copied(&mut self) {
        self.results.photos.restarted += 1;
    }
}

impl Uploads {
    pub fn begin(&mut self, at: Duration, phone: u32, delivery: &Name) {
        self.0.entry((phone, delivery.clone())).or_default().began = at;
    }

    /// `usable_until` is `None` if it was no planned stop that ended the session.
    pub fn cut_short(&mut self, phone: u32, delivery: &Name, usable_until: Option<Duration>) {
        if let Some(upload) = self.0.get_mut(&(phone, delivery.clone())) {
            let had = usable_until.and_then(|until| until.checked_sub(upload.began));
            upload.had = upload.had.max(had);
        }
    }

    /// Whether an earlier attempt had the time that this one took.
    pub fn finish(&mut self, at: Duration, phone: u32, delivery: &Name) -> bool {
        (self.0.remove(&(phone, delivery.clone())))
            .is_some_and(|upload| upload.had >= Some(at.saturating_sub(upload.began)))
    }
}
