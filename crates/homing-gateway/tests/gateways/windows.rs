//! The gateways' windows keep streams apart.

use homing::{Client, RecvStream, SendStream};
use homing_gateway::{TCP_ALPN, transport_config};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;

use crate::rig::{Rig, contents, soon};

type Stream = (SendStream, RecvStream);

/// Returns once the peer holds all of it.
async fn deliver(send: &mut SendStream, bytes: &[u8]) {
    soon(send.write_all(bytes)).await.unwrap();
    send.finish().unwrap();
    assert_eq!(soon(send.stopped()).await, Ok(None));
}

#[tokio::test]
async fn the_last_stream_flows_while_every_other_is_full_both_ways() {
    let (accepted, mut far_ends) = mpsc::unbounded_channel::<Stream>();
    let rig = Rig::start(TCP_ALPN, move |_, session| {
        let accepted = accepted.clone();
        async move {
            while let Ok(stream) = session.accept_bi().await {
                accepted.send(stream).unwrap();
            }
        }
    })
    .await;
    let client = Client::new(rig.config.clone()).unwrap();
    let session = client.session().await.unwrap();
    let limits = transport_config();

    let full = contents(limits.stream_window as usize);
    let mut unread = Vec::new();
    for _ in 1..limits.max_bidi_streams {
        let mut near = session.open_bi().await.unwrap();
        deliver(&mut near.0, &full).await;
        let mut far = far_ends.recv().await.unwrap();
        deliver(&mut far.0, &full).await;
        unread.push((near, far));
    }

    let (mut send, mut recv) = soon(session.open_bi()).await.unwrap();
    tokio::spawn(async move { deliver(&mut send, &contents(2_000_000)).await });
    tokio::spawn(async move {
        let (mut send, mut recv) = far_ends.recv().await.unwrap();
        tokio::io::copy(&mut recv, &mut send).await.unwrap();
        send.finish().unwrap();
    });
    let mut echo = Vec::new();
    soon(recv.read_to_end(&mut echo)).await.unwrap();
    assert!(echo == contents(2_000_000));
}
