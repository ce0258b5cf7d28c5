//! A balancer grades itself from what it sees, and never by comparison with another. The router
//! uses the best grade that is present.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::time::Duration;

use homing_quic::Time;

use super::Balancer;
use super::peers::Peer;
use crate::timing::{CATCH_UP, NEXT_BEAT, NO_BACKEND, PROBE_WAIT, UNHEARD};
use crate::{Event, State};

/// A report of a closed port stands for this long. Machines ration them, and a silence takes twice as long.
const STILL_CLOSED: Duration = Duration::from_secs(5);

impl Balancer {
    /// Call when `fleet.quorum` may have changed.
    pub fn set_quorum(&mut self, quorum: Option<NonZeroU16>) {
        if quorum < self.config.quorum {
            // It has heard the same balancers since then. The next tick asks whether they are a quorum.
            self.counting_since.get_or_insert(self.reopened);
        }
        if std::mem::replace(&mut self.config.quorum, quorum) != quorum {
            self.warn_of_low_quorum();
        }
    }

    fn warn_of_low_quorum(&mut self) {
        let heard = self.balancers_heard();
        if self.config.quorum.is_some_and(|it| heard / 2 >= it.get()) {
            self.node.emit(Event::QuorumTooLow(heard));
        }
    }

    /// Says whether the machine lacks a route that the operator has said phones need.
    pub fn set_lacks_route(&mut self, lacks_route: bool) {
        self.lacks_route = lacks_route;
    }

    /// How many balancers it hears, itself included.
    pub(super) fn balancers_heard(&self) -> u16 {
        self.peers.heard.len() as u16 + 1
    }

    pub(super) fn has_quorum(&self) -> bool {
        self.config
            .quorum
            .is_some_and(|it| self.balancers_heard() >= it.get())
    }

    /// Counts those too that have just stopped or died. The router may still take one of those for ready,
    /// and would send it everything if this balancer's grade fell first.
    fn had_quorum(&self, now: Time) -> bool {
        let peers = self.peers.iter().map(|(_, it)| it);
        let recent = peers.filter(|it| it.contact.is_heard(now));
        let count = recent.count() + 1;
        self.config
            .quorum
            .is_some_and(|it| count >= it.get().into())
    }

    /// Packets have just gone to some worker and back.
    pub(super) fn note_reach(&mut self, now: Time) {
        if !self.reaches_a_backend(now) {
            self.reopen_ballots(now);
            self.hurry();
        }
        let last = self.reached_a_backend.replace(now);
        if last.is_none_or(|at| now - at >= NEXT_BEAT + PROBE_WAIT) {
            self.reaching_since = now;
        }
    }

    pub(super) fn reaches_a_backend(&self, now: Time) -> bool {
        self.reached_a_backend
            .is_some_and(|at| now - at < NO_BACKEND)
    }

    /// Runs every tick.
    pub(super) fn count_peers(&mut self, now: Time) {
        let may_forget = self.reaches_a_backend(now);
        let is_kept = |it: &_| !may_forget || self.config.seeds.contains(it);
        if (self.peers).tick(now, self.woke, is_kept, |it| self.node.emit(it)) {
            self.reopen_ballots(now);
            self.warn_of_low_quorum();
        }
        let is_in_touch = self.hears_a_backend(now) || self.outnumbers(now, self.unaccounted(now));
        self.counting_since =
            (self.has_quorum() && is_in_touch).then(|| self.counting_since.unwrap_or(now));
    }

    pub(super) fn hears_a_backend(&self, now: Time) -> bool {
        self.reached_a_backend.is_some_and(|at| now - at < UNHEARD)
    }

    /// The balancers that may be running beyond a cut.
    pub(super) fn missed(&self, now: Time) -> impl Iterator<Item = SocketAddr> {
        let is_missed = move |it: &Peer| !it.is_heard(now) && !self.has_stopped(now, it);
        (self.peers.iter()).filter_map(move |(address, it)| is_missed(it).then_some(address))
    }

