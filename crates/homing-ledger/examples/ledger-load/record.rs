//! What the backends were told, and whether the ledger still agrees.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::time::{Duration, SystemTime};

use homing_ledger::*;

#[derive(Default)]
pub struct Record {
    started_us: u64,
    answers: Vec<(Claim, Claimed)>,
    /// For each part, the last event before the load, and those that the relay read.
    events: Vec<(u64, Vec<Event>)>,
    pub revocations: Vec<Revocation>,
    errors: u64,
    receipts: Vec<Duration>,
    pub renewals: Vec<Duration>,
    relayed: Vec<Duration>,
}

fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

impl Record {
    pub fn new(last_events: impl Iterator<Item = u64>) -> Self {
        Self {
            started_us: now_us(),
            events: last_events.map(|last| (last, Vec::new())).collect(),
            ..Self::default()
        }
    }

    pub fn answer(&mut self, claim: Claim, answer: Claimed, wait: Option<Duration>) {
        if matches!(answer, Claimed::New(_) | Claimed::Repeat(_)) {
            self.receipts.extend(wait);
        }
        self.answers.push((claim, answer));
    }

    pub fn error(&mut self, error: &Error) {
        self.errors += 1;
        if self.errors.is_power_of_two() {
            eprintln!("error {}: {error}", self.errors);
        }
    }

    pub fn relayed(&mut self, part: usize, events: Vec<Event>, timed: bool) {
        let now_us = now_us();
        let waits = events
            .iter()
            .map(|event| Duration::from_micros(now_us.saturating_sub(event.at_us)));
        self.relayed.extend(waits.filter(|_| timed));
        self.events[part].1.extend(events);
    }

    pub fn timings(&mut self, elapsed: Duration) -> String {
        let rate = self.receipts.len() as f64 / elapsed.as_secs_f64();
        let [receipts, renewals, events] =
            [&mut self.receipts, &mut self.renewals, &mut self.relayed].map(|waits| {
                waits.sort();
                let at = |share: f64| {
                    waits
                        .get((waits.len() as f64 * share) as usize)
                        .map_or(f64::NAN, Duration::as_secs_f64)
                        * 1e3
                };
                format!("{:.1}/{:.0}/{:.0}", at(0.5), at(0.99), at(0.999))
            });
        let errors = self.errors;
        format!(
            "{rate:.0} receipts/s; p50/p99/p99.9 in ms: receipts {receipts}, renewals {renewals}, events {events}; {errors} errors"
        )
    }

    pub async fn check(self, ledger: &Ledger) -> Result<Verdict, Error> {
        let mut verdict = Verdict {
            answers: self.answers.len(),
            wrong: BTreeMap::new(),
        };
        let mut photos = HashMap::new();
        for (part, (before, relayed)) in self.events.iter().enumerate() {
            let mut list = List {
                since_us: self.started_us,
                ..List::default()
            };
            let mut keys = HashSet::new();
            while let page @ [.., last] = &ledger.run_on(part, &list).await?[..] {
                list.after = Some(last.clone());
                keys.extend(page.iter().map(|photo| photo.key.clone()));
                photos.extend(
                    page.iter()
                        .map(|photo| ((photo.driver.clone(), photo.item.clone()), photo.clone())),
                );
            }
            let mut kept: Vec<Event> = Vec::new();
            loop {
                let after = kept.last().map_or(*before, |event| event.number);
                match ledger
                    .run_on(part, &ReadEvents { after, limit: 2000 })
                    .await?
                    .events
                {
                    page if page.is_empty() => break,
                    page => kept.extend(page),
                }
            }
            let mut counts = HashMap::new();
            for (index, event) in kept.iter().enumerate() {
                let count = counts.entry(event.origin.backend).or_insert(0);
                *count += 1;
                verdict.require(
                    event.number == before + 1 + index as u64 && event.backend_number == *count,
                    "gaps in events",
                );
                verdict.require(
                    keys.remove(&event.key),
                    "events without a photo of their own",
                );
            }
            verdict.require(keys.is_empty(), "parts with photos that have no event");
            verdict.require(
                kept == *relayed,
                "parts whose events changed after they were read",
            );
        }

        let mut receipted = HashMap::new();
        for (claim, answer) in &self.answers {
            let delivery = (claim.driver.clone(), claim.item.clone());
            let held = photos.get(&delivery);
            match answer {
                Claimed::New(photo) | Claimed::Repeat(photo) => {
                    verdict.require(
                        held == Some(photo) && photo.digest == Some(claim.digest),
                        "lost receipts",
                    );
                    verdict.require(
                        *receipted.entry(delivery).or_insert(claim.digest) == claim.digest,
                        "doubled receipts",
                    );
                }
                Claimed::Conflict => verdict.require(
                    held.is_some_and(|photo| photo.digest != Some(claim.digest)),
                    "false conflicts",
                ),
                _ => verdict.require(false, "refusals"),
            }
        }

        let (mut listed, mut read) = (HashSet::new(), Some(ReadRevocations { after: 0, epoch: 0 }));
        while let Some(next) = read {
            let page = ledger.run(&next).await?;
            listed.extend(
                page.revocations
                    .into_iter()
                    .map(|revocation| revocation.driver),
            );
            read = page.more.then_some(ReadRevocations {
                after: page.revision,
                epoch: page.epoch,
            });
        }
        for Revocation { driver, .. } in self.revocations {
            let is_listed = listed.contains(&driver);
            let claim = Claim {
                driver,
                label: crate::LABEL.into(),
                ..Claim::default()
            };
            let answer = ledger.run(&claim).await?;
            verdict.require(
                is_listed && matches!(answer, Claimed::Revoked | Claimed::Closed(_)),
                "lost revocations",
            );
        }
        for head in ledger.run_everywhere(&ReadHead).await? {
            verdict.require(head.state == State::Open, "parts found to be restored");
        }
        Ok(verdict)
    }
}

pub struct Verdict {
    answers: usize,
    wrong: BTreeMap<&'static str, u64>,
}

impl Verdict {
    fn require(&mut self, kept: bool, otherwise: &'static str) {
        if !kept {
            *self.wrong.entry(otherwise).or_default() += 1;
        }
    }

    pub fn is_clean(&self) -> bool {
        self.wrong.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.is_clean() {
            true => write!(f, "all {} answers are right", self.answers),
            false => write!(
                f,
                "of {} answers, these are wrong: {:?}",
                self.answers, self.wrong
            ),
        }
    }
}
