//! How a balancer that is cut off with a backend learns that the rest of the fleet runs on.
//!
//! To such a balancer, the cut looks just like the death of all the others. Only phones still reach
//! both sides, so they carry the news: the larger side rotates the key, and the new IDs turn up on
//! the smaller. Nobody can make those up, and a dead fleet mints none, so a true survivor stays ready.

use std::time::Duration;

use homing_quic::Time;
use homing_route::Owner;

use super::Balancer;
use super::members::Member;
use crate::Event;
use crate::timing::{MISSING, UNHEARD};

/// The larger side rotates this often, and each new epoch keeps a balancer on the smaller side
/// unready for this long. That balancer therefore serves again if the others die during the cut.
const ROUND: Duration = Duration::from_secs(100);

/// A balancer that is merely late to hear of a rotation has heard after this long.
const GRACE: Duration = Duration::from_secs(1);

/// The latest epoch that this balancer has seen only in phones' IDs.
#[derive(Default)]
pub(super) struct Outrun {
    epoch: u32,
    seen: Time,
    logged: bool,
}

impl Balancer {
    /// Runs every tick, on the side that leads.
    pub(super) fn signal_across_cut(&mut self, now: Time) {
        let Some(of_balancer) = self.peers.lost_for(now).filter(|_| self.footing.leads) else {
            return;
        };
        // A worker that crosses the cut later takes the epoch with it, even one that came just after
        // its last heartbeat.
        let workers = self.members.by_address.values();
        let silent = workers.filter(|it| it.report.is_some() && it.is_only_silent());
        let silences = silent.filter_map(|it| Some(now - it.heard?));
        let latest = (silences.filter(|it| *it >= MISSING)).fold(of_balancer, Duration::min);
        if self.node.epoch.age(now) >= (latest - UNHEARD).min(ROUND)
            && self.key_in_use(now).is_none()
        {
            self.raise_epoch(now);
        }
    }

    /// A phone used an ID of `epoch`, whose owner this balancer does not hear.
    pub(super) fn note_id_epoch(&mut self, now: Time, owner: Owner, epoch: u32) {
        // Junk passes for an ID once in 2^40 tries, but does not guess a worker's incarnation as well,
        // or the address of one that this balancer counted before it restarted.
        let known = self.members.by_address.get(&owner.worker);
        if (known.and_then(Member::incarnation) == Some(owner.incarnation)
            || self.node.acquaintances.since(owner.incarnation).is_some()
            || self.floor.counted.workers.contains(&owner.worker))
            && self.view.stranded_epoch().is_none()
            && epoch > self.outrun.epoch.max(self.node.epoch.number())
        {
            self.outrun = Outrun {
                epoch,
                seen: now,
                logged: false,
            };
        }
    }

    pub(super) fn is_cut_off(&mut self, now: Time) -> bool {
        let Outrun { epoch, seen, .. } = self.outrun;
        let cut_off = epoch > self.node.epoch.number() && (GRACE..ROUND).contains(&(now - seen));
        if cut_off && !std::mem::replace(&mut self.outrun.logged, true) {
            self.node.emit(Event::CutOff { epoch });
        }
        cut_off
    }
}
