//! TCP forwarding, and the local port that leads to it.

use std::io::ErrorKind;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::{Duration, Instant};

use homing::{Client, StreamError};
use homing_gateway::{Service, StreamCode, TCP_ALPN, TcpGateway};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::clock::StillClock;
use crate::rig::{Rig, contents, flood, soon};

pub async fn start() -> Rig {
    Rig::start(TCP_ALPN, |service, session| {
        TcpGateway::new(service).serve(session)
    })
    .await
}

pub async fn start_on_a_still_clock() -> (Rig, StillClock) {
    let clock = StillClock::start();
    let runtime = clock.runtime.clone();
    let serve = move |service, session| {
        runtime.spawn(TcpGateway::new(service).serve(session));
        async {}
    };
    (Rig::start(TCP_ALPN, serve).await, clock)
}

async fn connect(rig: &Rig) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(homing_gateway::connect(listener, rig.config.clone()));
    address
}

/// The two ends of one connection through `connect` and the gateway. Nothing has been written.
pub async fn pair(rig: &Rig, local: SocketAddr) -> [TcpStream; 2] {
    [TcpStream::connect(local).await.unwrap(), rig.accept().await]
}

async fn read_all(reader: &mut (impl AsyncRead + Unpin)) -> Result<Vec<u8>, ErrorKind> {
    let mut bytes = Vec::new();
    let read = soon(reader.read_to_end(&mut bytes)).await;
    read.map(|_| bytes).map_err(|error| error.kind())
}

/// Each end gets a turn at being the first.
async fn both_ways(test: impl AsyncFn(TcpStream, TcpStream)) {
    let rig = start().await;
    let local = connect(&rig).await;
    let [client, service] = pair(&rig, local).await;
    test(client, service).await;
    let [client, service] = pair(&rig, local).await;
    test(service, client).await;
}

#[tokio::test]
async fn either_end_can_speak_first_and_half_close_and_still_be_answered() {
    both_ways(async |mut first, mut second| {
        first.write_all(b"question").await.unwrap();
        first.shutdown().await.unwrap();
        assert_eq!(read_all(&mut second).await.unwrap(), b"question");
        tokio::spawn(async move { second.write_all(&contents(3_000_000)).await });
        assert!(read_all(&mut first).await.unwrap() == contents(3_000_000));
    })
    .await;
}

#[tokio::test]
async fn a_slow_reader_stops_the_writer_and_loses_nothing() {
    both_ways(async |mut writer, mut reader| {
        let written = flood(&mut writer).await;
        drop(writer);
        assert!(read_all(&mut reader).await.unwrap() == contents(written));
    })
    .await;
}

#[tokio::test]
async fn a_reset_arrives_as_a_reset() {
    both_ways(async |mut first, mut second| {
        first.write_u8(1).await.unwrap();
        soon(second.read_u8()).await.unwrap();
        SockRef::from(&first)
            .set_linger(Some(Duration::ZERO))
            .unwrap();
        drop(first);
        assert_eq!(read_all(&mut second).await, Err(ErrorKind::ConnectionReset));
    })
    .await;
}

#[tokio::test]
async fn the_bytes_before_a_reset_arrive_ahead_of_it() {
    both_ways(async |mut first, mut second| {
        first.write_u8(1).await.unwrap();
        soon(second.read_u8()).await.unwrap();
        let socket = SockRef::from(&first);
        socket.set_linger(Some(Duration::ZERO)).unwrap();
        socket.set_tcp_nodelay(true).unwrap();
        // That is more than a first flight.
        first.write_all(&contents(30_000)).await.unwrap();
        drop(first);
        let mut bytes = Vec::new();
        let error = soon(second.read_to_end(&mut bytes)).await.unwrap_err();
        assert_eq!(
            (bytes.len(), error.kind()),
            (30_000, ErrorKind::ConnectionReset)
        );
    })
    .await;
}

#[tokio::test]
async fn a_writer_learns_that_the_other_end_has_gone() {
    both_ways(async |mut writer, reader| {
        drop(reader);
        soon(async { while writer.write_all(&[0; 4096]).await.is_ok() {} }).await;
    })
    .await;
}

/// A slow reader would need three minutes for this.
const LONG_TRANSFER: usize = 6_000_000;

