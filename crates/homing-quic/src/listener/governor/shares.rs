//! The share of phones that a worker asks its balancers to let through.
//!
//! A refusal costs a worker a part of what serving does, so far past its capacity it would do little
//! else. Balancers then refuse for it, and leave it only a few more phones than it can serve.

use std::time::Duration;

use crate::Time;

/// The share is set this often.
const PERIOD: Duration = Duration::from_millis(100);
/// Shares begin once there are more refusals in a period than this part of the phones let in, and a few more.
const REFUSED: f32 = 0.5;
const FEW: f32 = 30.0;
/// Then the share holds the worker's queue at this age. Refusals would be a poorer guide, since they
/// come late and in bursts.
const TARGET: Duration = Duration::from_millis(40);
/// The part by which it changes for each second that the age is off that, and that the age has changed.
const GAIN: f32 = 2.0;
/// With so many refusals for each phone let in, it falls as fast as it may.
const SWAMPED: f32 = 2.0;
/// Retries keep a worker's queue short however many they are, and take its handshakes' time. So the share
/// leaves it only so many for each handshake that it begins, and a few more.
const RETRIES: (f32, f32) = (2.0, 4.0);
/// The most that it changes in a period, either way.
const CHANGE: (f32, f32) = (0.7, 1.3);
const LEAST: f32 = 1.0 / 64.0;

/// The parts of phones, from 0 to 1, whose datagrams a worker wants to get.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Admitted {
    pub sessions: f32,
    pub newcomers: f32,
}

impl Admitted {
    pub const ALL: Self = Self {
        sessions: 1.0,
        newcomers: 1.0,
    };
}

#[derive(Default)]
pub(super) struct Share {
    /// One less the share.
    withheld: f32,
    counted_since: Time,
    /// The sum of this period's ages and their number, and the last period's mean.
    ages: (Duration, u32),
    last_age: Duration,
    pub let_in: u32,
    pub refused: u32,
    /// Handshakes, and the Retries of a long lobby.
    pub begun: u32,
    pub put_off: u32,
}

impl Share {
    pub fn get(&self) -> f32 {
        1.0 - self.withheld
    }

    /// Call it in each turn, with that turn's age if the worker is behind.
    pub fn review(&mut self, now: Time, turns_age: Option<Duration>) {
        self.ages = (self.ages.0 + turns_age.unwrap_or_default(), self.ages.1 + 1);
        let periods = (now - self.counted_since).div_duration_f32(PERIOD);
        if periods < 1.0 {
            return;
        }
        let (let_in, refused) = (self.let_in as f32, self.refused as f32);
        let age = self.ages.0 / self.ages.1;
        let change = if self.withheld == 0.0 || refused > SWAMPED * let_in + FEW {
            (let_in * (1.0 + REFUSED) + FEW) / (let_in + refused).max(1.0)
        } else if turns_age.is_some() {
            let [target, last, age] = [TARGET, self.last_age, age].map(|it| it.as_secs_f32());
            1.0 + GAIN * (target - age) + GAIN * (last - age)
        } else {
            f32::INFINITY
        };
        // The root damps it, since a period has few handshakes, and clients that were put off return late.
        let bearable = (RETRIES.0 * self.begun as f32 + RETRIES.1) / self.put_off as f32;
        let change = change.min(bearable.sqrt());
        let share = self.get() * change.clamp(CHANGE.0, CHANGE.1.powf(periods));
        *self = Self {
            withheld: 1.0 - share.clamp(LEAST, 1.0),
            counted_since: now,
            last_age: age,
            ..Self::default()
        };
    }
}
