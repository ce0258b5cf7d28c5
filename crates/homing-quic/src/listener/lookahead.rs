//! Loads the sessions that are about to be served into the CPU's cache, all at once.

use smallvec::SmallVec;

use super::runs::short_id;
use super::{Listener, SessionId};
use crate::{IdIssuer, Time};

/// How many sessions the CPU's second cache holds with room to spare.
const MOST: usize = 64;

pub(super) type Keys = SmallVec<[u32; MOST]>;

impl<I: IdIssuer + ?Sized> Listener<I> {
    /// Makes receiving these datagrams cheaper, and changes nothing.
    pub fn look_ahead<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) {
        if self.governor.is_skipping() {
            return;
        }
        let mut last = None;
        let ids = datagrams.take(MOST).filter_map(short_id);
        let ids = ids.filter(|&id| last.replace(id) != Some(id));
        let serials = ids.filter_map(|id| self.directory.issuer.recognise(id));
        // Each step is a short loop of its own, so that its waits for memory overlap.
        let serials: SmallVec<[_; MOST]> = serials.collect();
        let owners = serials.iter().filter_map(|&it| self.directory.owner(it));
        let mut keys: Keys = owners.collect();
        keys.sort_unstable();
        keys.dedup();
        self.load_sessions(&keys);
    }

    /// The sessions that have events to report, for a driver that loads its own part of each.
    pub fn reporting(&self) -> impl Iterator<Item = SessionId> {
        self.to_report.iter().copied().map(SessionId).take(MOST)
    }

    /// Takes the next few sessions whose timers are due, and loads them.
    pub(super) fn next_due(&mut self, now: Time) -> Keys {
        let due = std::iter::from_fn(|| self.timers.pop_due(now));
        let due: Keys = due.take(MOST).collect();
        self.load_sessions(&due);
        due
    }

    pub(super) fn load_sessions(&self, keys: &[u32]) {
        for &key in keys {
            self.timers.prefetch(key);
            self.slots.prefetch(key as usize);
        }
        for &key in keys {
            self.timers.prefetch_neighbours(key);
            if let Some(slot) = self.slots.get(key as usize) {
                slot.session.prefetch_parts();
            }
        }
    }
}
