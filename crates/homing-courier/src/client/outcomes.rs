//! The outcomes that the application has yet to confirm, and which of them a confirmation means.

use std::collections::VecDeque;

use super::entry::{Entry, Outcome};
use crate::ItemId;

/// Older receipts that the application has not taken are forgotten.
const MAX_RECEIPTS: usize = 1024;

/// A call that gives outcomes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Reader {
    Items,
    Photos,
    /// It confirms each photo's outcome by asking for the next.
    NextPhoto,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "this client gives outcomes both of photos and of items, so confirm a refusal by its name, with `confirm_refusal`"
)]
pub(super) struct Ambiguous;

#[derive(Debug, Default)]
pub(super) struct Outcomes {
    /// The oldest is first.
    held: VecDeque<Held>,
    receipts: usize,
    /// The number of the outcome that each [`Reader`] was last given.
    given: [Option<u64>; 3],
    /// Those whose files are to be deleted.
    spent: Vec<(Entry, Outcome)>,
}

#[derive(Debug)]
struct Held {
    entry: Entry,
    outcome: Outcome,
}

impl Outcomes {
    pub fn push(&mut self, entry: Entry, outcome: Outcome) {
        self.receipts += usize::from(outcome.is_ok());
        self.held.push_back(Held { entry, outcome });
        if self.receipts > MAX_RECEIPTS {
            self.spend(self.held.iter().position(|it| it.outcome.is_ok()));
        }
    }

    pub fn give(&mut self, reader: Reader) -> Option<(ItemId, Outcome)> {
        let is_wanted = |it: &&Held| reader == Reader::Items || it.entry.id.name.is_none();
        let Held { entry, outcome } = self.held.iter().find(is_wanted)?;
        self.given[reader as usize] = Some(entry.number);
        Some((entry.id.clone(), *outcome))
    }

    /// Confirms this item's receipt, or its refusal, if that has been given.
    pub fn confirm_named(&mut self, id: &ItemId, is_receipt: bool) {
        let is_named = |it: &Held| it.entry.id == *id && it.outcome.is_ok() == is_receipt;
        self.spend((self.held.iter()).position(|it| is_named(it) && self.was_given(it)));
    }

    /// Confirms the outcome that this reader was last given.
    pub fn confirm_for(&mut self, reader: Reader) {
        let given = self.given[reader as usize].take();
        self.spend((self.held.iter()).position(|it| Some(it.entry.number) == given));
    }

    /// Confirms the oldest outcome that has been given. A refusal holds the only copy of its item, so
    /// it is left alone if the caller may be another reader than the one that has it.
    pub fn confirm_unnamed(&mut self) -> Result<(), Ambiguous> {
        let oldest = self.held.iter().position(|it| self.was_given(it));
        let [items, photos, next_photo] = self.given;
        let hands = items.zip(photos.max(next_photo));
        if hands.is_some_and(|(one, other)| one != other)
            && oldest.is_some_and(|it| self.held[it].outcome.is_err())
        {
            return Err(Ambiguous);
        }
        self.spend(oldest);
        // With two readers, nothing shows which of them has now confirmed.
        if hands.is_none() {
            self.given = Default::default();
        }
        Ok(())
    }

    pub fn take_spent(&mut self) -> Vec<(Entry, Outcome)> {
        std::mem::take(&mut self.spent)
    }

    fn was_given(&self, held: &Held) -> bool {
        self.given.contains(&Some(held.entry.number))
    }

    fn spend(&mut self, place: Option<usize>) {
        if let Some(Held { entry, outcome }) = place.and_then(|it| self.held.remove(it)) {
            self.receipts -= usize::from(outcome.is_ok());
            self.spent.push((entry, outcome));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Item, Name, Refusal};

    #[test]
    fn two_readers_confirm_only_what_each_holds_by_name_and_no_others_refusal_without() {
        for seed in 0..500 {
            let (mut dice, mut outcomes) = (fastrand::Rng::with_seed(seed), Outcomes::default());
            for number in 0..20 {
                let id = ItemId {
                    delivery: (number / 2).into(),
                    name: dice.bool().then(|| Name::from(0)),
                };
                let outcome = [Ok(()), Err(Refusal::Conflict)][number as usize % 2];
                outcomes.push(Entry::of_item(number, Item::new(id, "")).0, outcome);
            }
            let (readers, is_named) = ([Reader::Items, Reader::Photos], seed % 2 == 0);
            let mut hands = readers.map(|it| outcomes.give(it));
            for _ in 0..300 {
                let reader = dice.usize(..2);
                let Some((id, outcome)) = hands[reader].take() else {
                    hands[reader] = outcomes.give(readers[reader]);
                    continue;
                };
                match is_named {
                    true => outcomes.confirm_named(&id, outcome.is_ok()),
                    false => _ = outcomes.confirm_unnamed(),
                }
                for (entry, spent) in outcomes.take_spent() {
                    let is_own = entry.id == id && spent == outcome;
                    assert!(is_own || !is_named && spent.is_ok(), "seed {seed}");
                }
            }
            assert!(!is_named || outcomes.held.is_empty(), "seed {seed}");
        }
    }
}
