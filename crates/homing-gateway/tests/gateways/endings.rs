//! However a transfer ends, the far end gets all that was acknowledged, or an error.
//!
//! Each play ends with a wait for the gateway's sockets to close, and then a drain, which is over
//! only when every task has let go of its session.

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use h3::error::Code;
use homing::Client;
use homing_gateway::{HTTP3_ALPN, HttpGateway};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::clock::StillClock;
use crate::http3::{Browser, Stream, read_until, response};
use crate::rig::{Rig, contents, flood, soon};
use crate::{stock, tcp};

const LONG_GRACE: Duration = Duration::from_secs(600);

async fn assert_nothing_is_left(rig: &Rig) {
    rig.sockets_closed().await;
    rig.server.drain(LONG_GRACE);
    soon(rig.server.stopped()).await.unwrap();
}

/// It reads nothing, since a gateway must not need a reader to notice a failure.
async fn assert_is_reset(socket: &TcpStream) {
    soon(socket.ready(Interest::ERROR)).await.unwrap();
    let error = socket.take_error().unwrap().unwrap();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);
}

/// Reads to the end, or to `limit`. One that is talkative writes after each read.
async fn read_slowly(socket: &mut TcpStream, limit: usize, is_talkative: bool) -> Vec<u8> {
    let (mut bytes, mut piece) = (Vec::new(), vec![0; 50_000]);
    while bytes.len() < limit
        && let length @ 1.. = soon(socket.read(&mut piece)).await.unwrap()
    {
        bytes.extend(&piece[..length]);
        if is_talkative {
            socket.write_all(b"progress\n").await.unwrap();
        }
        sleep(Duration::from_millis(3)).await;
    }
    bytes
}

