//! What watches cost a cellular radio, and how long into a silence they may go on.
//!
//! A radio stays awake for a while after each packet. A watch is free if the next real packet comes
//! within that time of the last, which the phone cannot know beforehand. So it bets, with a credit that
//! covers each bet in full. Watches therefore never add more than [`TAIL`], once, and [`SHARE`] of the
//! radio's time.

use std::time::Duration;

use crate::Time;

/// How long a radio stays awake after a packet.
const TAIL: Duration = Duration::from_secs(10);
/// One part in this many of the time between packets that the radio did not sleep through.
const SHARE: u32 = 40;

#[derive(Debug)]
pub(super) struct Radio {
    last_traffic: Time,
    /// How long after that the last watch left which the credit must cover.
    stake: Duration,
    /// A watch has left since that it need not cover, so this gap earns nothing.
    was_free: bool,
    has_given_up: bool,
    credit: Duration,
}

impl Default for Radio {
    fn default() -> Self {
        Self {
            last_traffic: Time::ZERO,
            stake: Duration::ZERO,
            was_free: false,
            has_given_up: false,
            credit: TAIL,
        }
    }
}

impl Radio {
    /// A real packet has left or come, which settles the bet.
    pub fn on_traffic(&mut self, now: Time) {
        let gap = now - self.last_traffic;
        let earned = (gap / SHARE) * u32::from(gap <= TAIL && !self.was_free);
        let lost = self.stake.min(gap.saturating_sub(TAIL));
        *self = Self {
            last_traffic: now,
            credit: TAIL.min((self.credit + earned).saturating_sub(lost)),
            ..Self::default()
        };
    }

    pub fn on_watch(&mut self, now: Time, is_free: bool) {
        match is_free {
            true => self.was_free = true,
            false => self.stake = now - self.last_traffic,
        }
    }

    /// No more watches until the next real packet.
    pub fn give_up(&mut self) {
        self.has_given_up = true;
    }

    /// The last time at which the credit covers a watch.
    pub fn awake_until(&self) -> Time {
        match self.has_given_up {
            true => Time::ZERO,
            false => self.last_traffic + self.credit,
        }
    }
}
