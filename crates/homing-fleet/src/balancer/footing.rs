//! How much of the fleet a balancer hears, which decides what it may conclude from silence.

mod absent;
mod turnover;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::time::Duration;

use homing_quic::Time;

use self::absent::{Absent, Shortfall};
use self::turnover::Turnover;
use super::Balancer;
use crate::node::Contact;
use crate::roll::{Counted, Names, Roll, Told};
use crate::timing::{MEMORY, SILENT_VERDICT, UNHEARD};
use crate::{Event, Report, Role, State, Wait};

/// A balancer's vote. A backend has the same, shared among its workers.
pub(super) const VOTE: u64 = 1 << 20;

/// Shares are rounded down, which must not break a tie.
const ROUNDING: u64 = VOTE >> 10;

/// A longer gap between ticks is a pause, in which a worker's sign of life may have been lost.
pub(super) const PAUSE: Duration = Duration::from_millis(800);

/// As of the last tick. Only heartbeats count here: without them a balancer cannot learn whom the
/// others hear.
#[derive(Default)]
pub(super) struct Footing {
    /// Since when it has heard some node, and every balancer that is not known to have stopped.
    pub whole_since: Option<Time>,
    /// Since when it has been in touch with the fleet. For that it is whole, or hears more than half.
    pub fit_since: Option<Time>,
    /// Since when it has counted silence: it is fit, and not just by a guess at the fleet's size.
    pub judging_since: Option<Time>,
    /// Since when it has heard a worker, and every node that it has not given up.
    pub calm_since: Option<Time>,
    /// Nothing but old disks vouches for its idea of the fleet, which may have grown beyond a cut.
    /// Waiting does not change that, so the silence of a worker that it has never heard says nothing.
    pub may_be_stale: bool,
    /// It hears no worker and misses a balancer, beside which any number of them may have started.
    pub may_miss_every_worker: bool,
    /// Since when that has not been so.
    pub sees_workers_since: Option<Time>,
    /// A balancer that it does not hear may be running.
    may_miss_a_balancer: bool,
    /// When that was last so while it also lacked a backend, which the other could be serving.
    may_have_been_split: Option<Time>,
    /// It hears more than half of the fleet, or just half with the balancer of the lowest address.
    pub leads: bool,
    /// Its own count of the fleet, once it knows the fleet. Until then it goes by what it is told.
    count: Option<Roll>,
    /// The votes of the fleet when a majority last bore its size out. Nodes can be added on both sides
    /// of a cut, so those that join later never outvote a silent half of this.
    agreed: Option<u64>,
    /// Another size, and since when. It is agreed once a majority has been heard after that.
    proposed: Option<(u64, Time)>,
    pub absent: Absent,
    pub turnover: Turnover,
    /// The count that it joined presumes that drained balancers are gone. They may be serving the
    /// workers that it has never heard.
    pub is_presumed: bool,
    /// It has heard enough of the fleet to need no such presumption.
    had_majority: bool,
    /// The balancers that had lately drained when this one started, by a count that no running
    /// balancer has taken. It may not know their addresses.
    drained_before: Names,
    /// When an operator last said that the absent nodes are gone.
    pub forgot: Option<Time>,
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

    /// Whether backends that it does not count may be serving phones. A verdict does not stop one
    /// that another balancer answers, and it serves on for nearly a verdict's time after that ends.
    pub fn may_undercount(&self, now: Time) -> bool {
        // A verdict may have come since the last tick.
        self.fit_since.is_none()
            || self.may_miss_a_balancer && self.absent.has_a_backend()
            || (self.may_have_been_split).is_some_and(|it| now - it < SILENT_VERDICT)
    }

    /// A worker has been declared dead, with no sign from it or its machine since it was `heard`.
    pub fn give_up(&mut self, now: Time, worker: SocketAddrV4, report: Report, heard: Time) {
        if self.forgot < Some(heard) {
            self.absent.give_up(now, worker, share(report));
        }
    }

    /// How the votes that are `heard` compare with the silent ones. Newcomers tip no balance.
    fn weigh(&self, heard: u64, all: u64) -> Ordering {
        let silent = 2 * (all - heard);
        match self.agreed.unwrap_or(all).min(all) {
            size if size.abs_diff(silent) < ROUNDING => Ordering::Equal,
            size => size.cmp(&silent),
        }
    }
}

