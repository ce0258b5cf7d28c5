//! Raising the epoch, unless that would drop a key that some phone may still need.

use std::net::SocketAddrV4;

use homing_quic::Time;

use super::Balancer;
use crate::epoch::{oldest_routable, whole_secs};
use crate::timing::HOLD_SPREADS;
use crate::{Event, Report, Role, Wait};

/// What a balancer can tell of the time before it started.
pub(super) struct History {
    /// Some sign shows that the fleet is not a new one.
    pub fleet_ran: bool,
    /// No ready balancer was there to catch up from.
    pub caught_up_alone: bool,
}

impl History {
    pub fn new(fleet_ran: bool) -> Self {
        Self {
            fleet_ran,
            caught_up_alone: false,
        }
    }
}

impl Balancer {
    /// Raises the epoch by one, and gives the new epoch.
    pub fn rotate(&mut self, now: Time) -> Result<u32, Wait> {
        self.rotate_from(now, self.node.epoch.number())
    }

    /// Balancers that do this together reach the same epoch, so none needs to lead.
    pub(super) fn rotate_from(&mut self, now: Time, from: u32) -> Result<u32, Wait> {
        let epoch = self.node.epoch.number();
        if from < epoch {
            return Ok(epoch);
        }
        if from > epoch {
            return Err(Wait::OutOfTouch);
        }
        if let Some(wait) = self.rotation_waits(now) {
            return Err(wait);
        }
        self.node.raise_epoch(now, epoch.saturating_add(1));
        self.publish(now);
        self.next_beat = now;
        Ok(self.node.epoch.number())
    }

    pub(super) fn rotate_if_due(&mut self, now: Time) {
        let due = self
            .config
            .rotate_every
            .is_some_and(|every| self.node.epoch.age(now) >= every);
        let wait = due.then(|| self.rotate(now).err()).flatten();
        if let Some(wait) = wait.filter(|_| !self.rotation_overdue) {
            self.node.emit(Event::RotationWaits(wait));
        }
        self.rotation_overdue = wait.is_some();
    }

    pub(super) fn rotation_waits(&self, now: Time) -> Option<Wait> {
        if !self.is_fit_to_judge(now) {
            return Some(Wait::OutOfTouch);
        }
        let kept = oldest_routable(self.node.epoch.number().saturating_add(1));
        let epoch = kept.checked_sub(1)?;
        let workers = self
            .members
            .by_address
            .iter()
            .filter_map(|(worker, member)| {
                Some((self.config.range.expand(*worker), member.own_report()?))
            });
        // A balancer that has just gone quiet may be the only one that knows of a silent worker.
        let peers = self.peers.iter().filter(|(_, peer)| !peer.has_left());
        let user = workers
            .chain(peers.filter_map(|(address, peer)| Some((address, peer.report?))))
            .find(|(_, report)| report.oldest_epoch.is_some_and(|oldest| oldest <= epoch));
        if let Some((node, _)) = user {
            return Some(Wait::InUse { epoch, node });
        }
        let secs = whole_secs(self.node.epoch.held_for(now, epoch)?) + 1;
        Some(Wait::Held { epoch, secs })
    }

    /// Holds travel in heartbeats, so they outlast this balancer, which its doubts do not.
    pub(super) fn hold_suspects_keys(&mut self, now: Time, suspects: &[SocketAddrV4]) {
        for worker in suspects {
            let Some(member) = self.members.by_address.get(worker) else {
                continue;
            };
            let doubt = member.doubt.as_ref();
            if member.report.is_none()
                && doubt.is_some_and(|doubt| doubt.detour.is_some() && !doubt.spoken_for)
            {
                // Only probes show that it runs, so its sessions may hold any key.
                self.node.epoch.hold(0, now + self.config.phone_memory);
            } else if member.port_closed().is_some() || !member.was_heard_lately(now) {
                self.hold_key(now, member.own_report());
            }
        }
    }

    pub(super) fn hold_silent_peers_keys(&mut self, now: Time) {
        let silent = (self.peers.iter()).filter(|(_, it)| !it.is_heard(now) && !it.has_left());
        let last = silent.filter_map(|(_, it)| it.contact.heard.zip(it.report));
        for (heard, report) in last.collect::<Vec<_>>() {
            self.hold_lost_peers_keys(now, heard, report);
        }
    }

    /// A balancer that was last `heard` then may have known of workers that this one does not: if it
    /// heard more, or if one fell silent just before this one started.
    pub(super) fn hold_lost_peers_keys(&mut self, now: Time, heard: Time, report: Report) {
        let known = self.members.by_address.values();
        let known = known.filter(|member| member.report.is_some()).count();
        let heard_more =
            matches!(report.role, Role::Balancer { workers } if workers as usize > known);
        if heard_more || heard - self.started < HOLD_SPREADS {
            self.hold_key(now, Some(report));
        }
    }

    /// With no running balancer to catch up from, it cannot know of a worker that is silent just
    /// now, whose phones may hold any key.
    pub(super) fn hold_keys_of_the_unknown(&mut self) {
        if self.history.fleet_ran && std::mem::take(&mut self.history.caught_up_alone) {
            self.node
                .epoch
                .hold(0, self.started + self.config.phone_memory);
        }
    }

    /// A lost worker's phones learn of it only while their IDs still open.
    pub(super) fn hold_key(&mut self, now: Time, last_report: Option<Report>) {
        if let Some(oldest) = last_report.and_then(|report| report.oldest_epoch) {
            self.node.epoch.hold(oldest, now + self.config.phone_memory);
        }
    }
}
