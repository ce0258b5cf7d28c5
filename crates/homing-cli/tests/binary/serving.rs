//! Each way in: the courier application, `homing connect`, and other kinds of network.

use std::fs;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use homing_courier::CourierClient;
use rcgen::{CertificateParams, DnType, Issuer, KeyPair};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::support::fleet::HOMING;
use crate::support::stock::{self, echo};
use crate::support::{Fleet, Role, payload, services, undisturbed, until, within};

#[tokio::test]
async fn by_default_a_fleet_stores_photos_for_the_holder_of_a_signed_token() {
    let fleet = Fleet::up(&[]).await;
    let token = String::from_utf8(fleet.homing(&["token", "driver-17"]).await.stdout).unwrap();
    let upload = async |token: &str| {
        let root = CertificateDer::from_pem_file(&fleet.manifest.ca).unwrap();
        let config = homing::tls::client_config(
            fleet.manifest.public,
            "localhost",
            [root],
            homing_courier::ALPN,
        );
        let (courier, _updates) =
            CourierClient::new(homing::Client::new(config.unwrap()).unwrap(), token);
        within(
            "the receipt",
            courier.upload("parcel-1".parse().unwrap(), payload(300_000)),
        )
        .await
    };
    assert!(upload(&token.trim().replacen(".", ".A", 1)).await.is_err());
    upload(token.trim()).await.unwrap();
    let store = homing_courier::PhotoStore::open(&fleet.dir().join("photos")).unwrap();
    let path = store.path(&"driver-17".parse().unwrap(), &"parcel-1".parse().unwrap());
    assert!(fs::read(path).unwrap() == payload(300_000));
}

/// `homing connect`, with the certificate that `init` wrote, and its local address.
async fn connect(fleet: &Fleet) -> (Child, String) {
    connect_with(fleet, "--ca ca.pem --cert client.pem --key client.key").await
}

async fn connect_with(fleet: &Fleet, args: &str) -> (Child, String) {
    let mut connect = Command::new(HOMING)
        .current_dir(fleet.dir())
        .arg("connect")
        .arg(format!("localhost:{}", fleet.manifest.public.port()))
        .args(args.split(' '))
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(connect.stdout.take().unwrap()).lines();
    let line = within("the port", lines.next_line()).await.unwrap();
    (connect, line.unwrap().split(' ').nth(1).unwrap().to_owned())
}

async fn say_hello(local: &str) {
    let mut tcp = TcpStream::connect(local).await.unwrap();
    tcp.write_all(b"hello").await.unwrap();
    tcp.shutdown().await.unwrap();
    let mut back = String::new();
    within("the echo", tcp.read_to_string(&mut back))
        .await
        .unwrap();
    assert_eq!(back, "hello");
}

#[tokio::test]
async fn connect_carries_a_local_port_with_the_certificate_that_init_wrote() {
    let service = services::tcp_echo().await.to_string();
    let fleet = Fleet::up(&["--forward", &service]).await;
    let (_process, local) = connect(&fleet).await;
    say_hello(&local).await;
}

#[tokio::test]
async fn connect_reaches_named_services_by_a_token_and_a_reload_adds_one() {
    let api = format!("--service=api=http://{}", services::http_echo().await);
    let fleet = Fleet::up(&[&api]).await;
    fs::write(
        fleet.dir().join("token"),
        fleet.homing(&["token", "ann"]).await.stdout,
    )
    .unwrap();
    let login = "--ca ca.pem --token-file token --service";
    let (_process, local) = connect_with(&fleet, &format!("{login} api")).await;
    assert_eq!(
        within("the API", services::get(&local, "/"))
            .await
            .unwrap()
            .0,
        200
    );

    let (_process, local) = connect_with(&fleet, &format!("{login} echo")).await;
    assert!(
        within("a refusal", services::get(&local, "/"))
            .await
            .is_err()
    );
    let (path, echo) = (fleet.dir().join("homing.toml"), services::tcp_echo().await);
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(path, format!("{settings}[services]\necho = 'tcp://{echo}'")).unwrap();
    fleet.reload("reloaded").await;
    say_hello(&local).await;
}

