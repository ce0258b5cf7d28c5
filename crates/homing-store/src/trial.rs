//! A write that stands for a photo, to find out how a store does when no photo shows it.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::claims::Storage;
use crate::shelf::Shelf;

/// A store that is nearly full, or a path that loses large packets, takes a mark but no photo.
const TRIAL_BYTES: usize = 512 * 1024;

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
    let fault = || io::Error::other("the store does not give back what was just written");
    is_whole.then_some(()).ok_or_else(fault)
}
