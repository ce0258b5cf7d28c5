//! How an agent takes requests to revoke, and keeps its list, the others' and the ledger alike.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Agent, Host};
use crate::message::{BackendId, Message, Revocation, Tick, Verdict};

/// Between readings of the ledger, where they are needed.
pub const REREAD: Duration = Duration::from_secs(5);
pub const RETRY: Duration = Duration::from_secs(1);
/// Between looks at the balancers' word.
const REVIEW: Duration = Duration::from_millis(100);

/// The agent's dealings with the ledger.
#[derive(Default)]
pub struct Readings {
    /// When the last began, and whether that was late enough to catch up by.
    last: Option<(Duration, bool)>,
    is_open: bool,
    /// The ledger has been compared with the list since the agent caught up.
    is_compared: bool,
}

impl<H: Host> Agent<H> {
    /// Applies a dispatcher's revocation everywhere, and gives it to be stored. Or else it answers.
    ///
    /// Call this before passing on any mail that NATS delivered after the request.
    pub fn revoke(
        &mut self,
        now: Duration,
        (driver, until_s, sequence): (String, u64, Option<u64>),
        reply: Option<&str>,
    ) -> Option<Revocation> {
        self.review(now);
        let revocation = match sequence {
            Some(stamp) => Revocation {
                driver,
                stamp,
                until_s,
            },
            None if self.is_caught_up() && self.is_current(now) => {
                (self.revocations).draft(driver, until_s, self.clock.read(now))
            }
            // The dispatcher may have given up on this request long ago, and sent another.
            None => {
                self.host.answer(reply, Verdict::Unknown, None);
                return None;
            }
        };
        if let Some(later) = self.revocations.later_than(&revocation) {
            (self.host).answer(reply, Verdict::Superseded, Some(later.stamp));
            return None;
        }
        self.merge(now, std::slice::from_ref(&revocation));
        let message = Message::Revocations(vec![revocation.clone()]);
        self.host.send(None, &message);
        Some(revocation)
    }

    /// Answers a revocation that has been stored, once it is in force on every backend.
    pub fn confirm(&mut self, revocation: Revocation, reply: String) {
        self.calls.confirm(revocation, reply);
    }

    /// Says whether to read the ledger now, and then call [`Agent::load`].
    ///
    /// One backend always reads it, for a store that was restored or imported into. The others do
    /// while NATS may not be bringing them all the news.
    pub fn begin_reading(&mut self, now: Duration) -> bool {
        if self.readings.is_open {
            return false;
        }
        let heard = self.roster.ids().len();
        let counts = self.footing.is_awaited(now, heard);
        let hears_all = self.is_current(now) && self.footing.is_everyone(heard);
        let is_wanted =
            !hears_all || !self.readings.is_compared || self.roster.first_keeper() == self.id;
        let is_due = match self.readings.last {
            None => counts || now >= REREAD,
            Some((began, counted)) if counts && self.footing.is_catching_up() => {
                !counted || now >= began + RETRY
            }
            Some((began, _)) => is_wanted && now >= began + REREAD,
        };
        if is_due {
            (self.readings.last, self.readings.is_open) = (Some((now, counts)), true);
        }
        is_due
    }

    /// Takes all that the ledger holds, if it could be read. Gives what must be added to it.
    pub fn load(&mut self, now: Duration, stored: Option<&[Revocation]>) -> Vec<Revocation> {
        self.review(now);
        self.readings.is_open = false;
        let Some(stored) = stored else {
            return Vec::new();
        };
        self.readings.is_compared = self.is_caught_up();
        self.merge(now, stored);
        if let Some((began, true)) = self.readings.last {
            self.footing.learnt(began);
        }
        let stored = BTreeSet::from_iter(stored);
        let mut lacking = self.revocations.all();
        lacking.retain(|it| !stored.contains(it));
        lacking
    }

    /// Until when it is sure to know every confirmed revocation. It may admit a driver until then.
    pub fn caught_up_until(&self) -> Option<Duration> {
        self.footing.caught_up_until()
    }

    pub(super) fn is_caught_up(&self) -> bool {
        self.caught_up_until().is_some()
    }

    pub(super) fn is_current(&self, now: Duration) -> bool {
        self.footing.is_current(now, self.heartbeat_interval())
    }

    /// Whatever asserts something calls this first, since the process may just have been paused.
    pub(super) fn review(&mut self, now: Duration) {
        if now < self.review_at {
            return;
        }
        let was_catching_up = self.footing.is_catching_up();
        self.footing.review(now, self.host.presence());
        self.review_at = now + REVIEW;
        if self.footing.is_catching_up() && !was_catching_up {
            self.heartbeat_at = now;
        }
    }

    pub(super) fn merge(&mut self, now: Duration, revocations: &[Revocation]) {
        for revocation in revocations {
            if self.revocations.merge(revocation) {
                (self.clock).witness(now, revocation.stamp, self.host.unix_micros());
                self.host.enforce(revocation);
            }
        }
    }

    /// Those in force here that undo any of these.
    pub(super) fn contrary(&self, revocations: &[Revocation]) -> Vec<Revocation> {
        let contrary = |it: &Revocation| {
            let later = self.revocations.later_than(it);
            later.filter(|later| later.until_s != it.until_s)
        };
        revocations.iter().filter_map(contrary).collect()
    }

    pub(super) fn tick(&self, now: Duration) -> Message {
        Message::Tick(Tick {
            sent: now,
            clock_us: self.fleet_micros(now),
            catching_up: self.footing.is_catching_up(),
            count: self
                .counter
                .report(now, self.host.unix_micros(), self.follow()),
        })
    }

    pub(super) fn hear_tick(&mut self, now: Duration, from: BackendId, tick: &Tick) {
        let (wall_us, follow) = (self.host.unix_micros(), self.follow());
        self.clock.witness(now, tick.clock_us, wall_us);
        self.counter.hear(now, wall_us, follow, &tick.count);
        if from == self.id {
            return self.footing.hear_echo(tick.sent);
        }
        if self.roster.contains(from) {
            self.estates.shares(from);
        }
        if tick.catching_up && self.is_caught_up() {
            let vouch = Message::Vouch {
                asked: tick.sent,
                revocations: self.revocations.digest(),
                clock_us: self.clock.read(now),
            };
            self.send(from, vouch);
        }
    }
}
