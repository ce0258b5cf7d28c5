//! A moment that a backend's application wants the fleet to know of. Heartbeats carry its age, and
//! balancers pass on the latest. It means nothing to the fleet itself.

use std::time::Duration;

use homing_quic::Time;

/// In microseconds of the node's own time. The moment may be older than the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Note(Option<i64>);

impl Note {
    /// Takes word that a moment was this old `at` some time. Each passing on may shift it a little, so
    /// it must never go round in a circle.
    pub fn hear(&mut self, at: Time, age_ms: Option<u32>) {
        let moment = age_ms.map(|age| at.as_micros() as i64 - 1000 * i64::from(age));
        self.0 = self.0.max(moment);
    }

    fn age(self, now: Time) -> Duration {
        let micros = self.0.map(|it| (now.as_micros() as i64 - it).max(0));
        micros.map_or(Duration::MAX, |it| Duration::from_micros(it as u64))
    }

    pub fn age_ms(self, now: Time) -> Option<u32> {
        self.age(now).as_millis().try_into().ok()
    }
}
