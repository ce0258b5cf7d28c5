//! How long a phone with coverage goes without a session after its owner's death.

use std::time::Duration;

use super::faults::FaultLog;
use super::{Fault, Node, Results};

#[derive(Default)]
pub(super) struct Custody {
    /// The owner of the phone's newest session, and when that was greeted.
    owner: Option<(u32, Duration)>,
    /// When it was last seen to have no network, or one that loses everything.
    pub lacked_coverage: Duration,
}

impl Custody {
    /// A session with this owner has been greeted.
    pub fn pass_to(&mut self, at: Duration, owner: u32, faults: &FaultLog, results: &mut Results) {
        if let Some(death) = self.death(at, faults) {
            results.orphaned.record(at.saturating_sub(death));
        }
        self.owner = Some((owner, at));
    }

    pub fn finish(&self, at: Duration, faults: &FaultLog, results: &mut Results) {
        if self.death(at, faults).is_some() {
            results.orphaned.record_infinite();
        }
    }

    /// When the owner died, if it has, and the phone has had coverage since.
    fn death(&self, at: Duration, faults: &FaultLog) -> Option<Duration> {
        let (owner, since) = self.owner?;
        let mut spans = faults.during(Node::Backend(owner), since, at);
        let death = spans.find(|it| it.fault == Fault::Dead)?.from;
        (self.lacked_coverage <= death).then_some(death)
    }
}
