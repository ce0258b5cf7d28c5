//! How long items wait after a refusal.
//!
//! An item that the store has failed may fail for good, so its failures pause only the items that have
//! failed too. The others pause only when their own tries are refused.

use crate::protocol::pattern::mix;

/// The pause after a first refusal. It doubles with each further one.
const FIRST_PAUSE_US: u64 = 500_000;
const LONGEST_PAUSE_US: u64 = 60_000_000;

/// The items that pause together. Small ones need no room in the store, so they pause apart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Group {
    Large,
    Small,
    Failed,
}

/// They are made at the first refusal.
#[derive(Debug, Default)]
pub(super) struct Pauses(Option<Box<[Pause; 3]>>);

#[derive(Debug, Default)]
struct Pause {
    /// How many times it has begun since the last receipt.
    count: u32,
    until_us: Option<u64>,
}

impl Pauses {
    /// Items that were sent together fail together, and begin only one pause. `luck` spreads the
    /// retries of phones whose store failed at the same moment.
    pub fn begin(&mut self, group: Group, earlier_failures: u32, now_us: u64, luck: u64) {
        let pause = &mut self.0.get_or_insert_default()[group as usize];
        if pause.until_us.is_none() {
            let doublings = pause.count.max(earlier_failures).min(16);
            let pause_us = LONGEST_PAUSE_US.min(FIRST_PAUSE_US << doublings);
            pause.until_us = Some(now_us + pause_us * 3 / 4 + mix(luck) % (pause_us / 2));
            pause.count = doublings + 1;
        }
    }

    pub fn holds(&self, group: Group) -> bool {
        (self.0.as_deref()).is_some_and(|it| it[group as usize].until_us.is_some())
    }

    pub fn deadline_us(&self) -> Option<u64> {
        let pauses = self.0.as_deref().into_iter().flatten();
        pauses.filter_map(|it| it.until_us).min()
    }

    /// Ends those that last no longer than this, and says whether there were any.
    pub fn end_by(&mut self, time_us: u64) -> bool {
        let pauses = self.0.as_deref_mut().into_iter().flatten();
        pauses
            .filter_map(|it| it.until_us.take_if(|it| *it <= time_us))
            .count()
            > 0
    }

    pub fn take_receipt(&mut self) {
        (self.0.as_deref_mut().into_iter().flatten()).for_each(|it| it.count = 0);
        (self.0).take_if(|pauses| pauses.iter().all(|it| it.until_us.is_none()));
    }
}
