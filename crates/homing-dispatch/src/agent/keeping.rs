//! Updates that are to be kept if no phone reads them at once.
//!
//! Such an update takes the usual way first. If that fails it is committed, and then a roll call
//! tells every backend, since the driver may have arrived anywhere meanwhile. Only then is it `kept`.
//! So a backend that holds a lease knows when a mailbox has news, and lets no later update pass that.
//! One that has no NATS says so in its lease. It is not waited for, and trusts no mailbox meanwhile.
//!
//! The ledger knows each key's highest sequence, and each update's keys. It is asked before an update
//! that has a key, or may have had one, goes to a phone, and told before the update is called `read`.
//! If it does not answer, the phone judges by the key. See `journal/one-identity-for-each-update.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_courier::UpdateOutcome;
use homing_ledger::{IsReplaced, Keep, Kept, KeptPage, Part, Replacement};

use super::keys::Keys;
use super::mailboxes::Mailboxes;
use super::{Agent, Host};
use crate::lease::{Query, TERM};
use crate::message::{BackendId, KeptTry, Purpose, Push, Verdict};

/// The most that may wait for one part of the ledger.
const MAX_WAITING_BYTES: usize = 32 << 20;

pub struct Keeping {
    pub mailboxes: Mailboxes,
    pub keys: Keys,
    /// Plain updates of drivers who have just arrived, in their order.
    untraced: Vec<Push>,
    /// When those were last looked at. A wait runs out by this clock, so that no later update passes them.
    traced_at: Duration,
    /// Each driver's plain updates by their turns, from the first that the ledger is being asked about.
    turns: BTreeMap<String, BTreeMap<u64, Option<Push>>>,
    /// The requests that wait for each part.
    waiting_bytes: Vec<usize>,
    /// Its lease may have lapsed while roll calls could not reach it. The next renewal shows.
    pub may_have_missed_news: bool,
}

impl Keeping {
    pub fn new(parts: usize) -> Self {
        Self {
            mailboxes: Mailboxes::new(parts),
            keys: Keys::default(),
            untraced: Vec::new(),
            traced_at: Duration::ZERO,
            turns: BTreeMap::new(),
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

    /// A plain update may be a replaced route's retry. It gives the update back unless that cannot yet be told.
    pub(super) fn trace(&mut self, now: Duration, push: Push) -> Option<Push> {
        if push.purpose == Purpose::Update && push.is_ordered() {
            let keeping = &mut self.keeping;
            (keeping.mailboxes).follow(now, &push.driver, self.host.session(&push.driver));
            if keeping
                .mailboxes
                .awaits_spans(keeping.traced_at, &push.driver)
                && self.lease.recent_roll(now).is_some()
                && keeping.reserve(&push)
            {
                keeping.untraced.push(push);
                return None;
            }
        }
        Some(push)
    }

    pub(super) fn deliver_traced(&mut self, now: Duration) {
        self.keeping.traced_at = now;
        let Keeping {
            untraced,
            mailboxes,
            ..
        } = &mut self.keeping;
        let due = untraced.extract_if(.., |it| !mailboxes.awaits_spans(now, &it.driver));
        for push in Vec::from_iter(due) {
            self.keeping.release(&push);
            self.deliver(now, push);
        }
    }

    /// Asks the ledger whether the update is replaced. It gives the update back if that need not wait.
    pub(super) fn check(&mut self, now: Duration, mut push: Push) -> Option<Push> {
        let (keeping, slot) = (&mut self.keeping, push.keyed_id().map(|it| it.slot));
        if slot.is_some() {
            (keeping.mailboxes).follow(now, &push.driver, self.host.session(&push.driver));
            keeping.mailboxes.cover(&push);
        } else if push.purpose == Purpose::Presence || !push.is_ordered() {
            return Some(push);
        }
        let highest = keeping.mailboxes.span(&push).map(|it| it.highest);
        let must_ask = !push.journey.is_checked && (slot.is_some() || push.sequence <= highest);
        let is_plain = push.purpose == Purpose::Update;
        if !(must_ask || is_plain && keeping.turns.contains_key(&push.driver)) {
            return Some(push);
        }
        if !keeping.reserve(&push) {
            self.tell(&push, Verdict::BackedUp);
            return None;
        }
        if is_plain {
            let turns = keeping.turns.entry(push.driver.clone()).or_default();
            push.turn = turns.last_key_value().map_or(0, |it| it.0 + 1);
            turns.insert(push.turn, (!must_ask).then(|| push.clone()));
        }
        if must_ask && self.lease.recent_roll(now).is_some() {
            let (driver, trace) = (push.driver.clone(), push.trace()?);
            push.journey.is_checked = slot.is_some();
            (self.host).query(Query::Check(
                IsReplaced {
                    driver,
                    trace,
                    slot,
                },
                push,
            ));
        } else if must_ask {
            self.checked(now, None, push);
        }
        None
    }

    pub(super) fn checked(&mut self, now: Duration, found: Option<Replacement>, mut push: Push) {
        push.journey.former_slot = push.journey.former_slot.or(found.and_then(|it| it.slot));
        let former = push.journey.former_slot;
        let phone_can_judge =
            (push.keyed_id()).is_some_and(|id| former.is_none_or(|it| it == id.slot));
        let is_in_doubt = !phone_can_judge && self.keeping.mailboxes.may_be_replaced(&push);
        let goes = found.map_or(!is_in_doubt, |it| !it.is_replaced);
        if push.purpose != Purpose::Update {
            self.keeping.release(&push);
            // The ledger is then asked to keep it. It refuses one that is replaced, but records its key.
            return match goes {
                true => self.hand_over(now, push),
                false => self.answer(&push, Verdict::Unknown),
            };
        }
        let driver = push.driver.clone();
        let mut turns = self.keeping.turns.remove(&driver).unwrap_or_default();
        if goes {
            turns.insert(push.turn, Some(push));
        } else {
            turns.remove(&push.turn);
            self.keeping.release(&push);
            self.tell(
                &push,
                found.map_or(Verdict::Unknown, |_| Verdict::Superseded),
            );
        }
        while let Some(next) = turns.first_entry().and_then(|mut it| it.get_mut().take()) {
            turns.pop_first();
            self.keeping.release(&next);
            self.hand_over(now, next);
        }
        (self.keeping.turns).extend((!turns.is_empty()).then_some((driver, turns)));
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
        self.deliver_traced(now);
    }

    /// Without the ledger, a backend trusts its mailboxes only while it hears just those that it knew.
    /// After a term, any of them that has the ledger may have left it out of its calls.
    pub(super) fn review_news(&mut self, now: Duration) {
        if self.lease.recent_roll(now).is_none() && !self.keeping.may_have_missed_news {
            let mut members = self.lease.last_roll().members.keys();
            let is_undisturbed = self.pauses.is_clear(now)
                && (self.lease.roll_since(now.saturating_sub(TERM)).is_some()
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
