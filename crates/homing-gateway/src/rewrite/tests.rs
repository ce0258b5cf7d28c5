use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};

use super::*;

const ANN: &str = "homing-driver: ann\r\n\r\n";
const FORGED: &str = "GET /pay HTTP/1.1\r\nHoming-Role: boss\r\n\r\n";
const UPGRADE: &str = "GET / HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n";
const SWITCH: &str = "HTTP/1.1 101 Switching Protocols\r\n\r\n";

fn feed(rewriter: &mut Rewriter, input: &[u8], step: usize) -> Result<Vec<u8>, NotHttp> {
    let name = HeaderName::from_static("homing-driver");
    let (vouched, mut out) = ([(name, HeaderValue::from_static("ann"))], Vec::new());
    for chunk in input.chunks(step).chain([&[][..]]) {
        rewriter.push(chunk.to_vec());
        while let Pulled::Bytes(bytes) = rewriter.pull(&vouched, None)? {
            assert!(bytes.len() <= 2 * CHUNK_BYTES + MAX_HEAD_BYTES);
            out.extend(bytes);
        }
    }
    Ok(out)
}

fn text(rewriter: &mut Rewriter, input: &str, step: usize) -> String {
    String::from_utf8(feed(rewriter, input.as_bytes(), step).unwrap()).unwrap()
}

#[test]
fn every_pipelined_request_names_the_driver_wherever_the_stream_is_cut() {
    let inner = FORGED;
    let length = inner.len();
    let chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: Chunked\r\n";
    let cases = [
        (FORGED.to_owned(), format!("GET /pay HTTP/1.1\r\n{ANN}")),
        (
            "\r\nPUT / HTTP/1.0\nHOMING_DRIVER:b\nhoming.driver:b\nX-Real-IP:1\nA:  b \n\n".into(),
            format!("PUT / HTTP/1.0\r\nA: b\r\n{ANN}"),
        ),
        (
            "GET / HTTP/1.1\r\nConnection: upgrade, homing-driver, close\r\nUpgrade: h2c\r\n\r\n"
                .into(),
            format!("GET / HTTP/1.1\r\nConnection: close\r\n{ANN}"),
        ),
    ];
    let with_bodies = [
        (
            format!(
                "PUT / HTTP/1.1\r\nTransfer_Encoding: chunked\r\nConnection: keep-alive\r\nContent-Length: {length}\r\n\r\n{inner}"
            ),
            format!(
                "PUT / HTTP/1.1\r\nConnection: keep-alive\r\nContent-Length: {length}\r\n{ANN}{inner}"
            ),
        ),
        (
            format!("{chunked}\r\n0{length:X} ;a=\nb\r\n{inner}\r\n0\r\nhoming-driver: b\r\n\r\n"),
            format!("{chunked}{ANN}{length:x}\r\n{inner}\r\n0\r\n\r\n"),
        ),
    ];
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut sent, mut expected) = (String::new(), String::new());
        for _ in 0..10 {
            let has_body = rng.bool();
            let kinds: &[_] = if has_body { &with_bodies } else { &cases };
            let request = rng.choice(kinds).unwrap();
            sent += &request.0;
            expected += &request.1;
        }
        assert_eq!(
            text(&mut Rewriter::default(), &sent, 1 + seed as usize),
            expected
        );
    }
}

