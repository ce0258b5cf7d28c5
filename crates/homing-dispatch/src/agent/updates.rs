//! An update's way from a dispatcher to a phone, and its answer.
//!
//! It comes to any backend, goes to the driver's keeper, and from there to the backend that has the
//! driver. A keeper holds only hints. Where it has none it calls the roll, and it answers `offline`
//! only once everyone on the roll has denied having the driver. `read` and `superseded` are the
//! phone's own words. So a lost message, or a wrong hint, can cost time but not the truth.

use std::time::Duration;

use super::{Agent, Host};
use crate::budget::Errand;
use crate::message::{
    Answer, BackendId, Message, Purpose, Push, Search, Since, Verdict, picked_sequence,
};

pub const MAX_MISSES: u8 = 4;
/// A dispatcher takes an app that has gone unheard for longer to be dead.
const LIVING: Duration = Duration::from_secs(25);
/// A backend turns to keepers for slow phones once in this time, for each so many backends that it hears.
const SEARCH_GAP: (Duration, usize) = (Duration::from_millis(40), 32);

impl<H: Host> Agent<H> {
    /// Takes an update from a dispatcher.
    pub fn push(&mut self, now: Duration, push: Push) {
        self.forward(now, self.roster.keeper(&push.driver), Message::Route, push);
    }

    /// Takes an update whose driver this backend keeps.
    pub fn route(&mut self, now: Duration, mut push: Push) {
        let places = self.hints.places(&push.driver);
        push.others = places.filter(|&id| self.roster.may_reach(id)).collect();
        if let Some(newest) = push.others.pop() {
            self.forward(now, newest, Message::Deliver, push);
        } else if self.lease.recent_roll(now).is_none()
            && push.misses < MAX_MISSES
            && let Some(deputy) = self.roster.deputy(&push.driver)
        {
            push.misses += 1;
            self.forward(now, deputy, Message::Route, push);
        } else if let Some(mut push) = self.unless_stale(now, push) {
            // One that will be kept is not lost if a call misses its driver.
            push.denied = matches!(push.purpose, Purpose::KeptUpdate { .. });
            self.hold(now, now, push);
        }
    }

    /// Takes an update for a driver who may be here.
    pub fn deliver(&mut self, now: Duration, mut push: Push) {
        if push.direct && self.outranked.contains_key(&push.driver) {
            push.direct = false;
            return self.push(now, push);
        }
        let fresh = self.unless_stale(now, push);
        if let Some(push) = fresh.and_then(|it| self.check(now, it)) {
            self.hand_over(now, push);
        }
    }

    /// Takes an update that has no more to wait for.
    pub(super) fn hand_over(&mut self, now: Duration, mut push: Push) {
        match push.purpose {
            Purpose::Presence => return self.sight(now, push),
            Purpose::KeptUpdate { .. } => return self.follow_mailbox(now, push),
            Purpose::Update => {}
        }
        if push.sequence.is_none() && self.host.session(&push.driver).is_some() {
            push.sequence = Some(self.pick_sequence());
        }
        self.host.deliver(push);
    }

    /// A number for an update that has none. No two leases have one number, so no two backends pick alike.
    pub fn pick_sequence(&mut self) -> u64 {
        self.picked += 1;
        picked_sequence(self.lease.number().unwrap_or(self.id.0), self.picked)
    }

    /// A request for presence passes through all of the driver's backends, and the last answers it.
    /// Like `offline`, an answer which says that the app is dead needs the word of the whole roll.
    fn sight(&mut self, now: Duration, mut push: Push) {
        let here = self.host.presence(&push.driver).map(Box::new);
        let sightings = push.journey.sighting.take().into_iter().chain(here);
        let Some(latest) = sightings.min_by_key(|it| it.heard_ago) else {
            return self.delivered(now, push, Verdict::Offline);
        };
        if let Some(next) = push.others.pop() {
            push.journey.sighting = Some(latest);
            return self.forward(now, next, Message::Deliver, push);
        }
        if latest.heard_ago > LIVING && push.journey.search != Search::WholeRoll {
            if push.journey.search != Search::ByHints || push.misses >= MAX_MISSES {
                return self.tell(&push, Verdict::Unknown);
            }
            push.misses += 1;
            return self.hold(now, now, push);
        }
        let answer = Answer {
            presence: Some(latest),
            ..Verdict::Online.into()
        };
        self.host.answer(push.reply.as_deref(), answer);
    }

