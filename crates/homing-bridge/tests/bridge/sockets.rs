use std::io::{Read, Write};
use std::net::TcpStream;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use homing_bridge::wire::Ending;
use homing_bridge::{Admission, Bridge, Config, Web};
use homing_fleet::Secrets;
use rustls::pki_types::PrivateKeyDer;
use rustls::sign::CertifiedKey;
use rustls::version::{TLS12, TLS13};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned, SupportedProtocolVersion,
};
use tungstenite::protocol::Role;
use tungstenite::{ClientRequestBuilder, Message, WebSocket};

use crate::clients::{frame, request};

type Tls = StreamOwned<ClientConnection, TcpStream>;

/// It only keeps a broken test from hanging.
const PATIENCE: Duration = Duration::from_secs(60);

struct Site {
    bridge: Bridge,
    admission: Admission,
    roots: RootCertStore,
    version: &'static SupportedProtocolVersion,
}

impl Site {
    /// The fleet answers `?` with the phone's address, `*` with 60 kB, `-` with nothing, and echoes the rest.
    fn new() -> Self {
        let secrets = Secrets::new([7; 32]);
        let fleet = crate::echo::start(secrets.clone(), |client, datagram, reply| match datagram {
            b"?" => reply(client.to_string().as_bytes()),
            b"*" => (0..50).for_each(|it| reply(&[it; 1200])),
            b"-" => {}
            _ => reply(datagram),
        });
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let (chain, provider) = (
            vec![made.cert.der().clone()],
            rustls::crypto::aws_lc_rs::default_provider(),
        );
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(chain.clone());
        let admission = Admission {
            tls: homing_bridge::tls(
                CertifiedKey::from_der(chain, key, &provider)
                    .unwrap()
                    .into(),
            )
            .ok(),
            max_phones: 100,
            ..Admission::default()
        };
        let bridge = Bridge::start(Config {
            region: None,
            serves: None,
            listen: ([127, 0, 0, 1], 0).into(),
            tunnel: ([127, 0, 0, 1], 0).into(),
            threads: NonZeroUsize::MIN,
            secrets,
            seeds: vec![fleet],
            admission: admission.clone(),
        });
        let site = Self {
            bridge: bridge.unwrap(),
            admission,
            roots,
            version: &TLS13,
        };
        soon(|| {
            let mut first = site.open("", "");
            first.send(Message::binary(&b"-"[..])).unwrap();
            first.send(Message::Ping([][..].into())).unwrap();
            first.read().unwrap();
            site.bridge.counts().to_fleet.packets > 0
        });
        soon(|| {
            site.closed(Ending::Left) == site.bridge.counts().opened
                && site.bridge.report().sessions == 0
        });
        site
    }

    fn admit(&mut self, change: impl FnOnce(&mut Admission)) {
        change(&mut self.admission);
        self.bridge.set_admission(self.admission.clone());
    }

    fn tcp(&self, first: &[u8]) -> TcpStream {
        let mut tcp = TcpStream::connect(self.bridge.local_addr()).unwrap();
        tcp.set_read_timeout(Some(PATIENCE)).unwrap();
        tcp.set_nodelay(true).unwrap();
        tcp.write_all(first).unwrap();
        tcp
    }

    fn tls(&self, proxy_header: &str) -> Tls {
        self.tls_offering(proxy_header, &["http/1.1"])
    }

    fn tls_offering(&self, proxy_header: &str, protocols: &[&str]) -> Tls {
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let mut config = ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[self.version])
            .unwrap()
            .with_root_certificates(self.roots.clone())
            .with_no_client_auth();
        config.alpn_protocols = protocols.iter().map(|&it| it.into()).collect();
        let tls = ClientConnection::new(config.into(), "localhost".try_into().unwrap());
        StreamOwned::new(tls.unwrap(), self.tcp(proxy_header.as_bytes()))
    }

    fn open(&self, proxy_header: &str, fields: &str) -> WebSocket<Tls> {
        upgrade(self.tls(proxy_header), &request(fields)).unwrap()
    }

    fn closed(&self, ending: Ending) -> u64 {
        *self.bridge.counts().closed.get(&ending).unwrap_or(&0)
    }
}

/// The error is what was answered.
fn upgrade<S: Read + Write>(mut stream: S, bytes: &[u8]) -> Result<WebSocket<S>, String> {
    let (mut head, mut byte) = (String::new(), [0]);
    let _ = stream.write_all(bytes);
    while !head.ends_with("\r\n\r\n") && stream.read_exact(&mut byte).is_ok() {
        head.push(byte[0].into());
    }
    (head
        .starts_with("HTTP/1.1 101 ")
        .then(|| WebSocket::from_raw_socket(stream, Role::Client, None)))
    .ok_or(head)
}

fn ask(socket: &mut WebSocket<impl Read + Write>, datagram: &str) -> String {
    socket
        .send(Message::binary(datagram.as_bytes().to_vec()))
        .unwrap();
    socket.read().unwrap().to_text().unwrap().to_owned()
}

