//! Named services, from a driver's own session.

use std::time::{Duration, UNIX_EPOCH};

use homing::{Client, RecvStream, SendStream, StreamError};
use homing_courier::{ALPN, ClientError, Config, Courier, CourierClient, Name, TokenKey};
use homing_gateway::{Identity, StreamCode, TcpGateway};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::rig::{MEMORY, Rig, contents, flood, soon};

const DRIVER: &str = "Zoë +\r\nhoming-driver: boss";

struct Site {
    rig: Rig,
    backend: Courier,
    phone: CourierClient,
}

fn driver() -> Name {
    DRIVER.parse().unwrap()
}

impl Site {
    async fn start(gateway: fn(TcpGateway) -> TcpGateway, expiry_s: u64) -> Self {
        Self::with_memory(MEMORY, gateway, expiry_s).await
    }

    /// Its service's sockets take little, or hundreds of stuck ones would fill the kernel's memory.
    async fn with_small_sockets(memory: usize) -> Self {
        let site = Self::with_memory(memory, |it| it, u64::MAX).await;
        let service = socket2::SockRef::from(site.rig.service.as_ref().unwrap());
        service.set_recv_buffer_size(16 << 10).unwrap();
        service.set_tcp_mss(1000).unwrap();
        site
    }

    async fn with_memory(
        memory: usize,
        gateway: fn(TcpGateway) -> TcpGateway,
        expiry_s: u64,
    ) -> Self {
        let backend = Courier::new(Config::new(TokenKey::new(&[1; 32])), None);
        let courier = backend.clone();
        let rig = Rig::start_with_memory(memory, ALPN, move |service, session| {
            let gateway = gateway(TcpGateway::new(service));
            courier.set_services(move |stream| drop(tokio::spawn(gateway.serve_driver(stream))));
            courier.clone().serve(session)
        })
        .await;
        let phone = log_in(&rig, &driver(), expiry_s);
        Self {
            rig,
            backend,
            phone,
        }
    }

    async fn connect(&self) -> (SendStream, RecvStream, TcpStream) {
        let (send, recv) = open(&self.phone).await.unwrap();
        (send, recv, self.rig.accept().await)
    }
}

fn log_in(rig: &Rig, driver: &Name, expiry_s: u64) -> CourierClient {
    let token = TokenKey::new(&[1; 32]).sign(driver, expiry_s);
    CourierClient::new(Client::new(rig.config.clone()).unwrap(), &token).0
}

async fn open(phone: &CourierClient) -> Result<(SendStream, RecvStream), ClientError> {
    soon(phone.open_stream("api".parse().unwrap())).await
}

async fn head(reader: &mut (impl AsyncRead + Unpin)) -> String {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(soon(reader.read_u8()).await.unwrap());
    }
    String::from_utf8(head).unwrap()
}

async fn assert_reset(recv: &mut RecvStream, code: StreamCode) {
    let read = soon(recv.read_with(<[u8]>::len)).await;
    assert_eq!(read, Err(StreamError::Reset(code as u64)));
}

#[tokio::test]
async fn an_http_service_is_told_the_driver_until_it_agrees_to_a_websocket() {
    let site = Site::start(|it| it.with_http(Identity::Plain), u64::MAX).await;
    let (mut send, mut recv, mut service) = site.connect().await;
    let upgrade = "GET / HTTP/1.1\r\nHoming_Driver: boss\r\nUpgrade: websocket\r\n\r\n";
    let unread = upgrade.replace("Driver", "Role");
    let sent = upgrade.repeat(2) + &unread;
    send.write_all(sent.as_bytes()).await.unwrap();
    for status in [204, 101] {
        let head = head(&mut service).await;
        let named = Vec::from_iter(head.lines().filter(|it| it.contains("river")));
        assert_eq!(
            named,
            ["homing-driver: Zo%C3%AB%20%2B%0D%0Ahoming-driver%3A%20boss"]
        );
        assert!(head.contains("x-forwarded-for: 127.0.0.1\r\n"));
        let answer = format!("HTTP/1.1 {status} So\r\n\r\n");
        service.write_all(answer.as_bytes()).await.unwrap();
        assert_eq!(self::head(&mut recv).await, answer);
    }
    assert_eq!(head(&mut service).await, unread);
    send.write_all(upgrade.as_bytes()).await.unwrap();
    assert_eq!(head(&mut service).await, upgrade);

    let (mut send, mut recv, mut service) = site.connect().await;
    send.write_all(b"\x16\x03\x01").await.unwrap();
    assert_reset(&mut recv, StreamCode::NotHttp).await;
    assert!(soon(service.read(&mut [0])).await.is_err());
}

const POST: &[u8] = b"POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\nhi";
const DONE: &str = "HTTP/1.1 204 Done\r\n\r\n";

/// Answers a [`POST`] before it reads the body.
async fn answer_post(service: &mut TcpStream) {
    assert!(!head(service).await.contains("close"));
    service.write_all(DONE.as_bytes()).await.unwrap();
    let mut body = [0; 2];
    soon(service.read_exact(&mut body)).await.unwrap();
    assert_eq!(&body, b"hi");
}

