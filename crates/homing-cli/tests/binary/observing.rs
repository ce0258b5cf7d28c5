//! What an operator can see: status, IDs, metrics, logs and traces.

use std::fs;
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;
use tokio::io::AsyncWriteExt;

use crate::dispatch::rig::Phone;
use crate::support::stock::{self, echo};
use crate::support::{Conditions, Fleet, Nat, Role, any_port, distinct_sockets, until};

const ONE_OF_EACH: &[&str] = &["--balancers", "1", "--backends", "1"];

#[tokio::test]
async fn status_and_a_decoded_id_agree_on_a_sessions_owner() {
    let fleet = Fleet::echoing(&["--backends", "3", "--threads", "1"]).await;
    let nat = Nat::start(fleet.manifest.public, Conditions::default()).await;
    let _session = stock::session_at(&stock::endpoint(&fleet), nat.address).await;
    let id = hex::encode_upper(&nat.seen().recent[0][1..18]);
    let owner = &fleet.json(&["id", "decode", &id, "--json"]).await["worker"];

    let mut status = Value::Null;
    until("the session in a heartbeat", async || {
        status = fleet.json(&["status", "--json"]).await;
        status["sessions"] == 1
            && status["nodes"]
                .as_array()
                .unwrap()
                .iter()
                .all(|node| node["state"] == "ready" && node["version"].is_string())
    })
    .await;
    let nodes = status["nodes"].as_array().unwrap();
    assert_eq!(nodes.len(), 6);
    let version = String::from_utf8(fleet.homing(&["--version"]).await.stdout).unwrap();
    let version = version.trim().strip_prefix("homing ").unwrap();
    let table = String::from_utf8(fleet.homing(&["status"]).await.stdout).unwrap();
    assert!(table.contains(version), "{table}");
    for node in nodes {
        assert_eq!(
            node["sessions"] == 1,
            &node["address"] == owner,
            "{status:#}"
        );
    }
    let forged = format!("{}{}", &id[..2], "00".repeat(16));
    assert_eq!(
        fleet.homing(&["id", "decode", &forged]).await.status.code(),
        Some(2)
    );
}

#[tokio::test]
async fn a_killed_balancer_is_shown_as_missing_and_named_in_the_log() {
    let mut fleet = Fleet::echoing(&["--balancers", "2", "--backends", "1"]).await;
    let lost = fleet.nodes(Role::Balancer).remove(1);
    let address = lost.option("--tunnel");
    until("both balancers", async || {
        let status = fleet.homing(&["status"]).await;
        status.status.success() && String::from_utf8_lossy(&status.stdout).contains(address)
    })
    .await;
    fleet.kill(&lost).await;
    let line = format!("balancer {address} is missing");
    until("the log line", async || fleet.log().contains(&line)).await;
    let output = fleet.homing(&["status", "--json"]).await;
    assert_eq!(output.status.code(), Some(1));
    let status: Value = serde_json::from_slice(&output.stdout).unwrap();
    let mut nodes = status["nodes"].as_array().unwrap().iter();
    assert!(nodes.any(|node| node["address"] == address && node["state"] == "missing"));

    fleet.start_again(&lost).await;
    until("a clean status", async || {
        fleet.homing(&["status"]).await.status.success()
    })
    .await;
}

#[tokio::test]
async fn a_balancer_with_a_retired_secret_takes_no_traffic_and_is_counted() {
    let mut fleet = Fleet::echoing(&["--balancers", "2", "--backends", "1"]).await;
    let [present, mut stale] = fleet.nodes(Role::Balancer).try_into().ok().unwrap();
    let old = fleet.dir().join("old.secret");
    fs::copy(fleet.dir().join("fleet.secret"), &old).unwrap();
    for step in ["new-secret", "use-secret", "retire-secret"] {
        until(step, async || {
            fleet.homing(&["keys", step]).await.status.success()
        })
        .await;
        fleet.reload("reloaded").await;
    }
    fleet.kill(&stale).await;
    stale
        .argv
        .push(format!("--set=fleet.secret={}", old.display()));
    fleet.spawn(&stale);
    let counter = "homing_dropped_packets_total{reason=\"wrong_mac\"";
    until("its heartbeats", async || {
        present.metric(counter).await > 5.0
    })
    .await;
    assert!(present.is_ready().await && !stale.is_ready().await);
}

