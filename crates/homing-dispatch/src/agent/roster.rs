//! The backends that are heard over NATS, and which of them keeps each shard of the directory.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::{BackendId, Heartbeat, hash, mix};

/// This bounds how many backends call the roll, and so what the calls cost the fleet.
pub const SHARDS: usize = 64;
/// A silent backend keeps its place for this long. By then NATS has given up a route that was only slow.
const SILENCE: Duration = Duration::from_millis(4500);
/// A backend is silent once two of its heartbeats are this late.
const LATENESS: Duration = Duration::from_millis(1500);

pub fn shard(driver: &str) -> usize {
    hash(driver.as_bytes()) as usize % SHARDS
}

pub struct Roster {
    own: BackendId,
    members: BTreeMap<BackendId, Member>,
    /// Those whose heartbeats are late, but that neither NATS nor the ledger has given up. They keep
    /// their shards and drivers, since to move those would add to the load that may be the cause.
    late: BTreeMap<BackendId, Member>,
    keepers: [BackendId; SHARDS],
}

struct Member {
    /// A time before its latest heartbeat was sent, or zero.
    heard_at: Duration,
    expires: Duration,
    leaving: bool,
    has_roll: bool,
}

impl Roster {
    pub fn new(own: BackendId) -> Self {
        Self {
            own,
            members: BTreeMap::new(),
            late: BTreeMap::new(),
            keepers: [own; SHARDS],
        }
    }

    /// Says whether the backend is new.
    pub fn hear(&mut self, now: Duration, id: BackendId, heartbeat: &Heartbeat) -> bool {
        let member = Member {
            heard_at: self.heard_at(id),
            expires: now + Duration::from_millis(heartbeat.every_ms.into()) * 2 + LATENESS,
            leaving: heartbeat.leaving,
            has_roll: heartbeat.has_roll,
        };
        let before = self.members.insert(id, member).or(self.late.remove(&id));
        let before = before.map(|old| old.leaving);
        if before != Some(heartbeat.leaving) {
            self.choose_keepers();
        }
        before.is_none()
    }

    /// Takes out a backend that NATS no longer sends to.
    pub fn remove(&mut self, id: BackendId) {
        if self.members.remove(&id).or(self.late.remove(&id)).is_some() {
            self.choose_keepers();
        }
    }

    /// Takes a backend for silent until its next heartbeat.
    pub fn suspect(&mut self, id: BackendId) {
        if let Some(member) = self.members.get_mut(&id) {
            member.expires = Duration::ZERO;
        }
    }

    /// `is_alive` says whether the ledger vouches for a backend.
    pub fn expire(&mut self, now: Duration, is_alive: impl Fn(BackendId) -> bool) {
        let before = self.members.len() + self.late.len();
        (self.late).extend(self.members.extract_if(.., |_, it| now >= it.expires));
        (self.late).retain(|&id, it| is_alive(id) && now < it.expires + SILENCE);
        if self.members.len() + self.late.len() != before {
            self.choose_keepers();
        }
    }

    /// By rendezvous hashing, so a backend that comes or goes moves only its own shards.
    fn choose_keepers(&mut self) {
        for (shard, keeper) in (0..).zip(&mut self.keepers) {
            let members = self.members.iter().chain(&self.late);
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

    pub fn set_heard_at(&mut self, id: BackendId, time: Duration) {
        self.members.entry(id).and_modify(|it| it.heard_at = time);
    }

    /// It is zero for a backend that is not heard.
    pub fn heard_at(&self, id: BackendId) -> Duration {
        (self.members.get(&id)).map_or(Duration::ZERO, |it| it.heard_at)
    }

    pub fn late_keepers(&self) -> Vec<BackendId> {
        Vec::from_iter(
            self.late
                .keys()
                .copied()
                .filter(|it| self.keepers.contains(it)),
        )
    }

    /// Whether a message to the backend may arrive, however late.
    pub fn may_reach(&self, id: BackendId) -> bool {
        self.contains(id) || self.late.contains_key(&id)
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
