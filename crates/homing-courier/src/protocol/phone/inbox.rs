//! The updates that the application has not read, and the IDs of those that it has.
//!
//! The phone is the one place that sees every session, so it is what keeps an update from being
//! read twice or out of order. Backends need to remember nothing.

use std::collections::{HashSet, VecDeque};

use aws_lc_rs::digest::{SHA256, digest};

use super::Sessions;
use super::link::Link;
use super::memory::{HandedOver, Memory};
use crate::protocol::{UpdateId, UpdateLabel, UpdateOutcome};

/// Past this, a session's control stream is left unread. A backend that waits for answers stops
/// well before it.
const MAX_SESSION_BYTES: usize = 512 * 1024;
/// Past this, updates of sessions that have ended are dropped. Each will come again, or its sender
/// has been told that its fate is unknown.
const MAX_ORPHAN_BYTES: usize = 4 * 1024 * 1024;

#[derive(Debug, Default)]
pub(super) struct Inbox {
    unread: VecDeque<Update>,
    pub read: Memory,
    /// Kept updates that earlier runs may have shown.
    pub unconfirmed: Vec<UpdateId>,
}

#[derive(Debug)]
struct Update {
    /// `None` once its session has ended.
    session: Option<u32>,
    label: UpdateLabel,
    bytes: Vec<u8>,
}

impl Inbox {
    pub fn push(&mut self, session: u32, mut label: UpdateLabel, bytes: Vec<u8>) {
        label.digest = digest(&SHA256, &bytes)
            .as_ref()
            .first_chunk()
            .copied()
            .map(u64::from_be_bytes);
        self.unread.push_back(Update {
            session: Some(session),
            label,
            bytes,
        });
    }

    pub fn is_full(&self, session: u32) -> bool {
        self.held_bytes(Some(session)) > MAX_SESSION_BYTES
    }

    pub fn has_from(&self, session: u32) -> bool {
        self.held_bytes(Some(session)) > 0
    }

    /// Keeps the updates of a session that has ended, as far as there is room.
    pub fn orphan(&mut self, session: u32) {
        for update in &mut self.unread {
            update.session.take_if(|from| *from == session);
        }
        let mut seen = HashSet::new();
        (self.unread).retain(|it| seen.insert(it.label.id) || it.session.is_some());
        let mut held_bytes = self.held_bytes(None);
        while held_bytes > MAX_ORPHAN_BYTES
            && let Some(dropped) = self.least_needed().and_then(|it| self.unread.remove(it))
        {
            held_bytes -= dropped.held_bytes();
        }
    }

    /// Kept updates come again, so they go first, and from the back so that no gap opens among them.
    /// The first update stays, because the application may be reading it.
    fn least_needed(&self) -> Option<usize> {
        let mut orphans = (1..self.unread.len()).filter(|&it| self.unread[it].session.is_none());
        let last_kept = orphans.clone().rfind(|&it| self.unread[it].label.is_kept);
        last_kept.or_else(|| orphans.next())
    }

    pub fn next(
        &mut self,
        sessions: &mut impl Sessions,
        links: &mut [Link],
    ) -> Option<(UpdateLabel, &[u8])> {
        loop {
            let label = self.unread.front()?.label;
            let replaces =
                |it: &UpdateId| it.sender == label.id.sender && it.sequence > label.id.sequence;
            match self.read.recall(label) {
                Some(answer) => self.answer(sessions, links, Some(answer)),
                // Nobody knows whether its replacement was shown, so it gets no outcome.
                None if self.unconfirmed.iter().any(replaces) => {
                    self.finish(sessions, links, false)
                }
                None => break,
            }
        }
        let next = self.unread.front()?;
        Some((next.label, &next.bytes))
    }

    pub fn finish(&mut self, sessions: &mut impl Sessions, links: &mut [Link], was_read: bool) {
        if !was_read {
            let discarded = self.unread.front().filter(|it| !it.label.is_kept);
            let answer = discarded.map(|_| UpdateOutcome::Unknown);
            return self.answer(sessions, links, answer);
        }
        if let Some(update) = self.unread.front() {
            self.read.remember(HandedOver::confirmed(update.label));
        }
        self.answer(sessions, links, Some(UpdateOutcome::Read));
    }

    /// Removes the first update, and tells its backend.
    fn answer(
        &mut self,
        sessions: &mut impl Sessions,
        links: &mut [Link],
        answer: Option<UpdateOutcome>,
    ) {
        if let Some(update) = self.unread.pop_front()
            && let Some(link) = (links.iter_mut()).find(|it| Some(it.session) == update.session)
        {
            link.answer_update(sessions, answer);
        }
    }

    fn held_bytes(&self, session: Option<u32>) -> usize {
        let updates = self.unread.iter().filter(|it| it.session == session);
        updates.map(Update::held_bytes).sum()
    }
}

impl Update {
    fn held_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ended_sessions_leave_plain_updates_and_an_unbroken_run_of_kept_ones() {
        let label = |sender, is_kept| UpdateLabel {
            is_kept,
            ..UpdateId {
                sender,
                sequence: 0,
            }
            .into()
        };
        let mut inbox = Inbox::default();
        (0..2).for_each(|it| inbox.push(0, label(it, false), vec![0; 50_000]));
        for session in 0..100 {
            for sender in 2..7 + u64::from(session) {
                inbox.push(session, label(sender, true), vec![0; 50_000]);
            }
            inbox.orphan(session);
            let senders = inbox.unread.iter().map(|it| it.label.id.sender);
            assert!(senders.eq(0..inbox.unread.len() as u64));
            assert!(inbox.unread.len() >= 7 && inbox.held_bytes(None) <= MAX_ORPHAN_BYTES);
        }
    }
}
