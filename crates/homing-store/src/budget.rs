//! What the uploads of one backend may hold at once, and each driver's share of it.
//!
//! A driver queues for its own share first, and only then for the backend's. So however many
//! sessions it opens, it has no more than its share ahead of anyone else.

use std::sync::Arc;

use homing_host::Descriptor;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::health::{Cause, Trouble};
use crate::registry::Registry;

/// Memory is handed out in blocks of this size.
pub(crate) const BLOCK_BYTES: usize = 32 * 1024;
const BLOCKS: usize = 4096;
const DRIVER_BLOCKS: usize = 128;
/// A write outlives its stream and its session, so their limits do not bound the writes.
const WRITES: usize = 256;
const DRIVER_WRITES: usize = 16;
/// A photo is written in one go, so a spooled one comes back into memory.
const SENDING_BLOCKS: usize = 4096;
/// One photo of the largest size.
const DRIVER_SENDING_BLOCKS: usize = 1024;
/// Each unfinished photo that has left memory holds a file open.
const DRIVER_SPOOLS: usize = 256;

#[derive(Debug)]
pub(crate) struct Budget {
    blocks: Arc<Semaphore>,
    writes: Arc<Semaphore>,
    commits: Arc<Semaphore>,
    sending: Arc<Semaphore>,
    shares: Registry<Share>,
}

/// One driver's share. It lasts while any of the driver's uploads or writes does.
#[derive(Debug)]
pub(crate) struct Share {
    pub blocks: Allowance,
    pub writes: Allowance,
    /// As many again, for small items.
    pub commits: Allowance,
    sending: Allowance,
    pub spools: Arc<Semaphore>,
}

#[derive(Clone, Debug)]
pub(crate) struct Allowance {
    own: Arc<Semaphore>,
    common: Arc<Semaphore>,
}

/// Some blocks, or one write. Dropping it gives it back.
pub(crate) type Grant = [OwnedSemaphorePermit; 2];

impl Budget {
    pub fn new() -> Self {
        Self {
            blocks: Arc::new(Semaphore::new(BLOCKS)),
            writes: Arc::new(Semaphore::new(WRITES)),
            commits: Arc::new(Semaphore::new(WRITES)),
            sending: Arc::new(Semaphore::new(SENDING_BLOCKS)),
            shares: Registry::new(),
        }
    }

    pub fn buffered_bytes(&self) -> u64 {
        ((BLOCKS - self.blocks.available_permits()) * BLOCK_BYTES) as u64
    }

    pub fn share(&self, driver: &str) -> Arc<Share> {
        let allowance = |own, common: &Arc<Semaphore>| Allowance {
            own: Arc::new(Semaphore::new(own)),
            common: common.clone(),
        };
        self.shares.get(driver, || Share {
            blocks: allowance(DRIVER_BLOCKS, &self.blocks),
            writes: allowance(DRIVER_WRITES, &self.writes),
            commits: allowance(DRIVER_WRITES, &self.commits),
            sending: allowance(DRIVER_SENDING_BLOCKS, &self.sending),
            spools: Arc::new(Semaphore::new(DRIVER_SPOOLS)),
        })
    }
}

impl Share {
    /// Leave to open one more spool, which has its place in `spools`. A driver gets a part of what is
    /// free, so the largest are refused first and some is left for newcomers.
    pub fn descriptor(&self) -> Result<Descriptor, Trouble> {
        let held = DRIVER_SPOOLS - self.spools.available_permits();
        Descriptor::for_photo(|free| held <= free.div_ceil(4)).ok_or_else(|| Trouble {
            cause: Cause::Failed,
            detail: "too few open files are left for this driver's photo; raise their hard limit"
                .into(),
        })
    }

    /// Waits for the memory to send a spool of this size from.
    pub async fn room_to_send(&self, bytes: u64) -> Grant {
        let blocks = (bytes.div_ceil(BLOCK_BYTES as u64)).min(DRIVER_SENDING_BLOCKS as u64);
        self.sending.clone().take_many(blocks as u32).await
    }
}

impl Allowance {
    pub fn try_take(&self) -> Option<Grant> {
        let take = |pool: &Arc<Semaphore>| pool.clone().try_acquire_owned().ok();
        Some([take(&self.own)?, take(&self.common)?])
    }

    pub async fn take(self) -> Grant {
        self.take_many(1).await
    }

    async fn take_many(self, count: u32) -> Grant {
        let take = async |pool: Arc<Semaphore>| {
            pool.acquire_many_owned(count).await.expect("never closed")
        };
        [take(self.own).await, take(self.common).await]
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn one_drivers_large_photos_leave_room_to_send_anothers() {
        let budget = Budget::new();
        let (ann, bob) = (budget.share("ann"), budget.share("bob"));
        let mut anns = Vec::from_iter((0..16).map(|_| Box::pin(ann.room_to_send(32_000_000))));
        let sending = Vec::from_iter(anns.iter_mut().filter_map(|it| it.now_or_never()));
        assert!(!sending.is_empty());
        assert!(bob.room_to_send(600_000).now_or_never().is_some());
    }
}
