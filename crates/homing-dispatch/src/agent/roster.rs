//! The backends that are heard over NATS, and which of them keeps each shard of the directory.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::{BackendId, Heartbeat, hash, mix};

/// This bounds how many backends call the roll, and so what the calls cost the fleet.
pub const SHARDS: usize = 64;
/// So many messages of filler are more than the buffers of a socket hold.
const FILLS: u32 = 32;
/// The most silent backends that one backend fills at a time.
const MAX_FILLED: usize = 4;
/// A silent backend is remembered for this long, in case the one that should fill it is lost too.
const SILENCE: Duration = Duration::from_secs(30);
/// A backend is silent once two of its heartbeats are this late.
const LATENESS: Duration = Duration::from_millis(1500);

pub fn shard(driver: &str) -> usize {
    hash(driver.as_bytes()) as usize % SHARDS
}

pub struct Roster {
    own: BackendId,
    members: BTreeMap<BackendId, Member>,
    /// Those that NATS may still be sending to.
    silent: BTreeMap<BackendId, Silent>,
    keepers: [BackendId; SHARDS],
}

struct Member {
    first_heard: Duration,
    last_heard: Duration,
    expires: Duration,
    leaving: bool,
    has_roll: bool,
}

struct Silent {
    last_heard: Duration,
    since: Duration,
    fills: u32,
}

impl Roster {
    pub fn new(own: BackendId) -> Self {
        Self {
            own,
            members: BTreeMap::new(),
            silent: BTreeMap::new(),
            keepers: [own; SHARDS],
        }
    }

    /// Says whether the backend is new.
    pub fn hear(&mut self, now: Duration, id: BackendId, heartbeat: &Heartbeat) -> bool {
        let member = Member {
            first_heard: self.members.get(&id).map_or(now, |it| it.first_heard),
            last_heard: now,
            expires: now + Duration::from_millis(heartbeat.every_ms.into()) * 2 + LATENESS,
            leaving: heartbeat.leaving,
            has_roll: heartbeat.has_roll,
        };
        self.silent.remove(&id);
        let before = self.members.insert(id, member).map(|old| old.leaving);
        if before != Some(heartbeat.leaving) {
            self.choose_keepers();
        }
        before.is_none()
    }

    /// Takes out a backend that NATS no longer sends to.
    pub fn remove(&mut self, id: BackendId) {
        self.silent.remove(&id);
        if self.members.remove(&id).is_some() {
            self.choose_keepers();
        }
    }

    /// Takes a backend for silent until its next heartbeat.
    pub fn suspect(&mut self, id: BackendId) {
        if let Some(member) = self.members.get_mut(&id) {
            member.expires = Duration::ZERO;
        }
    }

    pub fn expire(&mut self, now: Duration) {
        let before = self.members.len();
        let expired = self
            .members
            .extract_if(.., |_, member| now >= member.expires);
        self.silent.extend(expired.map(|(id, member)| {
            (
                id,
                Silent {
                    last_heard: member.last_heard,
                    since: now,
                    fills: 0,
                },
            )
        }));
        (self.silent).retain(|_, it| now < it.since + SILENCE && it.fills < FILLS);
        if self.members.len() != before {
            self.choose_keepers();
        }
    }

    /// The silent backends that it falls to this one to fill now, by rendezvous hashing among
    /// those that were there to hear it. Its replacement never did, and would not fill it.
    pub fn next_to_fill(&mut self) -> Vec<BackendId> {
        let rank = |silent: &BackendId, member: &BackendId| mix(silent.0 ^ mix(member.0));
        let is_own = |id: &BackendId, silent: &Silent| {
            let members = self.members.iter();
            let mut hearers = members.filter(|(_, it)| it.first_heard < silent.last_heard);
            hearers.all(|(it, _)| rank(id, it) <= rank(id, &self.own))
        };
        let own = self.silent.iter_mut().filter(|(id, it)| is_own(id, it));
        let filled = own.take(MAX_FILLED).map(|(&id, silent)| {
            silent.fills += 1;
            id
        });
        filled.collect()
    }

    pub fn forget_silent(&mut self) {
        self.silent.clear();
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

    /// Another backend that can call the roll for this driver, for a keeper that has lost the ledger.
    /// Shards do not move for that, or they would all move as an outage begins.
    pub fn deputy(&self, driver: &str) -> Option<BackendId> {
        let able = self.staying().filter(|id| self.members[id].has_roll);
        able.max_by_key(|id| mix(id.0 ^ mix(shard(driver) as u64)))
    }

    /// Whether another backend says that the ledger answers it.
    pub fn hears_of_ledger(&self) -> bool {
        (self.members.iter()).any(|(&id, it)| id != self.own && it.has_roll)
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

    /// How many backends are heard, this one included.
    pub fn count(&self) -> usize {
        self.members.len()
    }
}
