//! Learning the epoch from phones' IDs, when every node that answers has lost it with its disk.

use std::sync::atomic::Ordering::Relaxed;

use homing_quic::Time;
use homing_route::{ID_LEN, LABELS, label_in, label_of};

use super::{Balancer, View};
use crate::State;
use crate::epoch::oldest_routable;
use crate::keys::Keys;
use crate::timing::{CATCH_UP, FRESH};

/// Eleven years of daily rotations. A search tries one key in seven, in about a millisecond.
const EPOCHS_AHEAD: u32 = 4096;

/// Junk must not keep a balancer busy, nor have many chances to pass for an ID.
const SEARCHES: u8 = 16;

/// With this many addresses and ports, junk passes one of a balancer's searches once in 400,000
/// starts. With a /16 and 256 ports it is once in 10^8.
const WIDEST_RANGE: u64 = 1 << 32;

impl View {
    /// The keys of the far later epoch that `id` is from, if a search is still allowed and finds it.
    /// Packet threads search for themselves, so that not even that packet is lost.
    #[cold]
    pub(super) fn look_for_epoch(&self, id: &[u8; ID_LEN]) -> Option<Keys> {
        let (epoch, label, secrets) = (self.epoch(), label_in(id), &self.keys.secrets);
        let spend = |left: u8| left.checked_sub(1).filter(|_| u32::from(label) < LABELS);
        self.searches.fetch_update(Relaxed, Relaxed, spend).ok()?;
        let opens = |epoch: &u32| {
            let mut opened = secrets
                .iter()
                .filter_map(|secret| secret.id_key(*epoch).decode(id));
            opened.any(|id| self.range.contains(id.owner.worker))
        };
        let ahead = epoch.saturating_add(LABELS + 1)..epoch.saturating_add(EPOCHS_AHEAD);
        let found = ahead.filter(|it| label_of(*it) == label).find(opens)?;
        Some(Keys::new(secrets.clone(), self.keys.uses_new, found))
    }
}

impl Balancer {
    /// Runs every tick. A false find would drop every live key, so the balancer first listens for a
    /// node that knows better. Sessions that are there before it has caught up show that one does.
    pub(super) fn ration_searches(&mut self, now: Time) {
        let mut reports = self.members.by_address.values().filter_map(|it| it.report);
        let age = now - self.started;
        if self.state() == State::Starting && reports.any(|report| report.sessions > 0)
            || age >= self.config.phone_memory
            || self.config.range.size() > WIDEST_RANGE
        {
            self.view.searches.store(0, Relaxed);
            self.searches_rationed = true;
        } else if age >= CATCH_UP && !std::mem::replace(&mut self.searches_rationed, true) {
            self.view.searches.store(SEARCHES, Relaxed);
        }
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
