//! Roll calls: one question to every backend, for all the requests that need everyone's word.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use homing_ledger::Revocation;

use super::PAGE;
use super::roster::SHARDS;
use crate::message::{BackendId, Message, Purpose, Push};

const PATIENCE: Duration = Duration::from_secs(1);
/// How much longer a call that tells of a commit waits for the roll. That ledger is only slow.
const ROLL_PATIENCE: Duration = Duration::from_secs(3);
/// A call that no request waits for comes so many gaps after the last. Some phone is always silent.
const IDLE_GAPS: u32 = 16;
/// A call that only tells of commits waits no longer than this, or than any other.
const LONGEST_NEWS_GAP: Duration = Duration::from_secs(2);
const MAX_HELD_BYTES: usize = 32 << 20;

/// The most pressing thing that waits for a call.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Awaited {
    #[default]
    Nothing,
    News,
    Search,
}

/// The least time between one backend's calls, by what awaits the next. It then gets at most 1,000 answers a second. No
/// backend of a fleet of 16 to 500 hears over 250 calls a second from the keepers, or 250 more with news from the rest.
fn gaps(backends: usize) -> [Duration; 3] {
    let among =
        |callers: usize| Duration::from_millis(backends.max(callers * (callers / 4).min(4)) as u64);
    let search = among(backends.min(SHARDS));
    let news = among(backends).min(LONGEST_NEWS_GAP).max(search);
    [search * IDLE_GAPS, news, search]
}

#[derive(Default)]
pub struct Calls {
    /// Those that are yet to be made, oldest first.
    planned: VecDeque<Call>,
    open: VecDeque<Call>,
    made: u64,
    /// When the next may be made, by what awaits it.
    next_at: [Duration; 3],
    held_bytes: usize,
}

#[derive(Default)]
pub struct Call {
    pub number: u64,
    /// The updates for each driver who has not been found.
    pub pushes: BTreeMap<String, Vec<Push>>,
    revocations: Vec<Revocation>,
    /// The updates that have been committed, without their bodies.
    pub kept: Vec<Push>,
    /// Only a roll that the ledger has read since this time says whose answers are needed.
    pub roll_since: Duration,
    pub answered: BTreeSet<BackendId>,
    awaited: Awaited,
    expires: Duration,
    made_at: Duration,
}

impl Call {
    pub fn is_overdue(&self, now: Duration) -> bool {
        self.expires <= now
    }
}

impl Calls {
    /// Gives the update back if too many wait already.
    pub fn hold(&mut self, roll_since: Duration, push: Push) -> Option<Push> {
        if !self.reserve(&push) {
            return Some(push);
        }
        let pushes = &mut self.with_room(roll_since, Awaited::Search).pushes;
        pushes.entry(push.driver.clone()).or_default().push(push);
        None
    }

    /// Has the next call ask where a driver is, though no update waits.
    pub fn ask(&mut self, driver: String) {
        self.last_with_room().pushes.entry(driver).or_default();
    }

    /// Has a call carry a revocation that is committed, and gives that call's number.
    pub fn spread(&mut self, now: Duration, revocation: Revocation) -> u64 {
        let call = self.with_room(now, Awaited::Search);
        call.revocations.push(revocation);
        call.number
    }

    /// Has a call tell of an update that is committed. Gives it back if too many wait already.
    pub fn spread_news(&mut self, now: Duration, mut push: Push) -> Option<Push> {
        push.body = Default::default();
        if !self.reserve(&push) {
            return Some(push);
        }
        self.with_room(now, Awaited::News).kept.push(push);
        None
    }

    /// Takes out the updates that wait for a driver who has been found, oldest first. A request for
    /// presence notes the backend, and waits for the driver's others.
    pub fn release(&mut self, driver: &str, backend: BackendId) -> Vec<Push> {
        let mut pushes = Vec::new();
        for call in self.open.iter_mut().chain(&mut self.planned) {
            for mut push in call.pushes.remove(driver).into_iter().flatten() {
                if push.purpose == Purpose::Presence {
                    push.others.retain(|&it| it != backend);
                    push.others.push(backend);
                    call.pushes.entry(driver.into()).or_default().push(push);
                } else {
                    pushes.push(push);
                }
            }
        }
        self.held_bytes -= pushes.iter().map(Push::weight).sum::<usize>();
        pushes
    }

