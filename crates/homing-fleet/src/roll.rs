//! The size of the fleet, which every node passes on and keeps on disk.
//!
//! A balancer that starts during a partition hears only its own side. Without this it would take
//! that side for the fleet, and declare the rest dead.

use std::collections::BTreeSet;
use std::net::{SocketAddr, SocketAddrV4};

use homing_quic::Time;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::message::Known;
use crate::timing::{BEAT, FRESH, SILENT_VERDICT};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roll {
    /// The backends that have a vote, heard or not, and the `balancers`.
    pub nodes: u32,
    /// How many of those have joined since a majority was last heard.
    pub newcomers: u32,
    /// Every balancer that has run and has not begun to drain, with a vote or without.
    pub balancers: u32,
    /// Which those are.
    pub names: Names,
    /// The balancers that have begun to drain, and have not yet been seen to stay away.
    pub restarting: Names,
    /// How many backends have lately been seen to end, and have neither returned nor been replaced.
    pub ended_backends: u32,
    /// It was first taken, under 200 s ago, by a balancer that had no majority and presumed that
    /// those before it had drained for good.
    pub is_presumed: bool,
}

impl Roll {
    pub fn backends(self) -> u32 {
        self.nodes.saturating_sub(self.balancers)
    }
}

/// A set of addresses in a fixed size. In a large one, others may seem to be included too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Names(u128);

impl Names {
    pub fn with(self, address: SocketAddr) -> Self {
        let mut bytes = [0; 18];
        bytes[..2].copy_from_slice(&address.port().to_be_bytes());
        match address {
            SocketAddr::V4(it) => bytes[2..6].copy_from_slice(&it.ip().octets()),
            SocketAddr::V6(it) => bytes[2..].copy_from_slice(&it.ip().octets()),
        }
        let hash = SipHasher13::new().hash(&bytes).to_be_bytes();
        Self((hash[..4].iter()).fold(self.0, |bits, it| bits | 1 << (it % 128)))
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// What is left is enough for `covers`, though perhaps not for `contains`.
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn covers(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }

    /// The fewest addresses that `other` can hold and this does not.
    pub fn lacks(self, other: Self) -> u32 {
        (other.0 & !self.0).count_ones().div_ceil(4)
    }

    pub fn contains(self, address: SocketAddr) -> bool {
        self.with(address) == self
    }
}

/// Whom a balancer's own count included. Only its state file holds this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counted {
    pub backends: u32,
    pub workers: BTreeSet<SocketAddrV4>,
    /// It included no others, which were absent.
    pub is_complete: bool,
}

impl Counted {
    pub fn known(&self) -> Known {
        let mut known = Known::default();
        self.workers.iter().for_each(|it| known.add(*it));
        known
    }
}

/// A roll in a heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Told {
    pub roll: Roll,
    /// It is the present count of a balancer that knows the fleet.
    pub firsthand: bool,
    /// It is firsthand, or the sender has lately had it firsthand.
    pub witnessed: bool,
    /// The workers in the last count that the sender has had firsthand.
    pub workers: Known,
    /// The balancers of the roll that have begun to drain since it was taken.
    pub drained: Names,
}

/// What a node has been told. Only a firsthand count can lower it.
#[derive(Default)]
pub(crate) struct Hearsay {
    pub roll: Option<Roll>,
    /// The workers in the last count that it has had firsthand.
    pub workers: Known,
    /// The workers in the last recent count that it has been told of, firsthand or not.
    pub recent_workers: Option<Known>,
    /// The balancers of the roll that have begun to drain since it was taken.
    pub drained: Names,
    /// When a firsthand count last bore it out.
    confirmed: Option<Time>,
    /// When the first firsthand count came, which may have been taken before this node joined.
    first_confirmed: Option<Time>,
    /// The roll includes this node.
    pub is_counted: bool,
    /// A recent count has been told. Otherwise the fleet may have grown far beyond the roll.
    pub witnessed: bool,
}

impl Hearsay {
    pub fn remembered(roll: Option<Roll>, workers: Known) -> Self {
        Self {
            roll,
            workers,
            is_counted: roll.is_some(),
            ..Self::default()
        }
    }

    /// A sender that `is_leaving` may not beat again, so its word on who has drained counts at once.
    pub fn take(&mut self, now: Time, told: Told, is_leaving: bool) {
        let (roll, firsthand) = (told.roll, told.firsthand);
        self.witnessed |= told.witnessed;
        if told.witnessed {
            self.recent_workers = Some(told.workers);
        }
        if firsthand {
            self.workers = told.workers;
            self.is_counted |= now - *self.first_confirmed.get_or_insert(now) >= BEAT / 2;
        }
        let mut last = self.roll.unwrap_or_default();
        if firsthand && is_leaving && roll.names.and(roll.restarting).covers(last.names) {
            let drained = last.balancers.saturating_sub(roll.balancers);
            last.nodes = last.nodes.saturating_sub(drained);
            (last.balancers, last.names) = (roll.balancers, roll.names);
        }
        // The balancers of one count make up for no backend of the other.
        let balancers = last.balancers.max(roll.balancers);
        let most = Roll {
            nodes: balancers.saturating_add(last.backends().max(roll.backends())),
            newcomers: last.newcomers.max(roll.newcomers),
            balancers,
            names: last.names.and(roll.names),
            restarting: last.restarting.and(roll.restarting),
            ended_backends: last.ended_backends.max(roll.ended_backends),
            is_presumed: last.is_presumed || roll.is_presumed,
        };
        if firsthand && (roll == most || self.confirmed.is_none_or(|at| now - at > 2 * BEAT)) {
            (self.roll, self.confirmed) = (Some(roll), Some(now));
            self.drained = told.drained;
        } else if firsthand || self.firsthand(now).is_none() {
            self.roll = Some(most);
            self.drained = self.drained.and(told.drained);
        }
    }

    /// The roll, if a balancer that knows the fleet has lately given it.
    pub fn firsthand(&self, now: Time) -> Option<Roll> {
        (self.roll).filter(|_| self.confirmed.is_some_and(|at| now - at <= FRESH))
    }

    pub fn retold(&self, now: Time) -> Option<Told> {
        self.roll.map(|roll| Told {
            roll,
            firsthand: false,
            workers: self.workers,
            drained: self.drained,
            witnessed: self.confirmed.is_some_and(|at| now - at < SILENT_VERDICT),
        })
    }
}
