//! Raising the epoch, unless that would drop a key that some phone may still need.
//!
//! Each heartbeat names the oldest key that its sender has a use for. That key is kept until the
//! same process names a later one, or for 200 s after the process was last heard.

use std::net::SocketAddr;

use homing_quic::Time;

use super::Balancer;
use super::members::Member;

use crate::epoch::{oldest_routable, whole_secs};
use crate::timing::{FRESH, PAUSE, UNHEARD};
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
            return Err(Wait::Behind);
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

    /// Ends an epoch whose key a sidecar's server cannot change. It waits until every node uses the new secret,
    /// so that one rotation serves all sidecars.
    pub(super) fn end_outworn_epoch(&mut self, now: Time, epoch: u32) {
        let in_use = self.node.keys.in_use().fingerprint;
        let lags = |(_, report, heard): (_, Report, Time)| {
            now - heard < UNHEARD
                && report.state != State::Stopped
                && report.secrets.in_use() != in_use
        };
        if !self.last_reports().any(lags) {
            _ = self.rotate_from(now, epoch);
        }
    }

    pub(super) fn rotation_waits(&self, now: Time) -> Option<Wait> {
        // What it hears is as old as its last tick.
        if self.state == State::Starting || now - self.last_tick > PAUSE {
            return Some(Wait::Behind);
        }
        if !self.has_quorum() {
            return Some(Wait::NoQuorum);
        }
        self.key_in_use(now)
    }

    /// Why the key that the next epoch drops is still needed.
    fn key_in_use(&self, now: Time) -> Option<Wait> {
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
        let (mute, _) = members.find(|(_, it)| {
            it.report.is_none() && it.direct.is_some_and(|at| now - at < UNHEARD)
        })?;
        let node = self.config.range.expand(*mute);
        Some(Wait::InUse { epoch, node })
    }

    /// Each node's address, its last report, and when it was last heard.
    fn last_reports(&self) -> impl Iterator<Item = (SocketAddr, Report, Time)> {
        let workers = self.members.by_address.iter().filter_map(|(worker, it)| {
            Some((
                self.config.range.expand(*worker),
                it.report?,
                it.last_sign(),
            ))
        });
        let peers = self.peers.iter();
        workers
            .chain(peers.filter_map(|(address, it)| Some((address, it.report?, it.contact.heard?))))
    }

    /// Has the whole fleet keep the oldest key and the secrets that a lost process reported, for 200 s
    /// from when it was last `heard`. Holds travel in heartbeats, so they outlast this balancer.
    pub(super) fn hold_keys(&mut self, report: Report, heard: Time) {
        // A balancer's report matters only for workers that this one may not know.
        let knows_as_many = matches!(report.role, Role::Balancer { workers, .. } if workers <= self.totals.heard)
            && self
                .members
                .by_address
                .values()
                .all(|it| it.report.is_some());
        if knows_as_many && (self.config.new_fleet || heard - self.started > FRESH) {
            return;
        }
        let until = heard + self.config.phone_memory;
        if let Some(oldest) = report.oldest_epoch {
            self.node.epoch.hold(oldest, until);
        }
        // A worker that has drained has made its own hold.
        if report.state != State::Stopped || matches!(report.role, Role::Balancer { .. }) {
            self.node.hold_secrets(report.secrets.needed(), until);
        }
    }

    pub(super) fn hold_keys_of_the_lost(&mut self, now: Time) {
        // To a balancer that is cut off, every node seems lost.
        if self
            .counting_since
            .is_some_and(|since| now - since >= UNHEARD)
        {
            let lost = self
                .last_reports()
                .filter(|(.., heard)| now - *heard >= UNHEARD);
            for (_, report, heard) in lost.collect::<Vec<_>>() {
                self.hold_keys(report, heard);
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

    /// Runs every tick.
    pub(super) fn count_needs(&mut self, now: Time) {
        let secrets = &self.node.keys.secrets;
        let held = self.node.secret_holds.news(now);
        // A worker whose heartbeats are lost cannot say what it needs.
        let may_need = |it: &Member, secret| match it.report {
            Some(report) => report.secrets.needed().any(|it| it == secret),
            None => it
                .direct
                .is_some_and(|at| now - at < self.config.phone_memory),
        };
        let needs = secrets.fingerprints().filter(|&secret| {
            held.iter().any(|it| it.0 == secret)
                || self
                    .members
                    .by_address
                    .values()
                    .any(|it| may_need(it, secret))
        });
        let before = std::mem::replace(&mut self.needs, needs.collect());
        if before != self.needs {
            // An operator may retire a secret at once, and no balancer must then refuse the file.
            self.next_beat = now;
        }
    }
}
