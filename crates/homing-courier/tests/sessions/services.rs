//! Streams to named services, beside the courier's own work.

use homing::{RecvStream, SendStream, StreamError};
use homing_courier::{CourierClient, Permit, ServiceCode, ServiceStream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::depot::{Depot, config, soon, token};

fn echo(mut stream: ServiceStream) {
    let uploaded = (stream.send.session()).with_connection(|it| it.uploaded_bytes());
    // No photo comes before a session's first stream to a service.
    assert!(
        stream.send.id().0 > 8 || uploaded.is_none(),
        "it takes turns"
    );
    tokio::spawn(async move {
        _ = tokio::io::copy(&mut stream.recv, &mut stream.send).await;
        stream.send.finish()
    });
}

async fn open(courier: &CourierClient) -> (SendStream, RecvStream) {
    soon(courier.open_stream("echo".parse().unwrap()))
        .await
        .unwrap()
}

async fn assert_echoes((send, recv): &mut (SendStream, RecvStream), length: usize) {
    let (sent, mut back) = (vec![7; length], vec![0; length]);
    let both = async { tokio::try_join!(send.write_all(&sent), recv.read_exact(&mut back)) };
    soon(both).await.unwrap();
    assert!(back == sent);
}

#[tokio::test]
async fn a_backend_with_no_services_says_so() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let (_send, recv) = open(&courier).await;
    assert_eq!(
        soon(recv.cut_off()).await,
        StreamError::Reset(ServiceCode::Unknown as u64)
    );
}

#[tokio::test]
async fn after_the_term_no_stream_reaches_a_service_and_pings_go_on() {
    let (depot, _server) = Depot::start(config()).await;
    let (handed, mut streams) = tokio::sync::mpsc::unbounded_channel();
    depot
        .courier
        .set_services(move |it| handed.send(it).unwrap());
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let (mut send, recv) = open(&courier).await;
    send.write_all(b"ab").await.unwrap();
    let mut served = soon(streams.recv()).await.unwrap();
    assert_eq!(soon(served.recv.read_u8()).await.unwrap(), b'a');

    let now = tokio::time::Instant::now();
    depot.courier.set_permit(Permit::Leased {
        term_ends: now,
        read_at: now,
    });
    assert!(served.recv.read_u8().await.is_err() && served.send.write_all(b"c").await.is_err());
    let reset = |code: ServiceCode| StreamError::Reset(code as u64);
    assert_eq!(soon(recv.cut_off()).await, reset(ServiceCode::Broken));
    let (_send, recv) = open(&courier).await;
    assert_eq!(soon(recv.cut_off()).await, reset(ServiceCode::Unreachable));
    soon(courier.ping_confirmed(b"here")).await.unwrap();

    depot.courier.set_permit(Permit::Unlimited);
    depot.courier.set_services(echo);
    assert_echoes(&mut open(&courier).await, 1).await;
}

#[tokio::test]
async fn a_drain_keeps_open_streams_and_ends_with_the_last() {
    let (depot, first) = Depot::start(config()).await;
    depot.courier.set_services(echo);
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let mut old = open(&courier).await;
    assert_echoes(&mut old, 1).await;
    let _second = depot.add_backend();
    first.drain(std::time::Duration::from_secs(60));
    let mut new = soon(async {
        loop {
            let mut stream = open(&courier).await;
            assert_echoes(&mut stream, 1).await;
            if stream.0.session().id() != old.0.session().id() {
                return stream;
            }
        }
    })
    .await;
    assert_echoes(&mut old, 1_000_000).await;
    drop(old);
    soon(first.stopped()).await.unwrap();
    assert_echoes(&mut new, 1).await;
}

#[tokio::test]
async fn streams_past_the_limit_wait_while_photos_and_pings_go_on() {
    let (depot, _server) = Depot::start(config()).await;
    depot.courier.set_services(echo);
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let mut streams = Vec::new();
    for _ in 0..64 {
        let mut stream = open(&courier).await;
        // Together these leave more unread than the session's own window.
        soon(stream.0.write_all(&[7; 400_000])).await.unwrap();
        streams.push(stream);
    }
    let mut waiting = std::pin::pin!(open(&courier));
    tokio::select! {
        biased;
        _ = &mut waiting => panic!("it passed the limit"),
        outcome = soon(courier.upload(1.into(), vec![1; 1_000_000])) => outcome.unwrap(),
    }
    soon(courier.ping_confirmed(b"here")).await.unwrap();
    streams.pop();
    assert_echoes(&mut waiting.await, 1_000_000).await;
}
