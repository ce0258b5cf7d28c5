//! Which session is watched for signs of a firewall. Only full packets show them, so it is the one
//! that carries a transfer, even if a newer one is open.

use std::time::Duration;

use super::{Dialer, SessionNumber};
use crate::Time;

/// A transfer pauses for its writer, and as it changes ports.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Carrier {
    /// The session that carries a transfer, and when it last showed that.
    loaded: Option<(SessionNumber, Time)>,
    /// The session that is watched, unless that is the newest.
    older: Option<SessionNumber>,
}

impl Carrier {
    /// Of several, the newest is watched, since new transfers begin there.
    pub fn on_load(&mut self, now: Time, number: SessionNumber) {
        if self.loaded(now).is_none_or(|it| it <= number) {
            self.loaded = Some((number, now));
        }
    }

    fn loaded(&self, now: Time) -> Option<SessionNumber> {
        let (number, at) = self.loaded?;
        (now < at + LONGEST_PAUSE).then_some(number)
    }
}

impl Dialer {
    pub(super) fn report_carrier(&mut self, now: Time) {
        let Some(leader) = self.leader().map(|index| &self.slots[index]) else {
            return;
        };
        let held = || self.slots.iter().rev().filter(|it| it.is_held());
        for slot in held().filter(|it| it.connection.is_loaded()) {
            self.carrier.on_load(now, slot.number);
        }
        let loaded = self.carrier.loaded(now).filter(|&it| it != leader.number);
        let older = held().find(|it| Some(it.number) == loaded);
        let number = older.map(|it| it.number);
        if std::mem::replace(&mut self.carrier.older, number) != number {
            self.ways.watch_afresh();
        }
        (older.unwrap_or(leader).connection).report_to(now, &mut self.ways);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_sessions_messages_do_not_hide_a_newer_ones_transfer() {
        let mut carrier = Carrier::default();
        for number in [0, 1, 0] {
            carrier.on_load(Time::ZERO, SessionNumber(number));
        }
        assert_eq!(carrier.loaded(Time::ZERO), Some(SessionNumber(1)));
    }
}
