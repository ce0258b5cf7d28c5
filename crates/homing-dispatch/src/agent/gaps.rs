//! Notices that NATS has lost messages, by the heartbeats that never came, and by the servers
//! that leave its cluster and return. A late heartbeat is no gap.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::message::{BackendId, Heartbeat};

/// A server may hold a message this long before it gives up the route that should carry it.
const HELD: Duration = Duration::from_secs(10);
/// The others are heard again at different times, so one report stands for all that are within this.
const GATHER: Duration = Duration::from_secs(3);
const REMEMBERED: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub struct Gaps {
    /// When each backend was last heard, and its own times from that heartbeat until the next is overdue.
    heard: BTreeMap<BackendId, (Duration, Range<Duration>)>,
    /// The start of the earliest gap that is yet to be reported, and when it was noticed.
    unreported: Option<(Duration, Duration)>,
    advertised: usize,
    /// How many addresses the cluster has lost, and since when it has lacked any.
    missing: Option<(usize, Duration)>,
}

impl Gaps {
    pub fn hear(&mut self, now: Duration, from: BackendId, heartbeat: &Heartbeat) {
        let next_by = heartbeat
            .sent_at
            .saturating_add(Duration::from_millis(heartbeat.every_ms.into()) * 7 / 4);
        if let Some((heard_at, last)) = self.heard.insert(from, (now, heartbeat.sent_at..next_by))
            && (heartbeat.previous).map_or(heartbeat.sent_at > last.end, |it| it > last.start)
        {
            self.note(now, heard_at);
        }
    }

    /// Takes the number of the cluster's addresses, which alone shows the cut of a server that has no backend.
    pub fn see_advertised(&mut self, now: Duration, addresses: usize) {
        let before = std::mem::replace(&mut self.advertised, addresses);
        let (missing, since) = self.missing.unwrap_or((0, now));
        if addresses > before && missing > 0 {
            self.note(now, since);
        }
        let missing = (missing + before).saturating_sub(addresses);
        self.missing = (missing > 0).then_some((missing, since));
    }

    fn note(&mut self, now: Duration, began_at: Duration) {
        let (start, _) = self.unreported.get_or_insert((began_at, now));
        *start = began_at.min(*start);
    }

    /// A new connection is a gap, however short. The backend's own next heartbeat ends it.
    pub fn reconnected(&mut self, own: BackendId) {
        self.heard
            .entry(own)
            .and_modify(|it| it.1 = Range::default());
    }

    /// How old a message may be that was lost in a gap which has now ended.
    pub fn take(&mut self, now: Duration) -> Option<Duration> {
        let (start, _) = self.unreported.take_if(|it| now >= it.1 + GATHER)?;
        Some(now - start + HELD)
    }

    pub fn sweep(&mut self, now: Duration) {
        self.heard.retain(|_, it| now < it.0 + REMEMBERED);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_heartbeat_is_a_gap_and_a_late_one_is_none() {
        let (mut gaps, seconds) = (Gaps::default(), Duration::from_secs);
        for (previous, sent, heard, gap) in [
            (None, 1, 1, None),
            (None, 2, 9, None),
            (None, 4, 13, Some(17)),
            (None, 5, 17, None),
            (Some(5), 9, 21, None),
            (Some(10), 11, 25, Some(17)),
        ] {
            let heartbeat = Heartbeat {
                sent_at: seconds(sent),
                every_ms: 1000,
                leaving: false,
                revocations: 0,
                caught_up: true,
                has_roll: true,
                previous: previous.map(seconds),
                old_server: None,
                fleet: Default::default(),
            };
            gaps.hear(seconds(heard), BackendId(1), &heartbeat);
            assert_eq!(gaps.take(seconds(heard) + GATHER), gap.map(seconds));
        }
    }
}
