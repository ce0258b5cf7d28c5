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
    latest: VecDeque<UpdateId>,
    /// Each sender's last ID to have left `latest`. The oldest is first.
    older: VecDeque<UpdateId>,
}

impl Memory {
    /// Returns the ID that it has given up to make room, if any.
    pub fn remember(&mut self, id: UpdateId) -> Option<UpdateId> {
        let is_full = self.latest.len() == REMEMBERED_UPDATES;
        let aged = self.latest.pop_front_if(|_| is_full);
        self.latest.push_back(id);
        let aged = aged?;
        let replaced = self.older.iter().rposition(|it| it.sender == aged.sender);
        self.older.push_back(aged);
        // An update that has no order is the only one of its sender, so those are given up first.
        let crowded = (self.older.len() > REMEMBERED_SENDERS)
            .then(|| (self.older.iter().position(|it| it.sequence == 0)).unwrap_or(0));
        self.older.remove(replaced.or(crowded)?)
    }

    /// The outcome of an update that the application must not be shown.
    pub fn recall(&self, id: UpdateId) -> Option<UpdateOutcome> {
        let reaches = |it: &&UpdateId| it.sender == id.sender && it.sequence >= id.sequence;
        let older = self.older.iter().find(reaches);
        Some(match older.or_else(|| self.latest.iter().find(reaches))? {
            read if *read == id => UpdateOutcome::Read,
            _ if older.is_some() => UpdateOutcome::Unknown,
            _ => UpdateOutcome::Overtaken,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn updates_that_have_no_order_push_out_no_senders_sequence() {
        let (mut memory, id) = (Memory::default(), |sender, sequence| UpdateId {
            sender,
            sequence,
        });
        memory.remember(id(0, 5));
        (1..=10_000).for_each(|sender| _ = memory.remember(id(sender, 0)));
        assert_eq!(memory.recall(id(0, 5)), Some(UpdateOutcome::Read));
        assert_eq!(memory.older.len(), REMEMBERED_SENDERS);
    }
}