    /// The next call to send to everyone, if one is due, and the time since which its roll must have been read.
    pub fn make(&mut self, now: Duration, backends: usize) -> Option<(Message, Duration)> {
        self.due_at().filter(|&it| now >= it)?;
        let mut call = self.planned.pop_front()?;
        self.made += 1;
        self.next_at = gaps(backends).map(|gap| now + gap);
        (call.made_at, call.expires) = (now, now + PATIENCE);
        let message = Message::Call {
            number: call.number,
            drivers: call.pushes.keys().cloned().collect(),
            revocations: std::mem::take(&mut call.revocations),
            mailboxes: call.kept.iter().map(|it| it.driver.clone()).collect(),
        };
        let roll_since = call.roll_since;
        self.open.push_back(call);
        Some((message, roll_since))
    }

    pub fn answer(&mut self, number: u64, from: BackendId) {
        if let Some(call) = self.open.iter_mut().find(|call| call.number == number) {
            call.answered.insert(from);
        }
    }

    pub fn wait_for_roll(&mut self, lacks_roll: impl Fn(&Call) -> bool) {
        for call in self.open.iter_mut().filter(|it| !it.kept.is_empty()) {
            call.expires = call.made_at + PATIENCE + ROLL_PATIENCE * u32::from(lacks_roll(call));
        }
    }

    /// Takes out the oldest open call that is done.
    pub fn close(&mut self, is_done: impl Fn(&Call) -> bool) -> Option<Call> {
        let call = self.open.remove(self.open.iter().position(is_done)?)?;
        self.held_bytes -= call
            .pushes
            .values()
            .flatten()
            .chain(&call.kept)
            .map(Push::weight)
            .sum::<usize>();
        Some(call)
    }

    pub fn has_overdue(&self, now: Duration) -> bool {
        self.open.iter().any(|call| call.is_overdue(now))
    }

    pub fn deadline(&self) -> Option<Duration> {
        let expiry = self.open.iter().map(|call| call.expires).min();
        self.due_at().into_iter().chain(expiry).min()
    }

    fn due_at(&self) -> Option<Duration> {
        let awaited = match self.planned.len() {
            ..=1 => self.planned.front()?.awaited,
            _ => Awaited::Search,
        };
        Some(self.next_at[awaited as usize])
    }

    pub fn made(&self) -> u64 {
        self.made
    }

    fn reserve(&mut self, push: &Push) -> bool {
        let has_room = self.held_bytes + push.weight() <= MAX_HELD_BYTES;
        self.held_bytes += push.weight() * usize::from(has_room);
        has_room
    }

    fn with_room(&mut self, roll_since: Duration, awaited: Awaited) -> &mut Call {
        let call = self.last_with_room();
        (call.roll_since, call.awaited) =
            (call.roll_since.max(roll_since), call.awaited.max(awaited));
        call
    }

    fn last_with_room(&mut self) -> &mut Call {
        let is_full =
            |call: &Call| call.pushes.len() + call.revocations.len() + call.kept.len() >= PAGE;
        if self.planned.back().is_none_or(is_full) {
            self.planned.push_back(Call {
                number: self.made + self.planned.len() as u64,
                ..Call::default()
            });
        }
        self.planned.back_mut().expect("one was just added")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_whose_every_backend_has_commits_to_tell_of_makes_few_calls() {
        for backends in [16, 64, 150, 400] {
            let mut calls = Calls::default();
            for now in (0..40_000).map(Duration::from_millis) {
                if now.as_millis() % 10 == 0 {
                    assert!(calls.spread_news(now, Push::default()).is_none());
                }
                calls.make(now, backends);
                calls.close(|_| true);
            }
            let each_second = calls.made() * backends as u64 / 40;
            assert!(
                (240..=260).contains(&each_second),
                "{backends}: {each_second}"
            );
        }
    }
}
