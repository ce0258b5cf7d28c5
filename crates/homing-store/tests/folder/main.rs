//! The store on real folders, through its public interface.

mod backups;
mod earlier;
mod items;
mod moves;
mod photos;
mod tools;
mod uploads;
mod watching;

use std::future::poll_fn;
use std::path::Path;
use std::process::Command;

use futures_util::TryStreamExt;
use homing_store::{
    Location, Photo, PhotoStore, Progress, Selection, Settings, StoreError, Upload,
};
use tempfile::TempDir;

fn new_store() -> (TempDir, PhotoStore) {
    let root = TempDir::new().unwrap();
    let store = PhotoStore::open(root.path()).unwrap();
    (root, store)
}

fn count(directory: impl AsRef<Path>) -> usize {
    std::fs::read_dir(directory).unwrap().count()
}

/// How many unfinished photos have a file, with a name or without.
fn drafts(root: &TempDir) -> usize {
    let incoming = root.path().join("v2/incoming");
    let open = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
    let open = open.filter_map(|it| std::fs::read_link(it.path()).ok());
    open.filter(|it| it.starts_with(&incoming)).count()
}

/// A handle that has not looked at the folder.
fn handle(root: &Path) -> PhotoStore {
    PhotoStore::new(Location::Folder(root.into()), Settings::default()).unwrap()
}

fn copy(from: &Path, to: &Path) {
    let copied = Command::new("cp").arg("-aT").args([from, to]).status();
    assert!(copied.unwrap().success());
}

async fn listed(store: &PhotoStore) -> Vec<Photo> {
    let mut photos: Vec<_> = store
        .list(&Selection::default())
        .try_collect()
        .await
        .unwrap();
    photos.sort_by_key(|it| (it.driver.clone(), it.item.clone()));
    photos
}

fn is_conflict(outcome: Result<(), StoreError>) -> bool {
    matches!(outcome, Err(StoreError::Conflict))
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
