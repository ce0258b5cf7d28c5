use std::time::Duration;

use homing_courier::protocol::test_photo;
use homing_courier::{
    ClientError, Config, CourierClient, Fault, Notice, Refusal, TokenKey, UpdateError,
};
use tokio::task::{JoinHandle, JoinSet};

use crate::depot::{Depot, config, driver, soon, token};

fn photo(delivery: u64, size: usize) -> Vec<u8> {
    test_photo(&driver(), &delivery.into(), size)
}

fn upload(
    courier: &CourierClient,
    delivery: u64,
    size: usize,
) -> JoinHandle<Result<(), ClientError>> {
    let courier = courier.clone();
    tokio::spawn(async move { soon(courier.upload(delivery.into(), photo(delivery, size))).await })
}

#[tokio::test]
async fn photos_of_any_size_are_stored_even_past_the_limit_on_streams() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let sizes = [0, 1, 128 * 1024, 3_000_001].into_iter().chain(1000..1150);
    let mut uploads = JoinSet::new();
    for (delivery, size) in (0..).zip(sizes) {
        let upload = upload(&courier, delivery, size);
        uploads.spawn(async move { (upload.await.unwrap(), delivery, size) });
    }
    while let Some(Ok((outcome, delivery, size))) = uploads.join_next().await {
        assert_eq!(outcome, Ok(()));
        assert!(depot.stored(delivery) == Some(photo(delivery, size)));
    }
    assert_eq!(
        std::fs::read_dir(depot.root.path().join("v1/photos/ann"))
            .unwrap()
            .count(),
        154
    );
}

#[tokio::test]
async fn a_refusal_names_its_cause_and_the_session_goes_on() {
    let (depot, _server) = Depot::start(Config {
        max_photo_bytes: 1_000_000,
        ..config()
    })
    .await;
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let uploads = [
        (1, 500_000),
        (1, 500_000),
        (1, 499_999),
        (2, 1_000_001),
        (3, 1_000_000),
    ];
    let mut outcomes = Vec::new();
    for upload in uploads.map(|(delivery, size)| upload(&courier, delivery, size)) {
        outcomes.push(upload.await.unwrap());
    }
    let refused = |refusal| Err(ClientError::Refused(refusal));
    assert_eq!(
        outcomes,
        [
            Ok(()),
            Ok(()),
            refused(Refusal::Conflict),
            refused(Refusal::TooLarge),
            Ok(())
        ]
    );
}

#[tokio::test]
async fn an_upload_waits_for_as_long_as_the_store_fails() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let incoming = depot.root.path().join("v2/incoming");
    std::fs::remove_dir_all(&incoming).unwrap();
    let waiting = tokio::spawn(async move { courier.upload(4.into(), photo(4, 900_000)).await });
    soon(async {
        while depot.store.stats().failures < 5 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    assert_eq!(depot.stored(4), None);
    std::fs::create_dir(incoming).unwrap();
    assert_eq!(soon(waiting).await.unwrap(), Ok(()));
    assert!(depot.stored(4) == Some(photo(4, 900_000)));
}

#[tokio::test]
async fn pings_reach_the_operator_and_updates_reach_the_driver() {
    let (depot, _server) = Depot::start(config()).await;
    assert_eq!(
        depot.courier.send_update(&driver(), b"early"),
        Err(UpdateError::NoSession)
    );
    let mut notices = depot.courier.notices();
    let (courier, mut updates) = CourierClient::new(depot.client(), &token(u64::MAX));
    let ping = photo(0, 65_536);
    courier.ping(&ping).await.unwrap();
    assert_eq!(
        soon(notices.recv()).await,
        Ok(Notice::Connected { driver: driver() })
    );
    assert_eq!(
        soon(notices.recv()).await,
        Ok(Notice::Ping {
            driver: driver(),
            ping: ping.into()
        })
    );

    for size in [0, 1, 65_536] {
        depot
            .courier
            .send_update(&driver(), &photo(1, size))
            .unwrap();
        assert_eq!(soon(updates.recv()).await, Some(photo(1, size)));
    }
    assert_eq!(
        depot.courier.send_update(&driver(), &[0; 65_537]),
        Err(UpdateError::TooLarge)
    );
}

#[tokio::test]
async fn unread_updates_are_bounded_and_kept_and_hold_back_no_photo() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, mut updates) = CourierClient::new(depot.client(), &token(u64::MAX));
    upload(&courier, 0, 10).await.unwrap().unwrap();
    let mut sent = 0;
    while depot
        .courier
        .send_update(&driver(), &photo(sent, 50_000))
        .is_ok()
    {
        sent += 1;
        assert!(sent < 200, "10 MB of updates were taken and none read");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    upload(&courier, 1, 10).await.unwrap().unwrap();
    for number in 0..sent {
        assert!(soon(updates.recv()).await == Some(photo(number, 50_000)));
    }
}

