//! A backend's own connection to NATS.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures_util::FutureExt;
use nkeys::KeyPair;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::rig::{Dispatcher, Nats, Phone, json, next};
use crate::support::{Fleet, Role, until};

async fn one_backend(url: &str, more: &[&str]) -> Fleet {
    let fleet =
        Fleet::up(&[&["--nats", url, "--backends=1", "--balancers=1"], more].concat()).await;
    let backend = &fleet.nodes(Role::Backend)[0];
    let connected = async || backend.metric("homing_dispatch_connected").await == 1.0;
    until("the connection", connected).await;
    fleet
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_request_of_any_bytes_is_answered_and_keeps_the_link() {
    let nats = Nats::start(1, &[]).await;
    let _fleet = one_backend(&nats.urls(), &[]).await;
    let dispatcher = Dispatcher::connect(&nats).await;
    let mut answers = dispatcher.follow("answers").await;
    let address = nats.urls().replace("nats://", "");
    let mut socket = TcpStream::connect(address).await.unwrap();
    let hello = b"CONNECT {\"verbose\":false,\"headers\":true}\r\n";
    socket.write_all(hello).await.unwrap();
    let cases: [(&[u8], &[u8], bool); 4] = [
        ("山田\u{3000}太郎".as_bytes(), b"Homing-Sequence: 1", false),
        (b"\xff", b"Homing-Sequence: 1", true),
        (b"bob", b"Homing-Sequence: \xff", true),
        (b"bob", b"a b: \xff\r\nno colon", false),
    ];
    for (name, header, is_invalid) in cases {
        let head = [b"NATS/1.0\r\n", header, b"\r\n\r\n"].concat();
        let rest = format!(" answers {0} {0}\r\n", head.len());
        let request = [
            b"HPUB homing.update.",
            name,
            rest.as_bytes(),
            &head,
            b"\r\n",
        ];
        socket.write_all(&request.concat()).await.unwrap();
        let answer = json(&next(&mut answers).await);
        assert_eq!(answer["result"] == "invalid", is_invalid, "{answer}");
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_backend_moves_to_a_server_that_its_own_announced() {
    let mut nats = Nats::start(3, &[]).await;
    let urls = nats.urls();
    let [first, second, _] = Vec::from_iter(urls.split(','))[..] else {
        unreachable!()
    };
    let dispatcher = Dispatcher(async_nats::connect(second).await.unwrap());
    let mut pings = dispatcher.follow("homing.ping.*").await;
    let fleet = one_backend(first, &[]).await;
    let phone = Phone::of(&fleet, "ann").await;
    // Once one has crossed, the servers have met.
    until("a ping to cross", async || {
        phone.courier.ping_confirmed(b"1").await.unwrap();
        next(&mut pings).now_or_never().is_some()
    })
    .await;
    nats.kill(0).await;
    phone.courier.ping_confirmed(b"2").await.unwrap();
    while next(&mut pings).await.payload != "2" {}
}

/// What NATS's own tools would issue, with no limits.
fn jwt(kind: &str, subject: &KeyPair, issuer: &KeyPair) -> String {
    let part = |value: Value| URL_SAFE_NO_PAD.encode(value.to_string());
    let mut limits = json!({"subs": -1, "data": -1, "payload": -1, "conn": -1, "wildcards": true});
    let mut nats = limits.clone();
    if kind == "account" {
        (limits["disk_storage"], limits["streams"]) = (json!(-1), json!(-1));
    }
    let kind = kind.replace("system", "account");
    (nats["type"], nats["version"], nats["limits"]) = (json!(kind), json!(2), limits);
    let claims = json!({"iss": issuer.public_key(), "sub": subject.public_key(), "nats": nats});
    let header = json!({"typ": "JWT", "alg": "ed25519-nkey"});
    let text = format!("{}.{}", part(header), part(claims));
    let signature = URL_SAFE_NO_PAD.encode(issuer.sign(text.as_bytes()).unwrap());
    format!("{text}.{signature}")
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_backend_logs_in_with_credentials_or_a_token() {
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, text: String| {
        let path = dir.path().join(name);
        fs::write(&path, text).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
        path.display().to_string()
    };
    let (operator, account) = (KeyPair::new_operator(), KeyPair::new_account());
    let (user, system) = (KeyPair::new_user(), KeyPair::new_account());
    let settings = format!(
        "operator: {}\nsystem_account: {}\nresolver: MEMORY\nresolver_preload: {{ {}: {}, {}: {} }}",
        jwt("operator", &operator, &operator),
        system.public_key(),
        system.public_key(),
        jwt("system", &system, &operator),
        account.public_key(),
        jwt("account", &account, &operator),
    );
    let nats = Nats::start(1, &["-c", &write("nats.conf", settings)]).await;
    let credentials = format!(
        "-----BEGIN NATS USER JWT-----\n{}\n------END NATS USER JWT------\n\n*** IMPORTANT ***\n\n\
         -----BEGIN USER NKEY SEED-----\n{}\n------END USER NKEY SEED------\n",
        jwt("user", &user, &account),
        user.seed().unwrap(),
    );
    let file = write("user.creds", credentials);
    one_backend(
        &nats.urls(),
        &[&format!("--set=dispatch.credentials={file}")],
    )
    .await;

    let nats = Nats::start(1, &["--auth", "s3cret"]).await;
    one_backend(&nats.urls().replace("//", "//s3cret@"), &[]).await;
}
