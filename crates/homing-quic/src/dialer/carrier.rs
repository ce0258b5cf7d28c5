//! Which session is watched for signs of a firewall. Only full packets show them, so it is the one
//! that carries the largest transfer, even if a newer one is open.

use std::time::Duration;

use super::{Dialer, SessionNumber};
use crate::Time;

/// A transfer pauses for its writer, and as it changes ports.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Carrier {
    largest: Option<Transfer>,
    /// The session that is watched, unless that is the newest.
    older: Option<SessionNumber>,
}

#[derive(Clone, Copy)]
struct Transfer {
    session: SessionNumber,
    bytes: u64,
    seen_at: Time,
}

impl Carrier {
    /// Each change begins the watch again, so another session needs twice as many bytes.
    /// A session's messages do not prolong its transfer.
    pub fn on_load(&mut self, now: Time, session: SessionNumber, bytes: u64) {
        let replaces = |it: Transfer| match it.session == session {
            true => bytes >= it.bytes / 2,
            false => bytes / 2 > it.bytes,
        };
        if bytes > 0 && self.largest(now).is_none_or(replaces) {
            self.largest = Some(Transfer {
                session,
                bytes,
                seen_at: now,
            });
        }
    }

    fn largest(&self, now: Time) -> Option<Transfer> {
        self.largest.filter(|it| now < it.seen_at + LONGEST_PAUSE)
    }
}

impl Dialer {
    pub(super) fn report_carrier(&mut self, now: Time) {
        let Some(leader) = self.leader().map(|index| &self.slots[index]) else {
            return;
        };
        let held = || self.slots.iter().rev().filter(|it| it.is_held());
        for slot in held() {
            (self.carrier).on_load(now, slot.number, slot.connection.transfer_bytes(now));
        }
        let largest = self.carrier.largest(now).map(|it| it.session);
        let loaded = largest.filter(|&it| it != leader.number);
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

    /// The session that is chosen after each of these loads, which come a second apart.
    fn chosen<const N: usize>(loads: [(bool, u64); N]) -> [bool; N] {
        let (mut carrier, mut now) = (Carrier::default(), Time::ZERO);
        loads.map(|(is_newer, bytes)| {
            now += Duration::from_secs(1);
            carrier.on_load(now, SessionNumber(is_newer.into()), bytes);
            carrier.largest(now).unwrap().session == SessionNumber(1)
        })
    }

    #[test]
    fn neither_sessions_messages_hide_the_others_transfer() {
        for it in [false, true] {
            let (message, transfer) = ((!it, 6000), (it, 500_000));
            assert_eq!(chosen([message, transfer, message]), [!it, it, it]);
            // The transfer has ended, and only messages follow it.
            assert_eq!(chosen([transfer, (it, 6000), (!it, 9000)]), [it, it, !it]);
            assert_eq!(chosen([transfer, (!it, 900_000)]), [it, it]);
        }
    }
}
