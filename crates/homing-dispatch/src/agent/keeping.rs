//! Updates that are to be kept if no phone reads them at once.
//!
//! Such an update takes the usual way first. If that fails it is committed, and then a roll call
//! tells every backend, since the driver may have arrived anywhere meanwhile. Only then is it `kept`.
//! So a backend that holds a lease knows when a mailbox has news, and lets no later update pass that.
//! See `journal/kept-updates.md`.

use std::time::Duration;

use homing_ledger::{Keep, Kept, KeptId, KeptPage};

use super::mailboxes::Mailboxes;
use super::{Agent, Host};
use crate::lease::Query;
use crate::message::{BackendId, Push, Verdict};

const MAX_COMMITTING_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Keeping {
    pub mailboxes: Mailboxes,
    committing_bytes: usize,
    /// Its lease may have lapsed while roll calls could not reach it. The next renewal shows.
    pub may_have_missed_news: bool,
}

impl<H: Host> Agent<H> {
    /// Takes a phone's answer to a [`Host::send_kept`].
    pub fn kept_answered(&mut self, now: Duration, driver: &str, id: KeptId) {
        self.keeping.mailboxes.answered(now, driver, id);
    }

    /// Ties the update to the driver's session here, and says whether it would pass kept ones there.
    pub(super) fn would_overtake(&mut self, now: Duration, push: &mut Push) -> bool {
        self.review_news(now);
        push.session = self.host.session(&push.driver);
        let keeping = &mut self.keeping;
        keeping.mailboxes.follow(now, &push.driver, push.session);
        push.session.is_some()
            && (keeping.may_have_missed_news || !keeping.mailboxes.is_sent(&push.driver))
    }

    pub(super) fn keep(&mut self, keep: Keep, push: Push) {
        if self.keeping.committing_bytes > MAX_COMMITTING_BYTES {
            return self.tell(&push, Verdict::BackedUp);
        }
        self.keeping.committing_bytes += push.weight();
        self.host.query(Query::Keep(keep, push));
    }

    pub(super) fn kept(&mut self, now: Duration, kept: Option<Kept>, push: Push) {
        self.keeping.committing_bytes -= push.weight();
        match kept {
            Some(Kept::Yes) => {
                self.lease.renew_soon();
                let refused = self.calls.spread_news(now, push);
                refused.inspect(|it| self.tell(it, Verdict::Unknown));
            }
            Some(Kept::Superseded) => self.tell(&push, Verdict::Superseded),
            Some(Kept::Full) => self.tell(&push, Verdict::BackedUp),
            None => self.tell(&push, Verdict::Unknown),
        }
    }

    pub(super) fn collected(&mut self, now: Duration, pages: Option<Vec<KeptPage>>) {
        (self.keeping.mailboxes).collected(now, pages, |driver, session, id, body| {
            self.host.send_kept(driver, session, id, body)
        });
    }

    /// Without the ledger, a backend trusts its mailboxes only while it hears just those that it knew.
    pub(super) fn review_news(&mut self, now: Duration) {
        if self.lease.recent_roll(now).is_none() && !self.keeping.may_have_missed_news {
            let mut members = self.lease.last_roll().members.keys();
            let is_undisturbed = self.pauses.is_clear(now)
                && members.len() == self.roster.count()
                && members.all(|&it| self.roster.contains(BackendId(it)));
            self.keeping.may_have_missed_news = !is_undisturbed;
        }
    }

    /// Makes up for any arrival or departure that [`Agent::moved`] was not told of.
    pub(super) fn review_mailboxes(&mut self, now: Duration) {
        let present = self.host.sessions().into_iter().map(|it| it.0);
        for driver in present.chain(self.keeping.mailboxes.drivers()) {
            let session = self.host.session(&driver);
            self.keeping.mailboxes.follow(now, &driver, session);
        }
    }
}
