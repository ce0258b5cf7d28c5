//! The HTTP/3 gateway passes on what the service meant, however oddly it speaks.

use std::time::Duration;

use homing_gateway::{HTTP3_ALPN, HttpGateway};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::clock::StillClock;
use crate::http3::{Browser, read_until, response};
use crate::rig::{Rig, contents, soon};

#[tokio::test]
async fn no_punctuation_forges_a_vouched_header() {
    let spell = |mark| ["client-cert", "x-real-ip"].map(|name| name.replace('-', mark));
    let marks = [
        ".", "!", "#", "$", "%", "&", "'", "*", "+", "^", "`", "|", "~",
    ];
    let names = marks.map(spell).concat();
    let headers: Vec<_> = names.iter().map(|name| (&name[..], "forged")).collect();
    let (_, _, head) = Browser::start().await.get(&headers).await;
    assert!(
        head.ends_with("\r\n\r\n") && !head.contains("forged"),
        "{head}"
    );
}

#[tokio::test]
async fn a_transfer_coding_that_cannot_be_undone_gives_a_502() {
    for codings in [
        "gzip, chunked",
        "gzip",
        "gzip\r\nTransfer-Encoding: chunked",
    ] {
        let mut browser = Browser::start().await;
        let (mut stream, mut service, _) = browser.get(&[]).await;
        let answer =
            format!("HTTP/1.1 200 OK\r\nTransfer-Encoding: {codings}\r\n\r\n1\r\na\r\n0\r\n\r\n");
        service.write_all(answer.as_bytes()).await.unwrap();
        drop(service);
        assert_eq!(response(&mut stream).await.unwrap().status(), 502);
    }
}

#[tokio::test]
async fn a_space_before_a_headers_colon_is_removed() {
    let mut browser = Browser::start().await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    let answer = b"HTTP/1.1 200 OK\r\nX-Odd : 1\r\nContent-Length\t: 2\r\n\r\nok";
    service.write_all(answer).await.unwrap();
    let response = response(&mut stream).await.unwrap();
    assert_eq!(response.status(), 200);
    assert_eq!(response.headers()["x-odd"], "1");
    assert_eq!(response.body(), b"ok");
}

#[tokio::test]
async fn many_headers_pass_and_hop_by_hop_trailers_do_not() {
    let mut browser = Browser::start().await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    let cookies = "Set-Cookie: a=1\r\n".repeat(300);
    let answer = format!(
        "HTTP/1.1 200 OK\r\n{cookies}Transfer-Encoding: chunked\r\n\r\n0\r\nConnection: close\r\nX-Sum: 7\r\n\r\n"
    );
    service.write_all(answer.as_bytes()).await.unwrap();
    assert_eq!(response(&mut stream).await.unwrap().headers().len(), 300);
    let trailers = stream.recv_trailers().await.unwrap().unwrap();
    assert_eq!(trailers.keys().collect::<Vec<_>>(), ["x-sum"]);
}

#[tokio::test]
async fn trailers_that_are_all_removed_leave_no_empty_section() {
    let mut browser = Browser::start().await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    let answer = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nKeep-Alive: 5\r\n\r\n";
    service.write_all(answer).await.unwrap();
    response(&mut stream).await.unwrap();
    assert_eq!(stream.recv_trailers().await.unwrap(), None);
}

#[tokio::test]
async fn a_trailer_that_the_head_calls_hop_by_hop_is_removed() {
    let mut browser = Browser::start().await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    let answer = b"HTTP/1.1 200 OK\r\nConnection: X-Hop\r\nTransfer-Encoding: chunked\r\n\r\n\
        0\r\nX-Hop: 1\r\nX-Sum: 7\r\n\r\n";
    service.write_all(answer).await.unwrap();
    response(&mut stream).await.unwrap();
    let trailers = stream.recv_trailers().await.unwrap().unwrap();
    assert_eq!(trailers.keys().collect::<Vec<_>>(), ["x-sum"]);
}

#[tokio::test]
async fn a_request_for_the_options_of_the_whole_service_is_passed_on() {
    /// In QPACK: OPTIONS, https, the path `*` and the authority `a`.
    const REQUEST: &[u8] = b"\x01\x0a\0\0\xd3\xd7\x51\x01*\x50\x01a";
    let browser = Browser::start().await;
    let (mut send, _recv) = browser.connection.open_bi().await.unwrap();
    send.write_all(REQUEST).await.unwrap();
    send.finish().unwrap();
    let line = read_until(&mut browser.rig.accept().await, "\r\n").await;
    assert_eq!(line, "OPTIONS * HTTP/1.1\r\n");
}

#[tokio::test]
async fn a_length_in_a_trailer_is_removed() {
    let mut browser = Browser::start().await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    let answer =
        b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nContent-Length: 7x\r\n\r\n";
    service.write_all(answer).await.unwrap();
    response(&mut stream).await.unwrap();
    assert_eq!(stream.recv_trailers().await.unwrap(), None);
}

#[tokio::test]
async fn a_length_that_http_3_forbids_is_removed() {
    for (answer, body) in [
        ("200 OK\r\nContent-Length: 3, 3\r\n\r\none", "one"),
        (
            "200 OK\r\nContent-Length: 3\r\nContent-Length: 3\r\n\r\none",
            "one",
        ),
        ("204 OK\r\nContent-Length: 3\r\n\r\n", ""),
    ] {
        let mut browser = Browser::start().await;
        let (mut stream, mut service, _) = browser.get(&[]).await;
        let answer = format!("HTTP/1.1 {answer}");
        service.write_all(answer.as_bytes()).await.unwrap();
        let response = response(&mut stream).await.unwrap();
        assert!(response.headers().is_empty() && response.body() == body.as_bytes());
    }
}

