//! The courier's client against a fleet of real processes: tokens, logs, memory and a frozen backend.

use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use homing_courier::{ClientError, Fault};
use nix::sys::signal::Signal;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::dispatch::rig::{Phone, token};
use crate::support::{Fleet, Role, stock, until, within};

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
    assert_eq!(outcomes, (Ok(homing_courier::PingOutcome::Sent), Ok(())));
}

/// The most memory that a process has had, in bytes.
fn peak_bytes(pid: i32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    let kibibytes = line.unwrap().trim().trim_end_matches(" kB");
    kibibytes.parse::<u64>().unwrap() * 1024
}

/// Opens a session that writes 65 kB on each of 98 photo streams, for as long as it is let.
async fn hoard(
    endpoint: quinn::Endpoint,
    to: SocketAddr,
    hello: Vec<u8>,
) -> Option<quinn::Connection> {
    let session = endpoint.connect(to, "localhost").unwrap().await.ok()?;
    let mut writes = JoinSet::new();
    for index in 0..100 {
        let (mut send, receive) = session.open_bi().await.ok()?;
        let bytes = match index {
            0 => hello.clone(),
            1 => Vec::new(),
            _ => [&[1, index, 0, 0, 0, 0, 0, 1, 0, 0][..], &[0; 65_000]].concat(),
        };
        writes.spawn(async move {
            _ = timeout(Duration::from_secs(3), send.write_all(&bytes)).await;
            (send, receive)
        });
    }
    let _streams = writes.join_all().await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    Some(session)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn strangers_and_one_greedy_driver_stay_within_the_budget_and_others_get_receipts() {
    let fleet = Fleet::up(&["--balancers", "1", "--backends", "1", "--threads", "1"]).await;
    let backend = fleet.nodes(Role::Backend)[0].pid;
    let token = token(&fleet, "bob", "1h").await;
    let length = token.len() as u8;
    let hello = [&[1, 0, 0, 0, length + 3, 1, 0, length], token.as_bytes()].concat();
    let roots = stock::tls().with_root_certificates(stock::roots(&fleet.manifest.ca));
    let endpoint = stock::endpoint_for(homing_courier::ALPN, roots.with_no_client_auth());
    for (sessions, hello) in [(180, Vec::new()), (55, hello)] {
        let hoarder = |_| hoard(endpoint.clone(), fleet.manifest.public, hello.clone());
        let hoarders: JoinSet<_> = (0..sessions).map(hoarder).collect();
        let phone = Phone::of(&fleet, "ann").await;
        let (_held, outcome) = tokio::join!(hoarders.join_all(), phone.upload("1"));
        assert_eq!(outcome, Ok(()));
        println!(
            "{sessions} sessions: {} MB",
            peak_bytes(backend) / 1_000_000
        );
        // These are the budgets of the one worker and of the store. Strangers offer 1,150 MB.
        assert!(peak_bytes(backend) < (256 + 128) << 20);
    }
}

#[tokio::test]
async fn an_open_session_ends_when_its_tokens_key_is_removed() {
    let fleet = Fleet::up(&["--balancers", "1", "--backends", "1"]).await;
    let (path, new_key) = (fleet.dir().join("token.key"), "5a".repeat(32));
    let thief = Phone::with_token(&fleet, &token(&fleet, "ann", "50y").await);
    let leaked = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{new_key}\n{leaked}")).unwrap();
    fleet.reload("reloaded").await;
    let honest = Phone::with_token(&fleet, &token(&fleet, "bob", "1h").await);
    for phone in [&thief, &honest] {
        assert_eq!(phone.upload("1").await, Ok(()));
    }
    fs::write(&path, new_key).unwrap();
    fleet.reload("reloaded").await;
    until_logged(&fleet, &["a session ended", "ann"]).await;
    let rejected = Err(ClientError::Rejected(Fault::InvalidToken));
    assert_eq!(thief.upload("2").await, rejected);
    assert_eq!(honest.upload("2").await, Ok(()));
    assert_eq!(fleet.log().matches("a session ended").count(), 1);
}
