//! `interop/aioquic_client.py` checks what the client sees; these tests check the wire.

use std::process::Stdio;

use tokio::io::AsyncReadExt;
use tokio::process::{Child, Command};

use super::{ALWAYS_RETRY, CLEAN, Death, LARGE, LOSSY, REBINDING};
use crate::support::{Conditions, Fleet, Nat, within};

const CLIENT: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../interop/aioquic_client.py"
);

async fn start(
    case: &str,
    size: usize,
    args: &[&str],
    conditions: Conditions,
) -> (Fleet, Nat, Child) {
    let fleet = Fleet::echoing(args).await;
    let nat = Nat::start(fleet.manifest.public, conditions).await;
    let client = Command::new("python3")
        .args([CLIENT, case, &nat.address.to_string()])
        .arg(&fleet.manifest.ca)
        .arg(size.to_string())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    (fleet, nat, client)
}

async fn run(case: &str, size: usize, args: &[&str], conditions: Conditions) -> Nat {
    let (_fleet, nat, mut client) = start(case, size, args, conditions).await;
    assert!(within("aioquic", client.wait()).await.unwrap().success());
    nat
}

#[tokio::test]
#[ignore = "needs aioquic: run interop/run"]
async fn handshake() {
    assert_eq!(run("echo", 1000, &[], CLEAN).await.seen().retries, 0);
}

#[tokio::test]
#[ignore = "needs aioquic: run interop/run"]
async fn retry() {
    assert!(run("echo", 1000, ALWAYS_RETRY, CLEAN).await.seen().retries > 0);
}

#[tokio::test]
#[ignore = "needs aioquic: run interop/run"]
async fn resumption_on_any_backend() {
    run("resumption", 1000, &["--backends", "4"], CLEAN).await;
}

#[tokio::test]
#[ignore = "needs aioquic: run interop/run"]
async fn key_update() {
    run("key-update", 200_000, &[], CLEAN).await;
}

#[tokio::test]
#[ignore = "needs aioquic: run interop/run"]
async fn large_transfer_under_loss() {
    run("echo", LARGE, &[], LOSSY).await;
}

#[tokio::test]
#[ignore = "needs aioquic: run interop/run"]
async fn rebinding() {
    assert!(run("echo", LARGE, &[], REBINDING).await.seen().rebindings >= 10);
}

#[tokio::test]
#[ignore = "needs aioquic: run interop/run"]
async fn migration() {
    let nat = run("migration", 200_000, &[], CLEAN).await;
    assert!(nat.seen().client_addresses.len() > 10);
}

async fn sees_the_reset(death: Death) {
    let (mut fleet, mut nat, mut client) = start("reset", 1000, Death::FLEET, CLEAN).await;
    let mut output = client.stdout.take().unwrap();
    within("the session", output.read_u8()).await.unwrap();
    death.strike(&mut fleet, &mut nat).await;
    assert!(within("aioquic", client.wait()).await.unwrap().success());
}

#[tokio::test]
#[ignore = "needs aioquic: run interop/run"]
async fn reset_from_a_balancer() {
    sees_the_reset(Death::Final).await;
}

#[tokio::test]
#[ignore = "needs aioquic: run interop/run"]
async fn reset_after_a_restart() {
    sees_the_reset(Death::Restarted).await;
}

#[tokio::test]
#[ignore = "needs aioquic: run interop/run"]
async fn reset_during_a_replay_flood() {
    sees_the_reset(Death::DuringReplayFlood).await;
}
