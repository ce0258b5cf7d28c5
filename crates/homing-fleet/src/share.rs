//! How many sessions a worker should hold. See `journal/evening-out.md`.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

/// A worker's weight unless the operator states another.
pub const DEFAULT_WEIGHT: u16 = 100;

/// The sessions and the weight of some workers together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loads {
    pub sessions: u32,
    pub weight: u32,
    /// One of them is getting new sessions fast.
    pub is_busy: bool,
}

impl Loads {
    pub fn add(&mut self, worker: &crate::Report) {
        self.sessions = self.sessions.saturating_add(worker.sessions);
        self.weight = self.weight.saturating_add(worker.weight.into());
        self.is_busy |= worker.busy;
    }

    pub fn with(self, others: Self) -> Self {
        Self {
            sessions: self.sessions.saturating_add(others.sessions),
            weight: self.weight.saturating_add(others.weight),
            is_busy: self.is_busy || others.is_busy,
        }
    }

    /// The sessions that are due to this much of the weight.
    pub fn share(&self, weight: impl Into<u64>) -> u64 {
        u64::from(self.sessions) * weight.into() / u64::from(self.weight.max(1))
    }
}

impl<'a> FromIterator<&'a crate::Report> for Loads {
    fn from_iter<I: IntoIterator<Item = &'a crate::Report>>(workers: I) -> Self {
        let mut loads = Self::default();
        workers.into_iter().for_each(|it| loads.add(it));
        loads
    }
}

/// Stands for a zone's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zone([u8; 4]);

impl Zone {
    pub fn named(name: &str) -> Self {
        Self((SipHasher13::new().hash(name.as_bytes()) as u32).to_le_bytes())
    }
}

/// Stands for a region's name. A region is a far part of one fleet, with a public address of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Region([u8; 4]);

impl Region {
    pub fn named(name: &str) -> Self {
        Self(Zone::named(name).0)
    }

    /// Whether two nodes are far from each other. One that names no region is near to all.
    pub(crate) fn are_apart(one: Option<Self>, other: Option<Self>) -> bool {
        one.zip(other).is_some_and(|(one, other)| one != other)
    }
}
