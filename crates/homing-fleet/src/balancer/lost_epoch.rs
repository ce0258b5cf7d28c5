//! Learning the epoch from phones' IDs, when every node that answers has lost it with its disk.
//!
//! No sign tells such a fleet from a sound one, so every balancer searches for as long as a phone from
//! before its start may last. A find only routes packets, so junk that passes for an ID does no harm.
//! The fleet takes the epoch when the find is beyond chance.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};

use homing_quic::Time;
use homing_route::{BackendRange, ID_LEN, IdKey, LABELS, label_in, label_of};

use super::Balancer;
use crate::epoch::oldest_routable;
use crate::keys::Keys;
use crate::timing::FRESH;

/// Eleven years of daily rotations. A search tries one key in seven.
const EPOCHS_AHEAD: u32 = 4096;

/// Junk must not keep a balancer busy.
const SEARCHES_PER_TICK: u32 = 100;

/// While the searches made, times the addresses and ports of the range, are at most this, junk
/// passes one of them once in 10^8 starts. That is 16 searches with a /16 and 256 ports.
const BEYOND_CHANCE: u64 = 1 << 28;

/// The keys of the epochs beyond those that a balancer holds. Its packet threads share them.
pub(super) struct Search {
    held: Arc<Keys>,
    /// Derived when they are first needed.
    by_label: [OnceLock<Vec<IdKey>>; LABELS as usize],
    left: AtomicU32,
    made: AtomicU64,
}

impl Search {
    pub fn new(held: Arc<Keys>, made: u64) -> Arc<Self> {
        Arc::new(Self {
            held,
            by_label: Default::default(),
            left: SEARCHES_PER_TICK.into(),
            made: made.into(),
        })
    }

    /// The keys of the far later epoch that `id` is from, and whether that is beyond chance.
    /// Packet threads search for themselves, so that not even that packet is lost.
    #[cold]
    pub fn find(&self, id: &[u8; ID_LEN], range: &BackendRange) -> Option<(Keys, bool)> {
        let (label, held) = (label_in(id), &self.held);
        let keys = self.by_label.get(usize::from(label))?;
        let spend = |left: u32| left.checked_sub(1);
        self.left.fetch_update(Relaxed, Relaxed, spend).ok()?;
        let made = self.made.fetch_add(1, Relaxed) + 1;
        let keys = keys.get_or_init(|| {
            let epoch = held.epoch();
            (epoch.saturating_add(LABELS + 1)..epoch.saturating_add(EPOCHS_AHEAD))
                .filter(|epoch| label_of(*epoch) == label)
                .flat_map(|epoch| held.secrets.iter().map(move |it| it.id_key(epoch)))
                .collect()
        });
        let opens = |key: &&IdKey| {
            key.decode(id)
                .is_some_and(|it| range.contains(it.owner.worker))
        };
        let epoch = keys.iter().find(opens)?.epoch();
        let is_sure = made.saturating_mul(range.size()) <= BEYOND_CHANCE;
        Some((
            Keys::new(held.secrets.clone(), held.uses_new, epoch),
            is_sure,
        ))
    }
}

impl Balancer {
    /// Runs every tick.
    pub(super) fn ration_searches(&mut self, now: Time) {
        if now - self.started >= self.config.phone_memory {
            self.changed |= self.search.take().is_some();
        }
        if let Some(search) = &self.search {
            search.left.store(SEARCHES_PER_TICK, Relaxed);
        }
    }

    /// The search that goes with the present keys.
    pub(super) fn present_search(&mut self) -> Option<Arc<Search>> {
        let search = self.search.as_mut()?;
        if !Arc::ptr_eq(&search.held, &self.node.keys) {
            *search = Search::new(self.node.keys.clone(), search.made.load(Relaxed));
        }
        Some(search.clone())
    }

    /// The oldest epoch that a node has lately said is in use, if that no longer routes. Sessions
    /// that began while the epoch was lost hold such IDs until they are given new ones.
    pub(super) fn stranded_epoch(&self, now: Time) -> Option<u32> {
        let workers = (self.members.by_address.values()).map(|it| (it.contact, it.report));
        let nodes = workers.chain(self.peers.iter().map(|(_, it)| (it.contact, it.report)));
        let lately = nodes.filter(|(contact, _)| contact.heard.is_some_and(|at| now - at <= FRESH));
        let oldest = lately.filter_map(|(_, report)| report?.oldest_epoch).min();
        oldest.filter(|oldest| *oldest < oldest_routable(self.node.epoch.number()))
    }
}