fn proxied(ip: &str) -> String {
    format!("PROXY TCP4 {ip} 10.0.0.1 1000 443\r\n")
}

#[track_caller]
fn soon(mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_so() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_stock_websocket_client_is_served_under_both_versions_of_tls() {
    let mut site = Site::new();
    for version in [&TLS13, &TLS12] {
        site.version = version;
        let request = ClientRequestBuilder::new("wss://localhost/homing".parse().unwrap());
        let (mut socket, _) =
            tungstenite::client(request.with_sub_protocol("homing.1"), site.tls("")).unwrap();
        assert_eq!(
            ask(&mut socket, "?"),
            socket.get_ref().sock.local_addr().unwrap().to_string()
        );
        for first in (2..1480).step_by(20) {
            let sent = Vec::from_iter(
                (first..first + 20).map(|len| Message::binary(vec![len as u8; len])),
            );
            sent.iter().for_each(|it| socket.write(it.clone()).unwrap());
            socket.flush().unwrap();
            assert!(sent.iter().all(|it| socket.read().unwrap() == *it));
        }
        socket.send(Message::Ping("there?".into())).unwrap();
        assert_eq!(socket.read().unwrap(), Message::Pong("there?".into()));
        socket.close(None).unwrap();
        assert!(socket.read().unwrap().is_close());
    }
}

#[test]
fn datagrams_may_follow_the_request_at_once_and_replies_pass_a_half_read_record() {
    let site = Site::new();
    let mut tls = site.tls("");
    tls.conn.complete_io(&mut tls.sock).unwrap();
    let mut records = Vec::new();
    for text in [request(""), frame(b"one"), frame(b"two")] {
        tls.conn.writer().write_all(&text).unwrap();
        tls.conn.write_tls(&mut records).unwrap();
    }
    let (most, rest) = records.split_at(records.len() - 9);
    tls.sock.write_all(most).unwrap();
    let mut socket = upgrade(tls, &[]).unwrap();
    assert_eq!(socket.read().unwrap().into_data(), "one");
    socket.get_mut().sock.write_all(rest).unwrap();
    assert_eq!(socket.read().unwrap().into_data(), "two");
    socket.get_mut().conn.refresh_traffic_keys().unwrap();
    assert_eq!(ask(&mut socket, "new keys"), "new keys");
}

#[test]
fn only_a_stated_proxy_names_the_client_and_it_must() {
    let (mut site, forged) = (Site::new(), "X-Forwarded-For: 198.51.100.9\r\n");
    let loopback = vec!["127.0.0.0/8".parse().unwrap()];
    assert!(ask(&mut site.open("", forged), "?").starts_with("127.0.0.1:"));
    assert!(upgrade(site.tls(&proxied("192.0.2.1")), &request("")).is_err());

    site.admit(|it| it.proxy_protocol_from = loopback.clone());
    let mut twins = [(); 2].map(|()| site.open(&proxied("192.0.2.1"), forged));
    assert_eq!(
        twins.each_mut().map(|it| ask(it, "?")),
        ["192.0.2.1:1000", "192.0.2.1:2021"]
    );
    assert!(upgrade(site.tls(""), &request("")).is_err());

    site.admit(|it| {
        (it.tls, it.proxy_protocol_from, it.forwarded_for_from) = (None, Vec::new(), loopback)
    });
    let added = request(&format!(
        "{forged}X-Forwarded-For: 198.51.100.8, 2001:db8::1\r\n"
    ));
    assert!(ask(&mut upgrade(site.tcp(&[]), &added).unwrap(), "?").starts_with("[2001:db8::1]:"));
    assert!(
        upgrade(site.tcp(&[]), &request(""))
            .unwrap_err()
            .contains(" 400 ")
    );
}

#[test]
fn a_phone_is_served_beside_web_clients_however_its_request_is_cut() {
    let mut site = Site::new();
    site.admit(|it| {
        it.web = Some(Web {
            max_clients: 10,
            memory: 1 << 20,
            patience: PATIENCE,
        })
    });
    let whole = request("");
    for cut in [1, 20, whole.len() - 1] {
        let mut tls = site.tls("");
        tls.write_all(&whole[..cut]).unwrap();
        tls.flush().unwrap();
        assert_eq!(ask(&mut upgrade(tls, &whole[cut..]).unwrap(), "a"), "a");
    }
    // The bridge itself refuses a request that names no host.
    let answer = upgrade(site.tls(""), b"GET /other HTTP/1.1\r\n\r\n").unwrap_err();
    assert!(answer.contains(" 400 "), "{answer}");
    let mut browser = site.tls_offering("", &["h2", "http/1.1"]);
    browser.flush().unwrap();
    browser.conn.complete_io(&mut browser.sock).unwrap();
    assert_eq!(browser.conn.alpn_protocol(), Some(&b"h2"[..]));
}

#[test]
fn one_address_cannot_fill_the_bridge() {
    let mut site = Site::new();
    site.admit(|it| {
        (it.max_phones, it.proxy_protocol_from) = (20, vec!["127.0.0.0/8".parse().unwrap()])
    });
    let open = |ip| upgrade(site.tls(&proxied(ip)), &request("")).ok();
    let held = Vec::from_iter(
        (0..20)
            .map_while(|_| open("192.0.2.1"))
            .map(|mut it| (ask(&mut it, "?"), it)),
    );
    assert!((15..=16).contains(&held.len()), "{}", held.len());
    assert!(open("192.0.2.2").is_some());
    drop(held);
    soon(|| open("192.0.2.1").is_some());
}

#[test]
fn oversized_and_flooding_clients_are_refused_and_only_phones_are_told_why() {
    let site = Site::new();
    let refusal = |bytes: &[u8]| upgrade(site.tls(""), bytes).unwrap_err();
    assert_eq!(
        refusal(&request(&format!("Cookie: {}\r\n", "x".repeat(5000)))),
        ""
    );
    assert_eq!(refusal(b"GET / HTTP/1.1\r\n\r\n"), "");
    soon(|| [Ending::Oversized, Ending::Malformed].map(|it| site.closed(it)) == [1, 1]);
    for (frames, code) in [(frame(&[0; 1501]), 1009), (frame(b"-").repeat(257), 1008)] {
        let mut socket = upgrade(site.tls(""), &[request(""), frames].concat()).unwrap();
        assert!(
            matches!(socket.read(), Ok(Message::Close(Some(it))) if u16::from(it.code) == code)
        );
    }
    // A hello that claims 60 kB, in records of 8 kB.
    let record = |start: &[u8]| [&[22, 3, 1, 32, 0], start, &vec![0; 8192 - start.len()]].concat();
    let _open = site.tcp(&[record(&[1, 0, 240, 0]), record(&[]), record(&[])].concat());
    soon(|| site.closed(Ending::Oversized) == 3);
}

#[test]
fn slow_and_silent_clients_are_closed_and_a_phone_is_not() {
    let site = Site::new();
    let mut phone = site.open("", "");
    ask(&mut phone, "?");
    // The second has sent a whole record, which holds a part of its hello.
    let _silent = (
        site.tcp(&[]),
        site.tcp(&[22, 3, 1, 0, 5, 1, 0, 1, 0, 3]),
        site.open("", ""),
    );
    let (mut slow, mut unanswered) = (site.tls(""), site.open("", ""));
    slow.write_all(b"GET /homing HTTP/1.1\r\nCookie: ").unwrap();
    unanswered.send(Message::binary(&b"-"[..])).unwrap();
    soon(|| {
        let _ = slow.write(b"x");
        site.closed(Ending::Silent) == 5
    });
    assert_eq!(ask(&mut phone, "still here"), "still here");
}

#[test]
fn a_phone_that_does_not_read_loses_whole_datagrams_and_holds_up_no_other() {
    let site = Site::new();
    let [mut slow, mut other] = [(); 2].map(|()| site.open("", ""));
    soon(|| {
        slow.send(Message::binary(&b"*"[..])).unwrap();
        assert_eq!(ask(&mut other, "prompt"), "prompt");
        site.bridge.counts().queue_full > 200
    });
    loop {
        let datagram = slow.read().unwrap().into_data();
        if datagram == "end" {
            break;
        }
        assert_eq!(datagram, vec![datagram[0]; 1200]);
        slow.send(Message::binary(&b"end"[..])).unwrap();
    }
}

#[test]
fn broken_tls_ends_one_connection_and_nothing_else() {
    let site = Site::new();
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..300 {
        let (mut tls, mut records) = (site.tls(""), Vec::new());
        if rng.bool() {
            tls.write_all(&request("")).unwrap();
            tls.conn.writer().write_all(&frame(b"-")).unwrap();
        }
        tls.conn.write_tls(&mut records).unwrap();
        let at = rng.usize(..records.len().min(12));
        records[at] = rng.u8(..);
        records.truncate(rng.usize(1..2 * records.len()));
        tls.sock.write_all(&records).unwrap();
        let _ = tls.sock.shutdown(std::net::Shutdown::Write);
        let _ = tls.sock.read_to_end(&mut records);
    }
    assert_eq!(ask(&mut site.open("", ""), "alive"), "alive");
}

#[test]
fn a_draining_bridge_asks_its_phones_to_move_and_serves_them_until_they_have() {
    let site = Site::new();
    let mut phone = site.open("", "");
    ask(&mut phone, "?");
    site.bridge.drain(Duration::from_secs(15));
    assert_eq!(phone.read().unwrap(), Message::text("drain"));
    assert_eq!(ask(&mut phone, "moving"), "moving");
    assert!(!site.bridge.has_drained());
    drop(phone);
    soon(|| site.bridge.has_drained());
}
