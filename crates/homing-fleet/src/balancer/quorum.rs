//! Whether a balancer hears enough of the fleet to judge the rest.

use homing_quic::Time;

use super::Balancer;
use crate::timing::SUSPECT_AFTER;
use crate::{Report, Role, State};

/// A backend's vote, shared among its workers. A balancer's is the same.
const VOTE: u64 = 1 << 20;

struct Voter {
    vote: u64,
    last_message: Option<Time>,
}

impl Balancer {
    /// Whether it has had heartbeats lately from most of the fleet, counting itself, or else from some
    /// node and from every balancer that may be serving. Tunnel packets do not count: without
    /// messages, it cannot learn whom the other balancers hear.
    pub(super) fn is_fit_to_judge(&self, now: Time) -> bool {
        let (mut heard, mut all) = (0, 0);
        for voter in self.voters(now) {
            all += voter.vote;
            if voter
                .last_message
                .is_some_and(|last| now - last < SUSPECT_AFTER)
            {
                heard += voter.vote;
            }
        }
        let no_other_side = heard > VOTE && self.peers.are_all_accounted_for(now);
        self.state() != State::Starting && (2 * heard > all || no_other_side)
    }

    /// The latest time at which what it sent is known to have reached another node. That tells a
    /// dead process from a firewall that refuses all that this balancer sends.
    pub(super) fn reached_anyone(&self, now: Time) -> Option<Time> {
        let mut peers = self.peers.iter().filter(|(_, peer)| !peer.has_left());
        // A seed that has never answered, and is not running now, is no part of the fleet.
        if peers.any(|(_, peer)| peer.contact.heard.is_some() || !peer.port_closed) {
            self.node.reached
        } else {
            Some(now)
        }
    }

    /// The same, of every balancer that is not silent or dead itself.
    pub(super) fn reached_witnesses(&self, now: Time) -> Option<Time> {
        let peers = self.peers.iter().map(|(_, peer)| peer);
        let witnesses = peers.filter(|peer| peer.is_heard(now) && !peer.port_closed);
        let least = witnesses.map(|peer| peer.contact.reached).min();
        least.unwrap_or(Some(now))
    }

    fn voters(&self, now: Time) -> impl Iterator<Item = Voter> {
        let share = |report: Report| match report.role {
            Role::Worker { workers, .. } => VOTE / u64::from(workers.max(1)),
            Role::Balancer { .. } => VOTE,
        };
        let members = self
            .members
            .by_address
            .values()
            .filter(|member| member.may_be_alive());
        // Workers known only from phones' IDs count too, or a balancer that starts on the small
        // side of a partition would take that side for the fleet.
        let usual = members
            .clone()
            .find_map(|member| member.report)
            .map_or(VOTE, share);
        let workers = members.map(move |member| Voter {
            vote: member.report.map_or(usual, share),
            last_message: member.contact.heard,
        });
        let peers = self.peers.iter().filter(|(_, peer)| !peer.has_left());
        let balancers = peers
            .map(|(_, peer)| peer.contact.heard)
            .chain([Some(now)])
            .map(|heard| Voter {
                vote: VOTE,
                last_message: heard,
            });
        workers.chain(balancers)
    }
}
