//! What a phone remembers of the updates that its application has read.

use std::collections::VecDeque;

use crate::protocol::{UpdateId, UpdateOutcome};

/// How many of the latest updates a phone can recognise when they come again.
pub const REMEMBERED_UPDATES: usize = 1024;
/// For this many senders, it also knows how far their older updates went.
pub const REMEMBERED_SENDERS: usize = 4096;

/// Remembering the IDs that it holds again, in their first order, rebuilds it.
#[derive(Debug, Default)]
pub struct Memory {
    /// The oldest is first.
    latest: VecDeque<Read>,
    /// Each sender's last ID to have left `latest`. The oldest is first.
    older: VecDeque<Read>,
}

#[derive(Clone, Copy, Debug)]
struct Read {
    id: UpdateId,
    is_picked: bool,
}

impl Memory {
    /// Returns the ID that it has given up to make room, if any.
    pub fn remember(&mut self, id: UpdateId) -> Option<UpdateId> {
        let is_full = self.latest.len() == REMEMBERED_UPDATES;
        let aged = self.latest.pop_front_if(|_| is_full);
        let is_picked = false;
        self.latest.push_back(Read { id, is_picked });
        let aged = aged?;
        let replaced = (self.older.iter()).rposition(|it| it.id.sender == aged.id.sender);
        let needless = replaced.or((self.older.len() == REMEMBERED_SENDERS).then_some(0));
        let forgotten = needless.and_then(|index| self.older.remove(index));
        self.older.push_back(aged);
        forgotten.map(|it| it.id)
    }

    /// Notes that a backend picked the sequence of the update that was remembered last.
    pub fn mark_picked(&mut self) {
        if let Some(last) = self.latest.back_mut() {
            last.is_picked = true;
        }
    }

    /// The sender's highest sequence, if a backend may pick one above it. That would overtake the
    /// next updates of a sender that numbers its own, so backends must have picked at least half.
    /// The rest are then retries whose first try never came, or strays.
    pub fn highest_to_pass(&self, sender: u64) -> Option<u64> {
        let reads = self.older.iter().chain(&self.latest);
        let mut reads = reads.filter(|it| it.id.sender == sender);
        let picked = reads.clone().filter(|it| it.is_picked).count();
        let is_left_to_backends = 2 * picked >= reads.clone().count();
        Some(
            reads
                .next_back()
                .filter(|_| is_left_to_backends)?
                .id
                .sequence,
        )
    }

    /// The outcome of an update that the application must not be shown.
    pub fn recall(&self, id: UpdateId) -> Option<UpdateOutcome> {
        let reaches = |it: &&Read| it.id.sender == id.sender && it.id.sequence >= id.sequence;
        let older = self.older.iter().find(reaches);
        Some(match older.or_else(|| self.latest.iter().find(reaches))? {
            read if read.id == id => UpdateOutcome::Read,
            _ if older.is_some() => UpdateOutcome::Unknown,
            _ => UpdateOutcome::Overtaken,
        })
    }
}
