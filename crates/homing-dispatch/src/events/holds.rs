//! The pings of a new run of an app, which wait until those of its earlier runs have been fetched.
//!
//! Two backends may then publish the same pings. Each does so in order, and the stream drops repeats.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use homing_courier::{Mark, Name};

use super::message::Message;
use super::{Events, Source};
use crate::message::{Run, Stranded};

/// Subscribers are shown a ping that has been held for this long.
const SHOW_AFTER: Duration = Duration::from_millis(600);
/// A run whose earlier pings found no room is asked about again after this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(3);

/// By driver and run.
#[derive(Default)]
pub struct Holds {
    runs: BTreeMap<(Name, u64), Hold>,
    pub bytes: usize,
}

#[derive(Default)]
struct Hold {
    /// Each with the time that it came.
    pings: Vec<(Duration, Message, Source)>,
    /// The copies of other runs' pings, by run and sequence.
    earlier: BTreeMap<u64, BTreeMap<u64, (Duration, Message)>>,
    bytes: usize,
    shown: usize,
    /// It is `Duration::MAX` while the backends are being asked.
    ask_at: Duration,
    lacks_a_copy: bool,
}

impl Holds {
    pub fn bytes_of(&self, driver: &Name) -> usize {
        self.of(driver).map(|it| it.bytes).sum()
    }

    pub fn begin(&mut self, driver: Name, run: u64) {
        self.runs.entry((driver, run)).or_default();
    }

    /// Gives the ping back unless its run is held.
    pub(super) fn add(
        &mut self,
        now: Duration,
        ping: Message,
        source: Source,
    ) -> Option<(Message, Source)> {
        let key = ping.mark.map(|it| (ping.driver.clone(), it.instance));
        let Some(hold) = key.and_then(|it| self.runs.get_mut(&it)) else {
            return Some((ping, source));
        };
        hold.bytes += ping.weight();
        self.bytes += ping.weight();
        hold.pings.push((now, ping, source));
        None
    }

    fn of(&self, driver: &Name) -> impl Iterator<Item = &Hold> {
        self.runs.range(runs_of(driver)).map(|it| it.1)
    }
}

fn runs_of(driver: &Name) -> std::ops::RangeInclusive<(Name, u64)> {
    (driver.clone(), 0)..=(driver.clone(), u64::MAX)
}

impl Events {
    /// Gives runs that have yet to be asked about. Call it often, since it also shows their pings.
    pub fn take_new_runs(&self, most: usize) -> Vec<Run> {
        let (state, now, mut new) = (&mut *self.state.lock(), self.now(), Vec::new());
        for (&(ref driver, instance), hold) in &mut state.holds.runs {
            while let Some(ping) = hold
                .pings
                .get(hold.shown)
                .filter(|it| now >= it.0 + SHOW_AFTER)
            {
                state.queue.show(ping.1.clone());
                hold.shown += 1;
                self.added.notify_one();
            }
            if new.len() < most && now >= hold.ask_at {
                hold.ask_at = Duration::MAX;
                let driver = driver.as_str().into();
                new.push(Run { driver, instance });
            }
        }
        new
    }

    /// Copies of the unsaved pings of those drivers' other runs.
    pub fn stranded_pings(&self, runs: &[Run]) -> Vec<Stranded> {
        let mut askers = BTreeMap::<Name, Vec<u64>>::new();
        for run in runs {
            if let Ok(driver) = run.driver.parse() {
                askers.entry(driver).or_default().push(run.instance);
            }
        }
        let (state, now, mut copies) = (self.state.lock(), self.now(), Vec::new());
        for (driver, instances) in &askers {
            let held = state.holds.of(driver).flat_map(|it| &it.pings);
            let pings = state.queue.savable_pings(driver);
            for (came_at, ping) in pings.chain(held.map(|it| (it.0, &it.1))) {
                let wanted = ping
                    .mark
                    .filter(|mark| instances.iter().any(|&it| it != mark.instance));
                copies.extend(wanted.map(|mark| Stranded {
                    driver: driver.as_str().into(),
                    instance: mark.instance,
                    sequence: mark.sequence,
                    time_ms: ping.time_ms,
                    age: now.saturating_sub(came_at),
                    body: ping.body.to_vec().into(),
                }));
            }
        }
        copies
    }

    /// Puts the ping before those of each run that is held here, and that began after it.
    pub fn adopt_ping(&self, copy: Stranded) {
        let Ok(driver) = copy.driver.parse::<Name>() else {
            return;
        };
        let (state, came_at) = (&mut *self.state.lock(), self.now().saturating_sub(copy.age));
        let has_room = state.has_room_for_ping(&driver);
        let Stranded {
            instance, sequence, ..
        } = copy;
        let mark = Mark { instance, sequence };
        let ping = Message::ping(driver.clone(), Ok(mark), copy.time_ms, copy.body[..].into());
        for ((_, run), hold) in state.holds.runs.range_mut(runs_of(&driver)) {
            if *run != instance && hold.pings.first().is_some_and(|it| came_at < it.0) {
                let pings = hold.earlier.entry(instance).or_default();
                if !has_room {
                    hold.lacks_a_copy |= !pings.contains_key(&sequence);
                    continue;
                }
                pings.entry(sequence).or_insert_with(|| {
                    hold.bytes += ping.weight();
                    state.holds.bytes += ping.weight();
                    (came_at, ping.clone())
                });
            }
        }
    }

    /// Queues the run's pings, behind the earlier ones that it has been sent. If one of those found no room, it stays held.
    pub fn release_pings(&self, run: &Run) -> Option<()> {
        let (state, driver) = (&mut *self.state.lock(), run.driver.parse::<Name>().ok()?);
        let key = (driver.clone(), run.instance);
        let hold = state.holds.runs.get_mut(&key)?;
        if std::mem::take(&mut hold.lacks_a_copy) {
            hold.ask_at = self.now() + ASK_AGAIN_AFTER;
            return None;
        }
        let hold = state.holds.runs.remove(&key)?;
        state.holds.bytes -= hold.bytes;
        let marks = state
            .queue
            .savable_pings(&driver)
            .filter_map(|it| it.1.mark);
        let queued = BTreeSet::from_iter(marks.map(|it| (it.instance, it.sequence)));
        let mut earlier = Vec::from_iter(hold.earlier);
        // Those from before this backend's start tie, and then go by the other backends' clocks.
        earlier.sort_by_key(|(_, pings)| pings.values().next().map(|it| (it.0, it.1.time_ms)));
        for (instance, pings) in earlier {
            for (sequence, (came_at, ping)) in pings {
                if !queued.contains(&(instance, sequence)) {
                    state.queue.add(came_at, ping, Source::Backend);
                }
            }
        }
        for (came_at, ping, source) in hold.pings {
            state.queue.add(came_at, ping, source);
        }
        self.added.notify_one();
        Some(())
    }
}
