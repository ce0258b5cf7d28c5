//! A worker that no balancer in touch with the fleet answers may have been declared dead, and cannot know.
//!
//! It therefore gives new sessions a new incarnation, which no verdict can have named yet. Its
//! heartbeats ask about the earlier ones, and a verdict on one ends only the sessions that it had.

use homing_quic::{IdIssuer, Time};
use homing_route::Owner;

use super::Worker;
use crate::message::MAX_NAMESAKES;
use crate::timing::MAYBE_CONDEMNED;
use crate::{Event, State};

/// Heartbeats ask about at most this many, the latest.
const MAX_FORMERS: usize = 8;

pub(super) struct Lives {
    /// No verdict on the present incarnation counts any silence from before this.
    vouched: Time,
    /// How many it has left since it was last answered. Each makes older IDs slower to recognise.
    left_unanswered: usize,
    /// Each incarnation that it left in doubt, with the first generation of IDs after it.
    formers: Vec<(u32, u32)>,
    /// Incarnations of other workers, whose IDs name this one by another range. The latest is first.
    namesakes: Vec<u32>,
}

impl Lives {
    pub fn new(now: Time) -> Self {
        Self {
            vouched: now,
            left_unanswered: 0,
            formers: Vec::new(),
            namesakes: Vec::new(),
        }
    }

    pub fn must_shield_newcomers(&self, now: Time) -> bool {
        self.is_in_doubt(now) && self.left_unanswered < MAX_FORMERS
    }

    fn is_in_doubt(&self, now: Time) -> bool {
        now - self.vouched >= MAYBE_CONDEMNED
    }
}

impl Worker {
    /// A balancer that is in touch with the fleet `heard` this worker then.
    pub(super) fn take_assurance(&mut self, now: Time, heard: Time) {
        if self.lives.is_in_doubt(now) {
            // A balancer that is away just now may know of a verdict that this one does not.
            self.leave_doubtful_life(now);
        }
        self.lives.vouched = self.lives.vouched.max(heard);
        self.lives.left_unanswered = 0;
    }

    pub(super) fn note_namesakes(&mut self, told: &[u32]) {
        let known = &mut self.lives.namesakes;
        known.retain(|it| !told.contains(it));
        known.splice(..0, told.iter().copied());
        known.truncate(MAX_NAMESAKES);
    }

    /// Whether `owner` is a life of this worker. An ID holds only a part of an address in a wide IPv6
    /// network, so there it waits to be told of any namesake.
    pub(super) fn has_been(&self, owner: Owner) -> bool {
        let range = &self.config.range;
        let is_wide = range.network().is_ipv6() && range.prefix_len() < 96;
        owner.worker == self.listener.issuer().owner().worker
            && !(is_wide && self.state() == State::Starting)
            && !self.lives.namesakes.contains(&owner.incarnation)
    }

    /// Call when the present incarnation is in doubt, before any new session can begin.
    pub(super) fn leave_doubtful_life(&mut self, now: Time) {
        if !self.state().is_serving() {
            return;
        }
        let former = self.listener.issuer().owner().incarnation;
        self.reincarnate(now);
        let lives = &mut self.lives;
        if lives.formers.len() == MAX_FORMERS {
            lives.formers.remove(0);
        }
        (lives.formers).push((former, self.listener.issuer().generation()));
        lives.vouched = now;
        lives.left_unanswered += 1;
        self.beat_all(now);
    }

    /// The incarnations that it left in doubt, and whose IDs some session may still hold.
    pub(super) fn formers(&self) -> Vec<u32> {
        let oldest = self.listener.oldest_generation().unwrap_or(u32::MAX);
        let in_use = self.lives.formers.iter().filter(|(_, next)| oldest < *next);
        in_use.map(|(incarnation, _)| *incarnation).collect()
    }

    /// Ends the sessions of a dead incarnation: its reset tokens are out, so anyone could. False if
    /// the verdict is on none that it knows.
    pub(super) fn obey_verdict(&mut self, now: Time, dead: u32) -> bool {
        if self.state() == State::Stopped {
            return false;
        }
        let formers = &mut self.lives.formers;
        if dead == self.listener.issuer().owner().incarnation {
            formers.clear();
            self.listener.abandon_all(now);
            self.listener.issuer_mut().forget_all();
            self.reincarnate(now);
            self.lives.vouched = now;
        } else if let Some(index) = formers.iter().position(|(former, _)| *former == dead) {
            self.listener.abandon_older(now, formers[index].1);
            formers.drain(..=index);
        } else {
            return false;
        }
        self.node.emit(Event::Condemned);
        true
    }
}
