//! Loads the sessions of a batch of datagrams into the CPU's cache, all at once.

use smallvec::SmallVec;

use super::{Listener, SessionId};
use crate::IdIssuer;
use crate::wire::header::LONG_FORM;

/// How many datagrams ahead a session is loaded. Its parts follow half as far ahead.
const LEAD: usize = 4;

/// The sessions that a batch of datagrams claims to be for.
#[derive(Debug, Default)]
pub struct Addressees {
    /// Those not heard from lately. They are being loaded.
    pub cold: SmallVec<[SessionId; 64]>,
    pub warm: SmallVec<[SessionId; 64]>,
    loaded: usize,
}

impl<I: IdIssuer> Listener<I> {
    /// Makes the `receive` of these datagrams cheaper, and changes nothing.
    ///
    /// Each step is a short loop of its own, so that its waits for memory overlap.
    pub fn look_ahead<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) -> Addressees {
        let mut serials = SmallVec::<[_; 64]>::new();
        for datagram in datagrams {
            if let [first, rest @ ..] = datagram
                && first & LONG_FORM == 0
                && let Some(decoded) = rest.first_chunk().and_then(|id| self.directory.decode(id))
                && serials.last().is_none_or(|&(last, _)| last != decoded.0)
            {
                serials.push(decoded);
            }
        }
        let mut found = Addressees::default();
        for &(serial, is_warm) in &serials {
            if let Some(key) = self.directory.owner(serial) {
                let list = if is_warm {
                    &mut found.warm
                } else {
                    &mut found.cold
                };
                list.push(SessionId(key));
            }
        }
        self.start_loading(&mut found);
        found
    }

    /// The sessions that `poll_event` will speak of, for the caller to load its own state for.
    pub fn sessions_with_events(&self) -> impl Iterator<Item = SessionId> {
        self.to_report.iter().copied().map(SessionId)
    }

    pub(super) fn start_loading(&self, found: &mut Addressees) {
        for id in &found.cold {
            self.timers.prefetch(id.0);
        }
        (0..LEAD).for_each(|_| self.load_next(found));
    }

    /// Call before each `receive` of the batch. A CPU waits for only so many lines at once, so
    /// sessions are loaded one at a time, while earlier ones are served.
    pub fn load_next(&self, found: &mut Addressees) {
        if let Some(id) = found.cold.get(found.loaded) {
            self.slots.prefetch(id.0 as usize);
        }
        if let Some(step) = found.loaded.checked_sub(LEAD / 2)
            && let Some(&SessionId(key)) = found.cold.get(step)
            && let Some(slot) = self.slots.get(key as usize)
        {
            slot.session.prefetch_parts();
            self.timers.prefetch_neighbours(key);
        }
        found.loaded += 1;
    }
}