#[test]
fn what_a_service_might_frame_differently_is_refused() {
    let post = |rest: &str| format!("POST / HTTP/1.1\r\n{rest}\r\n\r\n");
    for request in [
        post("Content-Length: 1\r\nContent-Length: 1"),
        post("Content-Length: 1\r\nTransfer-Encoding: chunked"),
        post("Content-Length: +1"),
        post("Content-Length: 1, 1"),
        post("Content-Length: 18446744073709551616"),
        post("Content-Length : 1"),
        post("Transfer-Encoding: gzip, chunked"),
        post("Transfer-Encoding: chunked\r\n\r\n1\r\nab"),
        post("A: b\r\n homing-driver: boss"),
        post("A: b\rhoming-driver: boss"),
        post(&format!("A: {}", "b".repeat(MAX_HEAD_BYTES))),
        "POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n".into(),
        "GET / HTTP/1.1\r\nContent-Length: 1\r\n\r\n".into(),
        "CONNECT a:1 HTTP/1.1\r\n\r\n".into(),
        format!("{FORGED}PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"),
        "\x16\x03\x01".into(),
    ] {
        for step in [97, 100_000] {
            let outcome = feed(&mut Rewriter::default(), request.as_bytes(), step);
            assert!(outcome.is_err(), "{request:?}");
        }
    }
}

#[test]
fn bytes_pass_unread_only_after_the_upgrades_own_101() {
    let length = SWITCH.len();
    let earlier = [
        format!("HTTP/1.1 200 OK\r\nContent-Length: {length}\r\n\r\n"),
        format!(
            "HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: {length}\r\n\r\n{SWITCH}"
        ),
        format!(
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n{length:x}\r\n{SWITCH}\r\n0\r\n\r\n"
        ),
    ];
    let unread = "GET /pay HTTP/1.1\r\nUpgrade: h2c\r\n\r\n";
    let mended = format!("GET /pay HTTP/1.1\r\n{ANN}");
    let refusal = "HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n";
    for (answer, expected) in [
        (SWITCH, unread),
        (refusal, &mended),
        ("nonsense", &mended),
        ("", &mended),
    ] {
        for step in 1..60 {
            let rewriter = &mut Rewriter::default();
            let sent = format!("HEAD / HTTP/1.1\r\n\r\n{FORGED}{FORGED}{UPGRADE}\r\n{unread}");
            assert!(text(rewriter, &sent, step).ends_with(&format!("{UPGRADE}{ANN}")));
            (earlier.concat().as_bytes().chunks(step))
                .for_each(|it| rewriter.note_answer(&mut it.to_vec()));
            assert_eq!(rewriter.pull(&[], None), Ok(Pulled::NeedsAnswer));
            rewriter.note_answer(&mut answer.into());
            assert_eq!(text(rewriter, "", step), expected);
        }
    }
}

#[test]
fn a_retired_connection_is_left_only_between_whole_exchanges() {
    let (ok, kept) = (
        "HTTP/1.1 200 OK\r\n",
        "Connection: keep-alive,\r\n a\r\nKeep-Alive: max=5\r\n",
    );
    let earlier = format!("{ok}{kept}Content-Length: 2\r\n\r\nhiHTTP/1.1 100 Go\r\n\r\n");
    for (framing, body) in [
        ("Content-Length: 0\r\n", ""),
        ("content-length:2\r\n", "ok"),
        (
            "Transfer-Encoding: chunked\r\n",
            "02;a\r\nok\r\n0\r\nA: b\r\n\r\n",
        ),
    ] {
        for step in 1..300 {
            let rewriter = &mut Rewriter::default();
            text(
                rewriter,
                &format!("{FORGED}PUT / HTTP/1.1\r\nContent-Length: 1\r\n\r\n"),
                step,
            );
            for piece in format!("{earlier}{ok}{kept}{framing}\r\n{body}")
                .as_bytes()
                .chunks(step)
            {
                rewriter.retire();
                rewriter.note_answer(&mut piece.to_vec());
            }
            rewriter.retire();
            assert_eq!(text(rewriter, "a", step), "a");
            assert_eq!(
                text(rewriter, FORGED, step),
                format!("GET /pay HTTP/1.1\r\n{ANN}")
            );
            rewriter.note_answer(&mut b"HTTP/1.1 204 So\r\n\r\n".to_vec());
            rewriter.retire();
            assert_eq!(text(rewriter, FORGED, step), "");
            assert_eq!(rewriter.pull(&[], None), Ok(Pulled::NeedsConnection));
        }
    }
}

