//! The client is stock quinn and h3. The service is a bare socket, so that every byte is seen.

use std::collections::hash_map::{Entry, HashMap};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use h3::client::{RequestStream, SendRequest};
use h3::error::{Code, StreamError};
use homing_gateway::{HTTP3_ALPN, HttpGateway, Identity};
use http::{Request, Response};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::clock::StillClock;
use crate::rig::{Rig, contents, flood, soon};

pub type Stream = RequestStream<h3_quinn::BidiStream<Bytes>, Bytes>;

pub struct Browser {
    pub rig: Rig,
    pub connection: quinn::Connection,
    requests: SendRequest<h3_quinn::OpenStreams, Bytes>,
}

impl Browser {
    pub async fn start() -> Self {
        Self::start_with(Identity::Plain).await
    }

    pub async fn start_with(identity: Identity) -> Self {
        let serve = move |service, session| {
            HttpGateway::new(service)
                .with_identity(identity.clone())
                .serve(session)
        };
        Self::connect(Rig::start(HTTP3_ALPN, serve).await).await
    }

    pub async fn start_on(clock: &StillClock) -> Self {
        let runtime = clock.runtime.clone();
        let serve = move |service, session| {
            runtime.spawn(HttpGateway::new(service).serve(session));
            async {}
        };
        Self::connect(Rig::start(HTTP3_ALPN, serve).await).await
    }

    pub async fn connect(rig: Rig) -> Self {
        Self::connect_with(rig, quinn::TransportConfig::default()).await
    }

    pub async fn connect_with(rig: Rig, transport: quinn::TransportConfig) -> Self {
        let connection = crate::stock::connect(&rig, transport).await;
        let (mut driver, requests) = h3::client::new(h3_quinn::Connection::new(connection.clone()))
            .await
            .unwrap();
        tokio::spawn(async move { driver.wait_idle().await });
        Self {
            rig,
            connection,
            requests,
        }
    }

    async fn try_begin(
        &mut self,
        method: &str,
        headers: &[(&str, &str)],
    ) -> Result<Stream, StreamError> {
        let request = Request::builder()
            .method(method)
            .uri("https://shop.test/a?b=c");
        let request = headers.iter().fold(request, |request, &(name, value)| {
            request.header(name, value)
        });
        self.requests.send_request(request.body(()).unwrap()).await
    }

