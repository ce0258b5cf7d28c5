//! The keys of recent updates. A retry that has dropped its key gets it back here, which holds even
//! while the ledger and its traces are away.

use std::collections::{HashMap, VecDeque};

use crate::message::{Push, hash};

const REMEMBERED: usize = 65_536;

/// The hash of the driver's name, the sender and the sequence.
type Identity = (u64, u64, Option<u64>);

#[derive(Default)]
pub struct Keys {
    tries: HashMap<Identity, Keyed>,
    /// The oldest is first.
    order: VecDeque<Identity>,
}

struct Keyed {
    slot: u64,
    digest: u64,
}

fn identity(push: &Push) -> Identity {
    (hash(push.driver.as_bytes()), push.sender, push.sequence)
}

impl Keys {
    /// Gives a retry the key of its first try, or remembers a first try's.
    pub fn recall(&mut self, push: &mut Push) {
        if let Some(first) = self.tries.get(&identity(push))
            && first.digest == hash(&push.body)
        {
            push.journey.former_slot = Some(first.slot);
            return;
        }
        let Some(id) = push.keyed_id() else {
            return;
        };
        let (slot, digest) = (id.slot, hash(&push.body));
        let before = self.tries.insert(identity(push), Keyed { slot, digest });
        self.order.extend(before.is_none().then(|| identity(push)));
        if let Some(oldest) = self.order.pop_front_if(|_| self.tries.len() > REMEMBERED) {
            self.tries.remove(&oldest);
        }
    }
}
