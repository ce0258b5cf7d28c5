//! How many sessions a worker should hold. See `journal/evening-out.md`.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

/// A worker's weight unless the operator states another.
pub const DEFAULT_WEIGHT: u16 = 100;

/// The sessions and the weight of some workers together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pool {
    pub sessions: u32,
    pub weight: u32,
    /// One of them is getting new sessions fast.
    pub is_busy: bool,
}

impl Pool {
    pub fn add(&mut self, worker: &crate::Report) {
        self.sessions = self.sessions.saturating_add(worker.sessions);
        self.weight = self.weight.saturating_add(worker.weight.into());
        self.is_busy |= worker.busy;
    }

    /// The sessions that are due to this much of the weight.
    pub fn share(&self, weight: impl Into<u64>) -> u64 {
        u64::from(self.sessions) * weight.into() / u64::from(self.weight.max(1))
    }
}

impl<'a> FromIterator<&'a crate::Report> for Pool {
    fn from_iter<I: IntoIterator<Item = &'a crate::Report>>(workers: I) -> Self {
        let mut pool = Self::default();
        workers.into_iter().for_each(|it| pool.add(it));
        pool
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