impl Balancer {
    pub(super) fn find_footing(&mut self, now: Time) {
        if now - self.last_tick > PAUSE {
            (self.footing.fit_since, self.footing.judging_since) = (None, None);
            (self.footing.calm_since, self.footing.woke) = (None, now);
        }
        let hears_a_worker = self.members.any_reporting(now);
        let known_backends = self.backend_votes();
        (self.footing.absent).tick(now, &self.members, &self.peers, known_backends);
        let knew_fleet = self.footing.count.is_some();
        let (told, firsthand) = (self.node.told.roll, self.node.told.firsthand(now));
        let witnessed = self.node.told.witnessed;
        let remembered = told.filter(|_| !knew_fleet);
        if let Some(roll) = remembered {
            let listed = if witnessed {
                &[][..]
            } else {
                &self.config.seeds
            };
            self.peers.take_count(roll, listed);
            self.footing.turnover.inherit(roll, self.started);
        }
        let misses_a_balancer = self.peers.any_lost(now)
            || remembered.is_some_and(|it| !self.peers.make_up(now, it, false));
        if !misses_a_balancer {
            self.footing.turnover.watch(now);
        }
        // With no recent count, phones' IDs are the only sign of nodes beyond a cut.
        let (heard, known) = self.votes(now, !knew_fleet && !witnessed, |it| it.is_heard(now));
        if knew_fleet {
            self.agree_on_size(now, known);
        } else {
            let agreed = told.map(|told| told.nodes.saturating_sub(told.newcomers));
            self.footing.agreed = agreed.map(|nodes| VOTE * u64::from(nodes));
        }
        let joined = remembered.map_or(0, |it| {
            self.peers.joined_since(now, it, self.drained_since(it))
        });
        let floor = remembered.map_or(0, |it| {
            self.floor.votes(it, &self.node.told, joined, &self.members)
        });
        let floor_balancers =
            remembered.map_or(0, |it| VOTE * (u64::from(it.balancers) + u64::from(joined)));
        let floor_backends = floor.saturating_sub(floor_balancers);
        let all = known.max(floor);
        let is_sure =
            knew_fleet || told.is_some() || self.config.new_fleet || self.footing.among_older;
        let informed = self.state() != State::Starting && heard > VOTE;
        let least = if knew_fleet { firsthand } else { told };
        let half = informed && self.footing.weigh(heard, all).is_eq();
        let most = informed && self.is_majority(now, heard, all);

        // An end is also how a restart begins, so those nodes may be running beside the silent.
        let mut backends = 0;
        if misses_a_balancer {
            backends = self.footing.turnover.restarting(now, nodes(all));
        }
        if !hears_a_worker {
            backends = backends.max(self.backends_that_ended(now));
        }
        let restarting = VOTE * u64::from(self.peers.seen_restarting(now) + backends);
        let is_safe = |unseen: u32| {
            all - heard < ROUNDING
                || 2 * heard > all + restarting + VOTE * u64::from(unseen) + ROUNDING
        };
        let hears_all_known = informed
            && self.peers.are_all_accounted_for(now, |it| it.is_heard(now))
            && least.map_or(knew_fleet || hears_a_worker, |it| {
                self.peers.make_up(now, it, witnessed || !hears_a_worker)
            });
        let outvotes = |unseen| most && is_safe(unseen);
        let unseen = self.unseen_restarting(now, remembered, hears_all_known, outvotes);
        let whole = hears_all_known && unseen == 0;

        let footing = &mut self.footing;
        footing.whole_since = whole.then(|| footing.whole_since.unwrap_or(now));
        footing.fit_since = (whole || most).then(|| footing.fit_since.unwrap_or(now));
        // A node that has retired every secret that this balancer holds seems silent to it.
        let can_hear = !self.node.is_retired && !self.needs.is_behind;
        footing.judging_since = (can_hear && (whole || most && is_sure && is_safe(unseen)))
            .then(|| footing.judging_since.unwrap_or(now));
        let is_calm = can_hear && hears_a_worker && all - heard < footing.absent.votes() + ROUNDING;
        footing.calm_since = is_calm.then(|| footing.calm_since.unwrap_or(now));
        footing.may_miss_every_worker = !whole && !hears_a_worker;
        footing.leads = most || half && self.peers.hears_lowest(now);
        footing.may_be_stale =
            !(knew_fleet || witnessed || whole || self.config.new_fleet || footing.among_older);
        // After a verdict's time, the nodes that it has never heard are given up.
        let knows_fleet = knew_fleet
            || witnessed
                && known + VOTE / 2 >= floor
                && told.is_some_and(|it| self.peers.make_up(now, it, true))
            || (whole || most && self.config.new_fleet) && hears_a_worker && firsthand.is_none()
            || !footing.may_be_stale
                && (footing.judging_since).is_some_and(|since| now - since >= SILENT_VERDICT);
        // Beside a balancer that knows the fleet, the same votes would be passed on for ever.
        let inherits = knows_fleet && !knew_fleet && !(whole && firsthand.is_some());
        if let Some(roll) = told.filter(|_| inherits) {
            let (mut backends, mut balancers) = (floor_backends, floor_balancers);
            // With every balancer accounted for, new nodes can be taken to replace the old.
            if whole {
                backends = backends.min(VOTE * u64::from(roll.backends()));
                balancers = VOTE * u64::from(roll.balancers);
            }
            // A balancer whose address is known has a vote of its own, or has left.
            if self.peers.all().covers(roll.names) {
                balancers = 0;
            }
            let known_balancers = VOTE * u64::from(self.peers.votes(now));
            let is_one_unknown =
                known_balancers < balancers || !self.peers.make_up(now, roll, false);
            self.footing.absent.inherit(
                now,
                Shortfall::new(known_backends, backends),
                Shortfall::new(known_balancers, balancers),
                self.floor.unheard(),
                is_one_unknown.then_some(roll.names.without(self.peers.all())),
            );
        }
        let (_, known) = self.votes(now, false, |_| true);
        let count = knows_fleet.then(|| self.count(now, known));
        let footing = &mut self.footing;
        let lacks_a_backend = !is_sure
            || footing.absent.has_a_backend()
            || known_backends + VOTE / 2 < floor_backends
            // An old count does not tell what runs beside a balancer that is unknown here.
            || footing.may_be_stale && known + VOTE / 2 < floor;
        footing.may_miss_a_balancer =
            misses_a_balancer || informed && !whole || footing.absent.has_a_balancer();
        if lacks_a_backend && footing.may_miss_a_balancer {
            footing.may_have_been_split = Some(now);
        }
        footing.sees_workers_since =
            (!footing.may_miss_every_worker).then(|| footing.sees_workers_since.unwrap_or(now));
        footing.count = count;
        footing.agreed = footing.agreed.or(knows_fleet.then_some(known));
        footing.reached = footing.reached_next;
        let may_be_alone = knows_fleet || told.is_none_or(|told| told.balancers <= 1);
        footing.reached_next = if may_be_alone && self.peers.is_only_balancer(now) {
            Some(now)
        } else {
            self.node.reached
        };
    }

