//! One of a client's paths.

use super::challenge::Purpose;
use super::{Context, Probe, ProbeData};

use crate::{Event, PathEvent, Time};

/// A move cannot afford the second that RFC 9000 §8.2.1 allows between challenges.
const FIRST_RETRY: u64 = 100_000;
const LONGEST_RETRY: u64 = 1_000_000;
/// The same, if the path before was slower than that. The cause may be a queue before the fleet.
const LONGEST_SLOW_RETRY: u64 = 2_000_000;
const UNRESPONSIVE_AFTER: u64 = 3_000_000;

#[derive(Debug)]
pub(super) struct Leg {
    pub local: u32,
    /// The sequence number of the server's ID that is sent on this path, and on no other.
    pub id: Option<u64>,
    /// When the client began to move to it, or to validate it.
    pub since: Time,
    /// The round trip of its latest answered challenge.
    pub rtt: Option<u64>,
    /// Challenges from the server that await a response.
    pub owed: ProbeData,
    /// When the server last asked to validate it.
    pub challenged: Option<Time>,
    pub challenge_at: Time,
    /// That challenge left the server before our response to an earlier one could reach it.
    pub crossed: bool,
    /// The round trip of the path that the client is leaving for this one.
    pub former_rtt: u64,
    tries: u8,
    reported_unresponsive: bool,
}

impl Leg {
    pub fn new(now: Time, local: u32) -> Self {
        Self {
            local,
            id: None,
            since: now,
            rtt: None,
            owed: ProbeData::default(),
            challenged: None,
            challenge_at: now,
            crossed: false,
            former_rtt: 0,
            tries: 0,
            reported_unresponsive: false,
        }
    }

    /// Starts validation again, under the same ID.
    pub fn restart(&mut self, now: Time, first_challenge: Time) {
        *self = Self {
            id: self.id,
            former_rtt: self.former_rtt,
            challenge_at: first_challenge,
            ..Self::new(now, self.local)
        };
    }

    /// Stops challenging until `next`.
    pub fn rest(&mut self, next: Time) {
        (self.challenge_at, self.tries) = (next, 0);
    }

    pub fn was_retried(&self) -> bool {
        self.tries > 1
    }

    /// Makes sure that it has a live ID, if one is spare. Returns whether it took one.
    pub fn acquire_id(&mut self, context: &mut Context<'_>) -> bool {
        if self.id.is_some_and(|id| context.ids.get(id).is_some()) {
            return false;
        }
        self.id = context.ids.take_spare();
        self.id.is_some()
    }

    pub fn abandon(self, context: &mut Context<'_>) {
        if let Some(id) = self.id {
            context.ids.leave(id);
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.id.is_some() && (self.challenge_at <= now || !self.owed.is_empty())
    }

    pub fn deadline(&self) -> Time {
        if self.id.is_some() {
            self.challenge_at
        } else {
            Time::NEVER
        }
    }

    pub fn take_probe(&mut self, context: &mut Context<'_>) -> Probe {
        let now = context.now;
        let responses = std::mem::take(&mut self.owed);
        let decisive = responses
            .iter()
            .any(|data| !context.homing || Purpose::of(data) == Purpose::NewPath);

        let mut probe = Probe {
            responses,
            repeated: decisive && !self.crossed,
            with_copies: decisive,
            ..Probe::default()
        };
        if self.challenge_at <= now {
            probe.challenge = Some(context.key.challenge(now, Purpose::NewPath, self.local));
            probe.repeated |= self.tries == 0;
            self.challenge_at = now.after(self.retry_wait());
            self.tries = self.tries.saturating_add(1);
            if self.rtt.is_none()
                && now >= self.since.after(UNRESPONSIVE_AFTER)
                && !std::mem::replace(&mut self.reported_unresponsive, true)
            {
                context
                    .events
                    .push(Event::Path(PathEvent::Unresponsive { local: self.local }));
            }
        }
        // Between Homing's ends the first data tests the path's size, and probes stay small. There,
        // padding asks for IDs to come back with the response, and pays for them.
        probe.with_ids = probe.challenge.is_some() && context.wants_ids();
        probe.padded = probe.with_ids || (!context.homing && !probe.is_empty());
        probe
    }

    fn retry_wait(&self) -> u64 {
        let first = self.rtt.map_or(0, |rtt| 3 * rtt / 2).max(FIRST_RETRY);
        let backed_off = (first << self.tries.min(4)).min(LONGEST_RETRY.max(first));
        // Only the first retry can meet the handover bound, so only it assumes a quick path.
        match self.tries {
            0 => first,
            _ => backed_off.max(self.former_rtt.min(LONGEST_SLOW_RETRY)),
        }
    }
}
