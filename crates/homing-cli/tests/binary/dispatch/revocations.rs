//! A confirmed revocation holds, whatever becomes of backends and NATS servers.

use std::time::Duration;

use async_nats::{HeaderMap, Request};
use futures_util::future::join_all;
use homing_courier::ClientError;
use nix::sys::signal::Signal;

use super::rig::{Dispatcher, Nats, Phone, fleet, known, numbered_now, pause};
use crate::support::{Role, until};

async fn is_refused(phone: &Phone) -> bool {
    matches!(phone.upload("1").await, Err(ClientError::Rejected(_)))
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_lift_that_waited_in_a_hung_backend_does_not_undo_a_later_revocation() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 2).await;
    let (dispatcher, hung) = (
        Dispatcher::connect(&nats).await,
        &fleet.nodes(Role::Backend)[0],
    );
    let drivers = Vec::from_iter((0..16).map(|number| format!("d{number}")));
    assert_eq!(dispatcher.revoke("bob", "").await, "revoked");

    pause(hung).await;
    for driver in drivers.iter().cycle().take(160) {
        let subject = format!("homing.revoke.{driver}");
        let bare = dispatcher.0.publish(subject.clone(), "0".into());
        bare.await.unwrap();
        let numbered = (dispatcher.0).publish_with_headers(subject, numbered_now(), "0".into());
        numbered.await.unwrap();
    }
    // This takes until the backend's lease has lapsed.
    assert_eq!(dispatcher.revoke("bob", "").await, "revoked");
    for answer in join_all(drivers.iter().map(|it| dispatcher.revoke(it, ""))).await {
        assert_eq!(answer, "revoked");
    }
    hung.signal(Signal::SIGCONT);
    until("the backend to catch up", async || {
        hung.metric("homing_dispatch_revocations").await == 17.0 && hung.is_ready().await
    })
    .await;
    assert_eq!(dispatcher.revoke("bob", "").await, "revoked");
    for driver in &drivers {
        assert!(
            is_refused(&Phone::of(&fleet, driver).await).await,
            "{driver}"
        );
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_lift_with_a_lower_sequence_is_superseded_however_late_it_comes() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 2).await;
    let dispatcher = Dispatcher::connect(&nats).await;
    let ask = async |body: &'static str, sequence: u64| {
        let mut headers = HeaderMap::new();
        headers.insert("Homing-Sequence", sequence.to_string());
        let request = Request::new().headers(headers).payload(body.into());
        dispatcher.ask("homing.revoke.ann".into(), request).await
    };
    until("a revocation", async || ask("", 2).await == "revoked").await;
    assert_eq!(known(async || ask("0", 1).await).await, "superseded");
    assert_eq!(known(async || ask("0", 1 << 63).await).await, "invalid");
    assert!(is_refused(&Phone::of(&fleet, "ann").await).await);
    until("a lift", async || ask("0", 3).await == "revoked").await;
    Phone::of(&fleet, "ann").await.upload("1").await.unwrap();
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_backend_on_a_nats_server_of_its_own_confirms_through_the_ledger_and_sends_its_phones_away()
 {
    let (nats, island) = (Nats::start(1, &[]).await, Nats::start(1, &[]).await);
    let mut fleet = fleet(&nats, 3).await;
    let mut lone = fleet.nodes(Role::Backend).remove(0);
    fleet.kill(&lone).await;
    lone.argv
        .push(format!("--set=dispatch.nats={}", island.urls()));
    fleet.start_again(&lone).await;

    let dispatcher = Dispatcher::connect(&nats).await;
    until("the revocation to be confirmed", async || {
        let request = Request::new().timeout(Some(Duration::from_secs(10)));
        dispatcher.ask("homing.revoke.ann".into(), request).await == "revoked"
    })
    .await;
    assert_eq!(lone.metric("homing_dispatch_revocations").await, 1.0);
    let is_impaired = async || lone.get("/ready").await.unwrap().1.contains("impaired");
    until("it to stand aside", is_impaired).await;
}
