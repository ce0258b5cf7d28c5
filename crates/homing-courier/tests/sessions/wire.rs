//! A client written from the manual, with none of the crate's own encoding.

use homing::{CloseReason, RecvStream, SendStream, Session, StreamError};
use homing_courier::{ActivityKind, Config, Load, Mark, UpdateOutcome};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::depot::{Depot, config, driver, soon, token};
use crate::dispatch::{id, next, observe};

const HEADER: &[u8] = b"\x017\0\0\0\0\0\0\0\x06";

/// `printf '\3ann\0017\0\0\0\0\0\0\0\6' | sha256sum`
const RECEIPT: &str = "6d404c076164a3495d8caf099a96cb8ed408c4d9887e900729e3bc4f178c1e7a";

const ANSWER_READ: &[u8] = &[8, 0, 0, 0, 1, 0];

type Stream = (SendStream, RecvStream);

fn hello(version: u8) -> Vec<u8> {
    let token = token(u64::MAX);
    let length = token.len() as u8;
    [
        &[1, 0, 0, 0, length + 3, version, 0, length],
        token.as_bytes(),
    ]
    .concat()
}

async fn open(depot: &Depot) -> (Session, Stream, Stream) {
    let session = depot.client().session().await.unwrap();
    let control = session.open_bi().await.unwrap();
    let probes = session.open_bi().await.unwrap();
    (session, control, probes)
}

async fn send_photo(session: &Session, bytes: &[u8]) -> Stream {
    let (mut send, recv) = session.open_bi().await.unwrap();
    send.write_all(bytes).await.unwrap();
    (send, recv)
}

async fn answer((mut send, mut recv): Stream) -> Result<String, StreamError> {
    _ = send.finish();
    let mut receipt = Vec::new();
    let read = soon(recv.read_to_end(&mut receipt)).await;
    read.map_err(|error| StreamError::from_io(&error).unwrap().clone())?;
    Ok(receipt.iter().map(|byte| format!("{byte:02x}")).collect())
}

#[tokio::test]
async fn a_photo_and_a_probe_may_overtake_a_hello_that_comes_byte_by_byte() {
    // A real driver's photos are stored even by a backend that discards test photos.
    let load = Some(Load {
        backend: 0,
        hot_factor: 1.0,
        discard_photos: true,
    });
    let (depot, _server) = Depot::start(Config { load, ..config() }).await;
    let (session, mut control, mut probes) = open(&depot).await;
    let photo = send_photo(&session, &[HEADER, b"parcel"].concat()).await;
    probes.0.write_all(&[5; 64]).await.unwrap();
    for byte in hello(1).into_iter().chain([0x7f, 0, 0, 0, 1, 0]) {
        control.0.write_u8(byte).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }

    let (mut welcome, mut echoes) = ([0; 5], [0; 64]);
    soon(control.1.read_exact(&mut welcome)).await.unwrap();
    soon(probes.1.read_exact(&mut echoes)).await.unwrap();
    assert_eq!((welcome, echoes), ([2, 0, 0, 0, 0], [5; 64]));
    assert_eq!(answer(photo).await.unwrap(), RECEIPT);
    assert_eq!(depot.stored(7).unwrap(), b"parcel");
}

#[tokio::test]
async fn a_photo_that_is_short_long_unnamed_or_reset_is_not_stored() {
    let (depot, _server) = Depot::start(config()).await;
    let (session, mut control, _probes) = open(&depot).await;
    control.0.write_all(&hello(1)).await.unwrap();
    let bad = [
        [HEADER, b"parce"].concat(),
        [HEADER, b"parcels"].concat(),
        HEADER[..4].to_vec(),
        vec![0; 9],
    ];
    for bytes in bad {
        assert_eq!(
            answer(send_photo(&session, &bytes).await).await,
            Err(StreamError::Reset(0x10))
        );
    }
    let mut reset = send_photo(&session, &[HEADER, b"parcel"].concat()).await;
    reset.0.reset(0);
    assert_eq!(answer(reset).await, Err(StreamError::Reset(0x10)));
    assert_eq!(depot.stored(7), None);
}

