//! What a backend knows of the fleet's reads of the ledger, by which it tells an outage from a cut.

use std::time::Duration;

use homing_quic::Time;

use crate::Role;
use crate::last_read::LastRead;
use crate::message::BalancerBeat;
use crate::timing::FRESH;

#[derive(Default)]
pub(super) struct Reads {
    pub own: LastRead,
    /// One balancer's word is enough, since the rest may be cut from the reader.
    fleets: LastRead,
    /// When a balancer last answered that can speak for the whole fleet.
    told_at: Option<Time>,
    /// How many workers one with no quorum must reach for that. It soon forgets those that it has lost.
    whole: u32,
}

impl Reads {
    /// Takes the answer to a heartbeat that left at `asked`.
    pub fn hear(&mut self, asked: Time, beat: &BalancerBeat) {
        self.fleets.hear(asked, beat.ledger_unread_ms);
        let (reached, known) = beat.workers_reached;
        let needs_quorum = !matches!(beat.report.role, Role::Balancer { quorum: None, .. });
        let whole = match needs_quorum && !beat.report.has_quorum() && known > 0 {
            true => self.whole.max(known),
            false => 0,
        };
        if reached < whole {
            self.whole = whole;
        } else if beat.report.state.is_fit() {
            (self.told_at, self.whole) = (self.told_at.max(Some(asked)), 0);
        }
    }

    pub fn unread_for(&self, now: Time) -> Option<Duration> {
        let told_at = self.told_at.filter(|&at| now - at <= FRESH)?;
        Some(self.fleets.age(told_at))
    }
}