#[tokio::test]
async fn a_bad_token_stores_nothing_until_it_is_replaced() {
    let (depot, _server) = Depot::start(config()).await;
    let foreign = TokenKey::new(&[2; 32]).sign(&driver(), u64::MAX);
    let (courier, _) = CourierClient::new(depot.client(), "");
    let malformed = Err(ClientError::MalformedToken);
    assert_eq!(courier.ping(b"here").await, malformed);
    for junk in ["junk".into(), token(u64::MAX) + &"A".repeat(70_000)] {
        assert_eq!(courier.set_token(&junk).await, malformed);
        assert_eq!(upload(&courier, 1, 10).await.unwrap(), malformed);
    }
    for (bad, fault) in [
        (token(1), Fault::ExpiredToken),
        (foreign, Fault::InvalidToken),
    ] {
        courier.set_token(&bad).await.unwrap();
        assert_eq!(
            upload(&courier, 1, 10).await.unwrap(),
            Err(ClientError::Rejected(fault))
        );
    }
    assert_eq!(depot.stored(1), None);
    courier.set_token(&token(u64::MAX)).await.unwrap();
    assert_eq!(upload(&courier, 1, 10).await.unwrap(), Ok(()));
}

#[tokio::test]
async fn a_wrong_certificate_is_an_error_and_not_a_wait() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, _) = CourierClient::new(depot.client_expecting("other.test"), &token(u64::MAX));
    assert!(matches!(
        upload(&courier, 1, 10).await.unwrap(),
        Err(ClientError::Handshake(_))
    ));
}

#[tokio::test]
async fn after_a_backend_is_lost_only_the_photo_without_a_receipt_is_sent_again() {
    let (depot, first) = Depot::start(config()).await;
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    upload(&courier, 1, 100_000).await.unwrap().unwrap();
    let mut notices = depot.courier.notices();
    let cut_off = upload(&courier, 2, 2_000_000);
    depot.stall_after(500_000).await;

    let _second = depot.add_backend();
    first.drain(Duration::ZERO);
    soon(first.stopped()).await.unwrap();
    assert_eq!(depot.stored(2), None);
    depot.resume();

    assert_eq!(cut_off.await.unwrap(), Ok(()));
    assert!(depot.stored(2) == Some(photo(2, 2_000_000)));
    assert_eq!(
        notices.try_recv(),
        Ok(Notice::Connected { driver: driver() })
    );
    assert_eq!(
        notices.try_recv(),
        Ok(Notice::Photo {
            driver: driver(),
            delivery: 2.into()
        })
    );
    assert!(notices.is_empty());
}

#[tokio::test]
async fn an_upload_finishes_on_a_draining_session_which_then_closes() {
    let (depot, first) = Depot::start(config()).await;
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let in_flight = upload(&courier, 1, 4_000_000);
    depot.stall_after(2_000_000).await;

    let _second = depot.add_backend();
    first.drain(Duration::from_secs(10));
    depot.resume();
    assert_eq!(in_flight.await.unwrap(), Ok(()));
    assert!(depot.uploaded_bytes() < 5_900_000, "the photo restarted");

    soon(first.stopped()).await.unwrap();
    assert_eq!(upload(&courier, 2, 10).await.unwrap(), Ok(()));
}
