//! `homing up`, and how nodes start, drain and stop.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tempfile::TempDir;

use crate::support::fleet::homing;
use crate::support::stock::{self, echo};
use crate::support::{Conditions, Fleet, Nat, Role, services, until};

#[tokio::test]
async fn up_outlives_its_nodes_and_their_argv_brings_them_back() {
    let mut fleet = Fleet::echoing(&["--balancers", "3", "--backends", "1"]).await;
    assert_eq!(fleet.manifest.server_name, "localhost");
    let balancers = fleet.nodes(Role::Balancer);
    assert_eq!((balancers.len(), fleet.nodes(Role::Backend).len()), (3, 1));
    let session = stock::session(&fleet).await;
    for balancer in &balancers {
        fleet.kill(balancer).await;
    }
    assert_eq!(fleet.up_process().try_wait().unwrap(), None);
    let squatter = UdpSocket::bind(fleet.manifest.public);
    assert_eq!(squatter.unwrap_err().kind(), ErrorKind::AddrInUse);
    fleet.start_again(&balancers[2]).await;
    echo(&session, 100_000).await;
}

#[tokio::test]
async fn stopping_up_closes_sessions_and_leaves_no_process() {
    let mut fleet = Fleet::echoing(&[]).await;
    let session = stock::session(&fleet).await;
    kill(
        Pid::from_raw(fleet.up_process().id().cast_signed()),
        Signal::SIGINT,
    )
    .unwrap();
    stock::assert_is_closed(&session).await;
    until("the exit", async || {
        fleet.up_process().try_wait().unwrap().is_some()
    })
    .await;
    assert!(fleet.up_process().wait().unwrap().success());
    assert!(fleet.manifest.nodes.iter().all(|node| !node.is_running()));
    assert!(!fleet.dir().join("fleet.json").exists());
}

#[tokio::test]
async fn killing_up_ends_its_nodes() {
    let mut fleet = Fleet::up(&[]).await;
    fleet.up_process().kill().unwrap();
    for node in &fleet.manifest.nodes {
        until("the node's end", async || node.get("/live").await.is_none()).await;
    }
}

#[tokio::test]
async fn up_refuses_a_directory_or_an_address_that_is_in_use() {
    let fleet = Fleet::up(&[]).await;
    let output = fleet.homing(&["up", "--dir", "."]).await;
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("another `homing up`"),
        "{output:?}"
    );
    assert!(fleet.dir().join("fleet.json").exists());

    let taken = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (dir, address) = (
        TempDir::new().unwrap(),
        taken.local_addr().unwrap().to_string(),
    );
    let output = homing(dir.path(), &["up", "--dir", ".", "--listen", &address]).await;
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("cannot listen on"),
        "{output:?}"
    );
}

#[tokio::test]
async fn forwarding_demands_a_certificate_from_the_fleets_own_root() {
    let service = services::tcp_echo().await.to_string();
    let other = TempDir::new().unwrap();
    homing(other.path(), &["init"]).await;
    // Beside HTTP/3, whose clients have none, the handshake alone cannot demand one.
    for beside in [&[][..], &["--http3", &service]] {
        let fleet = Fleet::up(&[&["--forward", &service], beside].concat()).await;
        let with_certificate_in = |dir: &std::path::Path| {
            let chain = vec![CertificateDer::from_pem_file(dir.join("client.pem")).unwrap()];
            let key = PrivateKeyDer::from_pem_file(dir.join("client.key")).unwrap();
            let tls = stock::tls().with_root_certificates(stock::roots(&fleet.manifest.ca));
            stock::endpoint_with(tls.with_client_auth_cert(chain, key).unwrap())
        };
        stock::session_at(&with_certificate_in(fleet.dir()), fleet.manifest.public).await;
        for stranger in [stock::endpoint(&fleet), with_certificate_in(other.path())] {
            assert!(!stock::is_served(&stranger, fleet.manifest.public).await);
        }
    }
}

#[tokio::test]
async fn a_draining_backend_finishes_its_streams_and_takes_no_new_session() {
    let mut fleet = Fleet::echoing(&["--backends", "2", "--set", "backend.drain=10min"]).await;
    let [leaving, staying] = &fleet.nodes(Role::Backend)[..] else {
        unreachable!()
    };
    fleet.kill(staying).await;
    let session = stock::session(&fleet).await;
    fleet.start_again(staying).await;

    stock::echo_in_parts(&session, 1_000_000, 2, async |part| {
        if part == 0 {
            leaving.signal(Signal::SIGTERM);
            until("the drain", async || {
                leaving.get("/ready").await == Some((503, "draining\n".into()))
            })
            .await;
            assert_eq!(leaving.get("/live").await.unwrap().0, 200);
        }
    })
    .await;
    let mut newer = Vec::new();
    for _ in 0..10 {
        newer.push(stock::session(&fleet).await);
    }
    session.close(0u8.into(), b"");
    until("the drained backend's exit", async || !leaving.is_running()).await;
    until("a clean exit", async || {
        fleet.log().contains("(exit status: 0)")
    })
    .await;
    for session in &newer {
        echo(session, 1000).await;
    }
}

