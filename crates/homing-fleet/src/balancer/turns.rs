//! Which of the workers that a balancer is looking for have their turn in a tick.
//!
//! A lost zone has thousands, and most of the time nothing hangs on them. Their turns are routine:
//! they are rationed, and hold up no other. See `journal/losing-a-zone.md`.

use std::hash::BuildHasher;
use std::net::SocketAddrV4;

use homing_quic::Time;
use rustc_hash::FxBuildHasher;

use crate::message::PAGE;
use crate::timing::BEAT;

pub(super) struct Turn {
    pub worker: SocketAddrV4,
    pub due: Time,
    pub is_routine: bool,
}

/// Allows a page of routine turns in each beat.
#[derive(Default)]
pub(super) struct Turns {
    next_routine: Time,
    /// However few turns a tick has, they count as this many.
    pub least_cost: usize,
}

impl Turns {
    /// Up to `most` of those that have been due for longest. Each balancer's `salt` breaks ties in its own way.
    pub fn take(&mut self, now: Time, mut due: Vec<Turn>, most: usize, salt: u64) -> Vec<Turn> {
        let urgent = due.iter().filter(|it| !it.is_routine).count();
        let most = most.min(urgent + PAGE * usize::from(now >= self.next_routine));
        if due.len() > most {
            due.select_nth_unstable_by_key(most, |it| {
                (
                    it.is_routine,
                    it.due,
                    FxBuildHasher.hash_one((salt, it.worker)),
                )
            });
            due.truncate(most);
        }
        if due.len() > urgent {
            let cost = (due.len() - urgent).max(self.least_cost).min(PAGE);
            self.next_routine = now + BEAT * cost as u32 / PAGE as u32;
        }
        due
    }
}