    /// How many balancers may be starting again at addresses that this one does not know.
    fn unseen_restarting(
        &mut self,
        now: Time,
        remembered: Option<Roll>,
        hears_all_known: bool,
        outvotes: impl Fn(u32) -> bool,
    ) -> u32 {
        let (footing, told, own) = (&mut self.footing, &self.node.told, self.node.address);
        let watched = footing.judging_since.into_iter().chain(footing.calm_since);
        if watched.min().is_some_and(|it| now - it >= SILENT_VERDICT)
            || now - self.started >= MEMORY
        {
            footing.drained_before = Names::default();
        } else if let Some(roll) = remembered {
            let ran_here = roll.names.contains(own) || roll.restarting.contains(own);
            let is_first = told.firsthand(now).is_none();
            let unknown = self.peers.all().lacks(roll.restarting);
            footing.had_majority |= outvotes(unknown);
            // A successor may never learn the addresses of those that it replaces, nor get a majority.
            let presumes = is_first
                && hears_all_known
                && unknown > 0
                && !ran_here
                && !footing.had_majority
                && self.members.any_reporting(now);
            footing.drained_before = if is_first && !presumes {
                roll.restarting
            } else {
                Names::default()
            };
            if presumes && !roll.is_presumed {
                // Those may live on beside a balancer that it presumes gone.
                self.node.acquaintances.clear();
            }
            footing.is_presumed = presumes || roll.is_presumed;
        }
        let unknown = self.peers.all().lacks(footing.drained_before);
        self.peers.unseen_restarting(now).max(unknown)
    }

