//! A dispatcher that has its updates kept, and the rules for those. It sends each driver one update
//! at a time, until that is read or kept.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use homing_ledger::{Collect, Model};

use super::checker::Rule;
use crate::message::{Purpose, Push, Verdict};

const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct KeptUpdates(BTreeMap<String, Driver>);

#[derive(Default)]
struct Driver {
    /// Every sequence below this has been answered `read` or `kept`.
    confirmed: u64,
    asked_at: Option<Duration>,
    /// What each phone has shown.
    shown: [BTreeSet<u64>; 2],
}

impl KeptUpdates {
    /// The driver's next request, unless the last may yet be answered.
    pub fn next(&mut self, now: Duration, name: &str) -> Option<Push> {
        let driver = self.0.entry(name.into()).or_default();
        if driver.asked_at.is_some_and(|it| now < it + PATIENCE) {
            return None;
        }
        driver.asked_at = Some(now);
        let sequence = driver.confirmed;
        Some(Push {
            driver: name.into(),
            purpose: Purpose::KeptUpdate {
                seconds: 3600,
                key: has_key(sequence).then_some(7),
            },
            // Its sequences are not those of the plain updates.
            sender: 1,
            sequence: Some(sequence),
            reply: Some(format!("{name} {sequence}")),
            ..Push::default()
        })
    }

    /// Gives the rule that this answer breaks, if any.
    pub fn answered(&mut self, reply: &str, verdict: Verdict, ledger: &mut Model) -> Option<Rule> {
        let (name, sequence) = reply.split_once(' ').expect("`next` wrote it");
        let sequence: u64 = sequence.parse().expect("`next` wrote it");
        let driver = self.0.get_mut(name)?;
        if sequence != driver.confirmed {
            return None;
        }
        driver.asked_at = None;
        driver.confirmed += u64::from(matches!(verdict, Verdict::Read | Verdict::Kept));
        let collect = Collect {
            driver: name.into(),
            answered: Vec::new(),
        };
        let is_committed =
            (ledger.run(0, &collect).updates.iter()).any(|it| it.0.sequence == sequence);
        match verdict {
            Verdict::Read if !driver.has_shown(sequence) => Some(Rule::ReadWasShown),
            Verdict::Kept if !driver.has_shown(sequence) && !is_committed => {
                Some(Rule::KeptIsCommitted)
            }
            Verdict::Read | Verdict::Kept | Verdict::Unknown => None,
            _ => Some(Rule::OneAnswer),
        }
    }

    /// A phone shows none twice, and none after the one that replaces it. A driver's only phone shows
    /// none before an earlier one, unless that is replaced.
    pub fn shown(&mut self, name: &str, phone: usize, sequence: u64) -> Option<Rule> {
        let driver = self.0.get_mut(name)?;
        let mut later = driver.shown[phone].range(sequence..);
        let is_stale = later.any(|&it| it == sequence || has_key(it) && has_key(sequence));
        let is_early = (0..sequence).any(|it| !driver.has_shown(it) && !driver.is_replaced(it));
        driver.shown[phone].insert(sequence);
        (is_stale || is_early).then_some(Rule::KeptOnceAndInOrder)
    }

    /// The drivers who have yet to be shown an update that was kept.
    pub fn waiting(&self) -> Vec<String> {
        let lacks = |driver: &Driver| {
            (0..driver.confirmed).any(|it| !driver.has_shown(it) && !driver.is_replaced(it))
        };
        self.0
            .iter()
            .filter(|it| lacks(it.1))
            .map(|it| it.0.clone())
            .collect()
    }
}

impl Driver {
    fn has_shown(&self, sequence: u64) -> bool {
        self.shown.iter().any(|it| it.contains(&sequence))
    }

    fn is_replaced(&self, sequence: u64) -> bool {
        has_key(sequence) && sequence + 3 <= self.confirmed
    }
}

fn has_key(sequence: u64) -> bool {
    sequence % 3 == 1
}
