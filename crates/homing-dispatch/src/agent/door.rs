//! Which updates a backend takes at its door.
//!
//! A door can be reached when the ledger and NATS cannot, and a backend that has lost both would go on
//! sending updates to drivers who have been revoked since. So it needs recent word from either.

use std::time::Duration;

use super::pauses::PAUSE;
use super::{Agent, Host};
use crate::lease::couriers;
use crate::message::{Answer, BackendId, Push, Verdict};

/// A door refuses updates after so long without word of revocations.
pub const WORD_LASTS: Duration = Duration::from_secs(8);

const NO_WORD: &str = "this backend has lost the ledger and NATS, and cannot know who is revoked";
const NO_NATS: &str = "the driver is not at this backend, which has lost NATS";
const NO_ROOM: &str = "the driver is not at this backend, which is passing on all that it can";

impl<H: Host> Agent<H> {
    /// Takes an update from a dispatcher at the door. `may_pass_on` says whether NATS has room for it.
    pub fn knock(&mut self, now: Duration, mut push: Push, may_pass_on: bool) {
        let refusal = if !self.has_word(now) {
            NO_WORD
        } else if self.host.session(&push.driver).is_some() {
            push.direct = true;
            return self.deliver(now, push);
        } else if !self.host.is_connected() {
            NO_NATS
        } else if !may_pass_on {
            NO_ROOM
        } else {
            return self.push(now, push);
        };
        let answer = Answer {
            error: Some(refusal.into()),
            ..Answer::numbered(Verdict::BackedUp, push.sequence)
        };
        self.host.answer(push.reply.as_deref(), answer);
    }

    pub(super) fn has_word(&self, now: Duration) -> bool {
        (self.lease.term()).is_some_and(|it| now < it.read_at.max(self.nats_word_at) + WORD_LASTS)
    }

    /// A heartbeat that may have waited through a pause is no word, and any may have met a short one.
    pub(super) fn hear_word(&mut self, now: Duration, from: BackendId) {
        self.notice_pause(now);
        if self.pauses.is_clear(now) {
            self.roster.set_heard_at(from, now.saturating_sub(PAUSE));
        }
    }

    /// NATS counts while it joins this backend to half of the roll, whose heartbeats tell of revocations.
    pub(super) fn review_word(&mut self, now: Duration) {
        let Some(echo_at) = self.echo_at else {
            return;
        };
        if self
            .lease
            .term()
            .is_some_and(|it| now < it.read_at + WORD_LASTS / 4)
        {
            return;
        }
        let heard_at = |id| match id == self.id {
            true => echo_at,
            false => self.roster.heard_at(id),
        };
        let mut times = Vec::from_iter(couriers(self.lease.last_roll()).map(heard_at));
        times.sort_unstable();
        if let Some(&half_heard_at) = times.get(times.len() / 2) {
            self.nats_word_at = self.nats_word_at.max(half_heard_at);
        }
    }
}
