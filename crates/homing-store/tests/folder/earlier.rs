//! Folders that earlier releases wrote.

use std::fs;
use std::os::unix::fs::MetadataExt;

use homing_store::StoreError;
use tempfile::TempDir;

use crate::{handle, is_conflict, listed, send};

#[tokio::test]
async fn a_migration_copies_no_photo_clears_unfinished_writes_and_can_be_repeated() {
    let root = TempDir::new().unwrap();
    for (key, contents) in [
        ("label", "inode 7\n"),
        ("photos/ann/1", "parcel"),
        ("photos/ann/notes.txt", "a stray"),
        ("incoming/3/.tmp1", "half"),
        ("marks/revoked/Zo%C3%AB.5.99", ""),
        ("marks/revoked/bob.5.99", ""),
        ("marks/revoked/bob.6.0", ""),
    ] {
        let file = root.path().join("v1").join(key);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, contents).unwrap();
    }
    let store = handle(root.path());
    store.accept().await.unwrap_err();
    let created = store.create().await.unwrap();
    assert_eq!((created.photos, created.revocations), (1, 3));
    assert_eq!(created.strays, ["v1/photos/ann/notes.txt"]);
    let label = fs::read(root.path().join("v1/label")).unwrap();
    assert_eq!(store.create().await.unwrap(), Default::default());
    assert_eq!(fs::read(root.path().join("v1/label")).unwrap(), label);
    assert!(!root.path().join("v1/incoming").exists());

    store.accept().await.unwrap();
    assert!(is_conflict(send(&store, "ann", "1", b"parcal").await));
    send(&store, "ann", "1", b"parcel").await.unwrap();
    let [photo] = &listed(&store).await[..] else {
        panic!()
    };
    assert_eq!(photo.key, "v1/photos/ann/1");
    assert_eq!(root.path().join(&photo.key).metadata().unwrap().nlink(), 1);
    let outcome = send(&store, "Zoë", "1", b"parcel").await;
    assert!(matches!(outcome, Err(StoreError::Revoked)), "{outcome:?}");
    send(&store, "bob", "1", b"parcel").await.unwrap();
}
