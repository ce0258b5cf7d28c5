//! Updates that are to be kept if no phone reads them at once.
//!
//! Such an update takes the usual way first. If that fails it is committed, and then a roll call
//! tells every backend, since the driver may have arrived anywhere meanwhile. Only then is it `kept`.
//! So a backend that holds a lease knows when a mailbox has news, and lets no later update pass that.
//! One that has no NATS says so in its lease. It is not waited for, and trusts no mailbox meanwhile.
//!
//! The ledger knows each key's highest sequence. It is asked before an update that has a key goes to
//! a phone, and told before the update is called `read`. If it does not answer, the phone judges by
//! the key. An update with no key never waits for that.

use std::time::Duration;

use homing_courier::UpdateOutcome;
use homing_ledger::{IsReplaced, Keep, Kept, KeptPage, Part};

use super::mailboxes::Mailboxes;
use super::{Agent, Host};
use crate::lease::{LAPSE, Query};
use crate::message::{BackendId, KeptTry, Push, Verdict};

/// The most that may wait for one part of the ledger.
const MAX_WAITING_BYTES: usize = 32 << 20;

pub struct Keeping {
    pub mailboxes: Mailboxes,
    /// The requests that wait for each part.
    waiting_bytes: Vec<usize>,
    /// Its lease may have lapsed while roll calls could not reach it. The next renewal shows.
    pub may_have_missed_news: bool,
}

impl Keeping {
    pub fn new(parts: usize) -> Self {
        Self {
            mailboxes: Mailboxes::new(parts),
            waiting_bytes: vec![0; parts],
            may_have_missed_news: false,
        }
    }

    fn waiting_bytes(&mut self, push: &Push) -> &mut usize {
        let part = Part::of_driver(&push.driver, self.waiting_bytes.len());
        &mut self.waiting_bytes[part.index]
    }

    /// Says whether the request has room to wait for the ledger.
    fn reserve(&mut self, push: &Push) -> bool {
        let bytes = self.waiting_bytes(push);
        let has_room = *bytes <= MAX_WAITING_BYTES;
        *bytes += push.weight() * usize::from(has_room);
        has_room
    }

    fn release(&mut self, push: &Push) {
        *self.waiting_bytes(push) -= push.weight();
    }
}

impl<H: Host> Agent<H> {
    /// Takes a phone's answer to a [`Host::send_kept`].
    pub fn kept_answered(
        &mut self,
        now: Duration,
        driver: &str,
        attempt: KeptTry,
        outcome: UpdateOutcome,
    ) {
        // A phone that repeats kept updates is in doubt only if it read the replacement long ago.
        let is_replaced = attempt.id.has_key
            && self.host.session(driver) == Some(attempt.session)
            && self.host.repeats_kept(driver);
        match outcome {
            UpdateOutcome::Unknown if !is_replaced => {
                self.keeping.mailboxes.doubted(now, driver, attempt)
            }
            _ => self.keeping.mailboxes.retire(now, driver, attempt.id),
        }
    }

    /// Asks the ledger whether the update is replaced. It gives the update back if that need not wait.
    pub(super) fn check(&mut self, now: Duration, mut push: Push) -> Option<Push> {
        let must_ask = !push.journey.is_checked && self.lease.recent_roll(now).is_some();
        let Some(id) = push.keyed_id().filter(|_| must_ask) else {
            return Some(push);
        };
        if self.keeping.reserve(&push) {
            push.journey.is_checked = true;
            let driver = push.driver.clone();
            (self.host).query(Query::Check(IsReplaced { driver, id }, push));
        } else {
            self.tell(&push, Verdict::BackedUp);
        }
        None
    }

    pub(super) fn checked(&mut self, now: Duration, is_replaced: Option<bool>, push: Push) {
        self.keeping.release(&push);
        match is_replaced {
            Some(true) => self.tell(&push, Verdict::Superseded),
            Some(false) | None => self.hand_over(now, push),
        }
    }

    /// Takes an update that a phone has read at once.
    pub(super) fn retire(&mut self, now: Duration, mut push: Push) {
        if let Some(retire) = push.to_retire() {
            push.body = Default::default();
            if self.lease.recent_roll(now).is_some() && self.keeping.reserve(&push) {
                return self.host.query(Query::Retire(retire, push));
            }
            self.keeping.mailboxes.retire(now, &push.driver, retire.id);
        }
        self.tell(&push, Verdict::Read);
    }

    pub(super) fn retired(&mut self, now: Duration, retired: Option<()>, push: Push) {
        self.keeping.release(&push);
        if let (None, Some(id)) = (retired, push.keyed_id()) {
            self.keeping.mailboxes.retire(now, &push.driver, id);
        }
        self.tell(&push, Verdict::Read);
    }

    /// Ties the update to the driver's session here, and says whether it would pass kept ones there.
    pub(super) fn would_overtake(&mut self, now: Duration, push: &mut Push) -> bool {
        self.review_news(now);
        push.session = self.host.session(&push.driver);
        let keeping = &mut self.keeping;
        keeping.mailboxes.follow(now, &push.driver, push.session);
        push.session.is_some()
            && (keeping.may_have_missed_news
                || self.lease.is_noted_deaf()
                || !keeping.mailboxes.is_sent(&push.driver))
    }

    pub(super) fn keep(&mut self, keep: Keep, push: Push) {
        if !self.keeping.reserve(&push) {
            return self.tell(&push, Verdict::BackedUp);
        }
        self.host.query(Query::Keep(keep, push));
    }

    pub(super) fn kept(&mut self, now: Duration, kept: Option<Kept>, push: Push) {
        self.keeping.release(&push);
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

    pub(super) fn collected(&mut self, now: Duration, part: usize, pages: Option<Vec<KeptPage>>) {
        (self.keeping.mailboxes).collected(now, part, pages, &mut self.host);
    }

    /// Without the ledger, a backend trusts its mailboxes only while it hears just those that it knew.
    /// After a term, any of them that has the ledger may have left it out of its calls.
    pub(super) fn review_news(&mut self, now: Duration) {
        if self.lease.recent_roll(now).is_none() && !self.keeping.may_have_missed_news {
            let mut members = self.lease.last_roll().members.keys();
            let is_undisturbed = self.pauses.is_clear(now)
                && (self.lease.roll_since(now.saturating_sub(LAPSE)).is_some()
                    || !self.roster.hears_of_ledger())
                && members.len() == self.roster.count()
                && members.all(|&it| self.roster.contains(BackendId(it)));
            self.keeping.may_have_missed_news = !is_undisturbed;
        }
    }

    pub(super) fn read_all_mailboxes(&mut self, now: Duration) {
        for driver in self.keeping.mailboxes.drivers() {
            self.keeping.mailboxes.hear_news(now, &driver);
        }
    }

    /// Makes up for any arrival or departure that [`Agent::moved`] was not told of, and for unheard calls.
    pub(super) fn review_mailboxes(&mut self, now: Duration) {
        if self.lease.is_noted_deaf() {
            self.read_all_mailboxes(now);
        }
        let present = self.host.sessions().into_iter().map(|it| it.0);
        for driver in present.chain(self.keeping.mailboxes.drivers()) {
            let session = self.host.session(&driver);
            self.keeping.mailboxes.follow(now, &driver, session);
        }
    }
}
