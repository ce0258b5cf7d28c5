//! SIGHUP, key rotation and a new fleet secret, each under a live session.

use std::fs;

use tempfile::TempDir;

use crate::support::fleet::homing;
use crate::support::stock::{self, echo};
use crate::support::{Fleet, Role, services, until};

async fn another_fleets_files() -> TempDir {
    let dir = TempDir::new().unwrap();
    assert!(homing(dir.path(), &["init"]).await.status.success());
    dir
}

/// The root follows the certificate, since a running node takes no new issuer that it is not shown.
fn install_new_root(fleet: &Fleet, from: &TempDir) {
    let read = |name| fs::read_to_string(from.path().join(name)).unwrap();
    let chain = read("server.pem") + &read("ca.pem");
    fs::write(fleet.dir().join("server.pem"), chain).unwrap();
    for name in ["ca.pem", "server.key"] {
        fs::write(fleet.dir().join(name), read(name)).unwrap();
    }
}

#[tokio::test]
async fn a_reload_brings_in_a_new_certificate_and_keeps_sessions() {
    let fleet = Fleet::echoing(&[]).await;
    let trusts_the_old_root = stock::endpoint(&fleet);
    let session = stock::session(&fleet).await;
    let renewed = another_fleets_files().await;
    install_new_root(&fleet, &renewed);
    fleet.reload("reloaded").await;
    echo(&session, 100_000).await;
    stock::session(&fleet).await;
    assert!(!stock::is_served(&trusts_the_old_root, fleet.manifest.public).await);
}

#[tokio::test]
async fn a_renewed_certificate_is_loaded_with_no_signal() {
    let fleet = Fleet::echoing(&["--backends", "1", "--no-bridge"]).await;
    let (session, renewed) = (stock::session(&fleet).await, another_fleets_files().await);
    install_new_root(&fleet, &renewed);
    until("the renewal", async || {
        fleet.log().contains("loaded a new certificate")
    })
    .await;
    echo(&session, 100_000).await;
    stock::session(&fleet).await;
}

