//! The backends of other regions, which share the ledger but not the balancers.
//!
//! No balancer here can say whether they read it. A backend that has lost NATS too could pass on no
//! update or ping, so it takes itself to be cut off. `journal/knowing-who-is-revoked.md` says why no other does.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_ledger::Roll;

use crate::lease::TERM;
use crate::message::{BackendId, FleetName};

/// A backend that has NATS again has the others' revocations within this time.
const CATCH_UP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Regions {
    pub own: FleetName,
    /// When each was last heard.
    strangers: BTreeMap<BackendId, Duration>,
    deaf_until: Duration,
}

impl Regions {
    pub fn hear(&mut self, now: Duration, from: BackendId, fleet: &FleetName) {
        match self.own.differs_from(fleet) {
            true => self.strangers.insert(from, now),
            false => self.strangers.remove(&from),
        };
    }

    /// `roll` is given while the ledger answers.
    pub fn review(&mut self, now: Duration, roll: Option<&Roll>, is_deaf: bool) {
        if let Some(roll) = roll {
            (self.strangers).retain(|id, at| now < *at + TERM || roll.members.contains_key(&id.0));
        }
        if is_deaf {
            self.deaf_until = now + CATCH_UP;
        }
    }

    pub fn is_cut_off(&self, now: Duration) -> bool {
        now < self.deaf_until && !self.strangers.is_empty()
    }
}
