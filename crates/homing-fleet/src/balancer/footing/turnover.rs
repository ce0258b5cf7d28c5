//! Which drained backends have been replaced. Such a one is no likelier to run again than a new one.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use homing_quic::Time;

use crate::timing::MEMORY;

#[derive(Default)]
pub struct Turnover {
    /// The machines whose backends have said goodbye, when, and whether another has taken the place.
    left: BTreeMap<Ipv4Addr, (Time, bool)>,
    /// When each new machine came that has taken no other's place.
    spare: Vec<Time>,
}

impl Turnover {
    pub fn arrive(&mut self, now: Time, machine: Ipv4Addr, is_new: bool) {
        self.forget(now);
        self.left.remove(&machine);
        if is_new {
            match self.left.values_mut().find(|(_, is_replaced)| !is_replaced) {
                Some((_, is_replaced)) => *is_replaced = true,
                None => self.spare.push(now),
            }
        }
    }

    pub fn leave(&mut self, now: Time, machine: Ipv4Addr) {
        self.forget(now);
        (self.left.entry(machine)).or_insert_with(|| (now, self.spare.pop().is_some()));
    }

    pub fn is_replaced(&self, machine: Ipv4Addr) -> bool {
        (self.left.get(&machine)).is_some_and(|(_, is_replaced)| *is_replaced)
    }

    fn forget(&mut self, now: Time) {
        self.left.retain(|_, (at, _)| now - *at < MEMORY);
        self.spare.retain(|at| now - *at < MEMORY);
    }
}
