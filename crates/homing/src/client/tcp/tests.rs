use std::future::poll_fn;
use std::net::TcpListener;

use rustls::{HandshakeKind, ServerConnection, StreamOwned};

use super::*;
use crate::{DefaultRoute, Destination};

type Accepted = tungstenite::WebSocket<StreamOwned<ServerConnection, std::net::TcpStream>>;

/// Unlike a bridge, tungstenite's server refuses a message that comes before its answer to the upgrade.
fn strict_server() -> (Arc<Bridges>, impl Fn() -> Option<Accepted>) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (root, key) = (identity.cert.der(), identity.signing_key.serialize_der());
    let config =
        crate::tls::server_config(vec![root.clone()], key.try_into().unwrap(), b"http/1.1");
    let tls = config.unwrap().tls;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut destination = Destination::new("127.0.0.1:1", [root.clone()], b"test").unwrap();
    (destination.set_bridge(&listener.local_addr().unwrap().to_string())).unwrap();
    let accept = move || {
        let connection = ServerConnection::new(tls.clone()).unwrap();
        tungstenite::accept(StreamOwned::new(connection, listener.accept().unwrap().0)).ok()
    };
    (Arc::new(Bridges::new(&destination)), accept)
}

#[tokio::test]
async fn a_closing_port_delivers_its_last_datagrams_though_more_arrive() {
    let (bridges, accept) = strict_server();
    *bridges.takes_early.lock() = Some(false);
    let (start, started) = std::sync::mpsc::channel();
    let server = std::thread::spawn(move || {
        let mut socket = accept().unwrap();
        started.recv().unwrap();
        socket.send(vec![1].into()).unwrap();
        std::iter::from_fn(|| socket.read().ok()).count()
    });
    let mut port = TcpPort::open(
        0,
        bridges,
        Arc::new(DefaultRoute),
        Vec::new(),
        Errand::default(),
    );
    assert!(poll_fn(|cx| port.poll_news(cx)).await.is_ok());
    let mut sent = 0;
    let has_room = async |port: &mut TcpPort| {
        let room = poll_fn(|cx| {
            if port.flush(cx) {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        });
        tokio::time::timeout(Duration::from_millis(200), room)
            .await
            .is_ok()
    };
    while has_room(&mut port).await {
        port.queue(&[7; 1200]);
        sent += 1;
    }
    tokio::join!(port.close(Duration::MAX), async { start.send(()).unwrap() });
    assert_eq!(server.join().unwrap(), sent);
}

#[tokio::test]
async fn after_a_strict_server_the_next_connection_resumes_and_awaits_the_upgrade() {
    let (bridges, accept) = strict_server();
    let server = std::thread::spawn(move || {
        assert!(accept().is_none());
        let mut socket = accept().unwrap();
        let message = socket.read().unwrap();
        socket.send(message).unwrap();
        socket.get_ref().conn.handshake_kind()
    });

    let echo = async || {
        let mut port = TcpPort::open(
            0,
            bridges.clone(),
            Arc::new(DefaultRoute),
            Vec::new(),
            Errand::default(),
        );
        assert!(matches!(
            poll_fn(|cx| port.poll_news(cx)).await,
            Ok(News::Opened)
        ));
        port.queue(b"datagram");
        poll_fn(|cx| Poll::Ready(port.flush(cx))).await;
        poll_fn(|cx| port.poll_news(cx)).await
    };
    assert!(echo().await.is_err());
    assert!(matches!(echo().await, Ok(News::Datagram(back)) if back == b"datagram"));
    assert_eq!(server.join().unwrap(), Some(HandshakeKind::Resumed));
}

#[test]
fn a_proxy_is_read_as_the_phones_write_it() {
    let proxy = Proxy::new("proxy.example:3128", "*.depot.example, 10.0.0.0/8").unwrap();
    let hop = |authority| {
        proxy
            .hop_to(authority)
            .unwrap()
            .map(|it| (it.host, it.port))
    };
    assert_eq!(
        hop("[2001:db8::1]:443"),
        Some(("proxy.example".into(), 3128))
    );
    assert_eq!(hop("fleet.depot.example:443"), None);
    assert_eq!(hop("10.1.2.3:443"), None);
    assert!(Proxy::new("not a proxy", "").is_err());
    let socks = Proxy::new("socks5://ann:secret@proxy.example", "").unwrap();
    let refusal = socks.hop_to("fleet.example:443").err().unwrap().to_string();
    assert!(refusal.contains("proxy.example") && !refusal.contains("secret"));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn no_part_of_a_segment_is_held_back_where_that_could_fill_the_socket() {
    let (bridges, accept) = strict_server();
    let server = std::thread::spawn(accept);
    *bridges.takes_early.lock() = Some(false);
    let opened = bridges
        .open(Arc::new(DefaultRoute), Vec::new(), Errand::default())
        .await
        .unwrap();
    let stream = opened.datagrams.stream();
    stream.set_corked(true);
    let socket = SockRef::from(&stream.tcp);
    assert_eq!(socket.tcp_cork().unwrap(), socket.tcp_mss().unwrap() < 4096);
    server.join().unwrap();
}
