//! The ends of leases that this backend announces. Each stays in the ledger until NATS has it.

use std::collections::BTreeMap;

use homing_ledger::{Announced, Lease, Roll};

/// Each that is under way, and whether NATS has it.
#[derive(Default)]
pub struct Ends(BTreeMap<Announced, bool>);

impl Ends {
    /// Gives the ends to begin announcing.
    pub fn review(&mut self, roll: &Roll, is_leader: bool) -> Vec<Lease> {
        let is_owed =
            |end: &Announced| roll.unannounced.get(&end.backend).map(Announced::from) == Some(*end);
        self.0.retain(|end, _| is_owed(end));
        let is_new = |lease: &&Lease| is_leader && !self.0.contains_key(&Announced::from(*lease));
        let new = Vec::from_iter(roll.unannounced.values().filter(is_new).cloned());
        self.0.extend(new.iter().map(|it| (it.into(), false)));
        new
    }

    pub fn published(&mut self, end: Announced) {
        self.0.insert(end, true);
    }

    /// Those that the ledger has yet to be told of.
    pub fn to_record(&self) -> impl Iterator<Item = Announced> {
        self.0.iter().filter(|it| *it.1).map(|it| *it.0)
    }
}
