//! A backend's watch over its store.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use homing_store::{Cause, Condition, Location, Outlook, PhotoStore, Settings};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::{copy, count, handle, is_conflict, new_store, send, until};

struct Backend {
    store: PhotoStore,
    condition: Arc<Mutex<Condition>>,
}

impl Backend {
    fn start(store: PhotoStore) -> Self {
        let condition = Arc::new(Mutex::new(Condition::Well));
        let reported = Arc::downgrade(&condition);
        store.watch(move |condition| {
            *reported.upgrade()?.lock() = condition;
            Some(Outlook::default())
        });
        Self { store, condition }
    }

    async fn becomes(&self, cause: Option<Cause>) {
        until(&format!("{cause:?}"), || {
            let is_failing = *self.condition.lock() == Condition::Failing;
            self.store.trouble().map(|it| it.cause) == cause && is_failing == cause.is_some()
        })
        .await;
    }
}

fn in_a_parent() -> (TempDir, impl Fn(&str) -> std::path::PathBuf) {
    let parent = TempDir::new().unwrap();
    let path = parent.path().to_owned();
    (parent, move |name: &str| path.join(name))
}

fn replace(root: &Path, by: &Path) {
    fs::rename(root, root.with_extension("old")).unwrap();
    fs::rename(by, root).unwrap();
}

#[tokio::test]
async fn a_backend_makes_no_store_and_takes_to_one_that_is_mounted_later() {
    let (_parent, at) = in_a_parent();
    let backend = Backend::start(handle(&at("photos")));
    backend.becomes(Some(Cause::Missing)).await;
    assert!(!at("photos").exists());
    PhotoStore::open(&at("disk")).unwrap();
    std::os::unix::fs::symlink(at("disk"), at("photos")).unwrap();
    backend.becomes(None).await;
    send(&backend.store, "ann", "1", b"parcel").await.unwrap();
}

#[tokio::test]
async fn a_copy_in_a_running_backends_place_gives_no_receipt_until_an_operator_accepts_it() {
    let (_parent, at) = in_a_parent();
    let first = PhotoStore::open(&at("photos")).unwrap();
    send(&first, "ann", "1", b"parcel").await.unwrap();
    copy(&at("photos"), &at("copy"));
    let backend = Backend::start(handle(&at("photos")));
    backend.becomes(None).await;
    replace(&at("photos"), &at("copy"));
    send(&backend.store, "ann", "2", b"shed").await.unwrap_err();
    backend.becomes(Some(Cause::Wrong)).await;
    assert_eq!(count(at("photos/v2/photos/ann")), 1);
    assert!(handle(&at("photos")).create().await.unwrap().was_copy);
    backend.becomes(None).await;
    assert!(is_conflict(send(&backend.store, "ann", "1", b"shed").await));
    send(&backend.store, "ann", "2", b"shed").await.unwrap();
}

#[tokio::test]
async fn another_fleets_folder_is_refused_until_it_is_accepted_or_the_right_one_returns() {
    let (_parent, at) = in_a_parent();
    let settings = Settings {
        id_file: Some(at("ledger.id")),
        ..Settings::default()
    };
    let named = || PhotoStore::new(Location::Folder(at("photos")), settings.clone()).unwrap();
    for (name, settings) in [("right", settings.clone()), ("wrong", Settings::default())] {
        PhotoStore::open_with(&at(name), settings).unwrap();
    }
    let mount = |name| {
        _ = fs::remove_file(at("photos"));
        std::os::unix::fs::symlink(at(name), at("photos")).unwrap();
    };
    let backend = Backend::start(named());
    for (name, cause) in [
        ("wrong", Some(Cause::Wrong)),
        ("right", None),
        ("wrong", Some(Cause::Wrong)),
    ] {
        mount(name);
        backend.becomes(cause).await;
    }
    named().create().await.unwrap();
    backend.becomes(None).await;
}

#[tokio::test]
async fn a_store_that_takes_no_write_impairs_its_backend_until_it_does() {
    let (root, _) = new_store();
    let backend = Backend::start(handle(root.path()));
    backend.becomes(None).await;
    let incoming = root.path().join("v2/incoming");
    fs::remove_dir_all(&incoming).unwrap();
    fs::write(&incoming, "").unwrap();
    send(&backend.store, "ann", "1", b"parcel")
        .await
        .unwrap_err();
    backend.becomes(Some(Cause::Failed)).await;
    fs::remove_file(&incoming).unwrap();
    backend.becomes(None).await;
    let trials = root.path().join("v2/photos/.trials");
    until("the trial to leave its room to photos", || {
        count(&trials) == 0
    })
    .await;
}

#[tokio::test]
async fn a_store_that_does_not_answer_impairs_its_backend_until_it_does() {
    let (root, _) = new_store();
    // Opening a pipe waits for its other end, as opening a file on a hung mount waits for the server.
    let [label, real, pipe] = ["v1/label", "real", "pipe"].map(|it| root.path().join(it));
    fs::rename(&label, &real).unwrap();
    assert!(
        Command::new("mkfifo")
            .arg(&label)
            .status()
            .unwrap()
            .success()
    );
    let backend = Backend::start(handle(root.path()));
    backend.becomes(Some(Cause::Stalled)).await;
    fs::rename(&label, &pipe).unwrap();
    fs::rename(&real, &label).unwrap();
    fs::write(&pipe, "").unwrap();
    backend.becomes(None).await;
}
