//! The updates that a backend has sent on one session, and whose fate it does not know yet.

use thin_vec::ThinVec;

use super::UpdateError;

const MAX_BYTES: usize = 256 * 1024;
const MAX_UPDATES: usize = 1024;
/// A phone that leaves an update unanswered for this long is out of reach, or is not reading.
const PATIENCE_US: u64 = 10_000_000;

/// The oldest is first.
#[derive(Debug, Default)]
pub(super) struct Unanswered(ThinVec<Update>);

#[derive(Debug)]
struct Update {
    sent_us: u64,
    bytes: u32,
    /// Where it ends in the control stream, if the phone is of a kind that gives no answers.
    end: Option<u64>,
}

impl Unanswered {
    pub fn check_room(&self, bytes: usize, now_us: u64) -> Result<(), UpdateError> {
        let held: usize = self.0.iter().map(|update| update.bytes as usize).sum();
        let is_overdue = |oldest: &Update| now_us >= oldest.sent_us + PATIENCE_US;
        if held + bytes > MAX_BYTES
            || self.0.len() == MAX_UPDATES
            || self.0.first().is_some_and(is_overdue)
        {
            return Err(UpdateError::Backlog);
        }
        Ok(())
    }

    pub fn push(&mut self, bytes: usize, end: Option<u64>, sent_us: u64) {
        self.0.push(Update {
            sent_us,
            bytes: bytes as u32,
            end,
        });
    }

    /// Forgets the updates that will get no answer, once the transport has delivered them.
    pub fn acknowledged(&mut self, offset: u64) {
        self.0
            .retain(|update| update.end.is_none_or(|end| end > offset));
    }

    /// Forgets the oldest update that waits for an answer, and says whether there was one.
    pub fn answered(&mut self) -> bool {
        let oldest = self.0.iter().position(|update| update.end.is_none());
        let found = oldest.map(|index| self.0.remove(index)).is_some();
        if self.0.is_empty() {
            self.0.shrink_to_fit();
        }
        found
    }
}
