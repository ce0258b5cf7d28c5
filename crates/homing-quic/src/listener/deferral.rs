//! Sessions that must wait before they send anything.
//!
//! A session that has just heard from its phone answers at once, so moves and requests do not wait.
//! Two kinds may. One is back from an outage, perhaps with thousands more, and its phone repeats
//! slowly until it is answered. The other has something to say unasked: an update, or a probe
//! after a timeout. No timer runs at the phone for that, so its delay draws no repeats.

use std::collections::VecDeque;
use std::time::Duration;

use super::Listener;
use super::allowance::Allowance;
use super::governor::Governor;
use crate::{IdIssuer, Load, Time};

/// What a session sends within this long of hearing from its phone, or of its turn, needs no turn.
const ANSWERING: Duration = Duration::from_millis(100);
/// A session is back from an outage if it had gone unanswered for this long. One whose NAT has
/// rebound is heard sooner, by its keep-alive.
const OUTAGE: Duration = Duration::from_secs(20);
/// So many returns within so short a time stop uploads at once, before the queues show it.
const RUSH: (u32, Duration) = (10, Duration::from_millis(50));
/// A session that returns in a rush, or had to wait, is told for this long that the fleet is full.
const THRIFT: Duration = Duration::from_millis(500);
/// No session waits longer, in case the delay is not a queue at all.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// Behind a queue this long, unasked messages wait this long instead. They would keep it from clearing.
const LONG_QUEUE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(20));

/// Why a session needs a turn. Turns are given in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Need {
    #[default]
    Unasked,
    Return,
}

impl Need {
    const ALL: [Self; 2] = [Self::Unasked, Self::Return];

    /// The allowance that it spends, and the packets that it is taken to cost with their answers.
    fn cost(self, governor: &mut Governor) -> (&mut Allowance, u32) {
        match self {
            Self::Unasked => (&mut governor.rest, 2),
            Self::Return => (&mut governor.bulk, 8),
        }
    }
}

/// Where one session stands.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Standing {
    /// Until then it may send without a turn.
    free_until: Time,
    thrifty_until: Time,
    need: Need,
    /// The queues that it has a place in, by `Need`. It may no longer need them.
    is_queued: [bool; 2],
    /// Its timer is stopped meanwhile.
    pub is_waiting: bool,
}

impl Standing {
    /// The load to tell the session, given the worker's.
    pub fn load(&self, now: Time, load: Load) -> Load {
        if now < self.thrifty_until {
            Load::Full
        } else {
            load
        }
    }
}

#[derive(Default)]
pub(super) struct Deferred {
    /// By `Need`, the keys of the sessions that wait, each with the time that it began to.
    queues: [VecDeque<(Time, u32)>; 2],
    /// When it began to count returns, and how many have come.
    returns: (Time, u32),
    pub total: u64,
}

impl Deferred {
    pub fn has_unasked(&self) -> bool {
        !self.queues[Need::Unasked as usize].is_empty()
    }

    pub fn has_returns(&self) -> bool {
        !self.queues[Need::Return as usize].is_empty()
    }

    /// Counts a return, and says whether it is part of a rush.
    fn count_return(&mut self, now: Time) -> bool {
        if now - self.returns.0 > RUSH.1 {
            self.returns = (now, 0);
        }
        self.returns.1 += 1;
        self.returns.1 >= RUSH.0
    }
}

impl<I: IdIssuer + ?Sized> Listener<I> {
    /// A datagram has come for the session, which had been unanswered since `asked`.
    #[inline]
    pub(super) fn note_heard(&mut self, now: Time, key: u32, asked: Option<Time>) {
        let slot = &mut self.slots[key as usize];
        let outage = asked.map_or(Duration::ZERO, |asked| now - asked);
        if outage > OUTAGE && slot.session.unanswered_since().is_none() {
            slot.standing.need = Need::Return;
            if self.deferred.count_return(now) {
                self.governor.bulk.begin(now);
                slot.standing.thrifty_until = now + THRIFT;
            }
        } else if slot.standing.need == Need::Unasked {
            slot.standing.free_until = now + ANSWERING;
        }
    }

    /// Whether the session must wait for a turn. If so it has been queued.
    #[inline]
    pub(super) fn defer(&mut self, now: Time, key: u32) -> bool {
        let slot = &mut self.slots[key as usize];
        let standing = &mut slot.standing;
        let was_waiting = std::mem::take(&mut standing.is_waiting);
        if now >= standing.free_until && slot.session.is_established() {
            let Governor { bulk, rest, .. } = &self.governor;
            standing.is_waiting = match standing.need {
                Need::Unasked => {
                    rest.is_limited() && (!rest.has_room() || self.deferred.has_unasked())
                }
                Need::Return => {
                    bulk.is_limited() && (bulk.is_queue_seen() || self.deferred.has_returns())
                }
            };
            if standing.is_waiting {
                let need = standing.need as usize;
                if !std::mem::replace(&mut standing.is_queued[need], true) {
                    self.deferred.queues[need].push_back((now, key));
                    self.deferred.total += 1;
                }
                return true;
            }
            self.take_turn(now, key);
        }
        if was_waiting {
            self.slots[key as usize].session.handle_timeout(now);
        }
        false
    }

    /// Lets go as many of the waiting sessions as the governor affords.
    pub(super) fn release_deferred(&mut self, now: Time) {
        for need in Need::ALL {
            let longest = match need {
                Need::Unasked if self.governor.queue() > LONG_QUEUE.0 => LONG_QUEUE.1,
                _ => LONGEST_WAIT,
            };
            while let Some(&(since, key)) = self.deferred.queues[need as usize].front()
                && (need.cost(&mut self.governor).0.has_room() || now - since > longest)
            {
                self.deferred.queues[need as usize].pop_front();
                let Some(slot) = self.slots.get_mut(key as usize) else {
                    continue;
                };
                let standing = &mut slot.standing;
                standing.is_queued[need as usize] = false;
                if standing.is_waiting && standing.need == need {
                    if need == Need::Return {
                        standing.thrifty_until = now + THRIFT;
                    }
                    self.take_turn(now, key);
                    self.touch(key);
                }
            }
        }
    }

    fn take_turn(&mut self, now: Time, key: u32) {
        let standing = &mut self.slots[key as usize].standing;
        standing.free_until = now + ANSWERING;
        let (allowance, packets) = std::mem::take(&mut standing.need).cost(&mut self.governor);
        allowance.spend(now, packets);
    }
}
