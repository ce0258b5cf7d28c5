//! Which of the sockets on one address a datagram goes to.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use homing_udp::{Envelope, Framing, Options, RecvBatch, SendBatch, Socket};

/// The lengths that each socket gets, once `count` datagrams have come in all.
fn lengths(sockets: &[Socket], count: usize) -> Vec<Vec<usize>> {
    let (mut batch, mut lengths) = (RecvBatch::new(8), vec![Vec::new(); sockets.len()]);
    let deadline = Instant::now() + Duration::from_secs(10);
    while lengths.iter().map(Vec::len).sum::<usize>() < count {
        assert!(Instant::now() < deadline, "only {lengths:?} arrived");
        for (socket, lengths) in sockets.iter().zip(&mut lengths) {
            _ = socket.recv(&mut batch);
            lengths.extend(batch.iter_mut().map(|datagram| datagram.bytes.len()));
        }
    }
    lengths
}

fn main_and_express() -> [Socket; 2] {
    let main = Socket::bind(([127, 0, 0, 1], 0).into(), Options::default()).unwrap();
    let express = main.bind_express(Options::default()).unwrap();
    [main, express]
}

#[test]
fn narrowing_spreads_senders_over_the_first_sockets_until_it_is_undone() {
    for any_port in ["127.0.0.1:0", "[::1]:0"] {
        let address = UdpSocket::bind(any_port).unwrap().local_addr().unwrap();
        let shared = Options {
            reuse_port: true,
            ..Options::default()
        };
        let sockets = [(); 4].map(|()| Socket::bind(address, shared).unwrap());
        for (narrowed, used) in [(Some(1), 1), (Some(3), 3), (None, 4)] {
            sockets[0].narrow(narrowed).unwrap();
            for _ in 0..100 {
                let sender = UdpSocket::bind(any_port).unwrap();
                sender.send_to(b"hello", address).unwrap();
            }
            let lengths = lengths(&sockets, 100);
            let is_used = lengths.iter().map(|lengths| !lengths.is_empty());
            assert!(is_used.eq((0..4).map(|place| place < used)), "{lengths:?}");
        }
    }
}

#[test]
fn only_phones_brief_datagrams_go_by_the_express_and_only_when_asked() {
    let (sockets, sender) = (main_and_express(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let address = sockets[0].local_addr();
    assert!(Socket::bind(address, Options::default()).is_err());
    let (phones, nodes) = (0, 3 << 2);
    for (framing, kind, diverted) in [
        (None, phones, &[][..]),
        (Some(Framing::Bare), nodes, &[50, 99, 100, 120]),
        (Some(Framing::Tunnel), phones, &[100, 120, 121, 170]),
        (Some(Framing::Tunnel), nodes, &[]),
    ] {
        sockets[1].divert_brief(framing).unwrap();
        let sent = [1, 49, 50, 99, 100, 120, 121, 170, 171, 1400];
        for len in sent {
            sender.send_to(&vec![kind; len], address).unwrap();
        }
        let mut got = lengths(&sockets, sent.len()).remove(1);
        got.sort_unstable();
        assert_eq!(got, diverted);
    }
}

#[test]
fn a_brief_datagram_is_not_hidden_in_a_run() {
    let (sockets, [sender, _]) = (main_and_express(), main_and_express());
    sockets[0].divert_brief(Some(Framing::Tunnel)).unwrap();
    let mut batch = SendBatch::new();
    batch.keep_brief_apart(Framing::Tunnel);
    for len in [1400, 1400, 140, 92] {
        batch.push(Envelope::to(sockets[0].local_addr()), &[&vec![0; len]]);
    }
    sender.send(&mut batch);
    assert_eq!(lengths(&sockets, 4), [vec![1400, 1400, 92], vec![140]]);
}

#[test]
fn a_second_sockets_datagrams_follow_the_firsts_and_overwrite_none() {
    let (sockets, sender) = (main_and_express(), UdpSocket::bind("127.0.0.1:0").unwrap());
    sockets[0].divert_brief(Some(Framing::Bare)).unwrap();
    for len in [60, 61, 62, 200] {
        (sender.send_to(&vec![len as u8; len], sockets[0].local_addr())).unwrap();
    }
    let ([main, express], mut batch) = (&sockets, RecvBatch::with_more(1, 1));
    let take_all = |batch: &mut RecvBatch| -> Vec<u8> {
        (batch.take(9, 9000).iter().map(|bytes| bytes[0])).collect()
    };
    while main.recv(&mut batch).is_err() {}
    while express.recv_after(&mut batch).is_err() {}
    assert_eq!(express.recv_after(&mut batch).unwrap(), 0);
    assert_eq!(take_all(&mut batch), [200, 60]);
    while express.recv_after(&mut batch).is_err() {}
    assert_eq!(take_all(&mut batch), [61]);
}
