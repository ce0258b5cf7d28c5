//! The courier's client against a fleet of real processes: tokens, logs and a frozen backend.

use std::fs;

use homing_courier::{ClientError, Fault};
use nix::sys::signal::Signal;

use crate::dispatch::rig::{Phone, token};
use crate::support::{Fleet, Role, until, within};

async fn until_logged(fleet: &Fleet, words: &[&str]) {
    let has_all = |line: &str| words.iter().all(|word| line.contains(word));
    until(&words.join(", "), async || fleet.log().lines().any(has_all)).await;
}

#[tokio::test]
async fn a_session_ends_with_its_token_and_the_log_says_whose_and_why() {
    let fleet = Fleet::up(&[]).await;
    let phone = Phone::with_token(&fleet, &token(&fleet, "ann\nforged", "5s").await);
    let cause = "the driver's token has expired";
    until_logged(&fleet, &["ann\\", "forged", "session", cause]).await;
    assert_eq!(
        phone.upload("late").await,
        Err(ClientError::Rejected(Fault::ExpiredToken))
    );
}

#[tokio::test]
async fn the_token_key_is_replaced_by_holding_two_for_a_while() {
    let fleet = Fleet::up(&["--balancers", "1", "--backends", "1"]).await;
    let (path, backend) = (fleet.dir().join("token.key"), fleet.nodes(Role::Backend));
    let (old_key, new_key) = (fs::read_to_string(&path).unwrap(), "5a".repeat(32));
    let old = token(&fleet, "ann", "1h").await;
    let mut reloads = 0;
    let mut install = async |keys: String| {
        fs::write(&path, keys).unwrap();
        backend[0].signal(Signal::SIGHUP);
        reloads += 1;
        let is_done = async || fleet.log().matches("reloaded").count() >= reloads;
        until("the reload", is_done).await;
    };

    install(format!("{new_key}\n{old_key}")).await;
    let new = token(&fleet, "ann", "1h").await;
    for token in [&old, &new] {
        assert_eq!(Phone::with_token(&fleet, token).upload("1").await, Ok(()));
    }
    install(new_key.clone()).await;
    assert_eq!(Phone::with_token(&fleet, &new).upload("2").await, Ok(()));
    assert_eq!(
        Phone::with_token(&fleet, &old).upload("2").await,
        Err(ClientError::Rejected(Fault::InvalidToken))
    );
    until_logged(&fleet, &["ann", "the driver's token is not valid"]).await;
}

#[tokio::test]
async fn a_ping_and_a_photo_go_round_a_frozen_backend() {
    let fleet = Fleet::up(&["--backends", "3"]).await;
    let phone = Phone::of(&fleet, "ann").await;
    phone.upload("before").await.unwrap();
    let mut owner = None;
    until("the session in a backend's metrics", async || {
        for backend in fleet.nodes(Role::Backend) {
            if backend.metric("homing_sessions").await > 0.0 {
                owner = Some(backend);
            }
        }
        owner.is_some()
    })
    .await;
    let owner = owner.unwrap();
    owner.signal(Signal::SIGSTOP);
    let ping = within("the ping", phone.courier.ping_confirmed(b"here"));
    let outcomes = tokio::join!(ping, phone.upload("meanwhile"));
    owner.signal(Signal::SIGCONT);
    assert_eq!(outcomes, (Ok(()), Ok(())));
}