async fn transfer(from: &mut (impl AsyncWrite + Unpin), to: &mut TcpStream) {
    let (sent, mut got) = (contents(LONG_TRANSFER), vec![0; LONG_TRANSFER]);
    let both = async { tokio::try_join!(from.write_all(&sent), to.read_exact(&mut got)) };
    soon(both).await.unwrap();
}

async fn assert_writes_fail(writer: &mut TcpStream) {
    soon(async {
        while writer.write_all(b"line\n").await.is_ok() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_writer_learns_that_the_other_end_has_gone_however_much_it_has_received() {
    both_ways(async |mut writer, mut leaver| {
        transfer(&mut leaver, &mut writer).await;
        drop(leaver);
        assert_writes_fail(&mut writer).await;
    })
    .await;
}

/// More than a small socket takes, and less than the relay's.
const OWED: usize = 200_000;

/// A service's connection whose application has sent `OWED` bytes and gone. The gateway has heard that.
async fn deserted_service(rig: &Rig) -> (TcpStream, Client) {
    let listener = SockRef::from(rig.service.as_ref().unwrap());
    listener.set_recv_buffer_size(4096).unwrap();
    let client = Client::new(rig.config.clone()).unwrap();
    let (mut send, mut recv) = client.session().await.unwrap().open_bi().await.unwrap();
    recv.stop(StreamCode::Broken as u64);
    send.write_all(&contents(OWED)).await.unwrap();
    send.finish().unwrap();
    assert_eq!(soon(send.stopped()).await, Ok(None));
    (rig.accept().await, client)
}

/// Writes a line for each second that passes on the relay's clock. False if one failed.
async fn beat(writer: &mut TcpStream, clock: &StillClock, seconds: u32) -> bool {
    let mut is_written = true;
    for _ in 0..seconds {
        is_written &= writer.write_all(b"beat\n").await.is_ok();
        clock.advance(Duration::from_secs(1)).await;
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    is_written
}

/// The seconds count from when its socket last took a byte. If the machine stalls, the kernel's probe of the
/// window fits in a few more.
async fn assert_writes_fail_after(seconds: Range<u32>, writer: &mut TcpStream, clock: &StillClock) {
    let (mut space, mut taken, mut still) = (vec![MaybeUninit::uninit(); OWED], 0, 0);
    while beat(writer, clock, 1).await {
        let unread = SockRef::from(&*writer).peek(&mut space).unwrap_or(0);
        still = if unread > taken { 1 } else { still + 1 };
        taken = taken.max(unread);
        assert!(still < seconds.end, "its writes go on");
    }
    assert!(still >= seconds.start, "a write fails after {still} s");
}

#[tokio::test]
async fn a_busy_reader_that_writes_to_an_end_that_has_gone_gets_all_that_it_is_owed() {
    let (rig, clock) = start_on_a_still_clock().await;
    let (mut service, _client) = deserted_service(&rig).await;
    beat(&mut service, &clock, 170).await;
    assert_eq!(read_all(&mut service).await.map(|it| it.len()), Ok(OWED));
    soon(async { while beat(&mut service, &clock, 1).await {} }).await;
}

#[tokio::test]
async fn a_writer_that_never_reads_learns_that_the_other_end_has_gone() {
    let (rig, clock) = start_on_a_still_clock().await;
    let (mut service, _client) = deserted_service(&rig).await;
    assert_writes_fail_after(175..200, &mut service, &clock).await;
}

/// An application's connection whose service has sent `OWED` bytes and gone. `connect` has heard
/// that, and runs on the clock.
async fn deserted_application(clock: &StillClock) -> (TcpStream, Rig) {
    let (heard, mut has_heard) = tokio::sync::watch::channel(false);
    let rig = Rig::start(TCP_ALPN, move |_, session| {
        let heard = heard.clone();
        async move {
            let (mut send, mut recv) = session.accept_bi().await.unwrap();
            recv.stop(StreamCode::Broken as u64);
            send.write_all(&contents(OWED)).await.unwrap();
            send.finish().unwrap();
            heard.send_replace(send.stopped().await == Ok(None));
            session.closed().await;
        }
    });
    let rig = rig.await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (local, config) = (listener.local_addr().unwrap(), rig.config.clone());
    let listener = listener.into_std().unwrap();
    clock.runtime.spawn(async {
        homing_gateway::connect(TcpListener::from_std(listener).unwrap(), config).await
    });
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let app = socket.connect(local).await.unwrap();
    let ticking = async {
        loop {
            clock.advance(Duration::from_millis(1)).await;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        heard = soon(has_heard.wait_for(|&it| it)) => assert!(heard.is_ok()),
        () = ticking => {}
    }
    (app, rig)
}

#[tokio::test]
async fn a_busy_application_that_writes_to_a_service_that_has_gone_gets_all_that_it_is_owed() {
    let clock = StillClock::start();
    let (mut app, _rig) = deserted_application(&clock).await;
    assert!(beat(&mut app, &clock, 170).await);
    assert!(read_all(&mut app).await.unwrap() == contents(OWED));
    soon(async { while beat(&mut app, &clock, 1).await {} }).await;
}

#[tokio::test]
async fn an_application_that_never_reads_learns_that_its_service_has_gone() {
    let clock = StillClock::start();
    let (mut app, _rig) = deserted_application(&clock).await;
    assert_writes_fail_after(170..200, &mut app, &clock).await;
}

#[tokio::test]
async fn a_writer_to_an_end_that_has_gone_is_held_back_until_it_has_read() {
    let rig = start().await;
    let (mut service, _client) = deserted_service(&rig).await;
    flood(&mut service).await;
    assert!(read_all(&mut service).await.unwrap() == contents(OWED));
    assert_writes_fail(&mut service).await;
}

#[tokio::test]
async fn an_application_that_has_its_whole_answer_learns_that_the_session_has_ended() {
    let rig = start().await;
    let [mut app, mut service] = pair(&rig, connect(&rig).await).await;
    transfer(&mut service, &mut app).await;
    service.shutdown().await.unwrap();
    assert_eq!(read_all(&mut app).await, Ok(Vec::new()));
    rig.server.drain(Duration::ZERO);
    assert_writes_fail(&mut app).await;
}

#[tokio::test]
async fn a_service_is_given_no_time_to_read_what_came_long_before_its_client_left() {
    let (rig, clock) = start_on_a_still_clock().await;
    let client = Client::new(rig.config.clone()).unwrap();
    let (mut send, _recv) = client.session().await.unwrap().open_bi().await.unwrap();
    send.write_u8(1).await.unwrap();
    let mut service = rig.accept().await;
    soon(service.read_u8()).await.unwrap();
    transfer(&mut send, &mut service).await;
    clock.advance(Duration::from_secs(200)).await;
    send.finish().unwrap();
    assert_eq!(read_all(&mut service).await, Ok(Vec::new()));
    send.session().close(0, "");
    let ticking = async {
        loop {
            clock.advance(Duration::from_millis(10)).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! { () = assert_writes_fail(&mut service) => {}, () = ticking => {} }
}

#[tokio::test]
async fn the_end_of_a_session_resets_both_ends() {
    let rig = start().await;
    let ends = pair(&rig, connect(&rig).await).await;
    rig.server.drain(Duration::ZERO);
    for mut end in ends {
        assert_eq!(read_all(&mut end).await, Err(ErrorKind::ConnectionReset));
    }
}

#[tokio::test]
async fn an_acknowledged_upload_reaches_the_service_after_its_session_has_closed() {
    let rig = start().await;
    let session = Client::new(rig.config.clone())
        .unwrap()
        .session()
        .await
        .unwrap();
    let (mut send, _recv) = session.open_bi().await.unwrap();
    soon(send.write_all(&contents(900_000))).await.unwrap();
    send.finish().unwrap();
    assert_eq!(soon(send.stopped()).await, Ok(None));
    session.close(0, "");
    assert!(read_all(&mut rig.accept().await).await.unwrap() == contents(900_000));
}

/// A new stream is reset with the code that says so.
async fn assert_unreachable(rig: &Rig) {
    let session = Client::new(rig.config.clone())
        .unwrap()
        .session()
        .await
        .unwrap();
    let (mut send, mut recv) = session.open_bi().await.unwrap();
    send.write_u8(1).await.unwrap();
    let error = soon(recv.read_u8()).await.unwrap_err();
    assert_eq!(
        StreamError::from_io(&error),
        Some(&StreamError::Reset(StreamCode::Unreachable as u64))
    );
}

#[tokio::test]
async fn a_service_that_never_answers_is_given_up_long_before_the_kernel_would() {
    let rig = start().await;
    let service = rig.service.as_ref().unwrap();
    // With its queue full, it drops every SYN, and the kernel repeats those for two minutes.
    SockRef::from(service).listen(0).unwrap();
    let _queued = TcpStream::connect(service.local_addr().unwrap()).await;
    assert_unreachable(&rig).await;
}

#[tokio::test]
async fn a_dead_service_resets_the_stream_with_its_code() {
    let mut rig = start().await;
    rig.service = None;
    assert_unreachable(&rig).await;

    let mut local = TcpStream::connect(connect(&rig).await).await.unwrap();
    assert_eq!(read_all(&mut local).await, Err(ErrorKind::ConnectionReset));
}

#[tokio::test]
async fn the_proxy_header_names_the_client_and_its_session() {
    assert_proxy_header("192.0.2.1:443", [192, 0, 2, 1]).await;
}

#[tokio::test]
async fn the_proxy_header_gives_an_ipv4_client_as_such_on_a_dual_stack_wildcard() {
    assert_proxy_header("[::]:443", [0; 4]).await;
}

async fn assert_proxy_header(public: &str, destination: [u8; 4]) {
    let public: SocketAddr = public.parse().unwrap();
    let rig = Rig::start(TCP_ALPN, move |service, session| {
        TcpGateway::new(service)
            .with_proxy_protocol(public)
            .serve(session)
    })
    .await;
    let scene = async || {
        let (socket, began) = (
            std::net::UdpSocket::bind("127.0.0.1:0").unwrap(),
            Instant::now(),
        );
        let port = socket.local_addr().unwrap().port();
        let client = Client::without_path(rig.config.clone()).unwrap();
        client.migrate(socket).unwrap();
        let session = client.session().await.unwrap();
        let (mut send, _recv) = session.open_bi().await.unwrap();
        send.write_all(b"data").await.unwrap();
        send.finish().unwrap();
        let received = read_all(&mut rig.accept().await).await.unwrap();
        // A client that is kept waiting for so long tries further ports.
        let has_moved =
            began.elapsed() > Duration::from_millis(130) && received[24..26] != port.to_be_bytes();
        (!has_moved).then_some((port, session, received))
    };
    let (port, session, received) = soon(async {
        loop {
            if let Some(outcome) = scene().await {
                return outcome;
            }
        }
    })
    .await;

    let expected = [
        b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x31".as_slice(),
        &[127, 0, 0, 1],
        &destination,
        &port.to_be_bytes(),
        &443_u16.to_be_bytes(),
        &[0x05, 0, 34],
        &format!("{:?}data", session.id()).into_bytes(),
    ]
    .concat();
    assert_eq!(received, expected);
}

#[test]
fn a_service_is_a_host_and_a_port_and_nothing_else() {
    for good in ["localhost:80", "10.0.0.1:8080", "[::1]:22"] {
        assert_eq!(good.parse::<Service>().unwrap().to_string(), good);
    }
    for bad in [
        "",
        "localhost",
        ":80",
        "http://localhost:80",
        "a@b:80",
        "b:80/",
        "b:99999",
    ] {
        assert!(bad.parse::<Service>().is_err(), "{bad}");
    }
}

#[tokio::test]
async fn a_connection_that_waits_for_a_stream_takes_one_of_the_next_session() {
    let ask_to_move = std::sync::Arc::new(tokio::sync::Notify::new());
    let asked = ask_to_move.clone();
    let rig = Rig::start(TCP_ALPN, move |service, session| {
        let (asked, first) = (asked.clone(), session.clone());
        tokio::spawn(async move {
            asked.notified().await;
            first.with_connection(|session| session.ask_to_move());
        });
        TcpGateway::new(service).serve(session)
    })
    .await;
    let (local, mut open) = (connect(&rig).await, Vec::new());
    for _ in 0..100 {
        open.push(pair(&rig, local).await);
    }
    let _waiting = TcpStream::connect(local).await.unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    ask_to_move.notify_one();
    rig.accept().await;
}
