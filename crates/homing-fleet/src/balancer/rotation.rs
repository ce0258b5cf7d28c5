//! Raising the epoch, unless that would drop a key that some phone may still need.
//!
//! Each heartbeat names the oldest key that its sender has a use for. That key is kept until the
//! same process names a later one, or for 200 s after the process was last heard.

use std::net::SocketAddr;

use homing_quic::Time;

use super::Balancer;
use super::footing::PAUSE;
use crate::epoch::{oldest_routable, whole_secs};
use crate::timing::{MAYBE_CONDEMNED, MISSING, UNHEARD};
use crate::{Event, Report, Role, State, Wait};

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
        self.raise_epoch(now);
        Ok(self.node.epoch.number())
    }

    pub(super) fn raise_epoch(&mut self, now: Time) {
        let next = self.node.epoch.number().saturating_add(1);
        self.node.raise_epoch(now, next);
        self.publish(now);
        self.next_beat = now;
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
        // Its footing is as old as its last tick.
        if self.footing.fit_since.is_none() || now - self.last_tick > PAUSE {
            return Some(Wait::OutOfTouch);
        }
        self.key_in_use(now)
    }

    /// Why the key that the next epoch drops is still needed.
    pub(super) fn key_in_use(&self, now: Time) -> Option<Wait> {
        let epoch = oldest_routable(self.node.epoch.number().saturating_add(1)).checked_sub(1)?;
        // A node's own epoch counts too, so that a paused balancer does not wake too far behind.
        let user = self.last_reports().find(|(_, report, heard)| {
            now - *heard < self.config.phone_memory
                && report.oldest_epoch.unwrap_or(report.epoch) <= epoch
        });
        if let Some((node, ..)) = user {
            return Some(Wait::InUse { epoch, node });
        }
        if let Some(held) = self.node.epoch.held_for(now, epoch) {
            let secs = whole_secs(held) + 1;
            return Some(Wait::Held { epoch, secs });
        }
        // A worker whose heartbeats are lost cannot say which keys it uses.
        let mut members = self.members.by_address.iter();
        let (mute, _) = members.find(|(_, it)| it.is_heard() && it.report.is_none())?;
        let node = self.config.range.expand(*mute);
        Some(Wait::InUse { epoch, node })
    }

    /// Each node's address, its last report, and when it was last heard.
    fn last_reports(&self) -> impl Iterator<Item = (SocketAddr, Report, Time)> {
        let workers = self.members.by_address.iter().filter_map(|(worker, it)| {
            Some((self.config.range.expand(*worker), it.report?, it.heard?))
        });
        let peers = self.peers.iter();
        workers
            .chain(peers.filter_map(|(address, it)| Some((address, it.report?, it.contact.heard?))))
    }

    /// Has the whole fleet keep the oldest key and the secrets that a lost process reported, for 200 s
    /// from when it was last `heard`. Holds travel in heartbeats, so they outlast this balancer.
    pub(super) fn hold_key(&mut self, report: Report, heard: Time) {
        // A balancer's report matters only for workers that this one may not know.
        let adds_nothing = matches!(report.role, Role::Balancer { workers } if workers <= self.census.heard)
            && heard - self.started > MISSING;
        if let Some(oldest) = report.oldest_epoch.filter(|_| !adds_nothing) {
            self.node
                .epoch
                .hold(oldest, heard + self.config.phone_memory);
        }
        // A balancer's needs include holds, and a worker that has drained has made its own.
        if matches!(report.role, Role::Worker { .. }) && report.state != State::Stopped {
            let until = heard + self.config.phone_memory;
            self.node.hold_secrets(report.secrets.needed(), until);
        }
    }

    /// A balancer that is lost may have been the last to know of a silent worker, and of its needs.
    pub(super) fn hold_secrets_of_peer(&mut self, peer: SocketAddr, report: Report, heard: Time) {
        if self
            .peers
            .get(peer)
            .is_some_and(|it| it.knows_more.is_some())
        {
            let until = heard + self.config.phone_memory;
            self.node.hold_secrets(report.secrets.needed(), until);
        }
    }

    /// Runs every tick.
    pub(super) fn hold_keys_of_the_lost(&mut self, now: Time) {
        // One that has just started knows less than any other, until the workers have reported.
        self.peers.compare_workers(self.census.known);
        let has_caught_up = self.state() != State::Starting;
        let unheard = (self.peers.iter()).filter(|(_, it)| has_caught_up && !it.is_heard(now));
        let unheard = unheard.filter_map(|(peer, it)| Some((peer, it.report?, it.contact.heard?)));
        for (peer, report, heard) in unheard.collect::<Vec<_>>() {
            self.hold_secrets_of_peer(peer, report, heard);
        }
        // To a balancer that is cut off, every node seems lost.
        if self.footing.is_settled(now) {
            let lost = self
                .last_reports()
                .filter(|(.., heard)| now - *heard >= UNHEARD);
            for (_, report, heard) in lost.collect::<Vec<_>>() {
                self.hold_key(report, heard);
                // It may have started again beyond a cut, under either secret. Its verdict is near.
                if matches!(report.role, Role::Worker { .. }) && now - heard >= MAYBE_CONDEMNED {
                    let until = heard + self.config.phone_memory;
                    self.node.hold_secrets([report.secrets.old], until);
                }
            }
        }
    }

    /// Runs once, when it has caught up. With no running balancer to learn from, it cannot know of a
    /// worker that is silent or dead, whose phones may hold any key.
    pub(super) fn hold_unknown_keys(&mut self) {
        if !self.config.new_fleet && self.peers.most_workers().unwrap_or(0) == 0 {
            let until = self.started + self.config.phone_memory;
            self.node.epoch.hold(0, until);
            let old = self.node.keys.secrets.old.fingerprint;
            self.node.hold_secrets([old], until);
        }
    }
}
