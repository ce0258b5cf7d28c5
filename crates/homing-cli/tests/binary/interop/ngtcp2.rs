//! ngtcp2's example client speaks only HTTP/3, so these go through that gateway. It exits with 0
//! whatever happens: the evidence is the file that it saves and the frames that it logs.

use std::fs;

use tokio::process::{Child, Command};

use super::{ALWAYS_RETRY, CLEAN, Death, LARGE, LOSSY, REBINDING};
use crate::support::{Conditions, Fleet, Nat, payload, services, until, within};

/// Holds the request back, so that what is set to happen after 100 ms comes first.
const DELAY_REQUEST: &str = "--delay-stream=300ms";

struct Rig {
    fleet: Fleet,
    nat: Nat,
}

impl Rig {
    async fn new(args: &[&str], conditions: Conditions) -> Self {
        let service = services::http_echo().await.to_string();
        let fleet = Fleet::up(&[&["--http3", &service], args].concat()).await;
        let nat = Nat::start(fleet.manifest.public, conditions).await;
        Self { fleet, nat }
    }

    fn start(&self, len: usize, options: &[&str]) -> Child {
        let dir = self.fleet.dir();
        fs::write(dir.join("sent"), payload(len)).unwrap();
        let _ = fs::remove_file(dir.join("echo"));
        Command::new("gtlsclient")
            .current_dir(dir)
            .args([
                "--no-quic-dump",
                "--no-http-dump",
                "--exit-on-all-streams-close",
            ])
            .args([
                "--http-method=POST",
                "--data=sent",
                "--download=.",
                "--sni=localhost",
            ])
            .args(options)
            .args([
                &self.nat.address.ip().to_string(),
                &self.nat.address.port().to_string(),
                "https://localhost/echo",
            ])
            .stderr(fs::File::create(dir.join("client.log")).unwrap())
            .kill_on_drop(true)
            .spawn()
            .expect("gtlsclient is installed")
    }

    fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.fleet.dir().join("client.log")).unwrap()).into()
    }

    /// Posts `len` bytes, checks that they come back, and returns the client's log.
    async fn echo(&self, len: usize, options: &[&str]) -> String {
        within("ngtcp2", self.start(len, options).wait())
            .await
            .unwrap();
        let log = self.log();
        let echoed = fs::read(self.fleet.dir().join("echo")).unwrap_or_default();
        let tail = &log[log.floor_char_boundary(log.len().saturating_sub(6000))..];
        assert!(
            echoed == payload(len),
            "{} bytes came back:\n{tail}",
            echoed.len()
        );
        log
    }
}

/// The size of the server's encrypted handshake messages.
fn handshake_bytes(log: &str) -> usize {
    let field = |line: &str, name| -> usize {
        let value = line.split(' ').find_map(|word| word.strip_prefix(name));
        value.unwrap().parse().unwrap()
    };
    log.lines()
        .filter(|line| line.contains("frm rx") && line.contains("Handshake CRYPTO"))
        .map(|line| field(line, "offset=") + field(line, "len="))
        .max()
        .unwrap()
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn handshake_with_each_cipher_and_an_empty_client_id() {
    let rig = Rig::new(&[], CLEAN).await;
    for cipher in ["AES-128-GCM", "AES-256-GCM", "CHACHA20-POLY1305"] {
        let only = format!("--ciphers=NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+{cipher}");
        rig.echo(1000, &[&only]).await;
    }
    rig.echo(1000, &["--scid="]).await;
    assert_eq!(rig.nat.seen().retries, 0);
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn a_second_hello_is_asked_for_only_when_no_key_share_will_do() {
    let rig = Rig::new(&[], CLEAN).await;
    let sent_two = |log: String| {
        let mut hellos = log
            .lines()
            .filter(|line| line.contains("frm tx") && line.contains("Initial CRYPTO"));
        hellos.any(|line| !line.contains("offset=0 "))
    };
    assert!(!sent_two(rig.echo(1000, &[]).await));
    let unusual_first = "--groups=-GROUP-ALL:+GROUP-SECP521R1:+GROUP-SECP256R1";
    assert!(sent_two(rig.echo(1000, &[unusual_first]).await));
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn version_negotiation() {
    let rig = Rig::new(&[], CLEAN).await;
    let log = rig
        .echo(1000, &["--version=0x1a2a3a4a", "--preferred-versions=v1"])
        .await;
    assert!(log.contains("type=VN"), "{log}");
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn retry() {
    let rig = Rig::new(ALWAYS_RETRY, CLEAN).await;
    rig.echo(1000, &[]).await;
    assert!(rig.nat.seen().retries > 0);
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn resumption_on_any_backend() {
    let rig = Rig::new(&["--backends", "4"], CLEAN).await;
    let options = ["--session-file=session", "--tp-file=parameters"];
    let full = handshake_bytes(&rig.echo(1000, &options).await);
    for _ in 0..6 {
        let resumed = handshake_bytes(&rig.echo(1000, &options).await);
        assert!(
            resumed + 300 < full,
            "{resumed} bytes against {full}: the certificate came again"
        );
    }
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn key_update() {
    let rig = Rig::new(&[], CLEAN).await;
    let log = rig
        .echo(100_000, &["--key-update=100ms", DELAY_REQUEST])
        .await;
    assert!(log.contains("key update confirmed"), "{log}");
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn large_transfer_under_loss() {
    Rig::new(&[], LOSSY).await.echo(LARGE, &["--quiet"]).await;
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn rebinding() {
    let rig = Rig::new(&[], REBINDING).await;
    rig.echo(LARGE, &["--quiet"]).await;
    assert!(rig.nat.seen().rebindings >= 10);
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn migration() {
    let rig = Rig::new(&[], CLEAN).await;
    let log = rig
        .echo(100_000, &["--change-local-addr=100ms", DELAY_REQUEST])
        .await;
    assert!(
        log.contains("succeeded"),
        "the client did not validate its new path:\n{log}"
    );
    assert_eq!(rig.nat.seen().client_addresses.len(), 2);
}

async fn sees_the_reset(death: Death) {
    let mut rig = Rig::new(Death::FLEET, CLEAN).await;
    let mut client = rig.start(1000, &["--delay-stream=2s"]);
    until("the session", async || rig.log().contains("HANDSHAKE_DONE")).await;
    death.strike(&mut rig.fleet, &mut rig.nat).await;
    within("ngtcp2", client.wait()).await.unwrap();
    assert!(rig.log().contains("SR token="), "{}", rig.log());
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn reset_from_a_balancer() {
    sees_the_reset(Death::Final).await;
}

#[tokio::test]
#[ignore = "needs ngtcp2: run interop/run"]
async fn reset_during_a_replay_flood() {
    sees_the_reset(Death::DuringReplayFlood).await;
}
