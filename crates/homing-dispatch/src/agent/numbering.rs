//! Gives a sequence to an update that came without one.
//!
//! The backend that hands it to the phone picks it, so all of a session's come from one counter. An
//! update that has waited long is refused, since its dispatcher may have given up on it and sent a
//! newer one.

use std::time::Duration;

use super::{Agent, Host};
use crate::message::{Message, Push, Verdict};

/// An update may wait this long to be taken from NATS, and again on its way to the phone's backend.
/// Together they stay under the second after which a dispatcher may move on.
const MAX_WAIT: Duration = Duration::from_millis(450);

#[derive(Default)]
pub struct Numbering {
    /// When the agent was last known to run.
    ran: Duration,
    /// When it woke from a hang, until it has read all that waited for it.
    woke: Option<Duration>,
}

impl<H: Host> Agent<H> {
    /// Notes on a dispatcher's update when it came. Or else it answers.
    pub fn admit(&mut self, now: Duration, mut push: Push) -> Option<Push> {
        if push.unnumbered {
            self.notice_hang(now);
            if self.numbering.woke.is_some() || !self.is_current(now) {
                self.answer(&push, Verdict::Unknown);
                return None;
            }
            push.came_us = self.fleet_micros(now);
            push.sequence = self.counter.read(now, self.host.unix_micros());
        }
        Some(push)
    }

    /// Takes an update for a driver who may be here.
    pub fn deliver(&mut self, now: Duration, mut push: Push) {
        if push.direct && self.outranked.contains_key(&push.driver) {
            push.direct = false;
            return self.push(push);
        }
        if push.unnumbered && self.host.session(&push.driver).is_some() {
            if self.fleet_micros(now).saturating_sub(push.came_us) > MAX_WAIT.as_micros() as u64 {
                return self.answer(&push, Verdict::Unknown);
            }
            let (wall_us, follow) = (self.host.unix_micros(), self.follow());
            let (sequence, is_news) = self.counter.draw(now, wall_us, follow);
            if is_news {
                self.host.send(None, &self.tick(now));
            }
            push.sequence = self.floors.lift(&push.driver, push.sender, sequence);
            (push.unnumbered, push.picked) = (false, true);
        } else if !push.unnumbered && self.barred.bars(&push, || self.host.session(&push.driver)) {
            push.answered_on = None;
            return self.delivered(now, push, Verdict::Superseded);
        }
        self.host.deliver(push);
    }

    /// Numbers an update again if the phone refused it for an earlier one's sequence. Otherwise it
    /// gives the update back.
    pub(super) fn renumber(&mut self, now: Duration, mut push: Push) -> Option<Push> {
        let is_higher = |&highest: &u64| push.picked && highest > push.sequence;
        let Some(highest) = push.highest.take().filter(is_higher) else {
            return Some(push);
        };
        // A later update would have followed this one on the newest session, and not be ahead of time.
        let is_newest = push.answered_on == self.host.session(&push.driver)
            && !self.outranked.contains_key(&push.driver);
        let count = self.counter.read(now, self.host.unix_micros());
        if !(is_newest || highest > count)
            || !self.floors.raise(&push.driver, push.sender, highest, count)
            || push.sent
        {
            return Some(push);
        }
        (push.unnumbered, push.picked) = (true, false);
        self.send(self.id, Message::Deliver(push));
        None
    }

    /// Whether NATS has delivered all that waited during a hang. Call [`Agent::recovered`] once
    /// those requests have been passed to [`Agent::admit`].
    pub fn is_recovering(&self) -> bool {
        (self.numbering.woke).is_some_and(|woke| self.footing.has_echo_since(woke))
    }

    pub fn recovered(&mut self) {
        self.numbering.woke = None;
    }

    pub(super) fn notice_hang(&mut self, now: Duration) {
        if now > std::mem::replace(&mut self.numbering.ran, now) + MAX_WAIT {
            (self.numbering.woke, self.heartbeat_at) = (Some(now), now);
        }
    }

    /// For how long another backend's word on its clock holds.
    pub(super) fn follow(&self) -> Duration {
        10 * self.heartbeat_interval()
    }

    pub(super) fn fleet_micros(&self, now: Duration) -> u64 {
        self.clock.read(now).max(self.host.unix_micros())
    }
}
