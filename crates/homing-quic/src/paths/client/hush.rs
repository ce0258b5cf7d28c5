//! A phone that is told a time sends nothing until then.
//!
//! A [notice](crate::notice) counts once, and only for a recent datagram that is still unanswered.
//! An answer to that datagram ends the hush. So whoever replays a notice, or draws one with a copy
//! of the datagram, delays nothing that arrived. See `journal/a-phone-that-is-told-a-time.md`.

use std::collections::VecDeque;
use std::time::Duration;

use super::search::call_off;
use super::{ClientPaths, Leg};
use crate::Time;
use crate::frame::Ack;
use crate::notice::{By, Echo, Notice, Purpose, echo};
use crate::paths::Context;
use crate::paths::challenge::PRECISION;

/// No notice is heeded for longer, so that a vanished backend is still reported in time (P2).
const LONGEST: Duration = Duration::from_secs(10);
/// A notice must be about one of this many datagrams, and come this soon after it.
const REMEMBERED: usize = 16;
const FRESH: Duration = Duration::from_secs(5);
/// A balancer past its capacity refuses most datagrams in silence. So for this long after it has refused
/// one aloud, or after further ports have found nothing, a full fleet gets repeats only this far apart.
const UNHEARD: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(2));

#[derive(Clone, Copy, Debug)]
struct Sent {
    at: Time,
    number: u64,
    port: u32,
    echo: Echo,
    purpose: Purpose,
}

#[derive(Clone, Copy, Debug)]
struct Refusal {
    until: Time,
    /// The newest datagram that was refused, and the newest that the owner refused itself.
    newest: Sent,
    vouched: Option<u64>,
    /// A further port that reached the fleet, if the session's own did not.
    found_by: Option<u32>,
    /// A move ranks higher than a message, so only a move's refusal holds one up.
    is_of_move: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Hush {
    /// Oldest first.
    unanswered: VecDeque<Sent>,
    refusal: Option<Refusal>,
    unheard_until: Time,
    /// Until when bulk data waits, and the packet whose refusal said so.
    pause: (Time, u64),
}

impl Hush {
    pub fn until(&self) -> Option<Time> {
        self.refusal.map(|it| it.until)
    }

    /// Until when no bulk data leaves.
    pub fn paused_until(&self) -> Time {
        self.pause.0
    }

    pub(super) fn on_unheard(&mut self, now: Time) {
        self.unheard_until = now + UNHEARD.0;
    }

    /// The least wait between repeats, if the fleet is full.
    pub fn least_wait(&self, now: Time) -> Duration {
        UNHEARD.1 * (now < self.unheard_until).into()
    }

