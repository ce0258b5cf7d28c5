//! The run's photo store, as an operator uses it: made before the run, and read back after it.

use std::process::{Command, Output};
use std::time::{Duration, Instant};

use anyhow::Context;
use homing_courier::protocol::test_photo;

use super::Plan;
use super::install::{self, Install};
use crate::check::{Receipt, Results};

/// Photos that are read at once.
const READERS: usize = 8;
/// How `homing photos read` exits when the store answers that it has no such photo.
const NO_PHOTO: i32 = 1;
/// How long the store may take to get over the run's last fault, and the pause between tries.
const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(200);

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
    // Only a service can be away for a while. A folder that fails stays failed.
    let is_bucket = plan.all_settings().any(|it| it.contains("s3://"));
    let give_up_at = Instant::now() + PATIENCE * u32::from(is_bucket);
    let check = |receipts: &[Receipt]| {
        let mut results = Results::default();
        for receipt in receipts {
            let (driver, delivery) = (&receipt.driver, &receipt.delivery);
            let mut read = photos(plan, install, &["read", driver.as_str(), delivery.as_str()]);
            let read = patiently(&mut read, give_up_at)?;
            let is_whole = || read.stdout == test_photo(driver, delivery, receipt.size as usize);
            match read.status.code() {
                Some(0) => results.check_receipt(at, receipt, Some(is_whole())),
                Some(NO_PHOTO) => results.check_receipt(at, receipt, None),
                _ => results.note_unreadable(at, receipt, &String::from_utf8_lossy(&read.stderr)),
            }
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

/// Runs a read again while the store fails to answer. An answer is final, whatever it is.
fn patiently(read: &mut Command, give_up_at: Instant) -> anyhow::Result<Output> {
    loop {
        let output = read.output().context("cannot run `homing photos`")?;
        if matches!(output.status.code(), Some(0 | NO_PHOTO)) || Instant::now() >= give_up_at {
            return Ok(output);
        }
        std::thread::sleep(PAUSE);
    }
}

fn photos(plan: &Plan, install: &Install, words: &[&str]) -> Command {
    let mut command = install.command(["photos"]);
    for setting in plan.all_settings() {
        command.args(["--set", &setting]);
    }
    command.args(words);
    command
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The exit code that counts, of a read that gives each of `codes` in turn.
    fn final_code(codes: &str, patience: Duration) -> Option<i32> {
        let dir = tempfile::tempdir().unwrap();
        let script = format!("set -- {codes}; echo >>tries; shift $(wc -l <tries); exit $1");
        let mut read = Command::new("sh");
        read.current_dir(&dir).args(["-c", &script]);
        let output = patiently(&mut read, Instant::now() + patience);
        output.unwrap().status.code()
    }

    #[test]
    fn a_store_that_does_not_answer_is_asked_again_and_a_missing_photo_is_not() {
        assert_eq!(final_code("- 2 2 0", PATIENCE), Some(0));
        assert_eq!(final_code("- 2 1 0", PATIENCE), Some(NO_PHOTO));
        assert_eq!(final_code("- 2 0", Duration::ZERO), Some(2));
    }
}
