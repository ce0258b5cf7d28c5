//! What becomes of a session once it has drained.
//!
//! A phone that was quiet, moving or out of coverage has missed its close. So the latest sessions
//! that the application has closed are kept, to repeat it. They hold no buffer and no key of IDs,
//! count towards no limit, and hold up no drain.

use super::Listener;
use crate::{IdIssuer, Time};

const MOST_KEPT: usize = 4096;
/// One is kept for each of these in `ServerConfig::memory`.
const MEMORY_FOR_EACH: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    Counted,
    Drained,
    /// It is in the listener's `closed`, which frees it.
    Kept,
}

impl<I: IdIssuer + ?Sized> Listener<I> {
    /// Frees as much of a drained session as is no longer needed.
    pub(super) fn put_away(&mut self, key: u32) {
        let slot = &mut self.slots[key as usize];
        if slot.stage == Stage::Counted {
            slot.stage = Stage::Drained;
            (slot.session.issued_ids).release_all(&mut self.directory.for_session(key, None));
            if slot.handshake.is_none() {
                self.stats.sessions -= 1;
                self.sessions.remove(slot.origin, 1);
            }
            self.end_handshake(key);
        }
        let slot = &mut self.slots[key as usize];
        if !slot.session.follows_with_close() {
            self.forget_ids(key);
        }
        let slot = &mut self.slots[key as usize];
        if slot.held || slot.stage == Stage::Kept {
            return;
        }
        if slot.first_block.is_none() {
            return self.free(key);
        }
        slot.stage = Stage::Kept;
        self.closed.insert((slot.session.idle_deadline(), key));
        self.discharge(key);
        self.forget_closed(Time::ZERO);
    }

    /// Frees the kept sessions that are too many, or whose clients have timed out by `now`.
    pub(super) fn forget_closed(&mut self, now: Time) {
        let most = MOST_KEPT.min(self.config.memory / MEMORY_FOR_EACH);
        while let Some(&(until, key)) = self.closed.first()
            && (until <= now || self.closed.len() > most)
        {
            self.closed.pop_first();
            self.free(key);
        }
    }

    /// The sessions and handshakes that count towards the worker's limit.
    pub(super) fn places_taken(&self) -> usize {
        self.slots.len() - self.closed.len()
    }

    fn forget_ids(&mut self, key: u32) {
        let slot = &mut self.slots[key as usize];
        if let Some(first) = slot.first_block.take() {
            (slot.session.issued_ids).forget_all(&mut self.directory.for_session(key, None));
            self.directory.forget(first);
        }
    }

    fn free(&mut self, key: u32) {
        self.forget_ids(key);
        self.discharge(key);
        self.slots.remove(key as usize);
    }
}
