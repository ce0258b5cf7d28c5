//! Updates that are to be kept if no phone reads them at once.
//!
//! Such an update takes the usual way first. If that fails it is committed, and then a roll call
//! tells every backend, since the driver may have arrived anywhere meanwhile. Only then is it `kept`.
//! So a backend that holds a lease knows when a mailbox has news, and lets no later update pass that.
//! One that has no NATS says so in its lease. It is not waited for, and trusts no mailbox meanwhile.
//!
//! An update whose mailbox may have news waits until that has been read. To commit it instead would give the
//! mailbox news again, so that a fleet whose ledger had once fallen behind would commit every update for ever.
//!
//! The ledger knows each key's highest sequence. It is asked before an update that has a key goes to
//! a phone, and told before the update is called `read`. If it does not answer, the phone judges by
//! the key. An update with no key never waits for that.

use std::time::Duration;

use homing_courier::UpdateOutcome;
use homing_ledger::{IsReplaced, Kept, KeptPage};

use super::mailboxes::{Mailboxes, Way};
use super::{Agent, Host};
use crate::budget::{Budget, Errand, Turn};
use crate::lease::{LAPSE, Query};
use crate::message::{BackendId, KeptTry, Push, Verdict};

pub struct Keeping {
    pub mailboxes: Mailboxes,
    pub budget: Budget,
    /// Its lease may have lapsed while roll calls could not reach it. The next renewal shows.
    pub may_have_missed_news: bool,
}

impl Keeping {
    pub fn new(parts: usize) -> Self {
        Self {
            mailboxes: Mailboxes::new(parts),
            budget: Budget::new(parts),
            may_have_missed_news: false,
        }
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
        if push.journey.is_checked
            || push.keyed_id().is_none()
            || self.lease.recent_roll(now).is_none()
        {
            return Some(push);
        }
        push.journey.is_checked = true;
        self.ask_ledger(now, Errand::Check, push);
        None
    }

    pub(super) fn checked(&mut self, now: Duration, is_replaced: Option<bool>, mut push: Push) {
        self.free_place(now, &mut push, is_replaced.is_some());
        match is_replaced {
            Some(true) => self.tell(&push, Verdict::Superseded),
            Some(false) | None => self.hand_over(now, push),
        }
    }

    /// Takes an update that a phone has read at once.
    pub(super) fn retire(&mut self, now: Duration, mut push: Push) {
        push.body = Default::default();
        self.keeping.budget.note_read(&push);
        match push.keyed_id().is_some() && self.lease.recent_roll(now).is_some() {
            true => self.ask_ledger(now, Errand::Retire, push),
            false => self.retire_later(now, &push),
        }
    }

    pub(super) fn retired(&mut self, now: Duration, retired: Option<()>, mut push: Push) {
        self.free_place(now, &mut push, retired.is_some());
        match retired {
            Some(()) => self.tell(&push, Verdict::Read),
            None => self.retire_later(now, &push),
        }
    }

    fn retire_later(&mut self, now: Duration, push: &Push) {
        if let Some(id) = push.keyed_id() {
            self.keeping.mailboxes.retire(now, &push.driver, id);
        }
        self.tell(push, Verdict::Read);
    }

    /// Sends an update that is to be kept on the driver's session here, once it would pass no kept one there.
    pub(super) fn follow_mailbox(&mut self, now: Duration, push: Push) {
        self.review_news(now);
        let (keeping, session) = (&mut self.keeping, self.host.session(&push.driver));
        keeping.mailboxes.follow(now, &push.driver, session);
        let is_trusted = !keeping.may_have_missed_news && !self.lease.is_noted_deaf();
        if let Some((way, push)) = keeping.mailboxes.admit(now, push, is_trusted) {
            self.go(now, way, push);
        }
    }

    fn go(&mut self, now: Duration, way: Way, mut push: Push) {
        match way {
            Way::Open(session) => {
                push.session = Some(session);
                self.host.deliver(push);
            }
            Way::NoSession => self.delivered(now, push, Verdict::Offline),
            Way::Blocked => self.delivered(now, push, Verdict::BackedUp),
            Way::Crowded => self.tell(&push, Verdict::BackedUp),
            // The driver may have a session on a backend that has the ledger.
            Way::Unread if push.direct || !push.others.is_empty() => {
                self.delivered(now, push, Verdict::BackedUp)
            }
            Way::Unread => self.tell(&push, Verdict::Unknown),
        }
    }

    pub(super) fn kept(&mut self, now: Duration, kept: Option<Kept>, mut push: Push) {
        self.free_place(now, &mut push, kept.is_some());
        match kept {
            Some(Kept::Yes) => {
                let refused = self.calls.spread_news(now, push);
                refused.inspect(|it| self.tell(it, Verdict::Unknown));
            }
            Some(Kept::Superseded) => self.tell(&push, Verdict::Superseded),
            Some(Kept::Full) => self.tell(&push, Verdict::BackedUp),
            None => self.tell(&push, Verdict::Unknown),
        }
    }

    pub(super) fn collected(&mut self, now: Duration, part: usize, pages: Option<Vec<KeptPage>>) {
        for (way, push) in (self.keeping.mailboxes).collected(now, part, pages, &mut self.host) {
            self.go(now, way, push);
        }
    }

    pub(super) fn ask_ledger(&mut self, now: Duration, errand: Errand, push: Push) {
        match self.keeping.budget.ask(now, errand, push) {
            None => self.fill_places(now),
            Some(push) if errand == Errand::Retire => self.retire_later(now, &push),
            Some(push) => self.tell(&push, Verdict::BackedUp),
        }
    }

    fn free_place(&mut self, now: Duration, push: &mut Push, has_answer: bool) {
        self.keeping.budget.answered(now, push, has_answer);
        self.fill_places(now);
    }

    fn fill_places(&mut self, now: Duration) {
        let turns = Vec::from_iter(std::iter::from_fn(|| self.keeping.budget.next(now)));
        turns.into_iter().for_each(|it| self.take_turn(now, it));
    }

    fn take_turn(&mut self, now: Duration, (turn, errand, push): (Turn, Errand, Push)) {
        const NEEDS: &str = "only such an update has this errand";
        let query = match (turn, errand) {
            (Turn::Come, Errand::Check) => {
                let (driver, id) = (push.driver.clone(), push.keyed_id().expect(NEEDS));
                Query::Check(IsReplaced { driver, id }, push)
            }
            (Turn::Come, Errand::Keep) => Query::Keep(push.to_keep().expect(NEEDS), push),
            (Turn::Come, Errand::Retire) => Query::Retire(push.to_retire().expect(NEEDS), push),
            (Turn::Hopeless, Errand::Check) => return self.hand_over(now, push),
            (Turn::Missed, Errand::Check) => return self.tell(&push, Verdict::BackedUp),
            (_, Errand::Keep) => return self.tell(&push, Verdict::Unknown),
            (_, Errand::Retire) => return self.retire_later(now, &push),
        };
        self.host.query(query);
    }

    /// Ends the waits that have lasted to their deadlines.
    pub(super) fn expire_waits(&mut self, now: Duration) {
        for turn in self.keeping.budget.expire(now) {
            self.take_turn(now, turn);
        }
        for push in self.keeping.mailboxes.expire(now) {
            self.go(now, Way::Unread, push);
        }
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
