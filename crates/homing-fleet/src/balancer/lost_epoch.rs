//! Learning the epoch from phones' IDs, when every node that answers has lost it with its disk.

use homing_quic::Time;
use homing_route::{BackendRange, ID_LEN, LABELS, label_in, label_of};

use super::Balancer;
use crate::State;
use crate::epoch::oldest_routable;
use crate::timing::{CATCH_UP, FRESH};

/// Eleven years of daily rotations. A search tries one key in seven, in about a millisecond.
const EPOCHS_AHEAD: u32 = 4096;

/// Junk must not keep a balancer busy, nor have many chances to pass for an ID.
const SEARCHES: u8 = 16;

/// With this many addresses and ports, junk passes one of a balancer's searches once in 400,000
/// starts. With a /16 and 256 ports it is once in 10^8.
const WIDEST_RANGE: u64 = 1 << 32;

/// How many searches a balancer may make after it starts.
pub(super) fn searches_allowed(range: &BackendRange) -> u8 {
    if range.size() <= WIDEST_RANGE {
        SEARCHES
    } else {
        0
    }
}

impl Balancer {
    /// Takes an ID that no key opened.
    pub(super) fn look_for_epoch(&mut self, now: Time, id: &[u8; ID_LEN]) {
        let (epoch, label) = (self.node.epoch.number(), label_in(id));
        // A false find would drop every live key, so it first listens for a node that knows better.
        if self.searches_left == 0
            || !(CATCH_UP..self.config.phone_memory).contains(&(now - self.started))
            || u32::from(label) >= LABELS
        {
            return;
        }
        self.searches_left -= 1;
        let secrets = &self.node.keys.secrets;
        let opens = |epoch: &u32| {
            std::iter::once(&secrets.old)
                .chain(&secrets.new)
                .filter_map(|secret| secret.id_key(*epoch).decode(id))
                .any(|id| self.config.range.contains(id.owner.worker))
        };
        let ahead = epoch.saturating_add(LABELS + 1)..epoch.saturating_add(EPOCHS_AHEAD);
        if let Some(found) = ahead.filter(|it| label_of(*it) == label).find(opens) {
            self.node.raise_epoch(now, found);
            self.fleet_ran = true;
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

    /// Sessions that are there before this balancer has caught up show that the fleet has its epoch.
    pub(super) fn stop_looking_if_epoch_is_known(&mut self) {
        let mut reports = self.members.by_address.values().filter_map(|it| it.report);
        if self.state() == State::Starting && reports.any(|report| report.sessions > 0) {
            self.searches_left = 0;
        }
    }
}