    /// One that fell silent while it drained may have been cut off, and have started again. One whose port this
    /// balancer has only ever found closed, though it was not cut off, stopped before this one started.
    fn has_stopped(&self, now: Time, peer: &Peer) -> bool {
        let is_closed = peer.closed.is_some();
        match peer.report {
            Some(report) => peer.has_drained(now) && (is_closed || report.state == State::Stopped),
            None => is_closed && self.reached_a_backend.is_some(),
        }
    }

    /// A goodbye is enough for a doubt, but not for a reset: unless its machine still reports its port
    /// closed, a balancer may have started again beyond a cut.
    fn unaccounted(&self, now: Time) -> impl Iterator<Item = SocketAddr> {
        let unproven = self.peers.iter().filter(move |(_, it)| {
            !it.is_heard(now)
                && self.has_stopped(now, it)
                && it.closed.is_none_or(|at| now - at >= STILL_CLOSED)
        });
        self.missed(now).chain(unproven.map(|(address, _)| address))
    }

    /// Balancers that hear no backend may be the ones that are cut off, while another serves every
    /// session. They blame the backends only if they miss no balancer, or outnumber all that they miss.
    /// One that started meanwhile cannot know how many backends that is.
    pub(super) fn has_outlived_the_backends(&self, now: Time) -> bool {
        self.balancers_heard() > 1 && self.outnumbers(now, self.missed(now))
    }

    /// A balancer that is the whole quorum has no rival, so a backend that it cannot reach serves nobody.
    fn outnumbers(&self, now: Time, missed: impl Iterator<Item = SocketAddr>) -> bool {
        let (heard, missed) = (self.balancers_heard().into(), missed.count());
        !self.hears_a_backend(now)
            && (missed == 0
                || self.reached_a_backend.is_some()
                    && heard > missed + self.members.backends(heard).max(1))
    }

    /// The grade to tell the router. That may still take dead balancers for ready, and would send them
    /// everything. So one that has just lost its quorum is announced as before, unless it has lost a
    /// worker and those that it misses could be a quorum.
    pub fn announced(&self) -> State {
        let has_lost_one = || {
            let mut members = self.members.by_address.values();
            members.any(|it| it.search.as_ref().is_some_and(|it| it.is_lost))
        };
        let is_outdone = |it: NonZeroU16| {
            self.missed(self.last_tick).count() >= it.get().into() && has_lost_one()
        };
        let waits = self.state == State::Degraded
            && self.last_tick < self.router_knows
            && !self.config.quorum.is_some_and(is_outdone);
        if waits { State::Ready } else { self.state }
    }

    pub(super) fn grade(&self, now: Time) -> State {
        let has_outsider = self.heard_outsider.is_some_and(|at| now - at < UNHEARD);
        if now >= self.stop_at {
            State::Stopped
        } else if self.stop_at != Time::NEVER {
            State::Draining
        } else if self.state == State::Starting && (!self.has_caught_up(now) || self.lacks_secret())
        {
            State::Starting
        } else if self.state != State::Starting
            && now - self.woke < CATCH_UP
            && self.woke > self.started
        {
            // It has yet to read what came during its pause.
            self.state
        } else if !self.reaches_a_backend(now)
            || self.lacks_route
            || has_outsider
            || self.lacks_secret()
        {
            State::Unfit
        } else if self.has_quorum() || self.state == State::Ready && self.had_quorum(now) {
            State::Ready
        } else {
            State::Degraded
        }
    }

    /// A fit balancer uses a new secret that this one lacks. If this one has been away, it is enough that
    /// the other holds it: the operator may have been told that every node does, and may go on at any moment.
    fn lacks_secret(&self) -> bool {
        let secrets = self.peers.fit_reports().map(|it| it.secrets);
        let mut new =
            secrets.filter_map(|it| it.new.filter(|_| it.uses_new || !self.state.is_fit()));
        new.any(|it| self.node.keys.secrets.find(it).is_none())
    }

    /// It hears as many workers as a running balancer does, or has listened for long enough.
    fn has_caught_up(&self, now: Time) -> bool {
        // Balancers that restart together may all have old disks, and only a paused worker the epoch.
        let has_listened = now - self.woke >= CATCH_UP && self.knows_epoch;
        has_listened
            || self
                .peers
                .most_workers()
                .is_some_and(|most| most > 0 && self.totals.heard >= most)
    }
}
