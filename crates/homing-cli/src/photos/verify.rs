//! `homing photos verify`.

use std::collections::BTreeMap;
use std::fmt::Write;

use anyhow::{Context, Result, ensure};
use homing_store::{Finding, PhotoStore, Selection};

use crate::operator::NotYet;
use crate::report;

/// Prints a line of JSON for each finding, and reports their counts.
pub async fn run(store: &PhotoStore, selection: &Selection, clear_unclaimed: bool) -> Result<()> {
    let mut counts = BTreeMap::<&str, u64>::new();
    let note = |finding| {
        let (kind, photo) = match finding {
            Ok(Finding::Missing(photo)) => ("missing", photo),
            Ok(Finding::Damaged(photo)) => ("damaged", photo),
            Ok(Finding::Mended(photo)) => ("mended", photo),
            Ok(Finding::Recorded(photo)) => ("recorded", photo),
            Ok(Finding::Cleared(photo)) => ("cleared", photo),
            Ok(Finding::Unclaimed(photo)) => ("unclaimed", photo),
            Ok(Finding::Rival(photo)) => ("rival", photo),
            Ok(Finding::Undecided(photo)) => ("undecided", photo),
            Err(error) => {
                *counts.entry("unchecked").or_default() += 1;
                return report(format_args!("cannot verify: {error}"));
            }
        };
        *counts.entry(kind).or_default() += 1;
        let mut line = super::to_json(&photo);
        line["finding"] = kind.into();
        _ = crate::print(line.to_string());
    };
    let whole = store.verify(selection, clear_unclaimed, note).await;
    let whole = whole.with_context(|| format!("cannot verify {}", store.location()))?;
    let mut summary = format!("{whole} photos are whole");
    for (kind, count) in &counts {
        write!(summary, ", {count} {kind}")?;
    }
    report(format_args!("{summary}"));
    ensure!(
        !counts.contains_key("unchecked"),
        "some photos were not checked: mend the causes above, and run this again"
    );
    let is_sound = !["missing", "damaged", "rival", "undecided"]
        .iter()
        .any(|it| counts.contains_key(it));
    ensure!(is_sound, NotYet("some receipts lack their photos".into()));
    Ok(())
}
