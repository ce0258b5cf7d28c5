//! A client has one driver before it takes anything, and does nothing after it has closed.

use std::path::Path;
use std::time::Duration;

use homing_courier::{
    ClientError, ClientOptions, CourierClient, Fault, Name, TokenSource, UpdateOutcome,
};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::depot::{Depot, config, driver, soon, token};
use crate::dispatch::id;
use crate::folder::{open, until};

fn bob() -> Name {
    "bob".parse().unwrap()
}

fn bobs_token() -> String {
    config().token_keys[0].sign(&bob(), u64::MAX)
}

/// Options whose source gives what `login` holds.
fn logged_in(login: &watch::Sender<Option<String>>, folder: &Path) -> ClientOptions {
    let login = login.subscribe();
    let source = TokenSource::new(move || std::future::ready(login.borrow().clone()));
    ClientOptions {
        token: None,
        token_source: Some(source),
        folder: Some(folder.to_owned()),
    }
}

#[tokio::test]
async fn a_photo_that_is_queued_before_any_session_stays_its_drivers() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    depot.stall_after(0).await;
    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    courier.enqueue(1.into(), vec![1]).await.unwrap();
    let refused = Err(ClientError::Rejected(Fault::InvalidToken));
    assert_eq!(courier.set_token(&bobs_token()).await, refused);
    drop(courier);
    assert!(open(&depot, folder.path(), &bobs_token()).is_err());

    depot.resume();
    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    assert_eq!(soon(courier.next_outcome()).await, Ok((1.into(), Ok(()))));
    assert_eq!(depot.stored(1), Some(vec![1]));
}

#[tokio::test]
async fn a_folder_is_not_opened_until_its_driver_is_known() {
    let (depot, _server) = Depot::start(config()).await;
    let (folder, login) = (tempfile::tempdir().unwrap(), watch::Sender::new(None));
    for token in [None, Some("malformed".to_owned())] {
        let options = ClientOptions {
            token,
            ..logged_in(&login, folder.path())
        };
        let error = CourierClient::with_options(depot.client(), options).unwrap_err();
        assert!(error.to_string().contains("name the driver"));
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}

#[tokio::test]
async fn a_folder_takes_no_photo_while_another_driver_is_logged_in() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    until(|| folder.path().join("v1/driver").exists()).await;
    drop(courier);

    let login = watch::Sender::new(Some(bobs_token()));
    let options = logged_in(&login, folder.path());
    let (courier, _) = CourierClient::for_driver(depot.client(), driver(), options).unwrap();
    let refused = Err(ClientError::Rejected(Fault::InvalidToken));
    assert_eq!(soon(courier.upload(1.into(), vec![1])).await, refused);
    let queued = soon(courier.enqueue(1.into(), vec![1])).await;
    assert!(matches!(queued, Err(ClientError::Queue(_))), "{queued:?}");

    login.send_replace(Some(token(u64::MAX)));
    soon(courier.enqueue(2.into(), vec![2])).await.unwrap();
    assert_eq!(soon(courier.next_outcome()).await, Ok((2.into(), Ok(()))));
    assert_eq!(depot.stored(1), None);
}

#[tokio::test]
async fn a_driver_who_is_named_can_queue_photos_without_a_token() {
    let (depot, _server) = Depot::start(config()).await;
    let (folder, login) = (tempfile::tempdir().unwrap(), watch::Sender::new(None));
    let open =
        |name| CourierClient::for_driver(depot.client(), name, logged_in(&login, folder.path()));
    let (courier, _) = open(driver()).unwrap();
    soon(courier.enqueue(1.into(), vec![1])).await.unwrap();
    drop(courier);
    assert!(open(bob()).is_err());
    assert_eq!(open(driver()).unwrap().0.queued(), [1.into()]);
}

#[tokio::test]
async fn a_session_ends_with_its_courier_and_never_serves_the_next() {
    let (depot, _server) = Depot::start(config()).await;
    let client = depot.client();
    let (anns, _unread) = CourierClient::new(client.clone(), &token(u64::MAX));
    soon(anns.upload(1.into(), vec![1])).await.unwrap();
    let (bobs, mut updates) = CourierClient::new(client.clone(), &bobs_token());
    let upload = tokio::spawn(async move { bobs.upload(2.into(), vec![2]).await.map(|()| bobs) });
    let route = depot.courier.send_update(&driver(), b"for ann").unwrap();
    soon(anns.upload(3.into(), vec![3])).await.unwrap();
    assert!(!upload.is_finished());

    drop(anns);
    let bobs = soon(upload).await.unwrap().unwrap();
    assert_eq!(soon(route).await, UpdateOutcome::Unknown);
    assert!(updates.try_recv().is_err());
    assert!(depot.store.path(&bob(), &2.into()).exists() && depot.stored(2).is_none());
    drop(bobs);
    until(|| depot.courier.present().is_empty()).await;
}

#[tokio::test]
async fn the_reader_of_a_closed_client_shows_nothing() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, mut updates) = CourierClient::new(depot.client(), &token(u64::MAX));
    soon(courier.upload(1.into(), vec![0])).await.unwrap();
    let sent = depot
        .courier
        .send_numbered_update(&driver(), id(1), b"route");
    soon(courier.upload(2.into(), vec![0])).await.unwrap();
    drop(courier);
    assert_eq!(soon(updates.recv()).await, None);
    assert_eq!(soon(sent.unwrap()).await, UpdateOutcome::Unknown);
}

/// The phone has one thread for its disk, which is held up between the receipt and its record.
#[tokio::test]
async fn a_closed_client_leaves_the_folder_to_the_next() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let builder = builder.worker_threads(1).max_blocking_threads(1);
    let phone = Box::leak(Box::new(builder.enable_all().build().unwrap()));
    let open = || {
        let _entered = phone.enter();
        open(&depot, folder.path(), &token(u64::MAX)).unwrap().0
    };
    let courier = open();
    let queued = courier.enqueue(1.into(), vec![1; 300_000]);
    let (queued, ()) = tokio::join!(queued, depot.stall_after(100_000));
    queued.unwrap();
    let (release, held) = std::sync::mpsc::channel::<()>();
    phone.spawn_blocking(move || held.recv());
    depot.resume();
    until(|| depot.stored(1).is_some()).await;
    soon(courier.upload(2.into(), vec![2])).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    drop(courier);

    let courier = open();
    drop(release);
    assert_eq!(soon(courier.next_outcome()).await, Ok((1.into(), Ok(()))));
}

#[tokio::test]
async fn an_upload_that_is_cancelled_in_a_dead_zone_is_not_sent() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    soon(courier.upload(0.into(), vec![0])).await.unwrap();
    depot.stall_after(0).await;
    let cancelled = timeout(
        Duration::from_secs(3),
        courier.upload(1.into(), vec![1; 500]),
    );
    assert!(cancelled.await.is_err());
    sleep(Duration::from_millis(500)).await;
    let before = depot.uploaded_bytes();
    depot.resume();
    until(|| depot.uploaded_bytes() > before).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(soon(courier.upload(1.into(), vec![2])).await, Ok(()));
}
