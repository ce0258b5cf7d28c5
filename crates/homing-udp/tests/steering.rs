//! Which of the sockets on one address a datagram goes to.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use homing_udp::{Options, RecvBatch, Socket};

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

#[test]
fn narrowing_spreads_senders_over_the_first_sockets_until_it_is_undone() {
    for any_port in ["127.0.0.1:0", "[::1]:0"] {
        let first = Socket::bind(any_port.parse().unwrap(), Options::default()).unwrap();
        first.share().unwrap();
        let address = first.local_addr();
        let shared = Options {
            reuse_port: true,
            ..Options::default()
        };
        let join = || Socket::bind(address, shared).unwrap();
        let sockets = [first, join(), join(), join()];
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
