//! Roll calls: one question to every backend, for all the requests that need everyone's word.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::PAGE;
use super::roster::Roster;
use crate::message::{BackendId, Message, Overtaken, Push, Revocation};

const PATIENCE: Duration = Duration::from_secs(1);
/// Calls are this far apart for each backend, so a caller gets at most 1,000 answers a second.
const GAP_PER_BACKEND: Duration = Duration::from_millis(1);
const MAX_HELD_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Calls {
    /// Those that are yet to be made, oldest first.
    planned: VecDeque<Call>,
    open: VecDeque<Call>,
    made: u64,
    next_at: Duration,
    held_bytes: usize,
}

#[derive(Default)]
pub struct Call {
    /// The updates for each driver who has not been found.
    pub pushes: BTreeMap<String, Vec<Push>>,
    /// Each revocation, with the subject that awaits its confirmation.
    pub revocations: Vec<(Revocation, String)>,
    /// Updates that are `superseded` unless another phone may yet show them.
    pub overtaken: Vec<Push>,
    number: u64,
    expires: Duration,
    /// The backends in the roster that have not answered.
    awaited: BTreeSet<BackendId>,
    /// How many backends have answered.
    answers: usize,
    /// The backends that have answered, and that a balancer hears.
    counted: BTreeSet<BackendId>,
    /// The most backends that any of those knows the fleet to have.
    fleet: u32,
}

impl Call {
    /// NATS cannot tell a dead backend from one that has lost NATS and still serves phones.
    /// The balancers can, so the answers are counted against their figure.
    pub fn reached_everyone(&self) -> bool {
        self.awaited.is_empty() && self.fleet > 0 && self.counted.len() >= self.fleet as usize
    }
}

impl Calls {
    /// Gives the update back if too many wait already.
    pub fn hold(&mut self, push: Push) -> Option<Push> {
        if self.held_bytes + push.weight() > MAX_HELD_BYTES {
            return Some(push);
        }
        self.held_bytes += push.weight();
        let pushes = &mut self.with_room().pushes;
        pushes.entry(push.driver.clone()).or_default().push(push);
        None
    }

    /// Has the next call ask who else holds this update. Gives it back if too many wait already.
    pub fn check(&mut self, push: Push) -> Option<Push> {
        if self.held_bytes + push.weight() > MAX_HELD_BYTES {
            return Some(push);
        }
        self.held_bytes += push.weight();
        self.with_room().overtaken.push(push);
        None
    }

    /// Takes out the overtaken updates that a backend has found another phone to hold.
    pub fn doubt(&mut self, number: u64, held: &[Overtaken]) -> Vec<Push> {
        let held = BTreeSet::from_iter(held);
        self.take_overtaken(
            |call| call.number == number,
            |push| held.contains(&push.overtaken()),
        )
    }

    /// Takes out the rest, once enough backends have answered to be all that the balancers know of.
    /// One that they do not know of is like a dead one, whose word never comes.
    pub fn undisputed(&mut self, number: u64, is_everyone: impl Fn(usize) -> bool) -> Vec<Push> {
        let is_done = |call: &Call| {
            call.number == number && call.awaited.is_empty() && is_everyone(call.answers)
        };
        self.take_overtaken(is_done, |_| true)
    }

    fn take_overtaken(
        &mut self,
        from: impl Fn(&Call) -> bool,
        pick: impl Fn(&Push) -> bool,
    ) -> Vec<Push> {
        let calls = self.open.iter_mut().filter(|call| from(call));
        let pushes = calls.flat_map(|call| call.overtaken.extract_if(.., |push| pick(push)));
        let pushes = Vec::from_iter(pushes);
        self.held_bytes -= pushes.iter().map(Push::weight).sum::<usize>();
        pushes
    }

    /// Has the next call ask where a driver is, though no update waits.
    pub fn ask(&mut self, driver: String) {
        self.with_room().pushes.entry(driver).or_default();
    }

    pub fn confirm(&mut self, revocation: Revocation, reply: String) {
        self.with_room().revocations.push((revocation, reply));
    }

    fn with_room(&mut self) -> &mut Call {
        let is_full =
            |call: &Call| call.pushes.len() + call.revocations.len() + call.overtaken.len() >= PAGE;
        if self.planned.back().is_none_or(is_full) {
            self.planned.push_back(Call::default());
        }
        self.planned.back_mut().expect("one was just added")
    }

    /// Takes out the updates that wait for a driver who has been found, oldest first.
    pub fn release(&mut self, driver: &str) -> Vec<Push> {
        let calls = self.open.iter_mut().chain(&mut self.planned);
        let pushes = calls.filter_map(|call| call.pushes.remove(driver));
        let pushes: Vec<_> = pushes.flatten().collect();
        self.held_bytes -= pushes.iter().map(Push::weight).sum::<usize>();
        pushes
    }

    /// The next call to send to everyone, if one is due.
    pub fn make(&mut self, now: Duration, roster: &Roster) -> Option<Message> {
        let mut call = self.planned.pop_front_if(|_| now >= self.next_at)?;
        self.made += 1;
        self.next_at = now + GAP_PER_BACKEND * roster.ids().len() as u32;
        (call.number, call.expires) = (self.made, now + PATIENCE);
        call.awaited = roster.ids().collect();
        let message = Message::Call {
            number: call.number,
            drivers: call.pushes.keys().cloned().collect(),
            revocations: call.revocations.iter().map(|it| it.0.clone()).collect(),
            overtaken: call.overtaken.iter().map(Push::overtaken).collect(),
        };
        self.open.push_back(call);
        Some(message)
    }

    /// Takes out the subjects that await revocations which a backend has found undone by these.
    pub fn withdraw(&mut self, number: u64, contrary: &[Revocation]) -> Vec<String> {
        let later = BTreeMap::from_iter(contrary.iter().map(|it| (&it.driver, it)));
        let is_undone = |(own, _): &mut (Revocation, String)| {
            (later.get(&own.driver)).is_some_and(|&it| it > own && it.until_s != own.until_s)
        };
        let Some(call) = self.open.iter_mut().find(|call| call.number == number) else {
            return Vec::new();
        };
        let undone = call.revocations.extract_if(.., is_undone);
        undone.map(|(_, reply)| reply).collect()
    }

    /// Gives the call if this answer completes it.
    pub fn answer(&mut self, number: u64, from: BackendId, fleet: Option<u32>) -> Option<Call> {
        let index = self.open.iter().position(|call| call.number == number)?;
        let call = &mut self.open[index];
        call.answers += usize::from(call.awaited.remove(&from));
        if let Some(fleet) = fleet {
            call.counted.insert(from);
            call.fleet = call.fleet.max(fleet);
        }
        call.reached_everyone().then(|| self.close(index))
    }

    pub fn overdue(&mut self, now: Duration) -> Option<Call> {
        (self.open.front()?.expires <= now).then(|| self.close(0))
    }

    fn close(&mut self, index: usize) -> Call {
        let call = self.open.remove(index).expect("the call is open");
        self.held_bytes -= call
            .pushes
            .values()
            .flatten()
            .chain(&call.overtaken)
            .map(Push::weight)
            .sum::<usize>();
        call
    }

    pub fn deadline(&self) -> Option<Duration> {
        let next = self.planned.front().map(|_| self.next_at);
        let expiry = self.open.front().map(|call| call.expires);
        next.into_iter().chain(expiry).min()
    }

    pub fn made(&self) -> u64 {
        self.made
    }
}
