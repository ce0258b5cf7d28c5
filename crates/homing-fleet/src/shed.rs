//! What a balancer that is short of CPU tells its workers.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The most urgent kind of phones' packets that a balancer is turning away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shed {
    #[default]
    Nothing,
    /// Those of uploads or handshakes.
    Large,
    /// Moves and small messages too.
    Small,
    /// Nothing yet, but a CPU quota stands it still for much of the time.
    OutOfQuota,
}

impl Shed {
    /// From the shares of senders that it lets in: for small packets, and the least for any kind.
    pub fn of_shares(small: f32, least: f32, is_out_of_quota: bool) -> Self {
        match () {
            () if small < 1.0 => Self::Small,
            () if least < 1.0 => Self::Large,
            () if is_out_of_quota => Self::OutOfQuota,
            () => Self::Nothing,
        }
    }

    pub(crate) fn lets_all_in(self) -> bool {
        matches!(self, Self::Nothing | Self::OutOfQuota)
    }

    /// A worker's probes pass the queue of phones' packets, which shedding keeps short anyway. So the
    /// balancer counts as having this one, which makes a worker busy or full.
    pub(crate) fn queue(self) -> Duration {
        Duration::from_millis(match self {
            Self::Nothing => 0,
            Self::Large | Self::OutOfQuota => 16,
            Self::Small => 30,
        })
    }
}

/// Set by a balancer's control part, and read by its packet threads.
#[derive(Default)]
pub(crate) struct SharedShed(AtomicU8);

impl SharedShed {
    pub fn set(&self, shed: Shed) {
        self.0.store(shed as u8, Relaxed);
    }

    pub fn get(&self) -> Shed {
        [Shed::Nothing, Shed::Large, Shed::Small, Shed::OutOfQuota]
            [usize::from(self.0.load(Relaxed))]
    }
}