    /// Call when a worker that had no report here has given one.
    pub(super) fn note_arrival(&mut self, now: Time, worker: SocketAddrV4) {
        let is_beside = |it: SocketAddrV4| it.ip() == worker.ip();
        let mut others = (self.members.by_address.iter()).filter(|(it, _)| **it != worker);
        let is_new = self.footing.count.is_some()
            && now - self.started >= UNHEARD
            && !others.any(|(at, it)| is_beside(*at) && it.report.is_some())
            && !self.members.deaths.keys().any(|it| is_beside(it.worker));
        self.footing.turnover.arrive(now, *worker.ip(), is_new);
    }

    /// How many machines' workers it has lately seen end, and neither start again nor be replaced.
    fn backends_that_ended(&self, now: Time) -> u32 {
        let deaths = (self.members.deaths.iter()).filter(|(_, at)| now - **at < MEMORY);
        let ended = deaths.map(|(owner, _)| owner.worker).filter(|worker| {
            let member = self.members.by_address.get(worker);
            member.is_none_or(|it| it.report.is_none())
                && !self.footing.absent.includes(*worker)
                && !self.footing.turnover.is_retired(*worker.ip())
        });
        BTreeSet::from_iter(ended.map(|worker| *worker.ip())).len() as u32
    }

    /// No phone can hold an ID of a worker that died before this balancer started.
    pub(super) fn is_veteran(&self, now: Time) -> bool {
        self.config.new_fleet || now - self.started >= self.config.phone_memory
    }

    /// Of two equal halves, newcomers make a majority only for the one with the lowest address.
    fn is_majority(&self, now: Time, heard: u64, all: u64) -> bool {
        match self.footing.weigh(heard, all) {
            Ordering::Equal => {
                2 * heard > all + ROUNDING
                    && self.footing.count.is_some()
                    && self.peers.outranks_silent(now)
            }
            balance => balance.is_gt(),
        }
    }

    /// A node is still heard for a while into a cut, so only what comes after a change bears it out.
    fn agree_on_size(&mut self, now: Time, known: u64) {
        if let Some((size, since)) = self.footing.proposed {
            let is_heard = |it: &Contact| it.is_heard(now) && it.heard > Some(since);
            let (heard, all) = self.votes(now, false, is_heard);
            if self.footing.fit_since.is_some()
                && (self.is_majority(now, heard, all)
                    || self.peers.are_all_accounted_for(now, is_heard))
            {
                (self.footing.agreed, self.footing.proposed) = (Some(size), None);
            }
        }
        if self.footing.agreed != Some(known) {
            self.footing.proposed.get_or_insert((known, now));
        }
    }

    /// Takes an operator's word that the nodes which it does not hear are not running. Their sessions
    /// end after a verdict's time, and one that is heard again counts again.
    pub fn forget_absent(&mut self, now: Time) -> Result<(), Wait> {
        // It has not yet had the time to hear every node that runs.
        if self.state() == State::Starting
            || now - self.last_tick > PAUSE
            || now - self.started.max(self.footing.woke) < UNHEARD
        {
            return Err(Wait::OutOfTouch);
        }
        self.peers.dismiss_unheard(now);
        (self.footing.absent, self.footing.drained_before) = Default::default();
        (self.footing.turnover, self.footing.may_have_been_split) = Default::default();
        (self.footing.forgot, self.footing.is_presumed) = (Some(now), false);
        let (_, known) = self.votes(now, false, |_| true);
        (self.footing.agreed, self.footing.proposed) = (Some(known), None);
        self.footing.count = Some(self.count(now, known));
        self.node.emit(Event::AbsentForgotten);
        Ok(())
    }

