//! Whether a backend knows who is revoked, and so may serve.
//!
//! It does for a term after each *word*: the ledger's whole list, read there or matched with that of
//! a backend that has just read it. Without word it goes on only while its balancers keep saying that
//! no backend reads the ledger, and that none has since it last served, since nobody can then have
//! committed a revocation. `journal/knowing-who-is-revoked.md` gives the reasons.

use std::time::Duration;

use super::{QUIET, RENEW_EVERY, RENEWAL_LIMIT, TERM};

/// One renewal may be slow, but an outage must show well within the others' term.
const IN_TOUCH: Duration = RENEWAL_LIMIT.saturating_add(QUIET);
/// When an outage ends, a backend has time to give up one renewal and make the next.
const RETURN: Duration = RENEWAL_LIMIT.saturating_add(RENEW_EVERY);
/// Covers what the age of a read is shifted by on its way through the balancers.
const SLACK: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Word {
    /// When the latest renewal began that has ended, and the latest that brought the whole list.
    pub tried_at: Option<Duration>,
    read_at: Option<Duration>,
    /// The latest of those that came promptly after the one before. Only such reads make a lease lapse,
    /// so without them no revocation is confirmed behind a backend's back.
    pub prompt_read_at: Option<Duration>,
    word_at: Option<Duration>,
    /// Up to then it has missed nothing.
    sure_at: Option<Duration>,
    /// When the balancers last said that no backend reads the ledger, while it was sure.
    outage_at: Option<Duration>,
    /// They say so now, sure or not.
    is_outage: bool,
}

impl Word {
    pub fn read(&mut self, at: Duration, is_prompt: bool) {
        self.read_at = Some(at);
        self.prompt_read_at = self.prompt_read_at.max(is_prompt.then_some(at));
        self.matched(at, true);
    }

    /// A backend that serves has had the same list since `at`. While others read the ledger, one that
    /// does not may itself be behind.
    pub fn matched(&mut self, at: Duration, is_in_touch: bool) {
        self.sure_at = self
            .sure_at
            .max((is_in_touch || self.is_outage).then_some(at));
        self.word_at = self.word_at.max(is_in_touch.then_some(at));
    }

    pub fn hear_balancers(&mut self, now: Duration, unread_for: Option<Duration>) {
        let outage = unread_for.filter(|&it| it >= IN_TOUCH);
        self.is_outage = outage.is_some();
        if outage.is_some_and(|it| now.saturating_sub(it) < after(self.sure_at, TERM)) {
            (self.sure_at, self.outage_at) = (Some(now), Some(now));
        }
    }

    /// A backend that wakes from a pause first tries the ledger, whatever the balancers say.
    pub fn serves_until(&self) -> Duration {
        let in_outage = after(self.outage_at, RETURN).min(after(self.tried_at, TERM));
        after(self.word_at, TERM).max(in_outage)
    }

    pub fn in_touch_until(&self) -> Duration {
        after(self.read_at, IN_TOUCH)
    }
}

impl super::Lease {
    /// Whether the balancers know of a read that makes a backend hold, whatever the ledger does next,
    /// if its last word came `at` this time. An outage since then has kept it sure.
    pub fn has_outlasted_word(&self, at: Duration) -> bool {
        let sure_at = self.word.outage_at.max(Some(at));
        self.word.prompt_read_at >= Some(after(sure_at, TERM + SLACK))
    }

    /// Whether its latest read is one that makes a cut-off backend hold.
    pub fn reads_promptly(&self) -> bool {
        self.word.prompt_read_at == self.word.read_at
    }
}

fn after(time: Option<Duration>, span: Duration) -> Duration {
    time.map_or(Duration::ZERO, |it| it + span)
}