async fn play_all<T: Copy, F: Future<Output = ()> + Send + 'static>(
    endings: &[T],
    play: impl Fn(T, Rng) -> F,
) {
    let mut rng = Rng::with_seed(23);
    for _ in 0..2 {
        let plays = endings.iter().map(|&ending| play(ending, rng.fork()));
        plays.collect::<JoinSet<_>>().join_all().await;
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Whole {
    Stop,
    Close,
    DropHandles,
    CloseAndDrain,
    Evict,
}

#[tokio::test]
async fn a_whole_upload_reaches_a_slow_service_that_writes_however_its_client_leaves() {
    use Whole::*;
    play_all(
        &[Stop, Close, DropHandles, CloseAndDrain, Evict],
        async |ending, mut rng| {
            let rig = tcp::start().await;
            let client = Client::new(rig.config.clone()).unwrap();
            let (mut send, mut recv) = client.session().await.unwrap().open_bi().await.unwrap();
            let sent = contents(rng.usize(1_000_000..3_000_000));
            let (upload, stall) = (sent.clone(), Duration::from_millis(rng.u64(..500)));
            let uploading = async {
                send.write_all(&upload).await.unwrap();
                send.finish().unwrap();
                assert_eq!(send.stopped().await, Ok(None));
                match ending {
                    Stop => recv.stop(0),
                    Close | CloseAndDrain => send.session().close(0, ""),
                    DropHandles => {}
                    Evict => rig.evict().await,
                }
                if ending == CloseAndDrain {
                    rig.server.drain(LONG_GRACE);
                }
                (ending == Stop).then_some((client, send, recv))
            };
            let serving = async {
                let mut service = rig.accept().await;
                sleep(stall).await;
                assert!(read_slowly(&mut service, usize::MAX, true).await == sent);
            };
            drop(tokio::join!(uploading, serving));
            assert_nothing_is_left(&rig).await;
        },
    )
    .await;
}

#[derive(Clone, Copy)]
enum Cut {
    Reset,
    Close,
    DropHandles,
    EndOfGrace,
    Evict,
}

#[tokio::test]
async fn an_upload_that_is_cut_off_resets_a_service_that_does_not_read() {
    use Cut::*;
    play_all(
        &[Reset, Close, DropHandles, EndOfGrace, Evict],
        async |ending, _| {
            let rig = tcp::start().await;
            let client = Client::new(rig.config.clone()).unwrap();
            let (mut send, recv) = client.session().await.unwrap().open_bi().await.unwrap();
            flood(&mut send).await;
            let service = rig.accept().await;
            match ending {
                Reset => send.reset(2),
                Close => send.session().close(0, ""),
                DropHandles => drop((send, recv, client)),
                EndOfGrace => rig.server.drain(Duration::ZERO),
                Evict => rig.evict().await,
            }
            assert_is_reset(&service).await;
            assert_nothing_is_left(&rig).await;
        },
    )
    .await;
}

#[tokio::test]
async fn a_service_that_never_reads_a_whole_upload_is_let_go_once_its_client_has_gone() {
    let (rig, clock) = tcp::start_on_a_still_clock().await;
    // The upload is more than the service's socket takes, and less than a stream's window.
    let listener = SockRef::from(rig.service.as_ref().unwrap());
    listener.set_recv_buffer_size(4096).unwrap();
    let client = Client::new(rig.config.clone()).unwrap();
    let (mut send, recv) = client.session().await.unwrap().open_bi().await.unwrap();
    send.write_all(&contents(200_000)).await.unwrap();
    send.finish().unwrap();
    let service = rig.accept().await;
    drop((send, recv));
    soon(client.shutdown()).await;
    let waiting = async {
        loop {
            clock.advance(Duration::from_secs(20)).await;
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! { () = assert_is_reset(&service) => {}, () = waiting => {} }
    assert_nothing_is_left(&rig).await;
}

#[derive(Clone, Copy, PartialEq)]
enum Local {
    WriterCloses,
    WriterResets,
    Exit,
    Drain,
    EndOfGrace,
    Evict,
}

#[tokio::test]
async fn a_writer_that_is_held_back_is_heard_to_end_through_connect() {
    use Local::*;
    let endings = [WriterCloses, WriterResets, Exit, Drain, EndOfGrace, Evict];
    let endings = endings.map(|it| [(it, true), (it, false)]);
    play_all(endings.as_flattened(), async |(ending, is_upload), _| {
        let rig = tcp::start().await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (local, config) = (listener.local_addr().unwrap(), rig.config.clone());
        let (stop, stopped) = oneshot::channel::<()>();
        // It has a runtime of its own, whose end stands for the end of its process.
        let listener = listener.into_std().unwrap();
        std::thread::spawn(move || {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            runtime.enable_all().build().unwrap().block_on(async {
                let listener = TcpListener::from_std(listener).unwrap();
                homing_gateway::connect_until(listener, config, async { _ = stopped.await }).await
            })
        });
        let [app, service] = tcp::pair(&rig, local).await;
        let (mut writer, mut reader) = if is_upload {
            (app, service)
        } else {
            (service, app)
        };
        let written = flood(&mut writer).await;
        match ending {
            WriterCloses | Drain => {
                if ending == Drain {
                    rig.server.drain(LONG_GRACE);
                }
                drop(writer);
                assert!(read_slowly(&mut reader, usize::MAX, false).await == contents(written));
            }
            WriterResets => {
                SockRef::from(&writer)
                    .set_linger(Some(Duration::ZERO))
                    .unwrap();
                drop(writer);
                assert_is_reset(&reader).await;
            }
            Exit | EndOfGrace | Evict => {
                match ending {
                    Exit => drop(stop),
                    Evict => rig.evict().await,
                    _ => rig.server.drain(Duration::ZERO),
                }
                assert_is_reset(&writer).await;
                assert_is_reset(&reader).await;
            }
        }
        drop(reader);
        assert_nothing_is_left(&rig).await;
    })
    .await;
}

/// Sends until it is held back.
async fn flood_request(stream: &mut Stream) {
    let block = Bytes::from(contents(50_000));
    let patience = Duration::from_millis(200);
    loop {
        let mut sending = std::pin::pin!(stream.send_data(block.clone()));
        // One wait may be a stall of the machine.
        let mut sent = timeout(patience, &mut sending).await;
        for _ in 0..2 {
            if sent.is_err() {
                sent = timeout(patience, &mut sending).await;
            }
        }
        let Ok(sent) = sent else { return };
        sent.unwrap();
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Accepted {
    Stay,
    Drain,
    /// The service half-closes after this response.
    HalfClose(&'static str),
}

#[tokio::test]
async fn a_request_that_was_accepted_early_is_passed_on_to_its_end() {
    play_all(
        &[
            Accepted::Stay,
            Accepted::Drain,
            Accepted::HalfClose("Connection: close\r\nContent-Length: 0\r\n\r\n"),
            Accepted::HalfClose("Content-Length: 2\r\n\r\nok"),
            Accepted::HalfClose("Transfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"),
            Accepted::HalfClose("\r\nok"),
        ],
        async |ending, mut rng| {
            let mut browser = Browser::start().await;
            let rest = contents(rng.usize(1..3_000_000));
            let length = (rest.len() + 3).to_string();
            let headers = [("content-length", &length[..])];
            let mut stream = browser.begin("POST", &headers, &["one"]).await;
            let mut service = browser.rig.accept().await;
            read_until(&mut service, "\r\n\r\none").await;
            service
                .write_all(b"HTTP/1.1 202 Accepted\r\n")
                .await
                .unwrap();
            if let Accepted::HalfClose(rest) = ending {
                service.write_all(rest.as_bytes()).await.unwrap();
                service.shutdown().await.unwrap();
            } else {
                service
                    .write_all(b"Content-Length: 0\r\n\r\n")
                    .await
                    .unwrap();
            }
            let answer = response(&mut stream).await.unwrap();
            let has_body = matches!(ending, Accepted::HalfClose(rest) if rest.contains("ok"));
            assert_eq!(
                (answer.status().as_u16(), answer.body() == b"ok"),
                (202, has_body)
            );
            if ending == Accepted::Drain {
                browser.rig.server.drain(LONG_GRACE);
                // A session with no request would be closed by then.
                sleep(Duration::from_millis(1500)).await;
            }
            let uploading = async {
                stream.send_data(rest.clone().into()).await.unwrap();
                stream.finish().await.unwrap();
            };
            let ((), read) = tokio::join!(uploading, read_slowly(&mut service, rest.len(), false));
            assert!(read == rest);
            assert_nothing_is_left(&browser.rig).await;
        },
    )
    .await;
}

#[tokio::test]
async fn a_request_that_arrived_whole_is_passed_on_after_its_session_has_closed() {
    /// In QPACK: POST https://a/. A DATA frame of 10,000 bytes follows it, again and again.
    const HEAD: &[u8] = b"\x01\x08\0\0\xd4\xd7\xc1\x50\x01a";
    let frame = [&b"\0\x67\x10"[..], &[b'~'; 10_000]].concat();
    // The gateway's socket must be full, and the end within the stream's window. So the first
    // request finds how much the way holds, and the second sends a little less.
    let clock = StillClock::start();
    let browser = Browser::start_on(&clock).await;
    let (mut probe, _recv) = browser.connection.open_bi().await.unwrap();
    probe.write_all(HEAD).await.unwrap();
    let mut frames = 0;
    while timeout(Duration::from_millis(400), probe.write_all(&frame))
        .await
        .is_ok()
    {
        frames += 1;
    }
    let _stalled = browser.rig.accept().await;
    let (mut send, _recv) = browser.connection.open_bi().await.unwrap();
    let frames = frames - 8;
    let request = [HEAD, &frame.repeat(frames)].concat();
    let mut uploading = std::pin::pin!(async {
        send.write_all(&request).await.unwrap();
        send.finish().unwrap();
        assert_eq!(send.stopped().await, Ok(None));
    });
    let is_sent = timeout(Duration::from_secs(1), &mut uploading)
        .await
        .is_ok();
    let (mut service, mut bytes) = (browser.rig.accept().await, Vec::new());
    if !is_sent {
        let reading = async {
            loop {
                let mut piece = (&mut service).take(20_000);
                piece.read_buf(&mut bytes).await.unwrap();
                sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! { () = uploading => {}, () = reading => {} }
    }
    browser.connection.close(0x100_u32.into(), b"");
    browser.rig.server.drain(LONG_GRACE);
    sleep(Duration::from_millis(200)).await;
    bytes.extend(read_slowly(&mut service, usize::MAX, false).await);
    assert_eq!(
        bytes.iter().filter(|&&it| it == b'~').count(),
        frames * 10_000
    );
    assert!(bytes.ends_with(b"\r\n0\r\n\r\n"));
    let ticking = async {
        loop {
            clock.advance(Duration::from_secs(1)).await;
            sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::select! { () = assert_nothing_is_left(&browser.rig) => {}, () = ticking => {} }
}

#[tokio::test]
async fn a_whole_request_is_passed_on_though_its_session_closed_before_it_was_served() {
    /// In QPACK: POST https://a/. A DATA frame follows it.
    const REQUEST: &[u8] = b"\x01\x08\0\0\xd4\xd7\xc1\x50\x01a\0\x03one";
    // The gateway has either not begun, or is waiting for room to send its settings.
    for has_begun in [false, true] {
        let serve = move |service, session: homing::Session| async move {
            if !has_begun {
                session.closed().await;
            }
            HttpGateway::new(service).serve(session).await;
        };
        let rig = Rig::start(HTTP3_ALPN, serve).await;
        let mut transport = quinn::TransportConfig::default();
        transport.stream_receive_window(1_u32.into());
        let connection = stock::connect(&rig, transport).await;
        let (mut send, _recv) = connection.open_bi().await.unwrap();
        send.write_all(REQUEST).await.unwrap();
        send.finish().unwrap();
        assert_eq!(soon(send.stopped()).await, Ok(None));
        connection.close(0x100_u32.into(), b"");
        let request = read_until(&mut rig.accept().await, "\r\n0\r\n\r\n").await;
        assert!(request.ends_with("3\r\none\r\n0\r\n\r\n"), "{request}");
        assert_nothing_is_left(&rig).await;
    }
}

#[tokio::test]
async fn a_session_with_a_hundred_cancelled_uploads_unread_waits_until_one_is_read() {
    let clock = StillClock::start();
    let (mut browser, mut services) = (Browser::start_on(&clock).await, Vec::new());
    for _ in 0..100 {
        let mut stream = browser.begin("POST", &[], &["one"]).await;
        stream.finish().await.unwrap();
        let mut service = browser.rig.accept().await;
        read_until(&mut service, "0\r\n\r\n").await;
        stream.stop_sending(Code::H3_REQUEST_CANCELLED);
        assert_eq!(soon(service.read(&mut [0])).await.unwrap(), 0);
        services.push(service);
    }
    let _waiting = browser.begin("POST", &[], &["two"]).await;
    let pause = Duration::from_millis(300);
    assert!(timeout(pause, browser.rig.accept()).await.is_err());
    services.pop();
    read_until(&mut browser.rig.accept().await, "two").await;
}

/// More than a small socket takes, and less than the gateway's.
const QUEUED: usize = 150_000;

/// What the kernel holds for the service, in its socket and in the gateway's.
fn unread(service: &TcpStream) -> usize {
    let [near, far] = [service.local_addr(), service.peer_addr()]
        .map(|it| format!("0100007F:{:04X}", it.unwrap().port()));
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let queue = |ends: String, side: usize| {
        let queues = sockets.split_once(&ends)?.1.split_whitespace().nth(1)?;
        usize::from_str_radix(queues.split(':').nth(side)?, 16).ok()
    };
    queue(format!("{far} {near}"), 0).unwrap_or(0) + queue(format!("{near} {far}"), 1).unwrap_or(0)
}

/// An upload that the service has answered with `head` and not read. The gateway has written it all.
async fn accepted_upload(browser: &mut Browser, head: &str) -> (Stream, TcpStream) {
    let listener = SockRef::from(browser.rig.service.as_ref().unwrap());
    listener.set_recv_buffer_size(4096).unwrap();
    let length = (QUEUED + 3).to_string();
    let headers = [("content-length", &length[..])];
    let mut stream = browser.begin("POST", &headers, &["one"]).await;
    let mut service = browser.rig.accept().await;
    read_until(&mut service, "\r\n\r\none").await;
    stream.send_data(contents(QUEUED).into()).await.unwrap();
    stream.finish().await.unwrap();
    soon(async {
        while unread(&service) != QUEUED {
            sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
    service.write_all(head.as_bytes()).await.unwrap();
    assert_eq!(soon(stream.recv_response()).await.unwrap().status(), 202);
    (stream, service)
}

#[tokio::test]
async fn a_whole_request_reaches_a_slow_service_that_writes_after_its_client_has_left() {
    play_all(
        &[Whole::Stop, Whole::CloseAndDrain, Whole::Evict],
        async |ending, _| {
            let mut browser = Browser::start().await;
            let (mut stream, mut service) =
                accepted_upload(&mut browser, "HTTP/1.1 202 Accepted\r\n\r\n").await;
            if ending == Whole::Stop {
                stream.stop_sending(Code::H3_NO_ERROR);
            } else if ending == Whole::Evict {
                browser.rig.evict().await;
            } else {
                browser.connection.close(0x100_u32.into(), b"");
                browser.rig.server.drain(LONG_GRACE);
            }
            sleep(Duration::from_millis(200)).await;
            assert!(read_slowly(&mut service, usize::MAX, true).await == contents(QUEUED));
            drop((service, stream));
            assert_nothing_is_left(&browser.rig).await;
        },
    )
    .await;
}

#[tokio::test]
async fn no_request_shares_a_connection_with_an_upload_that_is_still_unread() {
    let mut browser = Browser::start().await;
    let head = "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n";
    let (_accepted, mut service) = accepted_upload(&mut browser, head).await;
    let mut other = browser.begin("POST", &[], &["two"]).await;
    sleep(Duration::from_millis(200)).await;
    other.stop_stream(Code::H3_REQUEST_CANCELLED);
    sleep(Duration::from_millis(200)).await;
    assert!(read_slowly(&mut service, usize::MAX, false).await == contents(QUEUED));
}

#[tokio::test]
async fn a_request_that_is_cut_off_behind_an_accepted_upload_resets_nothing() {
    let clock = crate::clock::StillClock::start();
    let mut browser = Browser::start_on(&clock).await;
    let mut first = browser.begin("POST", &[], &["one"]).await;
    first.finish().await.unwrap();
    let mut service = browser.rig.accept().await;
    read_until(&mut service, "0\r\n\r\n").await;
    service.write_all(b"HTTP/1.1 204 So\r\n\r\n").await.unwrap();
    response(&mut first).await.unwrap();
    let mut other = browser.begin("POST", &[], &["two"]).await;
    assert!(
        read_until(&mut service, "two\r\n")
            .await
            .ends_with("two\r\n")
    );
    other.stop_stream(Code::H3_REQUEST_CANCELLED);
    assert_eq!(soon(service.read(&mut [0])).await.unwrap(), 0);
}

#[tokio::test]
async fn a_request_that_is_cut_off_is_let_go_though_its_service_does_not_read() {
    let endings = [Cut::Reset, Cut::Close, Cut::EndOfGrace, Cut::Evict];
    let endings = endings.map(|it| [(it, true), (it, false)]);
    play_all(endings.as_flattened(), async |(ending, is_accepted), _| {
        let (sessions, mut served) = mpsc::unbounded_channel();
        let serve = move |service, session: homing::Session| {
            _ = sessions.send(session.clone());
            HttpGateway::new(service).serve(session)
        };
        let rig = Rig::start(HTTP3_ALPN, serve).await;
        let mut browser = Browser::connect_with(rig, stock::without_congestion_control()).await;
        let mut stream = browser.begin("POST", &[], &["one"]).await;
        let mut service = browser.rig.accept().await;
        read_until(&mut service, "one").await;
        flood_request(&mut stream).await;
        if is_accepted {
            let accepted = b"HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n";
            service.write_all(accepted).await.unwrap();
            assert_eq!(response(&mut stream).await.unwrap().status(), 202);
        }
        if let Cut::Reset = ending {
            stream.stop_stream(Code::H3_REQUEST_CANCELLED);
            let id = homing::StreamId(stream.id().into_inner());
            drop(stream);
            let session = served.recv().await.unwrap();
            // Its unread bytes would keep it open, or reset, for as long as the gateway held it.
            soon(async {
                while session.with_connection(|it| it.inflow(id)) != homing::quic::Inflow::Over {
                    sleep(Duration::from_millis(10)).await;
                }
            })
            .await;
        } else if let Cut::EndOfGrace = ending {
            browser.rig.server.drain(Duration::ZERO);
        } else if let Cut::Evict = ending {
            browser.rig.evict().await;
        } else {
            browser.connection.close(0x100_u32.into(), b"");
        }
        drop(served);
        assert_nothing_is_left(&browser.rig).await;
        let mut bytes = Vec::new();
        _ = soon(service.read_to_end(&mut bytes)).await;
        assert!(!bytes.ends_with(b"\r\n0\r\n\r\n"));
    })
    .await;
}

#[tokio::test]
async fn a_response_that_is_held_back_arrives_whole_or_ends_in_an_error() {
    use Local::*;
    let endings = [WriterCloses, WriterResets, Exit, Drain, EndOfGrace, Evict];
    play_all(&endings, async |ending, mut rng| {
        let mut browser = Browser::start().await;
        let (mut stream, mut service, _) = browser.get(&[]).await;
        // Only the connection's end tells where this response ends.
        service.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
        let written = flood(&mut service).await;
        // A server that exits sends one close, which a client's full socket would drop.
        let (mut heard, mut quiet) = (0, 0);
        while quiet < 3 {
            sleep(Duration::from_millis(100)).await;
            let now = browser.connection.stats().udp_rx.datagrams;
            (heard, quiet) = (now, if now == heard { quiet + 1 } else { 0 });
        }
        match ending {
            WriterCloses => service.shutdown().await.unwrap(),
            Drain => {
                browser.rig.server.drain(LONG_GRACE);
                service.shutdown().await.unwrap();
            }
            WriterResets => {
                let linger = Some(Duration::ZERO);
                SockRef::from(&service).set_linger(linger).unwrap();
                drop(service);
            }
            Exit => browser.connection.close(0x100_u32.into(), b""),
            EndOfGrace => browser.rig.server.drain(Duration::ZERO),
            Evict => browser.rig.evict().await,
        }
        sleep(Duration::from_millis(rng.u64(..500))).await;
        let body = response(&mut stream).await.ok().map(|it| it.into_body());
        assert!(body == matches!(ending, WriterCloses | Drain).then(|| contents(written)));
        assert_nothing_is_left(&browser.rig).await;
    })
    .await;
}
