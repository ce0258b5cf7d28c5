//! A write that stands for a photo, to find out how a store does when no photo shows it.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::claims::Storage;
use crate::shelf::Shelf;
use crate::spool::Spool;
use crate::threads::blocking;

/// A store that is nearly full, or a path that loses large packets, takes a mark but no photo.
const TRIAL_BYTES: usize = 512 * 1024;
/// The size of a write that only shows that the store takes one.
pub(crate) const PROBE_BYTES: usize = 16;

#[derive(Debug, thiserror::Error)]
#[error("the store does not give back what was just written")]
pub(crate) struct Garbled;

/// Sees that `$TMPDIR` now takes as much as the photo that last failed there, and gives bytes back.
pub(crate) async fn try_spool(shelf: &Shelf) -> io::Result<()> {
    let size = shelf.failed_spool.load(Relaxed);
    if size == 0 {
        return Ok(());
    }
    let tried = blocking(move || {
        let (piece, mut spool) = (vec![1; TRIAL_BYTES], Spool::new()?);
        spool.write(&piece)?;
        spool.read()?;
        let mut spool = Spool::new()?;
        while spool.bytes < size {
            spool.write(&piece)?;
        }
        io::Result::Ok(())
    });
    tried.await?;
    _ = (shelf.failed_spool).compare_exchange(size, 0, Relaxed, Relaxed);
    Ok(())
}

/// Writes as much as a photo, reads it back and deletes it. Gives the time without the deletion.
pub(crate) async fn run(shelf: &Shelf, key: &str) -> io::Result<Duration> {
    let began = Instant::now();
    write_and_read(shelf, key, TRIAL_BYTES).await?;
    let took = began.elapsed();
    shelf.objects.delete(key).await.map(|()| took)
}

pub(crate) async fn write_and_read(shelf: &Shelf, key: &str, len: usize) -> io::Result<()> {
    let mut contents = vec![0; len];
    fastrand::fill(&mut contents);
    let contents = Bytes::from(contents);
    shelf.write(key, contents.clone()).await?;
    let is_whole = shelf.objects.get(key).await? == Some(contents);
    is_whole.then_some(()).ok_or(io::Error::other(Garbled))
}
