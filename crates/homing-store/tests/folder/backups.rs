//! Backups that hold what is not theirs to bring back.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};

use homing_store::{Imported, PhotoStore, Selection};
use tempfile::TempDir;

use crate::tools::verify;
use crate::{copy, handle, listed, new_store, send};

fn of_driver(driver: &str) -> Selection {
    Selection {
        driver: Some(driver.into()),
        ..Selection::default()
    }
}

fn lose_ledger(root: &Path) {
    for file in fs::read_dir(root.join("v2")).unwrap().flatten() {
        if file.file_name().to_string_lossy().starts_with("ledger") {
            fs::remove_file(file.path()).unwrap();
        }
    }
}

async fn drivers(store: &PhotoStore) -> Vec<String> {
    Vec::from_iter(listed(store).await.into_iter().map(|it| it.driver))
}

/// A backup that has Bob's file under Ann's names. Cat has sent the same bytes as Bob.
async fn swapped_backup(has_ledger: bool, keeps_links: bool) -> TempDir {
    let ((root, store), backup) = (new_store(), TempDir::new().unwrap());
    send(&store, "bob", "1", b"parcel").await.unwrap();
    copy(root.path(), backup.path());
    let (bobs, at) = (backup.path().join("v1/photos/bob/1"), backup.path());
    for (driver, photo) in [("ann", b"porch!"), ("cat", b"parcel")] {
        send(&store, driver, "1", photo).await.unwrap();
    }
    let photos = listed(&store).await;
    for area in ["v1/photos/ann", "v2/photos/ann", "v2/photos/cat"] {
        fs::create_dir(at.join(area)).unwrap();
    }
    // Bob's photo is a minute older than Ann's.
    let stored = SystemTime::now() - Duration::from_secs(60);
    let date = |file: &Path| File::open(file).unwrap().set_modified(stored).unwrap();
    date(&bobs);
    fs::remove_file(at.join(&photos[1].key)).unwrap();
    for name in [&photos[0].key, "v1/photos/ann/1"] {
        match keeps_links {
            true => fs::hard_link(&bobs, at.join(name)).unwrap(),
            false => drop(fs::copy(&bobs, at.join(name)).unwrap()),
        }
        date(&at.join(name));
    }
    fs::copy(root.path().join(&photos[2].key), at.join(&photos[2].key)).unwrap();
    if !has_ledger {
        lose_ledger(at);
    }
    backup
}

#[tokio::test]
async fn no_recovery_gives_a_receipt_to_another_items_file() {
    for [has_ledger, keeps_links] in [[true, true], [true, false], [false, true], [false, false]] {
        let backup = swapped_backup(has_ledger, keeps_links).await;
        let store = handle(backup.path());
        let doubted = store.recover().await.unwrap().doubted;
        assert!(doubted.contains_key("v1/photos/ann/1"));
        store.delete(&of_driver("bob"), true).await.unwrap();
        store.recover().await.unwrap();
        assert_eq!(verify(&store, false).await, [""; 0]);
        assert_eq!(drivers(&store).await, ["cat"], "{has_ledger} {keeps_links}");
    }
}

#[tokio::test]
async fn no_import_gives_a_receipt_to_another_items_file() {
    for keeps_links in [true, false] {
        let (backup, (_root, store)) = (swapped_backup(false, keeps_links).await, new_store());
        let mut failed = Vec::new();
        let note = |path, outcome: std::io::Result<Imported>| {
            failed.extend(outcome.err().map(|it| (path, it.to_string())));
        };
        store.import(backup.path(), note).await.unwrap();
        let anns = backup.path().join("v1/photos/ann/1");
        assert!(failed.iter().any(|it| it.0 == anns), "{failed:?}");
        assert!(failed.iter().all(|it| it.1.contains("the same file")));
        store.delete(&of_driver("bob"), true).await.unwrap();
        assert_eq!(drivers(&store).await, ["cat"], "{keeps_links}");
    }
}

#[tokio::test]
async fn equal_photos_that_a_tool_has_joined_keep_their_receipts() {
    let (root, store) = new_store();
    for driver in ["ann", "bob"] {
        send(&store, driver, "1", b"parcel").await.unwrap();
    }
    let photos = listed(&store).await;
    let [anns, bobs] = [0, 1].map(|it| root.path().join(&photos[it].key));
    fs::remove_file(&anns).unwrap();
    fs::hard_link(bobs, anns).unwrap();
    store.recover().await.unwrap();
    assert_eq!(verify(&store, false).await, [""; 0]);
    assert_eq!(listed(&store).await, photos);
}

