//! What a packet thread that is short of CPU serves and refuses on one of its sockets (P11).
//!
//! It is a worker's governor: the same [`Pace`] tells a stall from too much work, and gives each
//! datagram's age. But a refusal costs a balancer half of what serving does, so it has its kernel
//! turn most of the excess away, as a worker has its balancers do. It does no I/O.

use std::time::Duration;

use homing_fleet::{Shed, Time};
use homing_quic::Pace;
use homing_udp::{Reading, Shedding};

/// A thread under a quota does most when it serves long bursts, so only a wait this long shows that it has too much.
const SPENT: Duration = Duration::from_millis(60);

pub struct Governor {
    pace: Pace,
    /// Its quota ran out early in the last cycle.
    is_spent: bool,
    pub shedding: Shedding,
}

impl Default for Governor {
    fn default() -> Self {
        Self {
            pace: Pace::default(),
            is_spent: false,
            shedding: Shedding::of_balancer(),
        }
    }
}

impl Governor {
    pub fn begin_turn(&mut self, now: Time) {
        self.shedding.step(now - Time::ZERO);
    }

    /// The next datagrams have waited for `wait`.
    pub fn begin_batch(&mut self, now: Time, wait: Duration) {
        self.pace.on_turn(now, wait);
        let reading = Reading {
            wait,
            age: self.pace.age(),
            is_strained: !self.pace.queue(now).is_zero(),
            is_behind: self.pace.is_behind(now),
        };
        self.shedding.on_batch(now - Time::ZERO, reading);
    }

    /// Gives whether the sieve has changed.
    pub fn end_turn(&mut self, now: Time, is_emptied: bool) -> bool {
        match is_emptied {
            true => self.pace.on_rest(),
            false => self.pace.on_step(now),
        }
        self.is_spent = self.pace.wait_for_quota(now) >= SPENT;
        self.shedding.review(now - Time::ZERO, is_emptied)
    }

    /// What workers are to be told.
    pub fn shed(&self) -> Shed {
        let shares = self.shedding.sieve().map_or([1.0; 3], |it| it.shares);
        let shed = Shed::of(shares[0] < 1.0, self.shedding.pressure());
        match self.is_spent {
            true => shed.out_of_quota(),
            false => shed,
        }
    }
}

#[cfg(test)]
pub(crate) mod tests;
