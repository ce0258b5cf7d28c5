//! Whether the balancers count this worker among the living, and how many backends they count.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_quic::Time;

use crate::message::Stamp;
use crate::timing::{BEAT, FRESH, MAYBE_CONDEMNED, SILENT_VERDICT};

/// A backend's place in the fleet, for an application that needs the word of every backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Presence {
    /// For how long the balancers have counted it without a break. Before that, the other backends
    /// may have taken themselves for the whole fleet.
    pub counted_for: Duration,
    /// For how much longer they will, even if they hear no more of it.
    pub counted_on: Duration,
    /// How many backends live, this one included. `None` unless a balancer has said so in the last
    /// 3 s, had listened for as long as a living backend may be silent, and saw no sign of a cut
    /// with a balancer and a backend beyond it.
    pub backends: Option<u32>,
    /// How many backends the balancers know of, which may be too few.
    pub known: Option<u32>,
}

#[derive(Default)]
pub(super) struct Attendance {
    /// The first answer since it was last taken for dead, or may have been.
    since: Option<Time>,
    /// The runs of balancers that describe the fleet: when each first did, and when it last did.
    runs: BTreeMap<u64, (Time, Time)>,
    complete: Count,
    any: Count,
}

/// The highest recent count, and when it came.
#[derive(Default)]
struct Count(Option<(Time, u32)>);

impl Count {
    fn take(&mut self, now: Time, backends: u32) {
        if (self.0).is_none_or(|(came, last)| now - came > 2 * BEAT || backends >= last) {
            self.0 = Some((now, backends));
        }
    }

    fn get(&self, now: Time) -> Option<u32> {
        let (came, backends) = self.0?;
        (now - came <= FRESH).then_some(backends)
    }
}

impl Attendance {
    /// A balancer has answered, after `silence` from all of them.
    pub fn answered(&mut self, now: Time, silence: Duration, condemned: bool) {
        if self.since.is_none() || condemned || silence >= MAYBE_CONDEMNED {
            self.since = Some(now);
        }
    }

    /// Takes a balancer's count. Its clock, in `stamp`, began when it started.
    pub fn count(&mut self, now: Time, stamp: Stamp, backends: u32, may_be_short: bool) {
        self.any.take(now, backends);
        self.runs
            .retain(|_, (_, last)| now - *last < SILENT_VERDICT);
        let (first, last) = self.runs.entry(stamp.run).or_insert((now, now));
        *last = now;
        // One that turns up later than this worker may have been running, but out of everyone's reach.
        let was_there = self.since.is_some_and(|since| *first - since <= FRESH);
        let has_listened = Duration::from_micros(stamp.micros) >= SILENT_VERDICT
            && (was_there || now - *first >= SILENT_VERDICT);
        if has_listened && !may_be_short {
            self.complete.take(now, backends);
        }
    }

    pub fn presence(&self, now: Time, answered: Time) -> Option<Presence> {
        Some(Presence {
            counted_for: now - self.since?,
            counted_on: MAYBE_CONDEMNED.checked_sub(now - answered)?,
            backends: (self.complete.get(now)).and_then(|it| self.any.get(now).max(Some(it))),
            known: self.any.get(now),
        })
    }
}