#[tokio::test]
async fn metrics_count_sessions_handovers_and_drops() {
    let fleet = Fleet::echoing(ONE_OF_EACH).await;
    let [balancer, backend, _bridge] = &fleet.manifest.nodes[..] else {
        unreachable!()
    };
    let endpoint = stock::endpoint(&fleet);
    let session = stock::session_at(&endpoint, fleet.manifest.public).await;
    for socket in distinct_sockets(3) {
        endpoint.rebind(socket).unwrap();
        echo(&session, 1000).await;
    }
    let stranger = UdpSocket::bind(any_port()).unwrap();
    for _ in 0..7 {
        stranger
            .send_to(&[0x40; 100], fleet.manifest.public)
            .unwrap();
    }
    for (node, name, value) in [
        (
            balancer,
            "homing_dropped_packets_total{reason=\"invalid_id\"}",
            7.0,
        ),
        (balancer, "homing_ready", 1.0),
        (backend, "homing_sessions ", 1.0),
        (backend, "homing_new_addresses_total", 3.0),
        (backend, "homing_handover_seconds_count", 3.0),
    ] {
        until(name, async || node.metric(name).await >= value).await;
        let (_, all) = node.get("/metrics").await.unwrap();
        assert_eq!(node.metric(name).await, value, "{name} in:\n{all}");
    }

    let expiry_s = backend
        .metric("homing_certificate_expiry_timestamp_seconds")
        .await;
    let loaded_s = backend
        .metric("homing_config_loaded_timestamp_seconds")
        .await;
    assert_eq!(((expiry_s - loaded_s) / 86_400.0).round(), 823.0);
    assert_eq!(backend.get("/nothing").await.unwrap().0, 404);
}

#[tokio::test]
async fn the_alert_rules_and_the_runbook_name_only_real_metrics() {
    // This port is bound and takes no connection, so the backend finds no NATS there.
    let no_nats = tokio::net::TcpSocket::new_v4().unwrap();
    no_nats.bind(any_port()).unwrap();
    let no_nats = no_nats.local_addr().unwrap().to_string();
    let service = format!("--service=api=tcp://{no_nats}");
    let fleet = Fleet::up(&[ONE_OF_EACH, &["--nats", &no_nats, &service]].concat()).await;
    let mut exported = String::new();
    for node in &fleet.manifest.nodes {
        exported += &node.get("/metrics").await.unwrap().1;
    }
    let runbook = include_str!("../../../../docs/runbook.md");
    let manual = concat!(
        include_str!("../../../../docs/metrics.md"),
        include_str!("../../../../docs/courier-operations.md"),
    );
    let names = |text: &str| -> Vec<String> {
        let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        words
            .filter(|word| word.starts_with("homing_"))
            .map(String::from)
            .collect()
    };
    for name in names(
        &[
            include_str!("../../../../deploy/alerts.yml"),
            runbook,
            manual,
        ]
        .concat(),
    ) {
        assert!(names(&exported).contains(&name), "{name} is not exported");
    }
    for name in names(&exported) {
        let family = ["_sum", "_count", "_bucket"]
            .iter()
            .fold(&name[..], |name, part| name.trim_end_matches(part));
        assert!(manual.contains(family), "{name} is not in the manual");
    }
}

#[tokio::test]
async fn each_close_is_one_json_line_whatever_the_client_says() {
    let fleet = Fleet::echoing(&["--set", "log.format=json"]).await;
    let reason = "bye\"}\n{\"level\":\"ERROR\"";
    for _ in 0..3 {
        stock::session(&fleet)
            .await
            .close(7u8.into(), reason.as_bytes());
    }
    until("three closes", async || {
        fleet.log().matches("session closed").count() == 3
    })
    .await;
    for line in fleet
        .log()
        .lines()
        .filter(|line| !line.starts_with("homing: "))
    {
        let line: Value = serde_json::from_str(line).unwrap();
        assert_ne!(line["level"], "ERROR");
        if line["message"] == "session closed" {
            assert!(line["reason"].as_str().unwrap().contains("bye"), "{line}");
        }
    }
}

