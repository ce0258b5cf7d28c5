//! The store on real folders, through its public interface.

mod photos;
mod uploads;
mod watching;

use std::future::poll_fn;
use std::path::Path;

use homing_store::{PhotoStore, Progress, StoreError, Upload};
use tempfile::TempDir;

fn new_store() -> (TempDir, PhotoStore) {
    let root = TempDir::new().unwrap();
    let store = PhotoStore::open(root.path()).unwrap();
    (root, store)
}

fn count(directory: impl AsRef<Path>) -> usize {
    std::fs::read_dir(directory).unwrap().count()
}

/// How many unfinished photos have a file.
fn drafts(root: &TempDir) -> usize {
    let lanes = std::fs::read_dir(root.path().join("v1/incoming")).unwrap();
    lanes.map(|lane| count(lane.unwrap().path())).sum()
}

/// Offers all of `bytes`, as a backend's session does.
async fn offer(upload: &mut Upload, mut bytes: &[u8]) -> Result<(), StoreError> {
    while !bytes.is_empty() {
        let (taken, rest) = bytes.split_at(upload.room().min(bytes.len()));
        upload.push(taken);
        bytes = rest;
        if taken.is_empty()
            && let Progress::Done(outcome) = poll_fn(|cx| upload.poll(cx)).await
        {
            return outcome;
        }
    }
    Ok(())
}

async fn finish(mut upload: Upload) -> Result<(), StoreError> {
    upload.finish();
    loop {
        if let Progress::Done(outcome) = poll_fn(|cx| upload.poll(cx)).await {
            return outcome;
        }
    }
}

async fn send(
    store: &PhotoStore,
    driver: &str,
    delivery: &str,
    photo: &[u8],
) -> Result<(), StoreError> {
    let mut upload = store.upload(driver, delivery);
    offer(&mut upload, photo).await?;
    finish(upload).await
}

/// The limit is far above what any step needs, even on a busy machine.
async fn until(what: &str, mut holds: impl FnMut() -> bool) {
    for _ in 0..6000 {
        if holds() {
            return;
        }
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    panic!("gave up waiting for {what}");
}
