//! How much of the fleet a balancer hears, which decides what it may conclude from silence.

use std::time::Duration;

use homing_quic::Time;

use super::Balancer;
use crate::timing::UNHEARD;
use crate::{Report, Role, State};

/// A balancer's vote. A backend has the same, shared among its workers.
const VOTE: u64 = 1 << 20;

/// A longer gap between ticks is a pause, in which a worker's sign of life may have been lost.
pub(super) const PAUSE: Duration = Duration::from_millis(800);

/// As of the last tick. Only heartbeats count here: without them a balancer cannot learn whom the
/// others hear.
#[derive(Default)]
pub(super) struct Footing {
    /// Since when it has been fit to judge. For that it hears more than half of the fleet, or else
    /// some node and every balancer that is not known to have stopped.
    pub fit_since: Option<Time>,
    /// It hears more than half of the fleet, or just half with the balancer of the lowest address.
    pub leads: bool,
    /// It has heard every balancer at once, so it has known every worker.
    was_ever_whole: bool,
    /// The latest time at which something that it sent is known to have reached another node.
    /// It lags by a tick, so that an inquiry made after a cut heals is answered before a verdict.
    pub reached: Option<Time>,
    reached_next: Option<Time>,
    /// When it last ran again after a pause.
    pub woke: Time,
}

impl Footing {
    /// It has been fit for long enough to have heard every node that runs.
    pub fn is_settled(&self, now: Time) -> bool {
        self.fit_since.is_some_and(|since| now - since >= UNHEARD)
    }
}

impl Balancer {
    pub(super) fn find_footing(&mut self, now: Time) {
        let (heard, all) = self.votes(now);
        let informed = self.state() != State::Starting && heard > VOTE;
        let whole = informed && self.peers.are_all_accounted_for(now);
        let most = informed && 2 * heard > all;
        let footing = &mut self.footing;
        if now - self.last_tick > PAUSE {
            (footing.fit_since, footing.woke) = (None, now);
        }
        footing.was_ever_whole |= whole;
        footing.fit_since = (whole || most).then(|| footing.fit_since.unwrap_or(now));
        footing.leads = most || informed && 2 * heard == all && self.peers.hears_lowest(now);
        footing.reached = footing.reached_next;
        footing.reached_next = if self.peers.is_only_balancer(now) {
            Some(now)
        } else {
            self.node.reached
        };
    }

    /// The votes of the nodes that it hears, itself included, and of all.
    fn votes(&self, now: Time) -> (u64, u64) {
        let share = |report: Report| match report.role {
            Role::Worker { workers, .. } => VOTE / u64::from(workers.max(1)),
            Role::Balancer { .. } => VOTE,
        };
        let members = self.members.by_address.values();
        // Workers known only from phones' IDs count at first, or a balancer that starts on the small
        // side of a partition would take that side for the fleet. Later such IDs are old ones, and
        // replaying them must not undo a majority.
        let strangers_count = !self.footing.was_ever_whole;
        let members =
            members.filter(|it| it.report.is_some() || strangers_count && it.doubt.is_some());
        let usual = members.clone().find_map(|it| it.report).map_or(VOTE, share);
        let workers = members.map(|it| (it.report.map_or(usual, share), it.contact));
        let peers = self.peers.iter().filter(|(_, peer)| !peer.has_left(now));
        let (mut heard, mut all) = (VOTE, VOTE);
        for (vote, contact) in workers.chain(peers.map(|(_, peer)| (VOTE, peer.contact))) {
            heard += vote * u64::from(contact.is_heard(now));
            all += vote;
        }
        // Shares are rounded down, which must not break a tie.
        let tie = (2 * heard).abs_diff(all) < VOTE >> 10;
        (heard, if tie { 2 * heard } else { all })
    }
}
