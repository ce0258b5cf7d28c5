//! Moving a folder's own ledger, and importing a folder.

use std::fs;
use std::path::Path;

use homing_ledger::{Collect, Keep, KeptId, Ledger, NumberEvents, ReadEvents, Revoke};
use homing_store::{Location, PhotoStore, Settings};

use crate::{copy, handle, listed, new_store, send};

fn keep(sequence: u64) -> Keep {
    let (slot, has_key, sender) = (sequence, false, None);
    Keep {
        driver: "ann".into(),
        id: KeptId {
            sequence,
            slot,
            has_key,
            sender,
        },
        body: "route".into(),
        for_us: 1 << 40,
    }
}

/// The sequences that are left once a phone has read these.
async fn kept(store: &PhotoStore, read: &[u64]) -> Vec<u64> {
    let (driver, answered) = ("ann".into(), read.iter().map(|&it| keep(it).id).collect());
    let page = store.ledger().run(&Collect { driver, answered }).await;
    Vec::from_iter(page.unwrap().updates.iter().map(|it| it.0.sequence))
}

async fn events(store: &PhotoStore) -> Vec<String> {
    let both = (
        NumberEvents { limit: 1000 },
        ReadEvents {
            after: 0,
            limit: 1000,
        },
    );
    let (_, page) = store.ledger().run(&both).await.unwrap();
    Vec::from_iter(page.events.into_iter().map(|it| it.item.delivery))
}

fn with_database(root: &Path) -> PhotoStore {
    let ledger = Some(Ledger::new(homing_ledger::Location::File(
        root.join("database"),
    )));
    PhotoStore::new(
        Location::Folder(root.into()),
        Settings {
            ledger,
            ..Settings::default()
        },
    )
    .unwrap()
}

#[tokio::test]
async fn a_final_import_closes_its_source_and_leaves_nothing_behind_though_both_have_served() {
    let ((old, from), (_new, to)) = (new_store(), new_store());
    send(&from, "ann", "1", b"porch").await.unwrap();
    from.ledger().run(&vec![keep(1), keep(2)]).await.unwrap();
    to.import(old.path(), |_, it| _ = it.unwrap())
        .await
        .unwrap();
    send(&to, "ann", "2", b"shed").await.unwrap();
    send(&from, "ann", "3", b"gate").await.unwrap();
    assert_eq!(
        [events(&from).await, events(&to).await],
        [["1", "3"], ["1", "2"]]
    );
    assert_eq!(kept(&from, &[1]).await, [2]);

    to.move_in(old.path(), |_, it| _ = it.unwrap())
        .await
        .unwrap();
    assert_eq!(kept(&to, &[]).await, [2]);
    from.ledger().run(&keep(3)).await.unwrap_err();
    let revoke = Revoke {
        driver: "eve".into(),
        sequence: None,
        until_s: 1,
    };
    from.ledger().revoke(&revoke).await.unwrap_err();
    handle(old.path()).create().await.unwrap_err();
    handle(old.path()).recover().await.unwrap_err();

    kept(&to, &[2]).await;
    to.move_in(old.path(), |_, it| _ = it.unwrap())
        .await
        .unwrap();
    assert_eq!(kept(&to, &[]).await, [0u64; 0]);
    assert_eq!(events(&to).await, ["1", "2", "3"]);
}

#[tokio::test]
async fn a_final_import_that_lacks_a_photo_can_be_given_up() {
    let ((old, from), (_new, to)) = (new_store(), new_store());
    send(&from, "ann", "1", b"porch").await.unwrap();
    fs::write(from.path("ann", "1").unwrap(), "perch").unwrap();
    let mut failures = 0;
    let count = |_, outcome: std::io::Result<_>| failures += u32::from(outcome.is_err());
    to.move_in(old.path(), count).await.unwrap();
    assert_eq!(
        (failures, from.awaits_migration().await.unwrap()),
        (1, false)
    );
    from.create().await.unwrap();
    from.ledger().run(&keep(1)).await.unwrap();
}

#[tokio::test]
async fn a_backup_brings_back_no_update_that_was_read() {
    let ((root, store), backup) = (new_store(), tempfile::tempdir().unwrap());
    store.ledger().run(&keep(1)).await.unwrap();
    copy(root.path(), backup.path());
    kept(&store, &[1]).await;
    store
        .import(backup.path(), |_, it| _ = it.unwrap())
        .await
        .unwrap();
    store.move_in(backup.path(), |_, _| {}).await.unwrap_err();
    assert_eq!(kept(&store, &[]).await, [0u64; 0]);
}

#[tokio::test]
async fn commands_that_race_to_move_a_ledger_move_each_row_once() {
    let (root, store) = new_store();
    let deliveries = Vec::from_iter((100..400).map(|it| it.to_string()));
    for delivery in &deliveries {
        send(&store, "ann", delivery, b"porch").await.unwrap();
    }
    let racers = (0..8).map(async |racer| {
        tokio::time::sleep(std::time::Duration::from_millis(5 * racer)).await;
        with_database(root.path()).create().await
    });
    futures_util::future::join_all(racers).await;
    let moved = with_database(root.path());
    moved.create().await.unwrap();
    assert!(listed(&moved).await.iter().all(|it| it.extras.is_some()));
    assert_eq!(events(&moved).await, deliveries);
    assert!(!root.path().join("v2/ledger.sqlite").exists());
    handle(root.path()).recover().await.unwrap_err();
}