#[test]
fn a_service_offers_no_coding_of_headers_that_the_gateway_cannot_read() {
    let offered = b"\xfe\x03\0\0\0\x01\0\x01\0\x10\0\0\0\x04\0\x10\0\0\0\x01\0\0\x10\0";
    let passed = b"\xfe\x03\0\0\0\0\0\x01\0\0\xff\xff\0\x04\0\x10\0\0\0\x01\0\0\x10\0";
    let frames = |settings| {
        [frame(4, 0, settings), frame(0, 0, offered)]
            .concat()
            .repeat(2)
    };
    for step in 1..60 {
        let (rewriter, mut out) = (&mut Rewriter::default(), Vec::new());
        for (place, mut piece) in frames(offered).chunks(step).map(Vec::from).enumerate() {
            if place == 1 {
                feed(rewriter, PREFACE, 99).unwrap();
            }
            rewriter.note_answer(&mut piece);
            out.extend(piece);
        }
        assert_eq!(out, frames(passed));
    }
}

#[test]
fn a_retired_http2_connection_says_so_once_and_never_within_a_block_of_headers() {
    let start = [frame(4, 0, b""), frame(1, 0, b"ab")].concat();
    let [end, data] = [frame(9, 4, b"c"), frame(0, 0, b"body")];
    for cut in 10..start.len() {
        for step in 1..40 {
            let (rewriter, mut out) = (&mut Rewriter::default(), start[..cut].to_vec());
            feed(rewriter, PREFACE, 99).unwrap();
            rewriter.note_answer(&mut out);
            for mut piece in [&start[cut..], &end, &data]
                .concat()
                .chunks(step)
                .map(Vec::from)
            {
                rewriter.retire();
                rewriter.note_answer(&mut piece);
                out.extend(piece);
            }
            assert_eq!(out, [&start, &end, answers::GOAWAY, &data].concat());
        }
    }
}

#[test]
fn no_damaged_answer_panics() {
    let many = format!(
        "HTTP/1.1 200 OK\r\n{}Transfer-Encoding: gzip, chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
        "a:\n".repeat(300)
    );
    let frames = [
        frame(4, 0, &[1; 12]),
        frame(1, 0, b"a"),
        frame(9, 4, b""),
        frame(3, 0, &[0; 4]),
    ]
    .concat();
    let post = b"POST / HTTP/1.1\r\nContent-Length: 1\r\n\r\na".as_slice();
    let mut rng = fastrand::Rng::with_seed(3);
    for _ in 0..5000 {
        for (asked, mut answer) in [(post, many.clone().into_bytes()), (PREFACE, frames.clone())] {
            for _ in 0..rng.u8(..4) {
                *rng.choice(&mut answer).unwrap() = rng.u8(..) >> rng.u8(..8);
            }
            let rewriter = &mut Rewriter::default();
            feed(rewriter, asked, 99).unwrap();
            rewriter.retire();
            (answer.chunks(rng.usize(1..answer.len())))
                .for_each(|it| rewriter.note_answer(&mut it.to_vec()));
        }
    }
}

fn frame(kind: u8, flags: u8, block: &[u8]) -> Vec<u8> {
    let length = (block.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags, 0, 0, 0, 1], block].concat()
}

/// The two ends of a connection whose requests are rewritten in pieces of this size.
fn rewritten(step: usize) -> (DuplexStream, DuplexStream) {
    let ((client, front), (back, service)) = (duplex(CHUNK_BYTES), duplex(CHUNK_BYTES));
    let ((mut asked, mut answered), (mut answers, mut requests)) = (split(front), split(back));
    tokio::spawn(async move { tokio::io::copy(&mut answers, &mut answered).await });
    tokio::spawn(async move {
        let (mut rewriter, mut chunk) = (Rewriter::default(), vec![0; CHUNK_BYTES]);
        while let Ok(length @ 1..) = asked.read(&mut chunk).await {
            let out = feed(&mut rewriter, &chunk[..length], step).unwrap();
            _ = requests.write_all(&out).await;
        }
    });
    (client, service)
}

