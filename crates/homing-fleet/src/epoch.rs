//! The key epoch, its age, and the old epochs that lost workers' phones may still be using.
//!
//! Each is merged by maximum, so nodes converge whatever order they hear each other in.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_quic::Time;
use homing_route::LABELS;
use serde::{Deserialize, Serialize};

pub(crate) struct Epoch {
    number: u32,
    /// The age at `aged_at`. Only monotonic clocks add to it.
    age: Duration,
    aged_at: Time,
    /// Until when each epoch's key must be kept.
    holds: BTreeMap<u32, Time>,
}

/// The part of a heartbeat that concerns the sender's epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct EpochNews {
    age_secs: u32,
    /// Each held epoch, and the seconds left. Rounding down keeps gossip from prolonging them.
    holds: Vec<(u32, u32)>,
}

/// The oldest epoch whose IDs route while the fleet is in `epoch`.
pub(crate) fn oldest_routable(epoch: u32) -> u32 {
    epoch.saturating_sub(LABELS - 1)
}

impl Epoch {
    pub fn new(now: Time, number: u32, age_secs: u32) -> Self {
        Self {
            number,
            age: Duration::from_secs(age_secs.into()),
            aged_at: now,
            holds: BTreeMap::new(),
        }
    }

    pub fn number(&self) -> u32 {
        self.number
    }

    pub fn age(&self, now: Time) -> Duration {
        self.age + (now - self.aged_at)
    }

    pub fn age_secs(&self, now: Time) -> u32 {
        whole_secs(self.age(now))
    }

    /// Whether `number` is news.
    pub fn raise(&mut self, now: Time, number: u32) -> bool {
        if number <= self.number {
            return false;
        }
        (self.number, self.age, self.aged_at) = (number, Duration::ZERO, now);
        // Phones that hold a key which is gone may hold the later ones too.
        for (epoch, until) in std::mem::take(&mut self.holds) {
            self.hold(epoch, until);
        }
        true
    }

    pub fn hold(&mut self, epoch: u32, until: Time) {
        if epoch <= self.number {
            let held = self
                .holds
                .entry(epoch.max(oldest_routable(self.number)))
                .or_default();
            *held = until.max(*held);
        }
    }

    /// How much longer the key of `epoch` must be kept.
    pub fn held_for(&self, now: Time, epoch: u32) -> Option<Duration> {
        let until = self.holds.range(..=epoch).map(|(_, until)| *until).max();
        until.filter(|until| *until > now).map(|until| until - now)
    }

    pub fn news(&self, now: Time) -> EpochNews {
        let left = |(epoch, until): (&u32, &Time)| (*epoch, whole_secs(*until - now));
        EpochNews {
            age_secs: self.age_secs(now),
            holds: self
                .holds
                .iter()
                .map(left)
                .filter(|(_, secs)| *secs > 0)
                .collect(),
        }
    }

    /// Takes in the news of a node in epoch `number`.
    pub fn merge(&mut self, now: Time, number: u32, news: &EpochNews) {
        let age = Duration::from_secs(news.age_secs.into());
        if number == self.number && age > self.age(now) {
            (self.age, self.aged_at) = (age, now);
        }
        for &(epoch, secs) in &news.holds {
            if epoch >= oldest_routable(self.number) {
                self.hold(epoch, now + Duration::from_secs(secs.into()));
            }
        }
    }
}

pub(crate) fn whole_secs(duration: Duration) -> u32 {
    duration.as_secs().try_into().unwrap_or(u32::MAX)
}

pub(crate) fn whole_millis(duration: Duration) -> u32 {
    duration.as_millis().try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_passes_to_the_oldest_key_left_when_the_epoch_turns_out_to_be_later() {
        let (mut epoch, wait) = (Epoch::new(Time::ZERO, 6, 0), Duration::from_secs(200));
        epoch.hold(0, Time::ZERO + wait);
        epoch.raise(Time::ZERO, 9);
        assert_eq!(epoch.held_for(Time::ZERO, 3), Some(wait));
    }
}
