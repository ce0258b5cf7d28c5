//! What is stored, where, and for whom.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use futures_util::TryStreamExt;
use futures_util::future::join_all;
use homing_store::{Limits, PhotoStore, Selection, Sender, StoreError};

use crate::{count, drafts, finish, new_store, offer, send};

#[tokio::test]
async fn a_repeat_is_stored_once_and_a_different_photo_is_refused() {
    let (root, store) = new_store();
    send(&store, "ann", "1", b"parcel").await.unwrap();
    send(&store, "ann", "1", b"parcel").await.unwrap();
    for other in ["parcal", "parce", "parcels", ""] {
        let outcome = send(&store, "ann", "1", other.as_bytes()).await;
        assert!(matches!(outcome, Err(StoreError::Conflict)), "{other}");
    }
    send(&store, "bob", "1", b"letter").await.unwrap();
    assert_eq!(
        fs::read(store.path("ann", "1").unwrap()).unwrap(),
        b"parcel"
    );
    assert_eq!(count(root.path().join("v2/photos/ann")), 1);
}

#[tokio::test]
async fn of_overlapping_uploads_the_first_to_finish_wins() {
    let (root, store) = new_store();
    let mut uploads = Vec::new();
    for ending in ["parcel", "parcel", "letter", "parc"] {
        let mut upload = store.upload("ann", "1");
        let photo = [&[7; 1_200_000], ending.as_bytes()].concat();
        offer(&mut upload, &photo).await.unwrap();
        uploads.push(upload);
    }
    for (upload, wins) in uploads.into_iter().zip([true, true, false, false]) {
        match finish(upload).await {
            Ok(()) => assert!(wins),
            Err(error) => assert!(!wins && matches!(error, StoreError::Conflict)),
        }
    }
    assert_eq!(drafts(&root), 0);
}

#[tokio::test]
async fn of_backends_that_race_with_different_photos_one_wins() {
    let (root, store) = new_store();
    for delivery in (0..20).map(|number| number.to_string()) {
        let race = (0..4).map(async |photo| {
            let backend = PhotoStore::open(root.path()).unwrap();
            send(&backend, "ann", &delivery, &[photo])
                .await
                .ok()
                .map(|()| photo)
        });
        let winners = Vec::from_iter(join_all(race).await.into_iter().flatten());
        assert_eq!(
            store.read("ann", &delivery).await.unwrap().unwrap(),
            winners
        );
    }
}

#[tokio::test]
async fn any_name_is_one_file_inside_the_store_and_is_listed_as_it_was_given() {
    let (root, store) = new_store();
    let longest = "/".repeat(64);
    let names = [
        ".", "..", "../x", "/x", "%2Fx", "a\0b", "a\nb", " ", "a#1", "Zoë", &longest,
    ];
    for name in names {
        send(&store, name, name, name.as_bytes()).await.unwrap();
        let driver = Selection {
            driver: Some(name.into()),
            ..Selection::default()
        };
        let listed: Vec<_> = store.list(&driver).try_collect().await.unwrap();
        let [photo] = &listed[..] else {
            panic!("{listed:?}")
        };
        assert_eq!((&*photo.driver, &*photo.item.delivery), (name, name));
        assert_eq!(store.read(name, name).await.unwrap().unwrap(), name);
    }
    let drivers = fs::read_dir(root.path().join("v1/photos")).unwrap();
    let files = drivers.map(|driver| count(driver.unwrap().path()));
    assert_eq!(Vec::from_iter(files), [1; 11]);
}

#[tokio::test]
async fn other_users_can_read_nothing() {
    fn assert_private(path: &Path) {
        assert_eq!(path.metadata().unwrap().mode() & 0o077, 0, "{path:?}");
        let entries = fs::read_dir(path).into_iter().flatten();
        entries.for_each(|entry| assert_private(&entry.unwrap().path()));
    }
    let parent = tempfile::tempdir().unwrap();
    let root = parent.path().join("photos");
    let store = PhotoStore::open(&root).unwrap();
    send(&store, "ann", "1", b"parcel").await.unwrap();
    assert_private(&root);
}

#[tokio::test]
async fn a_deleted_store_is_not_made_anew_and_does_not_pass_for_an_empty_one() {
    let (root, store) = new_store();
    for area in ["v1", "v2"] {
        fs::remove_dir_all(root.path().join(area)).unwrap();
    }
    send(&store, "ann", "1", b"parcel").await.unwrap_err();
    store.read("ann", "1").await.unwrap_err();
    assert_eq!(count(&root), 0);
}