/// A store that has lost its ledger, and whose two equal photos are one file this much older than the later. Gives its names too.
async fn joined_store(age: Duration) -> (TempDir, Vec<String>) {
    let ((root, store), backup) = (new_store(), TempDir::new().unwrap());
    let drivers = ["ann", "bob"];
    for driver in drivers {
        send(&store, driver, "1", b"parcel").await.unwrap();
    }
    copy(root.path(), backup.path());
    lose_ledger(backup.path());
    let mut keys = Vec::from_iter(drivers.map(|it| format!("v1/photos/{it}/1")));
    keys.extend(listed(&store).await.into_iter().map(|it| it.key));
    let file = backup.path().join(&keys[0]);
    for key in &keys[1..] {
        fs::remove_file(backup.path().join(key)).unwrap();
        fs::hard_link(&file, backup.path().join(key)).unwrap();
    }
    let made_us = *homing_ledger::key_times_us(&keys[3]).unwrap().end();
    let made = SystemTime::UNIX_EPOCH + Duration::from_micros(made_us);
    File::open(file).unwrap().set_modified(made - age).unwrap();
    (backup, keys)
}

#[tokio::test]
async fn joined_photos_that_no_swap_could_make_get_their_lost_receipts_back() {
    let (root, _) = joined_store(Duration::ZERO).await;
    let store = handle(root.path());
    assert!(store.recover().await.unwrap().doubted.is_empty());
    assert_eq!(drivers(&store).await, ["ann", "bob"]);

    // A swap within a second lacks one of the names.
    for lacking in 0..4 {
        let (root, keys) = joined_store(Duration::ZERO).await;
        fs::remove_file(root.path().join(&keys[lacking])).unwrap();
        let created = handle(root.path()).recover().await.unwrap();
        assert_eq!((created.photos, created.doubted.len()), (0, 3));
    }
}

#[tokio::test]
async fn joined_photos_that_may_be_swapped_are_named_until_they_are_copied_back() {
    let (root, keys) = joined_store(Duration::from_secs(60)).await;
    let store = handle(root.path());
    let doubted = store.recover().await.unwrap().doubted;
    assert_eq!(Vec::from_iter(doubted.keys().cloned()), keys);
    assert_eq!(store.recover().await.unwrap().doubted, doubted);
    assert_eq!(drivers(&store).await, [""; 0]);
    for (key, aside) in doubted {
        fs::copy(root.path().join(&aside), root.path().join(key)).unwrap();
        fs::remove_file(root.path().join(aside)).unwrap();
    }
    assert!(store.recover().await.unwrap().doubted.is_empty());
    assert_eq!(verify(&store, false).await, [""; 0]);
    assert_eq!(drivers(&store).await, ["ann", "bob"]);
}

#[tokio::test]
async fn a_forgotten_photo_that_is_sent_again_gets_its_lost_receipt_back() {
    let ((root, store), backup) = (new_store(), TempDir::new().unwrap());
    send(&store, "ann", "1", b"parcel").await.unwrap();
    store.delete(&of_driver("ann"), true).await.unwrap();
    copy(root.path(), backup.path());
    send(&store, "ann", "1", b"parcel").await.unwrap();
    copy(
        &root.path().join("v2/photos"),
        &backup.path().join("v2/photos"),
    );
    let restored = handle(backup.path());
    restored.recover().await.unwrap();
    assert_eq!(drivers(&restored).await, ["ann"]);
}

#[tokio::test]
async fn an_import_counts_each_erased_item_once() {
    let ((root, source), (_root, store)) = (new_store(), new_store());
    for driver in ["ann", "bob", "cat", "dan"] {
        send(&source, driver, "1", b"parcel").await.unwrap();
    }
    let counts = async || {
        let mut all = Vec::new();
        let note = |_, outcome: std::io::Result<Imported>| all.push(outcome.unwrap());
        store.import(root.path(), note).await.unwrap();
        [Imported::New, Imported::Present, Imported::Erased]
            .map(|kind| all.iter().filter(|it| **it == kind).count())
    };
    source.delete(&of_driver("ann"), false).await.unwrap();
    assert_eq!(counts().await, [3, 0, 1]);
    source.delete(&of_driver("bob"), false).await.unwrap();
    store.delete(&of_driver("cat"), false).await.unwrap();
    assert_eq!(counts().await, [0, 1, 3]);
}

#[tokio::test]
async fn a_move_that_is_given_up_gives_no_orphan_a_receipt() {
    let ((root, source), (_root, store)) = (new_store(), new_store());
    send(&source, "ann", "1", b"parcel").await.unwrap();
    let orphan = format!("v2/photos/ann/2.{:024}", 0);
    for file in [&orphan, "v1/photos/ann/not.a.photo"] {
        fs::write(root.path().join(file), "blurred").unwrap();
    }
    let mut has_failed = false;
    let note = |_, outcome: std::io::Result<Imported>| has_failed |= outcome.is_err();
    store.move_in(root.path(), note).await.unwrap();
    assert!(has_failed);
    let source = PhotoStore::open(root.path()).unwrap();
    send(&source, "ann", "2", b"retaken").await.unwrap();
}
