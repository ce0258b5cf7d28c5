//! What a phone remembers of the updates that its application has read.

use std::collections::VecDeque;

use crate::protocol::{Chooser, UpdateId, UpdateOutcome};

/// How many of the latest updates a phone can recognise when they come again.
pub const REMEMBERED_UPDATES: usize = 1024;
/// For this many senders, it also knows how far their older updates went.
pub const REMEMBERED_SENDERS: usize = 4096;
/// So many of a sender's latest updates show whether it numbers its own.
const HABIT: usize = 8;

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
    chooser: Option<Chooser>,
}

impl Memory {
    /// Returns the ID that it has given up to make room, if any.
    pub fn remember(&mut self, id: UpdateId) -> Option<UpdateId> {
        let is_full = self.latest.len() == REMEMBERED_UPDATES;
        let aged = self.latest.pop_front_if(|_| is_full);
        self.latest.push_back(Read { id, chooser: None });
        let aged = aged?;
        let replaced = (self.older.iter()).rposition(|it| it.id.sender == aged.id.sender);
        let needless = replaced.or((self.older.len() == REMEMBERED_SENDERS).then_some(0));
        let forgotten = needless.and_then(|index| self.older.remove(index));
        self.older.push_back(aged);
        forgotten.map(|it| it.id)
    }

    /// Notes who chose the sequence of the update that was remembered last.
    pub fn mark(&mut self, chooser: Option<Chooser>) {
        if let Some(last) = self.latest.back_mut() {
            last.chooser = chooser;
        }
    }

    /// The sender's highest sequence, if a backend may pick one above it in place of `refused`.
    ///
    /// That would overtake the next updates of a sender that numbers its own, so backends must have
    /// picked at least half of its latest. The rest are then retries whose first try never came, or
    /// strays. If a picked one is itself ahead of `refused`, a backend's clock was ahead, and half of
    /// all will do. Updates whose backend did not say who chose count for neither side.
    pub fn highest_to_pass(&self, refused: UpdateId) -> Option<u64> {
        let reads = self.older.iter().chain(&self.latest).rev();
        let mut reads = reads.filter(|it| it.id.sender == refused.sender);
        let is_half_picked = |count| {
            let choosers = reads.clone().filter_map(|it| it.chooser).take(count);
            2 * choosers
                .clone()
                .filter(|&it| it == Chooser::Backend)
                .count()
                >= choosers.count()
        };
        let mut ahead = reads
            .clone()
            .take_while(|it| it.id.sequence > refused.sequence);
        let had_lead = ahead.any(|it| it.chooser == Some(Chooser::Backend));
        let may_pass = is_half_picked(HABIT) || had_lead && is_half_picked(usize::MAX);
        Some(reads.next().filter(|_| may_pass)?.id.sequence)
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
