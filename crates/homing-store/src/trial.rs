//! A write that stands for a photo, to find out how a store does when no photo shows it.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::label::Written;
use crate::shelf::Shelf;
use crate::spool::Spool;
use crate::threads::{RUNTIME, blocking};

/// A store that is nearly full, or a path that loses large packets, takes a small write but no photo.
pub(crate) const TRIAL_BYTES: usize = 512 * 1024;

#[derive(Debug, thiserror::Error)]
#[error("the store does not give back what was just written")]
pub(crate) struct Garbled;

/// A photo that nobody has tried for this long no longer sets how much `$TMPDIR` must take.
const SIZE_LASTS: Duration = Duration::from_secs(15);

/// The largest spool that has failed since a trial last passed, and when one last failed.
#[derive(Debug, Default)]
pub(crate) struct FailedSpool(Mutex<Option<(u64, Instant)>>);

impl FailedSpool {
    pub fn note(&self, size: u64) {
        let (mut failed, now) = (self.0.lock(), Instant::now());
        *failed = Some((failed.map_or(0, |it| size_to_try(it, now)).max(size), now));
    }
}

fn size_to_try((size, failed_at): (u64, Instant), now: Instant) -> u64 {
    match now - failed_at < SIZE_LASTS {
        true => size,
        false => size.min(TRIAL_BYTES as u64),
    }
}

/// Sees that `$TMPDIR` now takes as much as the photos that lately failed there, and gives bytes back.
pub(crate) async fn try_spool(spool: &FailedSpool) -> io::Result<()> {
    let Some(failed) = *spool.0.lock() else {
        return Ok(());
    };
    let size = size_to_try(failed, Instant::now());
    let tried = blocking(move || {
        let (piece, mut spool) = (vec![1; TRIAL_BYTES], Spool::new(None)?);
        spool.write(&[&piece])?;
        spool.read()?;
        let mut spool = Spool::new(None)?;
        while spool.bytes < size {
            spool.write(&[&piece])?;
        }
        io::Result::Ok(())
    });
    tried.await?;
    spool.0.lock().take_if(|it| *it == failed);
    Ok(())
}

/// Writes `bytes` bytes, and reads them back. The caller deletes them.
pub(crate) async fn write_and_read(
    shelf: &Shelf,
    key: &str,
    bytes: usize,
    label: Option<Written>,
) -> io::Result<()> {
    let mut contents = vec![0; bytes];
    fastrand::fill(&mut contents);
    let contents = [Bytes::from(contents)];
    shelf.put(key, &contents, label).await?;
    let is_whole = shelf.get(key).await?.as_slice() == contents;
    is_whole.then_some(()).ok_or(io::Error::other(Garbled))
}

/// Deletes a trial's object in the background, however the trial ends. `verify` clears what this leaves.
pub(crate) struct Leftover(pub Shelf, pub String);

impl Drop for Leftover {
    fn drop(&mut self) {
        let (shelf, key) = (self.0.clone(), std::mem::take(&mut self.1));
        RUNTIME.spawn(async move { shelf.delete(&key).await });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_photo_too_large_to_spool_is_forgotten_once_nobody_tries_it() {
        let (size, at) = (12_000_000, Instant::now());
        assert_eq!(size_to_try((size, at), at), size);
        assert_eq!(size_to_try((size, at), at + SIZE_LASTS), TRIAL_BYTES as u64);
    }
}
