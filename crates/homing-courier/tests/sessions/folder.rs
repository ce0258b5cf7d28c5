//! What a client keeps on the phone's disk, across runs of the application.

use std::path::Path;

use homing_courier::protocol::test_photo;
use homing_courier::{
    ClientError, ClientOptions, Config, CourierClient, Fault, Name, Refusal, UpdateOutcome, Updates,
};

use crate::depot::{Depot, config, driver, soon, token};
use crate::dispatch::id;

fn open(depot: &Depot, folder: &Path, token: &str) -> std::io::Result<(CourierClient, Updates)> {
    let options = ClientOptions {
        token: Some(token.to_owned()),
        folder: Some(folder.to_owned()),
        ..ClientOptions::default()
    };
    CourierClient::with_options(depot.client(), options)
}

fn photo(delivery: u64) -> Vec<u8> {
    test_photo(&driver(), &delivery.into(), 300_000 + delivery as usize)
}

#[tokio::test]
async fn queued_photos_and_their_outcomes_survive_the_application() {
    let limited = Config {
        max_photo_bytes: 300_038,
        ..config()
    };
    let (depot, _server) = Depot::start(limited).await;
    let folder = tempfile::tempdir().unwrap();
    let (courier, _) = open(&depot, folder.path(), &token(1)).unwrap();
    for delivery in 0..40 {
        let queued = courier.enqueue(delivery.into(), photo(delivery));
        queued.await.unwrap();
    }
    assert!(open(&depot, folder.path(), &token(1)).is_err());
    drop(courier);
    let photos = folder.path().join("v1/photos");
    std::fs::write(photos.join("40-3430.draft"), b"half a photo").unwrap();

    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    assert!(courier.queued().into_iter().eq((0..40).map(Name::from)));
    let mut outcomes = vec![soon(courier.next_outcome()).await.unwrap()];
    while !courier.queued().is_empty() {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    drop(courier);

    let (courier, _) = open(&depot, folder.path(), &token(1)).unwrap();
    for _ in 1..40 {
        outcomes.push(soon(courier.next_outcome()).await.unwrap());
    }
    for delivery in 0..39 {
        assert!(outcomes.contains(&(delivery.into(), Ok(()))));
        assert!(depot.stored(delivery) == Some(photo(delivery)));
    }
    assert!(outcomes.contains(&(39.into(), Err(Refusal::TooLarge))));
    assert_eq!(std::fs::read_dir(photos).unwrap().count(), 0);
}

#[tokio::test]
async fn a_large_queued_photo_that_the_store_never_takes_holds_up_no_other() {
    let (depot, _server) = Depot::start(config()).await;
    let obstacle = depot.store.path(&driver(), &0.into());
    std::fs::create_dir_all(&obstacle).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    courier.enqueue(0.into(), vec![7; 8_000_000]).await.unwrap();
    courier.enqueue(1.into(), photo(1)).await.unwrap();
    assert_eq!(soon(courier.next_outcome()).await, Ok((1.into(), Ok(()))));
    std::fs::remove_dir(obstacle).unwrap();
    assert_eq!(soon(courier.next_outcome()).await, Ok((0.into(), Ok(()))));
}

#[tokio::test]
async fn an_update_that_an_earlier_run_read_is_not_read_again() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    for run in 0..3_u64 {
        let (courier, mut updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
        soon(courier.upload(0.into(), vec![0])).await.unwrap();
        let send = |it| (depot.courier).send_numbered_update(&driver(), id(it), &it.to_be_bytes());
        // Each run repeats 100 updates, and the third has wrapped the log.
        let new = run * 600..(run + 1) * 600;
        let sent = (new.start.saturating_sub(100)..new.end).map(|it| send(it).unwrap());
        let sent: Vec<_> = sent.collect();
        for sequence in new {
            assert_eq!(soon(updates.recv()).await.unwrap(), sequence.to_be_bytes());
        }
        for pending in sent {
            assert_eq!(soon(pending).await, UpdateOutcome::Read);
        }
    }
}

#[tokio::test]
async fn a_folder_is_never_sent_under_another_drivers_name() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    soon(courier.ping_confirmed(b"")).await.unwrap();
    while !folder.path().join("v1/driver").exists() {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    drop(courier);
    let other = config().token_keys[0].sign(&"bob".parse().unwrap(), u64::MAX);
    let (courier, _) = open(&depot, folder.path(), &other).unwrap();
    assert_eq!(
        soon(courier.upload(1.into(), vec![0])).await,
        Err(ClientError::Rejected(Fault::InvalidToken))
    );
}
