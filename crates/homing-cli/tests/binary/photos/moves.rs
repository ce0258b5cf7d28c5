//! The manual's steps to back up, restore and move a store, and what happens without them.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::*;

async fn all_become(backends: &[Node], ready: bool) {
    for backend in backends {
        store_becomes(backend, ready).await;
    }
}

fn is_conflict(outcome: Result<(), ClientError>) -> bool {
    matches!(outcome, Err(ClientError::Refused(Refusal::Conflict)))
}

#[tokio::test]
async fn a_restored_store_stops_the_fleet_until_it_is_accepted_and_the_loss_is_dated() {
    let fleet = Fleet::up(&[]).await;
    let (backends, ann) = (fleet.nodes(Role::Backend), phone(&fleet, "ann").await);
    let [store, backup, broken] = ["photos", "backup", "broken"].map(|it| fleet.dir().join(it));
    upload(&ann, "1", b"a porch").await.unwrap();
    // A trial may vanish while it is copied.
    while !(Command::new("cp")
        .arg("-aT")
        .args([&store, &backup])
        .status()
        .unwrap())
    .success()
    {}
    upload(&ann, "2", b"a shed").await.unwrap();

    fs::rename(&store, &broken).unwrap();
    fs::rename(&backup, &store).unwrap();
    all_become(&backends, false).await;
    let refusal = output(fleet.dir(), &["check"], 2).await;
    assert!(refusal.contains("the store is a copy"), "{refusal}");
    let report = output(fleet.dir(), &["photos", "create"], 0).await;
    assert!(report.contains("last receipt was at 20"), "{report}");
    all_become(&backends, true).await;
    output(fleet.dir(), &["photos", "import", "broken"], 0).await;
    for delivery in ["1", "2"] {
        assert!(is_conflict(upload(&ann, delivery, b"a gate").await));
    }
}

#[tokio::test]
async fn a_fleet_that_starts_afresh_on_another_store_waits_until_that_is_accepted() {
    let mut fleet = Fleet::up(&["--backends", "3"]).await;
    let backends = fleet.nodes(Role::Backend);
    all_become(&backends, true).await;
    let set = "--set=courier.photos=moved";
    PhotoStore::open(&fleet.dir().join("moved")).unwrap();
    upload(&phone(&fleet, "ann").await, "1", b"a porch")
        .await
        .unwrap();
    for backend in &backends {
        fleet.kill(backend).await;
    }
    // The last to start has lost its state directory.
    let mut moved = backends.clone();
    moved[2].argv.push("--set=node.state=lost".into());
    for backend in &mut moved {
        backend.argv.push(set.into());
        fleet.spawn(backend);
    }
    all_become(&moved, false).await;

    output(fleet.dir(), &["photos", set, "import", "photos"], 0).await;
    output(fleet.dir(), &["photos", set, "create"], 0).await;
    all_become(&moved, true).await;
    assert!(is_conflict(
        upload(&phone(&fleet, "ann").await, "1", b"a gate").await
    ));
}

#[tokio::test]
async fn up_takes_no_new_store_and_no_copy_where_its_backends_have_used_one() {
    let mut fleet = Fleet::up(&[]).await;
    upload(&phone(&fleet, "ann").await, "1", b"a porch")
        .await
        .unwrap();
    let up = fleet.up_process();
    kill(Pid::from_raw(up.id().cast_signed()), Signal::SIGTERM).unwrap();
    until("`homing up` to end", async || {
        up.try_wait().unwrap().is_some()
    })
    .await;
    let store = fleet.dir().join("photos");
    fs::rename(&store, fleet.dir().join("unmounted")).unwrap();
    let error = output(fleet.dir(), &["up", "--dir=.", "--listen=127.0.0.1:0"], 2).await;
    assert!(error.contains("there is no store here"), "{error}");
    assert!(!store.exists());

    copy(&fleet.dir().join("unmounted"), &store);
    let error = output(fleet.dir(), &["up", "--dir=.", "--listen=127.0.0.1:0"], 2).await;
    assert!(error.contains("the store is a copy"), "{error}");

    fs::remove_dir_all(&store).unwrap();
    fs::rename(fleet.dir().join("unmounted"), &store).unwrap();
    fs::remove_file(store.join("v2/ledger.sqlite")).unwrap();
    let error = output(fleet.dir(), &["up", "--dir=.", "--listen=127.0.0.1:0"], 2).await;
    assert!(error.contains("courier.photos: cannot use"), "{error}");
}

#[tokio::test]
async fn a_backend_that_joins_with_another_store_is_never_ready() {
    let mut fleet = Fleet::up(&[]).await;
    let backends = fleet.nodes(Role::Backend);
    all_become(&backends, true).await;
    PhotoStore::open(&fleet.dir().join("other")).unwrap();
    let mut astray = backends[0].clone();
    astray.argv.push("--set=courier.photos=other".into());
    fleet.kill(&backends[0]).await;
    fleet.spawn(&astray);
    until("the log to say why", async || {
        assert!(!astray.is_ready().await);
        fleet.log().contains("this is not the store that")
    })
    .await;
}
