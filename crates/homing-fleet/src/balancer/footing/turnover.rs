//! Which backends have ended, and may be starting again. One that has been replaced is no likelier
//! to than a new one.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use homing_quic::Time;

use crate::roll::Roll;
use crate::timing::{MEMORY, SILENT_VERDICT};

#[derive(Default)]
pub struct Turnover {
    /// The machines whose backends have been seen to end.
    left: BTreeMap<Ipv4Addr, Departure>,
    /// When each new machine came that has taken no other's place.
    spare: Vec<Time>,
    /// The count that this balancer was told when it started, and when that was.
    inherited: Option<(Roll, Time)>,
    /// When it last missed no balancer.
    watched: Time,
}

struct Departure {
    at: Time,
    has_drained: bool,
    is_replaced: bool,
}

impl Turnover {
    pub fn arrive(&mut self, now: Time, machine: Ipv4Addr, is_new: bool) {
        self.forget(now);
        self.left.remove(&machine);
        if is_new {
            let open = self.left.values_mut().filter(|it| !it.is_replaced);
            match open.max_by_key(|it| it.at) {
                Some(it) => it.is_replaced = true,
                None => self.spare.push(now),
            }
        }
    }

    pub fn leave(&mut self, now: Time, machine: Ipv4Addr, has_drained: bool) {
        self.forget(now);
        self.left.entry(machine).or_insert_with(|| Departure {
            at: now,
            has_drained,
            is_replaced: self.spare.pop().is_some(),
        });
    }

    /// Whether it has drained, and another has taken its place.
    pub fn is_retired(&self, machine: Ipv4Addr) -> bool {
        (self.left.get(&machine)).is_some_and(|it| it.has_drained && it.is_replaced)
    }

    pub fn inherit(&mut self, roll: Roll, started: Time) {
        self.inherited = Some((roll, started));
        self.watched = self.watched.max(started);
    }

    /// Call while it misses no balancer, so that any backend that returns would be known here.
    pub fn watch(&mut self, now: Time) {
        self.watched = now;
    }

    /// How many ended in the 12 s before it last missed no balancer, in a fleet that has `nodes` now.
    pub fn restarting(&self, now: Time, nodes: u32) -> u32 {
        let is_recent = |at: Time| {
            at <= self.watched && self.watched - at < SILENT_VERDICT && now - at < MEMORY
        };
        let own = (self.left.values()).filter(|it| !it.is_replaced && is_recent(it.at));
        let inherited = self.inherited.filter(|(_, at)| is_recent(*at));
        let earlier = inherited.map_or(0, |(roll, _)| {
            (roll.ended_backends).saturating_sub(nodes.saturating_sub(roll.nodes))
        });
        earlier.max(own.count() as u32)
    }

    fn forget(&mut self, now: Time) {
        self.left.retain(|_, it| now - it.at < MEMORY);
        self.spare.retain(|at| now - *at < MEMORY);
    }
}
