//! The drivers whose sessions are being traced.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use homing::{Session, Trace};
use parking_lot::Mutex;

use super::inquiry::{LONGEST_TRACE, TRACE_BYTES};
use crate::Name;

/// The most traces on disk, running ones included.
const KEPT: usize = 8;

#[derive(Default)]
pub(crate) struct Traces(Mutex<HashMap<Name, Trace>>);

impl Traces {
    /// Call it for each new session of a driver.
    pub fn follow(&self, driver: &Name, session: &Session) {
        self.running(driver).inspect(|trace| trace.follow(session));
    }

    pub(super) fn running(&self, driver: &Name) -> Option<Trace> {
        self.0
            .lock()
            .get(driver)
            .filter(|it| !it.has_ended())
            .cloned()
    }

    /// Gives the driver's trace this much longer, and says whether it had to begin one. Each gets a
    /// folder in `root`. Only one thread may call this.
    pub(super) fn set(&self, driver: &Name, time: Duration, root: &Path) -> io::Result<bool> {
        let time = time.min(LONGEST_TRACE);
        let running = self.running(driver).inspect(|it| it.end_after(time));
        if running.is_some() || time.is_zero() {
            return Ok(false);
        }
        // Workers take the lock, so it is never held over a call to the disk.
        let mut traces = self.0.lock().clone();
        traces.retain(|_, it| !it.has_ended());
        if traces.len() >= KEPT {
            return Err(io::Error::other(format!(
                "{KEPT} drivers are traced already"
            )));
        }
        let folder = new_folder(root, |old| traces.values().any(|it| it.directory() == old))?;
        let trace = Trace::new(&folder, driver.as_str(), TRACE_BYTES);
        trace.end_after(time);
        traces.insert(driver.clone(), trace);
        *self.0.lock() = traces;
        tracing::info!(%driver, folder = %folder.display(), seconds = time.as_secs(), "tracing a driver");
        Ok(true)
    }
}

/// Names it for the Unix microsecond, and removes the oldest to make room.
fn new_folder(root: &Path, is_in_use: impl Fn(&Path) -> bool) -> io::Result<PathBuf> {
    fs::create_dir_all(root)?;
    let number = |entry: fs::DirEntry| entry.file_name().to_str()?.parse::<u128>().ok();
    let mut numbers = Vec::from_iter(fs::read_dir(root)?.flatten().filter_map(number));
    numbers.sort_unstable();
    let folder = |number: &u128| root.join(number.to_string());
    let spent = numbers.iter().map(folder).filter(|it| !is_in_use(it));
    (spent.take((numbers.len() + 1).saturating_sub(KEPT))).try_for_each(fs::remove_dir_all)?;
    let new = folder(&UNIX_EPOCH.elapsed().unwrap_or_default().as_micros());
    fs::create_dir(&new)?;
    Ok(new)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_trace_takes_the_place_of_one_that_has_ended_and_never_of_one_that_runs() {
        let (root, traces) = (tempfile::tempdir().unwrap(), Traces::default());
        let set = |driver: u64, time| traces.set(&driver.into(), time, root.path());
        let folder = |driver: u64| {
            traces
                .running(&driver.into())
                .unwrap()
                .directory()
                .to_owned()
        };
        for driver in 0..KEPT as u64 {
            assert!(set(driver, Duration::MAX).unwrap());
        }
        assert!(!set(0, LONGEST_TRACE).unwrap());
        assert!(set(99, LONGEST_TRACE).is_err());

        let ended = folder(3);
        assert!(!set(3, Duration::ZERO).unwrap());
        assert!(ended.exists() && set(99, LONGEST_TRACE).unwrap());
        assert!(!ended.exists() && folder(0).exists());
        assert_eq!(fs::read_dir(&root).unwrap().count(), KEPT);
    }
}