#[tokio::test]
async fn every_http2_request_names_the_driver_and_loses_its_trailers() {
    for step in [7, 1000, CHUNK_BYTES] {
        let (client, service) = rewritten(step);
        let (requests, mut seen) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut builder = h2::server::Builder::new();
            let handshake = builder
                .header_table_size(30_000)
                .handshake::<_, Bytes>(service);
            let mut connection = handshake.await.unwrap();
            while let Some(Ok(request)) = connection.accept().await {
                requests.send(request).unwrap();
            }
        });
        let (mut client, connection) = h2::client::handshake(client).await.unwrap();
        tokio::spawn(connection);
        // The table serves the second, and the third needs continuations.
        for padding in [10, 10, 50_000, 10].map(|length| "~".repeat(length / 2)) {
            let forged = ["homing-driver", "homing_driver"]
                .map(|name| (name.parse().unwrap(), "boss".parse().unwrap()));
            let request = Request::post("http://api/scan").header("padding", &padding);
            let mut request = request.header("te", "trailers").body(()).unwrap();
            let mut expected = request.headers().clone();
            expected.insert("homing-driver", "ann".parse().unwrap());
            request.headers_mut().extend::<[Header; 2]>(forged.clone());
            let (response, mut body) = client.send_request(request, false).unwrap();
            body.send_data(SWITCH.into(), false).unwrap();
            body.send_trailers(HeaderMap::from_iter(forged)).unwrap();

            let (mut request, mut respond) = seen.recv().await.unwrap();
            assert_eq!(
                (request.uri().path(), request.headers()),
                ("/scan", &expected)
            );
            assert_eq!(request.body_mut().data().await.unwrap().unwrap(), SWITCH);
            while request.body_mut().data().await.is_some() {}
            assert_eq!(request.body_mut().trailers().await.unwrap(), None);
            respond.send_response(Response::new(()), true).unwrap();
            assert_eq!(response.await.unwrap().status(), 200);
        }
    }
}

#[test]
fn http2_headers_that_unpack_widely_come_a_chunk_at_a_time_and_stray_ones_are_refused() {
    // A GET that puts a header of 3,967 bytes in the table, and one that uses it 15 times.
    let first = frame(
        1,
        5,
        &[b"\x82\x40\x01a\x7f\x80\x1e", &[b'~'; 3967][..]].concat(),
    );
    let wide = frame(1, 5, &[&[0x82][..], &[0xbe; 15]].concat());
    let sent = [PREFACE, &first, &wide.repeat(50)].concat();
    assert!(
        feed(&mut Rewriter::default(), &sent, CHUNK_BYTES)
            .unwrap()
            .len()
            > 2_000_000
    );

    for stray in [
        frame(9, 4, b"\x82"),
        frame(5, 4, b"\0\0\0\x02\x82"),
        [frame(1, 0, b"\x82"), frame(0, 4, b"")].concat(),
        frame(1, 5, b"\x82\x04\x04/\r\na"),
        frame(1, 4, b"\x02\x07CONNECT"),
        frame(1, 5, &[&[0x82][..], &[0xbe; 17]].concat()),
    ] {
        let sent = [PREFACE, &first, &stray].concat();
        assert!(
            feed(&mut Rewriter::default(), &sent, 9).is_err(),
            "{stray:?}"
        );
    }
}

/// What the client gets of `answers`, when it is sent away after `before` bytes of them.
fn sent_away(requests: &str, answers: &str, before: usize, step: usize) -> String {
    let (mut rewriter, mut out) = (Rewriter::default(), Vec::new());
    text(&mut rewriter, requests, 100);
    assert!(rewriter.awaits_answer());
    let (early, late) = answers.as_bytes().split_at(before);
    for (part, is_late) in [(early, false), (late, true)] {
        if is_late {
            rewriter.send_away();
        }
        for mut piece in part.chunks(step).map(<[u8]>::to_vec) {
            rewriter.note_answer(&mut piece);
            out.extend(piece);
        }
    }
    assert!(!rewriter.awaits_answer());
    String::from_utf8(out).unwrap()
}

