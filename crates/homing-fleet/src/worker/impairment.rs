//! A worker whose application cannot do all of its job, and which may send its phones to others.

use std::time::Duration;

use homing_quic::{SessionId, Time};

use super::Worker;
use super::drain::{ASKING_GAP, STEP};
use crate::Takers;

/// The wait before each pass over the sessions.
const PAUSE: Duration = Duration::from_secs(1);

/// How long the streams of a client that cannot be asked to move have, once all have had their turn.
const GRACE: Duration = Duration::from_secs(20);

pub(super) struct Impairment {
    is_on: bool,
    /// [`Time::NEVER`] unless the worker is being emptied.
    pub next_step: Time,
    /// The sessions that this pass has yet to ask.
    left: Vec<SessionId>,
    /// [`Time::NEVER`] until a pass has ended.
    deadline: Time,
}

impl Default for Impairment {
    fn default() -> Self {
        Self {
            is_on: false,
            next_step: Time::NEVER,
            left: Vec::new(),
            deadline: Time::NEVER,
        }
    }
}

impl Impairment {
    pub fn is_on(&self) -> bool {
        self.is_on
    }
}

impl Worker {
    /// While any other worker is ready, an impaired one gets no new sessions. It keeps those it has.
    pub fn set_impaired(&mut self, now: Time, impaired: bool) {
        if std::mem::replace(&mut self.impairment.is_on, impaired) != impaired {
            self.announce(now);
        }
    }

    /// Has an impaired worker ask its sessions to move, as a draining one does, while any other is ready.
    pub fn set_emptying(&mut self, now: Time, emptying: bool) {
        let impairment = &mut self.impairment;
        if emptying != (impairment.next_step != Time::NEVER) {
            impairment.next_step = if emptying { now + PAUSE } else { Time::NEVER };
            (impairment.left, impairment.deadline) = (Vec::new(), Time::NEVER);
        }
    }

    /// The other backends' workers. `None` unless a balancer has counted them in the last 3 s.
    pub fn others(&self, now: Time) -> Option<Takers> {
        self.heartbeat().others(now)
    }

    /// Whether another backend is ready, and not cordoned.
    pub fn has_stand_in(&self, now: Time) -> bool {
        let heartbeat = self.heartbeat();
        heartbeat.others(now).is_some_and(|it| it.ready > 0)
            && (heartbeat.ready_pool(now)).is_some_and(|it| it.weight > heartbeat.ready_weight())
    }

    /// An impaired backend that holds admits nobody, so to it any that admits sessions counts as ready.
    pub fn set_holding(&mut self, holding: bool) {
        self.heartbeat().is_holding = holding;
    }

    /// Has the backend's heartbeats carry a moment of its application's, which was this long ago.
    pub fn set_note(&mut self, now: Time, ago: Duration) {
        (self.heartbeat().note).hear(now, ago.as_millis().try_into().ok());
    }

    pub(super) fn shed_sessions(&mut self, now: Time) {
        let own = u32::from(self.heartbeat().worker_count());
        let counts = self.others(now).map(|it| (it.ready, it.impaired + own));
        let may_shed = self.state().is_serving() && self.impairment.is_on;
        let (Some((ready @ 1.., impaired)), true) = (counts, may_shed) else {
            self.impairment.deadline = Time::NEVER;
            return self.impairment.next_step = now + PAUSE;
        };
        let mut left = std::mem::take(&mut self.impairment.left);
        if left.is_empty() {
            left = self.open_sessions().collect();
        }
        // Together the impaired workers send each ready one no more than a single drain would.
        let gap = ASKING_GAP * impaired.max(ready) / ready;
        let count = (STEP.as_micros() / gap.as_micros()).max(1) as usize;
        let mut deadline = self.impairment.deadline;
        for id in left.split_off(left.len().saturating_sub(count)) {
            // A held session can finish nothing, and its phone would wait there for its receipts.
            match self.listener.session_mut(id).is_some_and(|it| it.is_shut()) {
                true => self.close_drained(now, id),
                false => self.send_away(now, id, now >= deadline),
            }
        }
        let wait = if left.is_empty() {
            deadline = deadline.min(now + GRACE);
            PAUSE
        } else {
            gap * count as u32
        };
        self.impairment = Impairment {
            is_on: true,
            next_step: now + wait,
            left,
            deadline,
        };
    }
}