    /// Brings its count up to date ahead of the next tick.
    pub(super) fn recount(&mut self, now: Time) {
        let (_, known) = self.votes(now, false, |_| true);
        self.footing.count = self.footing.count.map(|_| self.count(now, known));
    }

    fn count(&self, now: Time, known: u64) -> Roll {
        // A successor at another address could never account for this one.
        let stays = !self.state().is_leaving();
        let (mut balancers, mut names) = self.peers.count(stays);
        if let Some((unseen, counted)) = self.footing.absent.balancers_to_pass_on() {
            (balancers, names) = (balancers + nodes(unseen), names.and(counted));
        }
        // A balancer that goes by this count gives a vote to those that it names, and to no others.
        let backends = nodes(self.backend_votes() + self.footing.absent.backend_votes());
        Roll {
            nodes: backends + balancers,
            newcomers: nodes(known.saturating_sub(self.footing.agreed.unwrap_or(known))),
            balancers,
            names,
            restarting: self.peers.restarting(stays),
            ended_backends: self.footing.turnover.restarting(now, nodes(known)),
            is_presumed: self.footing.is_presumed
                && !self.is_veteran(now)
                && !self.peers.hears_a_veteran(now),
        }
    }

    /// Whom it counts, or counted before it restarted.
    pub(super) fn counted(&self) -> Counted {
        let Some(roll) = self.footing.count else {
            return self.floor.counted.clone();
        };
        let reporting = self
            .members
            .by_address
            .iter()
            .filter(|(_, it)| it.report.is_some());
        let workers = reporting.map(|(worker, _)| *worker).collect();
        let is_complete = !self.footing.absent.has_a_backend();
        Counted {
            backends: roll.backends(),
            workers,
            is_complete,
        }
    }

    /// The size of the fleet, as this balancer tells it.
    pub(super) fn roll(&self, now: Time) -> Option<Told> {
        let own = self.footing.count.map(|roll| Told {
            roll,
            firsthand: true,
            witnessed: true,
            workers: self.census.known,
            drained: Names::default(),
        });
        own.or_else(|| {
            let told = self.node.told.retold(now)?;
            let drained = self.drained_since(told.roll);
            Some(Told { drained, ..told })
        })
    }

    /// The balancers of a remembered count that it has seen drain, or has been told have.
    fn drained_since(&self, roll: Roll) -> Names {
        let seen = self.peers.drained_since(roll, !self.state().is_leaving());
        seen.and(self.node.told.drained)
    }

    /// The votes of the workers that have reported, and have not been declared dead.
    fn backend_votes(&self) -> u64 {
        let members = self.members.by_address.values();
        members.filter_map(|it| it.report).map(share).sum()
    }

    /// The votes of the nodes that it hears, itself included, and of all that it knows. Workers known
    /// only from phones' IDs seldom count, since replaying old IDs must not undo a majority.
    fn votes(
        &self,
        now: Time,
        strangers_count: bool,
        is_heard: impl Fn(&Contact) -> bool,
    ) -> (u64, u64) {
        let members = self.members.by_address.values();
        let members =
            members.filter(|it| it.report.is_some() || strangers_count && it.doubt.is_some());
        let usual = members.clone().find_map(|it| it.report).map_or(VOTE, share);
        let workers = members.map(|it| (it.report.map_or(usual, share), it.contact));
        let peers = self.peers.iter().filter(|(_, peer)| peer.has_vote(now));
        let (mut heard, mut all) = (VOTE, VOTE + self.footing.absent.votes());
        for (vote, contact) in workers.chain(peers.map(|(_, peer)| (VOTE, peer.contact))) {
            heard += vote * u64::from(is_heard(&contact));
            all += vote;
        }
        (heard, all)
    }
}

fn nodes(votes: u64) -> u32 {
    ((votes + VOTE / 2) / VOTE) as u32
}

pub(super) fn share(report: Report) -> u64 {
    match report.role {
        Role::Worker { workers, .. } => VOTE / u64::from(workers.max(1)),
        Role::Balancer { .. } => VOTE,
    }
}
