//! How much of the fleet a balancer hears, which decides what it may conclude from silence.

use std::time::Duration;

use homing_quic::Time;

use super::Balancer;
use crate::roll::{Roll, Told};
use crate::timing::{SILENT_VERDICT, UNHEARD};
use crate::{Report, Role, State};

/// A balancer's vote. A backend has the same, shared among its workers.
const VOTE: u64 = 1 << 20;

/// A longer gap between ticks is a pause, in which a worker's sign of life may have been lost.
pub(super) const PAUSE: Duration = Duration::from_millis(800);

/// As of the last tick. Only heartbeats count here: without them a balancer cannot learn whom the
/// others hear.
#[derive(Default)]
pub(super) struct Footing {
    /// Since when it has been in touch with the fleet. For that it hears more than half of it, or else
    /// some node and every balancer that is not known to have stopped.
    pub fit_since: Option<Time>,
    /// Since when it has counted silence: it is fit, and not just by a guess at the fleet's size.
    pub judging_since: Option<Time>,
    /// Nothing but old disks vouches for its idea of the fleet, which may have grown beyond a cut.
    /// Waiting does not change that, so the silence of a worker that it has never heard says nothing.
    pub may_be_stale: bool,
    /// It hears more than half of the fleet, or just half with the balancer of the lowest address.
    pub leads: bool,
    /// Its own count of the fleet, once it knows the fleet. Until then it goes by what it is told.
    count: Option<Roll>,
    /// It has heard a node of release 0.2 or earlier, which tells no size of the fleet.
    pub among_older: bool,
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
        if now - self.last_tick > PAUSE {
            (self.footing.fit_since, self.footing.judging_since) = (None, None);
            self.footing.woke = now;
        }
        let knew_fleet = self.footing.count.is_some();
        let (told, firsthand) = (self.node.told.roll, self.node.told.firsthand(now));
        // With no recent count, phones' IDs are the only sign of nodes beyond a cut.
        let witnessed = self.node.told.witnessed;
        let (heard, known) = self.votes(now, !knew_fleet && !witnessed);
        let count = Roll {
            nodes: ((known + VOTE / 2) / VOTE) as u32,
            balancers: self.peers.iter().count() as u32 + 1,
        };
        // Nodes that have joined since the count stand in for none that it included.
        let floor = told.filter(|_| !knew_fleet).map_or(0, |told| {
            let new_balancers = count.balancers.saturating_sub(told.balancers);
            let members = self.members.by_address.values();
            let new_workers = members.filter_map(|it| it.report.filter(|_| it.is_uncounted));
            VOTE * (u64::from(told.nodes) + u64::from(new_balancers))
                + new_workers.map(share).sum::<u64>()
        });
        let all = known.max(floor);
        let is_sure =
            knew_fleet || told.is_some() || self.config.new_fleet || self.footing.among_older;
        let informed = self.state() != State::Starting && heard > VOTE;
        let hears_a_worker = self.members.any_reporting();
        let least = if knew_fleet { firsthand } else { told };
        let whole = informed
            && self.peers.are_all_accounted_for(now)
            && least.map_or(knew_fleet || hears_a_worker, |it| {
                count.balancers >= it.balancers
            });
        // Shares are rounded down, which must not break a tie.
        let half = informed && (2 * heard).abs_diff(all) < VOTE >> 10;
        let most = informed && !half && 2 * heard > all;

        let footing = &mut self.footing;
        footing.fit_since = (whole || most).then(|| footing.fit_since.unwrap_or(now));
        footing.judging_since =
            (whole || most && is_sure).then(|| footing.judging_since.unwrap_or(now));
        footing.leads = most || half && self.peers.hears_lowest(now);
        footing.may_be_stale =
            !(knew_fleet || witnessed || whole || self.config.new_fleet || footing.among_older);
        // After a verdict's time, the nodes that it has never heard have lost their votes.
        let knows_fleet = knew_fleet
            || witnessed
                && known + VOTE / 2 >= floor
                && told.is_some_and(|told| count.balancers >= told.balancers)
            || (whole || most && self.config.new_fleet) && hears_a_worker && firsthand.is_none()
            || !footing.may_be_stale
                && (footing.judging_since).is_some_and(|since| now - since >= SILENT_VERDICT);
        footing.count = knows_fleet.then_some(count);
        footing.reached = footing.reached_next;
        let may_be_alone = knows_fleet || told.is_none_or(|told| told.balancers == 1);
        footing.reached_next = if may_be_alone && self.peers.is_only_balancer(now) {
            Some(now)
        } else {
            self.node.reached
        };
    }

    /// The size of the fleet, as this balancer tells it.
    pub(super) fn roll(&self, now: Time) -> Option<Told> {
        let own = self.footing.count.map(|roll| Told {
            roll,
            firsthand: true,
            witnessed: true,
        });
        own.or(self.node.told.retold(now))
    }

    /// The votes of the nodes that it hears, itself included, and of all that it knows. Workers known
    /// only from phones' IDs seldom count, since replaying old IDs must not undo a majority.
    fn votes(&self, now: Time, strangers_count: bool) -> (u64, u64) {
        let members = self.members.by_address.values();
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
        (heard, all)
    }
}

fn share(report: Report) -> u64 {
    match report.role {
        Role::Worker { workers, .. } => VOTE / u64::from(workers.max(1)),
        Role::Balancer { .. } => VOTE,
    }
}