#[tokio::test]
async fn a_bad_start_closes_the_session_with_its_code() {
    let (depot, _server) = Depot::start(config()).await;
    let (ping_first, too_long) = (vec![3, 0, 0, 0, 0], vec![1, 0, 1, 0, 1]);
    let too_long_for_a_stranger = vec![1, 0, 0, 2, 1];
    for (bytes, expected) in [
        (hello(2), 2),
        (ping_first, 1),
        (too_long, 1),
        (too_long_for_a_stranger, 1),
        ([&hello(1)[..], ANSWER_READ].concat(), 1),
        (hello(1).repeat(2), 1),
    ] {
        let (session, mut control, _probes) = open(&depot).await;
        control.0.write_all(&bytes).await.unwrap();
        let reason = soon(session.closed()).await;
        assert!(
            matches!(reason, CloseReason::Application { code, .. } if code == expected),
            "{reason}"
        );
    }
}

async fn expect(stream: &mut RecvStream, expected: &[u8]) {
    let mut read = vec![0; expected.len()];
    soon(stream.read_exact(&mut read)).await.unwrap();
    assert_eq!(read, expected);
}

#[tokio::test]
async fn only_a_phone_that_gives_its_origin_marks_pings_and_answers_updates() {
    const UPDATE: &[u8] = b"\x04\0\0\0\x01u";
    let (depot, _server) = Depot::start(config()).await;
    let mut activities = observe(&depot.courier);
    let send = || (depot.courier.send_numbered_update(&driver(), id(9), b"u")).unwrap();
    let ping = |mark| ActivityKind::Ping {
        ping: b"p"[..].into(),
        mark,
    };
    let (_session, (mut up, mut down), _probes) = open(&depot).await;

    up.write_all(&hello(1)).await.unwrap();
    up.write_all(b"\x03\0\0\0\x01p").await.unwrap();
    assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
    assert_eq!(next(&mut activities).await, ping(None));
    assert_eq!(soon(send()).await, UpdateOutcome::Unknown);
    expect(&mut down, &[&[2, 0, 0, 0, 0], UPDATE].concat()).await;

    let origin = [5, 0, 0, 0, 12, 0, 0, 0, 0, 0, 0, 0, 7, 0, 0, 0, 1];
    let number = [6, 0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0, 40];
    let messages = [&origin, &number[..], &b"\x03\0\0\0\x01p".repeat(2)];
    up.write_all(&messages.concat()).await.unwrap();
    for sequence in [40, 41] {
        let mark = Mark {
            instance: 7,
            sequence,
        };
        assert_eq!(next(&mut activities).await, ping(Some(mark)));
    }
    let pending = send();
    let numbered = [&[7, 0, 0, 0, 16], &9_u128.to_be_bytes()[..], UPDATE];
    expect(&mut down, &numbered.concat()).await;
    up.write_all(ANSWER_READ).await.unwrap();
    assert_eq!(soon(pending).await, UpdateOutcome::Read);
}

#[tokio::test]
async fn an_update_has_its_id_wherever_a_packet_ends_in_the_greeting() {
    let origin = [5, 0, 0, 0, 12, 0, 0, 0, 0, 0, 0, 0, 7, 0, 0, 0, 1];
    let greeting = [&hello(1)[..], &origin, b"\x03\0\0\0\0"].concat();
    let numbered = |it: u128| [&[7, 0, 0, 0, 16], &it.to_be_bytes()[..], b"\x04\0\0\0\0"].concat();
    let (depot, _server) = Depot::start(config()).await;
    let mut activities = observe(&depot.courier);
    let send = |it| depot.courier.send_numbered_update(&driver(), id(it), b"");
    for end in 1..greeting.len() {
        let (session, (mut up, mut down), _probes) = open(&depot).await;
        up.write_all(&greeting[..end]).await.unwrap();
        // With no origin begun, the driver must be served at once.
        if end != hello(1).len() {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            up.write_all(&greeting[end..]).await.unwrap();
        }
        assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
        let (first, visit) = (send(1).unwrap(), depot.courier.visit(&driver()).unwrap());
        let mut outcome = UpdateOutcome::Read;
        if end == hello(1).len() {
            up.write_all(&greeting[end..]).await.unwrap();
            outcome = UpdateOutcome::Unknown;
        } else {
            assert!(visit.origin.is_some(), "{end}");
        }
        assert!(matches!(
            next(&mut activities).await,
            ActivityKind::Ping { .. }
        ));
        let second = send(2).unwrap();
        expect(
            &mut down,
            &[vec![2, 0, 0, 0, 0], numbered(1), numbered(2)].concat(),
        )
        .await;
        up.write_all(&[ANSWER_READ, &[8, 0, 0, 0, 1, 2]].concat())
            .await
            .unwrap();
        assert_eq!(
            (soon(first).await, soon(second).await),
            (outcome, UpdateOutcome::Unknown)
        );
        assert_eq!(session.close_reason(), None);
        session.close(0, "");
        assert!(matches!(
            next(&mut activities).await,
            ActivityKind::Departed { .. }
        ));
    }
}