#[tokio::test]
async fn a_service_with_no_identity_gets_neither_our_headers_nor_the_clients_own() {
    let site = Site::start(|it| it.with_http(Identity::None), u64::MAX).await;
    let (mut send, _recv, mut service) = site.connect().await;
    let forged =
        "Homing-Driver: boss\r\nhoming_signature: 1\r\nX-Forwarded-For: 1\r\nClient-Cert: :a:";
    let request = format!("GET / HTTP/1.1\r\nA: b\r\n{forged}\r\n\r\n");
    send.write_all(request.as_bytes()).await.unwrap();
    assert_eq!(head(&mut service).await, "GET / HTTP/1.1\r\nA: b\r\n\r\n");
}

#[tokio::test]
async fn requests_follow_a_body_on_its_connection_even_if_their_sender_has_gone() {
    let site = Site::start(|it| it.with_http(Identity::Plain), u64::MAX).await;
    for listens in [true, false] {
        let (mut send, recv, mut service) = site.connect().await;
        let recv = listens.then_some(recv);
        send.write_all(&POST.repeat(3)).await.unwrap();
        send.finish().unwrap();
        for _ in 0..3 {
            answer_post(&mut service).await;
        }
        assert_eq!(soon(service.read(&mut [0])).await.unwrap(), 0);
        drop(service);
        if let Some(mut recv) = recv {
            let mut answers = String::new();
            soon(recv.read_to_string(&mut answers)).await.unwrap();
            assert_eq!(answers, DONE.repeat(3));
        }
    }
}

#[tokio::test]
async fn a_client_may_hold_a_small_body_back_until_it_has_the_answer() {
    let site = Site::start(|it| it.with_http(Identity::Plain), u64::MAX).await;
    let (mut send, mut recv, mut service) = site.connect().await;
    let (start, body) = POST.split_at(POST.len() - 2);
    let asking = async {
        send.write_all(start).await.unwrap();
        assert_eq!(head(&mut recv).await, DONE);
        send.write_all(body).await.unwrap();
        send.finish().unwrap();
    };
    tokio::join!(asking, answer_post(&mut service));
}

#[tokio::test]
async fn a_stream_ends_behind_its_answer_if_the_service_closes() {
    let site = Site::start(|it| it.with_http(Identity::Plain), u64::MAX).await;
    let (mut send, mut recv, mut service) = site.connect().await;
    send.write_all(POST).await.unwrap();
    answer_post(&mut service).await;
    drop(service);
    let mut answers = String::new();
    soon(recv.read_to_string(&mut answers)).await.unwrap();
    assert_eq!(answers, DONE);
}

#[tokio::test]
async fn a_tcp_service_is_told_the_driver_first_and_a_dead_one_costs_only_its_stream() {
    let gateway = |it: TcpGateway| it.with_proxy_protocol(([127, 0, 0, 1], 443).into());
    let mut site = Site::start(gateway, u64::MAX).await;
    let (mut send, _recv, mut service) = site.connect().await;
    tokio::spawn(async move {
        send.write_all(&contents(3_000_000)).await.unwrap();
        send.finish().unwrap();
    });
    let mut all = Vec::new();
    soon(service.read_to_end(&mut all)).await.unwrap();
    let header = ppp::v2::Header::try_from(&all[..]).unwrap();
    let name = header.tlvs().flatten().find(|it| it.kind == 0xe1).unwrap();
    assert_eq!(name.value, DRIVER.as_bytes());
    assert!(all[header.len()..] == contents(3_000_000));

    site.rig.service = None;
    let (_send, mut recv) = open(&site.phone).await.unwrap();
    assert_reset(&mut recv, StreamCode::Unreachable).await;
    assert_eq!(recv.session().close_reason(), None);
}

#[tokio::test]
async fn revocation_and_expiry_reset_both_ends_and_refuse_new_streams() {
    for is_revoked in [true, false] {
        let life_s = if is_revoked { 3600 } else { 8 };
        let site = Site::start(|it| it, UNIX_EPOCH.elapsed().unwrap().as_secs() + life_s).await;
        let (_send, mut recv, mut service) = site.connect().await;
        if is_revoked {
            assert_eq!(site.backend.revoke(&driver(), u64::MAX), 1);
        }
        assert!(soon(service.read(&mut [0])).await.is_err());
        assert!(soon(recv.read(&mut [0])).await.is_err());
        assert!(matches!(
            open(&site.phone).await,
            Err(ClientError::Rejected(_))
        ));
    }
}

