//! What RFC 9110 and 9114 ask of a gateway, towards clients and services.

use bytes::Bytes;
use h3::error::Code;
use h3::qpack::{self, HeaderField};
use homing_gateway::{HTTP3_ALPN, HttpGateway};
use quinn::{ConnectionError, ReadError, ReadToEndError};
use tokio::io::AsyncWriteExt;

use crate::http3::{Browser, read_until, response};
use crate::rig::{Rig, soon};

const GET: [(&str, &str); 4] = [
    (":method", "GET"),
    (":scheme", "https"),
    (":authority", "a"),
    (":path", "/"),
];
const EXPECT: (&str, &str) = ("expect", "100-continue");
const NO_CONTENT: &[u8] = b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n";

/// A gateway whose service is gone, so that it answers 502 to whatever it accepts.
async fn without_service() -> Rig {
    let serve = |service, session| HttpGateway::new(service).serve(session);
    let mut rig = Rig::start(HTTP3_ALPN, serve).await;
    rig.service = None;
    rig
}

async fn connect(rig: &Rig) -> quinn::Connection {
    crate::stock::connect(rig, quinn::TransportConfig::default()).await
}

fn headers_frame(fields: &[(&str, &str)]) -> Vec<u8> {
    let mut block = Vec::new();
    let fields = fields.iter().map(|&field| HeaderField::from(field));
    qpack::encode_stateless(&mut block, fields).unwrap();
    [&[1, 0x40, block.len() as u8], &block[..]].concat()
}

/// The response's status, or the code that the stream was reset with.
async fn status(connection: &quinn::Connection, request: &[u8]) -> Result<String, u64> {
    let (mut send, mut recv) = connection.open_bi().await.unwrap();
    send.write_all(request).await.unwrap();
    _ = send.finish();
    match soon(recv.read_to_end(64)).await {
        Ok(frame) => {
            let head = qpack::decode_stateless(&mut &frame[2..], 999).unwrap();
            Ok(String::from_utf8(head.fields[0].value.to_vec()).unwrap())
        }
        Err(ReadToEndError::Read(ReadError::Reset(code))) => Err(code.into()),
        Err(error) => panic!("{error}"),
    }
}

async fn close_code(connection: &quinn::Connection) -> u64 {
    match soon(connection.closed()).await {
        ConnectionError::ApplicationClosed(close) => close.error_code.into(),
        error => panic!("{error}"),
    }
}

#[tokio::test]
async fn a_malformed_request_is_reset_and_its_session_goes_on() {
    let rig = without_service().await;
    let connection = connect(&rig).await;
    let with = |more: &[_]| headers_frame(&[&GET, more].concat());
    let [method, scheme, authority, path] = GET;
    for request in [
        with(&[("connection", "close")]),
        with(&[("transfer-encoding", "chunked")]),
        with(&[("keep-alive", "5")]),
        with(&[("upgrade", "websocket")]),
        with(&[("te", "gzip")]),
        with(&[(":path", "/second")]),
        with(&[(":status", "200")]),
        with(&[(":protocol", "websocket")]),
        with(&[("host", "a"), ("host", "b")]),
        headers_frame(&[method, scheme, authority, ("x", "y"), path]),
        headers_frame(&[method, scheme, (":authority", "user:word@a"), path]),
        headers_frame(&[method, scheme, path, ("host", "user@a")]),
    ] {
        let outcome = status(&connection, &request).await;
        assert_eq!(outcome, Err(Code::H3_MESSAGE_ERROR.value()), "{request:?}");
    }
    let plain = with(&[("te", "trailers"), ("host", "a")]);
    assert_eq!(status(&connection, &plain).await.unwrap(), "502");
}

#[tokio::test]
async fn every_connect_but_a_websockets_gets_501() {
    let rig = without_service().await;
    let connection = connect(&rig).await;
    let ([_, scheme, authority, path], method) = (GET, (":method", "CONNECT"));
    let other = [
        method,
        (":protocol", "webtransport"),
        scheme,
        authority,
        path,
    ];
    for fields in [
        &[method, authority][..],
        &other,
        &[(":method", "connect"), scheme, authority, path],
    ] {
        let outcome = status(&connection, &headers_frame(fields)).await;
        assert_eq!(outcome.unwrap(), "501");
    }
}

#[tokio::test]
async fn a_stream_that_breaks_the_sessions_rules_closes_it() {
    let rig = without_service().await;
    let cases: [(&[&[u8]], bool, Code); 6] = [
        (&[b"\x01\x00"], false, Code::H3_STREAM_CREATION_ERROR),
        (
            &[b"\x02", b"\x40\x02"],
            false,
            Code::H3_STREAM_CREATION_ERROR,
        ),
        (
            &[b"\0\x04\0", b"\0\x04\0"],
            false,
            Code::H3_STREAM_CREATION_ERROR,
        ),
        (
            &[b"\x02\x3f\xe1\x1f"],
            false,
            Code::QPACK_ENCODER_STREAM_ERROR,
        ),
        (&[b"\x02"], true, Code::H3_CLOSED_CRITICAL_STREAM),
        (&[b"\x03"], true, Code::H3_CLOSED_CRITICAL_STREAM),
    ];
    for (streams, ends, code) in cases {
        let (connection, mut open) = (connect(&rig).await, Vec::new());
        for bytes in streams {
            let mut stream = connection.open_uni().await.unwrap();
            stream.write_all(bytes).await.unwrap();
            open.extend((!ends).then_some(stream));
        }
        assert_eq!(close_code(&connection).await, code.value(), "{streams:?}");
    }
    let connection = connect(&rig).await;
    let (mut send, _recv) = connection.open_bi().await.unwrap();
    send.write_all(&headers_frame(&GET)[..5]).await.unwrap();
    send.finish().unwrap();
    assert_eq!(close_code(&connection).await, Code::H3_FRAME_ERROR.value());
}

