//! Our client against a stock quinn server.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Instant;

use homing::{Client, CloseReason, Session};
use quinn::crypto::rustls::QuicServerConfig;
use quinn::{Endpoint, EndpointConfig, Incoming, ServerConfig, TokioRuntime};
use rustls::pki_types::PrivateKeyDer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

use super::{CLEAN, LARGE, LOSSY, REBINDING};
use crate::support::stock::ALPN;
use crate::support::{
    Conditions, Nat, any_port, distinct_sockets, payload, undisturbed, until, within,
};

#[derive(Clone, Copy, PartialEq)]
enum Habit {
    Plain,
    Retries,
    /// Before it echoes each stream.
    UpdatesKeys,
}

/// An echo server on a runtime of its own, so that it can vanish without a word.
struct Server {
    socket: UdpSocket,
    settings: (EndpointConfig, ServerConfig, Habit),
    runtime: Option<Runtime>,
}

impl Server {
    fn start(&mut self) {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let (socket, (config, server, habit)) =
            (self.socket.try_clone().unwrap(), self.settings.clone());
        runtime.spawn(async move {
            let endpoint =
                Endpoint::new(config, Some(server), socket, Arc::new(TokioRuntime)).unwrap();
            while let Some(incoming) = endpoint.accept().await {
                tokio::spawn(serve(incoming, habit));
            }
        });
        self.runtime = Some(runtime);
    }

    fn vanish(&mut self) {
        self.runtime
            .take()
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.vanish();
    }
}

async fn serve(incoming: Incoming, habit: Habit) -> anyhow::Result<()> {
    if habit == Habit::Retries && !incoming.remote_address_validated() {
        return Ok(incoming.retry()?);
    }
    let connection = incoming.await?;
    loop {
        let (mut send, mut receive) = connection.accept_bi().await?;
        if habit == Habit::UpdatesKeys {
            connection.force_key_update();
        }
        tokio::io::copy(&mut receive, &mut send).await?;
    }
}

async fn dial(habit: Habit, conditions: Conditions) -> (Server, Nat, Client, Session) {
    let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let chain = vec![identity.cert.der().clone()];
    let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    let tls = homing::tls::server_config(chain.clone(), key, ALPN)
        .unwrap()
        .tls;
    let config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).unwrap()));
    let mut endpoint = EndpointConfig::default();
    // By default a new endpoint ignores its forerunner's IDs, and so would reset nothing.
    endpoint.cid_generator(|| Box::new(quinn_proto::RandomConnectionIdGenerator::new(8)));
    let socket = UdpSocket::bind(any_port()).unwrap();
    let nat = Nat::start(socket.local_addr().unwrap(), conditions).await;
    let mut server = Server {
        socket,
        settings: (endpoint, config, habit),
        runtime: None,
    };
    server.start();

    let client =
        Client::new(homing::tls::client_config(nat.address, "localhost", chain, ALPN).unwrap())
            .unwrap();
    let session = client.session().await.unwrap();
    (server, nat, client, session)
}

async fn connect(habit: Habit, conditions: Conditions) -> (Server, Nat, Client, Session) {
    let (server, nat, client, session) = dial(habit, conditions).await;
    echo(&session, 1000, || {}).await;
    (server, nat, client, session)
}

async fn echo(session: &Session, len: usize, midway: impl FnOnce()) {
    let (sent, mut back) = (payload(len), vec![0; len / 2]);
    let (mut send, mut receive) = session.open_bi().await.unwrap();
    let writing = async {
        send.write_all(&sent).await.unwrap();
        send.shutdown().await.unwrap();
    };
    let reading = async {
        receive.read_exact(&mut back).await.unwrap();
        midway();
        receive.read_to_end(&mut back).await.unwrap();
    };
    within("the echo", async { tokio::join!(writing, reading) }).await;
    assert!(back == sent, "the bytes came back changed");
}

#[tokio::test]
async fn handshake_and_resumption() {
    undisturbed(async || {
        let (_server, nat, client, first) = connect(Habit::Plain, CLEAN).await;
        first.close(0, "");
        let second = within("the next session", client.session()).await.unwrap();
        echo(&second, 1000, || {}).await;
        // A client that is kept waiting dials from further ports, and the ticket may go to the loser.
        (nat.seen().client_addresses.len() == 1).then_some(())?;
        assert_eq!((first.is_resumed(), second.is_resumed()), (false, true));
        Some(())
    })
    .await;
}

#[tokio::test]
async fn retry() {
    let (_server, nat, ..) = connect(Habit::Retries, CLEAN).await;
    assert!(nat.seen().retries > 0);
}

#[tokio::test]
async fn key_update() {
    let (_server, _nat, _, session) = connect(Habit::UpdatesKeys, CLEAN).await;
    for _ in 0..3 {
        tokio::time::sleep(super::BETWEEN_KEY_UPDATES).await;
        echo(&session, 300_000, || {}).await;
    }
}

#[tokio::test]
async fn large_transfer_under_loss() {
    let (_server, _nat, _, session) = connect(Habit::Plain, LOSSY).await;
    echo(&session, LARGE, || {}).await;
    assert!(session.stats().packets_lost > 0);
}

#[tokio::test]
async fn rebinding() {
    let (_server, nat, _, session) = connect(Habit::Plain, REBINDING).await;
    echo(&session, LARGE, || {}).await;
    assert!(nat.seen().rebindings >= 10);
}

#[tokio::test]
async fn migration() {
    // The client's own limits, from `dialer` and `paths/client/search.rs` in `homing-quic`.
    // A first race has time for nine ports. Two more races, of one each, begin before a dial times out.
    const DIAL_PORTS: usize = 9 + 2;
    // quinn gives too few IDs for a search, so only a silence of this long brings further ports.
    const SILENCE_MS: u128 = 900;
    // In that time a session tries a race's winner, another after a move, and its successor's port.
    const TRIED_PER_SILENCE: usize = 3;
    // Beside it go three racers, and a scout every 110 ms.
    const DIALLED_PER_SILENCE: usize = 3 + 9;

    let (_server, nat, client, session) = dial(Habit::Plain, CLEAN).await;
    let (start, dialled) = (Instant::now(), nat.seen().client_addresses.len());
    assert!(dialled <= DIAL_PORTS, "the dial took {dialled} ports");
    echo(&session, 1000, || {}).await;
    for (moves, socket) in (1..).zip(distinct_sockets(12)) {
        let address = socket.local_addr().unwrap();
        echo(&session, 300_000, || _ = client.migrate(socket).unwrap()).await;
        until("the move", async || {
            session.stats().moves >= moves && nat.seen().client_addresses.contains(&address)
        })
        .await;
    }
    let addresses = nat.seen().client_addresses.len() - dialled;
    let further = session.stats().ports_tried as usize;
    let silences = (start.elapsed().as_millis() / SILENCE_MS) as usize;
    let seen =
        format!("{addresses} addresses, {further} further ports, time for {silences} silences");
    assert!(further <= TRIED_PER_SILENCE * silences, "{seen}");
    let most = 12 + further + DIALLED_PER_SILENCE * silences;
    assert!((12..=most).contains(&addresses), "{seen}");
}

#[tokio::test]
async fn reset() {
    let (mut server, _nat, _, session) = connect(Habit::Plain, CLEAN).await;
    let (mut send, _receive) = session.open_bi().await.unwrap();
    server.vanish();
    server.start();
    until("the close", async || {
        send.write_all(&[0; 100]).await.is_err()
    })
    .await;
    assert_eq!(session.close_reason(), Some(CloseReason::Reset));
}
