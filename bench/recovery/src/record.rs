//! What the crowd counts, and the check of each answer against what the phones have shown.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde_json::{Value, json};

use crate::ABSENT;
use crate::dispatch::Body;

#[derive(Default)]
pub struct Record {
    counts: BTreeMap<String, i64>,
    /// From an update's being due until it was shown.
    pub waits_ms: Vec<u64>,
    drivers: HashMap<u64, Driver>,
}

#[derive(Default)]
struct Driver {
    pushed: u64,
    shown: BTreeSet<u64>,
    /// Those that are `kept`, and neither shown nor replaced. Each has the latest that was pushed before that answer.
    kept: BTreeMap<u64, u64>,
    /// Those that must never be shown.
    denied: BTreeSet<u64>,
}

impl Record {
    pub fn add(&mut self, name: &str, count: i64) {
        *self.counts.entry(name.into()).or_default() += count;
    }

    pub fn require(&mut self, holds: bool, what: &str, detail: impl std::fmt::Debug) {
        if !holds {
            eprintln!("wrong {what}: {detail:?}");
            self.add(&format!("wrong_{what}"), 1);
        }
    }

    /// Gives the number of the driver's next update.
    pub fn push(&mut self, driver: u64) -> u64 {
        self.add("updates", 1);
        let driver = self.drivers.entry(driver).or_default();
        driver.pushed += 1;
        driver.pushed
    }

    /// Unless each `stands_alone`, an update replaces the earlier ones.
    pub fn shown(&mut self, body: Body, stands_alone: bool) {
        let (driver, number) = (self.drivers.entry(body.driver).or_default(), body.number);
        let is_in_order = match stands_alone {
            true => driver.kept.values().all(|&latest| number <= latest),
            false => driver.shown.last() < Some(&number),
        };
        let (is_new, is_denied) = (driver.shown.insert(number), driver.denied.contains(&number));
        let is_settled = |it: &u64, _: &mut u64| *it == number || *it < number && !stands_alone;
        let settled = driver.kept.extract_if(.., is_settled).count();
        self.add("owed_kept", -(settled as i64));
        self.add("shown", 1);
        self.require(is_in_order, "order", body);
        self.require(is_new, "repeat", body);
        self.require(!is_denied, "denial", body);
    }

    /// Says whether the answer is final.
    pub fn answered(
        &mut self,
        body: Body,
        result: &str,
        is_keyed: bool,
        is_only_try: bool,
    ) -> bool {
        let (driver, number) = (self.drivers.entry(body.driver).or_default(), body.number);
        let is_shown = driver.shown.contains(&number);
        let is_replaced = is_keyed && driver.shown.last() > Some(&number);
        let is_owed = result == "kept" && body.driver < ABSENT && !is_shown && !is_replaced;
        driver
            .kept
            .extend(is_owed.then_some((number, driver.pushed)));
        let is_true = match result {
            "read" => is_shown,
            "superseded" => number < driver.pushed,
            "offline" | "backed-up" if is_only_try => driver.denied.insert(number) && !is_shown,
            other => ["offline", "backed-up", "kept", "unknown", "silence"].contains(&other),
        };
        self.add("owed_kept", is_owed.into());
        self.add(result, 1);
        self.require(is_true, result, body);
        !["backed-up", "unknown", "silence"].contains(&result)
    }

    pub fn take_line(&mut self) -> Value {
        let mut line = json!(self.counts);
        self.counts.retain(|name, _| name.starts_with("owed_"));
        let mut waits_ms = std::mem::take(&mut self.waits_ms);
        waits_ms.sort_unstable();
        line["max_p99_ms"] = json!(waits_ms.get(waits_ms.len() * 99 / 100).unwrap_or(&0));
        line
    }
}
