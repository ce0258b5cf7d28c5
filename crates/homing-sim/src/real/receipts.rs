//! The check that every photo with a receipt is whole on some backend's disk.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use aws_lc_rs::digest::{SHA256, digest};
use homing_courier::protocol::test_photo;
use walkdir::WalkDir;

use super::Share;
use crate::world::Shard;

pub type Digest = [u8; 32];

/// The photos that a shard's phones hold receipts for.
pub fn of_shard(shard: &Shard) -> Vec<Digest> {
    let photos = shard
        .receipts()
        .map(|(driver, delivery, size)| test_photo(&driver, delivery, size as usize));
    photos.map(|photo| sha256(&photo)).collect()
}

/// The files in the photo store under `dir`.
pub fn stored(dir: &Path) -> anyhow::Result<Vec<Digest>> {
    let mut digests = Vec::new();
    for entry in WalkDir::new(dir.join("photos/v1/photos")) {
        let entry = entry?;
        if entry.file_type().is_file() {
            digests.push(sha256(&fs::read(entry.path())?));
        }
    }
    Ok(digests)
}

/// Notes the outcome, and returns whether no photo is missing.
pub fn check(shares: &[Share], notes: &mut Vec<String>) -> bool {
    let stored: HashSet<_> = shares.iter().flat_map(|share| &share.stored).collect();
    let receipts = || shares.iter().flat_map(|share| &share.receipts);
    let missing = receipts()
        .filter(|digest| !stored.contains(*digest))
        .count();
    if let count @ 1.. = receipts().count() {
        notes.push(format!(
            "Of {count} photos with a receipt, {missing} are not whole on disk."
        ));
    }
    missing == 0
}

fn sha256(bytes: &[u8]) -> Digest {
    digest(&SHA256, bytes)
        .as_ref()
        .try_into()
        .expect("SHA-256 gives 32 bytes")
}
