//! The size of the fleet, which every node passes on and keeps on disk.
//!
//! A balancer that starts during a partition hears only its own side. Without this it would take
//! that side for the fleet, and declare the rest dead.

use homing_quic::Time;
use serde::{Deserialize, Serialize};

use crate::timing::{BEAT, FRESH};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roll {
    /// The balancers and backends that have a vote, heard or not.
    pub nodes: u32,
    /// Every balancer that is remembered, with a vote or without.
    pub balancers: u32,
}

/// A roll in a heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Told {
    pub roll: Roll,
    /// It is the present count of a balancer that knows the fleet.
    pub firsthand: bool,
}

/// What a node has been told. Only a firsthand count can lower it.
#[derive(Default)]
pub(crate) struct Hearsay {
    pub roll: Option<Roll>,
    /// When a firsthand count last bore it out.
    confirmed: Option<Time>,
}

impl Hearsay {
    pub fn remembered(roll: Option<Roll>) -> Self {
        Self {
            roll,
            confirmed: None,
        }
    }

    pub fn take(&mut self, now: Time, Told { roll, firsthand }: Told) {
        let last = self.roll.unwrap_or_default();
        let most = Roll {
            nodes: last.nodes.max(roll.nodes),
            balancers: last.balancers.max(roll.balancers),
        };
        if firsthand && (roll == most || self.confirmed.is_none_or(|at| now - at > 2 * BEAT)) {
            (self.roll, self.confirmed) = (Some(roll), Some(now));
        } else if firsthand || self.firsthand(now).is_none() {
            self.roll = Some(most);
        }
    }

    /// The roll, if a balancer that knows the fleet has lately given it.
    pub fn firsthand(&self, now: Time) -> Option<Roll> {
        (self.roll).filter(|_| self.confirmed.is_some_and(|at| now - at <= FRESH))
    }

    pub fn retold(&self) -> Option<Told> {
        let firsthand = false;
        self.roll.map(|roll| Told { roll, firsthand })
    }
}
