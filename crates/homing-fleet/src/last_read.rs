//! When a backend last read the ledger of revocations.

use std::time::Duration;

use homing_quic::Time;

/// In microseconds of the node's own time. The read may be older than the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LastRead(Option<i64>);

impl LastRead {
    /// Takes word that a read was this old `at` some time. Each passing on may shift it a little, so
    /// it must never go round in a circle.
    pub fn hear(&mut self, at: Time, age_ms: Option<u32>) {
        let read = age_ms.map(|age| at.as_micros() as i64 - 1000 * i64::from(age));
        self.0 = self.0.max(read);
    }

    pub fn age(self, now: Time) -> Duration {
        let micros = self.0.map(|it| (now.as_micros() as i64 - it).max(0));
        micros.map_or(Duration::MAX, |it| Duration::from_micros(it as u64))
    }

    pub fn age_ms(self, now: Time) -> Option<u32> {
        self.age(now).as_millis().try_into().ok()
    }
}