#[tokio::test]
async fn connect_starts_before_its_servers_name_resolves() {
    let dir = tempfile::tempdir().unwrap();
    let root = rcgen::generate_simple_self_signed([]).unwrap().cert;
    fs::write(dir.path().join("ca.pem"), root.pem()).unwrap();
    // No resolver can be reached from an empty network namespace.
    let mut connect = Command::new("unshare")
        .current_dir(dir.path())
        .args(["--map-root-user", "--net", HOMING])
        .args("connect fleet.test:4433 --listen 0.0.0.0:2222 --ca ca.pem".split(' '))
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(connect.stdout.take().unwrap()).lines();
    let line = within("the port", lines.next_line()).await.unwrap();
    assert_eq!(line.unwrap(), "Forwarding 0.0.0.0:2222 to fleet.test:4433");
}

#[tokio::test]
async fn stalled_readers_do_not_hold_up_another_connection() {
    let fleet = Fleet::echoing(&["--threads", "1"]).await;
    let (_process, local) = connect(&fleet).await;
    // An echo that is never read stalls its connection both ways.
    let mut floods = JoinSet::new();
    for _ in 0..6 {
        let mut tcp = TcpStream::connect(&local).await.unwrap();
        floods.spawn(async move {
            let block = payload(65_536);
            while let Ok(written) = timeout(Duration::from_secs(2), tcp.write(&block)).await {
                written.unwrap();
            }
            tcp
        });
    }
    let _stalled = within("back-pressure", floods.join_all()).await;
    say_hello(&local).await;
}

#[tokio::test]
async fn with_direct_return_no_reply_passes_a_balancer() {
    // Backends bind the public address too, so it must be known beforehand.
    let own_ip = std::net::Ipv4Addr::from_bits(0x7fc0_0000 | std::process::id());
    let mut ports = 4433..;
    undisturbed(async || {
        let public = SocketAddr::from((own_ip, ports.next().unwrap()));
        let direct = format!("backend.direct_return=['{public}']");
        let fleet = Fleet::echoing(&["--listen", &public.to_string(), "--set", &direct]).await;
        echo(&stock::session(&fleet).await, 1_000_000).await;
        for balancer in fleet.nodes(Role::Balancer) {
            let sent = "homing_forwarded_packets_total{to=\"phone\"}";
            let sent = balancer.metric(sent).await;
            // A thread that is held up draws packets of the balancer's own, each counted before it is sent.
            for own in [
                "homing_doubts_total",
                "homing_dropped_packets_total{reason=\"told_to_wait\"}",
                "homing_dropped_packets_total{reason=\"worker_full\"}",
            ] {
                (balancer.metric(own).await == 0.0).then_some(())?;
            }
            assert_eq!(sent, 0.0);
        }
        Some(())
    })
    .await;
}

#[tokio::test]
async fn a_node_with_a_damaged_state_file_says_so_and_catches_up() {
    let mut fleet = Fleet::echoing(&["--threads", "1"]).await;
    assert!(fleet.homing(&["keys", "rotate"]).await.status.success());
    for role in [Role::Balancer, Role::Backend] {
        let node = &fleet.nodes(role)[1];
        let name = format!(
            "{}-{}",
            node.argv[1],
            node.option("--tunnel").replace(':', "-")
        );
        let dir = fleet.dir().join("state").join(name);
        let files = || fs::read_dir(&dir).unwrap().map(|file| file.unwrap().path());
        until("the new epoch", async || {
            node.metric("homing_key_epoch").await == 1.0
        })
        .await;
        until("a state file", async || {
            files().any(|path| path.extension() == Some("state".as_ref()))
        })
        .await;
        fleet.kill(node).await;
        files().for_each(|path| fs::write(path, "scribble").unwrap());

        let reports = |fleet: &Fleet| {
            fleet
                .log()
                .matches("rebuilding it from other nodes")
                .count()
        };
        let before = reports(&fleet);
        fleet.start_again(node).await;
        assert_eq!(node.metric("homing_key_epoch").await, 1.0);
        until("the report", async || reports(&fleet) > before).await;
    }
    stock::session(&fleet).await;
}

