//! Workers that only phones' IDs name. One may have started beyond a cut, so its silence counts
//! only if a balancer on this side has heard it, or an operator has said that the absent are gone.

use std::collections::BTreeSet;

use homing_quic::Time;

use super::Balancer;
use crate::timing::SILENT_VERDICT;

#[derive(Default)]
pub(super) struct Strangers {
    /// The incarnations that this balancer has heard or seen end, and that phones may name, in order.
    pub heard: Vec<u32>,
    /// When it first heard a worker.
    pub joined: Option<Time>,
}

impl Balancer {
    /// Since when this balancer has had cause to expect `incarnation`, which it has never heard.
    pub(super) fn expected_since(&self, now: Time, incarnation: u32) -> Option<Time> {
        let footing = &self.footing;
        let remembered = [
            self.node.acquaintances.since(incarnation),
            // A balancer's state file of release 0.2 names every other balancer, and no worker.
            footing.whole_since.filter(|_| self.node.is_upgraded),
        ];
        let remembered = remembered.into_iter().filter(|_| !self.is_veteran(now));
        let forgot = footing
            .forgot
            .filter(|at| now - *at < self.config.phone_memory);
        let since = remembered.chain([forgot]).flatten().min()?;
        Some(since.max(footing.sees_workers_since?))
    }

    /// A worker that comes later may have crossed a cut, with news of the living beyond it.
    pub(super) fn meet_acquaintances(&mut self, now: Time, page: &[u32]) {
        let is_early = (self.strangers.joined).is_none_or(|at| now - at < SILENT_VERDICT);
        let is_presumed =
            self.footing.is_presumed || self.node.told.roll.is_some_and(|it| it.is_presumed);
        if is_early && !self.is_veteran(now) && !is_presumed {
            self.node.acquaintances.take(now, page);
        }
    }

    /// Gives what its state file should hold. It tells others only of those that it has heard itself,
    /// or the rest would go round for ever.
    pub(super) fn review_acquaintances(&mut self, now: Time) -> BTreeSet<u32> {
        if self.is_veteran(now) {
            self.node.acquaintances.clear();
        }
        let members = self.members.by_address.values();
        let living = members.flat_map(|it| it.incarnations.iter().chain(&it.named));
        let deaths = self.members.deaths.iter();
        let dead = deaths.filter(|(_, at)| now - **at < self.config.phone_memory);
        let mut all: BTreeSet<_> = (living.copied())
            .chain(dead.map(|(owner, _)| owner.incarnation))
            .collect();
        self.strangers.heard = all.iter().copied().collect();
        all.extend(self.node.acquaintances.all());
        all
    }
}