#[tokio::test]
async fn a_reload_keeps_the_old_certificate_if_the_new_one_is_out_of_date() {
    let fleet = Fleet::echoing(&["--balancers", "1", "--backends", "1"]).await;
    let backend = &fleet.nodes(Role::Backend)[0];
    for (year, cause) in [(2001, "expired on"), (2201, "is not valid until")] {
        let mut params = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
        params.not_before = rcgen::date_time_ymd(year, 1, 1);
        params.not_after = rcgen::date_time_ymd(year, 2, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = params.self_signed(&key).unwrap();
        fs::write(fleet.dir().join("server.pem"), certificate.pem()).unwrap();
        fs::write(fleet.dir().join("server.key"), key.serialize_pem()).unwrap();
        backend.signal(nix::sys::signal::Signal::SIGHUP);
        until(cause, async || fleet.log().contains(cause)).await;
        stock::session(&fleet).await;
    }
    assert_eq!(backend.metric("homing_config_failed_reloads").await, 2.0);
}

#[tokio::test]
async fn a_reload_keeps_the_old_certificate_if_the_new_one_has_another_name() {
    let fleet = Fleet::echoing(&["--balancers", "1", "--backends", "1"]).await;
    let new = rcgen::generate_simple_self_signed(["other.example".into()]).unwrap();
    let key = new.signing_key.serialize_pem();
    fs::write(fleet.dir().join("server.pem"), new.cert.pem()).unwrap();
    fs::write(fleet.dir().join("server.key"), key).unwrap();
    fleet.nodes(Role::Backend)[0].signal(nix::sys::signal::Signal::SIGHUP);
    let cause = "the certificate is for other.example";
    until(cause, async || fleet.log().contains(cause)).await;
    stock::session(&fleet).await;
}

#[tokio::test]
async fn a_chain_that_lacks_its_issuer_draws_a_warning_and_never_replaces_one_that_has_it() {
    let fleet = Fleet::echoing(&["--balancers", "1", "--backends", "1"]).await;
    let other = another_fleets_files().await;
    let read = |dir: &std::path::Path, name| fs::read_to_string(dir.join(name)).unwrap();
    let (leaf, issuer) = (read(fleet.dir(), "server.pem"), read(fleet.dir(), "ca.pem"));
    let leftover = read(other.path(), "ca.pem");
    let backend = &fleet.nodes(Role::Backend)[0];
    let reload = async |chain: String, outcome: &str| {
        let count = || fleet.log().matches(outcome).count();
        let before = count();
        fs::write(fleet.dir().join("server.pem"), chain).unwrap();
        backend.signal(nix::sys::signal::Signal::SIGHUP);
        until(outcome, async || count() > before).await;
        stock::session(&fleet).await;
    };

    reload(format!("{leaf}{leftover}"), "reloaded").await;
    let check = fleet.homing(&["check"]).await;
    assert_eq!(check.status.code(), Some(1), "{check:?}");
    for said in [fleet.log(), String::from_utf8(check.stderr).unwrap()] {
        assert!(said.contains("issued by none of those"), "{said}");
    }

    reload(format!("{leaf}{issuer}"), "reloaded").await;
    let key = fleet.dir().join("server.key");
    fs::copy(other.path().join("server.key"), key).unwrap();
    let broken = read(other.path(), "server.pem") + &issuer;
    reload(broken, "nothing shows that phones trust its issuer").await;
}

#[tokio::test]
async fn a_reload_can_add_an_application_and_reports_what_needs_a_restart() {
    let fleet = Fleet::up(&[]).await;
    assert!(!stock::is_served(&stock::endpoint(&fleet), fleet.manifest.public).await);
    let path = fleet.dir().join("homing.toml");
    let text = fs::read_to_string(&path).unwrap().replace("5255", "5999");
    let service = services::tcp_echo().await;
    fs::write(
        path,
        format!("{text}\n[forward]\nto = '{service}'\nanonymous = true"),
    )
    .unwrap();
    fleet.reload("reloaded").await;
    stock::session(&fleet).await;
    assert!(
        fleet
            .log()
            .contains("only at a restart key=\"fleet.backend_ports\"")
    );
}

#[tokio::test]
async fn a_bad_reload_keeps_the_old_settings() {
    let fleet = Fleet::echoing(&[]).await;
    let session = stock::session(&fleet).await;
    let other = another_fleets_files().await;
    let foreign_secret = fs::read_to_string(other.path().join("fleet.secret")).unwrap();
    for (name, bad) in [
        ("homing.toml", "[fleet"),
        ("fleet.secret", ""),
        ("fleet.secret", &foreign_secret),
    ] {
        let path = fleet.dir().join(name);
        let good = fs::read(&path).unwrap();
        fs::write(&path, bad).unwrap();
        fleet.reload("reload refused").await;
        echo(&session, 1000).await;
        stock::session(&fleet).await;
        fs::write(&path, good).unwrap();
    }
    let backend = &fleet.nodes(Role::Backend)[0];
    assert_eq!(backend.metric("homing_config_failed_reloads").await, 3.0);
    fleet.reload("reloaded").await;
    assert_eq!(backend.metric("homing_config_failed_reloads").await, 0.0);
}

#[tokio::test]
async fn a_rotation_reaches_every_node_and_keeps_sessions() {
    let fleet = Fleet::echoing(&[]).await;
    let session = stock::session(&fleet).await;
    let first = fleet.json(&["keys", "status", "--json"]).await["epoch"]
        .as_f64()
        .unwrap();
    for epoch in [first + 1.0, first + 2.0] {
        let output = fleet.homing(&["keys", "rotate"]).await;
        assert!(output.status.success(), "{output:?}");
        for node in &fleet.manifest.nodes {
            until("the new epoch", async || {
                node.metric("homing_key_epoch").await == epoch
            })
            .await;
        }
        echo(&session, 100_000).await;
    }
}

#[tokio::test]
async fn the_fleet_secret_is_replaced_in_order_and_no_session_drops() {
    let fleet = Fleet::echoing(&[]).await;
    let session = stock::session(&fleet).await;
    fs::copy(
        fleet.dir().join("fleet.secret"),
        fleet.dir().join("old.secret"),
    )
    .unwrap();
    let keys = async |command| fleet.homing(&["keys", command]).await.status.code();
    assert_eq!(keys("retire-secret").await, Some(2));
    assert_eq!(keys("new-secret").await, Some(0));
    assert_eq!(keys("new-secret").await, Some(2));
    assert_eq!(keys("retire-secret").await, Some(2));
    assert_eq!(
        keys("use-secret").await,
        Some(1),
        "no node holds the new secret yet"
    );
    let refusal = fleet.homing(&["keys", "use-secret"]).await;
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("has not reached"));

    fleet.reload("reloaded").await;
    until("every node to hold it", async || {
        keys("use-secret").await == Some(0)
    })
    .await;
    assert_eq!(
        keys("retire-secret").await,
        Some(1),
        "no node uses the new secret yet"
    );
    fleet.reload("reloaded").await;
    until("the old secret to fall out of use", async || {
        echo(&session, 1000).await;
        keys("retire-secret").await == Some(0)
    })
    .await;
    fleet.reload("reloaded").await;
    echo(&session, 100_000).await;
    stock::session(&fleet).await;

    let with_the_old = fleet
        .homing(&["status", "--set", "fleet.secret=old.secret"])
        .await;
    assert!(String::from_utf8_lossy(&with_the_old.stderr).contains("another fleet secret"));
}