#[tokio::test]
async fn every_ping_of_a_long_burst_is_passed_on() {
    let (depot, _server) = Depot::start(config()).await;
    let mut activities = observe(&depot.courier);
    let (_session, (mut up, _down), _probes) = open(&depot).await;
    let burst = [hello(1), [3, 0, 0, 0, 0].repeat(20_000)].concat();
    soon(up.write_all(&burst)).await.unwrap();
    assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
    for _ in 0..20_000 {
        assert!(matches!(
            next(&mut activities).await,
            ActivityKind::Ping { .. }
        ));
    }
}

#[tokio::test]
async fn a_test_ping_outside_a_test_is_skipped() {
    let (depot, _server) = Depot::start(config()).await;
    let mut activities = observe(&depot.courier);
    let (_session, (mut up, _down), _probes) = open(&depot).await;
    let messages = [&hello(1)[..], b"\x10\0\0\0\x01t", b"\x03\0\0\0\x01p"];
    up.write_all(&messages.concat()).await.unwrap();
    assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
    let (ping, mark) = (b"p"[..].into(), None);
    assert_eq!(
        next(&mut activities).await,
        ActivityKind::Ping { ping, mark }
    );
}

#[tokio::test]
async fn reports_of_waits_count_within_a_drivers_allowance_and_none_ends_the_session() {
    let (depot, _server) = Depot::start(config()).await;
    let (session, mut control, _probes) = open(&depot).await;
    let report = |body: &[u8]| [&[21], &(body.len() as u32).to_be_bytes()[..], body].concat();
    let reset = [7, 1, 0, 0, 0x0b, 0xb8, 0, 2, 0, 40];
    let endless_moves = [[2].as_slice(), &[0xff; 9]].concat();
    let (began, mut messages) = (std::time::Instant::now(), hello(1));
    for body in [
        &reset[..],
        &[],
        &reset[..9],
        &[0xee; 40],
        &endless_moves.repeat(6000),
    ] {
        messages.extend(report(body));
    }
    messages.extend([3, 0, 0, 0, 0]);
    let mut activities = observe(&depot.courier);
    control.0.write_all(&messages).await.unwrap();
    while !matches!(next(&mut activities).await, ActivityKind::Ping { .. }) {}

    let (mut registry, mut text) = (Default::default(), String::new());
    depot.courier.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    let value = |series: &str| -> f64 {
        let mut values = text.lines().filter_map(|it| it.strip_prefix(series));
        values.next().unwrap().trim().parse().unwrap()
    };
    assert_eq!(value(r#"phone_connects_total{reason="reset"}"#), 1.0);
    assert_eq!(value(r#"phone_wait_seconds_sum{kind="connect"}"#), 3.0);
    let moves = value(r#"phone_wait_seconds_count{kind="move"}"#);
    assert!((255.0..=513.0 + 4.0 * began.elapsed().as_secs_f64()).contains(&moves));
    assert_eq!(
        value(r#"phone_wait_seconds_sum{kind="move"}"#),
        moves * 600.0
    );
    assert_eq!(session.close_reason(), None);
}