#[tokio::test]
async fn traces_and_key_logs_are_written_when_asked_for_and_kept_private() {
    let asked = ["--set", "log.qlog=traces", "--set", "log.tls_keys=tls.keys"];
    let fleet = Fleet::echoing(&[ONE_OF_EACH, &asked].concat()).await;
    stock::session(&fleet).await.close(0u8.into(), b"");
    let backend = &fleet.nodes(Role::Backend)[0];
    until("the close", async || {
        backend.metric("homing_sessions ").await == 0.0
    })
    .await;

    let keys = fleet.dir().join("tls.keys");
    assert!(
        fs::read_to_string(&keys)
            .unwrap()
            .contains("\nSERVER_TRAFFIC_SECRET_0 ")
    );
    assert_eq!(
        fs::metadata(keys).unwrap().permissions().mode() & 0o777,
        0o600
    );
    until("the trace", async || {
        let mut traces = fs::read_dir(fleet.dir().join("traces")).unwrap();
        traces.any(|trace| {
            fs::read_to_string(trace.unwrap().path())
                .unwrap()
                .contains("packet_received")
        })
    })
    .await;
}

#[test]
fn no_command_panics_when_its_reader_has_gone() {
    let dir = tempfile::tempdir().unwrap();
    for (args, code) in [
        ("sim seeds --count 2", 0),
        ("sim missing.toml", 2),
        ("init", 0),
        ("check", 0),
        ("init", 2),
        ("--help", 0),
    ] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let status = std::process::Command::new(env!("CARGO_BIN_EXE_homing"))
            .args(args.split(' '))
            .current_dir(&dir)
            .stdout(writer.try_clone().unwrap())
            .stderr(writer)
            .status();
        assert_eq!(status.unwrap().code(), Some(code), "{args}");
    }
}

#[tokio::test]
async fn idle_connections_do_not_keep_a_health_check_out() {
    let fleet = Fleet::up(ONE_OF_EACH).await;
    let balancer = &fleet.manifest.nodes[0];
    let connect = |_| std::net::TcpStream::connect(balancer.option("--admin")).unwrap();
    let _idle: Vec<_> = (0..300).map(connect).collect();
    assert!(balancer.is_ready().await);
}

#[tokio::test]
async fn a_full_backend_is_not_ready_until_it_has_room() {
    let limits = ["--threads", "1", "--set", "backend.max_sessions=1"];
    let fleet = Fleet::echoing(&[ONE_OF_EACH, &limits].concat()).await;
    let backend = &fleet.nodes(Role::Backend)[0];
    let session = stock::session(&fleet).await;
    let full = Some((503, "full".to_owned()));
    let state = async || {
        backend
            .get("/ready")
            .await
            .map(|(status, body)| (status, body.trim().into()))
    };
    until("503", async || state().await == full).await;
    session.close(0u32.into(), b"");
    until("200", async || backend.is_ready().await).await;
}

#[tokio::test]
async fn a_histogram_ends_with_an_infinite_bucket() {
    let fleet = Fleet::echoing(ONE_OF_EACH).await;
    let (_, metrics) = fleet.nodes(Role::Backend)[0].get("/metrics").await.unwrap();
    assert!(metrics.contains("homing_handover_seconds_bucket{le=\"+Inf\"}"));
}

#[tokio::test]
async fn a_balancer_whose_name_has_no_address_is_missed() {
    let fleet = Fleet::echoing(ONE_OF_EACH).await;
    let known = fleet.nodes(Role::Balancer).remove(0);
    // No resolver is asked for a name with so long a label.
    let name = format!("{}.invalid", "b".repeat(64));
    let set = format!(
        "fleet.balancers=['{}', '{name}:4434']",
        known.option("--tunnel")
    );
    for command in ["check", "status"] {
        let output = fleet.homing(&[command, "--set", &set]).await;
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(&name));
    }
}

