//! The backends that are heard over NATS, and which of them keeps each shard of the directory.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::{BackendId, Heartbeat, hash, mix};

/// This bounds how many backends call the roll, and so what the calls cost the fleet.
pub const SHARDS: usize = 64;

pub fn shard(driver: &str) -> usize {
    hash(driver.as_bytes()) as usize % SHARDS
}

pub struct Roster {
    own: BackendId,
    members: BTreeMap<BackendId, Member>,
    keepers: [BackendId; SHARDS],
}

struct Member {
    expires: Duration,
    leaving: bool,
}

impl Roster {
    pub fn new(own: BackendId) -> Self {
        Self {
            own,
            members: BTreeMap::new(),
            keepers: [own; SHARDS],
        }
    }

    /// Says whether the backend is new.
    pub fn hear(&mut self, now: Duration, id: BackendId, heartbeat: &Heartbeat) -> bool {
        let member = Member {
            expires: now + Duration::from_millis(heartbeat.every_ms.into()) * 7 / 2,
            leaving: heartbeat.leaving,
        };
        let before = self.members.insert(id, member).map(|old| old.leaving);
        if before != Some(heartbeat.leaving) {
            self.choose_keepers();
        }
        before.is_none()
    }

    pub fn remove(&mut self, id: BackendId) {
        if self.members.remove(&id).is_some() {
            self.choose_keepers();
        }
    }

    pub fn expire(&mut self, now: Duration) {
        let before = self.members.len();
        self.members.retain(|_, member| now < member.expires);
        if self.members.len() != before {
            self.choose_keepers();
        }
    }

    /// By rendezvous hashing, so a backend that comes or goes moves only its own shards.
    fn choose_keepers(&mut self) {
        for (shard, keeper) in (0..).zip(&mut self.keepers) {
            let members = self.members.iter();
            let best = members.max_by_key(|(id, member)| (!member.leaving, mix(id.0 ^ mix(shard))));
            *keeper = best.map_or(self.own, |(id, _)| *id);
        }
    }

    pub fn keeper(&self, driver: &str) -> BackendId {
        self.keepers[shard(driver)]
    }

    pub fn first_keeper(&self) -> BackendId {
        self.keepers[0]
    }

    pub fn keepers(&self) -> [BackendId; SHARDS] {
        self.keepers
    }

    pub fn contains(&self, id: BackendId) -> bool {
        self.members.contains_key(&id)
    }

    /// The other backends that are not leaving.
    pub fn staying(&self) -> impl Iterator<Item = BackendId> {
        let members = self.members.iter();
        members.filter_map(|(&id, member)| (id != self.own && !member.leaving).then_some(id))
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = BackendId> {
        self.members.keys().copied()
    }
}
