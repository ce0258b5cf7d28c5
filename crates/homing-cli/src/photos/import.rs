//! `homing photos import`.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use homing_store::{Imported, PhotoStore};

use crate::operator::NotYet;
use crate::report;

const REPORT_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct ImportCounts {
    new: u64,
    present: u64,
    conflicts: u64,
    failed: u64,
    revocations: u64,
    set_aside: u64,
    erased: u64,
}

pub async fn run(store: &PhotoStore, folders: &[PathBuf], is_final: bool) -> Result<()> {
    for folder in folders {
        let is_store = folder.join("v1/photos").is_dir();
        ensure!(
            is_store,
            "{} is not a folder that holds v1/photos",
            folder.display()
        );
    }
    let mut counts = ImportCounts::default();
    for folder in folders {
        (import(store, folder, is_final, &mut counts).await)
            .with_context(|| format!("stopped in {}, after {counts}", folder.display()))?;
    }
    crate::print(counts.to_string())?;
    ensure!(
        counts.failed == 0,
        "some files were not imported: mend the causes above, and run this again"
    );
    if counts.conflicts > 0 {
        return Err(NotYet("some deliveries had two photos, and both are kept".into()).into());
    }
    Ok(())
}

async fn import(
    store: &PhotoStore,
    folder: &Path,
    is_final: bool,
    counts: &mut ImportCounts,
) -> Result<()> {
    let mut reported = Instant::now();
    let count = |file: PathBuf, outcome| {
        match outcome {
            Ok(Imported::New) => counts.new += 1,
            Ok(Imported::Present) => counts.present += 1,
            Ok(Imported::Erased) => counts.erased += 1,
            Ok(Imported::Revocation) => counts.revocations += 1,
            Ok(Imported::SetAside) => counts.set_aside += 1,
            Ok(Imported::Conflict(key)) => {
                counts.conflicts += 1;
                _ = crate::print(format!("conflict: {} is kept as {key}", file.display()));
            }
            Err(error) => {
                counts.failed += 1;
                report(format_args!("cannot import {}: {error}", file.display()));
            }
        }
        if reported.elapsed() >= REPORT_EVERY {
            report(format_args!("in {}: {counts}", folder.display()));
            reported = Instant::now();
        }
    };
    match is_final {
        true => Ok(store.move_in(folder, count).await?),
        false => Ok(store.import(folder, count).await?),
    }
}

impl fmt::Display for ImportCounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} imported, {} already there, {} in conflict, {} failed",
            self.new, self.present, self.conflicts, self.failed
        )?;
        if self.erased > 0 {
            write!(f, "; {} had been erased, and stay so", self.erased)?;
        }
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
