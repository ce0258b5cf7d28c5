//! Deleting, verifying and recovering.

use std::fs;
use std::time::SystemTime;

use homing_store::{Finding, PhotoStore, Selection, StoreError};
use tempfile::TempDir;

use crate::{copy, count, handle, is_conflict, listed, new_store, send};

/// Each finding's kind and delivery, in order.
pub async fn verify(store: &PhotoStore, clear_unclaimed: bool) -> Vec<String> {
    let mut found = Vec::new();
    let note = |finding: std::io::Result<Finding>| {
        let text = format!("{:?}", finding.unwrap());
        let (kind, delivery) = (text.split('(').next(), text.split('"').nth(3));
        found.push(format!("{} {}", kind.unwrap(), delivery.unwrap()));
    };
    let everything = Selection::default();
    store
        .verify(&everything, clear_unclaimed, note)
        .await
        .unwrap();
    found.sort();
    found
}

fn orphan(root: &TempDir, delivery: &str, photo: &str) {
    let name = format!("v2/photos/ann/{delivery}.{:024x}", fastrand::u64(..));
    fs::write(root.path().join(name), photo).unwrap();
}

#[tokio::test]
async fn an_erased_photo_leaves_no_byte_and_its_delivery_takes_no_other_until_it_is_forgotten() {
    let (root, store) = new_store();
    send(&store, "ann", "1", b"parcel").await.unwrap();
    send(&store, "bob", "1", b"parcel").await.unwrap();
    let ann = Selection {
        driver: Some("ann".into()),
        ..Selection::default()
    };
    let files = || ["v1", "v2"].map(|it| count(root.path().join(it).join("photos/ann")));
    assert_eq!(store.delete(&ann, false).await.unwrap(), 1);
    assert_eq!((files(), listed(&store).await.len()), ([0, 0], 1));
    assert!(is_conflict(send(&store, "ann", "1", b"shed").await));
    send(&store, "ann", "1", b"parcel").await.unwrap();
    assert_eq!(
        (files(), store.read("ann", "1").await.unwrap()),
        ([0, 0], None)
    );
    assert_eq!(store.delete(&ann, true).await.unwrap(), 0);
    send(&store, "ann", "1", b"shed").await.unwrap();

    let before = Some(SystemTime::now());
    send(&store, "cat", "1", b"parcel").await.unwrap();
    let older = Selection {
        before,
        ..Selection::default()
    };
    assert_eq!(store.delete(&older, false).await.unwrap(), 2);
    assert_eq!(listed(&store).await[0].driver, "cat");
}

#[tokio::test]
async fn verify_names_what_is_lost_mends_what_it_can_and_clears_only_what_it_may() {
    let (root, store) = new_store();
    for delivery in ["a", "b", "c", "d", "e"] {
        send(&store, "ann", delivery, b"parcel").await.unwrap();
    }
    let photos = listed(&store).await;
    let file = |index: usize| root.path().join(&photos[index].key);
    for delivery in ["a", "c", "e"] {
        fs::remove_file(store.path("ann", delivery).unwrap()).unwrap();
    }
    fs::remove_file(file(0)).unwrap();
    fs::write(file(1), "parcal").unwrap();
    fs::remove_file(file(2)).unwrap();
    for (delivery, photo) in [
        ("c", "parcel"),
        ("d", "parcel"),
        ("d", "shed"),
        ("f", "shed"),
    ] {
        orphan(&root, delivery, photo);
    }
    let first = [
        "Cleared d",
        "Damaged b",
        "Mended c",
        "Missing a",
        "Unclaimed d",
        "Unclaimed f",
    ];
    assert_eq!(verify(&store, false).await, first);
    let second = [
        "Cleared c",
        "Cleared d",
        "Cleared f",
        "Damaged b",
        "Missing a",
    ];
    assert_eq!(verify(&store, true).await, second);
    assert_eq!(count(root.path().join("v2/photos/ann")), 4);
    for delivery in ["c", "d", "e"] {
        assert_eq!(
            fs::read(store.path("ann", delivery).unwrap()).unwrap(),
            b"parcel"
        );
    }
}