    /// A follow-up that leaves during a hush is left out, so that its notice does not prolong it.
    pub fn on_sent(&mut self, at: Time, number: u64, port: u32, datagram: &[u8], purpose: Purpose) {
        if self.refusal.is_some() {
            return;
        }
        if self.unanswered.len() == REMEMBERED {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back(Sent {
            at,
            number,
            port,
            echo: echo(datagram),
            purpose,
        });
    }

    /// The datagram that has just left holds a challenge.
    pub(super) fn on_challenge_sent(&mut self) {
        if let Some(sent) = self
            .unanswered
            .back_mut()
            .filter(|it| it.purpose != Purpose::Bulk)
        {
            sent.purpose = Purpose::Question;
        }
    }

    pub fn on_acknowledged(&mut self, now: Time, largest: Option<u64>, ack: &Ack<'_>) {
        if now < self.pause.0 && ack.ranges().any(|it| it.contains(&self.pause.1)) {
            self.pause.0 = now;
        }
        self.forget(now, |sent| Some(sent.number) <= largest);
    }

    /// A challenge that was `asked` then has been answered.
    pub(super) fn on_response(&mut self, now: Time, asked: Time) {
        self.forget(now, |sent| sent.at < asked + PRECISION);
    }

    /// During a hush, when the last question left that may have found the backend dead (P2).
    pub fn open_question(&self) -> Option<Time> {
        let refusal = self.refusal?;
        let questions = self
            .unanswered
            .iter()
            .filter(|it| it.purpose == Purpose::Question);
        let newest = (questions.chain([&refusal.newest])).max_by_key(|it| it.number)?;
        (Some(newest.number) > refusal.vouched).then_some(newest.at)
    }

    fn forget(&mut self, now: Time, is_answered: impl Fn(&Sent) -> bool) {
        while self.unanswered.pop_front_if(|it| is_answered(it)).is_some() {}
        if let Some(refusal) = self.refusal.as_mut().filter(|it| is_answered(&it.newest)) {
            refusal.until = refusal.until.min(now);
        }
    }

    fn take(&mut self, now: Time, port: u32, notice: Notice) -> Option<Sent> {
        let is_it = |it: &Sent| (it.port, it.echo) == (port, notice.echo) && now < it.at + FRESH;
        let place = self.unanswered.iter().position(is_it)?;
        self.unanswered.remove(place)
    }
}

impl ClientPaths {
    /// Gives what the datagram was for that a notice to this port is about, if one awaits an answer.
    pub fn on_notice(
        &mut self,
        port: u32,
        notice: Notice,
        context: &mut Context<'_>,
    ) -> Option<Purpose> {
        let now = context.now;
        let sent = self.hush.take(now, port, notice)?;
        if sent.purpose == Purpose::Bulk {
            self.hush.pause = self
                .hush
                .pause
                .max((now + notice.wait.min(LONGEST), sent.number));
            self.restart_searches();
            return Some(sent.purpose);
        }
        if notice.by == By::Balancer {
            self.hush.on_unheard(now);
        }
        let is_it = |leg: &Leg| leg.local == port;
        let is_own = self.active.iter().chain(&self.next).any(is_it);
        let before = self.hush.refusal;
        // Another port's balancer says nothing of a port that is not in trouble.
        let is_searching = before.is_some() || self.is_overdue(now) || self.next.is_some();
        if sent.purpose == Purpose::Other || !(is_own || is_searching) {
            return Some(sent.purpose);
        }
        let vouched = (notice.by == By::Owner).then_some(sent.number);
        let mut refusal = Refusal {
            until: now + notice.wait.min(LONGEST),
            newest: sent,
            vouched,
            found_by: (!is_own).then_some(port),
            is_of_move: self.is_moving(),
        };
        if let Some(before) = before {
            refusal.until = refusal.until.max(before.until);
            refusal.newest = std::cmp::max_by_key(sent, before.newest, |it| it.number);
            refusal.vouched = vouched.max(before.vouched);
            refusal.found_by = refusal.found_by.and(before.found_by);
        }
        self.hush.refusal = Some(refusal);
        for leg in [&mut self.active, &mut self.next].into_iter().flatten() {
            leg.end_search();
        }
        for path in self.choice.for_dials() {
            call_off(&mut self.trials, path);
        }
        if notice.by == By::Owner {
            self.on_answer(context);
        }
        Some(sent.purpose)
    }

    /// Ends a hush whose time has come, or that a move outranks. Returns whether it did.
    pub fn end_hush(&mut self, now: Time) -> bool {
        let is_over = |it: &Refusal| it.until <= now || (!it.is_of_move && self.is_moving());
        let Some(refusal) = self.hush.refusal.filter(is_over) else {
            return false;
        };
        self.hush.refusal = None;
        self.restart_searches();
        let own = [&mut self.active, &mut self.next].into_iter().flatten();
        for leg in own.filter(|leg| leg.open_challenge.is_some()) {
            leg.challenge_by(now);
        }
        let has_reached = |trial: &&mut Leg| Some(trial.local) == refusal.found_by;
        if let Some(trial) = self.trials.iter_mut().find(has_reached) {
            trial.restart(now, now);
        }
        true
    }

    fn is_moving(&self) -> bool {
        (self.active.iter().chain(&self.next)).any(|leg| leg.rtt.is_none())
    }
}
