//! What a client makes a gateway hold counts against the worker's budget.

use std::time::Duration;

use homing::{Client, RecvStream, SendStream, Session};
use homing_gateway::{HTTP3_ALPN, HttpGateway, TCP_ALPN, TcpGateway};
use tokio::io::AsyncWriteExt;

use crate::http3::read_until;
use crate::rig::{Rig, soon};

/// In QPACK: GET https://a/.
const GET: &[u8] = b"\0\0\xd1\xd7\xc1\x50\x01a";

async fn http3() -> Rig {
    Rig::start(HTTP3_ALPN, |service, it| {
        HttpGateway::new(service).serve(it)
    })
    .await
}

async fn dial(rig: &Rig) -> (Client, Session) {
    let client = Client::new(rig.config.clone()).unwrap();
    let session = soon(client.session()).await.unwrap();
    (client, session)
}

fn frame(kind: u8, payload: &[u8]) -> Vec<u8> {
    let length = 0x8000_0000 | payload.len() as u32;
    [&[kind][..], &length.to_be_bytes(), payload].concat()
}

async fn begin(session: &Session, count: usize, bytes: &[u8]) -> Vec<(SendStream, RecvStream)> {
    let mut streams = Vec::new();
    for _ in 0..count {
        let (mut send, recv) = soon(session.open_bi()).await.unwrap();
        soon(send.write_all(bytes)).await.unwrap();
        streams.push((send, recv));
    }
    streams
}

/// Waits until the count has stood at such a value for a while, as bytes in passing do not.
async fn counts(rig: &Rig, is_right: impl Fn(u64) -> bool) {
    soon(async {
        let mut streak = 0;
        while streak < 5 {
            let counted = rig.server.stats().listener.overload.buffered_bytes;
            streak = if is_right(counted) { streak + 1 } else { 0 };
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn unfinished_frames_count_until_they_are_cancelled() {
    // Headers, a kind that is unknown, and trailers.
    for (before, kind) in [(vec![], 1), (vec![], 0x21), (frame(1, GET), 1)] {
        let rig = http3().await;
        let (_client, session) = dial(&rig).await;
        let mut bytes = [before, frame(kind, &[0; 60_000])].concat();
        bytes.pop();
        let mut streams = begin(&session, 50, &bytes).await;
        counts(&rig, |bytes| bytes > 50 * 60_000).await;
        streams.iter_mut().for_each(|(send, _)| send.reset(0x10c));
        drop(streams);
        counts(&rig, |bytes| bytes < 300_000).await;
    }
}

#[tokio::test]
async fn a_head_counts_for_what_it_unpacks_to() {
    let rig = http3().await;
    let (_client, session) = dial(&rig).await;
    // Two bytes stand for a content-security-policy of 76.
    let head = frame(1, &[GET, &b"\xff\x16".repeat(500)].concat());
    let (mut streams, mut services) = (begin(&session, 20, &head).await, Vec::new());
    for (send, _) in &mut streams {
        send.finish().unwrap();
        services.push(rig.accept().await);
    }
    counts(&rig, |bytes| bytes > 20 * 500 * 76 * 2).await;
    assert!(read_until(&mut services[0], "\r\n\r\n").await.len() > 500 * 76);
}

#[tokio::test]
async fn idle_forwarded_connections_count_and_one_address_is_one_client() {
    let (served, mut sessions) = tokio::sync::mpsc::unbounded_channel();
    let rig = Rig::start(TCP_ALPN, move |service, session| {
        served.send(session.clone()).unwrap();
        TcpGateway::new(service).serve(session)
    })
    .await;
    let (mut held, mut services) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        let (client, session) = dial(&rig).await;
        held.push((client, begin(&session, 50, b".").await));
        for _ in 0..50 {
            services.push(rig.accept().await);
        }
        let account = sessions
            .recv()
            .await
            .unwrap()
            .with_connection(|it| it.account());
        assert_eq!(account, homing::quic::Account::gateway(&[127, 0, 0, 1]));
    }
    counts(&rig, |bytes| bytes >= 100 * 4096).await;
}
