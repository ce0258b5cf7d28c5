//! A company's own tokens. Those in `jwts.json` were signed by OpenSSL, with RSA and Ed25519.

use std::sync::Arc;

use arc_swap::ArcSwap;
use homing_courier::{ClientError, Fault};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::dispatch::rig::{Phone, token};
use crate::support::{Fleet, Role};

/// Serves whatever it is given, and gives its URL.
async fn serve(body: Arc<ArcSwap<String>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/jwks", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            _ = socket.read(&mut [0; 4096]).await;
            let response = format!("HTTP/1.0 200 OK\r\n\r\n{}", body.load());
            _ = socket.write_all(response.as_bytes()).await;
        }
    });
    url
}

#[tokio::test]
async fn keys_rotate_with_no_restart_and_their_outage_stops_neither_a_session_nor_a_restart() {
    let [old, new]: [Value; 2] = serde_json::from_str(include_str!("jwts.json")).unwrap();
    let served = Arc::new(ArcSwap::from_pointee(old.to_string()));
    let jwks = format!("--set=courier.jwt.jwks={}", serve(served.clone()).await);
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

    served.store(new.to_string().into());
    let second = phone(&fleet, &new);
    assert_eq!(second.upload("2").await, Ok(()));
    assert_eq!(first.upload("3").await, Ok(()));
    let refusal = ClientError::Rejected(Fault::InvalidToken);
    assert_eq!(phone(&fleet, &old).upload("4").await, Err(refusal));

    served.store(String::from("<h1>Down</h1>").into());
    assert!(!fleet.homing(&check).await.status.success());
    let backend = fleet.nodes(Role::Backend).remove(0);
    fleet.kill(&backend).await;
    fleet.start_again(&backend).await;
    assert_eq!(second.upload("5").await, Ok(()));
}