#[tokio::test]
async fn a_reload_refuses_a_future_certificate_whose_chain_expires_with_the_old() {
    let fleet = Fleet::echoing(&["--balancers", "1", "--backends", "1"]).await;
    let backend = &fleet.nodes(Role::Backend)[0];
    for (year, outcome) in [(2001, "reloaded"), (2201, "is not valid until")] {
        let mut params = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
        params.not_before = rcgen::date_time_ymd(year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        let chain = params.self_signed(&key).unwrap().pem()
            + &fs::read_to_string(fleet.dir().join("ca.pem")).unwrap();
        fs::write(fleet.dir().join("server.pem"), chain).unwrap();
        fs::write(fleet.dir().join("server.key"), key.serialize_pem()).unwrap();
        backend.signal(nix::sys::signal::Signal::SIGHUP);
        until(outcome, async || fleet.log().contains(outcome)).await;
    }
    assert_eq!(backend.metric("homing_config_failed_reloads").await, 1.0);
}

#[tokio::test]
async fn a_reload_shares_the_limits_among_the_workers_that_run() {
    let mut fleet = Fleet::echoing(&["--balancers", "1", "--backends", "1"]).await;
    let mut backend = fleet.nodes(Role::Backend).remove(0);
    fleet.kill(&backend).await;
    let at = backend
        .argv
        .iter()
        .position(|it| it == "--threads")
        .unwrap();
    backend.argv.drain(at..at + 2);
    let path = fleet.dir().join("homing.toml");
    let text = fs::read_to_string(&path).unwrap();
    let write = |threads| {
        fs::write(
            &path,
            text.replace(
                "\n[backend]\n",
                &format!("\n[backend]\nthreads = {threads}\n"),
            ),
        )
    };
    write(1).unwrap();
    backend.pid = fleet.spawn(&backend);
    until("the backend", async || backend.is_ready().await).await;
    write(8).unwrap();
    backend.signal(nix::sys::signal::Signal::SIGHUP);
    until("the reload", async || fleet.log().contains("reloaded")).await;
    stock::session(&fleet).await;
    until("a report from after the reload", async || {
        backend.metric("homing_sessions_started").await > 0.0
    })
    .await;
    let budget = backend.metric("homing_buffer_budget_bytes").await;
    assert_eq!(budget, f64::from(512 << 20));
}

#[tokio::test]
async fn a_node_reloads_while_it_drains() {
    let fleet = Fleet::echoing(&["--backends", "1", "--set", "backend.drain=10min"]).await;
    let backend = &fleet.nodes(Role::Backend)[0];
    let session = stock::session(&fleet).await;
    let _held = stock::open_stream(&session).await;
    backend.signal(nix::sys::signal::Signal::SIGTERM);
    until("the drain", async || !backend.is_ready().await).await;
    fleet.reload("reloaded").await;
}
