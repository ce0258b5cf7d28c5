//! Notices that NATS has lost messages, by the heartbeats that never came. A late one is no gap.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::{BackendId, Heartbeat};

/// A server may hold a message this long before it gives up the route that should carry it.
const HELD: Duration = Duration::from_secs(10);
/// The others are heard again at different times, so one report stands for all that are within this.
const GATHER: Duration = Duration::from_secs(3);
const REMEMBERED: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub struct Gaps {
    /// When each backend was last heard, and the time of its own by which its next heartbeat is sent.
    heard: BTreeMap<BackendId, (Duration, Duration)>,
    /// The start of the earliest gap that is yet to be reported, and when it was noticed.
    unreported: Option<(Duration, Duration)>,
}

impl Gaps {
    pub fn hear(&mut self, now: Duration, from: BackendId, heartbeat: &Heartbeat) {
        let next_by = heartbeat
            .sent_at
            .saturating_add(Duration::from_millis(heartbeat.every_ms.into()) * 7 / 4);
        if let Some((heard_at, due_by)) = self.heard.insert(from, (now, next_by))
            && heartbeat.sent_at > due_by
        {
            let (start, _) = self.unreported.get_or_insert((heard_at, now));
            *start = heard_at.min(*start);
        }
    }

    /// A new connection is a gap, however short. The backend's own next heartbeat ends it.
    pub fn reconnected(&mut self, own: BackendId) {
        self.heard.entry(own).and_modify(|it| it.1 = Duration::ZERO);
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
        for (sent, heard, gap) in [(1, 1, None), (2, 9, None), (4, 13, Some(17)), (5, 17, None)] {
            let heartbeat = Heartbeat {
                sent_at: seconds(sent),
                every_ms: 1000,
                leaving: false,
                revocations: 0,
                caught_up: true,
                has_roll: true,
                fleet: Default::default(),
            };
            gaps.hear(seconds(heard), BackendId(1), &heartbeat);
            assert_eq!(gaps.take(seconds(heard) + GATHER), gap.map(seconds));
        }
    }
}
