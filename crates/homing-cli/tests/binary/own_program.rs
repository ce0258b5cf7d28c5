//! A program with a handler of its own is a whole node.

use std::path::PathBuf;

use nix::sys::signal::Signal;

use crate::support::{Fleet, Role, stock, until};

/// Cargo builds examples for a whole `cargo test`, but not for one with a filter.
fn example(name: &str) -> PathBuf {
    let homing = PathBuf::from(crate::support::fleet::HOMING);
    let path = homing.with_file_name("examples").join(name);
    assert!(path.exists(), "run `cargo build --example {name}` first");
    path
}

#[tokio::test]
async fn an_own_handler_gets_the_settings_metrics_reload_and_drain() {
    let fleet = Fleet::up_with(&example("own_handler"), &["--backends", "1"]).await;
    let tls = stock::tls().with_root_certificates(stock::roots(&fleet.manifest.ca));
    let endpoint = stock::endpoint_for(b"echo", tls.with_no_client_auth());
    let session = stock::session_at(&endpoint, fleet.manifest.public).await;
    let backend = &fleet.nodes(Role::Backend)[0];
    until("the session in the metrics", async || {
        backend.metric("homing_sessions ").await == 1.0
    })
    .await;

    fleet.reload("reloaded").await;
    let _stream = stock::open_stream(&session).await;
    backend.signal(Signal::SIGTERM);
    until("the drain", async || !backend.is_ready().await).await;
    stock::echo(&session, 100_000).await;
    backend.signal(Signal::SIGTERM);
    stock::assert_is_closed(&session).await;
}

#[tokio::test]
async fn an_own_application_has_a_say_in_readiness_metrics_and_the_drain() {
    let mut fleet = Fleet::up_with(&example("own_handler"), &["--backends", "1"]).await;
    let mut backend = fleet.nodes(Role::Backend).remove(0);
    fleet.kill(&backend).await;
    let tally = fleet.dir().join("absent/tally");
    let program = example("own_application").display().to_string();
    let command = ["env".into(), format!("TALLY={}", tally.display()), program];
    backend.argv.splice(..1, command);
    backend.pid = fleet.spawn(&backend);
    until("the backend's joining", async || {
        let status = fleet.homing(&["status", "--json"]).await.stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.any(|it| {
            it["role"] == "backend" && it["state"] == "ready" && it["version"].is_string()
        })
    })
    .await;

    let tls = stock::tls().with_root_certificates(stock::roots(&fleet.manifest.ca));
    let endpoint = stock::endpoint_for(b"echo", tls.with_no_client_auth());
    let session = stock::session_at(&endpoint, fleet.manifest.public).await;
    stock::echo(&session, 1000).await;
    assert_eq!(backend.metric("homing_tallied_total").await, 1.0);
    assert!(!backend.is_ready().await);
    std::fs::create_dir(tally.parent().unwrap()).unwrap();
    until("readiness", async || backend.is_ready().await).await;

    backend.signal(Signal::SIGTERM);
    until("the saved tally", async || {
        std::fs::read_to_string(&tally).is_ok_and(|it| it == "1")
    })
    .await;
}
