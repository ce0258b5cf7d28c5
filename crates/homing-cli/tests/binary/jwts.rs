//! A company's own tokens. Those in `jwts.json` were signed by OpenSSL, with RSA and Ed25519.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;

use arc_swap::ArcSwap;
use homing_courier::{ClientError, Fault};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use crate::dispatch::rig::{Phone, token};
use crate::support::fleet::{HOMING, homing};
use crate::support::{Fleet, Role, within};

/// Gives every connection the present response, and returns its address.
async fn serve(response: Arc<ArcSwap<String>>, tls: Option<TlsAcceptor>) -> SocketAddr {
    async fn answer(mut socket: impl AsyncRead + AsyncWrite + Unpin, response: Arc<String>) {
        _ = socket.read(&mut [0; 4096]).await;
        _ = socket.write_all(response.as_bytes()).await;
        _ = socket.shutdown().await;
    }
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            match &tls {
                None => answer(socket, response.load_full()).await,
                Some(tls) => {
                    if let Ok(socket) = tls.accept(socket).await {
                        answer(socket, response.load_full()).await
                    }
                }
            }
        }
    });
    address
}

fn ok(body: impl Display) -> Arc<String> {
    format!("HTTP/1.0 200 OK\r\n\r\n{body}").into()
}

#[tokio::test]
async fn keys_come_by_https_only_from_a_server_that_a_trusted_root_vouches_for() {
    let dir = tempfile::tempdir().unwrap();
    for (folder, name) in [(".", "localhost"), ("login", "127.0.0.1")] {
        let init = ["init", "--balancers=1", "--dir", folder, "--name", name];
        assert!(homing(dir.path(), &init).await.status.success());
    }
    let tls = |folder: &str| {
        let file = |name| dir.path().join(folder).join(name);
        let chain = vec![CertificateDer::from_pem_file(file("server.pem")).unwrap()];
        let key = PrivateKeyDer::from_pem_file(file("server.key")).unwrap();
        Some(
            homing::tls::server_config(chain, key, b"http/1.1")
                .unwrap()
                .tls
                .into(),
        )
    };
    let [keys, _]: [Value; 2] = serde_json::from_str(include_str!("jwts.json")).unwrap();
    let keys = Arc::new(ArcSwap::new(ok(keys)));
    let plain = serve(keys.clone(), None).await;
    let redirect = format!("HTTP/1.0 302 Found\r\nLocation: http://{plain}/\r\n\r\n");
    let redirect = Arc::new(ArcSwap::from_pointee(redirect));
    for (response, server, root, words) in [
        (&keys, "login", "login/ca.pem", "their keys can be fetched"),
        (&keys, "login", "ca.pem", "invalid peer certificate"),
        (&keys, ".", "ca.pem", "not valid for name"),
        (&redirect, "login", "login/ca.pem", "redirect"),
    ] {
        let address = serve(response.clone(), tls(server)).await;
        let mut check = tokio::process::Command::new(HOMING);
        (check
            .current_dir(&dir)
            .env("SSL_CERT_FILE", root)
            .env("NO_PROXY", "127.0.0.1"))
        .args([
            "check",
            "--set=courier.jwt.issuer=a",
            "--set=courier.jwt.audience=b",
        ])
        .arg(format!("--set=courier.jwt.jwks=https://{address}/jwks"));
        let output = within("the check", check.output()).await.unwrap();
        assert!(format!("{output:?}").contains(words), "{output:?}");
        assert_eq!(output.status.success(), words.ends_with("fetched"));
    }
}

#[tokio::test]
async fn keys_rotate_with_no_restart_and_their_outage_stops_neither_a_session_nor_a_restart() {
    let [old, new]: [Value; 2] = serde_json::from_str(include_str!("jwts.json")).unwrap();
    let served = Arc::new(ArcSwap::new(ok(&old)));
    let jwks = format!(
        "--set=courier.jwt.jwks=http://{}/jwks",
        serve(served.clone(), None).await
    );
    let rules = [
        &*jwks,
        "--set=courier.jwt.issuer=https://login.example.com/",
        "--set=courier.jwt.audience=homing",
    ];
    let mut fleet = Fleet::up(&[&["--backends=1"], &rules[..]].concat()).await;
    let check = [&["check"], &rules[..]].concat();
    assert!(fleet.homing(&check).await.status.success());
    let phone =
        |fleet: &Fleet, set: &Value| Phone::with_token(fleet, set["token"].as_str().unwrap());
    let first = phone(&fleet, &old);
    assert_eq!(first.upload("1").await, Ok(()));
    let plain = Phone::with_token(&fleet, &token(&fleet, "bob", "1h").await);
    assert_eq!(plain.upload("1").await, Ok(()));

    served.store(ok(&new));
    let second = phone(&fleet, &new);
    assert_eq!(second.upload("2").await, Ok(()));
    let refusal = Err(ClientError::Rejected(Fault::InvalidToken));
    assert_eq!(first.upload("3").await, refusal);
    assert_eq!(phone(&fleet, &old).upload("4").await, refusal);
    assert_eq!(plain.upload("2").await, Ok(()));

    served.store(ok("<h1>Down</h1>"));
    assert!(!fleet.homing(&check).await.status.success());
    let backend = fleet.nodes(Role::Backend).remove(0);
    fleet.kill(&backend).await;
    fleet.start_again(&backend).await;
    assert_eq!(second.upload("5").await, Ok(()));
}
