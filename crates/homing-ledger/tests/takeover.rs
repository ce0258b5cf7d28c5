//! A SQLite ledger whose lock another connection holds.

mod support;

use std::path::Path;

use homing_ledger::*;
use rusqlite::Connection;

/// A busy machine may outlast a call's patience.
async fn revoke(ledger: &Ledger, driver: String) {
    let revoke = Revoke {
        driver,
        sequence: Some(1),
        until_s: 1,
    };
    while ledger.run(&revoke).await.is_err() {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
}

/// Gives a connection that stands still with the lock, once it has had it on the file in place.
fn stand_still(path: &Path, lock: &str) -> Connection {
    loop {
        let connection = Connection::open(path).and_then(|it| it.execute_batch(lock).map(|()| it));
        if let Ok(connection) = connection {
            return connection;
        }
    }
}

async fn count(path: &Path) -> usize {
    let all = ReadRevocations { after: 0, epoch: 0 };
    let page = Ledger::new(Location::File(path.into())).run(&all).await;
    page.unwrap().revocations.len()
}

#[tokio::test]
async fn writers_race_to_take_a_locked_ledger_over_and_lose_nothing() {
    let folder = support::new_folder();
    let path = folder.path().join("ledger");
    let writers = [(); 6].map(|()| Ledger::new(Location::File(path.clone())));
    writers[0].create().await.unwrap();
    for round in 0..2 {
        let paused = stand_still(&path, "BEGIN IMMEDIATE; DELETE FROM revocations");
        let writes = writers.iter().zip(0..).map(async |(ledger, writer)| {
            for number in 0..20 {
                revoke(ledger, format!("{round} {writer} {number}")).await;
            }
        });
        futures_util::future::join_all(writes).await;
        _ = paused.execute_batch("COMMIT");
    }
    assert_eq!(count(&path).await, 2 * 6 * 20);
    let files = folder.path().read_dir().unwrap().count();
    assert_eq!(files, 4, "a link, one copy, its log and the log's index");
}

#[tokio::test]
async fn a_ledger_that_cannot_even_be_read_is_taken_over() {
    let folder = support::new_folder();
    let path = folder.path().join("ledger");
    let open = || Ledger::new(Location::File(path.clone()));
    open().create().await.unwrap();
    revoke(&open(), "ann".into()).await;
    // The last process to close the file locks it in this way.
    let _paused = stand_still(&path, "PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE");
    revoke(&open(), "bob".into()).await;
    assert_eq!(count(&path).await, 2);
}

#[tokio::test]
async fn a_commit_withdraws_the_offer_of_a_copy_that_may_lack_it() {
    let folder = support::new_folder();
    let ledger = Ledger::new(Location::File(folder.path().join("ledger")));
    ledger.create().await.unwrap();
    let offer = folder.path().join("ledger-copy-0123456789abcdef-offer");
    std::os::unix::fs::symlink("ledger-copy-0123456789abcdef", &offer).unwrap();
    revoke(&ledger, "ann".into()).await;
    assert!(!offer.is_symlink());
}

#[tokio::test]
async fn a_folder_that_was_copied_without_its_link_is_refused_until_it_has_one() {
    let folder = support::new_folder();
    let [path, copy] = ["ledger", "ledger-copy-0123456789abcdef"].map(|it| folder.path().join(it));
    let source = support::new_folder();
    let original = Ledger::new(Location::File(source.path().join("ledger")));
    original.create().await.unwrap();
    revoke(&original, "ann".into()).await;
    for suffix in ["", "-wal", "-shm"] {
        let from = source.path().join(format!("ledger{suffix}"));
        std::fs::copy(from, format!("{}{suffix}", copy.display())).unwrap();
    }
    for was_followed in [true, false] {
        if was_followed {
            std::fs::copy(&copy, &path).unwrap();
        }
        let ledger = Ledger::new(Location::File(path.clone()));
        let refusal = ledger.run(&ReadHead).await.unwrap_err().to_string();
        assert!(refusal.contains("symbolic link"), "{refusal}");
        _ = std::fs::remove_file(&path);
    }
    // An operator may reach the same file by another way.
    let alias = source.path().join("alias");
    std::os::unix::fs::symlink(folder.path(), &alias).unwrap();
    std::os::unix::fs::symlink(alias.join(copy.file_name().unwrap()), &path).unwrap();
    assert_eq!(count(&path).await, 1);
}

#[tokio::test]
async fn commands_that_create_one_ledger_at_once_wait_for_each_other() {
    for _ in 0..50 {
        let folder = support::new_folder();
        let makers = [(); 3].map(|()| Ledger::new(Location::File(folder.path().join("ledger"))));
        let made = futures_util::future::try_join_all(makers.iter().map(Ledger::create));
        made.await.unwrap();
    }
}
