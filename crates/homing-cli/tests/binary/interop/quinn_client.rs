//! A stock quinn client against the fleet.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use quinn::{Connection, ConnectionError, Endpoint};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};

use super::{ALWAYS_RETRY, CLEAN, Death, LARGE, LOSSY, REBINDING};
use crate::support::stock::{self, echo, echo_in_parts};
use crate::support::{Conditions, Fleet, Nat, Role, any_port, until};

async fn connect(args: &[&str], conditions: Conditions) -> (Fleet, Nat, Endpoint, Connection) {
    let fleet = Fleet::echoing(args).await;
    let nat = Nat::start(fleet.manifest.public, conditions).await;
    let endpoint = stock::endpoint(&fleet);
    let connection = stock::session_at(&endpoint, nat.address).await;
    (fleet, nat, endpoint, connection)
}

fn move_socket(endpoint: &Endpoint) {
    endpoint
        .rebind(UdpSocket::bind(any_port()).unwrap())
        .unwrap();
}

#[tokio::test]
async fn ten_megabytes_survive_twenty_rebindings_and_a_killed_balancer() {
    let fleet = Fleet::echoing(&["--balancers", "2", "--backends", "3"]).await;
    let endpoint = stock::endpoint(&fleet);
    let connection = stock::session_at(&endpoint, fleet.manifest.public).await;
    echo_in_parts(&connection, 10_000_000, 20, async |part| {
        move_socket(&endpoint);
        if part == 10 {
            fleet.kill(&fleet.nodes(Role::Balancer)[0]).await;
        }
    })
    .await;
}

#[tokio::test]
async fn handshake() {
    let (_fleet, nat, _, _) = connect(&[], CLEAN).await;
    assert_eq!(nat.seen().retries, 0);
}

#[tokio::test]
async fn retry() {
    let (_fleet, nat, _, _) = connect(ALWAYS_RETRY, CLEAN).await;
    assert!(nat.seen().retries > 0);
}

#[tokio::test]
async fn resumption_on_any_backend() {
    let fleet = Fleet::echoing(&["--backends", "4"]).await;
    let roots = Arc::new(stock::roots(&fleet.manifest.ca));
    let verifier = Arc::new(CountingVerifier {
        inner: WebPkiServerVerifier::builder_with_provider(roots, homing::tls::provider())
            .build()
            .unwrap(),
        certificates: AtomicUsize::new(0),
    });
    let tls = stock::tls().dangerous();
    let tls = tls.with_custom_certificate_verifier(verifier.clone());
    let endpoint = stock::endpoint_with(tls.with_no_client_auth());
    for _ in 0..12 {
        stock::session_at(&endpoint, fleet.manifest.public).await;
    }
    assert_eq!(verifier.certificates.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn key_update() {
    let (_fleet, _nat, _, connection) = connect(&[], CLEAN).await;
    for _ in 0..3 {
        tokio::time::sleep(super::BETWEEN_KEY_UPDATES).await;
        echo_in_parts(&connection, 300_000, 1, async |_| {
            connection.force_key_update()
        })
        .await;
    }
}

#[tokio::test]
async fn large_transfer_under_loss() {
    let (_fleet, _nat, _, connection) = connect(&[], LOSSY).await;
    echo(&connection, LARGE).await;
    assert!(connection.stats().path.lost_packets > 0);
}

#[tokio::test]
async fn rebinding() {
    let (_fleet, nat, _, connection) = connect(&[], REBINDING).await;
    echo(&connection, LARGE).await;
    assert!(nat.seen().rebindings >= 10);
}

#[tokio::test]
async fn migration() {
    let (_fleet, nat, endpoint, connection) = connect(&[], CLEAN).await;
    echo_in_parts(&connection, LARGE, 12, async |_| move_socket(&endpoint)).await;
    assert!(nat.seen().client_addresses.len() > 10);
    // More new IDs than quinn holds at once, so the backend replaced those that were used up.
    assert!(connection.stats().frame_tx.retire_connection_id >= 10);
}

async fn sees_the_reset(death: Death) {
    let (mut fleet, mut nat, _, connection) = connect(Death::FLEET, CLEAN).await;
    let (mut send, _receive) = connection.open_bi().await.unwrap();
    death.strike(&mut fleet, &mut nat).await;
    until("the close", async || send.write_all(b".").await.is_err()).await;
    assert_eq!(connection.close_reason(), Some(ConnectionError::Reset));
}

#[tokio::test]
async fn reset_from_a_balancer() {
    sees_the_reset(Death::Final).await;
}

#[tokio::test]
async fn reset_after_a_restart() {
    sees_the_reset(Death::Restarted).await;
}

#[tokio::test]
async fn reset_during_a_replay_flood() {
    sees_the_reset(Death::DuringReplayFlood).await;
}

/// A resumed handshake carries no certificate, and quinn has no other way to tell.
#[derive(Debug)]
struct CountingVerifier {
    inner: Arc<WebPkiServerVerifier>,
    certificates: AtomicUsize,
}

impl ServerCertVerifier for CountingVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.certificates.fetch_add(1, Ordering::Relaxed);
        self.inner.verify_server_cert(leaf, chain, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        unreachable!("QUIC is TLS 1.3 only")
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner
            .verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