    /// Takes what became of an update here. `Offline` means only that there was no session.
    pub fn delivered(&mut self, now: Duration, mut push: Push, verdict: Verdict) {
        if let Some(number) = push.spread {
            return self.spread_to(number, push, verdict);
        }
        if push.direct
            && matches!(verdict, Verdict::BackedUp | Verdict::Unknown)
            && !self.outranked.contains_key(&push.driver)
            && !self.detours.take(now, self.search_gap())
        {
            push.direct = false;
            push.sent |= verdict == Verdict::Unknown;
            return self.deliver(now, push);
        }
        // Only a session's end removes its hint, since a phone that is slow is still the driver's.
        let news = match verdict {
            Verdict::Offline => Some(Message::Gone(push.driver.clone())),
            Verdict::BackedUp | Verdict::Unknown => (push.others.is_empty()
                && self.reports.take(now, self.search_gap()))
            .then(|| Message::Unanswered(push.driver.clone())),
            Verdict::Read => return self.retire(now, push),
            _ => return self.answer(now, &push, verdict),
        };
        if let Some(news) = news {
            self.send(self.roster.keeper(&push.driver), news);
        }
        push.sent |= verdict == Verdict::Unknown;
        if std::mem::take(&mut push.direct) {
            self.push(now, push);
        } else if let Some(next) = push.others.pop() {
            self.forward(now, next, Message::Deliver, push);
        } else if verdict != Verdict::Offline {
            self.answer(now, &push, verdict);
        } else if push.sent || push.misses >= MAX_MISSES {
            self.answer(now, &push, Verdict::Unknown);
        } else {
            push.misses += 1;
            self.push(now, push);
        }
    }

    /// A keeper may know another session of a silent phone's driver. But if many are silent, that is not the cause,
    /// and to take each of them to NATS would add to the load that may be.
    fn search_gap(&self) -> Duration {
        SEARCH_GAP.0 * self.roster.count().div_ceil(SEARCH_GAP.1).max(1) as u32
    }

    /// Tells the keeper that a session of the driver's has begun or ended here.
    pub fn moved(&mut self, now: Duration, driver: String) {
        let (keeper, session) = (self.roster.keeper(&driver), self.host.session(&driver));
        self.keeping.mailboxes.follow(now, &driver, session);
        let message = match session {
            Some(since) => Message::Here(vec![(driver, since)]),
            None => Message::Gone(driver),
        };
        self.send(keeper, message);
    }

    pub(super) fn found(
        &mut self,
        now: Duration,
        backend: BackendId,
        drivers: Vec<(String, Since)>,
    ) {
        for (driver, since) in drivers {
            self.hints.note(&driver, backend, since);
            self.tell_outranked([driver.as_str()]);
            for push in self.calls.release(&driver, backend) {
                self.forward(now, backend, Message::Deliver, push);
            }
        }
    }

    /// Takes the requests of a call that has ended, and gives back those whose driver it did not find.
    pub(super) fn pass_on_found(
        &mut self,
        now: Duration,
        pushes: impl Iterator<Item = Push>,
        is_whole: bool,
    ) -> std::vec::IntoIter<Push> {
        let mut unfound = Vec::new();
        for mut push in pushes {
            match push.others.pop() {
                Some(first) => {
                    push.journey.search = if is_whole {
                        Search::WholeRoll
                    } else {
                        Search::PartOfRoll
                    };
                    self.forward(now, first, Message::Deliver, push);
                }
                None => unfound.push(push),
            }
        }
        unfound.into_iter()
    }

    /// Takes an update whose driver everyone on the roll has denied having.
    pub(super) fn denied(&mut self, now: Duration, mut push: Push) {
        // The backends answer at different times, so one call can miss a driver who is moving.
        // The second needs no newer roll than the first had.
        match std::mem::replace(&mut push.denied, true) {
            true => self.answer(now, &push, Verdict::Offline),
            false => self.hold(now, Duration::ZERO, push),
        }
    }

    /// Ends a request's way through the fleet.
    pub(super) fn answer(&mut self, now: Duration, push: &Push, verdict: Verdict) {
        if let Verdict::Offline | Verdict::BackedUp | Verdict::Unknown = verdict
            && matches!(push.purpose, Purpose::KeptUpdate { .. })
            && push.sequence.is_some()
        {
            // A driver who has arrived here since is no reason to answer `offline`, which is final.
            let is_rescue = verdict != Verdict::Offline && self.host.is_held_back(&push.driver);
            if !is_rescue || self.keeping.budget.pay_for_rescue() {
                return self.ask_ledger(now, Errand::Keep, push.clone());
            }
        }
        self.tell(push, verdict);
    }

    /// `offline` and `backed-up` promise that this request sent nothing. `superseded` would hide that
    /// it went to a phone which has not answered.
    pub(super) fn tell(&mut self, push: &Push, verdict: Verdict) {
        let verdict = match verdict {
            Verdict::Offline | Verdict::BackedUp | Verdict::Superseded if push.sent => {
                Verdict::Unknown
            }
            other => other,
        };
        let answer = Answer::numbered(verdict, push.sequence);
        self.host.answer(push.reply.as_deref(), answer);
    }

    fn hold(&mut self, now: Duration, roll_since: Duration, push: Push) {
        if let Some(refused) = self.calls.hold(roll_since, push) {
            self.answer(now, &refused, Verdict::Unknown);
        }
    }

    fn forward(&mut self, now: Duration, to: BackendId, message: fn(Push) -> Message, push: Push) {
        if let Some(push) = self.unless_stale(now, push) {
            self.send(to, message(push));
        }
    }

    /// No phone can tell that an update without an order is old. So it is refused if it may have
    /// waited out a pause of this backend, since its dispatcher may have sent a newer one meanwhile.
    fn unless_stale(&mut self, now: Duration, push: Push) -> Option<Push> {
        self.notice_pause(now);
        if push.is_ordered() || self.pauses.is_clear(now) {
            return Some(push);
        }
        self.answer(now, &push, Verdict::Unknown);
        None
    }
}
