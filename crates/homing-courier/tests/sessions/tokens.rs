//! A client's token, from its source to its expiry.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::UNIX_EPOCH;

use homing_courier::{
    ActivityKind, ClientError, ClientOptions, CourierClient, Departure, Fault, TokenSource,
};

use crate::depot::{Depot, config, soon, token};
use crate::dispatch::{next, observe};

fn token_lasting(seconds: u64) -> String {
    token(UNIX_EPOCH.elapsed().unwrap().as_secs() + seconds)
}

/// A client whose source gives the answer that `answer` makes from the number of earlier calls.
fn client(depot: &Depot, answer: fn(usize) -> Option<String>) -> CourierClient {
    let calls = Arc::new(AtomicUsize::new(0));
    let fetch = move || std::future::ready(answer(calls.fetch_add(1, Ordering::Relaxed)));
    let options = ClientOptions {
        token_source: Some(TokenSource::new(fetch)),
        ..ClientOptions::default()
    };
    let (courier, _) = CourierClient::with_options(depot.client(), options).unwrap();
    courier
}

#[tokio::test]
async fn no_photo_is_accepted_after_the_token_has_expired() {
    let (depot, _server) = Depot::start(config()).await;
    let mut activities = observe(&depot.courier);
    let (courier, _) = CourierClient::new(depot.client(), &token_lasting(8));
    assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
    let (cause, last) = (Departure::Refused(Fault::ExpiredToken), true);
    assert_eq!(
        next(&mut activities).await,
        ActivityKind::Departed { cause, last }
    );
    assert_eq!(
        soon(courier.upload(1.into(), vec![0])).await,
        Err(ClientError::Rejected(Fault::ExpiredToken))
    );
    assert_eq!(depot.stored(1), None);
}

#[tokio::test]
async fn a_source_renews_the_same_session_though_it_fails_once() {
    let (depot, _server) = Depot::start(config()).await;
    let mut activities = observe(&depot.courier);
    let courier = client(&depot, |calls| match calls {
        0 => Some(token_lasting(9)),
        1 => None,
        _ => Some(token(u64::MAX)),
    });
    assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
    tokio::time::sleep(std::time::Duration::from_secs(9)).await;
    soon(courier.upload(1.into(), vec![0])).await.unwrap();
    let after = next(&mut activities).await;
    assert!(matches!(after, ActivityKind::Photo { .. }), "{after:?}");
}

#[tokio::test]
async fn an_upload_waits_for_a_source_that_gives_nothing_and_then_a_stale_token() {
    let (depot, _server) = Depot::start(config()).await;
    let courier = client(&depot, |calls| match calls {
        0 => None,
        1 => Some(token(1)),
        _ => Some(token(u64::MAX)),
    });
    assert_eq!(soon(courier.upload(1.into(), vec![0])).await, Ok(()));
}

#[tokio::test]
async fn a_refusal_that_the_source_cannot_mend_fails_the_upload_and_it_is_asked_again() {
    let (depot, _server) = Depot::start(config()).await;
    let mut activities = observe(&depot.courier);
    let courier = client(&depot, |calls| match calls {
        0 => Some(token(1)),
        1 => None,
        _ => Some(token(u64::MAX)),
    });
    let outcome = soon(courier.upload(1.into(), vec![0])).await;
    assert_eq!(outcome, Err(ClientError::Rejected(Fault::ExpiredToken)));
    assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
    assert_eq!(soon(courier.upload(1.into(), vec![0])).await, Ok(()));
}

/// The pauses after 20 failures would add up to a quarter of an hour.
#[tokio::test]
async fn waking_ends_the_pause_of_a_source_that_fails() {
    let (depot, _server) = Depot::start(config()).await;
    let mut activities = observe(&depot.courier);
    let courier = client(&depot, |calls| (calls >= 20).then(|| token(u64::MAX)));
    crate::folder::until(|| {
        courier.wake();
        activities.try_recv().is_ok()
    })
    .await;
}

#[tokio::test]
async fn another_drivers_token_cannot_take_over_a_client() {
    let (depot, _server) = Depot::start(config()).await;
    let courier = client(&depot, |_| Some(token(u64::MAX)));
    soon(courier.upload(1.into(), vec![0])).await.unwrap();
    let other = config().token_keys[0].sign(&"bob".parse().unwrap(), u64::MAX);
    assert_eq!(
        courier.set_token(&other).await,
        Err(ClientError::Rejected(Fault::InvalidToken))
    );
    soon(courier.upload(2.into(), vec![0])).await.unwrap();
    assert!(depot.stored(2).is_some());
}