#[tokio::test]
async fn unknown_streams_and_frames_of_any_length_are_ignored() {
    let rig = without_service().await;
    let connection = connect(&rig).await;
    let unknown = [&[0x21, 0x80, 0x10, 0, 0][..], &vec![7; 1 << 20]].concat();
    let mut open = Vec::new();
    for bytes in [
        &[b"\0\x04\0", &unknown[..]].concat()[..],
        b"\x02\x20",
        b"\x21x",
    ] {
        let mut stream = connection.open_uni().await.unwrap();
        soon(stream.write_all(bytes)).await.unwrap();
        open.push(stream);
    }
    let request = [unknown, headers_frame(&GET)].concat();
    assert_eq!(status(&connection, &request).await.unwrap(), "502");
}

#[tokio::test]
async fn only_a_method_that_takes_a_body_is_given_a_length_of_zero() {
    let mut browser = Browser::start().await;
    for (method, has_length) in [
        ("POST", true),
        ("PUT", true),
        ("PATCH", true),
        ("GET", false),
    ] {
        let mut stream = browser.begin(method, &[], &[]).await;
        stream.finish().await.unwrap();
        let mut service = browser.rig.accept().await;
        let head = read_until(&mut service, "\r\n\r\n").await;
        assert_eq!(head.contains("content-length: 0\r\n"), has_length, "{head}");
        service.write_all(NO_CONTENT).await.unwrap();
        assert_eq!(response(&mut stream).await.unwrap().status(), 204);
    }
}

#[tokio::test]
async fn a_client_that_expects_a_100_gets_one_even_if_the_service_sends_none() {
    let mut browser = Browser::start().await;
    for headers in [&[EXPECT][..], &[EXPECT, ("content-length", "2")]] {
        for interim in ["HTTP/1.1 100 Continue\r\n\r\n", ""] {
            let mut stream = browser.begin("PUT", headers, &[]).await;
            let mut service = browser.rig.accept().await;
            let head = read_until(&mut service, "\r\n\r\n").await;
            assert!(head.contains("expect: 100-continue"), "{head}");
            service.write_all(interim.as_bytes()).await.unwrap();
            assert_eq!(soon(stream.recv_response()).await.unwrap().status(), 100);
            stream.send_data(Bytes::from("ok")).await.unwrap();
            stream.finish().await.unwrap();
            assert!(read_until(&mut service, "ok").await.ends_with("ok"));
            service.write_all(NO_CONTENT).await.unwrap();
            assert_eq!(response(&mut stream).await.unwrap().status(), 204);
        }
    }
}

#[tokio::test]
async fn a_service_can_refuse_a_body_before_it_is_sent() {
    let mut browser = Browser::start().await;
    let mut stream = browser.begin("PUT", &[EXPECT], &[]).await;
    let mut service = browser.rig.accept().await;
    read_until(&mut service, "\r\n\r\n").await;
    let refusal = b"HTTP/1.1 413 Content Too Large\r\nContent-Length: 0\r\n\r\n";
    service.write_all(refusal).await.unwrap();
    let mut status = soon(stream.recv_response()).await.unwrap().status();
    // A machine that stalls may let the gateway's own 100 go first.
    if status == 100 {
        status = soon(stream.recv_response()).await.unwrap().status();
    }
    assert_eq!(status, 413);
}

#[tokio::test]
async fn a_body_passes_unread_and_its_connection_is_kept_unless_it_was_refused() {
    let clock = crate::clock::StillClock::start();
    let mut browser = Browser::start_on(&clock).await;
    let body = "GET / HTTP/1.1\r\nhoming-driver: boss\r\n\r\n";
    let headers = [("content-length", "39"), ("transfer_encoding", "chunked")];
    let mut kept = None;
    for status in [204, 204, 403] {
        let mut stream = browser.begin("POST", &headers, &[body]).await;
        stream.finish().await.unwrap();
        if kept.is_none() {
            kept = Some(browser.rig.accept().await);
        }
        let service = kept.as_mut().unwrap();
        let request = read_until(service, body).await;
        assert!(request.ends_with(body) && !request.contains("chunked"));
        let answer = format!("HTTP/1.1 {status} So\r\nContent-Length: 0\r\n\r\n");
        service.write_all(answer.as_bytes()).await.unwrap();
        assert_eq!(response(&mut stream).await.unwrap().status(), status);
    }
    // This waits for a new connection.
    browser.get(&[]).await;
}

#[tokio::test]
async fn a_head_of_over_64_kib_gets_502_though_its_last_read_completes_it() {
    let mut browser = Browser::start().await;
    let (mut stream, mut service, _) = browser.get(&[]).await;
    let head = format!("HTTP/1.1 204 So\r\na: {}\r\n\r\n", "b".repeat(65_513));
    service.write_all(head.as_bytes()).await.unwrap();
    assert_eq!(response(&mut stream).await.unwrap().status(), 502);
}