#[tokio::test]
async fn neither_a_ticket_nor_an_open_session_keeps_an_expired_client_certificate_alive() {
    const VALID: Duration = Duration::from_secs(5);
    let service = services::tcp_echo().await.to_string();
    let fleet = Fleet::up(&["--forward", &service]).await;
    let (root, mut leaf) = (root_of(&fleet), CertificateParams::default());
    let key = KeyPair::generate().unwrap();
    leaf.not_after = (SystemTime::now() + VALID).into();
    let chain = vec![leaf.signed_by(&key, &root).unwrap().into()];
    let tls = stock::tls().with_root_certificates(stock::roots(&fleet.manifest.ca));
    let endpoint = stock::endpoint_with(tls.with_client_auth_cert(chain, key.into()).unwrap());

    assert!(stock::is_served(&endpoint, fleet.manifest.public).await);
    let open = stock::session_at(&endpoint, fleet.manifest.public).await;
    tokio::time::sleep(VALID + Duration::from_secs(1)).await;
    stock::assert_is_closed(&open).await;
    assert!(!stock::is_served(&endpoint, fleet.manifest.public).await);
}

#[tokio::test]
async fn neither_a_ticket_nor_an_open_session_outlives_the_issuer_of_a_client_certificate() {
    const VALID: Duration = Duration::from_secs(5);
    let service = services::tcp_echo().await.to_string();
    let fleet = Fleet::up(&["--forward", &service]).await;
    let mut middle = CertificateParams::default();
    middle.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    middle.not_after = (SystemTime::now() + VALID).into();
    let [middle_key, key] = [(); 2].map(|()| KeyPair::generate().unwrap());
    let signed = middle.signed_by(&middle_key, &root_of(&fleet)).unwrap();
    let leaf = CertificateParams::default().signed_by(&key, &Issuer::new(middle, middle_key));
    // A chain may also hold a certificate that is not needed, and that expired long ago.
    let mut spare = CertificateParams::default();
    spare.not_after = (SystemTime::now() - Duration::from_secs(3600)).into();
    let spare = spare.self_signed(&key).unwrap();
    let chain = vec![leaf.unwrap().into(), signed.into(), spare.into()];
    let tls = stock::tls().with_root_certificates(stock::roots(&fleet.manifest.ca));
    let endpoint = stock::endpoint_with(tls.with_client_auth_cert(chain, key.into()).unwrap());

    assert!(stock::is_served(&endpoint, fleet.manifest.public).await);
    let open = stock::session_at(&endpoint, fleet.manifest.public).await;
    tokio::time::sleep(VALID + Duration::from_secs(1)).await;
    stock::assert_is_closed(&open).await;
    assert!(!stock::is_served(&endpoint, fleet.manifest.public).await);
}

#[tokio::test]
async fn a_client_is_refused_if_the_expiry_of_its_chain_cannot_be_read() {
    let service = services::tcp_echo().await.to_string();
    let fleet = Fleet::up(&["--forward", &service]).await;
    for is_readable in [true, false] {
        let key = KeyPair::generate().unwrap();
        let leaf = CertificateParams::default().signed_by(&key, &root_of(&fleet));
        let mut chain: Vec<CertificateDer> = vec![leaf.unwrap().into()];
        chain.extend((!is_readable).then(|| vec![0x30, 0].into()));
        let tls = stock::tls().with_root_certificates(stock::roots(&fleet.manifest.ca));
        let endpoint = stock::endpoint_with(tls.with_client_auth_cert(chain, key.into()).unwrap());
        let is_served = stock::is_served(&endpoint, fleet.manifest.public).await;
        assert_eq!(is_served, is_readable);
    }
}

fn root_of(fleet: &Fleet) -> Issuer<'static, KeyPair> {
    let key = fs::read_to_string(fleet.dir().join("ca.key")).unwrap();
    let mut root = CertificateParams::default();
    (root.distinguished_name).push(DnType::CommonName, "Homing fleet root");
    Issuer::new(root, KeyPair::from_pem(&key).unwrap())
}