#[tokio::test]
async fn a_nats_password_reaches_neither_the_log_nor_other_users() {
    let url = format!("nats://ann:hunter2@{}:9", any_port().ip());
    let more = ["--nats", &url, "--set", "log.level=debug"];
    let fleet = Fleet::up(&[ONE_OF_EACH, &more].concat()).await;
    until("a try", async || fleet.log().contains("trouble with NATS")).await;
    assert!(!fleet.log().contains("hunter2"));
    let manifest = fs::metadata(fleet.dir().join("fleet.json")).unwrap();
    assert_eq!(manifest.permissions().mode() & 0o077, 0);
}

#[tokio::test]
async fn a_drivers_sessions_are_shown_and_a_backend_that_does_not_answer_is_named() {
    let fleet = Fleet::up(&["--backends", "2", "--threads", "2"]).await;
    let mut phones = Vec::new();
    for driver in ["ann"; 7].into_iter().chain(["bob"]) {
        phones.push(Phone::of(&fleet, driver).await);
        phones.last().unwrap().upload("1").await.unwrap();
    }
    for (driver, count) in [("ann", 7), ("bob", 1), ("nobody", 0)] {
        // A phone whose backend is late may have a second session for a while.
        until(driver, async || {
            let output = fleet.homing(&["sessions", driver, "--json"]).await;
            output.status.success() && {
                let sessions: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
                assert!(sessions.iter().all(|it| it["paths"][0]["peer"].is_string()));
                sessions.len() == count
            }
        })
        .await;
    }
    let too_long = fleet.homing(&["trace", "ann", "--for", "2h"]).await;
    assert_eq!(too_long.status.code(), Some(2));

    let paused = &fleet.nodes(Role::Backend)[0];
    paused.signal(nix::sys::signal::Signal::SIGSTOP);
    until("the paused backend's name", async || {
        let output = fleet.homing(&["sessions", "ann"]).await;
        let fault = String::from_utf8_lossy(&output.stderr);
        output.status.code() == Some(1) && fault.contains(paused.option("--tunnel"))
    })
    .await;
    paused.signal(nix::sys::signal::Signal::SIGCONT);
}

#[tokio::test]
async fn a_trace_of_a_lossy_session_has_its_losses_and_no_more() {
    let fleet = Fleet::echoing(&[ONE_OF_EACH, &["--set", "log.qlog=traces"]].concat()).await;
    let lossy = Conditions {
        loss: 0.05,
        ..Conditions::default()
    };
    let nat = Nat::start(fleet.manifest.public, lossy).await;
    let session = stock::session_at(&stock::endpoint(&fleet), nat.address).await;
    echo(&session, 2_000_000).await;
    let count = |event| -> usize {
        let traces = fs::read_dir(fleet.dir().join("traces")).unwrap();
        let texts = traces.map(|it| fs::read_to_string(it.unwrap().path()).unwrap());
        texts.map(|it| it.matches(event).count()).sum()
    };
    until("the trace", async || count("packet_sent") > 1350).await;
    let (lost, sent) = (count("recovery:packet_lost"), count("packet_sent"));
    println!("{lost} of {sent} packets were lost");
    assert!((10..sent / 2).contains(&lost));
    assert!(count("congestion_state_updated") > 1 && count("congestion_window") > 1);
}

#[tokio::test]
async fn each_connection_to_a_service_is_counted_with_its_outcome() {
    let listener = std::net::TcpListener::bind(any_port()).unwrap();
    let service = format!("--service=api=http://{}", listener.local_addr().unwrap());
    let fleet = Fleet::up(&[ONE_OF_EACH, &[&service]].concat()).await;
    let (backend, phone) = (
        &fleet.nodes(Role::Backend)[0],
        Phone::of(&fleet, "ann").await,
    );
    let shows = |metric, value| until(metric, async move || backend.metric(metric).await == value);
    let open = |name: &str| phone.courier.open_stream(name.parse().unwrap());
    let _unlisted = open("nowhere").await.unwrap();
    shows("homing_service_unlisted_total", 1.0).await;
    let (mut send, _recv) = open("api").await.unwrap();
    shows("homing_service_connections", 1.0).await;
    send.write_all(b"\x16\x03\x01").await.unwrap();
    shows(
        r#"homing_service_outcomes_total{service="api",outcome="not_http"}"#,
        1.0,
    )
    .await;
    shows("homing_service_connections", 0.0).await;
}
