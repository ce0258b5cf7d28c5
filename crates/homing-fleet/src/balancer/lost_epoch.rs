//! Learning the epoch from phones' IDs, when every node that answers has lost it with its disk.
//!
//! No sign tells such a fleet from a sound one, so every balancer searches for as long as a phone from
//! before its start may last. A find only routes packets, so junk that passes for an ID does no harm.
//! The fleet takes the epoch when the find is beyond chance.
//!
//! Nodes that have lost it beyond a cut mint under keys that the rest have dropped. So while a balancer
//! may be running beyond one, the search goes back as well.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};

use homing_quic::Time;
use homing_route::{BackendRange, ID_LEN, LABELS, OpeningKey, label_in, label_of};
use siphasher::sip::SipHasher13;

use super::Balancer;
use crate::epoch::oldest_routable;
use crate::keys::Keys;
use crate::timing::FRESH;

/// Eleven years of daily rotations. A search tries one key in seven.
const EPOCHS_SEARCHED: u32 = 4096;

/// Junk may take 2% of a core from a balancer that is short of time, and 20% from one that is not.
const SEARCHES_PER_RATION: u32 = 200;
const SPARE_SEARCHES_PER_RATION: u32 = 2000;
const RATION_GAP: std::time::Duration = std::time::Duration::from_millis(100);

/// These are left for IDs that come again after they were turned away, as a phone's does.
const KEPT_FOR_REPEATS: u32 = 100;

/// How many unknown IDs are remembered. One that is forgotten only counts as new again.
const REMEMBERED: usize = 1 << 16;

/// The low bit of a remembered ID's tag: it was searched for, and is junk.
const IS_JUNK: u32 = 1;

/// While the searches made, times the addresses and ports of the range, are at most this, junk
/// passes one of them once in 10^8 starts. That is 16 searches with a /16 and 256 ports.
const BEYOND_CHANCE: u64 = 1 << 28;

/// Which epochs are searched, besides those that a balancer holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Scope {
    pub ahead: bool,
    pub behind: bool,
}

impl Scope {
    pub const AHEAD: Self = Self {
        ahead: true,
        behind: false,
    };
}

/// The keys of the epochs beyond those that a balancer holds. Its packet threads share them.
pub(super) struct Search {
    pub scope: Scope,
    held: Arc<Keys>,
    /// Derived when they are first needed.
    by_label: [OnceLock<Vec<OpeningKey>>; LABELS as usize],
    met: OnceLock<Box<[AtomicU32]>>,
    left: AtomicU32,
    made: AtomicU64,
}

impl Search {
    pub fn new(held: Arc<Keys>, scope: Scope, made: u64) -> Arc<Self> {
        Arc::new(Self {
            scope,
            held,
            by_label: Default::default(),
            met: OnceLock::new(),
            left: SEARCHES_PER_RATION.into(),
            made: made.into(),
        })
    }

    /// The keys of the distant epoch that `id` is from, and whether that is beyond chance.
    /// Packet threads search for themselves, so that not even that packet is lost.
    #[cold]
    pub fn find(&self, id: &[u8; ID_LEN], range: &BackendRange) -> Option<(Keys, bool)> {
        let (label, held) = (label_in(id), &self.held);
        let keys = self.by_label.get(usize::from(label))?;
        let (place, tag) = self.place_of(id);
        let kept = match place.load(Relaxed) {
            met if met == tag | IS_JUNK => return None,
            met if met == tag => 0,
            _ => KEPT_FOR_REPEATS,
        };
        place.store(tag, Relaxed);
        let spend = |left: u32| (left > kept).then(|| left - 1);
        self.left.fetch_update(Relaxed, Relaxed, spend).ok()?;
        let made = self.made.fetch_add(1, Relaxed) + 1;
        let keys = keys.get_or_init(|| {
            let epoch = held.epoch();
            let ahead = epoch.saturating_add(LABELS + 1)..epoch.saturating_add(EPOCHS_SEARCHED);
            let behind = epoch.saturating_sub(EPOCHS_SEARCHED)..oldest_routable(epoch);
            let wanted = (ahead.filter(|_| self.scope.ahead))
                .chain(behind.filter(|_| self.scope.behind))
                .filter(|epoch| label_of(*epoch) == label)
                .flat_map(|epoch| held.secrets.iter().map(move |it| (epoch, it)));
            // With its length known, the table is one allocation, which the next table can reuse.
            (Vec::from_iter(wanted).iter())
                .map(|&(epoch, it)| OpeningKey::new(epoch, it.id_key_bytes(epoch)))
                .collect()
        });
        let opens = |key: &&OpeningKey| {
            key.decode(id)
                .is_some_and(|it| range.contains(it.owner.worker))
        };
        let Some(epoch) = keys.iter().find(opens).map(OpeningKey::epoch) else {
            place.store(tag | IS_JUNK, Relaxed);
            return None;
        };
        let is_sure = made.saturating_mul(range.size()) <= BEYOND_CHANCE;
        Some((Keys::new(held.secrets.clone(), epoch), is_sure))
    }