#[tokio::test]
async fn a_stuck_service_costs_streams_and_no_session_when_it_fills_the_memory() {
    let site = Site::start(|it| it, u64::MAX).await;
    let (failures, mut failed) = mpsc::unbounded_channel();
    let overload = || site.rig.server.stats().listener.overload;
    let fill = async {
        let mut phones = Vec::new();
        for number in 1.. {
            let phone = log_in(&site.rig, &number.into(), u64::MAX);
            for _ in 0..4 {
                let ((mut send, recv), failures) = (open(&phone).await.unwrap(), failures.clone());
                tokio::spawn(async move {
                    while send.write_all(&[0; 50_000]).await.is_ok() {}
                    failures.send(recv.cut_off().await)
                });
            }
            phones.push(phone);
            while overload().buffered_bytes < number * (800 << 10) {
                sleep(Duration::from_millis(250)).await;
            }
            sleep(Duration::from_millis(250)).await;
        }
    };
    let cause = tokio::select! { cause = timeout(Duration::from_secs(300), failed.recv()) => cause, () = fill => unreachable!() };
    assert_eq!(
        cause,
        Ok(Some(StreamError::Reset(StreamCode::Broken as u64)))
    );
    assert_eq!(overload().evictions, 0);
}

#[tokio::test]
async fn the_oldest_stuck_stream_makes_way_while_memory_hovers_at_its_mark() {
    let site = Site::start(|it| it, u64::MAX).await;
    let (mut first, first_recv) = open(&site.phone).await.unwrap();
    let overload = || site.rig.server.stats().listener.overload;
    // On a busy machine, a flood can pause before it is stuck.
    while flood(&mut first).await > 0 {}
    let fill = async {
        let mut held = Vec::new();
        for number in 0..40 {
            let (phone, mut floods) = (log_in(&site.rig, &number.into(), u64::MAX), JoinSet::new());
            for _ in 0..6 {
                let (mut send, recv) = open(&phone).await.unwrap();
                floods.spawn(async move {
                    tokio::select! { biased; _ = recv.cut_off() => {}, _ = flood(&mut send) => {} }
                    (send, recv)
                });
            }
            held.push((phone, floods.join_all().await));
        }
    };
    tokio::select! {
        cause = first_recv.cut_off() => assert_eq!(cause, StreamError::Reset(StreamCode::Broken as u64)),
        () = fill => panic!("twice the budget is stuck, and the oldest stream has not made way"),
    }
    assert_eq!(overload().evictions, 0);
}

/// Every stream floods at once, until a quarter have failed.
async fn flood_at_once(phones: usize, streams: usize) {
    let site = Site::with_small_sockets(MEMORY).await;
    let phones =
        Vec::from_iter((0..phones).map(|it| log_in(&site.rig, &(it as u64).into(), u64::MAX)));
    let mut connections = Vec::new();
    for phone in phones.iter().cycle().take(phones.len() * streams) {
        connections.push((open(phone).await.unwrap(), site.rig.accept().await));
    }
    let (failures, mut failed) = mpsc::unbounded_channel();
    let count = connections.len();
    for ((mut send, recv), service) in connections {
        let failures = failures.clone();
        tokio::spawn(async move {
            while send.write_all(&[0; 50_000]).await.is_ok() {}
            failures.send((recv.cut_off().await, service))
        });
    }
    for _ in 0..count / 4 {
        let failure = timeout(Duration::from_secs(300), failed.recv()).await;
        let cause = failure.unwrap().unwrap().0;
        assert_eq!(cause, StreamError::Reset(StreamCode::Broken as u64));
    }
    assert_eq!(site.rig.server.stats().listener.overload.evictions, 0);
}

#[tokio::test]
async fn a_service_that_sticks_under_every_driver_at_once_costs_no_session() {
    flood_at_once(60, 4).await;
}

#[tokio::test]
async fn a_driver_whose_every_stream_is_stuck_keeps_its_session() {
    flood_at_once(1, 64).await;
}

#[tokio::test]
async fn sockets_that_were_closed_on_a_stuck_service_leave_room_for_new_ones() {
    let site = Site::with_small_sockets(8 * MEMORY).await;
    let mut uploads = JoinSet::new();
    for _ in 0..64 {
        let (mut send, recv, service) = site.connect().await;
        uploads.spawn(async move {
            flood(&mut send).await;
            send.finish().unwrap();
            drop(recv);
            service
        });
    }
    let _stuck = uploads.join_all().await;
    site.connect().await;
}

#[tokio::test]
async fn closed_uploads_that_are_still_arriving_outlast_a_services_pause() {
    let site = Site::with_small_sockets(8 * MEMORY).await;
    let mut uploads = JoinSet::new();
    for _ in 0..60 {
        let (mut send, _, service) = site.connect().await;
        uploads.spawn(async move {
            flood(&mut send).await;
            send.finish().unwrap();
            service
        });
    }
    let (paused, mut readers) = (uploads.join_all().await, JoinSet::new());
    sleep(Duration::from_secs(5)).await;
    for mut service in paused {
        readers.spawn(async move { tokio::io::copy(&mut service, &mut tokio::io::sink()).await });
    }
    let ends = timeout(Duration::from_secs(120), readers.join_all()).await;
    assert_eq!(ends.unwrap().iter().filter(|it| it.is_ok()).count(), 60);
}
