//! The run's photo store, as an operator uses it: made before the run, and read back after it.

use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use homing_courier::protocol::test_photo;

use super::Plan;
use super::install::{self, Install};
use crate::check::{Receipt, Results};

/// Photos that are read at once.
const READERS: usize = 8;

pub fn create_store(plan: &Plan, install: &Install) -> anyhow::Result<()> {
    install::finish(&mut photos(plan, install, &["create"]))
}

/// Judges P10 by reading back each photo that a phone of this machine has a receipt for.
pub fn read_back(
    plan: &Plan,
    install: &Install,
    at: Duration,
    receipts: &[Receipt],
) -> anyhow::Result<Results> {
    let check = |receipts: &[Receipt]| {
        let mut results = Results::default();
        for receipt in receipts {
            let (driver, delivery) = (&receipt.driver, &receipt.delivery);
            let mut read = photos(plan, install, &["read", driver.as_str(), delivery.as_str()]);
            let read = read.output().context("cannot run `homing photos`")?;
            let is_whole = || read.stdout == test_photo(driver, delivery, receipt.size as usize);
            results.check_receipt(at, receipt, read.status.success().then(is_whole));
        }
        anyhow::Ok(results)
    };
    std::thread::scope(|scope| {
        let parts = receipts.chunks(receipts.len().div_ceil(READERS).max(1));
        let readers: Vec<_> = parts.map(|part| scope.spawn(move || check(part))).collect();
        let mut results = Results::default();
        for reader in readers {
            results.merge(super::join(reader)??);
        }
        Ok(results)
    })
}

fn photos(plan: &Plan, install: &Install, words: &[&str]) -> Command {
    let mut command = install.command(["photos"]);
    for setting in plan.all_settings() {
        command.args(["--set", &setting]);
    }
    command.args(words);
    command
}