#[test]
fn only_the_last_awaited_answer_sends_an_http1_client_away_wherever_the_bytes_are_cut() {
    let requests = "GET /a HTTP/1.1\r\n\r\nGET /b HTTP/1.1\r\n\r\n";
    let first = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\nHTTP/1.1 103 So\r\n\r\n";
    let own = "connection: keep-alive,\r\n x\r\n";
    let last = |own, ours| {
        format!("HTTP/1.1 200 OK\r\n{own}Content-Length: 13\r\n{ours}\r\nConnection: a")
    };
    let answers = first.to_owned() + &last(own, "");
    let closing = first.to_owned() + &last("", "Connection: close\r\n");
    for before in 0..=answers.len() {
        // A head that has begun to pass is left whole.
        let expected = if before <= first.len() {
            &closing
        } else {
            &answers
        };
        for step in [1, 2, 3, 7, 20, 1000] {
            assert_eq!(&sent_away(requests, &answers, before, step), expected);
        }
    }
}

#[test]
fn no_request_runs_behind_the_answer_that_sends_its_client_away() {
    let pay = "POST /pay HTTP/1.1\r\nContent-Length: 1\r\n\r\nx";
    for (framing, rest, last) in [
        ("Content-Length: 1", "a", Pulled::NeedsConnection),
        ("Transfer-Encoding: chunked", "odd\r\n", Pulled::NeedsInput),
    ] {
        for begun in 0..pay.find("\r\n\r\n").unwrap() {
            let mut rewriter = Rewriter::default();
            text(&mut rewriter, "GET / HTTP/1.1\r\n\r\n", 100);
            rewriter.send_away();
            text(&mut rewriter, &pay[..begun], 100);
            rewriter.note_answer(&mut format!("HTTP/1.1 200 OK\r\n{framing}\r\n\r\n").into());
            assert_eq!(text(&mut rewriter, &pay[begun..], 7), "");
            assert_eq!(rewriter.pull(&[], None).unwrap(), Pulled::NeedsAnswer);
            rewriter.note_answer(&mut rest.into());
            assert_eq!(rewriter.pull(&[], None).unwrap(), last);
        }
    }
}

#[test]
fn a_websocket_that_begins_in_a_drain_is_left_alone() {
    let answer = format!("{SWITCH}HTTP/1.1 200 OK\r\n");
    for step in 1..=answer.len() {
        assert_eq!(
            sent_away(&format!("{UPGRADE}\r\n"), &answer, 0, step),
            answer
        );
    }
}

#[test]
fn an_idle_http2_client_is_sent_away_at_once_but_only_after_its_first_request() {
    let settings = b"\0\0\0\x04\0\0\0\0\0";
    let (get, ok) = (
        b"\0\0\x03\x01\x05\0\0\0\x01\x82\x86\x84",
        b"\0\0\x01\x01\x05\0\0\0\x01\x88",
    );
    for has_asked in [false, true] {
        let mut rewriter = Rewriter::default();
        feed(&mut rewriter, PREFACE, 100).unwrap();
        rewriter.note_answer(&mut settings.to_vec());
        if !has_asked {
            rewriter.send_away();
            assert_eq!(rewriter.take_farewell(), None);
        }
        feed(&mut rewriter, get, 1).unwrap();
        assert!(rewriter.awaits_answer());
        let mut answer = ok.to_vec();
        rewriter.note_answer(&mut answer);
        assert!(!rewriter.awaits_answer());
        rewriter.send_away();
        answer.extend(rewriter.take_farewell().unwrap_or_default());
        assert_eq!(answer, [ok, answers::GOAWAY].concat());
        assert_eq!(rewriter.take_farewell(), None);
    }
}