#[tokio::test]
async fn a_request_that_was_answered_with_nonsense_is_not_repeated() {
    let clock = StillClock::start();
    let mut browser = Browser::start_on(&clock).await;
    let (mut stream, mut kept, _) = browser.get(&[]).await;
    kept.write_all(b"HTTP/1.1 204 OK\r\n\r\n").await.unwrap();
    response(&mut stream).await.unwrap();
    let mut stream = browser.begin("GET", &[], &[]).await;
    stream.finish().await.unwrap();
    read_until(&mut kept, "\r\n\r\n").await;
    kept.write_all(b"nonsense\r\n\r\n").await.unwrap();
    assert_eq!(response(&mut stream).await.unwrap().status(), 502);
}

#[tokio::test]
async fn an_upload_keeps_its_body_after_an_http_1_0_response() {
    let clock = StillClock::start();
    let mut browser = Browser::start_on(&clock).await;
    let (mut stream, mut old, _) = browser.get(&[]).await;
    let answer = b"HTTP/1.0 200 OK\r\nConnection: keep-alive\r\nContent-Length: 0\r\n\r\n";
    old.write_all(answer).await.unwrap();
    response(&mut stream).await.unwrap();
    let mut stream = browser.begin("PUT", &[], &["one"]).await;
    stream.finish().await.unwrap();
    assert_eq!(read_until(&mut old, "\r\n\r\n").await, "");
    let request = read_until(&mut browser.rig.accept().await, "\r\n0\r\n\r\n").await;
    assert!(request.ends_with("3\r\none\r\n0\r\n\r\n"), "{request}");
}

#[tokio::test]
async fn a_refusal_arrives_whole_though_its_reset_fails_a_write() {
    let clock = StillClock::start();
    let mut browser = Browser::start_on(&clock).await;
    let (mut upload, mut answer) = browser.begin("PUT", &[], &["one"]).await.split();
    tokio::spawn(async move { while upload.send_data(contents(4000).into()).await.is_ok() {} });
    let mut service = browser.rig.accept().await;
    soon(service.read_exact(&mut [0; 100_000])).await.unwrap();
    // Every buffer on the way fills meanwhile, so a write is waiting.
    tokio::time::sleep(Duration::from_millis(500)).await;
    let mut service = service.into_std().unwrap();
    // This runs on the gateway's thread, which so meets the response and the reset at once.
    clock.runtime.spawn(async move {
        let head = b"HTTP/1.1 413 Too Large\r\nContent-Length: 10000\r\n\r\n";
        std::io::Write::write_all(&mut service, &[&head[..], &contents(10_000)].concat()).unwrap();
        SockRef::from(&service)
            .set_linger(Some(Duration::ZERO))
            .unwrap();
    });
    assert_eq!(soon(answer.recv_response()).await.unwrap().status(), 413);
    let mut page = Vec::new();
    while let Some(data) = soon(answer.recv_data()).await.unwrap() {
        bytes::BufMut::put(&mut page, data);
    }
    assert!(page == contents(10_000));
}

#[tokio::test]
async fn a_service_that_reads_slowly_is_not_called_stalled() {
    const TIMEOUT: Duration = Duration::from_secs(60);
    const STEP_BYTES: usize = 400_000;
    let clock = StillClock::start();
    let runtime = clock.runtime.clone();
    let rig = Rig::start(HTTP3_ALPN, move |service, session| {
        runtime.spawn(
            HttpGateway::new(service)
                .with_response_timeout(TIMEOUT)
                .serve(session),
        );
        async {}
    })
    .await;
    let listener = SockRef::from(rig.service.as_ref().unwrap());
    listener.set_recv_buffer_size(32 << 10).unwrap();
    let mut browser = Browser::connect(rig).await;
    let length = (8 * STEP_BYTES).to_string();
    let stream = browser
        .begin("PUT", &[("content-length", &length)], &[])
        .await;
    let (mut upload, mut answer) = stream.split();
    tokio::spawn(async move {
        upload.send_data(contents(8 * STEP_BYTES).into()).await?;
        upload.finish().await
    });
    let mut service = browser.rig.accept().await;
    read_until(&mut service, "\r\n\r\n").await;
    for _ in 0..8 {
        // Every buffer on the way fills meanwhile.
        tokio::time::sleep(Duration::from_millis(100)).await;
        clock.advance(TIMEOUT * 3 / 4).await;
        soon(service.read_exact(&mut vec![0; STEP_BYTES]))
            .await
            .unwrap();
    }
    _ = service.write_all(b"HTTP/1.1 204 OK\r\n\r\n").await;
    assert_eq!(soon(answer.recv_response()).await.unwrap().status(), 204);
}

#[tokio::test]
async fn a_cancelled_upload_leaves_no_connection_to_a_hung_service() {
    for fills_buffers in [false, true] {
        let mut browser = Browser::start().await;
        let mut stream = browser.begin("PUT", &[], &["one"]).await;
        let mut service = browser.rig.accept().await;
        read_until(&mut service, "one").await;
        // quinn withholds its close while its congestion window is full. The last stream to be sent
        // is answered only when that has emptied.
        let standstill = async || {
            tokio::time::sleep(Duration::from_millis(400)).await;
            let mut last = browser.connection.open_uni().await.unwrap();
            last.set_priority(i32::MIN).unwrap();
            last.write_all(b"\x21").await.unwrap();
            _ = last.finish();
            soon(last.stopped()).await.unwrap();
        };
        while fills_buffers
            && tokio::select! {
                biased;
                _ = stream.send_data(contents(4000).into()) => true,
                () = standstill() => false,
            }
        {}
        browser.connection.close(0x100_u32.into(), b"");
        soon(service.ready(tokio::io::Interest::ERROR))
            .await
            .unwrap();
    }
}