#[tokio::test]
async fn a_backend_says_that_it_drains_until_its_last_worker_has_stopped() {
    let args = "--backends 1 --threads 2 --set backend.drain=10min";
    let fleet = Fleet::echoing(&Vec::from_iter(args.split(' '))).await;
    let backend = &fleet.nodes(Role::Backend)[0];
    // The first worker is to have no open stream, and the second to hold one. Every session stays
    // in reach, or its last stream might never be acknowledged.
    let mut phones = Vec::new();
    until("a session at the second worker", async || {
        let nat = Nat::start(fleet.manifest.public, Conditions::default()).await;
        let session = stock::session_at(&stock::endpoint(&fleet), nat.address).await;
        let id = hex::encode(&nat.seen().recent[0][1..18]);
        phones.push((nat, session));
        let owner = fleet.json(&["id", "decode", &id, "--json"]).await;
        owner["worker"] != backend.option("--tunnel")
    })
    .await;
    let _held = stock::open_stream(&phones.last().unwrap().1).await;

    backend.signal(Signal::SIGTERM);
    let stopped = format!("now stopped worker={}", backend.option("--tunnel"));
    until("the first worker", async || fleet.log().contains(&stopped)).await;
    assert_eq!(
        backend.get("/ready").await,
        Some((503, "draining\n".into()))
    );
    assert_eq!(backend.metric("homing_draining").await, 1.0);
}

#[tokio::test]
async fn the_grace_period_or_a_second_signal_ends_a_drain_with_an_explicit_close() {
    for (grace, second_signal) in [("backend.drain=1s", false), ("backend.drain=10min", true)] {
        let fleet = Fleet::echoing(&["--backends", "1", "--set", grace]).await;
        let backend = &fleet.nodes(Role::Backend)[0];
        let session = stock::session(&fleet).await;
        let _held = stock::open_stream(&session).await;
        backend.signal(Signal::SIGTERM);
        if second_signal {
            until("the drain", async || !backend.is_ready().await).await;
            backend.signal(Signal::SIGTERM);
        }
        stock::assert_is_closed(&session).await;
        until("the exit", async || !backend.is_running()).await;
    }
}

#[tokio::test]
async fn the_drain_command_stops_either_kind_of_node() {
    let fleet = Fleet::echoing(&["--set", "balancer.drain=100ms"]).await;
    for role in [Role::Balancer, Role::Backend] {
        let node = &fleet.nodes(role)[0];
        let output = fleet.homing(&["drain", node.option("--tunnel")]).await;
        assert!(output.status.success(), "{output:?}");
        until("the exit", async || !node.is_running()).await;
    }
    stock::session(&fleet).await;
}

#[tokio::test]
async fn a_node_alone_is_live_but_not_ready() {
    let mut fleet = Fleet::up(&["--balancers", "1", "--backends", "1"]).await;
    let [balancer, backend, _bridge] = &fleet.manifest.nodes.clone()[..] else {
        unreachable!()
    };
    fleet.kill(balancer).await;
    fleet.kill(backend).await;
    fleet.spawn(backend);
    until("liveness", async || {
        backend
            .get("/live")
            .await
            .is_some_and(|(status, _)| status == 200)
    })
    .await;
    assert_eq!(
        backend.get("/ready").await,
        Some((503, "starting\n".into()))
    );
    fleet.start_again(balancer).await;
    until("readiness", async || backend.is_ready().await).await;
}

#[tokio::test]
async fn a_draining_balancer_forwards_for_as_long_as_phones_are_routed_to_it() {
    let mut fleet = Fleet::echoing(&["--balancers", "1", "--backends", "1"]).await;
    let mut balancer = fleet.nodes(Role::Balancer).remove(0);
    fleet.kill(&balancer).await;
    // No other test uses this fleet's IP address.
    let mut public: SocketAddr = balancer.option("--tunnel").parse().unwrap();
    public.set_port(4433);
    let listen = balancer.argv.iter().position(|arg| arg == "--listen");
    balancer.argv[listen.unwrap() + 1] = public.to_string();
    balancer.argv.push("--set=balancer.shared=false".into());
    balancer.pid = fleet.spawn(&balancer);
    until("the balancer", async || balancer.is_ready().await).await;
    let session = stock::session_at(&stock::endpoint(&fleet), public).await;

    balancer.signal(Signal::SIGTERM);
    // This stands for a health check that is slow to act.
    let routed_until = Instant::now() + Duration::from_secs(5);
    while Instant::now() < routed_until {
        echo(&session, 1000).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(!balancer.is_ready().await);
    session.close(0_u8.into(), b"");
    until("the exit", async || balancer.get("/live").await.is_none()).await;
}

#[tokio::test]
async fn up_does_not_take_another_fleets_nodes_for_its_own() {
    let (fleet, copy) = (Fleet::up(&[]).await, TempDir::new().unwrap());
    assert!(homing(copy.path(), &["init"]).await.status.success());
    std::fs::copy(
        fleet.dir().join("homing.toml"),
        copy.path().join("homing.toml"),
    )
    .unwrap();
    let output = homing(copy.path(), &["up", "--dir", "."]).await;
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    assert!(!copy.path().join("fleet.json").exists());
}
