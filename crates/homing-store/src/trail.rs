//! What a backend remembers of its store, so that even alone it can tell an older one or another.
//!
//! Each minute it leaves a *step* in the store, which is an empty object named by the time, and
//! notes that step on its own disk. A store with neither that step nor a later one is not the one that
//! gave its receipts. An operator who creates a store leaves a step that serves for every backend.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use tempfile::NamedTempFile;

use crate::claims::Storage;
use crate::layout::{self, CHECKS};
use crate::shelf::Shelf;
use crate::threads::blocking;

const STEP_EVERY: Duration = Duration::from_secs(60);
/// The name under which operators leave their steps.
const OPERATOR: &str = "operator";

pub(crate) struct Trail {
    /// It holds `NAME STEP LOCATION`.
    file: Option<PathBuf>,
    name: String,
    /// The last step, in microseconds of Unix time.
    last: Option<u64>,
    stepped: Option<Instant>,
}

impl Trail {
    /// A file that is missing, damaged or about another location starts a new trail.
    pub async fn load(file: Option<PathBuf>, shelf: &Shelf) -> Self {
        let path = file.clone().unwrap_or_default();
        let text = blocking(|| std::fs::read_to_string(path)).await;
        let known = text.ok().and_then(|text| {
            let text = text.strip_suffix(&format!(" {}", shelf.location))?;
            let (name, step) = text.split_once(' ')?;
            Some((hex::encode(hex::decode(name).ok()?), step.parse().ok()?))
        });
        Self {
            file,
            last: known.as_ref().map(|(_, step)| *step),
            name: known.map_or_else(layout::fresh_name, |(name, _)| name),
            stepped: None,
        }
    }

    pub async fn leads_to(&self, shelf: &Shelf) -> io::Result<bool> {
        let Some(last) = self.last else {
            return Ok(true);
        };
        for name in [&self.name, OPERATOR] {
            let steps = shelf.objects.names(&format!("{CHECKS}/{name}")).await?;
            if steps
                .iter()
                .any(|it| it.parse().is_ok_and(|it: u64| it >= last))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn is_due(&self) -> bool {
        self.stepped.is_none_or(|at| at.elapsed() >= STEP_EVERY)
    }

    /// The store is written first, so that the file never names a step that the store lacks.
    pub async fn extend(&mut self, shelf: &Shelf) -> io::Result<()> {
        let step = now_us().max(self.last.unwrap_or(0).saturating_add(1));
        shelf.write(&key(&self.name, step), Bytes::new()).await?;
        self.stepped = Some(Instant::now());
        if let Some(before) = self.last.replace(step) {
            // What is left is swept away with the marks of dead backends.
            _ = shelf.objects.delete(&key(&self.name, before)).await;
        }
        if let Some(file) = self.file.clone() {
            let text = format!("{} {step} {}", self.name, shelf.location);
            if let Err(error) = blocking(move || save(&file, &text)).await {
                tracing::warn!(%error, "cannot note which photo store is in use");
            }
        }
        Ok(())
    }
}

/// Tells every backend that this is the fleet's store now, whatever it remembers.
pub(crate) async fn vouch(shelf: &Shelf) -> io::Result<()> {
    shelf.write(&key(OPERATOR, now_us()), Bytes::new()).await
}

fn key(name: &str, step: u64) -> String {
    format!("{CHECKS}/{name}/{step}")
}

fn now_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

fn save(file: &Path, text: &str) -> io::Result<()> {
    let mut draft = NamedTempFile::new_in(file.parent().unwrap_or(file))?;
    draft.write_all(text.as_bytes())?;
    draft.as_file().sync_all()?;
    Ok(draft.persist(file).map(drop)?)
}
