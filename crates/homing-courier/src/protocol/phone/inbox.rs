//! The updates that the application has not read, and the IDs of those that it has.
//!
//! The phone is the one place that sees every session, so it is what keeps an update from being
//! read twice or out of order. Backends need to remember nothing.

use std::collections::VecDeque;

use super::Sessions;
use super::link::Link;
use super::memory::Memory;
use crate::protocol::{UpdateId, UpdateOutcome};

/// Past this, a session's control stream is left unread. A backend that waits for answers stops
/// well before it.
const MAX_SESSION_BYTES: usize = 512 * 1024;
/// Past this, the oldest updates of sessions that have ended are dropped. Their senders have been
/// told that their fate is unknown.
const MAX_ORPHAN_BYTES: usize = 4 * 1024 * 1024;

#[derive(Debug, Default)]
pub(super) struct Inbox {
    unread: VecDeque<Update>,
    pub read: Memory,
    /// Those in `read` that the application may never have seen.
    pub doubted: Vec<UpdateId>,
}

#[derive(Debug)]
struct Update {
    /// `None` once its session has ended.
    session: Option<u32>,
    id: UpdateId,
    is_kept: bool,
    bytes: Vec<u8>,
}

impl Inbox {
    pub fn push(&mut self, session: u32, id: UpdateId, is_kept: bool, bytes: Vec<u8>) {
        self.unread.push_back(Update {
            session: Some(session),
            id,
            is_kept,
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
        let mut excess = self.held_bytes(None).saturating_sub(MAX_ORPHAN_BYTES);
        // The first stays, because the application may be reading it.
        let mut is_first = true;
        self.unread.retain(|update| {
            let stays = std::mem::take(&mut is_first) || update.session.is_some() || excess == 0;
            if !stays {
                excess = excess.saturating_sub(update.held_bytes());
            }
            stays
        });
    }

    pub fn next(
        &mut self,
        sessions: &mut impl Sessions,
        links: &mut [Link],
    ) -> Option<(UpdateId, bool, &[u8])> {
        while let Some(answer) = self.recall(self.unread.front()?.id) {
            self.answer(sessions, links, Some(answer));
        }
        let next = self.unread.front()?;
        Some((next.id, next.is_kept, &next.bytes))
    }

    pub fn finish(&mut self, sessions: &mut impl Sessions, links: &mut [Link], was_read: bool) {
        if !was_read {
            let discarded = self.unread.front().filter(|it| !it.is_kept);
            let answer = discarded.map(|_| UpdateOutcome::Unknown);
            return self.answer(sessions, links, answer);
        }
        if let Some(id) = self.unread.front().map(|update| update.id) {
            self.read.remember(id);
        }
        self.answer(sessions, links, Some(UpdateOutcome::Read));
    }

    fn recall(&self, id: UpdateId) -> Option<UpdateOutcome> {
        let doubt = self.doubted.contains(&id).then_some(UpdateOutcome::Unknown);
        doubt.or_else(|| self.read.recall(id))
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