#[tokio::test]
async fn verify_does_not_bring_back_photos_that_are_forgotten_after_it_has_listed_them() {
    let (root, store) = new_store();
    for delivery in 0..200 {
        let delivery = delivery.to_string();
        send(&store, "bob", &delivery, b"parcel").await.unwrap();
    }
    // It is listed before Bob's, and is the first finding.
    fs::create_dir(root.path().join("v1/photos/ann")).unwrap();
    fs::write(store.path("ann", "1").unwrap(), "parcel").unwrap();
    let bob = Selection {
        driver: Some("bob".into()),
        ..Selection::default()
    };
    let forget = || {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(store.delete(&bob, true)).unwrap()
    };
    let mut erased = None;
    let forget_once = |_| {
        erased.get_or_insert_with(|| std::thread::scope(|it| it.spawn(forget).join().unwrap()));
    };
    let everything = Selection::default();
    store.verify(&everything, false, forget_once).await.unwrap();
    assert_eq!((erased, listed(&store).await.len()), (Some(200), 1));
    assert_eq!(count(root.path().join("v2/photos/bob")), 0);
}

#[tokio::test]
async fn a_ledger_that_was_restored_or_lost_is_rebuilt_from_the_photos() {
    for is_lost in [false, true] {
        let ((root, store), backup) = (new_store(), TempDir::new().unwrap());
        send(&store, "ann", "1", b"parcel").await.unwrap();
        copy(root.path(), backup.path());
        send(&store, "ann", "2", b"parcel").await.unwrap();
        send(&store, "ann", "3", b"parcel").await.unwrap();
        // The third has lost its link, and the fourth is an earlier release's.
        let third = store.path("ann", "3").unwrap();
        let file = fs::File::open(&third).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        fs::remove_file(third).unwrap();
        fs::write(store.path("ann", "4").unwrap(), "parcel").unwrap();
        for delivery in ["2", "3", "3", "3", "4"] {
            orphan(&root, delivery, "a loser");
        }
        for file in ["", "-wal", "-shm"].map(|it| format!("v2/ledger.sqlite{it}")) {
            fs::remove_file(root.path().join(&file)).unwrap();
            if !is_lost {
                fs::copy(backup.path().join(&file), root.path().join(&file)).unwrap();
            }
        }
        let store = handle(root.path());
        assert_eq!(store.create().await.is_err(), is_lost);
        let recovered = store.recover().await.unwrap();
        assert_eq!(recovered.restored_to.is_none(), is_lost);
        let unclaimed = ["Unclaimed 2", "Unclaimed 4"];
        let undecided = [&unclaimed[..], &["Undecided 3"; 4]].concat();
        assert_eq!(verify(&store, false).await, undecided);
        store.accept().await.unwrap();
        // Until the operator chooses, the third's candidates get no answer, and any other photo is refused.
        assert!(is_conflict(send(&store, "ann", "3", b"another").await));
        for candidate in ["parcel", "a loser"] {
            let outcome = send(&store, "ann", "3", candidate.as_bytes()).await;
            assert!(matches!(outcome, Err(StoreError::Io(_))), "{outcome:?}");
        }
        assert_eq!(verify(&store, true).await[2..], ["Undecided 3"; 4]);
        for file in root.path().join("v2/photos/ann").read_dir().unwrap() {
            let file = file.unwrap().path();
            if fs::read(&file).unwrap() == b"a loser" {
                fs::remove_file(file).unwrap();
            }
        }
        assert_eq!(verify(&store, false).await, [""; 0]);
        for delivery in ["1", "2", "3", "4"] {
            assert!(is_conflict(send(&store, "ann", delivery, b"a loser").await));
            send(&store, "ann", delivery, b"parcel").await.unwrap();
        }
    }
}
