//! `homing photos import`.

use std::fmt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use homing_store::{Imported, Location, PhotoStore};

use crate::operator::NotYet;
use crate::report;

const REPORT_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Tally {
    new: u64,
    present: u64,
    conflicts: u64,
    failed: u64,
    revocations: u64,
    set_aside: u64,
}

pub async fn run(store: &PhotoStore, folders: &[PathBuf]) -> Result<()> {
    let mut sources = Vec::new();
    for folder in folders {
        let source = PhotoStore::connect(Location::Folder(folder.clone())).await;
        let fault = || format!("{} is not a folder that holds v1/photos", folder.display());
        sources.push(source.with_context(fault)?);
    }
    let mut tally = Tally::default();
    for (source, folder) in sources.iter().zip(folders) {
        (import(store, source, folder, &mut tally).await)
            .with_context(|| format!("stopped in {}, after {tally}", folder.display()))?;
    }
    crate::print(tally.to_string())?;
    ensure!(
        tally.failed == 0,
        "some files were not imported: mend the causes above, and run this again"
    );
    if tally.conflicts > 0 {
        return Err(NotYet("some deliveries had two photos, and both are kept".into()).into());
    }
    Ok(())
}

async fn import(
    store: &PhotoStore,
    source: &PhotoStore,
    folder: &Path,
    tally: &mut Tally,
) -> Result<()> {
    let mut copies = pin!(store.import_all(source)?);
    let mut reported = Instant::now();
    while let Some((file, outcome)) = copies.next().await {
        match outcome {
            Ok(Imported::New) => tally.new += 1,
            Ok(Imported::Present) => tally.present += 1,
            Ok(Imported::Mark) => tally.revocations += 1,
            Ok(Imported::SetAside) => tally.set_aside += 1,
            Ok(Imported::Conflict(key)) => {
                tally.conflicts += 1;
                crate::print(format!("conflict: {} is kept as {key}", file.display()))?;
            }
            Err(error) => {
                tally.failed += 1;
                report(format_args!("cannot import {}: {error}", file.display()));
            }
        }
        if reported.elapsed() >= REPORT_EVERY {
            report(format_args!("in {}: {tally}", folder.display()));
            reported = Instant::now();
        }
    }
    Ok(())
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} imported, {} already there, {} in conflict, {} failed",
            self.new, self.present, self.conflicts, self.failed
        )?;
        if self.revocations + self.set_aside > 0 {
            write!(
                f,
                "; also {} revocations or lifts, and {} photos that were set aside",
                self.revocations, self.set_aside
            )?;
        }
        Ok(())
    }
}
