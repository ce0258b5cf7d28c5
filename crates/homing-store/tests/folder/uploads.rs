//! The memory that uploads hold, and each driver's share.

use std::future::poll_fn;
use std::task::{Context, Waker};

use futures_util::future::{join_all, poll_immediate};
use homing_store::{PhotoStore, Upload};

use crate::{drafts, finish, handle, listed, new_store, offer, send, until};

const MIB: u64 = 1 << 20;

/// Gives the upload all that it takes without waiting.
fn stuff(store: &PhotoStore, driver: &str, delivery: usize) -> Upload {
    let mut upload = store.upload(driver, delivery.to_string());
    loop {
        let room = upload.room();
        upload.push(&vec![0; room]);
        if room == 0
            && upload
                .poll(&mut Context::from_waker(Waker::noop()))
                .is_pending()
        {
            return upload;
        }
    }
}

#[tokio::test]
async fn photos_that_wait_for_a_store_hold_a_bounded_amount_for_each_driver_and_in_all() {
    let store = handle("/nonexistent".as_ref());
    let greedy = Vec::from_iter((0..500).map(|delivery| stuff(&store, "greedy", delivery)));
    assert_eq!(store.stats().buffered_bytes, 4 * MIB);
    assert!(store.upload("ann", "1").room() > 0);
    let crowd = Vec::from_iter((0..3000).map(|driver| stuff(&store, &driver.to_string(), 0)));
    assert_eq!(store.stats().buffered_bytes, 128 * MIB);
    drop((greedy, crowd));
    assert_eq!(store.stats().buffered_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn a_photo_is_refused_when_it_has_waited_long_enough() {
    let store = handle("/nonexistent".as_ref());
    let error = send(&store, "ann", "1", b"parcel").await.unwrap_err();
    assert_eq!(error.to_string(), "the store has not been checked yet");
    assert_eq!(store.stats().failures, 1);
}

#[tokio::test]
async fn unfinished_photos_leave_memory_and_leave_nothing_when_they_are_dropped() {
    let (root, store) = new_store();
    let mut uploads = Vec::new();
    for driver in 0..50 {
        let mut upload = store.upload(&driver.to_string(), "1");
        offer(&mut upload, &[1; 100_000]).await.unwrap();
        uploads.push(upload);
    }
    let cx = &mut Context::from_waker(Waker::noop());
    until("memory to come back", || {
        uploads.iter_mut().for_each(|upload| _ = upload.poll(cx));
        store.stats().buffered_bytes == 0
    })
    .await;
    assert_eq!(drafts(&root), 50);
    drop(uploads);
    until("the files to go", || drafts(&root) == 0).await;
}

#[tokio::test]
async fn more_photos_at_once_than_a_share_holds_are_all_stored_whole() {
    let (_root, store) = new_store();
    let uploads = (0..60).map(async |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut photo =
            vec![0; [0, 32 << 10, 512 << 10, rng.usize(..2_000_000)][seed as usize % 4]];
        rng.fill(&mut photo);
        let delivery = seed.to_string();
        send(&store, "ann", &delivery, &photo).await.unwrap();
        assert!(store.read("ann", &delivery).await.unwrap().unwrap() == photo);
    });
    join_all(uploads).await;
}

#[tokio::test]
async fn a_driver_with_thousands_of_photos_waiting_does_not_hold_up_another() {
    let (_root, store) = new_store();
    let mut flood = Vec::from_iter((0..4000).map(|n| store.upload("greedy", n.to_string())));
    for upload in &mut flood {
        upload.finish();
        while poll_immediate(poll_fn(|cx| upload.poll(cx)))
            .await
            .is_some()
        {}
    }
    // The flood is polled no further, so whatever turns it is given are never given back.
    send(&store, "ann", "1", b"parcel").await.unwrap();
}

#[tokio::test]
async fn photos_that_wait_for_their_turn_to_commit_are_written_and_hold_up_no_other() {
    let (root, store) = new_store();
    let mut waiting = Vec::from_iter((0..40).map(|n| store.upload("ann", n.to_string())));
    for upload in &mut waiting {
        upload.allow_commit(false);
        upload.finish();
    }
    let (cx, written) = (
        &mut Context::from_waker(Waker::noop()),
        root.path().join("v2/photos/ann"),
    );
    until("every write", || {
        waiting.iter_mut().for_each(|upload| _ = upload.poll(cx));
        written.read_dir().is_ok_and(|it| it.count() == 40)
    })
    .await;
    send(&store, "ann", "first", b"parcel").await.unwrap();
    assert_eq!(listed(&store).await.len(), 1);
    let mut second = waiting.pop().unwrap();
    second.allow_commit(true);
    finish(second).await.unwrap();
    drop(waiting);
    until("the others to go", || crate::count(&written) == 2).await;
    assert_eq!(listed(&store).await.len(), 2);
}

#[tokio::test]
async fn a_photo_that_a_closed_ledger_refuses_leaves_nothing_for_a_recovery_to_find() {
    let (root, store) = new_store();
    let close = homing_ledger::SetState(homing_ledger::State::Importing);
    store.ledger().run(&close).await.unwrap();
    send(&store, "ann", "1", b"parcel").await.unwrap_err();
    assert_eq!(crate::count(root.path().join("v2/photos/ann")), 0);
}