    pub async fn begin(
        &mut self,
        method: &str,
        headers: &[(&str, &str)],
        pieces: &[&'static str],
    ) -> Stream {
        let mut stream = self.try_begin(method, headers).await.unwrap();
        for piece in pieces {
            stream.send_data(Bytes::from(*piece)).await.unwrap();
        }
        stream
    }

    /// Sends a GET, and gives the service's socket with the request read.
    pub async fn get(&mut self, headers: &[(&str, &str)]) -> (Stream, TcpStream, String) {
        let mut stream = self.begin("GET", headers, &[]).await;
        stream.finish().await.unwrap();
        let mut service = self.rig.accept().await;
        let head = read_until(&mut service, "\r\n\r\n").await;
        (stream, service, head)
    }
}

/// Reads up to `end`, or to the end of the connection.
pub async fn read_until(service: &mut TcpStream, end: &str) -> String {
    let mut text = String::new();
    while !text.ends_with(end)
        && let Ok(byte) = soon(service.read_u8()).await
    {
        text.push(byte.into());
    }
    text
}

pub async fn response(stream: &mut Stream) -> Result<Response<Vec<u8>>, StreamError> {
    let (head, mut body) = (soon(stream.recv_response()).await?, Vec::new());
    while let Some(data) = soon(stream.recv_data()).await? {
        body.put(data);
    }
    Ok(head.map(|()| body))
}

#[tokio::test]
async fn the_service_gets_our_word_on_the_client_and_not_the_clients_own() {
    let forged = [
        "x-forwarded-for",
        "x_forwarded_for",
        "x-forwarded-host",
        "forwarded",
        "x-real-ip",
        "homing-session",
        "client-cert",
    ];
    let mut headers = forged.map(|name| (name, "forged")).to_vec();
    headers.extend([("te", "trailers"), ("cookie", "a=1"), ("cookie", "b=2")]);
    let mut browser = Browser::start().await;
    let (mut stream, mut service, head) = browser.get(&headers).await;

    let mut lines: Vec<_> = head.trim_end().lines().collect();
    lines.sort_unstable();
    assert_eq!(
        lines
            .remove(2)
            .strip_prefix("homing-session: ")
            .unwrap()
            .len(),
        34
    );
    assert_eq!(
        lines,
        [
            "GET /a?b=c HTTP/1.1",
            "cookie: a=1; b=2",
            "host: shop.test",
            "via: 3 homing",
            "x-forwarded-for: 127.0.0.1",
            "x-forwarded-proto: https"
        ]
    );

    let answer = "HTTP/1.1 201 Created\r\nConnection: x-hop\r\nX-Hop: 1\r\nX-Kept: 1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\nX-Sum: 7\r\n\r\n";
    service.write_all(answer.as_bytes()).await.unwrap();
    let response = response(&mut stream).await.unwrap();
    assert_eq!(
        (response.status().as_u16(), &response.body()[..]),
        (201, &b"ok"[..])
    );
    assert_eq!(response.headers().keys().collect::<Vec<_>>(), ["x-kept"]);
    assert_eq!(stream.recv_trailers().await.unwrap().unwrap()["x-sum"], "7");
}

#[tokio::test]
async fn a_service_with_no_identity_gets_neither_our_headers_nor_the_clients_own() {
    let forged = [
        "homing-driver",
        "homing-session",
        "x-forwarded-for",
        "client-cert",
    ];
    let mut browser = Browser::start_with(Identity::None).await;
    let (_, _, head) = browser.get(&forged.map(|name| (name, "forged"))).await;
    assert_eq!(
        head,
        "GET /a?b=c HTTP/1.1\r\nhost: shop.test\r\nx-forwarded-proto: https\r\nvia: 3 homing\r\n\r\n"
    );
}

#[tokio::test]
async fn an_idle_connection_ends_in_order_for_its_service() {
    let mut browser = Browser::start().await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    service.write_all(b"HTTP/1.1 204 So\r\n\r\n").await.unwrap();
    response(&mut stream).await.unwrap();
    assert_eq!(soon(service.read(&mut [0])).await.unwrap(), 0);
}

#[tokio::test]
async fn a_body_streams_and_an_empty_data_frame_does_not_end_it() {
    let mut browser = Browser::start().await;
    let mut stream = browser.begin("GET", &[], &["", "one", ""]).await;
    let mut service = browser.rig.accept().await;
    assert!(
        read_until(&mut service, "one\r\n")
            .await
            .ends_with("\r\n\r\n3\r\none\r\n")
    );
    stream.send_data("two".into()).await.unwrap();
    stream.finish().await.unwrap();
    assert_eq!(
        read_until(&mut service, "\r\n\r\n").await,
        "3\r\ntwo\r\n0\r\n\r\n"
    );
}

#[tokio::test]
async fn a_cut_off_upload_never_looks_complete() {
    for headers in [&[][..], &[("content-length", "6")]] {
        for close_session in [false, true] {
            let mut browser = Browser::start().await;
            let mut stream = browser.begin("POST", headers, &["one"]).await;
            let mut service = browser.rig.accept().await;
            read_until(&mut service, "one").await;
            if close_session {
                browser.connection.close(0x100_u32.into(), b"");
            } else {
                stream.stop_stream(Code::H3_REQUEST_CANCELLED);
            }
            assert_eq!(read_until(&mut service, "0\r\n\r\n").await.trim(), "");
        }
    }
}

#[tokio::test]
async fn a_body_that_belies_its_length_gets_a_400_and_never_looks_complete() {
    for length in ["6", "8", "11"] {
        let mut browser = Browser::start().await;
        let mut stream = browser
            .begin(
                "POST",
                &[("content-length", length)],
                &["one", "two", "more"],
            )
            .await;
        _ = stream.finish().await;
        assert_eq!(response(&mut stream).await.unwrap().status(), 400);
        let request = read_until(&mut browser.rig.accept().await, "never").await;
        let body = request.split_once("\r\n\r\n").map_or("", |(_, body)| body);
        assert!(body.len() < length.parse().unwrap());
    }
    let mut browser = Browser::start().await;
    for lengths in [&["0"][..], &["+3"], &["3", "4"], &[""]] {
        let headers: Vec<_> = lengths
            .iter()
            .map(|&length| ("content-length", length))
            .collect();
        let mut stream = browser.begin("POST", &headers, &["one"]).await;
        assert_eq!(response(&mut stream).await.unwrap().status(), 400);
    }
}

#[tokio::test]
async fn a_service_that_hangs_up_or_is_dead_gives_a_502() {
    let mut browser = Browser::start().await;
    let (mut stream, service, _) = browser.get(&[]).await;
    drop(service);
    assert_eq!(response(&mut stream).await.unwrap().status(), 502);
    browser.rig.service = None;
    let mut stream = browser.begin("POST", &[], &["one"]).await;
    assert_eq!(response(&mut stream).await.unwrap().status(), 502);
}

#[tokio::test]
async fn a_request_that_meets_a_kept_connections_close_is_repeated_only_if_that_is_safe() {
    // The clock stands still, so the connection is kept however slow the machine is.
    let clock = StillClock::start();
    let mut browser = Browser::start_on(&clock).await;
    let answer = async |service: &mut TcpStream| {
        let answer = b"HTTP/1.1 204 No Content\r\n\r\n";
        service.write_all(answer).await.unwrap();
    };
    for (method, status) in [("GET", 204), ("POST", 502)] {
        let (mut stream, mut kept, _) = browser.get(&[]).await;
        answer(&mut kept).await;
        response(&mut stream).await.unwrap();

        let mut stream = browser.begin(method, &[], &[]).await;
        stream.finish().await.unwrap();
        let head = read_until(&mut kept, "\r\n\r\n").await;
        drop(kept);
        if status == 204 {
            let mut fresh = browser.rig.accept().await;
            assert_eq!(read_until(&mut fresh, "\r\n\r\n").await, head);
            answer(&mut fresh).await;
        }
        assert_eq!(response(&mut stream).await.unwrap().status(), status);
    }
}

#[tokio::test]
async fn an_upload_is_stopped_when_the_service_refuses_it_and_reads_no_more() {
    let mut browser = Browser::start().await;
    let (mut upload, mut answer) = browser.begin("POST", &[], &["one"]).await.split();
    let mut service = browser.rig.accept().await;
    let mut sending = std::pin::pin!(async {
        loop {
            if let Err(error) = upload.send_data(contents(4000).into()).await {
                return error;
            }
        }
    });
    // Every buffer on the way fills meanwhile.
    let early = tokio::time::timeout(Duration::from_secs(1), &mut sending).await;
    assert!(early.is_err());
    let refusal = b"HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n";
    service.write_all(refusal).await.unwrap();
    assert_eq!(soon(answer.recv_response()).await.unwrap().status(), 413);
    let error = soon(sending).await;
    assert!(
        matches!(error, StreamError::RemoteTerminate { code, .. } if code == Code::H3_NO_ERROR)
    );
}

#[tokio::test]
async fn a_stopped_upload_frees_its_connection_and_never_looks_complete() {
    let mut browser = Browser::start().await;
    let mut stream = browser.begin("POST", &[], &["one"]).await;
    let mut service = browser.rig.accept().await;
    read_until(&mut service, "one\r\n").await;
    let refusal = b"HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n";
    service.write_all(refusal).await.unwrap();
    assert_eq!(response(&mut stream).await.unwrap().status(), 413);
    assert_eq!(read_until(&mut service, "never").await, "");
}

#[tokio::test]
async fn a_silent_service_gives_a_504_but_a_slow_upload_does_not() {
    const TIMEOUT: Duration = Duration::from_millis(250);
    let clock = StillClock::start();
    let runtime = clock.runtime.clone();
    let serve = move |service, session| {
        let gateway = HttpGateway::new(service).with_response_timeout(TIMEOUT);
        runtime.spawn(gateway.serve(session));
        async {}
    };
    let mut browser = Browser::connect(Rig::start(HTTP3_ALPN, serve).await).await;
    let mut upload = browser.begin("POST", &[], &["one"]).await;
    let mut service = browser.rig.accept().await;
    read_until(&mut service, "one").await;
    for _ in 0..2 {
        let (mut stream, _silent, _) = browser.get(&[]).await;
        clock.advance(TIMEOUT + Duration::from_millis(10)).await;
        assert_eq!(response(&mut stream).await.unwrap().status(), 504);
    }
    service
        .write_all(b"HTTP/1.1 204 No Content\r\n\r\n")
        .await
        .unwrap();
    assert_eq!(response(&mut upload).await.unwrap().status(), 204);
}

#[tokio::test]
async fn a_cut_off_response_resets_the_stream() {
    let mut browser = Browser::start().await;
    for rest in [
        "Content-Length: 6\r\n\r\none",
        "Transfer-Encoding: chunked\r\n\r\n3\r\none\r\n",
    ] {
        let (mut stream, mut service, _) = browser.get(&[]).await;
        service
            .write_all(format!("HTTP/1.1 200 OK\r\n{rest}").as_bytes())
            .await
            .unwrap();
        drop(service);
        let error = response(&mut stream).await.unwrap_err();
        assert!(
            matches!(error, StreamError::RemoteTerminate { code, .. } if code == Code::H3_INTERNAL_ERROR)
        );
    }
}

#[tokio::test]
async fn a_cancelled_request_frees_its_connection_to_the_service() {
    let mut browser = Browser::start().await;
    let (stream, mut service, _) = browser.get(&[]).await;
    drop(stream);
    assert_eq!(read_until(&mut service, "never").await, "");
}

#[tokio::test]
async fn a_slow_client_stops_the_service_and_loses_nothing() {
    let mut browser = Browser::start().await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    service.write_all(b"HTTP/1.0 200 OK\r\n\r\n").await.unwrap();
    let written = flood(&mut service).await;
    drop(service);
    assert!(response(&mut stream).await.unwrap().into_body() == contents(written));
}

#[tokio::test]
async fn a_slow_service_stops_the_client() {
    let mut browser = Browser::start().await;
    let mut stream = browser.begin("POST", &[], &[]).await;
    let (block, mut sent) = (Bytes::from(contents(4000)), 0);
    while let Ok(outcome) =
        tokio::time::timeout(Duration::from_millis(400), stream.send_data(block.clone())).await
    {
        outcome.unwrap();
        sent += block.len();
        assert!(sent < 64 << 20, "there is no back-pressure");
    }
}

#[tokio::test]
async fn draining_sends_goaway_and_finishes_the_request_in_flight() {
    let mut browser = Browser::start().await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    browser.rig.server.drain(Duration::from_secs(4));
    soon(async {
        while !matches!(
            browser.try_begin("POST", &[]).await,
            Err(StreamError::RemoteClosing)
        ) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    service
        .write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
        .await
        .unwrap();
    assert_eq!(response(&mut stream).await.unwrap().body(), b"ok");
    let close = soon(browser.connection.closed()).await;
    assert!(
        matches!(close, quinn::ConnectionError::ApplicationClosed(close) if close.error_code == 0x100_u32.into())
    );
}

#[tokio::test]
async fn a_response_that_stalls_is_reset() {
    const TIMEOUT: Duration = Duration::from_secs(60);
    let clock = StillClock::start();
    let mut browser = Browser::start_on(&clock).await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    let part = b"HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\none";
    service.write_all(part).await.unwrap();
    soon(stream.recv_response()).await.unwrap();
    soon(stream.recv_data()).await.unwrap();
    clock.advance(TIMEOUT + Duration::from_millis(10)).await;
    let error = soon(stream.recv_data()).await.err().unwrap();
    assert!(
        matches!(error, StreamError::RemoteTerminate { code, .. } if code == Code::H3_INTERNAL_ERROR)
    );
}

#[tokio::test]
async fn requests_cancelled_before_their_headers_never_cut_another() {
    let mut browser = Browser::start().await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    for _ in 0..1200 {
        let (mut send, _recv) = soon(browser.connection.open_bi()).await.unwrap();
        send.reset(0x10c_u32.into()).unwrap();
    }
    browser.get(&[]).await;
    let answer = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
    service.write_all(answer).await.unwrap();
    assert_eq!(response(&mut stream).await.unwrap().body(), b"ok");
}

#[tokio::test]
async fn a_clients_goaway_leaves_no_request_unserved() {
    let serve = |service, session| HttpGateway::new(service).serve(session);
    let rig = Rig::start(HTTP3_ALPN, serve).await;
    let client = homing::Client::new(rig.config.clone()).unwrap();
    let session = client.session().await.unwrap();
    let mut control = session.open_uni().await.unwrap();
    // The stream's type, SETTINGS and GOAWAY.
    control.write_all(b"\0\x04\0\x07\x01\0").await.unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    let (mut send, _recv) = session.open_bi().await.unwrap();
    // In QPACK: GET https://a/.
    send.write_all(b"\x01\x08\0\0\xd1\xd7\xc1\x50\x01a")
        .await
        .unwrap();
    send.finish().unwrap();
    let head = read_until(&mut rig.accept().await, "\r\n").await;
    assert_eq!(head, "GET / HTTP/1.1\r\n");
}

#[tokio::test]
async fn a_service_that_half_closes_before_its_answer_is_whole_fails_an_upload() {
    let mut browser = Browser::start().await;
    for part in ["", "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\none"] {
        let mut stream = browser.begin("POST", &[], &["one"]).await;
        let mut service = browser.rig.accept().await;
        read_until(&mut service, "one").await;
        service.write_all(part.as_bytes()).await.unwrap();
        service.shutdown().await.unwrap();
        let status = response(&mut stream).await.map(|it| it.status().as_u16());
        assert_eq!(status.ok(), part.is_empty().then_some(502));
    }
}

/// Gives a client, and a switch that makes its link lose everything.
async fn behind_a_link(rig: &Rig) -> (homing::Client, tokio::sync::watch::Sender<bool>) {
    let bind =
        async || std::sync::Arc::new(tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let link = bind().await;
    let (mut config, server) = (rig.config.clone(), rig.config.server);
    config.server = link.local_addr().unwrap();
    let (set_dark, is_dark) = tokio::sync::watch::channel(false);
    tokio::spawn(async move {
        // A client in the dark tries other ports, and each must get its own replies, as behind a NAT.
        let (mut datagram, mut outsides) = ([0; 2000], HashMap::new());
        while let Ok((length, phone)) = link.recv_from(&mut datagram).await {
            let outside = match outsides.entry(phone) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => {
                    let new = new.insert(bind().await);
                    let (outside, link, is_dark) = (new.clone(), link.clone(), is_dark.clone());
                    tokio::spawn(async move {
                        let mut reply = [0; 2000];
                        while let Ok(length) = outside.recv(&mut reply).await {
                            if !*is_dark.borrow() {
                                _ = link.send_to(&reply[..length], phone).await;
                            }
                        }
                    });
                    new
                }
            };
            if !*is_dark.borrow() {
                _ = outside.send_to(&datagram[..length], server).await;
            }
        }
    });
    (homing::Client::new(config).unwrap(), set_dark)
}

#[tokio::test]
async fn a_drain_serves_a_request_that_was_on_its_way() {
    let serve = |service, session| HttpGateway::new(service).serve(session);
    let rig = Rig::start(HTTP3_ALPN, serve).await;
    let (client, set_dark) = behind_a_link(&rig).await;
    let session = client.session().await.unwrap();
    let _control = soon(session.accept_uni()).await.unwrap();
    set_dark.send_replace(true);
    let (mut send, mut recv) = session.open_bi().await.unwrap();
    // In QPACK: POST https://a/.
    let request = b"\x01\x08\0\0\xd4\xd7\xc1\x50\x01a";
    send.write_all(request).await.unwrap();
    send.finish().unwrap();
    rig.server.drain(Duration::from_secs(600));
    tokio::time::sleep(Duration::from_millis(300)).await;
    set_dark.send_replace(false);
    let mut service = rig.accept().await;
    let head = read_until(&mut service, "\r\n\r\n").await;
    assert!(head.starts_with("POST / HTTP/1.1\r\n"), "{head}");
    let answer = b"HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nserved";
    service.write_all(answer).await.unwrap();
    let mut frames = Vec::new();
    soon(recv.read_to_end(&mut frames)).await.unwrap();
    assert!(frames.ends_with(b"served"), "{frames:?}");
}

#[tokio::test]
async fn a_drained_session_stays_open_until_its_goaway_has_arrived() {
    let serve = |service, session| HttpGateway::new(service).serve(session);
    let rig = Rig::start(HTTP3_ALPN, serve).await;
    let (client, set_dark) = behind_a_link(&rig).await;
    let session = client.session().await.unwrap();
    let mut control = soon(session.accept_uni()).await.unwrap();
    set_dark.send_replace(true);
    rig.server.drain(Duration::from_secs(600));
    tokio::time::sleep(Duration::from_secs(2)).await;
    set_dark.send_replace(false);
    let mut frames = Vec::new();
    _ = soon(control.read_to_end(&mut frames)).await;
    assert!(frames.ends_with(b"\x07\x01\0"), "{frames:?}");
}
