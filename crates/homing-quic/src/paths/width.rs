//! What is known of whether a path carries full packets. One that does not is as good as dead,
//! though small packets pass. See `journal/bugs/narrow-path-stalls-download.md`.

use crate::Time;

/// After this many losses of full packets in a row, the path may be too narrow for them.
const NARROW_AFTER: u8 = 3;
/// The same for the server's signs of loss, each of which follows several losses.
const NARROW_AFTER_SIGNS: u8 = 2;

/// How often full packets have been lost since one arrived.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FullLosses {
    count: u8,
    /// Losses that are found at one moment count once.
    last: u16,
}

impl FullLosses {
    pub fn note(&mut self, now: Time, arrived: bool) {
        let now = now.as_micros() as u16;
        let is_new = std::mem::replace(&mut self.last, now) != now;
        self.count = match arrived {
            true => 0,
            false => self.count.saturating_add(is_new.into()),
        };
    }

    pub fn any(&self) -> bool {
        self.count > 0
    }

    pub fn are_many(&self) -> bool {
        self.count >= NARROW_AFTER
    }
}

/// A client's doubts about a path. All its ports share them, and a padded challenge's answer ends them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Width {
    pub up: FullLosses,
    /// The server's signs of loss since a full packet came.
    pub signs: u8,
    /// A session would leave another path for this one, so it must prove its width first.
    pub is_on_trial: bool,
}

impl Width {
    pub fn may_be_narrow(&self) -> bool {
        self.up.are_many() || self.signs >= NARROW_AFTER_SIGNS
    }

    /// Whether challenges are padded, and only the answer to such a one counts. A full fleet
    /// sheds large packets first, so their loss then says nothing of the path.
    pub fn needs_proof(&self, crowded: bool) -> bool {
        !crowded && (self.is_on_trial || self.may_be_narrow())
    }
}