#[tokio::test]
async fn opening_removes_leftovers_and_spares_uploads_under_way() {
    let (root, store) = new_store();
    fs::create_dir_all(root.path().join("v2/incoming/7")).unwrap();
    let leftovers = ["v2/incoming/old", "v2/incoming/7/new"].map(|it| root.path().join(it));
    leftovers
        .iter()
        .for_each(|it| fs::write(it, "half").unwrap());
    let writer = tokio::spawn(async move {
        for delivery in 0..50 {
            let mut upload = store.upload("ann", delivery.to_string());
            offer(&mut upload, &[1; 1_100_000]).await.unwrap();
            finish(upload).await.unwrap();
        }
    });
    while !writer.is_finished() {
        PhotoStore::open(root.path()).unwrap();
        tokio::task::yield_now().await;
    }
    writer.await.unwrap();
    assert!(!leftovers.iter().any(|it| it.exists()));
}

#[tokio::test]
async fn a_folder_in_the_stores_place_gets_no_photo_and_gives_no_conflict() {
    let ((root, store), (other_root, other)) = (new_store(), new_store());
    send(&other, "ann", "1", b"letter").await.unwrap();
    for area in ["v1", "v2"] {
        fs::remove_dir_all(root.path().join(area)).unwrap();
        fs::rename(other_root.path().join(area), root.path().join(area)).unwrap();
    }
    for (delivery, size) in [("1", 6), ("1", 1_200_000), ("2", 6)] {
        let outcome = send(&store, "ann", delivery, &vec![0; size]).await;
        assert!(matches!(outcome, Err(StoreError::Io(_))), "{outcome:?}");
    }
    assert_eq!(count(root.path().join("v2/photos/ann")), 1);
}

#[test]
fn a_full_disk_is_told_from_other_faults() {
    let error = |kind| StoreError::from(std::io::Error::from(kind));
    assert!(error(std::io::ErrorKind::StorageFull).is_full());
    assert!(!error(std::io::ErrorKind::NotFound).is_full());
}

#[tokio::test]
async fn a_backup_that_kept_no_empty_directories_takes_an_import() {
    let ((damaged, source), (root, store)) = (crate::new_store(), crate::new_store());
    crate::send(&source, "ann", "late", b"x").await.unwrap();
    std::fs::remove_dir_all(root.path().join("v2/incoming")).unwrap();
    let mut copies = Vec::new();
    let import = store.import(damaged.path(), |_, outcome| copies.push(outcome));
    import.await.unwrap();
    assert!(matches!(copies[..], [Ok(_)]), "{copies:?}");
}

#[tokio::test]
async fn a_repeat_mends_a_photo_that_is_missing_or_damaged() {
    let (root, store) = new_store();
    send(&store, "ann", "1", b"parcel").await.unwrap();
    let faults: [fn(&Path); 2] = [
        |it| fs::remove_file(it).unwrap(),
        |it| fs::write(it, "parcal").unwrap(),
    ];
    for fault in faults {
        fault(&root.path().join(&crate::listed(&store).await[0].key));
        store.read("ann", "1").await.unwrap_err();
        assert!(crate::is_conflict(
            send(&store, "ann", "1", b"parcal").await
        ));
        send(&store, "ann", "1", b"parcel").await.unwrap();
        assert_eq!(store.read("ann", "1").await.unwrap().unwrap(), "parcel");
        assert_eq!(
            fs::read(store.path("ann", "1").unwrap()).unwrap(),
            b"parcel"
        );
    }
}

#[tokio::test]
async fn a_driver_over_its_quota_stores_nothing_more_and_still_gets_its_receipts() {
    // Even the smallest file takes a block of the disk.
    for (stored, daily) in [(Some(5000), u64::MAX), (None, 5000)] {
        let (root, store) = new_store();
        store.set_limits(Limits { stored, daily });
        send(&store, "ann", "1", b"parcel").await.unwrap();
        let outcome = send(&store, "ann", "2", b"letter").await;
        assert!(matches!(outcome, Err(StoreError::OverQuota)), "{outcome:?}");
        send(&store, "ann", "1", b"parcel").await.unwrap();
        send(&store, "bob", "2", b"letter").await.unwrap();
        assert_eq!(count(root.path().join("v2/photos/ann")), 1);
    }
}

#[tokio::test]
async fn a_photo_that_was_begun_before_a_revocation_gets_no_receipt_after_it() {
    let (root, store) = new_store();
    let [revoked, newer] = [100, 101].map(|token_expiry_s| {
        let (driver, session) = ("ann".into(), String::new());
        store.upload_from(
            Sender {
                driver,
                token_expiry_s,
                session,
            },
            "1",
        )
    });
    let revoke = homing_ledger::Revoke {
        driver: "ann".into(),
        sequence: None,
        until_s: 100,
    };
    store.ledger().revoke(&revoke).await.unwrap();
    assert!(matches!(finish(revoked).await, Err(StoreError::Revoked)));
    assert_eq!(count(root.path().join("v2/photos/ann")), 0);
    finish(newer).await.unwrap();
}
