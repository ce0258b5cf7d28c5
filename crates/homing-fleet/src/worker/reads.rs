//! What a backend knows of the fleet's reads of the ledger, by which it tells an outage from a cut.

use std::time::Duration;

use homing_quic::Time;

use crate::Role;
use crate::last_read::LastRead;
use crate::message::BalancerBeat;
use crate::timing::{FRESH, PHONE_MEMORY};

#[derive(Default)]
pub(super) struct Reads {
    pub own: LastRead,
    /// One balancer's word is enough, since the rest may be cut from the reader.
    fleets: LastRead,
    /// When a balancer last answered that can speak for the whole fleet.
    told_at: Option<Time>,
    /// How many workers it knew of.
    whole: u32,
}

impl Reads {
    /// Takes the answer to a heartbeat that left at `asked`, from a process that was first heard at `met`.
    pub fn hear(&mut self, asked: Time, met: Time, beat: &BalancerBeat) {
        self.fleets.hear(asked, beat.ledger_unread_ms);
        let (reached, known) = beat.workers_reached;
        let needs_quorum = !matches!(beat.report.role, Role::Balancer { quorum: None, .. });
        let may_be_cut_off = needs_quorum && !beat.report.has_quorum() && known > 0;
        // It knows of fewer because they have ended, unless it is new or has had time to forget them.
        let remembers =
            (self.told_at).is_some_and(|at| met + FRESH <= at && asked - at < PHONE_MEMORY / 2);
        let reaches_all = reached >= known && (remembers || known >= self.whole);
        if beat.report.state.is_fit() && (reaches_all || !may_be_cut_off) {
            (self.told_at, self.whole) = (self.told_at.max(Some(asked)), known);
        }
    }

    pub fn unread_for(&self, now: Time) -> Option<Duration> {
        let told_at = self.told_at.filter(|&at| now - at <= FRESH)?;
        Some(self.fleets.age(told_at))
    }
}