    /// Where `id` is remembered, and by what tag. Outsiders can predict neither.
    fn place_of(&self, id: &[u8; ID_LEN]) -> (&AtomicU32, u32) {
        let met = (self.met).get_or_init(|| (0..REMEMBERED).map(|_| AtomicU32::new(0)).collect());
        let hash = SipHasher13::new_with_key(&self.held.placement).hash(id);
        (
            &met[hash as usize % REMEMBERED],
            (hash >> 32) as u32 & !IS_JUNK,
        )
    }
}

impl Balancer {
    pub(super) fn ration_searches(&mut self, now: Time) {
        self.next_ration = now + RATION_GAP;
        let ahead = now - self.started < self.config.phone_memory;
        let behind = (self.peers.iter()).any(|(_, it)| !it.is_heard(now) && it.closed.is_none());
        let scope = (ahead || behind).then_some(Scope { ahead, behind });
        if scope != self.search.as_ref().map(|it| it.scope) {
            let made = self.search.as_ref().map_or(0, |it| it.made.load(Relaxed));
            self.search = scope.map(|scope| Search::new(self.node.keys.clone(), scope, made));
            self.changed = true;
        }
        if let Some(search) = &self.search {
            let ration = match self.keeps_up(now) {
                true => SPARE_SEARCHES_PER_RATION,
                false => SEARCHES_PER_RATION,
            };
            search.left.store(ration, Relaxed);
        }
    }

    /// Call before a view is made, which needs the search that goes with the present keys.
    pub(super) fn renew_search(&mut self) {
        if let Some(search) = &mut self.search
            && !Arc::ptr_eq(&search.held, &self.node.keys)
        {
            *search = Search::new(
                self.node.keys.clone(),
                search.scope,
                search.made.load(Relaxed),
            );
        }
    }

    /// The oldest epoch that a node has lately said is in use, if that no longer routes. Sessions
    /// that began while the epoch was lost hold such IDs until they are given new ones.
    pub(super) fn stranded_epoch(&self, now: Time) -> Option<u32> {
        let peers = self.peers.iter().map(|(_, it)| it);
        let lately = peers.filter(|it| it.contact.heard.is_some_and(|at| now - at <= FRESH));
        let oldest = lately.filter_map(|it| it.report?.oldest_epoch);
        // A silent worker may only be paused, so its last word stands here as it does in our report.
        let oldest = oldest.chain(self.totals.oldest_epoch).min();
        oldest.filter(|oldest| *oldest < oldest_routable(self.node.epoch.number()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn junk_under_every_label_leaves_tables_of_under_2_mib_for_a_secret() {
        let keys = Keys::new(crate::Secrets::new([1; 32]), 2 * EPOCHS_SEARCHED);
        let (ahead, behind) = (true, true);
        let search = Search::new(keys.into(), Scope { ahead, behind }, 0);
        let range = BackendRange::new([10, 0, 0, 0].into(), 24, 7000..=7000).unwrap();
        for epoch in 0..LABELS {
            let junk = homing_route::IdKey::new(epoch, [2; 16]).encode_block([3; 16]);
            assert!(search.find(&junk, &range).is_none());
        }
        let tables = search.by_label.iter().map(|it| it.get().unwrap());
        let bytes: usize = tables.map(|it| it.capacity() * size_of_val(&it[0])).sum();
        assert!(bytes < 2 << 20, "{bytes}");
    }
}
