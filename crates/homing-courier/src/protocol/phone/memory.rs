//! What a phone remembers of the updates that it has handed to its application.

use std::collections::VecDeque;

use crate::protocol::{UpdateId, UpdateLabel, UpdateOutcome};

/// How many of the latest updates a phone can recognise when they come again.
pub const REMEMBERED_UPDATES: usize = 1024;
/// For this many senders, it also knows how far their older updates went.
pub const REMEMBERED_SENDERS: usize = 4096;

/// An update that the application may have got.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HandedOver {
    pub id: UpdateId,
    pub identity: UpdateId,
    pub digest: Option<u64>,
    /// Otherwise the application ended first, and nobody knows whether it dealt with the update.
    pub is_confirmed: bool,
}

impl HandedOver {
    pub fn confirmed(label: UpdateLabel) -> Self {
        Self {
            id: label.id,
            identity: label.identity,
            digest: label.digest,
            is_confirmed: true,
        }
    }
}

/// Remembering the updates that it holds again, in their first order, rebuilds it.
#[derive(Debug, Default)]
pub struct Memory {
    /// The oldest is first.
    latest: VecDeque<HandedOver>,
    /// Each sender's last update to have left `latest`. The oldest is first.
    older: VecDeque<HandedOver>,
}

impl Memory {
    /// Returns the ID that it has given up to make room, if any.
    pub fn remember(&mut self, update: HandedOver) -> Option<UpdateId> {
        let is_full = self.latest.len() == REMEMBERED_UPDATES;
        let aged = self.latest.pop_front_if(|_| is_full);
        self.latest.push_back(update);
        let aged = aged?;
        let replaced = (self.older.iter()).rposition(|it| it.id.sender == aged.id.sender);
        self.older.push_back(aged);
        // An update that has no order is the only one of its sender, so those are given up first.
        let crowded = (self.older.len() > REMEMBERED_SENDERS)
            .then(|| (self.older.iter().position(|it| it.id.sequence == 0)).unwrap_or(0));
        Some(self.older.remove(replaced.or(crowded)?)?.id)
    }

    /// The outcome of an update that the application must not be shown. Only what the application
    /// has confirmed can make it read or overtaken, and nothing else holds back one that is kept.
    pub fn recall(&self, label: UpdateLabel) -> Option<UpdateOutcome> {
        let is_after = |one: UpdateId, other: UpdateId| {
            one.sender == other.sender && one.sequence > other.sequence
        };
        let is_same = |it: &HandedOver| {
            // A log of a895c637 has no digests, so its updates are known by their IDs alone.
            it.id == label.id || it.identity == label.identity && it.digest == label.digest
        };
        let (mut is_overtaken, mut is_doubtful) = (false, false);
        for (place, it) in self.older.iter().chain(&self.latest).enumerate() {
            match is_same(it) {
                true if it.is_confirmed => return Some(UpdateOutcome::Read),
                true => is_doubtful = true,
                // It may be one of those that have been forgotten. A mark speaks only for its own order.
                false => is_doubtful |= place < self.older.len() && is_after(it.id, label.id),
            }
            is_overtaken |= it.is_confirmed && is_after(it.id, label.id);
        }
        if is_overtaken && (label.is_kept || !is_doubtful) {
            return Some(UpdateOutcome::Overtaken);
        }
        let may_be_overtaken = || self.latest.iter().any(|it| is_after(it.id, label.id));
        (!label.is_kept && (is_doubtful || may_be_overtaken())).then_some(UpdateOutcome::Unknown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plain(sender: u64, sequence: u64) -> UpdateLabel {
        UpdateId { sender, sequence }.into()
    }

    #[test]
    fn updates_that_have_no_order_push_out_no_senders_sequence() {
        let mut memory = Memory::default();
        memory.remember(HandedOver::confirmed(plain(0, 5)));
        (1..=10_000).for_each(|it| _ = memory.remember(HandedOver::confirmed(plain(it, 0))));
        assert_eq!(memory.recall(plain(0, 5)), Some(UpdateOutcome::Read));
        assert_eq!(memory.older.len(), REMEMBERED_SENDERS);
    }

    #[test]
    fn an_old_kept_update_holds_back_no_plain_one_with_a_lower_sequence() {
        for place in [0, 1 << 40] {
            let (mut memory, mut kept) = (Memory::default(), plain(0, 1 << 40));
            (kept.id, kept.is_kept) = (plain(1, place).id, true);
            memory.remember(HandedOver::confirmed(kept));
            for sequence in 1..REMEMBERED_UPDATES as u64 + 10 {
                assert_eq!(memory.recall(plain(0, sequence)), None);
                memory.remember(HandedOver::confirmed(plain(0, sequence)));
            }
            assert_eq!(memory.recall(plain(0, 1 << 40)), Some(UpdateOutcome::Read));
        }
    }

    #[test]
    fn an_update_with_no_digest_is_known_by_its_id_alone() {
        let (mut memory, mut label) = (Memory::default(), plain(0, 1));
        memory.remember(HandedOver::confirmed(label));
        label.digest = Some(7);
        assert_eq!(memory.recall(label), Some(UpdateOutcome::Read));
        (label.id, label.is_kept) = (plain(1, 1).id, true);
        assert_eq!(memory.recall(label), None);
    }

    #[test]
    fn every_answer_is_true_however_tries_are_labelled_and_runs_end() {
        for seed in 0..300 {
            let (mut dice, mut memory) = (fastrand::Rng::with_seed(seed), Memory::default());
            let (mut confirmed, mut shown_plain) = (Vec::<UpdateLabel>::new(), Vec::new());
            for step in 0..60 {
                let mut label = plain(0, 1 + step / 3 + dice.u64(..4));
                let sequence = label.id.sequence;
                let orders = [label.id, plain(1, sequence).id, plain(100 + sequence, 0).id];
                label.id = orders[dice.usize(..3)];
                label.is_kept = label.id != label.identity;
                let was_read = confirmed.iter().any(|it| it.identity == label.identity);
                let outcome = memory.recall(label);
                assert_eq!(
                    outcome == Some(UpdateOutcome::Read),
                    was_read,
                    "seed {seed}"
                );
                match outcome {
                    Some(UpdateOutcome::Read) => {}
                    Some(UpdateOutcome::Unknown) => assert!(!label.is_kept, "seed {seed}"),
                    Some(UpdateOutcome::Overtaken) => {
                        let mut rivals = confirmed
                            .iter()
                            .filter(|it| it.id.sender == label.id.sender);
                        assert!(rivals.any(|it| it.id.sequence > sequence), "seed {seed}");
                    }
                    None => {
                        let is_confirmed = dice.bool();
                        confirmed.extend(is_confirmed.then_some(label));
                        shown_plain.extend((!label.is_kept).then_some(sequence));
                        if is_confirmed || !label.is_kept {
                            memory.remember(HandedOver {
                                is_confirmed,
                                ..HandedOver::confirmed(label)
                            });
                        }
                    }
                }
            }
            assert!(shown_plain.is_sorted_by(|a, b| a < b), "seed {seed}");
        }
    }
}
