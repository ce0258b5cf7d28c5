//! Backends that have been heard with no lease. The ledger learns of them only from others.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_ledger::Roll;

use crate::lease::TERM;
use crate::message::{BackendId, Heartbeat};

/// When each was last heard, or its loss was last reported.
#[derive(Default)]
pub struct Leaseless(BTreeMap<BackendId, Duration>);

impl Leaseless {
    pub fn hear(&mut self, now: Duration, from: BackendId, heartbeat: &Heartbeat, roll: &Roll) {
        if heartbeat.has_roll || is_listed(roll, from) {
            self.0.remove(&from);
        } else {
            // It may begin to serve, and die, before its next heartbeat.
            self.0.insert(from, now);
        }
    }

    /// Takes one that another backend has heard, since that may stop before the ledger returns.
    pub fn learn(&mut self, now: Duration, backend: BackendId) {
        self.0.entry(backend).or_insert(now);
    }

    /// Gives those that have been silent for a term, and again each term until the roll has them.
    pub fn take_lost(&mut self, now: Duration, roll: &Roll) -> Vec<BackendId> {
        self.0.retain(|&id, _| !is_listed(roll, id));
        let lost = self.0.iter_mut().filter(|(_, at)| now >= **at + TERM);
        let lost = lost.map(|(&id, at)| {
            *at = now;
            id
        });
        lost.collect()
    }

    /// The ledger has its goodbye.
    pub fn forget(&mut self, backend: BackendId) {
        self.0.remove(&backend);
    }

    pub fn all(&self) -> impl Iterator<Item = BackendId> {
        self.0.keys().copied()
    }
}

fn is_listed(roll: &Roll, backend: BackendId) -> bool {
    roll.members.contains_key(&backend.0) || roll.lapsed.contains_key(&backend.0)
}
