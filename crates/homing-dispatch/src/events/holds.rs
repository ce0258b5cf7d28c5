//! Pings that must wait for an earlier run's, which another backend has.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use homing_courier::Name;

use super::Events;
use super::message::Message;
use crate::message::Stranded;

/// By driver and run: when its first ping came to the other backend, and until when that is believed.
#[derive(Default)]
pub struct Holds(BTreeMap<(Name, u64), Range<Duration>>);

impl Holds {
    pub fn covers(&self, now: Duration, message: &Message, added_at: Duration) -> bool {
        let key = |run| (message.driver.clone(), run);
        message.run.is_some_and(|own| {
            let mut holds = self.0.range(key(0)..=key(u64::MAX));
            holds.any(|((_, run), time)| *run != own && time.start < added_at && now < time.end)
        })
    }
}

impl Events {
    /// It is called with each heartbeat, so it also forgets the holds that have ended.
    pub fn late_pings(&self) -> Vec<Stranded> {
        let (queue, now) = (&mut self.state.lock().queue, self.now());
        queue.holds.0.retain(|_, time| now < time.end);
        let late = queue.late_pings(now).filter_map(|(message, age)| {
            let (driver, run) = (message.driver.as_str().into(), message.run?);
            Some(Stranded { driver, run, age })
        });
        late.collect()
    }

    pub fn hold_pings(&self, behind: &Stranded, time: Duration) {
        if let Ok(driver) = behind.driver.parse() {
            let time = self.now().saturating_sub(behind.age)..self.now() + time;
            self.state
                .lock()
                .queue
                .holds
                .0
                .insert((driver, behind.run), time);
        }
    }
}
